//! What a node can tell operators and clients of its own state, and of its peers'. No vote depends on it.

mod disk_trial;
mod roll_call;
mod seal_age;
mod turnout;

use tidewatch_proof::Params;

use self::disk_trial::DiskTrial;
use self::seal_age::SealAge;
use self::turnout::Turnout;
use crate::Time;

pub(crate) struct Health {
    pub(crate) turnout: Turnout,
    pub(crate) disk_trial: DiskTrial,
    pub(crate) seal_age: SealAge,
}

impl Health {
    pub(crate) fn new(params: &Params, now: Time) -> Self {
        Self { turnout: Turnout::new(params), disk_trial: DiskTrial::default(), seal_age: SealAge::new(now) }
    }
}
