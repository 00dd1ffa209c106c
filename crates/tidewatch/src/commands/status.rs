use std::path::PathBuf;

use anyhow::{bail, ensure};
use futures_util::{StreamExt, stream};
use serde_json::json;
use tidewatch_client::api::path;
use tidewatch_client::{Http, HttpError};
use tidewatch_node::{Condition, HTTP_DEFAULT, NodeStatus, WeakPoints};
use tidewatch_proof::{NodeId, Roster, address};

use crate::output::say;

/// Nodes asked at once, well under the usual limit on open files.
const ASKED_AT_ONCE: usize = 256;

/// Show how a node, or a whole valley, is doing. It fails unless every node asked is healthy, and has a sound roster
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The nodes to ask [default: those of the roster, or else the one on this machine, at port 7700]
    #[arg(value_name = "URL", value_parser = parse_url)]
    urls: Vec<String>,
    /// Ask every node of this roster, unless URLs are given
    #[arg(long, value_name = "FILE", env = "TIDEWATCH_ROSTER")]
    roster: Option<PathBuf>,
    /// Print each node's whole status, as a line of JSON
    #[arg(long)]
    json: bool,
}

type Asked = (String, Result<NodeStatus, HttpError>);

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        let roster = self.roster.as_deref().filter(|_| self.urls.is_empty()).map(Roster::load).transpose()?;
        let urls = match &roster {
            Some(roster) => roster.nodes().iter().map(|node| node.http.clone()).collect(),
            None if self.urls.is_empty() => vec![format!("http://{HTTP_DEFAULT}")],
            None => self.urls.clone(),
        };
        let asking = ask(urls, roster.as_ref());
        let asked = tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(asking);

        let lines = match &asked[..] {
            _ if self.json => asked.iter().map(as_json).collect(),
            [(_, Ok(status))] => in_full(status),
            _ => with_names(as_table(&asked), &names(&asked, roster.as_ref())),
        };
        for line in lines {
            // A node's words are not to steer the terminal.
            say(line.replace(char::is_control, " "))?;
        }
        let is_healthy =
            |(_, status): &&Asked| status.as_ref().is_ok_and(|s| s.condition == Condition::Healthy);
        let healthy = asked.iter().filter(is_healthy).count();
        ensure!(healthy == asked.len(), "healthy nodes: {healthy} of {}", asked.len());
        let fault = asked.iter().find_map(|(url, status)| {
            let status = status.as_ref().ok()?;
            Some((url, status.roster_faults.first().or(status.history_faults.first())?))
        });
        fault.map_or(Ok(()), |(url, fault)| bail!("{url}: {}", fault.replace(char::is_control, " ")))
    }
}

fn parse_url(text: &str) -> Result<String, &'static str> {
    let url = if text.contains("://") { text.into() } else { format!("http://{text}") };
    address::check_http(&url).map(|()| url)
}

async fn ask(urls: Vec<String>, roster: Option<&Roster>) -> Vec<Asked> {
    let ask_one = |(url, id): (String, usize)| async move {
        let http = match roster {
            Some(roster) => Http::of([&roster.nodes()[id]]).in_network(roster.params().network),
            None => Http::at([url.clone()]),
        };
        let status = http.get(NodeId(0), path::STATUS).await.and_then(|status: NodeStatus| {
            let node = status.status.node;
            // With a roster, the URLs are its own, in order.
            if let Some(node) = node.filter(|node| roster.is_some() && node.index() != id) {
                return Err(HttpError::Connection(format!(
                    "it is node {node}, where the roster has node {id}. If nodes have left, run `tidewatch roster update`"
                )));
            }
            Ok(status)
        });
        (url, status)
    };
    stream::iter(urls.into_iter().zip(0..)).map(ask_one).buffered(ASKED_AT_ONCE).collect().await
}

fn as_json((url, status): &Asked) -> String {
    match status {
        Ok(status) => json!(status).to_string(),
        Err(error) => json!({ "url": url, "error": error.to_string() }).to_string(),
    }
}

fn in_full(status: &NodeStatus) -> Vec<String> {
    let NodeStatus { protocol, disk, .. } = status;
    let name = status.name.as_ref().map(|name| format!(" ({name})")).unwrap_or_default();
    let mut lines = vec![
        format!("Node {}{name} of {}: {}", seat(status.status.node), status.valley, status.condition.name()),
        status.summary.clone(),
        String::new(),
        format!("log       {} entries, and {} waiting", protocol.log_size, protocol.waiting),
        format!("seal      round {}, {} ms ago", protocol.sealed_round, protocol.seal_age_ms),
        format!("margin    {:+} over the quorum", status.margin),
        format!(
            "authors   {}",
            list(&Vec::from_iter(
                protocol.authors.iter().map(|it| it.map_or("none".into(), |node| node.to_string()))
            ))
        ),
        format!("peers     {:.1} ms away", protocol.round_trip_ms),
        format!("up        {} s, version {}", status.uptime_ms / 1000, status.version),
    ];
    if let peers @ 1.. = status.counts.relayed_peers {
        lines.push(format!("relayed   {peers} of its peers are reached only through other nodes"));
    }
    if let Some(waits) = status.waits {
        lines.push(format!("waits     p50 {} ms, p99 {} ms, of {}", waits.p50_ms, waits.p99_ms, waits.count));
    }
    if disk.damaged_pieces + disk.mended_pieces > 0 {
        lines
            .push(format!("disk      {} pieces damaged, {} mended", disk.damaged_pieces, disk.mended_pieces));
    }
    if !protocol.banned.is_empty() {
        lines.push(format!("banned    nodes {}", list(&protocol.banned)));
    }
    if !protocol.equivocating_sensors.is_empty() {
        lines.push(format!(
            "sensors   {} signed two payloads for one number",
            list(&protocol.equivocating_sensors)
        ));
    }
    lines
}

fn as_table(asked: &[Asked]) -> Vec<String> {
    let width = asked.iter().map(|(url, _)| url.len()).max().unwrap_or(0);
    let header = format!("{:width$}  node  condition          entries  seal age  margin", "url");
    let rows = asked.iter().map(|(url, status)| match status {
        Ok(all @ NodeStatus { status, condition, margin, summary, .. }) => format!(
            "{url:width$}  {:>4}  {:13}  {:>11}  {:>6.1} s  {margin:>+6}{}",
            seat(status.node),
            condition.name(),
            status.log_size,
            status.seal_age_ms as f64 / 1000.0,
            if is_remarkable(all) { format!("  {summary}") } else { String::new() }
        ),
        Err(error @ HttpError::OtherNetwork { .. }) => format!("{url:width$}     -  {error}"),
        Err(error) => format!("{url:width$}     -  no answer: {error}"),
    });
    std::iter::once(header).chain(rows).collect()
}

fn is_remarkable(status: &NodeStatus) -> bool {
    status.condition != Condition::Healthy
        || status.weak_points != WeakPoints::default()
        || status.protocol.shared_queue.is_some()
}

/// The roster also names the nodes that do not answer.
fn names<'a>(asked: &'a [Asked], roster: Option<&'a Roster>) -> Vec<Option<&'a str>> {
    match roster {
        Some(roster) => roster.nodes().iter().map(|node| node.name.as_deref()).collect(),
        None => asked.iter().map(|(_, status)| status.as_ref().ok()?.name.as_deref()).collect(),
    }
}

/// Puts a column of names before a table, unless no node has one.
fn with_names(table: Vec<String>, names: &[Option<&str>]) -> Vec<String> {
    let Some(longest) = names.iter().flatten().map(|name| name.chars().count()).max() else { return table };
    let width = longest.max("name".len());
    let cells = std::iter::once("name").chain(names.iter().map(|name| name.unwrap_or("-")));
    cells.zip(table).map(|(name, line)| format!("{name:width$}  {line}")).collect()
}

fn seat(node: Option<NodeId>) -> String {
    node.map_or("-".into(), |node| node.to_string())
}

fn list(ids: &[impl ToString]) -> String {
    ids.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}
