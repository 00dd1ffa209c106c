//! Damage to the log of every node at once.

use std::fs;

use crate::harness::Site;

/// Without its index a node can prove no old piece until its own rotten one is back.
#[test]
fn nodes_that_have_each_lost_their_index_and_a_piece_mend_each_other() {
    mend_each_other([&[0], &[1], &[2], &[3]]);
}

/// Only the last node has the first piece, and its own damage keeps it from proving that.
#[test]
fn a_piece_that_one_node_holds_and_none_can_prove_is_mended() {
    mend_each_other([&[0], &[0], &[0], &[1]]);
}

/// All but the first holder must look past damage of their own, and no copy can be proved until all have come.
#[test]
fn nodes_that_have_lost_their_index_and_hold_one_piece_each_mend_each_other() {
    mend_each_other([&[1, 2, 3], &[0, 2, 3], &[0, 1, 3], &[0, 1, 2]]);
}

/// Each node loses its index, and has rot in these of its four pieces.
#[cfg(test)]
fn mend_each_other(rotten_pieces: [&[usize]; 4]) {
    let (mut site, entries) = (Site::start(), 4 * 512);
    let levels = String::from_iter((0..entries).map(|value| format!("{value}\n")));
    site.run("gauge --key sensors/0.key --spool spool --columns kind200", &levels);
    let last = site.index(entries - 1);
    for node in 0..4 {
        site.wait_for_status(node, |node| node.status.log_size > last);
    }
    (0..4).for_each(|node| site.node(node).stop());

    let file =
        |site: &Site, node: usize, part: &str| site.path(&format!("node-{node}/data/log-000000.{part}"));
    let sound = fs::read(file(&site, 0, "entries")).unwrap();
    for (node, pieces) in rotten_pieces.into_iter().enumerate() {
        let mut rotten = sound.clone();
        pieces.iter().for_each(|piece| rotten[sound.len() * piece / 4 + 1000] ^= 1);
        fs::write(file(&site, node, "entries"), rotten).unwrap();
        fs::remove_file(file(&site, node, "index")).unwrap();
    }
    site.start_all();
    for (node, pieces) in rotten_pieces.into_iter().enumerate() {
        site.wait_for_status(node, |node| node.disk.mended_pieces >= pieces.len() as u64);
        assert!(fs::read(file(&site, node, "entries")).unwrap() == sound);
    }
    site.run("audit --node 0,1,2,3", "");
}
