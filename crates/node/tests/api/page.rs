//! What the page is given. `crates/tidewatch/tests/browser` tests what it makes of it.

use serde_json::{Value, json};
use tidewatch_protocol::Phase;

use crate::rig::{Rig, decode, until};

#[test]
fn every_file_of_the_page_is_built_in() {
    let rig = Rig::serving();
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/page")).unwrap().map(Result::unwrap) {
        let name = file.file_name().into_string().unwrap();
        let mut answer = rig.get(&if name == "index.html" { "/".into() } else { format!("/page/{name}") });
        assert_eq!(answer.body_mut().read_to_vec().unwrap(), std::fs::read(file.path()).unwrap(), "{name}");
        assert_eq!(answer.headers()["content-security-policy"], "default-src 'self'");
    }
}

#[test]
fn levels_come_from_the_sealed_log_and_only_while_serving() {
    let rig = Rig::serving();
    rig.submit(&[rig.reading(1, 1, 1250)], 30_000);
    let expected = json!({ "sensors": [null, [1, 1.25], null] });
    assert_eq!(decode::<Value>(rig.get("/page/levels.json")), (200, expected));

    rig.script().status.phase = Phase::CatchingUp;
    until(|| rig.get("/page/levels.json").status() == 503);
}
