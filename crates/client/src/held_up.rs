//! What a sensor can find out with no login, while its entries are not being saved.

use std::time::Duration;

use tidewatch_proof::{Hash, NodeId, SensorId, SensorSecret};
use tokio::time::{sleep, timeout};

use crate::api::{SensorLast, Submitted, path};
use crate::reader::{NONCE_PATIENCE, Needs, unproven};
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

    /// The number of [`Self::last_number`], or 0. A private log tells it to the sensor's own key too, unless it is past `up_to`.
    pub async fn own_last(
        &self,
        sensor: SensorId,
        secret: &SensorSecret,
        up_to: u64,
    ) -> Result<u64, ReadError> {
        let nonce = &rand::random();
        let ask = |node| async move { Ok(self.ask_own(node, sensor, secret, up_to, nonce).await?.0) };
        Ok(self.survey(Needs::Any(NONCE_PATIENCE), ask).await?.swap_remove(0))
    }

    /// A number of the sensor, `least` or more, up to which a correct node has left its entries to the archives. The log is
    /// proved to have reached it.
    pub async fn own_dropped(
        &self,
        sensor: SensorId,
        secret: &SensorSecret,
        least: u64,
        up_to: u64,
    ) -> Option<u64> {
        let nonce = &rand::random();
        let ask = |node| async move {
            let (last, dropped) = self.ask_own(node, sensor, secret, up_to, nonce).await?;
            Some(dropped.min(last)).filter(|&it| it >= least).ok_or_else(unproven)
        };
        self.survey(Needs::Correct, ask).await.ok()?.into_iter().min()
    }

    /// The proved last number, and the node's word on the last that it has dropped.
    async fn ask_own(
        &self,
        node: NodeId,
        sensor: SensorId,
        secret: &SensorSecret,
        up_to: u64,
        nonce: &Hash,
    ) -> Result<(u64, u64), HttpError> {
        let answer: SensorLast = match self.http.proved_sensor(node, sensor, nonce).await {
            Err(HttpError::Status { status: 401, .. }) => {
                let signed = format!(
                    "{}?nonce={}&up_to={up_to}&signature={}",
                    path::SENSOR.replace("{sensor}", &sensor.0.to_string()),
                    hex::encode(nonce),
                    hex::encode(secret.sign_question(&self.roster().params().network, sensor, up_to))
                );
                self.http.get_proof(node, &signed).await?
            }
            answer => answer?,
        };
        let dropped = answer.dropped;
        Ok((self.check_fresh_last(node, sensor, nonce, answer).await?.number, dropped))
    }
}
