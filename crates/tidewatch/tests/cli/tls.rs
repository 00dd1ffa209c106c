//! TLS, tokens, client certificates and the operators' listener, as `docs/tls.md` tells them.

use std::io::Write;
use std::net::TcpStream;

use crate::certificates::TLS;
use crate::changes::follow_guide;
use crate::harness::{Site, eventually};
use crate::mosquitto::Mosquitto;

const TOKENS: &str = "tokens = '../tokens'\n";
const READER: &str = "--ca ca.pem --token-file gate.token";

/// All that a command prints, whether or not it succeeds.
fn said(site: &Site, words: &str) -> String {
    let output = site.output(words, "");
    String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into()
}

fn comes_to_say(site: &Site, words: &str, text: &str) {
    eventually(|| format!("`{text}` in {}", said(site, words)), || said(site, words).find(text));
}

#[test]
fn every_command_works_through_tls_and_a_token() {
    let mut site = Site::with_certificates();
    site.start_with_tls(TOKENS);
    let index = site.submit(0, &format!("{READER} level=1.25"))["index"].clone();
    let receipt = site.run(&format!("gauge {READER} --key sensors/1.key --spool spool"), "2.5\n");
    assert_eq!(receipt.lines().count(), 1, "{receipt}");
    let log = site.run(&format!("tail {READER} --from 0 --once"), "");
    assert!(log.contains("1.25") && log.contains("2.5"), "{log}");
    site.run("verify", &site.run(&format!("receipt {index} {READER}"), ""));
    site.run(&format!("audit --node 0 {READER}"), "");
    site.run(&format!("roster update {READER}"), "");
    eventually(
        || "health".into(),
        || site.output(&format!("status {READER}"), "").status.success().then_some(()),
    );

    let mut by_system = site.command("tail --from 0 --once");
    by_system.env("SSL_CERT_FILE", "ca.pem").env("TIDEWATCH_TOKEN_FILE", "gate.token");
    assert_eq!(String::from_utf8_lossy(&by_system.output().unwrap().stdout), log);
}

#[test]
fn without_a_token_only_what_gauges_and_probes_need_is_served() {
    let mut site = Site::with_certificates();
    site.start_with_tls(TOKENS);
    let (url, token) = (format!("--cacert ca.pem https://{}", site.address(0)), site.read("gate.token"));
    let document = site.curl(&format!("{url}/openapi.json --oauth2-bearer {token}"));
    let document: serde_json::Value = serde_json::from_str(document.strip_suffix("200").unwrap()).unwrap();
    let mut open = Vec::new();
    for (path, methods) in document["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys().map(|method| method.to_uppercase()) {
            if !site.curl(&format!("-g -X {method} {url}{path}")).ends_with("401") {
                open.push(format!("{method} {path}"));
            }
        }
    }
    open.sort();
    let reads = ["/livez", "/readyz", "/v1/lag", "/v1/roster", "/v1/roster/changes/{epoch}"];
    assert_eq!(
        open,
        [
            &reads.map(|path| format!("GET {path}"))[..],
            &["entries", "roster/changes", "seals", "unsealed"].map(|path| format!("POST /v1/{path}"))
        ]
        .concat()
    );

    for version in ["--http1.1", "--http2", "--tls-max 1.2"] {
        for path in ["/", "/page/valley.json", "/v1/roster/changes/../../log?from=0"] {
            assert!(!site.curl(&format!("{version} --path-as-is {url}{path}")).ends_with("200"), "{path}");
        }
        assert!(site.curl(&format!("{version} {url}/ -u officer:{token}")).ends_with("200"));
        assert!(site.curl(&format!("{version} {url}/ --oauth2-bearer x{token}")).ends_with("401"));
    }
}

#[test]
fn a_token_that_is_removed_ends_its_stream_and_stops_no_gauge() {
    let mut site = Site::with_certificates();
    site.start_with_tls(TOKENS);
    let old = site.read("gate.token");
    let mut gauge = site.spawn(&format!("gauge {READER} --key sensors/0.key --spool spool"));
    let mut follower = site.spawn(&format!("follow {READER}"));
    gauge.type_line("1.25");
    follower.wait_for("1.25");
    gauge.stop();

    site.shell("openssl rand -hex 16 > tokens");
    (0..4).for_each(|node| drop(site.node(node).wait_for("The new list of tokens is in use")));
    let mut gauge = site.spawn(&format!("gauge {READER} --key sensors/0.key --spool spool"));
    gauge.type_line("2.75");
    comes_to_say(&site, "tail --ca ca.pem --token-file tokens --from 0 --once", "2.75");
    follower.wait_for("do not let this client read");
    assert!(!follower.has_said(":2.75"), "{:#?}", follower.lines());

    site.shell("cp tokens gate.token");
    follower.wait_for(":2.75");
    assert!(
        !follower.has_said(old.trim()) && !gauge.has_said(old.trim()) && !site.node(0).has_said(old.trim())
    );
}

#[test]
fn a_client_certificate_reads_until_it_is_revoked_or_expires() {
    let mut site = Site::with_certificates();
    site.make_ca("readers");
    site.issue("expired", "readers", 0);
    site.issue("gate", "readers", 1);
    site.revoke("readers", &[]);
    site.start_with_tls("tls.client_ca = '../readers.pem'\ntls.client_crl = '../readers.crl'");
    let with = |name| format!("--ca ca.pem --cert {name}.pem --cert-key {name}.key");
    let mut follower = site.spawn(&format!("follow {}", with("gate")));
    site.run(&format!("gauge {} --key sensors/0.key --spool spool", with("gate")), "1.25\n");
    follower.wait_for(":1.25");
    comes_to_say(&site, "status --ca ca.pem", "only with a client certificate");
    comes_to_say(&site, &format!("status {}", with("tls")), "UnknownIssuer");
    comes_to_say(&site, &format!("status {}", with("expired")), "expired");

    site.revoke("readers", &["gate"]);
    (0..4).for_each(|node| drop(site.node(node).wait_for("revocation list is in use")));
    site.run(&format!("gauge {} --key sensors/0.key --spool spool", with("expired")), "2.75\n");
    follower.wait_for("do not let this client read");
    assert!(!follower.has_said(":2.75"));
    site.issue("gate", "readers", 1);
    follower.wait_for(":2.75");
}

#[test]
fn a_certificate_is_renewed_without_a_restart_and_a_bad_one_is_not_taken() {
    let mut site = Site::with_certificates();
    site.start_with_tls("");
    let live = format!("https://{}/livez --cacert", site.address(0));
    let days_left = |site: &Site, ca: &str| {
        let metrics = site.curl(&format!("--cacert {ca} https://{}/metrics", site.address(0)));
        let expiry =
            metrics.lines().find_map(|line| line.strip_prefix("tidewatch_certificate_expiry_seconds "));
        let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        ((expiry.unwrap().parse::<f64>().unwrap() - now) / 86_400.0).round()
    };
    assert_eq!(days_left(&site, "ca.pem"), 365.0);
    site.make_ca("next");
    site.issue("new", "next", 1);
    site.shell("cp new.pem tls.pem");
    site.node(0).wait_for("it is not the key of the first certificate");
    assert!(site.curl(&format!("{live} ca.pem")).ends_with("200"));

    site.shell("mv new.key tls.key");
    (0..4).for_each(|node| drop(site.node(node).wait_for("The new certificate is in use")));
    assert_eq!(days_left(&site, "next.pem"), 1.0);
    let mut follower = site.spawn("follow --ca ca.pem");
    follower.wait_for("a CA that is not trusted");
    site.submit(0, "--ca next.pem level=1.25");
    site.shell("cat next.pem >> ca.pem");
    follower.wait_for(":1.25");

    // A chain ends with its first link that does.
    site.issue("long", "next", 30);
    // Clients take a serial number that is longer than the standard allows.
    site.shell(&format!(
        "openssl req -x509 -key next.key -subj /CN=odd -set_serial 0x{} -out odd.pem",
        "7f".repeat(32)
    ));
    site.shell("cat long.pem new.pem odd.pem > chain.pem && mv chain.pem tls.pem && mv long.key tls.key");
    let uses = |site: &mut Site| {
        site.node(0).lines().iter().filter(|it| it.contains("certificate is in use")).count()
    };
    eventually(|| "the second renewal".into(), || (uses(&mut site) == 2).then_some(()));
    assert_eq!(days_left(&site, "next.pem"), 1.0);
}

#[test]
fn a_client_says_why_it_has_no_tls_with_a_node() {
    let mut site = Site::with_certificates();
    site.configure(1, "tls.allow_plain = true");
    site.start_with_tls("");
    let gauge = "gauge --ca ca.pem --key sensors/0.key --spool spool";
    site.run(gauge, "1.25\n");
    let (strict, lenient) = (site.address(0), site.address(1));
    comes_to_say(&site, "status", "give that CA's certificate with --ca");
    comes_to_say(&site, &format!("status --ca ca.pem https://localhost:{}", strict.port()), "subjectAltName");
    comes_to_say(&site, &format!("status {strict}"), "must begin with https://");
    assert!(site.curl(&format!("http://{strict}/v1/log?from=0")).ends_with("426"));
    assert!(site.curl(&format!("http://{lenient}/livez")).ends_with("200"));

    site.issue("tls", "ca", 0);
    (0..4).for_each(|node| drop(site.node(node).wait_for("The new certificate is in use")));
    comes_to_say(&site, "status --ca ca.pem", "has expired");
    let mut gauge = site.spawn(gauge);
    gauge.type_line("2.75");
    gauge.wait_for("has expired");
    site.issue("tls", "ca", 1);
    comes_to_say(&site, "tail --ca ca.pem --from 0 --once", "2.75");

    let plain = Site::start();
    comes_to_say(&site, &format!("status https://{}", plain.address(0)), "does not speak TLS");
}

#[test]
fn operators_have_a_listener_and_tokens_of_their_own() {
    let (mut site, own) = (Site::with_certificates(), tidewatch_node::free_addresses(1).unwrap()[0]);
    site.shell("umask 077; openssl rand -base64 24 > operator");
    site.configure(0, &format!("operators.http = '{own}'\noperators.tokens = '../operator'"));
    site.start_with_tls(TOKENS);
    let (reader, operator) = (site.read("gate.token"), site.read("operator"));
    let (api, own) = (format!("--cacert ca.pem https://{}", site.address(0)), format!("http://{own}"));
    let get = |url: &str, path: &str, token: &str| site.curl(&format!("{url}{path} --oauth2-bearer {token}"));
    comes_to_say(&site, &format!("status {own} --token-file operator"), ": healthy\n");
    for path in ["/", "/v1/status", "/metrics"] {
        assert!(get(&api, path, &reader).ends_with("403"), "{path}");
        assert!(get(&own, path, &reader).ends_with("401"), "{path}");
        assert!(get(&own, path, &operator).ends_with("200"), "{path}");
    }
    assert!(get(&api, "/v1/log?from=0", &operator).ends_with("401"));
    site.submit(0, &format!("{READER} --node 0 level=1"));
    site.run(&format!("audit --node 0 {READER}"), "");
}

#[test]
fn a_file_that_cannot_be_used_is_explained_and_no_secret_is_shown() {
    let site = Site::with_certificates();
    site.shell(
        "cp tls.key open.key; chmod 644 open.key; umask 077; head -n 2 tls.key > cut.key; tr -d '\n' < tls.key > flat.key
         openssl pkey -in tls.key -aes128 -passout pass:word -out locked.key; openssl x509 -in tls.pem -outform der -out tls.der",
    );
    let (config, key, token) = (site.read("node-0/node.toml"), site.read("tls.key"), site.read("gate.token"));
    let secrets = [key.lines().nth(1).unwrap(), token.trim()];
    let check = |complaint: String, why: &str| {
        assert!(
            complaint.contains(why) && !secrets.iter().any(|it| complaint.contains(it)),
            "{why}: {complaint}"
        );
    };
    for (keys, why) in [
        (TLS.replace("/tls.key", "/ca.key"), "not the key of"),
        (TLS.replace("/tls.key", "/open.key"), "chmod"),
        (TLS.replace("/tls.key", "/cut.key"), "no private key"),
        (TLS.replace("/tls.key", "/locked.key"), "passphrase"),
        (TLS.replace("/tls.pem", "/tls.der"), "no certificate as PEM"),
        (TLS.replace("/tls.pem", "/flat.key"), "damaged"),
        (TLS.replace("/tls.pem", "/absent.pem"), "absent.pem: No such file"),
        (TLS.replace("'../tls.key'", &format!("'''{key}'''")), "its key's file"),
        (format!("{TLS}tls.client_crl = 'list'"), "needs `client_ca`"),
        (format!("tokens = '{}'", token.trim()), "the file of tokens: No such file"),
        ("tokens = '../tls.key'".into(), "line 1"),
        (format!("{TOKENS}operators.http = '0.0.0.0:0'"), "anyone could read"),
    ] {
        site.write("node-0/node.toml", &format!("{keys}\n{config}"));
        check(site.fail("node --config node-0/node.toml", ""), why);
    }
    check(site.fail(&format!("tail --token-file {}", token.trim()), ""), "No such file");
    check(site.fail("tail --token-file sensors/0.key", ""), "may be a device's key");
    check(site.fail("tail --ca tls.key", ""), "no certificate");
}

#[test]
fn files_that_were_saved_on_windows_work() {
    let mut site = Site::with_certificates();
    for name in ["ca.pem", "tls.pem", "tls.key", "tokens", "gate.token"] {
        site.write(name, &format!("\u{feff}{}", site.read(name).replace('\n', "\r\n")));
    }
    site.start_with_tls(TOKENS);
    site.submit(0, &format!("{READER} level=1"));
}

#[test]
fn handshakes_that_never_end_keep_no_gauge_out() {
    let mut site = Site::with_certificates();
    for config in (0..4).map(|node| format!("node-{node}/node.toml")) {
        let limits = site.read(&config).replace("= 2048", "= 32").replace("idle_s = 40", "idle_s = 4000");
        assert!(limits.contains("connections = 32") && limits.contains("idle_s = 4000"));
        site.write(&config, &limits);
    }
    site.start_with_tls("");
    let begin = |nth: usize| {
        let mut stream = TcpStream::connect(site.address(nth % 4)).unwrap();
        stream.write_all(&[22, 3, 1, 2, 0, 1]).map(|()| stream)
    };
    let _strangers = Vec::from_iter((0..400).map(begin));
    site.submit(0, "--ca ca.pem level=1");
}

#[test]
fn a_gauge_a_follower_and_a_gate_use_a_broker_through_tls() {
    let mut site = Site::with_certificates();
    site.start_all();
    site.issue("device", "ca", 1);
    site.shell("umask 077; openssl rand -hex 16 > secret");
    site.write(
        "rules.toml",
        "sender = 'a@valley.example'\nstatus = 'Test'\n[[rule]]\nname = 'high'\nkind = 'level'\nabove = 3.0\ngauges = { gauge-0 = 0 }\n",
    );
    let (address, folder) = (tidewatch_node::free_addresses(1).unwrap()[0], site.path(""));
    let settings = format!(
        "allow_anonymous true\nlistener {} 127.0.0.1\nrequire_certificate true\ncafile {1}ca.pem\ncertfile {1}tls.pem\nkeyfile {1}tls.key",
        address.port(),
        folder.display()
    );
    let mut broker = Mosquitto::with_settings(&site, "mosquitto", &format!("persistence true\n{settings}"));
    let mqtt = format!("--mqtt mqtts://{address}");
    let device = format!("{mqtt} --ca ca.pem --cert device.pem --cert-key device.key");
    let mut gauge = site.spawn(&format!("gauge {device} --topic weir --key sensors/0.key --spool spool"));
    let _follower = site.spawn(&format!("follow {device} --rules rules.toml --secret secret"));
    let gate = format!("gate high {} {device}", crate::gates::key(&site));
    gauge.wait_for("listening to weir");
    broker.publish("weir", "1.0", &[]);
    comes_to_say(&site, &gate, "clear: ");
    broker.restart();
    gauge.wait_for("listening to weir");
    broker.publish("weir", "4.0", &[]);
    comes_to_say(&site, &gate, "alert: ");

    comes_to_say(
        &site,
        &format!("gate high {} {mqtt}", crate::gates::key(&site)),
        "a CA that is not trusted",
    );
    comes_to_say(
        &site,
        &format!("gate high {} {mqtt} --ca ca.pem", crate::gates::key(&site)),
        "CertificateRequired",
    );
    site.spawn(&format!("gauge {mqtt} --topic weir --key sensors/1.key --spool other"))
        .wait_for("not trusted");
    site.spawn(&format!("follow {mqtt} --prefix other --rules rules.toml --secret secret"))
        .wait_for("not trusted");
}

#[test]
fn one_change_moves_a_running_valley_to_tls_and_a_missing_token_is_named_while_it_waits() {
    let mut site = Site::with_certificates();
    follow_guide(&mut site, "A valley that has no authority", 0);
    for node in 0..4 {
        site.configure(node, &format!("{TLS}{TOKENS}tls.allow_plain = true"));
        site.start_node(node as u16);
        site.run(&format!("roster set-node {node} --http https://{}", site.address(node)), "");
    }
    site.run("roster sign --key holder-0.key --yes", "");
    (0..4).for_each(|node| drop(site.node(node).wait_for("Serving")));
    site.spawn("roster apply --ca ca.pem --timeout 1h").wait_for("--token-file");

    site.run(&format!("roster apply {READER}"), "");
    comes_to_say(&site, &format!("status {READER}"), &format!("https://{}     3  healthy", site.address(3)));
}

#[test]
fn what_a_client_shows_to_one_node_opens_no_other() {
    let mut site = Site::laid_out();
    site.shell("umask 077; openssl rand -hex 16 | tee tokens > gate.token");
    let recipe =
        include_str!("../../../../docs/tls.md").lines().find(|line| line.contains("sha256sum")).unwrap();
    for (node, record) in site.valley.roster.nodes().iter().enumerate() {
        site.shell(&format!(
            "umask 077; key={}; {recipe}; mv own-tokens node-{node}",
            hex::encode(record.keys.key)
        ));
        site.configure(node, if node == 3 { TOKENS } else { "tokens = 'own-tokens'" });
    }
    let (runtime, (tell, heard)) = (tokio::runtime::Runtime::new().unwrap(), std::sync::mpsc::channel());
    let liar = axum::Router::new().fallback(async move |headers: axum::http::HeaderMap| {
        _ = headers.get("authorization").map(|it| tell.send(it.to_str().unwrap().replace("Bearer ", "")));
    });
    let listener = runtime.block_on(tokio::net::TcpListener::bind(site.address(0))).unwrap();
    runtime.spawn(axum::serve(listener, liar).into_future());
    (1..4).for_each(|node| site.start_node(node));
    let opens = |node, token: &str| {
        site.curl(&format!("http://{}/v1/status --oauth2-bearer {token}", site.address(node)))
            .ends_with("200")
    };
    for node in 1..4 {
        comes_to_say(&site, "status --json --token-file gate.token", &format!("\"node\":{node}"));
        assert!(opens(node, &site.read(&format!("node-{node}/own-tokens"))));
    }
    site.submit(0, "--node 0 --token-file gate.token level=1");
    assert!(opens(3, &site.read("gate.token")));
    let stolen = std::collections::BTreeSet::from_iter(heard.try_iter());
    assert!(stolen.iter().all(|token| !opens(1, token) && !opens(3, token)), "a stolen token reads");
    assert_eq!(Vec::from_iter(stolen), [site.read("node-0/own-tokens").trim()]);
}

#[test]
fn a_node_that_lacks_its_peers_ca_says_so_before_it_is_needed() {
    let mut site = Site::with_certificates();
    site.start_with_tls("");
    site.node(0).wait_for("Set TIDEWATCH_CA");
}
