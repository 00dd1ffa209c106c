//! Writing to the terminal. `println!` panics on a closed pipe, so the program does not use it.

use std::fmt::Display;
use std::io::{self, Write};

use indicatif::{ProgressBar, ProgressStyle};

/// Writes a line to standard output. A reader that has had enough, as `head` does, is no failure: the command
/// goes on, so that its files are written and its exit code is still its verdict.
pub(crate) fn say(line: impl Display) -> io::Result<()> {
    match writeln!(io::stdout(), "{line}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome,
    }
}

/// Writes a line to standard error. If that fails, there is nowhere left to report it.
pub(crate) fn warn(line: impl Display) {
    writeln!(io::stderr(), "{line}").ok();
}

/// A bar on standard error for work on so many entries, if that is a terminal.
pub(crate) fn progress(name: &str, entries: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len}, {eta} left");
    ProgressBar::new(entries).with_style(style.expect("the template is sound")).with_message(name.to_owned())
}
