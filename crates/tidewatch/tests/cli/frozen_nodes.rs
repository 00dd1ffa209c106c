//! A node that is paused with its clocks stopped, as a virtual machine is.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Program, Site};
use crate::power::preload;

#[test]
fn a_node_that_wakes_gives_no_old_last_number_and_denies_no_receipt() {
    let mut site = Site::laid_out();
    let (clock, mut behind) = (File::create(site.path("behind")).expect("room on the disk"), Duration::ZERO);
    let set_back = |by: Duration| clock.write_all_at(&(by.as_nanos() as i64).to_le_bytes(), 0).expect("room");
    set_back(behind);
    let mut frozen = site.command("node --config node-0/node.toml");
    frozen.env("LD_PRELOAD", preload(&site, "frozen")).env("BEHIND", site.path("behind"));
    site.nodes[0] = Some(Program::spawn(&mut frozen));
    (1..4).for_each(|node| site.start_node(node));
    let url = site.valley.roster.nodes()[0].http.clone();
    let ask = |path: String| {
        let request = ureq::get(format!("{url}{path}")).config().http_status_as_error(false).build();
        let answer = request.call().expect("an answer");
        let code = answer.status().as_u16();
        (code, serde_json::from_reader(answer.into_body().into_reader()).unwrap_or(Value::Null))
    };
    for number in 1..=3 {
        site.wait_until_serving();
        ask("/v1/sensors/0".into());
        site.node(0).signal(Signal::STOP);
        thread::sleep(Duration::from_millis(50));
        let stopped_at = Instant::now();
        let index = site.submit(0, "level=1")["index"].clone();
        thread::sleep(Duration::from_secs(8));
        let [last, receipt] = thread::scope(|scope| {
            let asked = ["/v1/sensors/0".into(), format!("/v1/receipts/{index}")]
                .map(|path| scope.spawn(|| ask(path)));
            thread::sleep(Duration::from_millis(100));
            behind += stopped_at.elapsed() - Duration::from_millis(1);
            set_back(behind);
            site.node(0).signal(Signal::CONT);
            asked.map(|it| it.join().expect("it was answered"))
        });
        assert!(last.0 == 503 || last.1["last"] == number, "{last:?}");
        assert!(matches!(receipt.0, 200 | 503), "{receipt:?}");
    }
}
