//! What one command accepts for a roster, all the others can use.

use crate::harness::Site;

#[track_caller]
fn assert_refused(site: &Site, words: &str, why: &str) {
    let output = site.output(words, "");
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains(why), "{words}: {complaint}");
}

#[test]
fn an_address_that_nobody_could_use_is_refused_everywhere() {
    let site = Site::laid_out();
    let (roster, first) = (site.read("roster.toml"), site.address(0));
    for (url, why) in [
        ("https://", "https://host"),
        ("ftp://10.0.0.7", "http://"),
        ("http://", "http://"),
        ("http://10.0.0.7:77000", "port"),
        ("http://10.0.0.7:0", "port"),
        ("http://0.0.0.0:7700", "one machine"),
        ("http://[::]:7700", "one machine"),
        ("http://gate:word@10.0.0.7", "password"),
        ("http://10.0.0.7/?node=1", "query"),
        ("http://10.0.0.7/#top", "query"),
    ] {
        assert_refused(&site, &format!("keygen node --udp 10.0.0.7:7700 --http {url}"), why);
        assert_refused(&site, &format!("status {url}"), why);
        site.write("bad.toml", &roster.replace(&format!("http://{first}"), url));
        assert_refused(&site, "roster check bad.toml", why);
    }
    for (udp, why) in [
        ("0.0.0.0:7700", "one machine"),
        ("[::]:7700", "one machine"),
        ("224.0.0.1:7700", "one machine"),
        ("10.0.0.7:0", "port"),
    ] {
        assert_refused(&site, &format!("keygen node --udp {udp}"), why);
        site.write("bad.toml", &roster.replace(&format!("\"{first}\""), &format!("'{udp}'")));
        assert_refused(&site, "roster check bad.toml", why);
    }
    site.write("bad.toml", &roster.replace(&format!("\"{first}\""), &format!("'{}'", site.address(1))));
    assert_refused(&site, "roster check bad.toml", "node 1 has the same `udp` address as node 0");
    // `status` and `audit` would take node 1's answers for node 0's too, and call a dead node sound.
    site.write("bad.toml", &roster.replace(&format!("//{first}"), &format!("//{}/", site.address(1))));
    assert_refused(&site, "roster check bad.toml", "node 1 has the same `http` address as node 0");
    assert_refused(&site, "keygen node --udp 10.0.0.7:7700 --km nan", "km");
    assert_refused(&site, "follow --mqtt wss://broker", "mqtt[s]://");
    assert!(!site.path("node.key").exists(), "a command that is refused makes no key");
}

#[test]
fn status_does_not_take_one_node_for_another_that_has_its_address_in_other_words() {
    let mut site = Site::start();
    site.nodes[3] = None;
    let alias = format!("http://localhost:{}", site.address(2).port());
    site.write(
        "alias.toml",
        &site.read("roster.toml").replace(&format!("http://{}", site.address(3)), &alias),
    );
    let output = site.output("status --roster alias.toml", "");
    let table = String::from_utf8_lossy(&output.stdout);
    assert!(
        !output.status.success() && table.contains("it is node 2, where the roster has node 3"),
        "{table}"
    );
}

#[test]
fn keygen_looks_up_a_host_name() {
    let part = Site::laid_out().run("keygen node --udp localhost:7701", "");
    assert!(part.contains("udp = \"127.0.0.1:7701\"\nhttp = \"http://localhost:7700\""), "{part}");
}

#[test]
fn each_gauge_has_a_name_of_its_own() {
    let site = Site::laid_out();
    for id in 0..4 {
        let part = site.run(&format!("keygen node --key {id}.key --udp 10.0.0.{}:7700", id + 1), "");
        site.write(&format!("{id}.toml"), &part);
    }
    for gauge in ["a", "b"] {
        let part = site.run(&format!("keygen sensor --key {gauge}.key --name weir"), "");
        site.write(&format!("{gauge}.toml"), &part);
    }
    site.write("office.toml", &site.run("keygen holder --name office", ""));
    let assemble = "roster assemble --out new.toml office.toml 0.toml 1.toml 2.toml 3.toml a.toml";
    assert_refused(&site, &format!("{assemble} b.toml"), "sensors 0 and 1 are both named `weir`");
    site.run(assemble, "");
    assert_refused(&site, "keygen sensor --name=", "name");
    assert_refused(&site, "keygen sensor --name two\nlines", "name");
}

#[test]
fn a_misspelt_key_of_a_node_is_not_ignored() {
    let site = Site::laid_out();
    site.write("bad.toml", &site.read("roster.toml").replacen("\nkm = ", "\nkn = ", 1));
    assert_refused(&site, "roster check bad.toml", "unknown field `kn`");
}

#[test]
fn a_node_starts_on_a_machine_that_has_lost_the_rosters_address() {
    let mut site = Site::laid_out();
    // No peer runs, so nothing is sent there.
    let (own, lost) = (site.address(0), format!("192.0.2.1:{}", site.address(0).port()));
    site.write("roster.toml", &site.read("roster.toml").replace(&format!("\"{own}\""), &format!("'{lost}'")));
    site.start_node(0);
    site.node(0).wait_until_said("listens at all its addresses");
    site.node(0).wait_until_said("has started");
    site.node(0).stop();
    site.write("node-0/node.toml", &format!("udp = '{lost}'\n{}", site.read("node-0/node.toml")));
    assert_refused(&site, "node --config node-0/node.toml", "cannot listen");
}
