//! A real PostgreSQL gets each reading exactly once.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::thread::{scope, sleep};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Signal, getuid};
use serde_json::json;
use tempfile::TempDir;
use tidewatch_node::free_addresses;
use tidewatch_proof::{Gap, Payload, Reading, SensorId};

use crate::bookmarks::log_levels;
use crate::changes::pilot;
use crate::gates::{ALERT, FORD, wait_for_answer};
use crate::harness::{Program, Site, eventually};
use crate::retention::Guided;

const PASSWORD: &str = "hunter2";
const NOBODY: u32 = 65_534;
const COUNTS: &str = "select count(*), count(distinct number), max(number) from tidewatch_readings";

struct Postgres {
    server: Option<Program>,
    folder: TempDir,
    port: u16,
}

impl Postgres {
    /// With the site's certificate, if that has one.
    fn start(site: &Site) -> Self {
        let (folder, port) =
            (TempDir::new().expect("a folder"), free_addresses(1).expect("a free port")[0].port());
        let mut it = Self { server: None, folder, port };
        it.give("password", PASSWORD);
        let made = it
            .tool("initdb", "-D data -U feed -A scram-sha-256 --pwfile password -E UTF8 --locale C --no-sync")
            .output();
        assert!(made.as_ref().expect(".ci/run installs PostgreSQL").status.success(), "{made:?}");
        if site.path("tls.pem").exists() {
            it.give("data/server.crt", &site.read("tls.pem"));
            it.give("data/server.key", &site.read("tls.key"));
            it.give("data/postgresql.auto.conf", "ssl = on");
        }
        it.restart();
        it
    }

    /// The server refuses to run as root.
    fn give(&self, name: &str, text: &str) {
        let path = self.folder.path().join(name);
        fs::write(&path, text).expect("room on the disk");
        fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).expect("it is ours");
        for path in [self.folder.path(), &path].into_iter().filter(|_| getuid().is_root()) {
            chown(path, Some(NOBODY), Some(NOBODY)).expect("root may");
        }
    }

    fn tool(&self, name: &str, words: &str) -> Command {
        let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
        let path = versions.map(|it| it.path().join("bin").join(name)).filter(|it| it.exists()).max();
        let (mut command, owner) =
            (Command::new(path.unwrap_or(name.into())), self.folder.path().metadata().expect("a folder"));
        command.args(words.split(' ')).current_dir(&self.folder).uid(owner.uid()).gid(owner.gid());
        command
    }

    /// It ends as in a crash, with no checkpoint. Commits are not awaited on the disk, so the last few are lost.
    fn crash(&mut self) {
        if let Some(mut server) = self.server.take() {
            server.signal(Signal::CONT);
            server.signal(Signal::QUIT);
            server.exit_code();
        }
    }

    fn restart(&mut self) {
        self.crash();
        let words = format!(
            "-D data -h 127.0.0.1 -p {} -c unix_socket_directories= -c fsync=off -c synchronous_commit=off",
            self.port
        );
        self.server = Some(Program::spawn(&mut self.tool("postgres", &words)));
        self.wait_for("select 1", "1");
    }

    fn url(&self) -> String {
        format!("postgresql://feed@127.0.0.1:{}/postgres", self.port)
    }

    fn ask(&self, sql: &str) -> String {
        let mut psql = self.tool("psql", &format!("-XAtq {}", self.url()));
        let output =
            psql.args(["-c", sql]).env("PGPASSWORD", PASSWORD).env("PGTZ", "UTC").output().expect("psql");
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).trim().into()
    }

    fn wait_for(&self, sql: &str, wanted: &str) {
        eventually(
            || format!("`{wanted}` in place of `{}`", self.ask(sql)),
            || (self.ask(sql) == wanted).then_some(()),
        );
    }

    /// `more` goes on from the URL.
    fn feed(&self, site: &Site, more: &str) -> Program {
        Program::spawn(
            site.command(&format!("follow --postgres {}{more}", self.url())).env("PGPASSWORD", PASSWORD),
        )
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.crash();
    }
}

#[test]
fn each_reading_is_stored_once_through_crashes_of_either_side_and_with_two_feeds() {
    let site = &Site::start();
    let (mut database, rng) = (Postgres::start(site), &mut StdRng::seed_from_u64(1));
    let mut feeds = [(); 2].map(|()| database.feed(site, ""));
    database.wait_for(COUNTS, "0|0|");
    // Only the feed's own place may keep out repeats.
    assert_eq!(
        database.ask("alter table tidewatch_readings drop constraint tidewatch_readings_pkey; checkpoint"),
        ""
    );
    for round in 0..12 {
        scope(|threads| {
            threads.spawn(|| log_levels(site, (0..250).map(|it| (1_700_000_000 + 250 * round + it, 1))));
            sleep(Duration::from_millis(rng.random_range(0..1_500)));
            match round % 3 {
                0 => database.restart(),
                which => feeds[which as usize - 1] = database.feed(site, ""),
            }
        });
    }
    database.wait_for(COUNTS, "3000|3000|3000");

    // As a restored backup has it.
    let back = "update tidewatch_feed set next = (select index from tidewatch_readings where number = 101); \
        delete from tidewatch_readings where number > 100";
    assert_eq!(database.ask(back), "");
    database.wait_for(COUNTS, "3000|3000|3000");
}

#[test]
fn whatever_a_gauge_can_sign_is_stored_exactly() {
    let site = Site::start();
    let roster = site.read("roster.toml").replace("\"gauge-0\"", r#"'Ford, "old" \N'"#);
    site.write("roster.toml", &roster);
    let reading = |number, time_ms, values: &str| {
        let measurements = values.split(' ').map(|it| it.parse().unwrap()).collect();
        Payload::Reading(Reading { sensor: SensorId(0), number, time_ms, measurements })
    };
    let last = 1 << 20;
    let payloads = [
        reading(1, 1_700_000_000_123, "level=-1.250 level=2e-120"),
        Payload::Gap(Gap { sensor: SensorId(0), from: 2, to: last - 1 }),
        reading(last, u64::MAX, "rain=2e120"),
    ];
    let entries =
        payloads.map(|it| site.valley.sensors[0].sign(&site.valley.roster.params().network, &it).unwrap());
    let post = ureq::post(format!("http://{}/v1/entries", site.address(0))).content_type("application/json");
    post.send(json!({ "entries": entries }).to_string()).unwrap();
    let database = Postgres::start(&site);
    let _feed = database.feed(&site, "");
    database.wait_for(
        "select gauge, number, time, kind, value in (-1.25, 2e-120, 2e120), unit, import from tidewatch_readings order by index, position",
        &format!(
            "Ford, \"old\" \\N|1|2023-11-14 22:13:20.123+00|level|t|m|f\n\
             Ford, \"old\" \\N|1|2023-11-14 22:13:20.123+00|level|t|m|f\n\
             Ford, \"old\" \\N|{last}||rain|t|mm|f"
        ),
    );
    assert_eq!(database.ask("select first, last from tidewatch_gaps"), format!("2|{}", last - 1));
}

#[test]
fn a_database_that_hangs_delays_no_gate_and_another_valleys_is_refused() {
    let site = Site::start();
    let database = Postgres::start(&site);
    database.server.as_ref().unwrap().signal(Signal::STOP);
    let _follower = database.feed(&site, " --rules rules.toml --state state");
    site.submit(0, "level=3");
    wait_for_answer(&site, FORD, ALERT, "");
    database.server.as_ref().unwrap().signal(Signal::CONT);
    database.wait_for(COUNTS, "1|1|1");

    let other = Site::laid_out();
    let mut feed = database.feed(&other, "");
    assert!(feed.exit_code() == Some(1) && feed.has_said("another valley"), "{:?}", feed.lines());
}

#[test]
fn tls_is_verified_and_no_password_is_taken_from_a_command_line_or_shown() {
    let mut site = Site::with_certificates();
    site.start_all();
    site.submit(0, "level=1");
    site.make_ca("other");
    let database = Postgres::start(&site);
    database.feed(&site, "?sslmode=require --ca other.pem").wait_until_said("subjectAltName");
    let misnamed = format!("postgresql://feed@localhost:{}/postgres?sslmode=require", database.port);
    site.spawn(&format!("follow --ca ca.pem --postgres {misnamed}")).wait_until_said("certificate");
    for url in ["postgresql://feed:hunter2@127.0.0.1/db", "postgresql://127.0.0.1/db?password=hunter2&bad"] {
        let said = site.fail(&format!("follow --postgres {url}"), "");
        assert!(said.contains("--postgres") && !said.contains(PASSWORD), "{said}");
    }
    let wrong = Program::spawn(
        site.command(&format!("follow --postgres {}", database.url())).env("PGPASSWORD", "hunter3"),
    );
    wrong.wait_until_said("password authentication failed");
    assert!(!wrong.has_said("hunter3") && database.ask(COUNTS).contains("does not exist"));
    drop(wrong);

    let _feed = database.feed(&site, "?sslmode=verify-full --ca ca.pem");
    database.wait_for(COUNTS, "1|1|1");
    database.wait_for(
        "select ssl from pg_stat_ssl join pg_stat_activity using (pid) where application_name = 'tidewatch'",
        "t",
    );
}

#[test]
fn a_running_feed_waits_while_a_backup_is_restored() {
    let site = Site::start();
    let database = Postgres::start(&site);
    let feed = database.feed(&site, "");
    site.submit(0, "level=1");
    database.wait_for(COUNTS, "1|1|1");
    let run = |tool, words: &str| {
        let mut command = database.tool(tool, &format!("-d {} {words}", database.url()));
        let output = command.env("PGPASSWORD", PASSWORD).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    run("pg_dump", "-Fc -f backup");
    site.submit(0, "level=2");
    database.wait_for(COUNTS, "2|2|2");

    assert_eq!(database.ask("drop table tidewatch_feed, tidewatch_readings, tidewatch_gaps"), "");
    feed.wait_until_said("its tables are gone");
    run("pg_restore", "--section=pre-data backup");
    database.feed(&site, "").wait_until_said("have no place");
    run("pg_restore", "--section=data --section=post-data backup");
    database.wait_for(COUNTS, "2|2|2");
}

#[test]
fn the_manual_sets_a_database_back_after_a_restore_that_has_lost_entries() {
    let mut guided = Guided::new(pilot());
    let (site, values) = (&mut guided.site, "select value from tidewatch_readings order by index");
    let database = Postgres::start(site);
    let feed = database.feed(site, "");
    let end = site.submit(0, "level=1")["index"].as_u64().unwrap() + 1;
    site.run("archive copy --once north", "");
    site.submit(0, "level=2");
    database.wait_for(values, "1\n2");
    site.nodes.fill_with(|| None);
    guided.restore();
    guided.site.submit(1, "level=3");
    feed.wait_until_said("set the database back");
    drop(feed);

    let manual = include_str!("../../../../docs/exports.md");
    let sql = manual.split("```sql\n").nth(1).and_then(|it| it.split("```").next()).unwrap();
    assert_eq!(database.ask(&sql.replace(":end", &end.to_string())), "");
    let _feed = database.feed(&guided.site, "");
    database.wait_for(values, "1\n3");
}

#[test]
fn a_refused_row_is_named_and_no_recovery_is_claimed_until_it_is_stored() {
    let site = Site::start();
    let database = Postgres::start(&site);
    let mut feed = database.feed(&site, "");
    database.wait_for(COUNTS, "0|0|");
    feed.stop();
    let refuse = "create sequence tries; alter table tidewatch_readings add constraint own check (number <> 40 or nextval('tries') < 0)";
    assert_eq!(database.ask(refuse), "");
    log_levels(&site, (0..50).map(|it| (1_700_000_000 + it, 1)));
    let feed = database.feed(&site, "");
    database.wait_for(COUNTS, "39|39|39");
    feed.wait_until_said(&format!("refuses the entry at index {}:", site.index(39)));
    let claims = || feed.lines().iter().filter(|it| it.contains("takes readings again")).count();
    let (before, tries) = (claims(), database.ask("select last_value from tries"));
    database.wait_for(&format!("select last_value > {tries} + 2 from tries"), "t");
    assert_eq!(claims(), before, "{:?}", feed.lines());
    assert_eq!(database.ask("alter table tidewatch_readings drop constraint own"), "");
    database.wait_for(COUNTS, "50|50|50");
    eventually(|| "word of the recovery".into(), || (claims() > before).then_some(()));

    assert_eq!(database.ask("create database old encoding 'WIN1252' template template0"), "");
    let mut old = database.feed(&site, "?dbname=old");
    assert!(old.exit_code() == Some(1) && old.has_said("UTF8"), "{:?}", old.lines());
}

#[test]
fn a_feed_that_hangs_in_a_copy_locks_out_no_other() {
    let site = Site::start();
    let database = Postgres::start(&site);
    let mut feed = database.feed(&site, "");
    database.wait_for(COUNTS, "0|0|");
    feed.stop();
    let mut psql = database.tool("psql", &format!("-X {}?application_name=tidewatch", database.url()));
    psql.args(["-c", "update tidewatch_feed set next = next; copy tidewatch_gaps from stdin"]);
    let mut hung =
        psql.env("PGPASSWORD", PASSWORD).stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let age = "select now() - xact_start > '30 s' from pg_stat_activity where application_name = 'tidewatch'";
    database.wait_for(age, "f");
    sleep(Duration::from_secs(30));
    site.submit(0, "level=1");
    let _feed = database.feed(&site, "");
    database.wait_for(COUNTS, "1|1|1");
    hung.wait().unwrap();
}

#[test]
fn a_hung_host_hides_no_later_one_and_a_pooler_causes_no_trouble() {
    let site = Site::start();
    let (database, hung) = (Postgres::start(&site), TcpListener::bind("127.0.0.1:0").unwrap());
    let pool = free_addresses(1).unwrap()[0];
    database.give("users", &format!("\"feed\" \"{PASSWORD}\"\n"));
    let settings = format!(
        "[databases]\npostgres = host=127.0.0.1 port={}\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {}\n\
         unix_socket_dir =\nauth_type = trust\nauth_file = users\npool_mode = transaction\n\
         server_reset_query = deallocate all\nserver_reset_query_always = 1\n",
        database.port,
        pool.port()
    );
    database.give("pool.ini", &settings);
    let _pooler = Program::spawn(&mut database.tool("/usr/sbin/pgbouncer", "pool.ini"));
    eventually(|| "the pooler".into(), || TcpStream::connect(pool).ok());
    let feed = site.spawn(&format!(
        "follow --postgres postgresql://feed@{},{pool}/postgres",
        hung.local_addr().unwrap()
    ));
    site.submit(0, "level=1");
    database.wait_for(COUNTS, "1|1|1");
    // Only a check that has worked can find this.
    assert_eq!(database.ask("update tidewatch_feed set next = next + 1"), "");
    feed.wait_until_said("another feed has moved the place");
    assert!(!feed.has_said("prepared statement"), "{:?}", feed.lines());
}

#[test]
fn a_page_that_takes_longer_than_a_transaction_may_is_stored_in_parts() {
    let site = Site::start();
    let database = Postgres::start(&site);
    let mut feed = database.feed(&site, "");
    database.wait_for(COUNTS, "0|0|");
    feed.stop();
    let slow = "alter table tidewatch_readings add check (pg_sleep(0.5) is not null)";
    assert_eq!(database.ask(slow), "");
    log_levels(&site, (0..100).map(|it| (1_700_000_000 + it, 1)));
    let feed = database.feed(&site, "");
    database.wait_for("select count(*) >= 20 from tidewatch_readings", "t");
    assert!(!feed.has_said("readings wait"), "{:?}", feed.lines());
}

#[test]
fn transactions_that_are_slow_whatever_they_hold_still_grow() {
    let site = Site::start();
    let database = Postgres::start(&site);
    let mut feed = database.feed(&site, "");
    database.wait_for(COUNTS, "0|0|");
    feed.stop();
    assert_eq!(
        database.ask("alter table tidewatch_feed add check (pg_sleep(5.5) is not null) not valid"),
        ""
    );
    log_levels(&site, (0..20).map(|it| (1_700_000_000 + it, 1)));
    let _feed = database.feed(&site, "");
    database.wait_for("select count(*) > count(distinct xmin::text) from tidewatch_readings", "t");
}
