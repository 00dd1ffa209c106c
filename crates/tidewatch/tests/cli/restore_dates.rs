//! Restores whose dates are in doubt, or missing.

use crate::retention::Guided;

#[test]
fn a_valley_whose_clocks_were_ahead_is_restored_at_the_true_date() {
    let (mut site, ..) = Guided::archived(|log| {
        log.seconds += 365 * 86_400;
        log.grow_to(10, 1..7);
    });
    site.shell("rm -r node-?/data");
    let refusal = site.fail("restore propose north", "");
    let advice = refusal.split('`').nth(1).expect("it names a way on");
    site.run(&format!("restore propose north {advice}"), "");
    site.run("roster sign --key holder-0.key --yes", "");
    for node in 0..3 {
        let vote = site.run(&format!("restore node --config node-{node}/node.toml north"), "");
        site.write(&format!("{node}.json"), &vote);
    }
    site.run("restore seal 0.json 1.json 2.json", "");
    site.start_all();
    site.run("verify", &site.submit(1, "level=1").to_string());
}
