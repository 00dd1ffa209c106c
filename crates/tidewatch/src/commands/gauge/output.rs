//! What gauges print, and the exit code that follows from it. They go on measuring when nobody reads it.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::ensure;
use futures_util::future::{BoxFuture, Shared};
use tidewatch_gauge::{Notice, Sample};
use tidewatch_proof::redact::without_secrets_of;
use tokio::time::{sleep, timeout};

use crate::printer::Printer;

pub(super) type Stop = Shared<BoxFuture<'static, ()>>;

/// How long a gauge waits for its output to be read, unless it has done all its work.
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Output {
    out: Printer,
    err: Printer,
    json: bool,
    skipped: AtomicU64,
    has_missed: AtomicBool,
    has_conflict: AtomicBool,
    has_doubt: AtomicBool,
    /// Whether receipts have been waited for in vain, and have not all been printed since.
    is_stalled: AtomicBool,
}

/// One gauge's share of the output. If it is of a config, its name stands before its lines.
#[derive(Clone)]
pub(super) struct Voice {
    output: Arc<Output>,
    name: Option<String>,
}

impl Output {
    pub(super) fn new(json: bool) -> io::Result<Self> {
        let (out, err) = (Printer::new(io::stdout())?, Printer::new(io::stderr())?);
        Ok(Self {
            out,
            err,
            json,
            skipped: 0.into(),
            has_missed: false.into(),
            has_conflict: false.into(),
            has_doubt: false.into(),
            is_stalled: false.into(),
        })
    }

    /// Once every gauge has ended.
    pub(super) async fn finish(&self, outcome: anyhow::Result<()>, stop: Stop) -> anyhow::Result<()> {
        // Only a gauge that has done all its work waits for its reader as long as that takes.
        if outcome.is_ok() {
            tokio::select! { () = self.flush() => {}, () = stop.clone() => {} }
        }
        timeout(FLUSH_PATIENCE, self.flush()).await.ok();
        let unprinted = self.out.dropped() + self.out.queued();
        if unprinted > 0 {
            self.err.print(format!("{unprinted} receipts were not printed, since nobody read the output"));
            timeout(FLUSH_PATIENCE, flush(&self.err)).await.ok();
        }
        let skipped = self.skipped.load(Ordering::Relaxed);
        let outcome = outcome.and_then(|()| {
            ensure!(skipped == 0, "skipped {skipped} of the lines or values");
            ensure!(!self.has_missed.load(Ordering::Relaxed), "the broker may have lost messages");
            ensure!(!self.has_conflict.load(Ordering::Relaxed), "a kind has had two values for one time");
            ensure!(!self.has_doubt.load(Ordering::Relaxed), "some rows may be another station's");
            ensure!(unprinted == 0 || stop.peek().is_some(), "the output is incomplete");
            Ok(())
        });
        // Printing the error would hang.
        if outcome.is_err() && self.err.queued() > 0 {
            std::process::exit(1);
        }
        outcome
    }

    async fn flush(&self) {
        flush(&self.out).await;
        flush(&self.err).await;
    }
}

impl Voice {
    pub(super) fn new(output: &Arc<Output>, name: Option<String>) -> Self {
        Self { output: output.clone(), name }
    }

    pub(super) fn is_named(&self) -> bool {
        self.name.is_some()
    }

    pub(super) fn name(&self) -> &str {
        self.name.as_deref().unwrap_or_default()
    }

    pub(super) fn tell(&self, notice: &Notice) {
        let output = &self.output;
        output.skipped.fetch_add(matches!(notice, Notice::Skipped { .. }).into(), Ordering::Relaxed);
        output.has_doubt.fetch_or(matches!(notice, Notice::Doubted(..)), Ordering::Relaxed);
        output.has_missed.fetch_or(matches!(notice, Notice::Missed(_)), Ordering::Relaxed);
        output.has_conflict.fetch_or(matches!(notice, Notice::Conflict(..)), Ordering::Relaxed);
        let Notice::Saved(receipt, _) = notice else { return self.warn(notice) };
        let line = if output.json {
            serde_json::to_string(receipt).unwrap_or_default()
        } else {
            Vec::from_iter(notice.to_string().lines().map(|line| self.named(line))).join("\n")
        };
        output.is_stalled.fetch_and(output.out.queued() > 0, Ordering::Relaxed);
        if output.out.print(line) {
            output.err.print("nobody reads the output, so receipts are left out of it for now".into());
        }
    }

    /// Waits until the receipts so far are printed, unless their reader has stalled.
    pub(super) async fn flush(self) {
        let Output { out, is_stalled, .. } = &*self.output;
        if !is_stalled.load(Ordering::Relaxed) {
            is_stalled.store(timeout(FLUSH_PATIENCE, flush(out)).await.is_err(), Ordering::Relaxed);
        }
    }

    /// Prints a reading of a dry run, which has nothing else to do and so waits for its reader.
    pub(super) fn show(&self, sample: &Sample) -> io::Result<()> {
        if !self.output.json {
            return writeln!(io::stdout(), "{}", self.named(sample));
        }
        let mut object = serde_json::to_value(sample)?;
        if let Some(name) = &self.name {
            object["gauge"] = name.as_str().into();
        }
        writeln!(io::stdout(), "{object}")
    }

    pub(super) fn warn(&self, text: impl Display) {
        self.output.err.print(self.named(text));
    }

    /// Whether the gauge has ended well. The failure of one without a name is that of the command.
    pub(super) fn conclude(&self, outcome: anyhow::Result<()>) -> anyhow::Result<bool> {
        match outcome {
            Err(error) if self.is_named() => {
                // A key may have been written in the config in place of its file's name.
                let text = format!("error: {error:#}");
                self.warn(without_secrets_of(&text, &text));
                Ok(false)
            }
            outcome => outcome.map(|()| true),
        }
    }

    fn named(&self, text: impl Display) -> String {
        self.name.as_ref().map_or_else(|| text.to_string(), |name| format!("{name}: {text}"))
    }
}

async fn flush(printer: &Printer) {
    while printer.queued() > 0 {
        sleep(Duration::from_millis(1)).await;
    }
}
