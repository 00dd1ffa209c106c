use super::*;
use crate::wire::vertex::Extras;

/// Records from the journals that each release left, by release and kind. The fork and the lost memory were put together from parts.
fn golden() -> impl Iterator<Item = (&'static str, Vec<u8>)> {
    let lines = include_str!("golden.txt").lines().map(|line| line.rsplit_once(' ').unwrap());
    lines.map(|(name, bytes)| (name, hex::decode(bytes).unwrap()))
}

#[test]
fn the_records_of_every_release_are_read_and_are_written_as_they_were() {
    for (name, bytes) in golden() {
        let record = Record::decode(&bytes).expect(name);
        let kind = match &record {
            Record::Vote(stage, ..) => format!("vote {stage:?}"),
            Record::Vertex(vertex) => format!("vertex of {}", vertex.body.entries.len()),
            Record::Inherited(_, vertex) => format!("old vertex of {}", vertex.body.entries.len()),
            Record::Certificate(aggregate) => format!("certificate {:?}", aggregate.statement.topic()),
            Record::Memory(memory) => format!("memory {memory:?}"),
            Record::Kept(round, lanes) => format!("kept {round} {lanes}"),
            Record::Head(head) => format!("head {} {}", head.round, head.size),
            Record::Ticket(ticket) => format!("ticket of {}", ticket.holder),
            Record::Fork(own, rival) => format!("fork {} {}", own.head.round, rival.head.round),
            Record::Void => "old dismissal".into(),
        };
        assert_eq!(name.split_once(' ').unwrap().1, kind);
        assert!(kind.starts_with("old") || record.encode() == bytes, "{name}");
    }
}

#[test]
fn a_vertex_ends_with_its_nonces_and_its_tick() {
    let (_, mut bytes) = golden().find(|(name, _)| name.starts_with("c020446c vertex")).unwrap();
    let Ok(Record::Vertex(mut vertex)) = Record::decode(&bytes) else { panic!("it is no vertex") };
    let (statement, signers) = (Statement::Tick(Tick { round: 8, seconds: 5 }), Signers::of(4, [NodeId(1)]));
    let time = Some(Aggregate { statement, signers, signature: VoteSignature([6; 48]) });
    vertex.body.extras = Some(Extras { nonces: Some([7; 32]), time });
    *bytes.last_mut().unwrap() |= 2;
    let tick = [&[3][..], &8u64.to_le_bytes(), &5u64.to_le_bytes(), &[1, 0, 2], &[6; 48]].concat();
    let body = encode(&vertex.body);
    let others = [None, Some(&body[..])].map(|body| Record::encode_vertex(&vertex, body));
    assert_eq!(others, [(); 2].map(|()| Record::Vertex(vertex.clone()).encode()));
    assert_eq!(Record::Vertex(vertex).encode(), [&bytes[..], &[1], &[7; 32], &[1], &tick].concat());
}

/// Whoever followed advice to start afresh on node after node would throw saved readings away.
#[test]
fn the_journal_of_another_version_is_to_be_kept() {
    let advice = Record::decode(&[0xff]).err().map(|error| error.to_string()).unwrap_or_default();
    assert!(advice.contains("Keep the data folder as it is") && !advice.contains("aside"), "{advice}");
}
