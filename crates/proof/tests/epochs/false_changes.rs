//! Every way that is known to pass a change off as in force. The other verifiers are tested on the same cases.

use super::*;

/// What a forger chooses.
#[derive(Clone)]
struct Forgery {
    text: ChangeText,
    order: Order,
    mark: Mark,
    /// The round of the seal, and the entries that it covers after the mark.
    sealed_in: Round,
    later: Vec<Entry>,
    voters: Vec<(u16, NodeSecret)>,
}

impl Forgery {
    fn transition(&self, story: &Story) -> Transition {
        let (order, entry, params) = (self.order.to_entry(), self.mark.to_entry(), story.roster().params());
        let log = [&story.log[..], &[order.clone(), entry.clone()], &self.later].concat();
        let (leaves, index) = (Vec::from_iter(log.iter().map(Entry::leaf)), story.log.len() as u64 + 1);
        let head = Head { round: self.sealed_in, size: log.len() as u64, root: merkle::root(&leaves) };
        let subtree =
            |it: std::ops::Range<u64>| Some(merkle::root(&leaves[it.start as usize..it.end as usize]));
        let votes = Vec::from_iter(self.voters.iter().map(|(_, it)| it.sign_vote(&head.message(&params))));
        let signers = Signers::of(params.nodes, self.voters.iter().map(|&(id, _)| NodeId(id)));
        let seal = Seal { head, signers, signature: VoteSignature::sum(&votes).unwrap() };
        let path = merkle::inclusion_path(index, head.size, subtree).unwrap();
        Transition {
            text: self.text.clone(),
            closing: Closing { order, mark: Receipt { entry, index, path, seal } },
        }
    }
}

/// The parts of `docs/coap.md`. They describe `next`, but for the keys, which are those of `shown`.
fn parts(roster: &Roster, closing: &Closing, next: &Successor, shown: &Successor) -> serde_json::Value {
    let page = |keys: Vec<[u8; 96]>| {
        hex::encode(Vec::from_iter(keys.iter().flat_map(|key| [&[1], &key[..]].concat())))
    };
    let keys = |it: &Successor| Vec::from_iter(it.file.nodes.iter().map(|node| node.keys.vote_key));
    let (Order { holders, signature, .. }, authority) =
        (Order::of(&closing.order).unwrap(), roster.authority());
    let (Terms { roster: hash, text, .. }, seated_in) = (next.terms, next.params.seated_in);
    let digests = Edition { hash, seated_in, vote_keys: &keys(next), authority }.digests();
    let order: [&[u8]; 8] = [
        &roster.hash(),
        &seated_in.to_le_bytes(),
        digests.as_flattened(),
        &text.root,
        &text.bytes.to_le_bytes(),
        &holders.to_le_bytes(),
        &signature.0,
        &[authority.unwrap().threshold],
    ];
    let Receipt { entry, index, path, seal } = &closing.mark;
    let numbers = [*index, seal.head.round, seal.head.size].map(u64::to_le_bytes);
    let closing: [&[u8]; 6] = [
        &[3],
        entry.bytes(),
        numbers.as_flattened(),
        &seal.signature.0,
        seal.signers.bytes(),
        path.as_flattened(),
    ];
    json!({
        "order": hex::encode(order.concat()),
        "closing": hex::encode(closing.concat()),
        "holders": page(authority.unwrap().holders.iter().map(|holder| holder.key).collect()),
        "nodes": page(keys(shown)),
    })
}

/// The change that gives this node the first seat.
fn seating(story: &Story, node: &NodeSecret) -> (ChangeText, Successor) {
    let record = NodeRecord { keys: node.public(), ..story.roster().nodes()[0].clone() };
    let text = story.change(|it| it.nodes.extend([(NodeId(0), record)])).to_text().unwrap();
    (text.clone(), Successor::new(story.roster(), &text).unwrap())
}

fn sign(by: &Valley, places: &[usize], network: &Hash, purpose: Purpose, terms: Terms) -> Order {
    Order::sum(terms, places.iter().map(|&it| (it, by.holders[it].sign(network, purpose, &terms)))).unwrap()
}

/// Only the first case is true. The `misplaced` have no parts.
fn judge(
    roster: &Roster,
    [next, rival]: [&Successor; 2],
    cases: &[(&str, Transition)],
    misplaced: &[(&str, Transition)],
) {
    let mut changes = Vec::new();
    for (place, (what, change)) in cases.iter().chain(misplaced).enumerate() {
        assert_eq!(roster.follow(change).is_ok(), place == 0, "{what}");
        let ordered = Order::of(&change.closing.order).unwrap().terms.text;
        let [described, shown] =
            [ordered, change.text.id()].map(|it| if it == rival.terms.text { rival } else { next });
        let parts = (place < cases.len()).then(|| parts(roster, &change.closing, described, shown));
        changes.push(json!({ "what": what, "valid": place == 0, "change": change, "parts": parts }));
    }
    publish("changes.json", &format!("{:#}\n", json!({ "roster": roster.to_toml(), "changes": changes })));
}

#[test]
fn only_the_true_change_is_followed_as_the_vectors_say() {
    let mut story = Story::new();
    let earlier = story.change_gauges();
    let (roster, network, round) = (story.roster(), story.first.params().network, story.round());
    let strangers = Valley::new([9; 32], 5, 0).unwrap().with_authority(&[9; 32], 3, None).unwrap();
    let [(text, next), (rival_text, rival)] = [3, 4].map(|it| seating(&story, &strangers.nodes[it]));
    let (valley, terms) = (&story.valley, next.terms);
    let order = sign(valley, &[0, 2], &network, Purpose::Enact, terms);
    let mark = Mark { round, is_closing: true, roster: terms.roster, ..Mark::default() };
    let voters = |of: &Valley, count| Vec::from_iter((0..count).zip(of.nodes.iter().cloned()));
    let truth = Forgery {
        text,
        order,
        mark: mark.clone(),
        sealed_in: round,
        later: vec![],
        voters: voters(valley, 3),
    };
    let forge = |edit: &dyn Fn(&mut Forgery)| {
        let mut forgery = truth.clone();
        edit(&mut forgery);
        forgery.transition(&story)
    };
    let ordered = |order: Order| forge(&|it| it.order = order);
    let (alone, other_terms) =
        (sign(valley, &[0], &network, Purpose::Enact, terms), Terms { roster: [1; 32], ..terms });
    let mut off_the_path = forge(&|_| {});
    off_the_path.closing.mark.path[0][0] ^= 1;

    let cases = [
        ("the true change", forge(&|_| {})),
        ("an order signed by strangers", ordered(sign(&strangers, &[0, 1], &network, Purpose::Enact, terms))),
        ("an order with too few holders", ordered(alone)),
        ("an order that names a holder who did not sign", ordered(Order { holders: 0b011, ..alone })),
        ("an order that names a holder who does not exist", ordered(Order { holders: 0b1001, ..alone })),
        ("a permit in place of the order", ordered(sign(valley, &[0, 2], &network, Purpose::Stage, terms))),
        ("an order for another valley", ordered(sign(valley, &[0, 2], &[1; 32], Purpose::Enact, terms))),
        ("the change before, again", earlier),
        ("a seal short of a quorum", forge(&|it| it.voters.truncate(2))),
        ("a seal by strangers", forge(&|it| it.voters = voters(&strangers, 3))),
        ("a mark that is not under the seal", off_the_path),
        (
            "an order that was never logged",
            forge(&|it| it.mark = Mark { is_closing: false, roster: roster.hash(), ..mark.clone() }),
        ),
        (
            "a rival order that lost",
            forge(&|it| {
                (it.text, it.order) = (rival_text.clone(), valley.order(Purpose::Enact, rival.terms))
            }),
        ),
        ("other nodes than were ordered", forge(&|it| it.text = rival_text.clone())),
        (
            "a hash that the text does not give",
            forge(&|it| {
                (it.order, it.mark.roster) = (valley.order(Purpose::Enact, other_terms), other_terms.roster)
            }),
        ),
    ];
    // These need a lying quorum, and lead to the true roster. Firmware keeps no more of a change than that.
    let misplaced = [
        ("a mark without the closing flag", forge(&|it| it.mark.is_closing = false)),
        ("a closing with an entry after it", forge(&|it| it.later = story.log[..1].to_vec())),
        ("a closing in an earlier epoch's round", forge(&|it| it.mark.round = 1)),
        ("a closing sealed in a later epoch", forge(&|it| it.sealed_in += 1 << 40)),
    ];
    judge(roster, [&next, &rival], &cases, &misplaced);
}
