//! What a node says and hears outside its epoch's own messages.

use std::io;

use tidewatch_proof::{NodeId, Peer, Seal, epoch_of};

use super::learner::piece_end;
use super::poll::is_poll;
use super::upload::Request;
use super::{Member, Post, Role};
use crate::tuning::*;
use crate::wire::encode;
use crate::wire::envelope::{Letter, Subject};
use crate::wire::vote::Certificate;
use crate::{Read, Rejected, Time};

impl Member {
    fn peer(&self, number: NodeId) -> Result<&Peer, Rejected> {
        self.chain.directory().peers().get(number.index()).ok_or(Rejected::Unauthentic)
    }

    pub(super) fn on_messages(
        &mut self,
        now: Time,
        from: NodeId,
        epoch: u32,
        messages: &[u8],
    ) -> Result<(), Rejected> {
        let (sender, key) = self.peer(from).map(|peer| (peer.seat, peer.record.keys.key))?;
        if epoch < self.chain.open_epoch() {
            self.survey.on_stale(now, from);
            return Ok(());
        }
        if let (Some(Role::Seated(seat)), true) = (&mut self.role, epoch == self.chain.epoch()) {
            return seat.engine.receive(now, sender.ok_or(Rejected::Unauthentic)?, messages);
        }
        self.survey.on_claim(now, from, epoch);
        if epoch <= self.chain.epoch() + 1 {
            let room = (EARLY_DATAGRAMS / self.chain.roster().params().nodes).max(PEER_EARLY_DATAGRAMS_MIN);
            let early = self.early.entry(key).or_default();
            if early.len() < room {
                early.push((epoch, messages.to_vec()));
            }
        }
        Ok(())
    }

    pub(super) fn on_letter(&mut self, now: Time, from: NodeId, letter: Letter) -> Result<(), Rejected> {
        let &Peer { seat, is_awaited, .. } = self.peer(from)?;
        match letter {
            Letter::Ping(nonce) => self.survey.on_ping(from, nonce),
            Letter::Pong { nonce, epoch, height } => {
                self.survey.on_claim(now, from, epoch);
                let (params, Some((seat, height))) = (self.chain.roster().params(), seat.zip(height)) else {
                    return Ok(());
                };
                if self.running().is_none() {
                    self.survey.on_height(&params, seat, nonce, height);
                } else if epoch == params.epoch {
                    self.poll.on_open(now, seat, nonce, height);
                }
            }
            // A retired key gets the changes that show it to be retired, and no history.
            Letter::Ask(Subject::Piece { .. }, _) if seat.is_none() && !is_awaited => {
                return Err(Rejected::OverBudget);
            }
            Letter::Ask(subject, wanted) => {
                let log_size = self.with_log(|log| Some(log.frontier().size())).unwrap_or(0);
                self.uploads.on_ask(Request { from, subject, wanted, at: now }, log_size)?;
            }
            Letter::Part(part) => {
                let subject = part.subject;
                if self
                    .downloads
                    .on_part(now, from, part)
                    .is_some_and(|bytes| !self.take(now, from, subject, &bytes))
                {
                    self.downloads.rest(from, now + FORGER_REST);
                }
            }
        }
        Ok(())
    }

    /// Checks and uses a whole subject. Returns false if it is false.
    fn take(&mut self, now: Time, from: NodeId, subject: Subject, bytes: &[u8]) -> bool {
        let params = self.chain.roster().params();
        match (subject, &mut self.role) {
            (Subject::Closing(epoch) | Subject::Text { epoch, .. }, _) if epoch != params.epoch => true,
            (Subject::Closing(_), _) => {
                borsh::from_slice(bytes).is_ok_and(|closing| self.chain.close(closing, &*self.keys))
            }
            (Subject::Text { first: Subject::STAGED, .. }, _) => {
                let (parts, orders) = (borsh::from_slice(bytes).unwrap_or_default(), self.undated_orders());
                self.wake = now;
                orders.iter().filter(|it| it.1 == from).all(|(terms, _)| self.expiry.hear(*terms, &parts))
            }
            (Subject::Text { first, .. }, _) => self.chain.add_text(first, bytes),
            (Subject::Piece { start, size }, Some(Role::Learner(learner))) => {
                learner.add_piece(start, size, bytes)
            }
            (Subject::Seal, Some(Role::Learner(learner))) => {
                let Ok(seal) = borsh::from_slice::<Seal>(bytes) else { return false };
                self.follow_at = now + PING_PAUSE;
                if params.has_round(seal.head.round) {
                    if Certificate::verify(seal.clone().into(), &params, &*self.keys).is_err() {
                        return false;
                    }
                    learner.aim(&seal);
                }
                true
            }
            (Subject::Piece { .. } | Subject::Seal, _) => true,
        }
    }

    /// Answers peers, and asks them for what the node lacks.
    pub(super) fn correspond(&mut self, post: &mut Post) -> io::Result<()> {
        let seat = self.running();
        let height = seat.and_then(|seat| seat.machine().height());
        let is_open = seat.is_some_and(|seat| seat.machine().is_sure_of_open_epoch());
        let mut wanted = Vec::from_iter(self.chain.missing_text());
        if seat.is_none() {
            let (directory, me) = (self.chain.directory(), self.me);
            let is_needed = me
                .map(|me| &directory.peers()[me.index()])
                .is_some_and(|it| it.seat.is_some() || it.is_awaited);
            if is_needed && matches!(self.role, Some(Role::Learner(_))) || !wanted.is_empty() {
                self.survey.ping(post, directory, me);
            }
            if is_needed {
                self.want_log(post, &mut wanted);
            } else if let Some(Role::Learner(learner)) = &mut self.role
                && let Some(seal) = self.chain.opening_seal().filter(|seal| !learner.holds(seal))
                && learner.log().frontier().size() == seal.head.size
                && learner.target().is_none()
            {
                // A restore has left it the log without this seal, and those who take its place need its proofs.
                learner.aim(seal);
                post.is_due(post.now + PING_PAUSE);
            }
        }
        let (now, epoch) = (post.now, self.chain.epoch());
        if self.chain.closing().is_none() && self.survey.is_claimed(now, epoch + 1) {
            wanted.insert(0, Subject::Closing(epoch));
        }
        let carriers = Vec::from_iter(self.undated_orders().into_iter().map(|(_, author)| author));
        wanted.extend((!carriers.is_empty()).then_some(Subject::Text { epoch, first: Subject::STAGED }));
        let target = if let Some(Role::Learner(learner)) = &self.role { learner.target() } else { None };
        let log_epoch = target.map_or(epoch, |seal| epoch_of(seal.head.round));
        let site = |node: NodeId| self.chain.directory().peers().get(node.index())?.record.site.as_ref();
        let home = self.me.and_then(site);
        let holders = |subject| match subject {
            Subject::Text { first: Subject::STAGED, .. } => carriers.clone(),
            Subject::Closing(epoch) | Subject::Text { epoch, .. } => self.survey.reached(now, epoch + 1),
            Subject::Seal | Subject::Piece { .. } => self.survey.reached(now, log_epoch),
        };
        self.downloads.step(post, &wanted, holders, |peer| home.is_some() && site(peer) == home);
        let params = self.chain.roster().params();
        let height = |nonce: &_| if is_poll(nonce) { is_open.then_some(params.base()) } else { height };
        self.survey.answer(post, self.chain.open_epoch(), height);
        if is_open {
            let logged = self.with_log(|log| Some(log.seal()?.head.round)).unwrap_or(0);
            self.poll.step(post, &params, self.chain.directory().seated(), logged);
        }
        self.upload(post)
    }

    /// Has a learner copy the log up to the last closing. A newcomer then follows it until the next.
    fn want_log(&mut self, post: &mut Post, wanted: &mut Vec<Subject>) {
        let Some(Role::Learner(learner)) = &mut self.role else { return };
        let closed = self.chain.closing().map(|closing| &closing.mark.seal).or(self.chain.opening_seal());
        match closed.filter(|seal| !learner.holds(seal)) {
            Some(seal) if learner.target() != Some(seal) => {
                learner.aim(seal);
                post.wake = post.now;
            }
            None if self.chain.roster().find_node(&self.public).is_none()
                && learner.target().is_none()
                && post.is_due(self.follow_at) =>
            {
                wanted.push(Subject::Seal);
            }
            _ => {}
        }
        wanted.extend(learner.missing());
    }

    fn upload(&mut self, post: &mut Post) -> io::Result<()> {
        for request in self.uploads.take_short() {
            self.uploads.answer_short(post, request, self.at_hand(request.subject));
        }
        while let Some(subject) = self.step_uploads(post) {
            match subject {
                Subject::Piece { start, size } => {
                    self.disk.begin_read(start..piece_end(start).min(size), size)?;
                    if self.disk.poll()? {
                        self.end_read();
                    }
                }
                _ => {
                    if self.chain.unpack(subject) {
                        self.uploads.rest_until(post.now + UNPACKING_PAUSE);
                    }
                    self.uploads.answer(self.at_hand(subject));
                }
            }
        }
        Ok(())
    }

    fn step_uploads(&mut self, post: &mut Post) -> Option<Subject> {
        let can_read = !self.chain.is_saving();
        match &mut self.role {
            Some(Role::Seated(seat)) => self.uploads.step(post, seat.machine().link(), can_read),
            Some(Role::Learner(learner)) => {
                let link = learner.legacy.estimates.as_mut().map_or(&mut self.idle_link, |it| it.link());
                self.uploads.step(post, link, can_read)
            }
            None => None,
        }
    }

    fn at_hand(&self, subject: Subject) -> Option<Vec<u8>> {
        if subject == Subject::Seal {
            self.with_log(|log| log.seal().map(encode))
        } else {
            self.chain.serve(subject)
        }
    }

    /// Hands on the piece that was being read, if one was. The disk must be free.
    pub(super) fn end_read(&mut self) {
        if self.uploads.is_reading() {
            let Read::Proved(entries, proof) = self.disk.take_read() else {
                return self.uploads.answer(None);
            };
            self.uploads.answer(Some(encode(&(entries, proof))));
        }
    }
}
