//! Archives of a running valley, in a folder and on a real S3 server.

use std::fs;
use std::process::Command;

use serde_json::Value;
use tidewatch_node::free_addresses;

use crate::changes::{enact, pilot};
use crate::harness::{Program, Site, eventually};

/// Gets so many readings of sensor 0 saved, so few at a time that each is an entry.
pub(crate) fn load(site: &Site, readings: usize) {
    for rows in vec!["level=1.5\n"; readings].chunks(60) {
        site.run("gauge --key sensors/0.key --spool spool-0", &rows.concat());
    }
}

fn succeed(command: &mut Command) -> String {
    let output = command.output().expect("it starts");
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8_lossy(&output.stdout).into()
}

/// Two copiers, of which one is killed again and again, must leave the log that the nodes have, with no node left to help.
fn archive_through_kills_and_a_change(mut site: Site, place: &str, variables: &[(&str, String)]) {
    let command = |site: &Site, words: &str| {
        let mut command = site.command(&words.replace("PLACE", place));
        command.envs(variables.iter().cloned());
        command
    };
    let copy = "archive copy --roster first.toml --every 20ms --segment-entries 512 PLACE";
    let mut steady = Program::spawn(&mut command(&site, copy));
    for turn in 0..4 {
        let _killed = Program::spawn(&mut command(&site, copy));
        load(&site, 400);
        if turn == 1 {
            enact(&site, "revoke gauge-7");
        }
    }
    succeed(&mut command(&site, "archive copy --once PLACE"));
    steady.stop();
    assert!(!steady.has_said("damaged") && !steady.has_said("FORK"), "{:#?}", steady.lines());
    let logged = site.run("tail --from 0 --once --format csv", "");
    assert!(succeed(&mut command(&site, "audit --node 0 PLACE")).contains("All 2 copies are prefixes"));

    site.nodes.clear();
    site.write("roster.toml", &succeed(&mut command(&site, "archive roster PLACE")));
    assert_eq!(succeed(&mut command(&site, "archive export --format csv PLACE")), logged);
    assert!(succeed(&mut command(&site, "audit PLACE")).contains("1600 readings among them"));
    let shown: Value =
        serde_json::from_str(&succeed(&mut command(&site, "archive show --json PLACE"))).expect("JSON");
    assert_eq!((&shown["epoch"], &shown["sensors"][0]["last"]), (&2.into(), &1600.into()));
    assert!(shown["whole"].as_u64() >= Some(1536));
}

#[test]
fn a_folder_holds_the_log_through_kills_and_a_change() {
    archive_through_kills_and_a_change(pilot(), "vault", &[]);
}

#[test]
fn a_bucket_holds_the_log_through_kills_and_a_change() {
    let (site, addresses) = (pilot(), free_addresses(2).expect("free ports"));
    fs::create_dir_all(site.path("minio/floods")).expect("a folder");
    site.make_ca("ca");
    site.issue("s3", "ca", 1);
    site.shell("mkdir certs; mv s3.pem certs/public.crt; mv s3.key certs/private.key");
    let mut minio = Command::new("minio");
    minio.args(["server", "--quiet", "--certs-dir", "certs", "--address", &addresses[0].to_string()]);
    minio.args(["--console-address", &addresses[1].to_string(), "minio"]).current_dir(site.path(""));
    // Without `MINIO_UPDATE`, it would ask its makers for a newer version.
    minio.envs([
        ("MINIO_ROOT_USER", "valley"),
        ("MINIO_ROOT_PASSWORD", "not-a-secret"),
        ("MINIO_UPDATE", "off"),
        ("MINIO_BROWSER", "off"),
    ]);
    let (minio, url) = (Program::spawn(&mut minio), format!("https://{}", addresses[0]));
    eventually(
        || format!("MinIO: {:#?}", minio.lines()),
        || site.curl(&format!("--cacert ca.pem {url}/minio/health/cluster")).ends_with("200").then_some(()),
    );

    let mut variables = [
        ("AWS_ENDPOINT_URL", url),
        ("AWS_SESSION_TOKEN", String::new()),
        ("AWS_REGION", String::new()),
        ("AWS_ACCESS_KEY_ID", "valley".into()),
        ("AWS_SECRET_ACCESS_KEY", String::new()),
        ("TIDEWATCH_CA", "ca.pem".into()),
    ];
    for (secret, complaint) in [("", "needs the variable AWS_SECRET_ACCESS_KEY"), ("wrong", "403")] {
        variables[4].1 = secret.into();
        let output = site
            .command("archive copy --once s3://floods/a")
            .envs(variables.clone())
            .output()
            .expect("it starts");
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(complaint),
            "{output:?}"
        );
    }
    variables[4].1 = "not-a-secret".into();
    archive_through_kills_and_a_change(site, "s3://floods/river/a", &variables);
}
