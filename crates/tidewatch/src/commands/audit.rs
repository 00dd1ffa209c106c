use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use futures_util::TryStreamExt;
use indicatif::ProgressBar;
use serde_json::json;
use tidewatch_archive::{Archive, Error, Place, Segment};
use tidewatch_client::audit::{Audit, Pass};
use tidewatch_client::{Http, SealCache};
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Head, NodeId, Prefix, Receipt, Roster, Seal, SensorId, TimeProof, redact};
use tidewatch_store::{FolderDisk, Inspection};

use super::connect::block_on;
use crate::output::{progress, say, warn};

/// Check whole copies of the log: every signature, each sensor's order, the marks, the tree and the seal
///
/// Several copies must also be prefixes of one log. A folder is read as of its last checkpoint and is
/// not changed, so its node may be running.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("copies").required(true).multiple(true))]
pub(crate) struct Args {
    /// The valley's roster: the one thing that is trusted
    #[arg(long, value_name = "FILE", env = "TIDEWATCH_ROSTER")]
    roster: PathBuf,
    /// Nodes' data folders, and archives
    #[arg(value_name = "FOLDER|s3://BUCKET/PREFIX", group = "copies")]
    places: Vec<Place>,
    /// Running nodes, by their numbers in the roster, such as 0,1,5
    #[arg(long, value_name = "ID", value_delimiter = ',', group = "copies")]
    node: Vec<u16>,
    /// A receipt that you have kept. The copies must begin with the log that it is from, even if no node remembers that
    #[arg(long, value_name = "FILE")]
    receipt: Vec<PathBuf>,
    /// Print one line of JSON for each copy
    #[arg(long)]
    json: bool,
}

enum Source {
    Folder(Box<Inspection>, Seal),
    Archive(Archive, Prefix),
    Node(NodeId, Seal),
}

impl Source {
    /// The tree before its first entry, and each sensor's last number there.
    async fn floor(&self, roster: &Roster) -> anyhow::Result<(Frontier, Vec<u64>)> {
        let sensors = (0..roster.params().sensors as u32).map(SensorId);
        Ok(match self {
            Self::Folder(folder, _) => {
                (folder.floor().tree(), sensors.map(|it| folder.floor().number(it)).collect())
            }
            Self::Archive(archive, _) if archive.start() > 0 => {
                let Segment { header, snapshot, entries } = archive.segment_at(archive.start()).await?;
                let snapshot = snapshot.context("its first segment is not whole")?;
                let mut numbers = Vec::from_iter(sensors.map(|it| snapshot.last_number(it)));
                for entry in entries.iter().rev() {
                    if let Some(number) = numbers.get_mut(entry.sensor().index()) {
                        *number = entry.first_number().saturating_sub(1);
                    }
                }
                (header.before, numbers)
            }
            _ => Default::default(),
        })
    }

    /// Whether what seemed damaged has been dropped meanwhile. It then begins again at its new floor.
    fn skip_dropped(&mut self) -> bool {
        if let Self::Folder(folder, _) = self { folder.skip_dropped().unwrap_or(false) } else { false }
    }
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        block_on(self.audit())
    }

    fn has_repeat(&self) -> bool {
        let is_repeat =
            |(at, place): (usize, &Place)| self.places[..at].iter().any(|it| it.is_same_as(place));
        self.places.iter().enumerate().any(is_repeat)
            || BTreeSet::from_iter(&self.node).len() < self.node.len()
    }

    async fn audit(&self) -> anyhow::Result<()> {
        let mut roster = Arc::new(Roster::load(&self.roster)?);
        ensure!(!self.has_repeat(), "one copy is named twice");
        let mut opened = Vec::new();
        for place in &self.places {
            opened.push((place.to_string(), open(place, &mut roster).await));
        }
        let (http, seals) = (Http::new(roster.clone()).taking_old_answers(), SealCache::new(roster.clone()));
        for node in self.node.iter().copied().map(NodeId) {
            ensure!(node.index() < roster.params().nodes, "the roster has no node {node}");
            let page = http.page(node, 0, 1).await.context("it could not be read");
            opened.push((format!("node {node}"), page.map(|page| Source::Node(node, page.seal))));
        }

        let (mut audit, total, mut passed) = (Audit::new(&roster), opened.len(), 0);
        let mut kept = Vec::new();
        for path in &self.receipt {
            let name = path.display().to_string();
            kept.push((admit_receipt(&mut audit, &name, path).with_context(|| name.clone())?, name));
        }
        let mut copies = Vec::new();
        for (name, copy) in opened {
            match copy.and_then(|source| Ok((admit(&mut audit, &name, &source)?, source))) {
                Ok((head, source)) => copies.push((name, head, source)),
                Err(error) => self.report(&name, &Err(error))?,
            }
        }
        copies.sort_by_key(|(_, head, _)| Reverse(head.size));
        for (name, head, mut source) in copies {
            let bar = progress(&name, head.size);
            let (start, outcome) = loop {
                let (tree, numbers) = match source.floor(&roster).await {
                    Ok(floor) => floor,
                    Err(flaw) => break (0, Err(flaw)),
                };
                let start = tree.size();
                bar.set_position(start);
                let pass = audit.begin_after(head, tree, |it| numbers.get(it.index()).copied().unwrap_or(0));
                let outcome = check(pass, &mut source, &http, &seals, &bar).await;
                if outcome.is_ok() || !source.skip_dropped() {
                    break (start, outcome);
                }
                if source.floor(&roster).await?.0.size() > head.size {
                    bar.finish_and_clear();
                    warn(format!(
                        "{name}: its node has dropped all that was to be checked, so the audit begins again"
                    ));
                    return Box::pin(self.audit()).await;
                }
            };
            bar.finish_and_clear();
            passed += usize::from(outcome.is_ok());
            self.report(&name, &outcome.map(|readings| (head, start, readings)))?;
        }
        ensure!(passed == total, "{} of {total} copies failed the audit", total - passed);
        for (head, name) in kept {
            ensure!(
                audit.has_confirmed(head),
                "no copy has the {} entries that {name} proves saved",
                head.size
            );
        }
        ensure!(audit.is_connected(), "a copy ends before the longer ones begin, so name an archive too");
        if total > 1 && !self.json {
            say(format!("All {total} copies are prefixes of one log."))?;
        }
        Ok(())
    }

    fn report(&self, name: &str, outcome: &anyhow::Result<(Head, u64, u64)>) -> io::Result<()> {
        let line = match (outcome, self.json) {
            (Ok((head, floor, readings)), true) => {
                json!({ "copy": name, "sound": true, "head": head, "floor": floor, "readings": readings })
                    .to_string()
            }
            (Err(flaw), true) => {
                json!({ "copy": name, "sound": false, "flaw": format!("{flaw:#}") }).to_string()
            }
            (Ok((head, floor @ 1.., readings)), false) => format!(
                "{name}: sound from index {floor}, where it begins, to the {} entries sealed by round {}, {readings} readings among those",
                head.size, head.round
            ),
            (Ok((head, _, readings)), false) => {
                format!(
                    "{name}: sound, {} entries sealed by round {}, {readings} readings among them",
                    head.size, head.round
                )
            }
            (Err(flaw), false) => format!("{name}: FAILED: {flaw:#}"),
        };
        // A key may have been given for a folder, and a node's words are not to steer the terminal.
        say(redact::without_secrets_of(name, &line).replace(char::is_control, " "))
    }
}

fn admit_receipt(audit: &mut Audit, name: &str, path: &Path) -> anyhow::Result<Head> {
    let text = tidewatch_verify::read(Some(path))?;
    let text = redact::expect_json_object(&text).map_err(anyhow::Error::msg)?;
    let dated = serde_json::from_str::<TimeProof>(text).map(|proof| proof.receipt);
    let receipt: Receipt =
        dated.or_else(|_| serde_json::from_str(text)).context("this is not one receipt")?;
    receipt.verify_path().context("the receipt is false")?;
    Ok(audit.admit(name, &receipt.seal)?)
}

/// An archive also brings the roster up to date.
async fn open(place: &Place, roster: &mut Arc<Roster>) -> anyhow::Result<Source> {
    const EMPTY: &str = "it holds no seal yet, so nothing in it can be confirmed";
    match (Archive::open(place, roster.clone()).await, place) {
        (Err(Error::NoArchive), Place::Folder(folder)) => {
            let inspection = Inspection::open(FolderDisk::read_only(folder)?, &roster.params())?;
            let seal = inspection.seal().context(EMPTY)?.clone();
            Ok(Source::Folder(Box::new(inspection), seal))
        }
        (archive, _) => {
            let mut archive = archive?;
            let end = archive.end().await?.context(EMPTY)?;
            archive.check_rosters().await?;
            if archive.has_doubtful_first_roster().await? {
                warn(format!(
                    "{place}: its first-roster.toml has no checksum, and differs from your roster in what nothing signs, such as a name or an \
                     address. Unless one of them was edited, one is damaged, so compare them."
                ));
            }
            *roster = archive.roster().clone();
            Ok(Source::Archive(archive, end))
        }
    }
}

fn admit(audit: &mut Audit, name: &str, source: &Source) -> anyhow::Result<Head> {
    Ok(match source {
        Source::Folder(_, seal) | Source::Node(_, seal) => audit.admit(name, seal)?,
        Source::Archive(_, end) => audit.admit_prefix(name, end)?,
    })
}

/// Returns the number of readings.
async fn check(
    mut pass: Pass<'_, '_>,
    source: &mut Source,
    http: &Http,
    seals: &SealCache,
    bar: &ProgressBar,
) -> anyhow::Result<u64> {
    let mut damaged_cells = 0;
    match source {
        Source::Node(node, _) => pass.fetch(http, seals, *node, |entries| bar.inc(entries)).await?,
        Source::Archive(archive, end) => {
            let mut runs = pin!(archive.entries(archive.start(), &end.tree));
            while let Some((_, entries)) = runs.try_next().await? {
                pass.feed(&entries)?;
                bar.inc(entries.len() as u64);
            }
            archive.check_unmarked().await?;
            archive.check_first_mark().await?;
        }
        Source::Folder(inspection, _) => {
            for piece in &mut *inspection {
                let entries = piece.map_err(|range| {
                    anyhow!(
                        "entries {} to {} are damaged; a running node mends them",
                        range.start,
                        range.end - 1
                    )
                })?;
                pass.feed(&entries)?;
                bar.inc(entries.len() as u64);
            }
            damaged_cells = inspection.damaged_cells();
        }
    }
    let readings = pass.readings();
    pass.finish()?;
    ensure!(
        damaged_cells == 0,
        "{damaged_cells} cells of its index are damaged, but no entry; a running node rebuilds them"
    );
    Ok(readings)
}
