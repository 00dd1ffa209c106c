//! What one gauge had logged before some entry of its own.

use tidewatch_client::{Keep, ReadError, Reader};
use tidewatch_proof::{Dated, History, SensorId, SpanClock, TimeSpan};

use crate::dating::Stretch;

/// A stretch for each of its entries from about `reach_ms` before that at `index` up to that one. They have no marks between them.
pub async fn lead_up(
    reader: &Reader,
    gauge: SensorId,
    index: u64,
    reach_ms: i64,
) -> Result<Vec<Stretch>, ReadError> {
    let proof = reader.time_proof(index).await?;
    let stretch =
        |Dated { index, time, entry }| Stretch { from: index, entries: vec![entry], time, dated: (0, None) };
    let time = proof.verify_paths().unwrap_or_default();
    let Some(logged_ms) = time.unix_ms() else {
        return Ok(vec![stretch(Dated { index, time, entry: proof.receipt.entry })]);
    };
    let span =
        TimeSpan::new(SpanClock::Log, logged_ms.saturating_sub(reach_ms.unsigned_abs()), Some(logged_ms));
    let histories = reader.history(&[gauge], span, Keep::Span).await?.evidence.histories;
    let entries = histories.iter().flat_map(History::entries).filter(|it| it.index <= index);
    Ok(entries.cloned().map(stretch).collect())
}

/// The index of a gauge's last entry before the entry at `index`, as far as the log has times.
pub(crate) async fn last_before(
    reader: &Reader,
    gauge: SensorId,
    index: u64,
) -> Result<Option<u64>, ReadError> {
    let time = reader.time_proof(index).await?.verify_paths().unwrap_or_default();
    let Some(logged_ms) = time.unix_ms() else { return Ok(None) };
    let span = TimeSpan::new(SpanClock::Log, logged_ms, Some(logged_ms));
    let histories = reader.history(&[gauge], span, Keep::Proof).await?.evidence.histories;
    let earlier = histories.iter().flat_map(|it| &it.stretches).map(|it| it.first_state().index);
    let all = histories.iter().flat_map(History::entries).map(|it| it.index).chain(earlier);
    Ok(all.filter(|it| (1..index).contains(it)).max())
}
