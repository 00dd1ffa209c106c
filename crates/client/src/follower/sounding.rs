//! How far the log reaches while no quorum can prove that.
//!
//! The answer may be old, so it makes no view fresh. It only lets a follower that has started in an outage read what is sealed.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use tokio::time::sleep;

use crate::Reader;

/// The time that a first proof has, and the longest between two soundings.
const PAUSE_FIRST: Duration = Duration::from_secs(3);
const PAUSE_MAX: Duration = Duration::from_secs(30);

/// Sizes that the sealed log has had, for ever.
pub(super) fn sizes(reader: Reader) -> BoxStream<'static, u64> {
    let sound = |(reader, pause): (Reader, Duration)| async move {
        sleep(pause).await;
        Some((marked_size(&reader).await, (reader, (2 * pause).min(PAUSE_MAX))))
    };
    stream::unfold((reader, PAUSE_FIRST), sound).filter_map(std::future::ready).boxed()
}

/// A light follower can reach only the end of a log that ends with a mark.
async fn marked_size(reader: &Reader) -> Option<u64> {
    let size = reader.longest().await.ok()?;
    reader.receipt(size.checked_sub(1)?).await.ok()?.entry.is_mark().then_some(size)
}
