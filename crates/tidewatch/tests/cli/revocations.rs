//! A revoked certificate reads nothing, wherever in the file its revocation stands, and no list fails quietly.

use crate::harness::{Site, eventually};

const EXPIRED: &str = "-crl_lastupdate 20200101000000Z -crl_nextupdate 20200201000000Z";

/// The root `readers` has signed the CA `office` and the client `gate`, and `office` has signed `desk`.
fn site() -> Site {
    let site = Site::with_certificates();
    site.make_ca("readers");
    site.make_ca("office");
    site.shell("openssl x509 -in office.pem -days 1 -CA readers.pem -CAkey readers.key -clrext -out signed.pem -extfile /dev/stdin <<END\nbasicConstraints=CA:TRUE\nEND\nmv signed.pem office.pem");
    site.issue("gate", "readers", 1);
    site.issue("desk", "office", 1);
    site.shell("cat office.pem >> desk.pem; cat readers.pem office.pem > both.pem");
    site.revoke("readers", &[]);
    site.revoke("office", &[]);
    site
}

fn start(site: &mut Site, cas: &str, lists: &str) {
    site.shell(&format!("cat {lists} > all.crl"));
    site.start_with_tls(&format!(
        "tls.client_ca = '../{cas}'\ntls.client_crl = '../all.crl'\ntokens = '../tokens'"
    ));
}

fn read_as(site: &Site, name: &str) -> String {
    let address = site.address(0);
    let answer =
        site.curl(&format!("--cacert ca.pem --cert {name}.pem --key {name}.key https://{address}/v1/status"));
    assert!(answer.ends_with("200") || answer.ends_with("401"), "{answer}");
    answer
}

/// Starts the nodes, and tells whether `gate` and `desk` may read.
fn may_read(mut site: Site, cas: &str, lists: &str) -> [bool; 2] {
    start(&mut site, cas, lists);
    ["gate", "desk"].map(|name| read_as(&site, name).ends_with("200"))
}

/// Sees that the node's log and its status say this, and that a metric counts it.
fn assert_told(site: &mut Site, words: &str) {
    eventually(|| words.into(), || site.node(0).has_said(words).then_some(()));
    let ask = |path| {
        site.curl(&format!(
            "--cacert ca.pem --oauth2-bearer $(cat gate.token) https://{}{path}",
            site.address(0)
        ))
    };
    assert!(
        ask("/v1/status").contains(words) && ask("/metrics").contains("tidewatch_revocation_lists_due 1.0")
    );
}

#[test]
fn an_expired_list_lets_in_no_client_below_its_ca_until_it_is_renewed() {
    for cas in ["readers.pem", "both.pem"] {
        let mut site = site();
        site.revoke_for("readers", &[], EXPIRED);
        site.shell("mv readers.crl old.crl; openssl x509 -in desk.pem -out bare.pem; cp desk.key bare.key");
        start(&mut site, cas, "old.crl office.crl");
        let words = "list of CN=readers expired at 2020-02-01";
        for name in ["gate", "desk", "bare"].into_iter().filter(|&name| name != "bare" || cas == "both.pem") {
            let answer = read_as(&site, name);
            assert!(answer.ends_with("401") && answer.contains(words), "{cas} {name}: {answer}");
        }
        assert_told(&mut site, words);
        site.run("gauge --ca ca.pem --token-file gate.token --key sensors/0.key --spool spool", "1.25\n");

        site.revoke("readers", &[]);
        site.shell("cat readers.crl >> all.crl");
        site.node(0).wait_for("revocation list is in use");
        for answer in ["gate", "desk"].map(|name| read_as(&site, name)) {
            assert!(answer.ends_with("200") && !answer.contains("revocation"), "{answer}");
        }
    }
}

#[test]
fn a_list_that_expires_while_the_node_runs_is_warned_of_first_and_then_ends_its_clients_connections() {
    let mut site = site();
    start(&mut site, "readers.pem", "readers.crl");
    let mut follower = site.spawn("follow --ca ca.pem --cert gate.pem --cert-key gate.key");
    site.run("gauge --ca ca.pem --token-file gate.token --key sensors/0.key --spool spool", "1.25\n");
    follower.wait_for(":1.25");
    site.revoke_for(
        "readers",
        &[],
        "-crl_lastupdate 20200101000000Z -crl_nextupdate $(date -ud '20 sec' +%Y%m%d%H%M%SZ)",
    );
    site.shell("cp readers.crl all.crl");
    assert_told(&mut site, "list of CN=readers expires at");
    assert!(read_as(&site, "gate").ends_with("200"));
    eventually(|| "a refusal".into(), || read_as(&site, "gate").ends_with("401").then_some(()));
    assert_told(&mut site, "list of CN=readers expired at");
    follower.wait_for("do not let this client read");
}

#[test]
fn a_list_under_another_key_is_refused_and_the_old_one_stays() {
    let mut site = site();
    start(&mut site, "both.pem", "readers.crl office.crl");
    site.make_ca("readers");
    site.revoke("readers", &[]);
    site.shell("cat readers.crl office.crl > all.crl");
    let words = "in the name of CN=readers is not signed by that CA's key";
    assert!(site.node(0).wait_for(words).contains("the old one stays"));
    assert!(read_as(&site, "gate").ends_with("200"));
    site.nodes[0] = None;
    assert!(site.fail("node --config node-0/node.toml", "").contains(words));
}

#[test]
fn a_ca_with_no_list_of_its_own_is_named_to_its_clients_and_to_the_operator() {
    for (cas, lists) in [
        ("both.pem", "readers.crl"),
        ("readers.pem", "readers.crl"),
        ("readers.pem", "readers.crl office.crl"),
    ] {
        let mut site = site();
        site.make_ca("office");
        site.revoke("office", &[]);
        start(&mut site, cas, lists);
        let words = "No current revocation list is signed by the key of CN=office";
        // An intermediate that is not in the file is first seen with a client.
        if cas == "both.pem" {
            assert_told(&mut site, words);
        }
        let answer = read_as(&site, "desk");
        assert!(answer.ends_with("401") && answer.contains(words), "{cas} {lists}: {answer}");
        assert_told(&mut site, words);
    }
}

#[test]
fn every_list_of_a_ca_counts() {
    for lists in ["old.crl readers.crl office.crl", "readers.crl office.crl old.crl"] {
        let site = site();
        site.shell("cp readers.crl old.crl");
        site.revoke("readers", &["gate"]);
        assert_eq!(may_read(site, "readers.pem", lists), [false, true], "{lists}");
    }
}

#[test]
fn a_revoked_intermediate_lets_nobody_read_even_if_it_is_listed_as_a_ca() {
    for (cas, may_gate_read) in [("readers.pem", true), ("both.pem", true), ("office.pem", false)] {
        let site = site();
        site.revoke("readers", &["office"]);
        assert_eq!(may_read(site, cas, "readers.crl office.crl"), [may_gate_read, false], "{cas}");
    }
}

#[test]
fn an_intermediate_needs_no_list_from_its_root() {
    assert_eq!(may_read(site(), "readers.pem", "office.crl"), [false, true]);
}

#[test]
fn two_cas_of_one_name_both_let_their_clients_read() {
    for revoked in [&[][..], &["gate"]] {
        let site = site();
        site.issue("desk", "readers", 1);
        site.shell("mv readers.pem first.pem; mv readers.crl first.crl");
        site.make_ca("readers");
        site.issue("gate", "readers", 1);
        site.revoke("readers", revoked);
        site.shell("cat first.pem readers.pem > both.pem");
        assert_eq!(may_read(site, "both.pem", "first.crl readers.crl"), [revoked.is_empty(), true]);
    }
}
