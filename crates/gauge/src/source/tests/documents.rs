//! JSON documents that are over their limit.

use super::*;
use crate::decode::RECORD_BYTES_MAX;

/// Each of its rows could pass for a record of its own.
fn long_document(end: &str) -> String {
    let row = format!("{{\"level\":9,\"time\":1700000009,\"note\":\"]}}\\\"{}\"}}\n,\n", "x".repeat(4000));
    format!(
        "{{\"level\":1,\"time\":1700000001}}\n[\n{}{end}\n{{\"level\":2,\"time\":1700000002}}\n",
        row.repeat(RECORD_BYTES_MAX / 4000 + 50)
    )
}

#[test]
fn no_part_of_a_long_document_is_signed_and_what_follows_it_is_even_if_it_breaks_off() {
    for end in ["9\n]", "{\"level\":9}", "{\"lev"] {
        let mut rig = Rig::new();
        rig.declaration = "columns = 'level'".parse().unwrap();
        rig.write("rows", &long_document(end));
        rig.read(false);
        assert_eq!((&*rig.heights(), rig.skipped.len()), ("1 gap 2 gap", 1), "{end}");
    }
}

#[test]
fn a_long_document_in_a_pipe_is_refused_once_through_kills() {
    let (mut rig, (pipe, mut logger)) = (Rig::new(), io::pipe().unwrap());
    rig.declaration = "columns = 'level'".parse().unwrap();
    let writer = std::thread::spawn(move || logger.write_all(long_document("9]").as_bytes()));
    while !writer.is_finished() {
        rig.read_pipe(&pipe, 100);
    }
    rig.read_pipe(&pipe, usize::MAX);
    assert_eq!((rig.heights().trim_end_matches(" gap"), rig.skipped.len()), ("1 gap 2", 1));
}

#[test]
fn a_growing_file_names_an_only_that_matches_nothing() {
    let mut rig = Rig::new();
    rig.declaration = "only.Site = 'wier'\ntime.from = 'T'\nlevel.from = 'L'".parse().unwrap();
    rig.write("rows", "Site,T,L\nweir,1700000000,4.5\n");
    rig.read(true);
    assert!(rig.skipped.concat().contains("check `only`"));
}
