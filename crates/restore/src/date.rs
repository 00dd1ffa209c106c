//! A restore's date, which must outdo that of every earlier try.

use anyhow::{Context, ensure};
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
    let now = u64::try_from(Timestamp::now().as_second()).unwrap_or(0);
    ensure!(
        u64::from(date) <= now + AHEAD_S_MAX,
        "the restore is dated {}, and this machine's clock says {}. Set the clock that is wrong. If that is the one where \
         `tidewatch restore propose` ran, delete the change, and propose again",
        timestamp(1000 * u64::from(date)),
        timestamp(1000 * now)
    );
    Ok(())
}
