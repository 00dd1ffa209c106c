//! Checking whole copies of the log against the roster, and against each other.
//!
//! A receipt leans on the quorum for the sensors' signatures and order. An audit leans on nobody: it
//! checks each of those, builds the tree and the sensors' states again, and holds every copy's seal and the roster's closings against it.

use rayon::prelude::*;
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, Head, LogState, NodeId, Prefix, Roster, Seal, SensorId};

use crate::api::PAGE_ENTRIES_MAX;
use crate::{Http, HttpError, SealCache};

/// Enough signatures to make a batch check cheap, and few enough to share a page among cores.
const BATCH_ENTRIES: usize = 128;

/// An audit of several copies. [`Audit::admit`] all their seals first, then check each copy. The
/// longest should go first: that spares the others' signatures a second check.
#[derive(Debug)]
pub struct Audit<'a> {
    roster: &'a Roster,
    /// Smallest first.
    claims: Vec<Claim>,
}

/// The check of one copy, which is fed its entries in order.
#[derive(Debug)]
pub struct Pass<'a, 'b> {
    audit: &'b mut Audit<'a>,
    head: Head,
    frontier: Frontier,
    numbers: Vec<u64>,
    /// `None` if the copy begins too late to work it out.
    state: Option<LogState>,
    /// The claims that end before the copy begins.
    skipped: usize,
    /// The first epoch whose closing lies ahead.
    epoch: u32,
    readings: u64,
    /// For each claim reached so far, whether this copy agrees with it.
    agreed: Vec<bool>,
    /// The entries before this were checked in another copy, if the seal's root turns out to match.
    known: u64,
}

/// What is wrong with a copy.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    /// Its seal does not verify.
    #[error("its seal is not signed by a quorum of this roster")]
    FalseSeal,
    /// The roster is too old to judge it.
    #[error("its seal is under roster {0}, which is later than this one: run `tidewatch roster update`")]
    LaterRoster(u32),
    /// The entry at this index is forged.
    #[error("entry {0} is not signed by its sensor")]
    Forged(u64),
    /// A sensor's numbers skip or repeat.
    #[error("entry {index} is out of order: the last number of sensor {sensor} was {last}")]
    OutOfOrder {
        /// The entry's index.
        index: u64,
        /// Its sensor.
        sensor: SensorId,
        /// The number that it should have followed.
        last: u64,
    },
    /// The mark at this index does not follow from the entries before it.
    #[error("the mark at {0} does not fit the entries before it")]
    FalseMark(u64),
    /// Its entries are not those that its own seal covers.
    #[error("its entries do not lead to the root that its seal signs")]
    WrongRoot,
    /// It is not the log that its roster has come through.
    #[error(
        "FORK: its first {size} entries do not end with the closing of roster {epoch}, so it is of a log that was given up"
    )]
    LacksClosing {
        /// The roster that was closed.
        epoch: u32,
        /// The size of the log there.
        size: u64,
    },
    /// Two valid seals contradict each other, which takes more than f liars.
    #[error("FORK: its first {size} entries are not those that {other} holds a valid seal for")]
    Fork {
        /// The other copy.
        other: String,
        /// The size of that copy.
        size: u64,
    },
    /// A node sent a page with no entries, other entries, or a false proof.
    #[error("it could not prove the entries from {0} on")]
    FalsePage(u64),
    /// A node did not answer.
    #[error("it could not be read: {0}")]
    Unread(#[from] HttpError),
}

#[derive(Debug)]
struct Claim {
    name: String,
    head: Head,
    /// Whether a copy that passed begins with the log of this head.
    confirmed: bool,
    /// Whether that copy had all of its entries.
    is_checked: bool,
    /// Whether a longer one does.
    is_linked: bool,
}

impl<'a> Audit<'a> {
    /// An audit with no copies yet.
    pub fn new(roster: &'a Roster) -> Self {
        Self { roster, claims: Vec::new() }
    }

    /// Checks a copy's seal. Every copy at least as long must then agree with it.
    pub fn admit(&mut self, name: &str, seal: &Seal) -> Result<Head, Flaw> {
        self.admit_head(name, seal.head, seal.verify(self.roster))
    }

    /// The same for a copy that ends before its seal does.
    pub fn admit_prefix(&mut self, name: &str, prefix: &Prefix) -> Result<Head, Flaw> {
        prefix.verify_path().map_err(|_| Flaw::WrongRoot)?;
        let head = Head { size: prefix.tree.size(), root: prefix.tree.root(), ..prefix.seal.head };
        self.admit_head(name, head, prefix.verify_seal(self.roster))
    }

    fn admit_head(
        &mut self,
        name: &str,
        head: Head,
        sealed: tidewatch_proof::Result<()>,
    ) -> Result<Head, Flaw> {
        let epoch = self.roster.epoch_of_seal(head.round);
        if epoch > self.roster.params().epoch {
            return Err(Flaw::LaterRoster(epoch));
        }
        sealed.map_err(|_| Flaw::FalseSeal)?;
        let place = self.claims.partition_point(|claim| claim.head.size <= head.size);
        self.claims.insert(
            place,
            Claim { name: name.to_owned(), head, confirmed: false, is_checked: false, is_linked: false },
        );
        Ok(head)
    }

    /// Whether a copy that has passed begins with the log of this head, which was admitted.
    pub fn has_confirmed(&self, head: Head) -> bool {
        self.claims.iter().any(|claim| claim.confirmed && claim.head == head)
    }

    /// Whether every copy was held against the longest, which takes no gap between one's end and all longer ones' floors.
    pub fn is_connected(&self) -> bool {
        self.claims.windows(2).all(|pair| pair[0].is_linked || pair[0].head.size == pair[1].head.size)
    }

    /// Starts on the copy whose seal was admitted with this head.
    pub fn begin(&mut self, head: Head) -> Pass<'a, '_> {
        self.begin_after(head, Frontier::default(), |_| 0)
    }

    /// The same for a copy that has dropped the entries of `frontier`, and gives the sensors' numbers there. Its marks' states
    /// cannot be checked, and it says nothing of copies that end earlier.
    pub fn begin_after(
        &mut self,
        head: Head,
        frontier: Frontier,
        number: impl Fn(SensorId) -> u64,
    ) -> Pass<'a, '_> {
        let is_checked = self.claims.iter().any(|claim| claim.is_checked && claim.head == head);
        let numbers = (0..self.roster.params().sensors as u32).map(SensorId).map(number).collect();
        let skipped = self.claims.partition_point(|claim| claim.head.size < frontier.size());
        let known = if is_checked { head.size } else { 0 };
        let closed = self.roster.transitions().filter(|it| it.closing.size() <= frontier.size()).count();
        let mut pass = Pass {
            epoch: closed as u32 + 1,
            audit: self,
            head,
            state: (frontier.size() == 0).then(LogState::default),
            frontier,
            numbers,
            skipped,
            readings: 0,
            agreed: Vec::new(),
            known,
        };
        pass.meet_claims();
        pass
    }
}

impl Pass<'_, '_> {
    /// Checks the next entries. A folder may hold some beyond its seal.
    pub fn feed(&mut self, entries: &[Entry]) -> Result<(), Flaw> {
        let start = self.frontier.size();
        let is_new = start + entries.len() as u64 > self.known;
        if is_new && let Some(index) = first_forged(self.audit.roster, start, entries) {
            return Err(Flaw::Forged(index));
        }
        for (index, entry) in (start..).zip(entries) {
            if entry.is_of_sensor() {
                self.take_number(index, entry)?;
            }
            self.state
                .iter_mut()
                .try_for_each(|state| state.check(index, entry))
                .map_err(|_| Flaw::FalseMark(index))?;
            self.readings += entry.reading_count() as u64;
            self.frontier.push(entry.leaf());
            self.meet_closing()?;
            self.meet_claims();
        }
        Ok(())
    }

    /// Feeds the pass from a running node, and tells `progress` how many entries each page had.
    pub async fn fetch(
        &mut self,
        http: &Http,
        seals: &SealCache,
        node: NodeId,
        mut progress: impl FnMut(u64),
    ) -> Result<(), Flaw> {
        while self.frontier.size() < self.head.size {
            let from = self.frontier.size();
            let page = http.page(node, from, PAGE_ENTRIES_MAX).await?;
            if page.from != from || page.entries.is_empty() || page.verify(&seals.of_any_age()).is_none() {
                return Err(Flaw::FalsePage(from));
            }
            let wanted = (self.head.size - from).min(page.entries.len() as u64);
            self.feed(&page.entries[..wanted as usize])?;
            progress(wanted);
        }
        Ok(())
    }

    /// How many of the entries so far were readings.
    pub fn readings(&self) -> u64 {
        self.readings
    }

    /// Judges the copy by its own seal, and by those of all copies that are no longer.
    pub fn finish(self) -> Result<(), Flaw> {
        let met = || self.audit.claims[self.skipped..].iter().zip(&self.agreed);
        if !met().any(|(claim, &agreed)| agreed && claim.head == self.head) {
            return Err(Flaw::WrongRoot);
        }
        if let Some((claim, _)) = met().find(|(_, agreed)| !**agreed) {
            return Err(Flaw::Fork { other: claim.name.clone(), size: claim.head.size });
        }
        for claim in &mut self.audit.claims[self.skipped..][..self.agreed.len()] {
            claim.confirmed = true;
            claim.is_linked |= claim.head.size < self.head.size;
            claim.is_checked |= self.state.is_some();
        }
        Ok(())
    }

    fn take_number(&mut self, index: u64, entry: &Entry) -> Result<(), Flaw> {
        let sensor = entry.sensor();
        let last = self.numbers.get_mut(sensor.index()).ok_or(Flaw::Forged(index))?;
        if !entry.follows(*last) {
            return Err(Flaw::OutOfOrder { index, sensor, last: *last });
        }
        *last = entry.number();
        Ok(())
    }

    fn meet_closing(&mut self) -> Result<(), Flaw> {
        let (epoch, size) = (self.epoch, self.frontier.size());
        let Some(end) = self.audit.roster.transition(epoch).filter(|it| it.closing.size() == size) else {
            return Ok(());
        };
        self.epoch += 1;
        let is_same = end.closing.mark.seal.head.root == self.frontier.root();
        is_same.then_some(()).ok_or(Flaw::LacksClosing { epoch, size })
    }

    fn meet_claims(&mut self) {
        let due = self.audit.claims[self.skipped + self.agreed.len()..].iter();
        let due = due.take_while(|claim| claim.head.size == self.frontier.size());
        self.agreed.extend(due.map(|claim| claim.head.root == self.frontier.root()));
    }
}

/// The index of the first forgery among entries that begin at the index `start`.
fn first_forged(roster: &Roster, start: u64, entries: &[Entry]) -> Option<u64> {
    entries.par_chunks(BATCH_ENTRIES).enumerate().find_map_first(|(place, batch)| {
        let first = start + (place * BATCH_ENTRIES) as u64;
        let is_signed = |(index, entry): &(u64, &[Entry])| roster.check_logged(*index, entry);
        (!roster.check_logged(first, batch))
            .then(|| first + (first..).zip(batch.chunks(1)).take_while(is_signed).count() as u64)
    })
}
