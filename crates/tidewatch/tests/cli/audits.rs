//! `tidewatch audit` on copies that are not the log.

use std::fs;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::Site;

/// A stopped valley that has logged so many readings of this level.
fn having_logged(mut site: Site, count: usize, level: u32) -> Site {
    site.start_all();
    let rows = (0..count).map(|row| format!("time={},level={level}\n", 1_700_000_000 + row));
    site.run("gauge --key sensors/0.key --spool spool", &String::from_iter(rows));
    let size = site.index(count - 1);
    (0..4).for_each(|node| drop(site.wait_for_status(node, |status| status.protocol.log_size > size)));
    (0..4).for_each(|node| site.node(node).stop());
    site
}

#[test]
fn an_audit_fails_a_copy_that_is_cut_changed_or_reordered_and_leaves_it_alone() {
    let (site, mut dice) = (having_logged(Site::laid_out(), 5_000, 1), StdRng::seed_from_u64(1));
    let audit = || site.output("audit node-2/data node-1/data", "").status.code();
    let file = site.path("node-1/data/log-000000.entries");
    let sound = fs::read(&file).expect("it is there");
    assert_eq!(audit(), Some(0));
    for trial in 0..12 {
        let used = sound.iter().rposition(|&byte| byte != 0).expect("it has entries");
        let (mut altered, at) = (sound.clone(), dice.random_range(0..used / 2));
        match trial % 3 {
            0 => altered.truncate(at),
            1 => altered[at] ^= 1,
            _ => altered[at..].rotate_left(92),
        }
        fs::write(&file, &altered).expect("room on the disk");
        assert_eq!((audit(), fs::read(&file).ok()), (Some(1), Some(altered)), "trial {trial}, at byte {at}");
    }
}

#[test]
fn an_audit_fails_two_logs_of_the_same_keys() {
    let site = Site::laid_out();
    let (twin, site) = (having_logged(site.twin(), 9, 2), having_logged(site, 9, 1));
    let other = twin.path("node-1/data").display().to_string();
    site.run(&format!("audit {other}"), "");
    for folders in [format!("node-2/data {other}"), format!("{other} node-2/data")] {
        assert_eq!(site.output(&format!("audit {folders}"), "").status.code(), Some(1), "{folders}");
    }
}
