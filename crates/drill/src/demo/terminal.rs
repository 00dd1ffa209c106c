//! What the demo prints: how to try it, then the log's growth as a follower proves it.

use std::io::{self, IsTerminal, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use indicatif::HumanCount;
use tidewatch_client::{Event, FollowOptions, Follower, Reader};
use tidewatch_proof::{Entry, Kind, Roster};

use super::Options;
use crate::scenario::Scenario;

/// The river's picture has a bar for each of so many stretches.
const STRETCHES: usize = 40;
const BARS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
const BAR_M: f64 = 0.55;
/// The time between two lines of progress, where one cannot take the place of the last.
const LINES_APART: Duration = Duration::from_secs(2);
const ERASE_LINE: &str = "\r\x1b[K";

pub(super) fn welcome(
    options: &Options,
    scenario: &Scenario,
    page: SocketAddr,
    folder: &Path,
) -> io::Result<()> {
    let program = std::env::current_exe()?;
    say(&format!(
        include_str!("welcome.txt"),
        nodes = options.nodes,
        gauges = options.gauges,
        loss = options.loss,
        faults = scenario.faults(),
        page = page,
        folder = quoted(folder),
        programs = quoted(program.parent().unwrap_or(&program)),
        broker = tidewatch_node::free_addresses(1)?[0].port(),
    ));
    Ok(())
}

/// Prints a line that stays. The demo goes on if nobody reads it.
pub(super) fn say(text: &str) {
    let erase = if io::stdout().is_terminal() { ERASE_LINE } else { "" };
    writeln!(io::stdout(), "{erase}{text}").ok();
}

/// Follows the log for ever, and shows its size and the river.
pub(super) async fn narrate(reader: Reader) {
    let roster = reader.roster();
    let mut follower = Follower::new(reader, FollowOptions { from: Some(0), ..FollowOptions::default() });
    let (mut river, mut shown_at, mut is_stale) = ([' '; STRETCHES], None::<Instant>, false);
    loop {
        match follower.next().await {
            Event::Entries { entries, seal, .. } => {
                entries.iter().filter_map(|entry| bar(&roster, entry)).for_each(|(at, bar)| river[at] = bar);
                let line = format!(
                    "{:>9} readings saved  {}  downstream →",
                    HumanCount(seal.head.size).to_string(),
                    String::from_iter(river)
                );
                if io::stdout().is_terminal() {
                    write!(io::stdout(), "{ERASE_LINE}{line}").and_then(|()| io::stdout().flush()).ok();
                } else if shown_at.is_none_or(|at| at.elapsed() >= LINES_APART) {
                    say(&line);
                    shown_at = Some(Instant::now());
                }
            }
            // A valley that has yet to save anything is only starting.
            Event::Stale(why) if river != [' '; STRETCHES] => {
                say(&format!("STALE: {why}"));
                is_stale = true;
            }
            Event::Fresh if std::mem::take(&mut is_stale) => say("The log is fresh again."),
            _ => {}
        }
    }
}

/// Where in the river's picture a reading belongs, and the bar for its level.
fn bar(roster: &Roster, entry: &Entry) -> Option<(usize, char)> {
    let reading = entry.readings().last()?;
    let level = reading.measurements.iter().find(|measurement| measurement.kind == Kind::LEVEL)?;
    let height = ((level.to_f64() / BAR_M) as usize).min(BARS.len() - 1);
    Some((reading.sensor.index() * STRETCHES / roster.sensors().len(), BARS[height]))
}

/// A path as a shell needs it.
fn quoted(path: &Path) -> String {
    format!("'{}'", path.display().to_string().replace('\'', r"'\''"))
}
