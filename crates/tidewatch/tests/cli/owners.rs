//! Commands that root runs on a service's folders.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};

use crate::gauges::GAUGE;
use crate::harness::Site;

/// Only root can give the spool away. Anybody else must still be left with files of one owner.
#[test]
fn an_import_leaves_a_spool_to_its_owner() {
    let site = Site::start();
    site.run(GAUGE, "time=1700000000,level=1\n");
    let files = || fs::read_dir(site.path("spool")).unwrap().map(|it| it.unwrap().path());
    files().chain([site.path("spool")]).for_each(|path| _ = chown(path, Some(1234), Some(4321)));
    site.write("old.csv", "time,level\n1600000000,2\n1600000060,-9999\n");
    site.output(&format!("{GAUGE} --import --file old.csv"), "");

    assert!(site.read("spool/skipped").contains("-9999"));
    let owner = |path: &std::path::Path| path.metadata().map(|it| (it.uid(), it.gid())).unwrap();
    // That cache is replaced whole, which the folder's owner may do.
    let kept = files().filter(|path| !path.ends_with("roster-checked"));
    kept.for_each(|path| assert_eq!(owner(&path), owner(&site.path("spool")), "{path:?}"));
}
