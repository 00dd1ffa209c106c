//! A revoked certificate reads nothing, wherever in the file its revocation stands.

use crate::harness::Site;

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

/// Starts the nodes, and tells whether `gate` and `desk` may read.
fn may_read(mut site: Site, cas: &str, lists: &str) -> [bool; 2] {
    site.shell(&format!("cat {lists} > all.crl"));
    site.start_with_tls(&format!("tls.client_ca = '../{cas}'\ntls.client_crl = '../all.crl'"));
    ["gate", "desk"].map(|name| {
        let answer = site.curl(&format!(
            "--cacert ca.pem --cert {name}.pem --key {name}.key https://{}/v1/status",
            site.address(0)
        ));
        assert!(answer.ends_with("200") || answer.ends_with("401"), "{answer}");
        answer.ends_with("200")
    })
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
