//! Catch-up and mending: pieces of the log, from many peers at once, each checked against a seal as it
//! arrives. A liar can therefore only be slow, and a slow peer is dropped.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use tidewatch_proof::merkle::verify_range;
use tidewatch_proof::{Charter, Entry, Hash, Head, NodeId, Seal};

use crate::budget::Budget;
use crate::context::Context;
use crate::message::{Fragment, Message, Span, encode};
use crate::ration::Ration;
use crate::{Log, PIECE_ENTRIES, Rejected, Time};

/// The bytes of a piece in one datagram.
const FRAGMENT_BYTES: usize = 1144;

/// Pieces asked for and not yet appended, which bounds memory, and those among them that are on the wire.
const PIECES_MAX: usize = 128;
const PIECES_IN_FLIGHT_MAX: usize = 40;

/// The pace of catching up. With the live load it fills a link of 50 Mbit/s.
const FETCH_BYTES_PER_S: f64 = 5.6e6;

/// The most that one node serves to all who are catching up, when its link has the headroom.
const SERVE_BYTES_PER_S: u32 = 2_500_000;

/// The least charge for a request, since even one fragment costs reading its piece.
const REQUEST_BYTES_MIN: usize = 4096;
const REQUEST_ENTRIES_MIN: f64 = 16.0;

/// What an asker expects a piece to take of its ration, with the fragments that are lost and sent again.
const WITH_REPEATS: f64 = 1.3;

/// A peer that fails a piece is left alone for this long.
const DROPPED_FOR: Time = Time::from_secs(5);

/// A target that no peer serves for this long gives way to the newest seal.
const STALE_AFTER: Time = Time::from_secs(2);

pub(crate) struct Fetch {
    /// The seal that the log is being fetched up to.
    target: Option<Seal>,
    progress_at: Time,
    /// The pieces that follow the log, in order.
    pieces: VecDeque<Piece>,
    mending: Option<Piece>,
    next_piece_at: Time,
    entry_bytes: f64,
    /// Peers that have served a piece, latest last, and peers that have failed to.
    proven: VecDeque<NodeId>,
    dropped: BTreeMap<NodeId, Time>,
    serving: Budget,
    /// What peers have had of this node, and what it has asked of them.
    served: Ration,
    asked: Ration,
}

struct Piece {
    span: Span,
    root: Hash,
    failures: u32,
    state: State,
}

enum State {
    Unassigned,
    Asked(Transfer),
    Checked(Vec<Entry>, Vec<Hash>),
}

struct Transfer {
    peer: NodeId,
    fragments: Vec<Option<Vec<u8>>>,
    since: Time,
    ask_at: Time,
}

impl Fetch {
    pub(crate) fn new(charter: &Charter) -> Self {
        Self {
            target: None,
            progress_at: Time::ZERO,
            pieces: VecDeque::new(),
            mending: None,
            next_piece_at: Time::ZERO,
            entry_bytes: 100.0,
            proven: VecDeque::new(),
            dropped: BTreeMap::new(),
            serving: Budget::new(charter.nodes, SERVE_BYTES_PER_S),
            served: Ration::new(charter),
            asked: Ration::new(charter),
        }
    }

    pub(crate) fn target(&self) -> Option<Head> {
        self.target.as_ref().map(|seal| seal.head)
    }

    /// Whether there is no target, or one that nobody serves.
    pub(crate) fn needs_target(&self, now: Time) -> bool {
        self.target.is_none() || now >= self.progress_at + STALE_AFTER
    }

    /// Fetches the log up to this seal. Pieces already asked for stay good, as the tree only grows.
    pub(crate) fn aim(&mut self, seal: Seal, now: Time) {
        for piece in self.pieces.iter_mut().filter(|piece| !matches!(piece.state, State::Checked(..))) {
            if piece.span.size != seal.head.size {
                (piece.span.size, piece.root, piece.state) =
                    (seal.head.size, seal.head.root, State::Unassigned);
            }
        }
        (self.target, self.progress_at) = (Some(seal), now);
    }

    /// Gives up the target, since the log has moved on without it.
    pub(crate) fn cancel(&mut self) {
        self.target = None;
        self.pieces.clear();
    }

    /// Appends what has arrived and asks for more. Returns whether the log has just reached its target.
    pub(crate) fn step(
        &mut self,
        cx: &mut Context,
        log: &mut dyn Log,
        newest: Option<Head>,
    ) -> io::Result<bool> {
        self.mend(log, newest)?;
        while let Some(Piece { state: State::Checked(entries, leaves), .. }) = self.pieces.front() {
            log.append(entries, leaves)?;
            self.pieces.pop_front();
            self.progress_at = cx.now;
        }
        let frontier = log.frontier();
        let is_reached =
            |seal: &mut Seal| seal.head.size == frontier.size() && seal.head.root == frontier.root();
        if let Some(seal) = self.target.take_if(is_reached) {
            log.publish(seal)?;
            return Ok(true);
        }
        self.plan(cx, log.frontier().size());
        self.ask(cx);
        Ok(false)
    }

    pub(crate) fn on_fetch(
        &mut self,
        cx: &mut Context,
        log: &mut dyn Log,
        from: NodeId,
        (span, wanted): (Span, u128),
    ) -> Result<(), Rejected> {
        if span.start >= span.end || span.end > span.size || span.end > piece_end(span.start) {
            return Err(Rejected::Malformed);
        }
        // A piece that was begun may be finished on credit. Otherwise new pieces would take the whole trickle,
        // each would lose a fragment, and none would ever be complete. A liar can claim that too, for two pieces.
        let credit = if wanted == u128::MAX { 0.0 } else { 2.0 * PIECE_ENTRIES as f64 };
        if self.served.left(from, log.frontier().size(), cx.now) + credit <= 0.0 {
            return Err(Rejected::OverBudget);
        }
        self.serving.spend(from, REQUEST_BYTES_MIN, cx.now)?;
        let Some(piece) = log.piece(span.start..span.end, span.size) else { return Ok(()) };
        let bytes = encode(&piece);
        let count = bytes.len().div_ceil(FRAGMENT_BYTES) as u8;
        let mut sent = 0;
        for (index, bytes) in
            (0..).zip(bytes.chunks(FRAGMENT_BYTES)).filter(|(index, _)| wanted >> index & 1 == 1)
        {
            sent += bytes.len();
            cx.outbox.send(from, &Message::Fragment(Fragment { span, index, count, bytes: bytes.to_vec() }));
        }
        let entries = (span.end - span.start) as f64 * sent as f64 / bytes.len() as f64;
        self.served.charge(from, entries.max(REQUEST_ENTRIES_MIN));
        self.serving.charge(from, cx.headroom.price(sent).saturating_sub(REQUEST_BYTES_MIN));
        Ok(())
    }

    pub(crate) fn on_fragment(
        &mut self,
        cx: &Context,
        from: NodeId,
        fragment: Fragment,
    ) -> Result<(), Rejected> {
        let mut pieces = self.pieces.iter_mut().chain(&mut self.mending);
        let Some(piece) = pieces.find(|piece| piece.span == fragment.span && piece.peer() == Some(from))
        else {
            return Ok(());
        };
        piece.add(cx, fragment)?;
        if let State::Checked(entries, _) = &piece.state {
            self.entry_bytes =
                entries.iter().map(|entry| entry.bytes().len() as f64).sum::<f64>() / entries.len() as f64;
            self.proven.retain(|&peer| peer != from);
            self.proven.push_back(from);
            if self.proven.len() > PIECES_IN_FLIGHT_MAX {
                self.proven.pop_front();
            }
        }
        Ok(())
    }

    fn mend(&mut self, log: &mut dyn Log, newest: Option<Head>) -> io::Result<()> {
        match &self.mending {
            Some(Piece { span, state: State::Checked(entries, _), .. }) => {
                log.mend(span.start, entries)?;
                self.mending = None;
            }
            Some(_) => {}
            None => {
                let damage = log.damage().zip(newest).filter(|(range, head)| range.end <= head.size);
                self.mending = damage.map(|(range, head)| Piece::new(range.start, range.end, head));
            }
        }
        Ok(())
    }

    /// Opens further pieces, at a pace that the link can take.
    fn plan(&mut self, cx: &mut Context, log_size: u64) {
        let Some(head) = self.target() else { return };
        loop {
            let start = self.pieces.back().map_or(log_size, |piece| piece.span.end);
            let in_flight =
                self.pieces.iter().filter(|piece| !matches!(piece.state, State::Checked(..))).count();
            let has_room = self.pieces.len() < PIECES_MAX && in_flight < PIECES_IN_FLIGHT_MAX;
            if start >= head.size || !has_room || !cx.is_due(self.next_piece_at) {
                return;
            }
            let end = piece_end(start).min(head.size);
            let takes = Time::from_secs_f64((end - start) as f64 * self.entry_bytes / FETCH_BYTES_PER_S);
            self.next_piece_at = self.next_piece_at.max(cx.now.saturating_sub(2 * takes)) + takes;
            self.pieces.push_back(Piece::new(start, end, head));
        }
    }

    fn ask(&mut self, cx: &mut Context) {
        if self.pieces.is_empty() && self.mending.is_none() {
            return;
        }
        self.dropped.retain(|_, until| cx.now < *until);
        let mut busy: Vec<_> = self.pieces.iter().filter_map(Piece::peer).collect();
        for piece in self.pieces.iter_mut().chain(&mut self.mending) {
            if let Some(failed) = piece.expire(cx) {
                self.proven.retain(|&peer| peer != failed);
                self.dropped.insert(failed, cx.now + DROPPED_FOR);
            }
            if matches!(piece.state, State::Unassigned) {
                // An idle proven peer, or else the least busy of a few strangers. A retry takes no
                // chances, and nor does a first try: the seal's signers are sure to hold its log.
                // First tries leave the last of each ration to retries.
                let strangers: Vec<_> = (0..4).map(|_| cx.pick_peer()).collect();
                let load = |peer: &NodeId| busy.iter().filter(|&other| other == peer).count();
                let has_signed =
                    |peer: &NodeId| self.target.as_ref().is_some_and(|seal| seal.signers.contains(*peer));
                let doubt = |peer: &NodeId| match self.proven.contains(peer) {
                    true => (false, false),
                    false => (piece.failures > 0, !has_signed(peer)),
                };
                let spared = if piece.failures == 0 { PIECE_ENTRIES as f64 } else { 0.0 };
                let mut is_spent = |peer: &NodeId| self.asked.left(*peer, piece.span.size, cx.now) <= spared;
                let candidates = self.proven.iter().copied().chain(strangers);
                let peer = candidates.min_by_key(|peer| {
                    (self.dropped.contains_key(peer), is_spent(peer), doubt(peer), load(peer))
                });
                let peer = peer.expect("strangers were drawn");
                self.asked.charge(peer, (piece.span.end - piece.span.start) as f64 * WITH_REPEATS);
                busy.push(peer);
                piece.state =
                    State::Asked(Transfer { peer, fragments: Vec::new(), since: cx.now, ask_at: cx.now });
            }
            piece.ask(cx);
        }
    }
}

impl Piece {
    fn new(start: u64, end: u64, head: Head) -> Self {
        Self {
            span: Span { start, end, size: head.size },
            root: head.root,
            failures: 0,
            state: State::Unassigned,
        }
    }

    fn peer(&self) -> Option<NodeId> {
        if let State::Asked(transfer) = &self.state { Some(transfer.peer) } else { None }
    }

    /// Gives up on a peer that lied, is silent or drips, and returns it. Failures give the next
    /// peer longer, since the fault may be this node's own link.
    fn expire(&mut self, cx: &mut Context) -> Option<NodeId> {
        let State::Asked(transfer) = &self.state else { return None };
        let retries = if transfer.fragments.is_empty() { 4 } else { 12 };
        let patience =
            (cx.timers.retry() * retries + Time::from_millis(50)) * (1 + (self.failures / 2).min(8));
        if !cx.peers.is_banned(transfer.peer, cx.now) && !cx.is_due(transfer.since + patience) {
            return None;
        }
        let peer = transfer.peer;
        (self.failures, self.state) = (self.failures + 1, State::Unassigned);
        Some(peer)
    }

    fn ask(&mut self, cx: &mut Context) {
        if let State::Asked(transfer) = &mut self.state
            && cx.is_due(transfer.ask_at)
        {
            let held = transfer.fragments.iter().enumerate().filter(|(_, fragment)| fragment.is_some());
            let wanted = held.fold(u128::MAX, |wanted, (index, _)| wanted ^ 1 << index);
            cx.outbox.send(transfer.peer, &Message::Fetch(self.span, wanted));
            transfer.ask_at = cx.after(cx.timers.retry() * 3 / 2);
        }
    }

    fn add(&mut self, cx: &Context, fragment: Fragment) -> Result<(), Rejected> {
        let State::Asked(transfer) = &mut self.state else { return Ok(()) };
        if transfer.fragments.is_empty() && u32::from(fragment.count) <= u128::BITS {
            transfer.fragments.resize(fragment.count.into(), None);
        }
        *transfer.fragments.get_mut(usize::from(fragment.index)).ok_or(Rejected::Forged)? =
            Some(fragment.bytes);
        transfer.ask_at = cx.now + cx.timers.retry() / 2;
        if transfer.fragments.iter().any(Option::is_none) {
            return Ok(());
        }
        let bytes: Vec<u8> =
            transfer.fragments.iter().flatten().map(Vec::as_slice).collect::<Vec<_>>().concat();
        let (entries, proof): (Vec<Entry>, Vec<Hash>) =
            borsh::from_slice(&bytes).map_err(|_| Rejected::Forged)?;
        let leaves: Vec<_> = entries.iter().map(Entry::leaf).collect();
        let Span { start, end, size } = self.span;
        if leaves.len() as u64 != end - start || !verify_range(start, &leaves, &proof, size, &self.root) {
            return Err(Rejected::Forged);
        }
        self.state = State::Checked(entries, leaves);
        Ok(())
    }
}

fn piece_end(start: u64) -> u64 {
    (start - start % PIECE_ENTRIES).saturating_add(PIECE_ENTRIES)
}
