//! What a running copier notices, and what it says.

use std::fs;

use serde_json::Value;
use tidewatch_archive::{Archive, Copier, MadeUpLog, Place, Source};

use crate::changes::{enact, pilot};
use crate::harness::{Site, eventually};

#[test]
fn a_copier_whose_archive_has_another_longer_log_is_not_level() {
    let site = Site::start();
    let mut other = MadeUpLog::new(site.valley.clone(), 1_700_000_000);
    other.grow_to(5000, 0..4);
    tokio::runtime::Runtime::new().expect("a runtime").block_on(async {
        let archive = Archive::open_or_create(&Place::Folder(site.path("north")), other.roster(), 512).await;
        let mut copier = Copier::resume(archive.expect("an archive")).await.expect("it is empty");
        while !copier.copy_towards(&other, other.size()).await.expect("room on the disk") {}
    });
    let mut copier = site.spawn("archive copy --every 100ms north");
    copier.wait_for("no node proves that its log begins with the archive's");
    assert!(copier.has_said("STUCK") && !copier.has_said("level"), "{:#?}", copier.lines());
}

#[test]
fn a_recent_segment_that_rots_or_vanishes_is_written_anew() {
    let site = pilot();
    let index = site.submit(1, "level=9.9")["index"].as_u64();
    site.run("archive copy --once north", "");
    let segment = || fs::read_dir(site.path("north/recent")).unwrap().next().unwrap().unwrap().path();
    let rot = |at: fn(usize) -> usize| {
        let mut bytes = fs::read(segment()).unwrap();
        let at = at(bytes.len());
        bytes[at] ^= 1;
        fs::write(segment(), bytes).unwrap();
    };
    let is_whole = || {
        let shown = serde_json::from_slice::<Value>(&site.output("archive show --json north", "").stdout);
        shown.ok().filter(|it| it["entries"].as_u64() > index)
    };

    rot(|_| 0);
    assert!(site.fail("restore propose north", "").contains("`tidewatch archive copy` writes it anew"));
    site.run("archive copy --once north", "");
    assert!(is_whole().is_some());

    let mut copier = site.spawn("archive copy --every 100ms north");
    copier.wait_for("level");
    rot(|length| length - 40);
    copier.wait_for("DAMAGED");
    eventually(|| format!("{:#?}", copier.lines()), is_whole);
    fs::remove_file(segment()).unwrap();
    eventually(|| format!("{:#?}", copier.lines()), is_whole);
    site.run("audit north --node 0", "");
}

#[test]
fn storage_that_is_away_is_not_called_damaged() {
    let site = pilot();
    site.submit(1, "level=1");
    let mut copier = site.spawn("archive copy --every 100ms north");
    copier.wait_for("level");
    fs::rename(site.path("north"), site.path("away")).unwrap();
    copier.wait_for("cannot be checked");
    fs::rename(site.path("away"), site.path("north")).unwrap();
    copier.wait_for("finds nothing wrong");
    assert!(!copier.has_said("DAMAGED"), "{:#?}", copier.lines());
}

#[test]
fn an_edited_receipt_and_an_emptied_archive_are_not_passed() {
    let site = Site::start();
    let mut receipt = site.submit(1, "level=1");
    receipt["entry"] = site.submit(1, "level=9.9")["entry"].take();
    site.write("edited.json", &receipt.to_string());
    site.run("archive copy --once north", "");
    let audit = site.output("audit north --receipt edited.json", "").status.code();
    site.shell("rm -r north/recent");
    assert_eq!([audit, site.output("archive export north", "").status.code()], [Some(1); 2]);
}

#[test]
fn a_copier_that_has_only_an_older_roster_mends_a_rotten_change_from_the_nodes() {
    let site = pilot();
    site.write("old.toml", &site.read("roster.toml"));
    enact(&site, "revoke gauge-7");
    site.submit(1, "level=1");
    site.run("archive copy --once north", "");
    site.write("north/changes/00000001.json", "rot");
    let mut copier = site.spawn("archive copy --roster old.toml --every 100ms north");
    copier.wait_for("changes/00000001.json was DAMAGED");
    copier.stop();
    site.run("audit north", "");
}

const ROT_A_NAME: &str = "sed -i s/gauge-0/fauge-0/ north/first-roster.toml";

fn site_with_an_archive() -> Site {
    let site = Site::start();
    site.submit(1, "level=1");
    site.run("archive copy --once north", "");
    site
}

#[test]
fn rot_in_a_name_in_an_archives_first_roster_fails_the_audit_and_is_mended() {
    let site = site_with_an_archive();
    // An operator may edit the names in the roster that `audit` is given.
    site.write("edited.toml", &site.read("roster.toml").replace("gauge-1", "weir"));
    let sound = site.output("audit --roster edited.toml north", "");
    assert!(sound.status.success() && sound.stderr.is_empty(), "{sound:?}");
    site.shell(ROT_A_NAME);
    let audit = site.output("audit north", "");
    assert!(
        !audit.status.success() && format!("{audit:?}").contains("first-roster.toml is damaged"),
        "{audit:?}"
    );
    assert!(site.fail("archive roster north", "").contains("checksum"));
    site.spawn("archive copy --every 100ms north").wait_for("first-roster.toml was DAMAGED");
    site.run("audit north", "");
}

#[test]
fn a_first_roster_with_no_checksum_opens_is_doubted_if_it_differs_and_gains_one_if_not() {
    let site = site_with_an_archive();
    let summed = site.read("north/first-roster.toml");
    let old = summed.split_once('\n').unwrap().1;
    site.write("north/first-roster.toml", old);
    assert_eq!(site.run("archive roster north", "").trim(), old.trim());
    site.shell(ROT_A_NAME);
    let audit = site.output("audit north", "");
    assert!(String::from_utf8_lossy(&audit.stderr).contains("has no checksum, and differs"), "{audit:?}");

    site.write("north/first-roster.toml", old);
    let copier = site.spawn("archive copy --every 100ms north");
    eventually(|| "the checksum".into(), || (site.read("north/first-roster.toml") == summed).then_some(()));
    assert!(!copier.has_said("DAMAGED"));
}
