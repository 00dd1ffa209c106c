//! Gates on a valley whose time is missing, stands still or steps, and how soon and how closely a follower knows the time.

use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use tidewatch_follower::cap::Received;
use tidewatch_follower::export::timestamp;
use tidewatch_follower::state::{Answer, Clocks, State};
use tidewatch_proof::{LogTime, Mark};

use crate::alerts::file_of;
use crate::bookmarks::log_levels;
use crate::gates::{ALERT, FORD, UNKNOWN, wait_for_answer};
use crate::harness::{Program, Site, eventually};

const FOLLOW: &str = "follow --rules rules.toml --state state --alerts alerts";
const SCATTERED: [i64; 4] = [-7_200, -3_600, 3_600, 7_200];

/// The wall clock is ahead by the seconds in the file that `AHEAD` names.
const SETTABLE: &str = r#"
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int outcome = syscall(SYS_clock_gettime, clock, time);
    if (clock != CLOCK_REALTIME) return outcome;
    char text[32] = {0};
    int file = open(getenv("AHEAD"), O_RDONLY);
    if (read(file, text, 31) > 0) time->tv_sec += atol(text);
    close(file);
    return outcome;
}"#;

fn set_clock(site: &Site, name: &str, seconds: i64) {
    site.write("ahead", &seconds.to_string());
    std::fs::rename(site.path("ahead"), site.path(name)).expect("a rename");
}

fn set_clocks(site: &Site, seconds: [i64; 4]) {
    (0..4).for_each(|node| set_clock(site, &format!("clock-{node}"), seconds[node]));
}

fn spawn_with_clock(site: &Site, name: &str, words: &str) -> Program {
    Program::spawn(site.command(words).env("LD_PRELOAD", site.path("clock.so")).env("AHEAD", site.path(name)))
}

/// Starts a node whose clock is so many seconds ahead.
pub(crate) fn start_node_ahead(site: &mut Site, node: u16, seconds: i64) {
    site.write("clock.c", SETTABLE);
    site.shell("cc -shared -fPIC -o clock.so clock.c");
    set_clock(site, "clock", seconds);
    let words = format!("node --config node-{node}/node.toml");
    site.nodes[usize::from(node)] = Some(spawn_with_clock(site, "clock", &words));
}

fn valley(seconds: [i64; 4], silent_after: &str) -> Site {
    let mut site = Site::laid_out();
    let rule = "[[rule]]\nname = 'ford-high'\ngauges = { gauge-0 = 0 }\nkind = 'level'\nabove = 2";
    site.write("rules.toml", &format!("sender = 'a@b'\n{rule}\nsilent_after = '{silent_after}'"));
    site.write("clock.c", SETTABLE);
    let mut compile = Command::new("cc");
    compile.args(["-shared", "-fPIC", "-o", "clock.so", "clock.c"]).current_dir(site.path(""));
    assert!(compile.status().expect("a C compiler").success());
    set_clocks(&site, seconds);
    for node in 0..4 {
        let words = format!("node --config node-{node}/node.toml");
        site.nodes[node] = Some(spawn_with_clock(&site, &format!("clock-{node}"), &words));
    }
    site.wait_until_serving();
    site
}

fn state(site: &Site) -> State {
    let read = || serde_json::from_str(&std::fs::read_to_string(site.path("state")).ok()?).ok();
    eventually(|| "a state".into(), read)
}

fn answer(site: &Site) -> Answer {
    state(site).rules["ford-high"].answer
}

/// Reports a level every second, until the gate has this answer.
fn report_until(site: &Site, level: u32, wanted: Answer) {
    let report = || {
        log_levels(site, [(Clocks::now().time_ms / 1_000, level)]);
        thread::sleep(Duration::from_secs(1));
        (answer(site) == wanted).then_some(())
    };
    eventually(|| format!("{wanted:?} in {:?}", state(site)), report);
}

fn verify_all(site: &Site, documents: usize) {
    let list = || {
        let names = std::fs::read_dir(site.path("alerts")).ok()?.flatten().map(|it| it.path());
        let names = names.filter(|it| it.extension().is_some_and(|it| it == "xml"));
        Some(Vec::from_iter(names.map(|it| it.display().to_string()))).filter(|it| it.len() == documents)
    };
    let files = eventually(|| format!("{documents} documents"), list);
    site.run(&format!("verify --rules rules.toml {}", files.join(" ")), "");
}

#[test]
fn a_valley_that_never_had_the_time_raises_each_flood_and_is_clear_only_once_it_has() {
    let site = valley(SCATTERED, "20m");
    let _follower = site.spawn(FOLLOW);
    for _ in 0..2 {
        report_until(&site, 3, Answer::Alert);
        report_until(&site, 1, Answer::Unknown);
    }
    wait_for_answer(&site, FORD, UNKNOWN, "needs the nodes' clocks");
    set_clocks(&site, [0; 4]);
    report_until(&site, 1, Answer::Clear);
    verify_all(&site, 4);
}

#[test]
fn while_log_time_stands_still_a_flood_is_raised_and_a_dead_gauge_is_given_up() {
    let site = valley([0; 4], "20s");
    set_clock(&site, "own", 0);
    let _follower = spawn_with_clock(&site, "own", FOLLOW);
    report_until(&site, 1, Answer::Clear);
    set_clocks(&site, SCATTERED);
    report_until(&site, 3, Answer::Alert);
    report_until(&site, 1, Answer::Clear);
    // Its own clock stands still too.
    for second in 1..=23 {
        thread::sleep(Duration::from_secs(1));
        set_clock(&site, "own", -second);
    }
    assert_eq!(answer(&site), Answer::Unknown);
    set_clocks(&site, [0; 4]);
    report_until(&site, 1, Answer::Clear);
    verify_all(&site, 2);
}

#[test]
fn a_flood_outlasts_steps_of_log_time_and_the_gate_is_clear_again_after_them() {
    let site = valley([0; 4], "20m");
    let _follower = site.spawn(FOLLOW);
    for wrong_by in [3_600, -3_600] {
        report_until(&site, 1, Answer::Clear);
        set_clocks(&site, [wrong_by; 4]);
        report_until(&site, 1, Answer::Unknown);
        report_until(&site, 3, Answer::Alert);
        set_clocks(&site, [0; 4]);
        let stepped = Instant::now();
        while stepped.elapsed() < Duration::from_secs(8) {
            assert_ne!(answer(&site), Answer::Clear);
            thread::sleep(Duration::from_millis(50));
        }
        wait_for_answer(&site, FORD, ALERT, "");
    }
    report_until(&site, 1, Answer::Clear);
    verify_all(&site, 4);
}

/// Each state is judged by when it was issued, so a slow machine fails nothing.
#[test]
fn a_gauge_is_believed_for_silent_after_less_a_views_age_and_for_no_longer() {
    let site = valley([0; 4], "8s");
    let _follower = site.spawn(FOLLOW);
    wait_for_answer(&site, FORD, UNKNOWN, "no recent reading");
    let mut judged = [0; 2];
    for _ in 0..2 {
        eventually(|| "a fresh view".into(), || state(&site).stale.is_none().then_some(()));
        let made = Clocks::now().time_ms;
        let index = site.submit(0, "level=1")["index"].as_u64();
        let saved = Clocks::now().time_ms;
        while Clocks::now().time_ms < saved + 11_000 {
            let state = state(&site);
            let (at, answer) = (state.issued.time_ms, state.rules["ford-high"].answer);
            if Some(state.index) > index && state.stale.is_none() && at < made + 2_000 {
                assert_eq!(answer, Answer::Clear, "{state:?}");
                judged[0] += 1;
            } else if at > saved + 8_000 {
                assert_eq!(answer, Answer::Unknown, "{state:?}");
                judged[1] += 1;
            }
            thread::sleep(Duration::from_millis(100));
        }
    }
    assert!(judged.iter().all(|count| *count > 0), "{judged:?}");
}

#[test]
fn an_alert_from_a_clock_that_is_years_behind_expires_by_a_log_time_that_it_proves_offline() {
    let site = Site::start();
    let mut follower = site.spawn(FOLLOW);
    report_until(&site, 1, Answer::Clear);
    log_levels(&site, [(1_500_000_000, 4)]);
    let xml = site.read(&file_of(&follower.wait_for("-ford-high:")));
    let now = timestamp(Clocks::now().time_ms);
    assert!(xml.contains("<sent>2017") && xml.split_once("<expires>").unwrap().1 > &*now, "{xml}");
    let verify = "verify --offline --rules rules.toml";
    site.run(verify, &xml);

    // The mark is given another time, and the expiry is moved with it.
    let entry = Received::parse(&xml).unwrap().logged.unwrap().mark.entry;
    let mark = entry.mark().unwrap();
    let later = Mark { time: LogTime::from_bits(mark.time.to_bits() + 86_400), ..mark.clone() };
    let expiry = |it: &Mark| timestamp(it.time.unix_ms().unwrap() + 72 * 3_600_000)[..19].to_owned();
    let forged = xml.replace(&expiry(&mark), &expiry(&later));
    let hex = |entry| serde_json::json!(entry).as_str().unwrap().to_owned();
    assert!(site.fail(verify, &forged).contains("<expires>"));
    assert!(!site.fail(verify, &forged.replace(&hex(entry), &hex(later.to_entry()))).contains("<expires>"));
}

/// A shell does not see the service's cache, whose stamp is dated later than the new folder.
#[test]
fn a_new_folder_is_sound_after_a_start_with_a_fast_clock() {
    let mut site = valley([86_400, 0, 0, 0], "20m");
    site.nodes[3] = None;
    site.submit(0, "level=1");
    site.run("archive copy --once north", "");
    site.node(0).stop();
    site.nodes.fill_with(|| None);
    std::fs::remove_dir_all(site.path("node-0/data")).unwrap();
    std::fs::remove_file(site.path("node-0/node.key.stamp")).unwrap();
    let shell = site.machine().map(|(name, _)| (name, site.path("shell")));
    crate::changes::follow_guide(&mut site, "A valley that has no authority", 0);
    site.run("restore propose north", "");
    site.run("roster sign --key holder-0.key --yes", "");
    for node in 0..3 {
        let words = format!("restore node --config node-{node}/node.toml north");
        let vote = site.command(&words).envs(shell.clone()).output().unwrap();
        assert!(vote.status.success(), "{vote:?}");
        std::fs::write(site.path(&format!("vote-{node}")), vote.stdout).unwrap();
    }
    site.run("restore seal vote-0 vote-1 vote-2", "");
    site.start_node(0);
    assert!(!site.wait_for_status(0, |_| true).protocol.journal_lost, "a new folder counts as old");
}

/// Node 0 starts alone with its clock so far ahead, and casts no vote. It then votes on another folder, and gets its first back.
fn check_that_a_folder_which_was_set_aside_is_old(ahead_s: i64) {
    let mut site = Site::start();
    site.submit(0, "level=1");
    site.nodes.fill_with(|| None);
    start_node_ahead(&mut site, 0, ahead_s);
    site.wait_for_status(0, |_| true);
    site.node(0).stop();
    site.shell("mv node-0/data aside");
    site.start_all();
    site.wait_for_status(0, |it| !it.protocol.journal_lost);
    site.nodes[3] = None;
    site.submit(0, "level=2");
    site.node(0).stop();
    site.nodes.fill_with(|| None);
    site.shell("rm -r node-0/data && mv aside node-0/data");
    site.start_node(0);
    assert!(site.wait_for_status(0, |_| true).protocol.journal_lost, "an old folder passes");
}

#[test]
fn a_folder_that_was_started_with_no_vote_and_set_aside_is_old() {
    check_that_a_folder_which_was_set_aside_is_old(0);
}

#[test]
fn a_folder_that_was_started_with_a_fast_clock_and_set_aside_is_old() {
    check_that_a_folder_which_was_set_aside_is_old(86_400);
}

#[test]
fn no_node_votes_for_a_restore_that_a_fast_clock_has_dated() {
    let (mut guided, ..) = crate::retention::Guided::with_history(|log| log.grow_to(10, 1..7));
    let site = &mut guided.site;
    site.run("archive copy --once north", "");
    site.nodes[0] = None;
    start_node_ahead(site, 0, 3_600);
    site.nodes.fill_with(|| None);
    for words in ["restore propose north", "restore propose north --date now"] {
        let mut propose = site.command(words);
        propose.env("LD_PRELOAD", site.path("clock.so")).env("AHEAD", site.path("clock"));
        assert!(propose.output().unwrap().status.success());
        site.run("roster sign --key holder-0.key --yes", "");
        let refusal = site.fail("restore node --config node-1/node.toml", "");
        assert!(refusal.contains("Set the clock that is wrong"), "{refusal}");
        site.shell("rm change.toml");
    }

    site.restore(&["north"]);
    site.run("verify", &site.submit(1, "level=1").to_string());
}
