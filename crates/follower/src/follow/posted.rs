//! The documents that a webhook has had, or has passed over.
//!
//! After a kill the bookmark offers its last documents again. Posted again, an old all-clear would arrive in a new flood.
//! The file has the bookmark's id on its first line, and then an identifier on each, oldest first.

use std::collections::{HashMap, VecDeque};
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;

use tidewatch_disk::durable;

/// So many are remembered, which is four floods and all-clears at 4,000 gauges.
const REMEMBERED: usize = 1 << 15;

pub(super) struct Posted {
    path: PathBuf,
    bookmark: String,
    order: VecDeque<Arc<str>>,
    /// Each with whether an earlier run posted it, and this one has not offered it again.
    inherited: HashMap<Arc<str>, bool>,
    /// The file's lines, unless it must be written anew.
    lines: Option<usize>,
}

impl Posted {
    /// Another bookmark's file is of no account.
    pub(super) fn open(path: PathBuf, bookmark: String) -> Self {
        let text = String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()).into_owned();
        let own = text.split_once('\n').filter(|(id, _)| *id == bookmark).map_or("", |(_, rest)| rest);
        let mut posted =
            Self { path, bookmark, order: VecDeque::new(), inherited: HashMap::new(), lines: None };
        // A line that a crash has cut short may look like another's identifier.
        own.split_inclusive('\n')
            .filter_map(|it| it.strip_suffix('\n'))
            .for_each(|it| posted.insert(it, true));
        posted
    }

    /// Takes word of an offer. If that was posted, it tells whether this is the first offer since an earlier run did so.
    pub(super) fn offer(&mut self, identifier: &str) -> Option<bool> {
        self.inherited.get_mut(identifier).map(std::mem::take)
    }

    /// Returns the work of storing it. If that fails, call [`unstored`](Self::unstored).
    pub(super) fn note(
        &mut self,
        identifier: &str,
        is_inherited: bool,
    ) -> impl FnOnce() -> io::Result<()> + use<> {
        self.insert(identifier, is_inherited);
        let (path, lines) = (self.path.clone(), self.lines.filter(|lines| *lines < 2 * REMEMBERED));
        self.lines = Some(lines.map_or(self.order.len(), |lines| lines + 1));
        let all = || [&*self.bookmark].into_iter().chain(self.order.iter().map(|it| &**it));
        let text = if lines.is_some() { identifier.into() } else { Vec::from_iter(all()).join("\n") } + "\n";
        move || {
            if lines.is_none() {
                return durable::replace(&path, text.as_bytes());
            }
            let mut file = OpenOptions::new().append(true).open(path)?;
            file.write_all(text.as_bytes()).and_then(|()| file.sync_data())
        }
    }

    pub(super) fn is_last(&self, identifier: &str) -> bool {
        self.order.back().is_some_and(|it| **it == *identifier)
    }

    pub(super) fn unstored(&mut self) {
        self.lines = None;
    }

    fn insert(&mut self, identifier: &str, is_inherited: bool) {
        let identifier = Arc::<str>::from(identifier);
        if self.inherited.insert(identifier.clone(), is_inherited).is_none() {
            self.order.push_back(identifier);
        }
        if self.order.len() > REMEMBERED {
            self.order.pop_front().and_then(|oldest| self.inherited.remove(&oldest));
        }
    }
}
