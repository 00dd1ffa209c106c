//! A restore's date, which must outdo that of every earlier try.

use anyhow::{Context, bail, ensure};
use jiff::Timestamp;
use tidewatch_follower::export::timestamp;

/// How far log time, or another machine's time, may be ahead of a clock that is right.
const AHEAD_S_MAX: u64 = 60;

/// The date of a restore, which tells two restores apart. A clock that is behind the log's time may be wrong, or the
/// nodes' clocks may have been, and only the operator knows which. Also returns the date if voters are to check it.
pub(crate) fn date(last: u32, given: Option<Timestamp>, logged: u64) -> anyhow::Result<(u32, Option<u32>)> {
    let now = Timestamp::now().as_second();
    let wished = given.map_or(now, Timestamp::as_second);
    ensure!(
        wished.saturating_add_unsigned(AHEAD_S_MAX) >= now,
        "that date has passed by this machine's clock, so an earlier try may have had it: give `--date now`"
    );
    let date = u32::try_from(wished.max(now));
    let date = date.ok().context("a restore's date must lie between 1970 and 2106")?;
    let must_lie_ahead = i64::from(last) > now;
    let [own, reached, earlier] = [date.into(), logged, last.into()].map(|seconds| timestamp(1000 * seconds));
    ensure!(
        date > last,
        "this restore would be dated {own}, and the valley's last one is dated {earlier}. Set the clock. If that one lay \
         ahead, add the time that has passed since it was made, and give the result as `--date`"
    );
    ensure!(
        must_lie_ahead || wished <= now.saturating_add_unsigned(AHEAD_S_MAX),
        "{own} lies ahead, so no later try could void this one's receipts: give `--date now`. To outdo a try that was \
         dated ahead, also give its roster as `--outdo`"
    );
    ensure!(
        given.is_some() || logged <= u64::from(date) + AHEAD_S_MAX,
        "this machine's clock says {own}, and the log reaches to {reached}: set the clock. If it is right, and the \
         nodes' clocks were ahead, give `--date now`"
    );
    Ok((date, (!must_lie_ahead).then_some(date)))
}

/// Fails if a date lies ahead by a voter's own clock. No later try could void the receipts of such a restore.
pub(crate) fn check_date(date: u32) -> anyhow::Result<()> {
    let now = now();
    ensure!(
        u64::from(date) <= now + AHEAD_S_MAX,
        "the restore is dated {}, and this machine's clock says {}. Set the clock that is wrong. If that is the one where \
         `tidewatch restore propose` ran, delete the change, and propose again",
        timestamp(1000 * u64::from(date)),
        timestamp(1000 * now)
    );
    Ok(())
}

/// Fails if the valley has been restored or has logged between an offer and the `newest`, so that its disk may hold more by
/// now. A time that lies ahead of the offers' clocks or of this machine's shows nothing.
pub(crate) fn check_age(
    name: &str,
    [made_at, newest]: [u64; 2],
    restored_at: u32,
    logged: u64,
) -> anyhow::Result<()> {
    let times = [u64::from(restored_at), logged.saturating_sub(AHEAD_S_MAX)];
    let Some(later) = times.into_iter().find(|it| (made_at..newest.min(now())).contains(it)) else {
        return Ok(());
    };
    bail!(
        "{name} was made at {}, and the valley was still in use after {}, so that node's disk may hold more. Make its offer \
         again, or leave this one out. If it is new, set the clock of the machine that made it",
        timestamp(1000 * made_at),
        timestamp(1000 * later)
    )
}

/// In seconds since 1970.
pub(crate) fn now() -> u64 {
    u64::try_from(Timestamp::now().as_second()).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offer_is_old_once_the_log_has_gone_on_unless_that_time_lies_ahead() {
        let (now, hour) = (now(), 3600);
        let is_old = |made_at, logged| check_age("it", [made_at, now], 0, logged).is_err();
        assert!(is_old(now - 2 * hour, now - hour));
        assert!(!is_old(now - hour, now - 2 * hour) && !is_old(now - 10, now) && !is_old(now, now + hour));
        assert!(check_age("it", [now - 2 * hour; 2], 0, now - hour).is_ok(), "all offers are of one time");
    }
}
