//! What leads a node across the ends of epochs: letters, and the texts and proofs of changes.
//!
//! Signatures are real here, so nothing but the true changes may ever be followed.

use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{
    Change, ChangeText, Entry, Hash, NodeId, NodeRecord, Purpose, Roster, SensorId, SensorRecord,
    SensorStatus, Staging, Successor, Transition, Valley,
};
use tidewatch_protocol::envelope::{Envelope, Letter, PART_BYTES, Part, Subject};
use tidewatch_protocol::epoch::{Host, Identity, Member};
use tidewatch_protocol::{Engine, Keys, RosterKeys, Time};
use tidewatch_puppet::piece;
use tidewatch_store::{MemoryDisk, Owner, Store};

use crate::encode;

const MOVES_MAX: usize = 48;

/// A gauge is revoked, and then the last node is replaced.
pub(crate) struct History {
    valley: Valley,
    pub(crate) rosters: Vec<Arc<Roster>>,
    transitions: Vec<Transition>,
    log: Vec<Entry>,
}

pub(crate) static HISTORY: LazyLock<History> = LazyLock::new(|| {
    let mut valley =
        Valley::new([1; 32], 4, 2).and_then(|it| it.with_authority(&[1; 32], 2, None)).expect("a valley");
    let (first, mut log) = (valley.roster.clone(), Vec::new());
    let revoked = SensorRecord { status: SensorStatus::Revoked, ..first.sensors()[0].clone() };
    let heir =
        NodeRecord { keys: Valley::node_secret(&[1; 32], NodeId(4)).public(), ..first.nodes()[3].clone() };
    let (mut rosters, mut transitions) = (vec![Arc::new(first)], Vec::new());
    for epoch in 0..2 {
        let mut change = Change::to(&valley.roster);
        change.sensors.extend((epoch == 0).then(|| (SensorId(0), revoked.clone())));
        change.nodes.extend((epoch == 1).then(|| (NodeId(3), heir.clone())));
        transitions.push(valley.enact(&change, (epoch << 40) + 9, &mut log).expect("the change is sound"));
        rosters.push(Arc::new(valley.roster.clone()));
    }
    History { valley, rosters, transitions, log }
});

#[derive(BorshSerialize, BorshDeserialize)]
enum Move {
    Datagram {
        from: u8,
        payload: Vec<u8>,
    },
    /// The node's open requests get their true answers, with these bytes changed.
    Answer {
        flips: Vec<(u16, u8)>,
    },
    Wait {
        centiseconds: u8,
    },
    PowerCut(u8),
}

struct Founder;

impl Host for Founder {
    fn keys(&mut self, roster: &Arc<Roster>) -> Arc<dyn Keys> {
        Arc::new(RosterKeys::new(roster.clone(), HISTORY.valley.nodes[0].clone()))
    }
}

/// A script for a node that has slept through both changes.
pub(crate) fn sleeper(mut script: &[u8]) -> bool {
    let (first, disk) = (&HISTORY.rosters[0], MemoryDisk::new());
    let owner = || Owner::of(first, NodeId(0));
    let start = |now| {
        let (store, recovered) = Store::open(disk.clone(), owner()).expect("a power cut harms no store");
        let (roster, public, host) = (first.clone(), first.nodes()[0].keys, Box::new(Founder));
        let identity = Identity { roster, public, host, entropy: [0; 32] };
        Member::start(identity, store.into_disk(recovered, None).expect("its changes"), now)
            .expect("it starts")
    };
    Store::create(disk.clone(), owner()).expect("the disk is empty");
    let (mut now, mut sent) = (Time::ZERO, Vec::<(NodeId, Vec<u8>)>::new());
    let mut node = start(now);
    for step in std::iter::from_fn(|| Move::deserialize(&mut script).ok()).take(MOVES_MAX) {
        match step {
            Move::Datagram { from, payload } => _ = node.receive(now, NodeId(from.into()), &payload),
            Move::Answer { flips } => {
                for (peer, payload) in sent.drain(..) {
                    answer(&payload, &flips).iter().for_each(|it| _ = node.receive(now, peer, it));
                }
            }
            Move::Wait { centiseconds } => now += Time::from_millis(10 * u64::from(centiseconds)),
            Move::PowerCut(seed) => {
                drop(node);
                disk.power_cut(seed.into());
                node = start(now);
            }
        }
        for _ in 0..2 {
            node.step(now, &mut sent).expect("no datagram stops a node");
        }
        let roster = node.standing().roster;
        assert_eq!(roster.hash(), HISTORY.rosters[roster.params().epoch as usize - 1].hash());
        assert!(node.status(now).log_size <= HISTORY.log.len() as u64);
    }
    script.is_empty() && node.status(now).log_size == HISTORY.log.len() as u64
}

fn answer(payload: &[u8], flips: &[(u16, u8)]) -> Vec<Vec<u8>> {
    let transition = |epoch: u32| HISTORY.transitions.get(epoch as usize - 1);
    let letters = match Envelope::open(payload).expect("the node has sent it") {
        Envelope::Letter(Letter::Ask(subject, _)) => {
            let bytes = match subject {
                Subject::Closing(epoch) => transition(epoch).map(|it| encode(&it.closing)),
                Subject::Text { epoch, .. } => transition(epoch).map(|it| {
                    encode(&Vec::<(&[u8], Vec<Hash>)>::from_iter(
                        (0..).map_while(|index| it.text.part(index)),
                    ))
                }),
                Subject::Piece { start, size } => {
                    piece(&HISTORY.log, start..size, size).map(|it| encode(&it))
                }
                Subject::Seal => None,
            };
            let mut bytes = bytes.unwrap_or_default();
            crate::flip(&mut bytes, flips);
            let count = bytes.len().div_ceil(PART_BYTES) as u8;
            let part = |(index, bytes): (u8, &[u8])| {
                Letter::Part(Part { subject, index, count, bytes: bytes.into() })
            };
            (0..).zip(bytes.chunks(PART_BYTES)).map(part).collect()
        }
        _ => vec![Letter::Pong { nonce: [0; 16], epoch: 3, height: None }],
    };
    letters.into_iter().map(|letter| Envelope::Letter(letter).encode().into()).collect()
}

/// The node crosses both edges, and then hears one kind of letter.
pub(crate) fn sleeper_seeds() -> Vec<Vec<u8>> {
    let subjects = [
        Subject::Closing(1),
        Subject::Seal,
        Subject::Text { epoch: 2, first: 0 },
        Subject::Piece { start: 1, size: 4 },
    ];
    let mut letters = Vec::from_iter(subjects.map(|subject| Letter::Ask(subject, u128::MAX)));
    letters.extend([Letter::Ping([1; 16]), Letter::Pong { nonce: [0; 16], epoch: 4, height: Some(2 << 40) }]);
    letters.push(Letter::Part(Part { subject: Subject::Closing(3), index: 0, count: 2, bytes: vec![0; 8] }));
    let script = |letter| {
        let mut moves = vec![Move::Wait { centiseconds: 10 }, Move::PowerCut(0)];
        for turn in 0..10 {
            let flips = Vec::from_iter((turn == 2).then_some((u16::MAX, 1)));
            moves.extend([Move::Answer { flips }, Move::Wait { centiseconds: 10 }]);
        }
        moves.push(Move::Datagram { from: 1, payload: Envelope::Letter(letter).encode().into() });
        moves.iter().flat_map(encode).collect()
    };
    letters.into_iter().map(script).collect()
}

/// A change's text, or a transition or a staging as the API or the disk has it.
pub(crate) fn change(bytes: &[u8]) -> bool {
    let (rosters, text) = (&HISTORY.rosters, ChangeText::new(&String::from_utf8_lossy(bytes)));
    let transition: Option<Transition> = serde_json::from_slice(bytes).ok().or(borsh::from_slice(bytes).ok());
    let staging: Option<Staging> = serde_json::from_slice(bytes).ok().or(borsh::from_slice(bytes).ok());
    rosters.iter().zip(&rosters[1..]).fold(false, |is_accepted, (roster, next)| {
        let followed = transition.as_ref().and_then(|it| roster.follow(it).ok()).map(|it| it.hash());
        let staged =
            staging.clone().and_then(|it| it.verify(roster).ok()).map(|it| it.successor.terms.roster);
        assert!(followed.iter().chain(&staged).all(|&hash| hash == next.hash()), "a false change passes");
        let successor = text.as_ref().ok().and_then(|text| Successor::new(roster, text).ok());
        if let Some(Successor { file, .. }) = &successor {
            assert!(file.sensors.len() >= roster.sensors().len(), "a sensor has left");
        }
        is_accepted || followed.or(staged).is_some() || successor.is_some()
    })
}

pub(crate) fn change_seeds() -> Vec<Vec<u8>> {
    let forms = |(transition, roster): (&Transition, &Arc<Roster>)| {
        let (text, terms) = (transition.text.clone(), transition.closing.verify(roster).expect("it is true"));
        let staging = Staging { text, permit: HISTORY.valley.order(Purpose::Stage, terms).to_entry() };
        let [first, second] =
            [serde_json::to_vec(transition), serde_json::to_vec(&staging)].map(Result::unwrap_or_default);
        [transition.text.to_str().as_bytes().into(), encode(transition), encode(&staging), first, second]
    };
    HISTORY.transitions.iter().zip(&HISTORY.rosters).flat_map(forms).collect()
}
