//! Where a copy takes its entries from.

use std::ops::Range;
use std::sync::Arc;

use futures_util::{Stream, StreamExt, stream};
use tidewatch_client::api::PAGE_ENTRIES_MAX;
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, Prefix, Roster};

use crate::Result;

/// The pages that are on their way at once.
const PAGES_AHEAD: usize = 4;

/// Where a [`Copier`](crate::Copier) gets the log.
pub trait Source {
    /// The newest roster that it knows.
    fn roster(&self) -> Arc<Roster>;

    /// Exactly these entries, which are a page at most.
    fn entries(&self, indices: Range<u64>) -> impl Future<Output = Result<Vec<Entry>>>;

    /// The proof that the sealed log begins with this tree.
    fn prefix(&self, tree: &Frontier) -> impl Future<Output = Result<Prefix>>;
}

/// Some entries, a page at a time.
pub(crate) fn pages(source: &impl Source, indices: Range<u64>) -> impl Stream<Item = Result<Vec<Entry>>> {
    let (end, page) = (indices.end, u64::from(PAGE_ENTRIES_MAX));
    let starts = stream::iter(indices.step_by(page as usize));
    starts.map(move |start| source.entries(start..end.min(start + page))).buffered(PAGES_AHEAD)
}
