//! Until the roster is shown to be current, retired keys may have forged any receipt. So the spool keeps saved rows while it
//! has room, and they are handed in again, as after a restore, if the true valley turns out to lack them.

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tidewatch_proof::{Seal, epoch_of};

use crate::{Gauge, Notice};

#[derive(Default)]
pub(crate) struct Confirmations {
    asking: Option<BoxFuture<'static, ()>>,
    /// The roster's epoch at the last receipt, or that of its seal if that is earlier.
    saved_in: Option<u32>,
    /// The last roster that has had the gauge ask where its log ends.
    checked_in: u32,
    is_borne_out: bool,
}

impl Confirmations {
    pub(crate) fn are_awaited(&self) -> bool {
        self.asking.is_some()
    }

    /// It is safe to cancel.
    pub(crate) async fn answer(&mut self) {
        let Some(asking) = &mut self.asking else { return std::future::pending().await };
        asking.await;
        self.asking = None;
    }
}

impl Gauge {
    /// Takes the seal of a new number's receipt. The first shows that the link works, so the other nodes are asked only then.
    pub(crate) fn note_saved(&mut self, seal: &Seal) {
        let (reader, epoch) = (self.reader.clone(), self.reader.roster().params().epoch);
        if self.confirmations.saved_in.replace(epoch.min(epoch_of(seal.head.round))).is_none() {
            self.confirmations.asking = Some(async move { _ = reader.ask_around_once().await }.boxed());
        }
    }

    pub(crate) fn tell_of_confirmations(&mut self) {
        if !self.reader.is_shown_current() {
            (self.tell)(Notice::RosterUnshown);
        }
    }

    /// A receipt under a current roster shows that the true log has all the numbers up to its own.
    pub(crate) fn mind_confirmations(&mut self) {
        let (is_current, epoch) = (self.reader.is_shown_current(), self.reader.roster().params().epoch);
        let Some(saved_in) = self.confirmations.saved_in.filter(|_| !self.confirmations.is_borne_out) else {
            return;
        };
        if saved_in == epoch && is_current {
            self.confirmations.is_borne_out = true;
            self.spool.lock().doubt_receipts(false);
        } else if saved_in < epoch && self.confirmations.checked_in < epoch {
            self.confirmations.checked_in = epoch;
            self.inquiry.want();
        }
    }
}
