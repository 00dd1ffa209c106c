//! Writing the change that names the longest log, and saying what that lacks.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use jiff::Timestamp;
use tidewatch_archive::Place;
use tidewatch_follower::export::timestamp;
use tidewatch_node::{Layout, Node};
use tidewatch_proof::{NodeId, Roster};
use tidewatch_restore::{Named, Offer, Plan, newest_roster};

use crate::commands::roster::change_file::ChangeFile;
use crate::commands::roster::copy;
use crate::output::{say, warn};

#[derive(clap::Args)]
pub(super) struct Args {
    /// Each node's offer, and each archive: a folder, or s3://BUCKET/PREFIX. With no offer, those of the stopped nodes that
    /// `tidewatch init` has put beside the roster are taken
    #[arg(value_name = "OFFER|ARCHIVE")]
    sources: Vec<Place>,
    /// The change to write
    #[arg(long, default_value = "change.toml", value_name = "FILE")]
    change: PathBuf,
    /// The valley's roster, which is brought up to the newest that an offer or an archive has
    #[arg(long, default_value = "roster.toml", value_name = "FILE", env = "TIDEWATCH_ROSTER")]
    roster: PathBuf,
    /// The restore's date, if the nodes' clocks were ahead: `now`, or a later time, to outdo a restore that was dated ahead
    #[arg(long, value_name = "TIME", value_parser = parse_date)]
    date: Option<Timestamp>,
    /// The roster of an earlier try that was dated ahead and is given up, so that this restore voids its receipts
    #[arg(long, value_name = "FILE")]
    outdo: Option<PathBuf>,
}

fn parse_date(text: &str) -> Result<Timestamp, jiff::Error> {
    if text == "now" { Ok(Timestamp::now()) } else { text.parse() }
}

impl Args {
    pub(super) async fn run(self, ignored: &[u16]) -> anyhow::Result<()> {
        let (mut offers, places) = self.sort_sources()?;
        let given = Roster::load(&self.roster)?;
        given
            .authority()
            .context("the roster has no authority: give it one with `tidewatch roster adopt`")?;
        if offers.is_empty() {
            offers = offers_beside(&self.roster)?;
        }
        let roster = newest_roster(given, &offers, &places).await?;
        let is_spent = |file: ChangeFile| roster.transitions().any(|it| it.text == file.text);
        ensure!(
            !self.change.exists() || is_spent(ChangeFile::load(&self.change)?),
            "{} exists: delete it, or give another --change",
            self.change.display()
        );

        let mut plan = Plan::find(&roster, &offers, &places, ignored, &super::teller()).await?;
        let (text, end) = plan.change(self.last_date(&roster)?, self.date)?;
        let mut file = ChangeFile::new(text);
        file.end = end;
        file.successor(&roster)?;
        // No later try may have this date.
        let rest_of_second = 1000 - Timestamp::now().subsec_millisecond().unsigned_abs();
        tokio::time::sleep(Duration::from_millis(rest_of_second.into())).await;
        copy::extend(&self.roster, &roster)?;
        file.save(&self.change)?;

        let Plan { size, time, source, held, lost, absent, .. } = plan;
        let time = time.unix_ms().map_or("an unknown time".into(), timestamp);
        let mut lines = vec![
            format!(
                "The restore keeps the log's first {size} entries, which were logged up to {time}: {held} from {source}, and {} from the journals.",
                size - held
            ),
            "MISSING is whatever the valley saved after that. Gauges log it again as far as they still have it.".into(),
            "Its receipts will be refused from now on. Any later change of the roster is undone too, so revoke again whatever it revoked.".into(),
        ];
        lines.extend(lost.map(|head| {
            format!(
                "A journal shows that the valley had saved {} entries, and not all of them are here.",
                head.size
            )
        }));
        lines.extend(offers.iter().map(|(name, offer)| format!("{name} has {}.", offer.describe())));
        if !absent.is_empty() {
            lines.push(format!(
                "There is no offer from node {}. Add any whose disk is left.",
                absent.join(", ")
            ));
        }
        let listed = roster.file().retention.as_ref().map_or(0, |it| it.archives.len());
        if places.len() < listed.max(1) {
            lines.push(format!(
                "Archives that were given: {}. Add any other, since it may hold more.",
                places.len()
            ));
        }
        lines.push(format!(
            "Next: have the holders run `tidewatch roster sign` on {}. Then run `tidewatch restore node`.",
            self.change.display()
        ));
        Ok(say(lines.join("\n"))?)
    }

    /// The date of the latest restore that is known, which this one must outdo.
    fn last_date(&self, roster: &Roster) -> anyhow::Result<u32> {
        let own = roster.params();
        let outdone = self.outdo.as_deref().map(Roster::load).transpose()?.map_or(own, |it| it.params());
        ensure!(outdone.network == own.network, "the roster in --outdo is from another valley");
        Ok(outdone.restored_at.max(own.restored_at))
    }

    /// The offers with their names, and the archives.
    fn sort_sources(&self) -> anyhow::Result<(Vec<Named>, Vec<&Place>)> {
        let (mut offers, mut places) = (Vec::new(), Vec::new());
        for source in &self.sources {
            match source {
                Place::Folder(path) if path.is_file() => {
                    offers.push((source.to_string(), Offer::load(path)?))
                }
                place => places.push(place),
            }
        }
        Ok((offers, places))
    }
}

/// The offers of the nodes in the roster's own folder. One that runs is left to [`Plan::find`].
fn offers_beside(roster: &Path) -> anyhow::Result<Vec<Named>> {
    let (layout, mut offers) = (Layout::new(roster.parent().unwrap_or(Path::new(""))), Vec::new());
    for config in (0..=u16::MAX).map(|id| layout.config(NodeId(id))).take_while(|config| config.exists()) {
        match Node::load(&config).and_then(|node| Ok((Offer::disk_of(&node)?, node))) {
            Ok((disk, node)) => {
                offers.push((node.config.data.display().to_string(), Offer::of(&node, disk)?))
            }
            Err(why) => warn(format!("{} makes no offer: {why}", config.display())),
        }
    }
    Ok(offers)
}
