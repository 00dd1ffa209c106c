//! Alerts, posted to an HTTP receiver at least once each.
//!
//! Each waits as a file beside the bookmark until the receiver has answered 2xx, and the bookmark passes it only once that
//! file is synced. So nothing else ever waits for the receiver, and a restart needs no node to send what is owed.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{fs, io};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST, USER_AGENT};
use hyper::{Request, StatusCode};
use hyper_util::rt::TokioIo;
use percent_encoding::percent_decode_str;
use serde_json::{Value, json};
use tidewatch_disk::durable;
use tidewatch_net::{Dialer, Target, is_local};
use tidewatch_proof::Roster;
use tokio::time::{Instant, sleep, timeout};
use url::{Position, Url};

use super::refused::Subject;
use super::trouble::Trouble;
use super::trouble::with_cause;
use super::{FollowError, Notify};
use crate::blocking::blocking;
use crate::cap::{Draft, Message};
use crate::export::{gauge_name, timestamp};

const CONNECT_WAIT_MAX: Duration = Duration::from_secs(5);
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(30);
/// The pause after a failure doubles from the first to the last.
const PAUSES: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(8));
/// How often an alert is tried whose body the receiver has refused. Later ones pass it meanwhile.
const REFUSED_PAUSE: Duration = Duration::from_secs(120);
/// So many alerts wait in memory while the disk refuses them, and so many delivered ones are remembered.
const IN_MEMORY_MAX: usize = 1_024;

/// A receiver's URL. Its login, path and query may each be a secret, so no message has any of them.
pub struct Webhook {
    target: Target,
    authority: String,
    path: hyper::Uri,
    login: Option<String>,
}

/// The alerts that a receiver is owed.
pub(super) struct Courier {
    to: Webhook,
    folder: PathBuf,
    queue: Mutex<Queue>,
    arrival: tokio::sync::Notify,
    /// Held while a file is written or removed, so that the folder stays as the queue has it.
    filing: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Queue {
    /// By the numbers that their files' names begin with.
    waiting: BTreeMap<u64, Parcel>,
    /// The identifiers of the last that were taken. One whose file could not be written is offered again.
    delivered: VecDeque<String>,
}

#[derive(Clone)]
struct Parcel {
    identifier: String,
    /// Its rule and gauge, as its body has them.
    about: Option<[Value; 2]>,
    /// Its body, until its file has that.
    unfiled: Option<Bytes>,
    refused_at: Option<Instant>,
}

enum Failure {
    /// The receiver objects to this one alert.
    Refused(String),
    Failed(String),
}

impl FromStr for Webhook {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let malformed = "write it as http[s]://[user:password@]host[:port]/path";
        let url =
            Url::parse(text).ok().filter(|it| ["http", "https"].contains(&it.scheme())).ok_or(malformed)?;
        let (host, port) = url.host_str().zip(url.port_or_known_default()).ok_or(malformed)?;
        let is_tls = url.scheme() == "https";
        let login = (!url.username().is_empty() || url.password().is_some()).then(|| {
            let pair = format!("{}:{}", url.username(), url.password().unwrap_or_default());
            format!("Basic {}", STANDARD.encode(Vec::from_iter(percent_decode_str(&pair))))
        });
        if login.is_some() && !is_tls && !is_local(host) {
            return Err("its password would cross the network in the clear, so use https://");
        }
        Ok(Self {
            target: Target { host: host.into(), port, likely_ip: None, is_tls, patience: CONNECT_WAIT_MAX },
            authority: url[Position::BeforeHost..Position::AfterPort].into(),
            path: url[Position::BeforePath..Position::AfterQuery].parse().or(Err(malformed))?,
            login,
        })
    }
}

impl Webhook {
    /// A redirection is a failure, since the alert and the login are for this URL alone.
    async fn post(&self, identifier: &str, body: Bytes) -> Result<(), Failure> {
        let mut request = Request::post(&self.path)
            .header(HOST, &self.authority)
            .header(USER_AGENT, "tidewatch")
            .header(CONTENT_TYPE, "application/json")
            .header("idempotency-key", identifier);
        if let Some(login) = &self.login {
            request = request.header(AUTHORIZATION, login);
        }
        let request = request.body(Full::new(body)).map_err(|why| Failure::Refused(why.to_string()))?;
        let status = match timeout(ANSWER_WAIT_MAX, self.exchange(request)).await {
            Ok(outcome) => outcome.map_err(|why| Failure::Failed(with_cause(&why)))?,
            Err(_) => return Err(Failure::Failed("it does not answer".into())),
        };
        match status.as_u16() {
            200..300 => Ok(()),
            400 | 409 | 413 | 422 => Err(Failure::Refused(format!("it answers {status}"))),
            _ => Err(Failure::Failed(format!("it answers {status}"))),
        }
    }

    async fn exchange(&self, request: Request<Full<Bytes>>) -> io::Result<StatusCode> {
        let stream = TokioIo::new(Dialer::installed().connect(&self.target).await?);
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(stream).await.map_err(io::Error::other)?;
        // An end of the connection shows in the response.
        let connection = async {
            connection.await.ok();
            std::future::pending().await
        };
        let response =
            tokio::select! { it = sender.send_request(request) => it, never = connection => never };
        Ok(response.map_err(io::Error::other)?.status())
    }
}

impl Courier {
    /// With what earlier runs of this bookmark have left.
    pub(super) fn open((to, bookmark): (Webhook, &Path)) -> Result<Self, FollowError> {
        let (folder, mut queue) = (bookmark.with_added_extension("webhook"), Queue::default());
        let files = make(&folder).and_then(|()| fs::read_dir(&folder)?.collect::<io::Result<Vec<_>>>());
        for file in files.map_err(FollowError::file(&folder))? {
            let name = file.file_name().to_string_lossy().into_owned();
            let parts = name.strip_suffix(".json").and_then(|it| it.split_once('-'));
            if let Some((Ok(number), identifier)) = parts.map(|(number, rest)| (number.parse(), rest.into()))
            {
                let about = fs::read(file.path()).ok().and_then(|body| about(&body));
                queue.waiting.insert(number, Parcel { identifier, about, unfiled: None, refused_at: None });
            }
        }
        Ok(Self { to, folder, queue: queue.into(), arrival: Default::default(), filing: Default::default() })
    }

    /// Takes on an alert, which has a `draft` unless it is not saved. After an error the alert is still posted, but would
    /// not outlast a restart, so it must be offered again.
    pub(super) async fn take(
        &self,
        roster: &Roster,
        subject: &Subject,
        message: &Message,
        draft: Option<&Draft>,
    ) -> Result<(), FollowError> {
        let _filing = self.filing.lock().await;
        let identifier = message.identifier.clone();
        let Some(number) = self.queue().place_for(&identifier) else { return Ok(()) };
        let (body, path) = (body(roster, subject, message, draft), self.file(number, &identifier));
        let (folder, bytes) = (self.folder.clone(), body.clone());
        let write = move || {
            make(&folder).and_then(|()| durable::replace(&path, &bytes)).map_err(FollowError::file(&folder))
        };
        let filed = blocking(write).await;
        let mut queue = self.queue();
        if filed.is_ok() || queue.waiting.values().filter(|it| it.unfiled.is_some()).count() < IN_MEMORY_MAX {
            let (about, unfiled) = (about(&body), filed.is_err().then_some(body));
            queue.waiting.insert(number, Parcel { identifier, about, unfiled, refused_at: None });
            queue.earlier(number).for_each(|(_, it)| it.refused_at = None);
            self.arrival.notify_one();
        }
        filed
    }

    /// Posts them in their order, for ever.
    pub(super) async fn run(&self, notify: &Notify) {
        let (mut trouble, mut pause, receiver) = (Trouble::default(), PAUSES.0, &self.to.authority);
        loop {
            let Some((number, parcel)) = self.queue().next() else {
                timeout(PAUSES.1, self.arrival.notified()).await.ok();
                continue;
            };
            match self.deliver(number, &parcel, notify).await {
                Ok(()) => {
                    pause = PAUSES.0;
                    if trouble.end() {
                        notify(format!("the webhook at {receiver} takes alerts again"));
                    }
                }
                Err(Failure::Refused(why)) => {
                    self.queue().waiting.entry(number).and_modify(|it| it.refused_at = Some(Instant::now()));
                    if parcel.refused_at.is_none() {
                        let file = self.file(number, &parcel.identifier);
                        notify(format!("{} waits for the webhook at {receiver}: {why}", file.display()));
                    }
                }
                Err(Failure::Failed(why)) => {
                    trouble.tell(notify, format!("alerts wait for the webhook at {receiver}: {why}"));
                    sleep(pause).await;
                    pause = PAUSES.1.min(2 * pause);
                }
            }
        }
    }

    async fn deliver(&self, number: u64, parcel: &Parcel, notify: &Notify) -> Result<(), Failure> {
        let (path, unfiled) = (self.file(number, &parcel.identifier), parcel.unfiled.clone());
        let file = path.clone();
        match blocking(move || unfiled.map_or_else(|| fs::read(file).map(Bytes::from), Ok)).await {
            Ok(body) => {
                self.to.post(&parcel.identifier, body).await?;
                self.set_aside_before(number, notify).await;
            }
            // The operator has withdrawn it.
            Err(why) if why.kind() == io::ErrorKind::NotFound => {}
            Err(why) => return Err(Failure::Refused(why.to_string())),
        }
        let _filing = self.filing.lock().await;
        // A file that stays is only sent again by the next run.
        blocking(move || fs::remove_file(path)).await.ok();
        self.queue().finish(number);
        Ok(())
    }

    /// Gives up the refused alerts that this one has passed. The receiver would take the last to arrive for the present.
    async fn set_aside_before(&self, number: u64, notify: &Notify) {
        let _filing = self.filing.lock().await;
        let passed =
            Vec::from_iter(self.queue().earlier(number).map(|(at, it)| (*at, it.identifier.clone())));
        for (number, identifier) in passed {
            let path = self.file(number, &identifier);
            blocking(move || fs::rename(&path, path.with_added_extension("passed"))).await.ok();
            self.queue().finish(number);
            notify(format!(
                "{identifier} is posted no more, since the webhook refused it and took a later one"
            ));
        }
    }

    fn file(&self, number: u64, identifier: &str) -> PathBuf {
        self.folder.join(format!("{number:08}-{identifier}.json"))
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Queue {
    /// The number under which this alert is to be filed, unless it is filed or delivered already.
    fn place_for(&self, identifier: &str) -> Option<u64> {
        match self.waiting.iter().find(|(_, it)| it.identifier == identifier) {
            Some((number, parcel)) => parcel.unfiled.is_some().then_some(*number),
            None if self.delivered.iter().any(|it| it == identifier) => None,
            None => Some(self.waiting.last_key_value().map_or(0, |(last, _)| last.saturating_add(1))),
        }
    }

    /// Those that wait before this one, and are of its rule and gauge.
    fn earlier(&mut self, number: u64) -> impl Iterator<Item = (&u64, &mut Parcel)> {
        let about = self.waiting.get(&number).and_then(|it| it.about.clone());
        self.waiting.range_mut(..number).filter(move |(_, it)| about.is_some() && it.about == about)
    }

    fn next(&self) -> Option<(u64, Parcel)> {
        let is_due = |it: &Parcel| it.refused_at.is_none_or(|at| at.elapsed() >= REFUSED_PAUSE);
        self.waiting.iter().find(|(_, it)| is_due(it)).map(|(number, it)| (*number, it.clone()))
    }

    fn finish(&mut self, number: u64) {
        self.delivered.extend(self.waiting.remove(&number).map(|it| it.identifier));
        self.delivered.drain(..self.delivered.len().saturating_sub(IN_MEMORY_MAX));
    }
}

/// Makes the folder, so that it outlasts a power cut, unless it is there.
fn make(folder: &Path) -> io::Result<()> {
    if !folder.is_dir() {
        fs::create_dir(folder)?;
        fs::File::open(folder.join(".."))?.sync_all()?;
    }
    Ok(())
}

fn about(body: &[u8]) -> Option<[Value; 2]> {
    let body: Value = serde_json::from_slice(body).ok()?;
    Some(["rule", "gauge"].map(|field| body[field].clone()))
}

fn body(roster: &Roster, (rule, gauge): &Subject, message: &Message, draft: Option<&Draft>) -> Bytes {
    let body = json!({
        "identifier": message.identifier,
        "event": if draft.is_none_or(|it| it.clears.is_empty()) { "alert" } else { "all-clear" },
        "rule": rule,
        "gauge": gauge.map(|it| gauge_name(roster, it)),
        "saved": draft.is_some(),
        "index": draft.map(|it| it.at.index),
        "time": draft.map(|it| timestamp(it.at.time_ms)),
        "text": message.summary,
        "cap": message.xml,
    });
    body.to_string().into()
}

#[test]
fn a_login_is_decoded_and_never_crosses_a_network_in_the_clear() {
    let hook: Webhook = "https://duty:p%40ss@[::1]:8443/a b?key=1#part".parse().unwrap();
    assert_eq!((&*hook.authority, hook.path.to_string()), ("[::1]:8443", "/a%20b?key=1".into()));
    assert_eq!(hook.login.unwrap(), format!("Basic {}", STANDARD.encode("duty:p@ss")));
    for refused in ["http://duty:pass@pager.test/", "pager.test/hook", "ftp://pager.test/", "https://"] {
        assert!(refused.parse::<Webhook>().is_err(), "{refused}");
    }
}
