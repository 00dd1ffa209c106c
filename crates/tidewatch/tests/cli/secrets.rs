//! No command repeats a secret, whether its file or the secret itself is given in the wrong place.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use serde_json::json;
use tidewatch_proof::{Head, Payload, Reading, Receipt, SensorId};

use crate::harness::Site;

/// It starts with decimal digits, which a JSON parser takes for a number and quotes.
const SEED: &str = "8153629407a3c5e1f2b4d6978a0b1c2d3e4f5a6b7c8d9eafb1c3d5e7f9a2b4c6";
const PASSWORD: &str = "Xq7wZk2vRp9m";
const TOKEN: &str = "c91f7be04d62a853f0e7196bd4c2a37e";
/// So many characters of a secret in a row count as a leak.
const LEAK_CHARS: usize = 6;

/// Every place where a command reads a file or a folder. `@` stands for the secret's file, which is also
/// on standard input. Each command must fail.
const READERS: &[&str] = &[
    "init @",
    "init --config @",
    "init --config secret-as-roster.toml",
    "init --config secret-as-key.toml",
    "node --config @",
    "node --config secret-as-roster.toml",
    "node --config secret-as-data.toml",
    "status --roster @",
    "submit --roster @ --key sensors/0.key level=1",
    "submit --key @ level=1",
    "tail --roster @",
    "verify --roster @",
    "verify @",
    "verify",
    "verify --rules @ receipt.json",
    "gauge --roster @ --key sensors/0.key --spool spool",
    "gauge --key @ --spool spool",
    "gauge --key sensors/0.key --spool @",
    "backlog @",
    "audit --roster @ node-0/data",
    "audit @",
    "follow --roster @",
    "follow --rules @",
    "follow --bookmark @",
    "follow --rules rules.toml --alerts @",
    "roster check @",
    "roster assemble @ --out new.toml",
    "drill @",
    "judge @ @",
    "judge scenario.toml @",
    "sim @",
    "sim --add @",
];

fn secret_files() -> [String; 7] {
    let url = format!("mqtt://gate:{PASSWORD}@127.0.0.1:1");
    [
        format!("{SEED}\n"),
        format!("{TOKEN}\n"),
        format!("TIDEWATCH_MQTT={url}\n"),
        format!("TIDEWATCH_MQTT=\"{url}\"\n"),
        format!("{url}\n"),
        format!("\"{SEED}\"\n"),
        format!("{SEED} = 1\nepoch = \"{SEED}\"\nnodes = \"{SEED}\"\n"),
    ]
}

/// Runs a command that must fail cleanly, and returns what it wrote if that holds part of a secret.
fn leak(site: &Site, words: &str, environment: &[(&str, &str)]) -> Option<String> {
    let input = fs::File::open(site.path("secret")).map_or(Stdio::null(), Stdio::from);
    let output =
        site.command(words).envs(environment.iter().copied()).stdin(input).output().expect("it runs");
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).to_lowercase();
    assert!(matches!(output.status.code(), Some(1 | 2)), "{words}: {}: {text}", output.status);
    let quotes = |secret: &str| {
        (LEAK_CHARS..=secret.len()).any(|end| text.contains(&secret[end - LEAK_CHARS..end].to_lowercase()))
    };
    (quotes(SEED) || quotes(PASSWORD) || quotes(TOKEN)).then(|| format!("{words}: {text}"))
}

fn write_secret(site: &Site, text: &str) {
    site.write("secret", text);
    fs::set_permissions(site.path("secret"), Permissions::from_mode(0o600)).expect("the file is ours");
}

#[test]
fn a_secret_file_in_place_of_any_other_is_not_quoted() {
    let site = Site::laid_out();
    site.write("scenario.toml", include_str!("../../../../scenarios/smoke.toml"));
    site.write("secret-as-roster.toml", "roster = 'secret'\nsecret = 'node-0/node.key'");
    let reading = Reading {
        sensor: SensorId(0),
        number: 1,
        time_ms: 0,
        measurements: vec!["level=1".parse().unwrap()],
    };
    let entry = site.valley.sensors[0]
        .sign(&site.valley.roster.params().network, &Payload::Reading(reading))
        .unwrap();
    let seal = site.valley.seal(Head { round: 1, size: 1, root: entry.leaf() });
    site.write("receipt.json", &json!(Receipt { entry, index: 0, path: Vec::new(), seal }).to_string());
    site.run("verify receipt.json", "");
    site.write("secret-as-key.toml", "secret = 'secret'");
    site.write("secret-as-data.toml", "data = 'secret'\nsecret = 'node-0/node.key'");
    let mut leaks = Vec::new();
    for text in secret_files() {
        write_secret(&site, &text);
        for words in READERS {
            leaks.extend(leak(&site, &words.replace('@', "secret"), &[]));
        }
        assert_eq!(site.read("secret"), text);
    }
    assert!(leaks.is_empty(), "{} leaks: {leaks:#?}", leaks.len());
}

#[test]
fn a_gauge_that_is_fed_a_secret_file_does_not_quote_it() {
    let site = Site::start();
    write_secret(&site, &secret_files().concat());
    for columns in ["level", "time"] {
        let words = format!("gauge --key sensors/0.key --spool spool --columns {columns}");
        assert_eq!(leak(&site, &words, &[]), None);
    }
}

#[test]
fn a_secret_in_place_of_an_argument_is_not_repeated() {
    let site = Site::laid_out();
    site.write("pasted.toml", &format!("secret = '{SEED}'"));
    let mut leaks = Vec::from_iter(leak(&site, "node --config pasted.toml", &[]));
    for secret in
        [SEED.to_owned(), format!("mqtt://gate:{PASSWORD}@broker"), format!("https://{TOKEN}@127.0.0.1:1")]
    {
        for words in [
            "submit --key @ level=1",
            "submit --key=@ level=1",
            "submit --key sensors/0.key @",
            "submit --entry @",
            "gauge --key @ --spool spool",
            "keygen node --udp @",
            "keygen node --udp 10.0.0.7:7700 --http @",
            "keygen sensor --name weir --key @",
            "node --config @",
            "follow @",
            "audit @",
            "status @",
            "@",
        ] {
            leaks.extend(leak(&site, &words.replace('@', &secret), &[]));
        }
        leaks.extend(leak(&site, "tail", &[("TIDEWATCH_ROSTER", &secret)]));
    }
    assert!(leaks.is_empty(), "{} leaks: {leaks:#?}", leaks.len());
}

#[test]
fn the_password_in_an_unusable_address_is_not_repeated() {
    let site = Site::laid_out();
    let mut leaks = Vec::new();
    for broker in ["wss://gate:#@host", "mqtt://gate:#@host:port", "gate:#@", "mqtt://gate:#", "#@host"] {
        let broker = broker.replace('#', PASSWORD);
        let gauge = "gauge --key sensors/0.key --spool spool --topic weir";
        leaks.extend(leak(&site, &format!("follow --mqtt {broker}"), &[]));
        leaks.extend(leak(&site, "follow", &[("TIDEWATCH_MQTT", &broker)]));
        leaks.extend(leak(&site, gauge, &[("TIDEWATCH_GAUGE_MQTT", &broker)]));
    }
    let endpoint = format!("http://gate:{PASSWORD}@127.0.0.1:1");
    let bucket =
        [("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "none"), ("AWS_ENDPOINT_URL", &endpoint)];
    leaks.extend(leak(&site, "archive show s3://valley/north", &bucket));
    let login = format!("http://gate:{PASSWORD}@");
    site.write("login.toml", &site.read("roster.toml").replace("http://", &login));
    leaks.extend(leak(&site, "status --roster login.toml", &[]));
    assert!(leaks.is_empty(), "{} leaks: {leaks:#?}", leaks.len());

    let mut follower = site.spawn(&format!("follow --mqtt mqtt://gate:{PASSWORD}@127.0.0.1:1"));
    follower.wait_for("broker");
    assert!(!follower.lines().concat().contains(PASSWORD));
}

#[test]
fn a_key_given_as_a_file_to_write_is_neither_replaced_nor_called_damaged() {
    let site = Site::laid_out();
    site.write("short.toml", "name = 'short'\nnodes = 4\nseconds = 1\nload.sensors = 8\n");
    write_secret(&site, SEED);
    for words in ["sim short.toml --report", "sim short.toml --html", "drill short.toml --record"] {
        let output = site.output(&format!("{words} secret"), "");
        assert!(site.read("secret") == SEED && !output.status.success(), "{words}");
    }
    assert!(site.fail("follow --bookmark secret", "").contains("or is not a bookmark"));
}
