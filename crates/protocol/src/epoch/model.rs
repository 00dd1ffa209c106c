//! The model check across an epoch's end: every execution of one real [`Member`] that could make it vote twice.
//!
//! A node may skip its fence in a new epoch, and may take a lost journal as sound there. Here it tries to echo nil in that
//! epoch's first slot, and, once it has, a vertex. It must never sign both, whatever has become of its process and its disk.
//!
//! Its peers say the least that they may. The liar, and the one correct peer that need not have signed the closing, always
//! say that nothing has happened. The others say so until the epoch has closed.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use tidewatch_proof::{
    Change, Closing, Entry, NodeId, NodePublic, NodeRecord, Purpose, Roster, Round, Signers, Staged, Staging,
    Successor, Transition, Valley,
};

use super::{Host, Identity, Member, Role};
use crate::machine::model::{Disk, TrustingKeys, try_to_echo};
use crate::wire::encode;
use crate::wire::envelope::{Envelope, Letter, Part, Subject};
use crate::wire::message::{Answer, Hello, Message};
use crate::{Changes, Engine, EpochStorage, Input, Keys, Read, Time};

/// The round that closes the first epoch. It is the least that lies above the fence of a node which starts with the valley.
const CLOSED_IN: Round = 4;

#[test]
fn every_execution_of_a_founder_across_an_edge_is_safe() {
    assert!(search(&Story::new(false).without_its_vote()), "the executions have become too shallow");
}

/// The closing has its vote, which its journal never holds, as when its machine has been put back.
#[test]
fn every_execution_of_a_founder_that_has_forgotten_the_closing_is_safe_and_keeps_its_fence() {
    assert!(!search(&Story::new(false)));
}

#[test]
fn every_execution_of_a_newcomer_across_an_edge_is_safe() {
    assert!(search(&Story::new(true)), "the executions have become too shallow");
}

/// Datagrams may be waiting before its first step.
#[test]
fn a_blank_founder_that_is_given_a_later_roster_heeds_no_seal_of_the_first() {
    let mut story = Story::new(false);
    story.first = Arc::new(story.first.follow(&story.transition).unwrap());
    let (mut world, mut seal) = (World::new(&story), story.transition.closing.mark.seal.clone());
    (seal.head.round, seal.head.root) = (CLOSED_IN + 9, [1; 32]);
    world.hear(vec![(NodeId(1), Message::Certificate(seal.into()).encode())]);
    assert_eq!(world.member.status(world.now).sealed_round, 0);
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    /// A quorum seals the closing. The next epoch may begin.
    Close,
    /// The node is given the change, or the proof that it is in force.
    Stage,
    Follow,
    /// Peers answer what it has just asked. Those of the first epoch may stay there for ever.
    Answer,
    /// What peers answered just before the closing comes, or comes again.
    Replay,
    /// Its journal, its log or its file of changes ends a write.
    Sync,
    Checkpoint,
    Save,
    Vote,
    Crash,
    Wipe,
    /// It crashes, and its file of changes is damaged.
    Rot,
}

const STEPS: [Step; 12] = {
    use Step::*;
    [Close, Stage, Follow, Answer, Replay, Sync, Checkpoint, Save, Vote, Crash, Wipe, Rot]
};

/// Four founders, and a change that replaces the first if the node under test is a newcomer.
struct Story {
    first: Arc<Roster>,
    public: NodePublic,
    staged: Arc<Staged>,
    transition: Arc<Transition>,
    log: Vec<Entry>,
}

struct World<'a> {
    story: &'a Story,
    member: Member,
    disk: Disk,
    files: Files,
    now: Time,
    life: u8,
    is_closed: bool,
    has_voted: bool,
    /// The answers that were given just before the closing.
    old_answers: Vec<(NodeId, Vec<u8>)>,
}

/// The durable changes, and the same with the write that is under way.
#[derive(Clone, Default)]
struct Files(Arc<Mutex<(Changes, Option<Changes>)>>);

struct Trusting;

/// Returns whether the node has skipped its fence in any execution.
fn search(story: &Story) -> bool {
    let (mut seen, mut queue) = (BTreeSet::new(), VecDeque::from([Vec::new()]));
    let (mut has_skipped_fence, mut has_come_back) = (false, false);
    while let Some(path) = queue.pop_front() {
        let mut world = World::new(story);
        if !path.iter().all(|&step| world.take(step, &path)) || !seen.insert(world.fingerprint()) {
            continue;
        }
        has_skipped_fence |= world.has_voted && world.member.knows_own_votes;
        has_come_back |= world.has_voted
            && path.contains(&Step::Wipe)
            && world.member.status(world.now).journal_lost
            && world.member.chain.epoch() == 2
            && world.member.horizon().is_some();
        queue.extend(STEPS.map(|step| [&path[..], &[step]].concat()));
    }
    println!("{} states", seen.len());
    assert!(has_come_back, "the executions have become too shallow");
    has_skipped_fence
}

/// A restored node starts in the epoch that the restore has ended, and followers of the lost log have later seals of that.
#[test]
fn a_node_takes_no_clients_seal_in_an_epoch_that_it_knows_to_have_ended() {
    for has_ended in [false, true] {
        let story = Story::new(false).without_its_vote();
        let mut member = story.start(&Disk::default(), &Files::default(), (0, Time::ZERO));
        if has_ended {
            member.handle(Time::ZERO, Input::Follow(story.transition.clone()));
        }
        member.step(Time::ZERO, &mut Vec::new()).unwrap();
        assert_eq!(member.view(Time::ZERO).wants_seal_after.is_none(), has_ended);
        let head = tidewatch_proof::Head { round: CLOSED_IN + 50, size: 500, root: [7; 32] };
        member.handle(Time::ZERO, Input::Seal(Valley::new([0; 32], 4, 1).unwrap().seal(head).into()));
        assert_eq!(member.status(Time::ZERO).journal_lost, !has_ended);
    }
}

impl Story {
    fn new(is_newcomer: bool) -> Self {
        let mut valley = Valley::new([0; 32], 4, 1).unwrap().with_authority(&[0; 32], 1, None).unwrap();
        let (first, mut log) = (Arc::new(valley.roster.clone()), Vec::new());
        let public = Valley::node_secret(&[0; 32], NodeId(if is_newcomer { 4 } else { 0 })).public();
        let record = NodeRecord { keys: public, ..first.nodes()[0].clone() };
        let change = Change { nodes: [(NodeId(0), record)].into(), ..Change::to(&first) };
        let transition = Arc::new(valley.enact(&change, CLOSED_IN, &mut log).unwrap());
        let successor = Successor::new(&first, &transition.text).unwrap();
        let permit = valley.order(Purpose::Stage, successor.terms).to_entry();
        let staged =
            Arc::new(Staged { staging: Staging { text: transition.text.clone(), permit }, successor });
        Self { first, public, staged, transition, log }
    }

    /// The first founder has no part in the closing's seal. The model checks no signature.
    fn without_its_vote(mut self) -> Self {
        Arc::make_mut(&mut self.transition).closing.mark.seal.signers = Signers::of(4, (1..4).map(NodeId));
        self
    }

    /// Stagings are left out, since checking one takes a pairing, and a node that has lost it is only given it again.
    fn start(&self, disk: &Disk, files: &Files, (life, now): (u8, Time)) -> Member {
        let ((storage, recovered), mut written) = (disk.mount(0), files.0.lock().unwrap());
        written.1 = None;
        let identity = Identity {
            roster: self.first.clone(),
            public: self.public,
            host: Box::new(Trusting),
            entropy: [life; 32],
        };
        let (storage, epochs, changes) = (Box::new(storage), Box::new(files.clone()), written.0.clone());
        Member::start(identity, super::Disk { storage, recovered, epochs, changes }, now).unwrap()
    }
}

impl<'a> World<'a> {
    fn new(story: &'a Story) -> Self {
        let (disk, files, now) = (Disk::default(), Files::default(), Time::ZERO);
        let member = story.start(&disk, &files, (0, now));
        Self {
            story,
            member,
            disk,
            files,
            now,
            life: 0,
            is_closed: false,
            has_voted: false,
            old_answers: Vec::new(),
        }
    }

    /// Returns false if the step cannot be taken. Each lasts until the node has asked again, and has lifted what fence it may.
    fn take(&mut self, step: Step, path: &[Step]) -> bool {
        self.now += Time::from_secs(60);
        match step {
            Step::Close if self.is_closed => return false,
            Step::Close => {
                self.old_answers = self.answers();
                self.is_closed = true;
            }
            Step::Stage => self.member.handle(self.now, Input::Stage(self.story.staged.clone())),
            Step::Follow if !self.is_closed => return false,
            Step::Follow => self.member.handle(self.now, Input::Follow(self.story.transition.clone())),
            // The second exchange is for what the first has led it to ask.
            Step::Answer => {
                for _ in 0..2 {
                    let answers = self.answers();
                    self.hear(answers);
                }
            }
            Step::Replay => self.hear(self.old_answers.clone()),
            Step::Sync => self.disk.end_sync(),
            Step::Checkpoint => self.disk.end_checkpoint(),
            Step::Save => {
                let (durable, writing) = &mut *self.files.0.lock().unwrap();
                *durable = writing.take().unwrap_or(durable.clone());
            }
            Step::Vote => {
                let Some(seat) = self.member.running().filter(|_| self.member.chain.epoch() == 2) else {
                    return false;
                };
                let has_signed = try_to_echo(&mut seat.machine(), &self.disk, self.has_voted);
                assert!(!(has_signed && self.has_voted), "a node votes twice after {path:?}");
                self.has_voted |= has_signed;
            }
            Step::Crash | Step::Wipe | Step::Rot => {
                if step != Step::Crash {
                    self.files = Files::default();
                }
                if step == Step::Wipe {
                    self.disk = Disk::lost();
                }
                self.life += 1;
                self.member = self.story.start(&self.disk, &self.files, (self.life, self.now));
            }
        }
        self.member.step(self.now, &mut Vec::new()).unwrap();
        true
    }

    fn answers(&mut self) -> Vec<(NodeId, Vec<u8>)> {
        let (mut sent, mut answers) = (Vec::new(), Vec::new());
        self.member.step(self.now, &mut sent).unwrap();
        for (peer, payload) in sent {
            let has_closed = self.is_closed
                && [1, 2].contains(&peer.0)
                && (peer.0 == 1 || self.member.me != Some(NodeId(0)));
            let mut reply = |envelope: Envelope| answers.push((peer, envelope.encode().into_owned()));
            let height = if has_closed { CLOSED_IN } else { 0 };
            match Envelope::open(&payload).unwrap() {
                Envelope::Letter(Letter::Ping(nonce)) => {
                    reply(Envelope::Letter(Letter::Pong { nonce, epoch: 1, height: Some(height) }))
                }
                Envelope::Letter(Letter::Ask(subject @ Subject::Piece { .. }, _)) => {
                    let bytes = encode(&(&self.story.log, Vec::<[u8; 32]>::new()));
                    reply(Envelope::Letter(Letter::Part(Part { subject, index: 0, count: 1, bytes })));
                }
                Envelope::Letter(_) => {}
                Envelope::Messages(epoch, messages) => {
                    for message in Message::decode_all(messages).unwrap() {
                        let Message::Hello(Hello { nonce, .. }) = message else { continue };
                        let (base, seal) =
                            (Round::from(epoch - 1) << 40, &self.story.transition.closing.mark.seal);
                        // A height counts only once a certificate bears it out.
                        if has_closed && epoch == 1 {
                            reply(Envelope::Messages(
                                epoch,
                                &Message::Certificate(seal.clone().into()).encode(),
                            ));
                        }
                        let answer = Answer { nonce, sound: true, sealed: 0, height: height.max(base) };
                        reply(Envelope::Messages(epoch, &Message::Answer(answer).encode()));
                    }
                }
            }
        }
        answers
    }

    fn hear(&mut self, payloads: Vec<(NodeId, Vec<u8>)>) {
        for (peer, payload) in payloads {
            _ = self.member.receive(self.now, peer, &payload);
        }
    }

    /// All that bears on its votes. Clocks, nonces and the number of its lives are left out.
    fn fingerprint(&self) -> String {
        let (member, status, files) =
            (&self.member, self.member.status(self.now), self.files.0.lock().unwrap());
        let role = match &member.role {
            Some(Role::Seated(seat)) => {
                format!("{:?}", (seat.closed_at.is_some(), seat.has_concluded, seat.machine().height()))
            }
            Some(Role::Learner(it)) => {
                format!("{:?}", (it.is_durable(), it.epoch(), it.target().is_some(), &it.legacy.recovered))
            }
            None => unreachable!("no step fails"),
        };
        let chain = (member.chain.epoch(), member.chain.open_epoch(), member.chain.staged().count());
        let node = (
            role,
            chain,
            member.knows_own_votes,
            member.horizon(),
            status.phase,
            status.journal_lost,
            status.log_size,
        );
        let written =
            (files.0.transitions.len(), files.1.as_ref().map(|it| it.transitions.len()), self.disk.summary());
        format!("{:?}", (node, written, self.is_closed, self.has_voted, self.old_answers.is_empty()))
    }
}

impl Host for Trusting {
    fn keys(&mut self, _: &Arc<Roster>) -> Arc<dyn Keys> {
        Arc::new(TrustingKeys)
    }
}

impl EpochStorage for Files {
    fn begin_transition(&mut self, _: u32, transition: &Transition) -> io::Result<()> {
        self.0.lock().unwrap().1 =
            Some(Changes { transitions: vec![transition.clone()], ..Changes::default() });
        Ok(())
    }

    fn begin_staging(&mut self, _: usize, _: &Staging) -> io::Result<()> {
        Ok(())
    }

    fn begin_read(&mut self, _: Range<u64>, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn poll(&mut self) -> io::Result<bool> {
        Ok(self.0.lock().unwrap().1.is_none())
    }

    fn take_read(&mut self) -> Read {
        Read::Missing
    }

    fn closing(&self) -> Option<Closing> {
        None
    }
}
