//! Following a roster through its changes. `REWRITE=1 cargo test` writes `docs/vectors/rosters.*` and `changes.json` anew.
#![cfg(test)]

#[path = "epochs/false_changes.rs"]
mod false_changes;
#[path = "epochs/long_pasts.rs"]
mod long_pasts;

use std::path::Path;
use std::{env, fs};

use serde_json::json;
use tidewatch_proof::*;

/// A valley with an authority of two in three, and its log.
struct Story {
    valley: Valley,
    first: Roster,
    log: Vec<Entry>,
}

impl Story {
    fn new() -> Self {
        Self::with(|_| {})
    }

    fn with(edit: impl FnOnce(&mut RosterFile)) -> Self {
        let edit = |file: &mut RosterFile| {
            file.protocol = 1;
            edit(file);
        };
        let valley = Valley::with([0; 32], 4, 2, edit).unwrap().with_authority(&[0; 32], 3, None).unwrap();
        Self { first: valley.roster.clone(), valley, log: Vec::new() }
    }

    fn roster(&self) -> &Roster {
        &self.valley.roster
    }

    fn round(&self) -> Round {
        self.roster().params().base() + self.log.len() as u64 + 1
    }

    fn change(&self, edit: impl FnOnce(&mut Change)) -> Change {
        let mut change = Change::to(self.roster());
        edit(&mut change);
        change
    }

    fn enact(&mut self, edit: impl FnOnce(&mut Change)) -> Transition {
        self.valley.enact(&self.change(edit), self.round() + 1, &mut self.log).unwrap()
    }

    fn refusal(&self, edit: impl FnOnce(&mut Change)) -> String {
        Successor::new(self.roster(), &self.change(edit).to_text().unwrap()).unwrap_err().to_string()
    }

    /// Logs a gap under any key, as only a quorum of liars would if the key is wrong.
    fn save(&mut self, sensor: u32, secret: &SensorSecret) -> Receipt {
        let index = self.log.len() as u64;
        let gap = Payload::Gap(Gap { sensor: SensorId(sensor), from: 1, to: index + 1 });
        let entry = secret.sign(&self.roster().params().network, &gap).unwrap();
        self.log.push(entry.clone());
        let leaves = Vec::from_iter(self.log.iter().map(Entry::leaf));
        let subtree =
            |it: std::ops::Range<u64>| Some(merkle::root(&leaves[it.start as usize..it.end as usize]));
        let seal =
            self.valley.seal(Head { round: self.round(), size: index + 1, root: merkle::root(&leaves) });
        Receipt { entry, index, path: merkle::inclusion_path(index, index + 1, subtree).unwrap(), seal }
    }

    /// Revokes sensor 0, rekeys sensor 1 and enrols sensor 2.
    fn change_gauges(&mut self) -> Transition {
        let revoked = SensorRecord { status: SensorStatus::Revoked, ..self.roster().sensors()[0].clone() };
        let placed = SensorRecord { latitude: Some(51.77), longitude: Some(-0.1), ..gauge(2, "culvert") };
        self.enact(|it| it.sensors.extend((0..).map(SensorId).zip([revoked, gauge(1, "weir"), placed])))
    }

    fn add_nodes(&mut self, count: u16) -> Transition {
        let larger = Valley::new([0; 32], 4 + usize::from(count), 0).unwrap();
        let records = (0..).map(NodeId).zip(larger.roster.nodes().iter().cloned()).skip(4);
        let transition = self.enact(|it| it.nodes.extend(records));
        self.valley.nodes = larger.nodes;
        transition
    }
}

fn secret(seed: u8) -> SensorSecret {
    SensorSecret::from_seed([seed; 32])
}

fn gauge(seed: u8, name: &str) -> SensorRecord {
    SensorRecord::new(secret(seed).public(), name.into(), 1.0)
}

#[test]
fn a_key_holds_exactly_at_the_indices_of_its_epochs_as_the_vectors_say() {
    let mut story = Story::new();
    let old = story.valley.sensors.clone();
    let keys = [(0, old[0].clone()), (1, old[1].clone()), (1, secret(1)), (2, secret(2)), (0, secret(3))];
    let mut cases = Vec::new();
    let mut try_keys = |story: &mut Story, valid: [bool; 5]| {
        cases.extend(keys.iter().map(|(sensor, secret)| story.save(*sensor, secret)).zip(valid));
    };
    try_keys(&mut story, [true, true, false, false, false]);
    story.change_gauges();
    try_keys(&mut story, [false, false, true, true, false]);
    story.add_nodes(3);
    story.enact(|it| it.sensors.extend([(SensorId(0), gauge(3, "gauge-0"))]));
    try_keys(&mut story, [false, false, true, true, true]);

    let text = story.roster().to_toml();
    let roster = Roster::from_toml(&text).unwrap();
    for (receipt, valid) in &cases {
        assert_eq!(
            receipt.verify(&roster).err(),
            (!valid).then_some(Error::ForgedEntry),
            "{}",
            receipt.index
        );
    }
    let as_windows_saves_it = Roster::from_toml(&text.replace('\n', "\r\n")).unwrap();
    assert_eq!(as_windows_saves_it.hash(), roster.hash());

    let receipts = Vec::from_iter(cases.iter().map(|(it, valid)| json!({ "valid": valid, "receipt": it })));
    let Params { epoch, seated_in, .. } = roster.params();
    let vectors = json!({ "epoch": epoch, "seated_in": seated_in, "hash": hex::encode(roster.hash()), "receipts": receipts });
    for (name, content) in [("rosters.toml", text), ("rosters.json", format!("{vectors:#}\n"))] {
        publish(name, &content);
    }
}

#[test]
fn no_epoch_of_a_lost_log_outlives_a_restore_as_the_vectors_say() {
    let start = || {
        let mut story = Story::with(|file| {
            file.salt = Some(Salt([7; 16]));
            file.sensors[1].allowance = 60.try_into().ok();
        });
        let kept = story.save(0, &story.valley.sensors[0].clone());
        (story, kept)
    };
    let (mut cases, mut roster) = (vec![(start().1, true)], String::new());
    // The log that was lost, a restore that was lost too, and the restore that holds.
    for (restored_at, valid) in [(None, false), (Some(1_800_000_000), false), (Some(1_800_000_001), true)] {
        let (mut story, _) = start();
        for restored_at in [restored_at, None, None].into_iter().take(if valid { 2 } else { 3 }) {
            story.enact(|it| it.restored_at = restored_at);
            cases.push((story.save(0, &story.valley.sensors[0].clone()), valid));
        }
        assert!(story.refusal(|it| it.restored_at = restored_at.or(Some(0))).contains("dated no later"));
        roster = story.roster().to_toml();
    }
    let restored = Roster::from_toml(&roster).unwrap();
    for (receipt, valid) in &cases {
        assert_eq!(receipt.verify(&restored).err(), (!valid).then_some(Error::PastClosing(1)));
    }
    let receipts = Vec::from_iter(cases.iter().map(|(it, valid)| json!({ "valid": valid, "receipt": it })));
    publish("restores.json", &format!("{:#}\n", json!({ "roster": roster, "receipts": receipts })));
}

/// The journals that were left have put two entries in one round, where the lost log had sealed one.
#[test]
fn only_the_heads_that_a_restore_names_outlive_it_as_the_vectors_say() {
    let (mut story, mut lost) = (Story::new(), Story::new());
    let save = |story: &mut Story, id: u32| story.save(id, &story.valley.sensors[id as usize].clone());
    let kept = [0, 0, 1].map(|id| save(&mut story, id));
    let other = [0, 1].map(|id| save(&mut lost, id));
    let mut heads = kept.each_ref().map(|it| it.seal.head).to_vec();
    let (last, round) = (heads[2], heads[2].round + 3);
    heads.push(Head { round, ..last });
    let text = story.change(|it| it.restored_at = Some(1_800_000_000)).to_text().unwrap();
    let text = text.restoring(&heads, &[[7; 32], [8; 32]]).unwrap();
    assert_eq!((Vec::from_iter(text.heads()), text.nonces().count()), (heads, 2));
    let later = |it: &Receipt| Receipt {
        seal: story.valley.seal(Head { round: round - 1, ..it.seal.head }),
        ..it.clone()
    };
    let mut cases = vec![(other[1].clone(), false), (later(&kept[1]), false), (later(&kept[2]), true)];
    cases.extend(kept.map(|it| (it, true)));
    story.valley.enact_text(text, round, &mut story.log).unwrap();
    for (receipt, valid) in &cases {
        assert_eq!(receipt.verify(story.roster()).err(), (!valid).then_some(Error::PastClosing(1)));
    }
    let receipts = Vec::from_iter(cases.iter().map(|(it, valid)| json!({ "valid": valid, "receipt": it })));
    let vectors = json!({ "roster": story.roster().to_toml(), "receipts": receipts });
    publish("restored-heads.json", &format!("{vectors:#}\n"));
}

#[test]
fn only_a_later_restore_that_ones_own_holders_have_signed_takes_a_roster_back() {
    let after = |edits: &[&dyn Fn(&mut Change)]| {
        let mut story = Story::new();
        edits.iter().for_each(|edit| _ = story.enact(edit));
        story.roster().clone()
    };
    let holders = Story::new().valley.with_authority(&[9; 32], 3, None).unwrap().roster.authority().cloned();
    let (first, second) =
        (after(&[&|it| it.restored_at = Some(5)]), after(&[&|it| it.restored_at = Some(6)]));
    let (lost, handed_on) = (after(&[&|_| (), &|_| ()]), after(&[&|it| it.authority.clone_from(&holders)]));
    assert!(first.outranks(&lost) && second.outranks(&first) && lost.outranks(&after(&[&|_| ()])));
    assert!(!lost.outranks(&first) && !first.outranks(&second) && !first.outranks(&first));
    assert!(!first.outranks(&handed_on), "holders that were replaced have taken it back");
}

fn publish(name: &str, content: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/vectors").join(name);
    if env::var_os("REWRITE").is_some() {
        fs::write(&path, content).unwrap();
    }
    assert_eq!(fs::read_to_string(path).unwrap(), content);
}

#[test]
fn an_old_roster_takes_later_seals_until_the_nodes_change() {
    let mut story = Story::new();
    let kept = story.valley.sensors[0].clone();
    story.enact(|it| it.sensors.extend([(SensorId(2), gauge(2, "new"))]));
    assert_eq!(story.save(0, &kept).verify(&story.first), Ok(()));
    assert_eq!(story.save(2, &secret(2)).verify(&story.first), Err(Error::LaterEpoch(2)));

    // Three of ten nodes are no quorum, though they were one of the first four.
    story.add_nodes(6);
    let head = story.save(0, &kept).seal.head;
    let votes =
        story.valley.nodes[..3].iter().map(|it| it.sign_vote(&head.message(&story.roster().params())));
    let signature = VoteSignature::sum(&Vec::from_iter(votes)).unwrap();
    let seal = Seal { head, signers: Signers::of(4, (0..3).map(NodeId)), signature };
    assert_eq!(seal.verify(&story.first), Err(Error::LaterEpoch(3)));
}

#[test]
fn retired_keys_cannot_carry_an_epoch_on_past_its_end() {
    let mut story = Story::new();
    let (retired, early) = (story.valley.clone(), story.save(0, &secret(0)).seal);
    let closing = story.add_nodes(1).closing;
    let end = closing.mark.seal.head;
    let verdict = |head| retired.seal(head).verify(story.roster());
    assert_eq!((verdict(early.head), verdict(Head { round: end.round + 5, ..end })), (Ok(()), Ok(())));
    for head in [
        Head { round: end.round + 1, size: end.size + 1, ..end },
        Head { round: end.round + 1, ..early.head },
        Head { round: 1, size: end.size + 1, ..end },
        Head { root: [1; 32], ..end },
    ] {
        assert_eq!(verdict(head), Err(Error::PastClosing(1)));
    }
    let proof = [story.log[1].leaf(), story.log[2].leaf()];
    assert!(closing.has_prefix(&early.head, &proof));
    assert!(!closing.has_prefix(&Head { root: [1; 32], ..early.head }, &proof));
}

#[test]
fn a_seal_that_a_restore_cut_off_vouches_only_for_what_precedes_the_order() {
    let mut story = Story::new();
    story.save(0, &secret(0));
    let mut lost = Story::new();
    let seal = [0, 1, 1, 1].map(|id| lost.save(id, &secret(0)).seal)[3].clone();
    story.enact(|_| ());
    let leaves = Vec::from_iter(lost.log.iter().map(Entry::leaf));
    let subtree = |it: std::ops::Range<u64>| Some(merkle::root(&leaves[it.start as usize..it.end as usize]));
    let verdict = |size: usize, seal: Seal| {
        let mut tree = merkle::Frontier::default();
        leaves[..size].iter().for_each(|leaf| tree.push(*leaf));
        let proof = merkle::consistency_proof(tree.size(), 4, subtree).unwrap_or_default();
        Prefix { tree, proof, seal }.verify(story.roster())
    };
    assert_eq!(verdict(1, seal.clone()), Ok(()));
    for size in 2..=4 {
        assert_eq!(verdict(size, seal.clone()), Err(Error::PastClosing(1)));
    }
    assert_eq!(verdict(1, Seal { head: Head { round: 99, ..seal.head }, ..seal }), Err(Error::ForgedSeal));
}

#[test]
fn an_order_needs_enough_holders_its_purpose_and_its_epoch() {
    let mut story = Story::new();
    let roster = story.first.clone();
    let terms = Successor::new(&roster, &Change::to(&roster).to_text().unwrap()).unwrap().terms;
    let by = |places: &[usize]| {
        let sign = |&it: &usize| {
            (it, story.valley.holders[it].sign(&roster.params().network, Purpose::Enact, &terms))
        };
        Order::sum(terms, places.iter().map(sign)).unwrap()
    };
    let (order, verdict) = (by(&[0, 2]), |order: Order| order.verify(&roster, Purpose::Enact));
    assert_eq!((verdict(order), Order::of(&order.to_entry())), (Ok(()), Some(order)));
    assert_eq!(verdict(by(&[1, 1])), Err(Error::Undersigned { signers: 1, threshold: 2 }));
    assert_eq!(verdict(Order { holders: 0b1001, ..by(&[0]) }), Err(Error::ForgedOrder));
    assert_eq!(verdict(Order { holders: 0b011, ..order }), Err(Error::ForgedOrder));
    assert_eq!(verdict(story.valley.order(Purpose::Stage, terms)), Err(Error::ForgedOrder));
    assert!(roster.check_entries(&[order.to_entry()]) && !roster.check_entries(&[by(&[1]).to_entry()]));
    assert!(!roster.check_entries(&[Mark { round: 1, ..Mark::default() }.to_entry()]));

    story.enact(|_| {});
    assert_eq!(order.verify(story.roster(), Purpose::Enact), Err(Error::OtherEpoch { named: 1, present: 2 }));
}

#[test]
fn a_quorum_of_nodes_cannot_change_the_roster_without_the_authority() {
    let (mut story, mut coup) = (Story::new(), Story::new());
    coup.valley = coup.valley.with_authority(&[9; 32], 3, None).unwrap();
    let (true_one, false_one) = (story.change_gauges(), coup.change_gauges());
    assert_eq!(story.first.follow(&false_one).unwrap_err(), Error::ForgedOrder);
    let other_text = Transition { text: false_one.text, ..true_one.clone() };
    assert_eq!(story.first.follow(&other_text).unwrap_err(), Error::ForgedOrder);
    let other_mark = Closing { order: true_one.closing.order.clone(), mark: false_one.closing.mark };
    assert_eq!(other_mark.verify(&story.first), Err(Error::WrongMark));
    let mut unsealed = true_one.clone();
    unsealed.closing.mark.seal.signature = other_mark.mark.seal.signature;
    assert_eq!(story.first.follow(&unsealed).unwrap_err(), Error::ForgedSeal);

    // A roster from before the adoption learns the authority from the nodes that it trusts.
    let followed = Valley::new([0; 32], 4, 2).unwrap().roster.follow(&true_one).unwrap();
    assert_eq!((followed.hash(), followed.authority()), (story.roster().hash(), story.first.authority()));
}

#[test]
fn an_unsound_change_is_refused_with_its_reason() {
    let mut story = Story::new();
    story.change_gauges();
    let (first, mut rogue) = (story.first.sensors(), story.first.authority().unwrap().clone());
    rogue.holders[0].possession = rogue.holders[1].possession;
    let with_sensor = |id, record| story.refusal(|it| it.sensors.extend([(SensorId(id), record)]));
    for (refusal, reason) in [
        (with_sensor(0, first[0].clone()), "revoked or replaced"),
        (with_sensor(3, first[1].clone()), "revoked or replaced"),
        (with_sensor(4, gauge(9, "far")), "the next free id is 3"),
        (with_sensor(3, gauge(9, "weir")), "both named `weir`"),
        (with_sensor(3, gauge(2, "twin")), "the same key as sensor 2"),
        (with_sensor(3, SensorRecord { latitude: Some(1.0), ..gauge(9, "lost") }), "a longitude"),
        (with_sensor(3, SensorRecord { key: SensorPublic([0; 32]), ..gauge(9, "weak") }), "prime order"),
        (story.refusal(|it| it.leavers.extend([NodeId(0)])), "it has 3 nodes"),
        (story.refusal(|it| it.leavers.extend([NodeId(4)])), "no node 4"),
        (
            story.refusal(|it| it.authority = Some(Authority { threshold: 4, ..rogue.clone() })),
            "must be 1 to 3",
        ),
        (story.refusal(|it| it.authority = Some(rogue)), "does not prove possession"),
        (story.refusal(|it| it.epoch = 1), "made for roster 1, and this is roster 2"),
        (story.refusal(|it| it.roster = [1; 32]), "another valley"),
        (Story::new().refusal(|it| it.authority = None), "must state the authority"),
    ] {
        assert!(refusal.contains(reason), "{refusal}");
    }
    assert!(ChangeText::new(&" ".repeat(ChangeText::BYTES_MAX + 1)).is_err());
}

#[test]
fn one_change_cannot_move_a_key_between_gauges() {
    let story = Story::new();
    let heir = SensorRecord { key: story.roster().sensors()[1].key, ..gauge(2, "culvert") };
    let [first, second] = [0, 1].map(|id| story.roster().sensors()[id].clone());
    let swapped =
        [SensorRecord { key: second.key, ..first.clone() }, SensorRecord { key: first.key, ..second }];
    for records in [[(1, gauge(1, "weir")), (2, heir)], [0, 1].map(|id| (id, swapped[id as usize].clone()))] {
        let refusal = story.refusal(|it| it.sensors.extend(records.map(|(id, it)| (SensorId(id), it))));
        assert!(refusal.contains("revoked or replaced"), "{refusal}");
    }
}

#[test]
fn a_node_stages_no_key_without_proof_of_possession_even_under_a_permit() {
    let Story { valley, first, .. } = Story::new();
    let mut rogue = Valley::new([1; 32], 5, 0).unwrap().roster.nodes()[4].clone();
    rogue.keys.possession = first.nodes()[0].keys.possession;
    let text = Change { nodes: [(NodeId(4), rogue)].into(), ..Change::to(&first) }.to_text().unwrap();
    let permit =
        valley.order(Purpose::Stage, Terms { epoch: 1, roster: [0; 32], text: text.id() }).to_entry();
    let refusal = Staging { text, permit }.verify(&first).unwrap_err().to_string();
    assert!(refusal.contains("does not prove possession"), "{refusal}");
}

#[test]
fn each_part_of_a_text_proves_itself() {
    let text = ChangeText::new(&String::from_iter((0..1000).map(|it| format!("{it} ")))).unwrap();
    let id = text.id();
    for index in 0..id.parts() {
        let (bytes, path) = text.part(index).unwrap();
        assert!(id.has_part(index, bytes, &path) && !id.has_part(index, &bytes[1..], &path));
    }
    assert_eq!((id.parts(), text.part(6)), (6, None));
}
