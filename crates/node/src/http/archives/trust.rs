//! Hearing the archives before a lost journal is trusted.
//!
//! A trusted node goes on from the newest seal that it is shown. An archive may hold more than any disk that is left, and
//! the valley would fork from it. So the trust waits until each archive that the roster names has said where it ends.
//! It also waits while the node knows its roster to be out of date, since it would open an epoch again that has ended.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;
use tidewatch_protocol::{Input, Phase, Status};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::warn;

use super::lock;
use super::remote::{Answer, Remote};
use crate::bridge::Request;
use crate::http::Api;
use crate::stamps::RosterNotes;

const PAUSE: Duration = Duration::from_secs(1);

/// Asks all archives but the lost ones, for as long as the node might trust its journal.
pub(in crate::http) async fn hear_before_trust(api: Arc<Api>, notes: RosterNotes) {
    let mut told = None;
    while api.bridge.trust_spent.get().is_none() {
        let (params, mut objection) = (api.bridge.place().standing.roster.params(), None);
        if let Ok(Status { phase: Phase::Asking, journal_lost: true, sealed_size, .. }) =
            api.status().await.map(|status| status.protocol)
        {
            let mut remotes = api.archives.remotes();
            remotes.retain(|remote| !api.archives.lost.contains(&remote.record.name));
            remotes.sort_by(|a, b| a.record.name.cmp(&b.record.name));
            // A new epoch has no seal of its own yet.
            let sealed_size = sealed_size.max(api.bridge.place().standing.roster.first_index());
            let answers = join_all(remotes.iter().map(|remote| hear(&api, remote, sealed_size))).await;
            objection = remotes.iter().zip(answers).find_map(|(remote, answer)| {
                Some(format!(
                    "Its journal is not trusted yet, since archive {:?} {}.",
                    remote.record.name,
                    answer.err()?
                ))
            });
            let notes = notes.clone();
            if let Ok(Some((later, path))) = spawn_blocking(move || notes.later_than(&params)).await {
                objection = Some(format!(
                    "Its journal is not trusted yet, since it has had roster {later} before, as {} shows. Give it the \
                     valley's newest roster, and restart it.",
                    path.display()
                ));
            }
            api.bridge.archives_heard_in.store(if objection.is_none() { params.epoch } else { 0 }, SeqCst);
        }
        // At the first look the node's peers may have yet to answer.
        let persists = std::mem::replace(&mut *lock(&api.archives.objection), objection.clone()) == objection;
        if let Some(objection) = objection.filter(|it| persists && told.as_ref() != Some(it)) {
            warn!("{}", told.insert(objection));
        }
        sleep(PAUSE).await;
    }
    *lock(&api.archives.objection) = None;
}

async fn hear(api: &Api, remote: &Remote, sealed_size: u64) -> Answer<()> {
    let roster = api.archives.roster();
    let advice = "Start its `archive copy`, or name it in `lost_archives` if it is gone for good";
    remote.holding(&roster.params().network).await.map_err(|why| format!("{why}. {advice}"))?;
    let end = async {
        let end = remote.end().await?;
        match end.as_ref().filter(|end| end.tree.size() > sealed_size).map(|end| end.verify(&roster)) {
            Some(Err(_)) => Err("names an end that this node's roster does not prove".to_owned()),
            _ => Ok(end),
        }
    };
    let advice = "It runs, so upgrade it if it is of an earlier release. If it is beyond repair, name it in `lost_archives`";
    // A copier that is started on a bare mount point makes a new archive there, which says nothing of the true one.
    let end = end.await.map_err(|why| format!("{why}. {advice}"))?.ok_or(
        "holds nothing. If its disk is not mounted, mount that and restart its `archive copy`. If it is truly empty, name \
         it in `lost_archives`",
    )?;
    if end.tree.size() <= sealed_size {
        return Ok(());
    }
    // A peer may have those entries in its journal. If none has, a node that knows of this seal stops.
    api.bridge.ask(|reply| Request::Handle(Input::Seal(Box::new(end.seal)), reply)).await;
    Err(format!("has {} entries, which no peer shows. Restore the valley from an archive", end.tree.size()))
}
