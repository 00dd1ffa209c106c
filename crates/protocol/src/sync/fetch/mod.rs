//! Catch-up and mending: pieces of the log, from many peers at once, each checked against a seal as it
//! arrives. A liar can therefore only be slow, and a slow peer is dropped.
//!
//! The [window](crate::peers::inflow) decides how much is asked for at once, and the oldest piece has the first claim on it.
//! Room that is left goes to [parity](crate::wire::fragments), and to the pieces of newer seals, so that the link is not
//! idle while a loss is made good.

mod afar;
mod copies;
mod home;
mod piece;
mod slack;
mod sources;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::io;

use tidewatch_proof::{Head, NodeId, Seal};

use self::afar::{Afar, is_from_afar};
use self::copies::Copies;
use self::home::{Home, Where};
use self::piece::{Piece, State};
use self::slack::Slack;
use self::sources::Sources;
use crate::context::Context;
use crate::peers::inflow::Subject;
use crate::sync::serve::piece_end;
use crate::tuning::{PIECES_MAX, PROBE_PAUSE, TARGET_EXPIRY, WINDOW_MIN};
use crate::wire::message::Fragment;
use crate::{Basis, Log, Rejected, Time};

#[derive(Default)]
pub(crate) struct Fetch {
    /// The seals that the log is being fetched up to, oldest first. It is published as it reaches each.
    targets: VecDeque<Seal>,
    /// When the last of them was added.
    aimed_at: Time,
    progress_at: Time,
    /// The pieces that follow the log, in order.
    pieces: VecDeque<Piece>,
    mending: Option<Piece>,
    /// The damage before this index could not be mended, and waits until the rest has been tried.
    mend_from: u64,
    /// Whether that has happened since the log was last whole.
    is_mend_retried: bool,
    /// A target that was given up, because its log does not begin with this node's.
    foreign: Option<Seal>,
    home: Home,
    afar: Afar,
    sources: Sources,
    slack: Slack,
}

impl Fetch {
    /// The last of its targets.
    pub(crate) fn target(&self) -> Option<Head> {
        self.targets.back().map(|seal| seal.head)
    }

    /// Whether there is no target, or one that nobody serves.
    pub(crate) fn needs_target(&self, now: Time) -> bool {
        self.targets.is_empty() || now >= self.progress_at + TARGET_EXPIRY
    }

    /// Fetches the log up to this seal. Pieces that have been asked for stay good, as the tree only grows.
    pub(crate) fn aim(&mut self, cx: &Context, seal: Seal) {
        self.targets.clear();
        self.progress_at = cx.now;
        self.extend(cx, seal);
    }

    /// Whether all its pieces have been asked for, so that the link would stand idle while the last of them come.
    /// Each target costs a proof and a checkpoint, so there is one for each round trip at most.
    pub(crate) fn has_room(&self, cx: &Context) -> bool {
        let is_last = |piece: &Piece| {
            self.target().is_some_and(|head| head.size == piece.span.end)
                && !matches!(piece.state, State::Unassigned)
        };
        cx.now >= self.aimed_at + cx.inflow.retry(&cx.timers) && self.pieces.back().is_some_and(is_last)
    }

    /// Goes on to this seal after its other targets.
    pub(crate) fn extend(&mut self, cx: &Context, seal: Seal) {
        self.targets.push_back(seal);
        self.aimed_at = cx.now;
    }

    pub(crate) fn set_starting(&mut self, is_starting: bool) {
        self.home.is_starting = is_starting;
    }

    /// Gives up the target, since the log has moved on without it.
    pub(crate) fn cancel(&mut self) {
        self.targets.clear();
        self.pieces.clear();
    }

    /// The seal of a log that has just turned out not to begin with this node's. None of it has been appended.
    pub(crate) fn take_foreign(&mut self) -> Option<Seal> {
        self.foreign.take()
    }

    /// Appends what has arrived and asks for more. Returns whether the log has just reached its target.
    pub(crate) fn step(
        &mut self,
        cx: &mut Context,
        log: &mut dyn Log,
        newest: Option<Head>,
    ) -> io::Result<bool> {
        self.mend(log, newest)?;
        let mut is_reached = self.publish(log)?;
        while let Some(Piece { root, state: State::Checked(entries, leaves, before), .. }) =
            self.pieces.front()
            && !is_reached
            && !log.is_backed_up()
        {
            if *before != Some(log.frontier().root()) {
                // A piece of an earlier target says nothing of the present one, and is asked for again.
                self.foreign = self.targets.iter().find(|seal| seal.head.root == *root).cloned();
                if self.foreign.is_some() {
                    self.targets.clear();
                }
                self.pieces.clear();
                break;
            }
            log.append(entries, leaves)?;
            self.pieces.pop_front();
            self.progress_at = cx.now;
            is_reached = self.publish(log)?;
        }
        let size = log.frontier().size();
        self.plan(size);
        let behind = newest.map_or(0, |head| head.size.saturating_sub(size));
        self.home.step(cx, &self.targets, (size, behind), self.progress_at);
        self.ask(cx);
        Ok(is_reached)
    }

    /// Publishes the log if it stands at the first target.
    fn publish(&mut self, log: &mut dyn Log) -> io::Result<bool> {
        let frontier = log.frontier();
        let is_reached =
            |seal: &mut Seal| seal.head.size == frontier.size() && seal.head.root == frontier.root();
        let Some(seal) = self.targets.pop_front_if(is_reached) else { return Ok(false) };
        log.publish(seal)?;
        Ok(true)
    }

    pub(crate) fn on_fragment(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        fragment: Fragment,
    ) -> Result<(), Rejected> {
        let subject = Subject::Fragments(from, fragment.span.start);
        let outcome = self.take(cx, from, fragment);
        cx.inflow.arrived(subject, &cx.timers, cx.now);
        outcome
    }

    fn take(&mut self, cx: &mut Context, from: NodeId, fragment: Fragment) -> Result<(), Rejected> {
        let mut asked = None;
        for piece in self.pieces.iter_mut().chain(&mut self.mending).chain(&mut self.home.milestones) {
            // A peer sends one piece after another, so it is not silent on those that wait their turn.
            if let State::Asked(transfer) = &mut piece.state
                && transfer.peer == from
            {
                transfer.heard_at = cx.now;
                if piece.span == fragment.span {
                    asked = Some((*transfer, piece));
                }
            }
        }
        let Some((transfer, piece)) = asked else {
            let is_awaited = |piece: &Piece| {
                piece.span.start == fragment.span.start
                    && piece.failures > 0
                    && !matches!(piece.state, State::Checked(..))
            };
            if fragment.count > 0 && self.pieces.iter().chain(&self.mending).any(is_awaited) {
                self.slack.note_late_answer(cx.now);
            }
            return Ok(());
        };
        if fragment.count == 0 {
            // A copy without a proof counts only if one peer sent all of it, so that peer has until it expires.
            if transfer.has_answered && piece.copies.as_ref().is_some_and(Copies::are_wanted) {
                return Ok(());
            }
            cx.inflow.revise(Subject::Fragments(from, piece.span.start), 1);
            self.sources.failed(from, transfer.since, cx.now);
            piece.copies.iter_mut().for_each(Copies::note_refusal);
            piece.unassign();
            return Ok(());
        }
        self.slack.note_answer();
        // A milestone is so short that it would make all pieces seem late.
        if !transfer.has_answered
            && !cx.is_home(from)
            && fragment.count > 2
            && self.afar.answered(cx, from, transfer.asked_at)
        {
            self.sources.was_late(from, cx.now);
        }
        piece.add(cx, fragment)?;
        if let State::Checked(entries, _, before) = &piece.state
            && (before.is_some()
                || piece.copies.as_ref().is_some_and(|copies| copies.basis() != Basis::Hearsay))
        {
            cx.shares.add_data(entries.iter().map(|entry| entry.bytes().len() as u64).sum());
            self.sources.served(from);
            self.slack.note_served(cx.now - transfer.since);
        }
        Ok(())
    }

    fn mend(&mut self, log: &mut dyn Log, newest: Option<Head>) -> io::Result<()> {
        if let Some(piece) = &mut self.mending
            && let (State::Checked(entries, _, before), Some(copies)) = (&piece.state, &piece.copies)
        {
            let (span, basis) = (piece.span, if before.is_some() { Basis::Proof } else { copies.basis() });
            if !log.poll_mend(span.start, entries, basis)? {
                return Ok(());
            }
            match log.damage(span.start).is_some_and(|range| range.start == span.start) {
                true if basis == Basis::Hearsay => piece.state = State::Unassigned,
                // Its place in the file may hang on an earlier piece that is still damaged.
                true => (self.mend_from, self.mending) = (span.end, None),
                false => self.mending = None,
            }
        }
        // Its host may have mended it from an archive, or dropped it.
        self.mending.take_if(|it| log.damage(it.span.start).is_none_or(|range| range.start != it.span.start));
        let is_hopeless = |piece: &mut Piece| {
            piece.copies.as_ref().is_some_and(|copies| copies.is_hopeless(piece.has_begun()))
        };
        if let Some(piece) = self.mending.take_if(is_hopeless) {
            (self.mend_from, self.is_mend_retried) = (piece.span.end, true);
        }
        if let Some(head) = newest.filter(|_| self.mending.is_none()) {
            let damage = |from| log.damage(from).filter(|range| range.end <= head.size);
            if damage(self.mend_from).is_none() {
                self.mend_from = 0;
                self.is_mend_retried &= damage(0).is_some();
            }
            let copies = Some(Copies::new(self.is_mend_retried));
            self.mending =
                damage(self.mend_from).map(|range| Piece::new(range.start, range.end, head, copies));
        }
        Ok(())
    }

    /// Lists the next pieces up to the target.
    fn plan(&mut self, log_size: u64) {
        let mut start = self.pieces.back().map_or(log_size, |piece| piece.span.end);
        while let Some(&Seal { head, .. }) = covering(&self.targets, start + 1)
            && self.pieces.len() < PIECES_MAX
        {
            let end = piece_end(start).min(head.size);
            self.pieces.push_back(Piece::new(start, end, head, None));
            start = end;
        }
    }

    /// Sends the requests that are due, as far as the window allows.
    fn ask(&mut self, cx: &mut Context) {
        // Parity only saves time, so it gets what room is left when every piece has had its own.
        let needed: usize = self.pieces.iter().filter_map(|piece| piece.need(cx)).sum();
        let has_spare = self.pieces.len() < PIECES_MAX && !cx.inflow.has_queue(&cx.timers);
        let mut spare = if has_spare && needed > 0 {
            cx.inflow.room(&cx.timers, cx.now).saturating_sub(needed)
        } else {
            0
        };
        let rest_max = if self.home.is_in_line { PROBE_PAUSE } else { TARGET_EXPIRY };
        let (mut is_full, mut has_sources) = (false, true);
        let mut loads = BTreeMap::new();
        let all = self.pieces.iter().chain(&self.mending).chain(&self.home.milestones);
        for transfer in all.filter_map(Piece::transfer) {
            *loads.entry(transfer.peer).or_default() += 1;
        }
        self.afar.find_room(cx, &self.pieces);
        // The first piece of each kind never waits for the window, so nothing else that is asked for can stop a fetch.
        let wheres = Vec::from_iter(self.pieces.iter().map(|it| self.home.place(it.span.end, &self.targets)));
        let milestones = self.home.milestones.iter_mut().map(|piece| (0, piece));
        let others = self.mending.iter_mut().enumerate().chain(milestones).map(|it| (it, Where::Anywhere));
        for ((place, piece), at) in others.chain(self.pieces.iter_mut().enumerate().zip(wheres)) {
            if let Some(transfer) = piece.expire(cx, self.slack.time()) {
                loads.entry(transfer.peer).and_modify(|load| *load -= 1);
                self.slack.note_timeout(cx.now);
                self.sources.failed(transfer.peer, transfer.since, cx.now);
            }
            let is_assigned = piece.transfer().is_some();
            let Some(need) = piece.need(cx).filter(|_| is_assigned || has_sources && at != Where::Undecided)
            else {
                continue;
            };
            let room = if is_full { 0 } else { cx.inflow.room_for(need, &cx.timers, cx.now) };
            // Each request costs its peer a read, so none is made for a sliver of the window.
            is_full = place > 0 && room < need.min(cx.inflow.window() / 4 + 2);
            let may_cross =
                is_from_afar(cx, piece) || !is_assigned && at == Where::Anywhere && cx.has_sites();
            if may_cross && place > 0 && self.afar.holds_back(need) || is_full {
                piece.hold(cx.now);
                continue;
            }
            if !is_assigned {
                let target = covering(&self.targets, piece.span.end);
                let (only, head) = match at {
                    Where::Home(head) => (Some((&self.home.sources[..], rest_max)), Some(head)),
                    _ => (None, target.map(|seal| seal.head)),
                };
                match self.sources.choose(
                    cx,
                    (target.map(|seal| &seal.signers), only),
                    piece,
                    place == 0,
                    &loads,
                ) {
                    Some(peer) => {
                        piece.assign(peer, head, cx.now);
                        *loads.entry(peer).or_default() += 1;
                    }
                    None => has_sources = false,
                }
            }
            // All other pieces wait for the first. A path that has turned long passes for a queue here, but not on the uplink.
            let is_link_free = cx.congestion.has_headroom() && !cx.is_sync_only;
            let parity = piece.parity(
                need,
                if place == 0 && (piece.has_begun() || is_link_free) { usize::MAX } else { spare },
            );
            spare = spare.saturating_sub(parity);
            let count = parity + if place == 0 { room.max(need.min(WINDOW_MIN)) } else { room };
            let count = if is_from_afar(cx, piece) { self.afar.take(count, place == 0) } else { count };
            piece.ask(cx, count);
        }
    }
}

/// The first of these seals whose log has so many entries.
fn covering(targets: &VecDeque<Seal>, size: u64) -> Option<&Seal> {
    targets.iter().find(|seal| seal.head.size >= size)
}
