//! What a sensor can find out with no login, while its entries are not being saved.

use std::time::Duration;

use tidewatch_proof::{SensorId, SensorSecret};
use tokio::time::{sleep, timeout};

use crate::api::{SensorLast, Submitted, path};
use crate::reader::{NONCE_PATIENCE, Needs};
use crate::{HttpError, ReadError, Reader};

/// A valley that lags less is no reason for an entry to wait for seconds.
const QUICK_LAG: Duration = Duration::from_secs(2);
/// How long a node has to give its lag, and the pause if it is not a short one.
const GLANCE: Duration = Duration::from_secs(2);

impl Reader {
    /// Waits until two nodes say that the log is quick, with none between them that denies it. That is only their word,
    /// but unlike a proof it costs a stalled valley next to nothing.
    pub async fn seems_quick(&self) {
        let mut has_one = false;
        loop {
            for node in self.order() {
                let answer = timeout(GLANCE, self.http.get_proof::<Submitted>(node, path::LAG)).await;
                let lag = answer.ok().and_then(|answer| answer.ok()?.lag_ms);
                let is_quick = lag.map(|lag| u128::from(lag) < QUICK_LAG.as_millis());
                match is_quick {
                    Some(true) if has_one => return,
                    Some(true) => {}
                    _ => sleep(GLANCE).await,
                }
                has_one = is_quick.unwrap_or(has_one);
            }
        }
    }

    /// The number of [`Self::last`], or 0. A private log tells it to the sensor's own key too, unless it is past `up_to`.
    pub async fn own_last(
        &self,
        sensor: SensorId,
        secret: &SensorSecret,
        up_to: u64,
    ) -> Result<u64, ReadError> {
        let nonce = &rand::random::<[u8; 32]>();
        let signed = &format!(
            "{}?nonce={}&up_to={up_to}&signature={}",
            path::SENSOR.replace("{sensor}", &sensor.0.to_string()),
            hex::encode(nonce),
            hex::encode(secret.sign_question(&self.roster().params().network, sensor, up_to))
        );
        let ask = |node| async move {
            let last: SensorLast = match self.http.proved_sensor(node, sensor, nonce).await {
                Err(HttpError::Status { status: 401, .. }) => self.http.get_proof(node, signed).await?,
                last => last?,
            };
            Ok(self.check_fresh_last(node, sensor, nonce, last).await?.map_or(0, |it| it.entry.number()))
        };
        Ok(self.survey(Needs::Any(NONCE_PATIENCE), ask).await?.swap_remove(0))
    }
}
