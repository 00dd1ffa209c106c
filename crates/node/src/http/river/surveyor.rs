//! The thread that answers for the river. All who are waiting share one survey, and the thread rests for as long as it
//! has worked, so no number of viewers takes more than half a core.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use serde::Serialize;
use tidewatch_client::api::Gauges;
use tidewatch_proof::Roster;
use tidewatch_store::Reader;
use tokio::sync::oneshot;

use super::rules::Lookout;
use super::{gauges, metrics, overview};
use crate::http::levels::Search;
use crate::{Clock, heap};

/// Further requests are refused as busy.
const WAITING_MAX: usize = 1024;
/// The least time from one survey to the next.
const SURVEY_EVERY: Duration = Duration::from_millis(100);
/// Between requests the rules follow the log this often, while its new entries are still in memory.
const FOLLOW_EVERY: Duration = Duration::from_secs(1);
/// With no request for this long, it forgets all and sleeps. A browser wakes a hidden tab once a minute.
const FORGET_AFTER: Duration = Duration::from_secs(300);

/// The documents that are made of a survey.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Form {
    List { overdue: bool },
    Overview,
    Metrics { is_current: bool },
}

/// The way to the thread, which the first request starts.
pub(in crate::http) struct Surveyor {
    sources: Sources,
    requests: OnceLock<SyncSender<Request>>,
}

#[derive(Clone)]
struct Sources {
    log: Reader,
    clock: Clock,
    rules: Option<PathBuf>,
}

struct Request {
    roster: Arc<Roster>,
    form: Form,
    reply: oneshot::Sender<Arc<str>>,
}

/// What is kept for as long as requests keep coming.
struct Shift<'a> {
    sources: &'a Sources,
    roster: Arc<Roster>,
    levels: Search,
    lookout: Lookout,
}

impl Surveyor {
    pub(in crate::http) fn new(log: Reader, clock: Clock, rules: Option<PathBuf>) -> Self {
        Self { sources: Sources { log, clock, rules }, requests: OnceLock::new() }
    }

    /// A document from a survey that begins after this call, unless too many are waiting.
    pub(super) async fn ask(&self, roster: Arc<Roster>, form: Form) -> Option<Arc<str>> {
        let (reply, answer) = oneshot::channel();
        let requests = self.requests.get_or_init(|| heap::uncharged(|| self.start()));
        requests.try_send(Request { roster, form, reply }).ok()?;
        answer.await.ok()
    }

    fn start(&self) -> SyncSender<Request> {
        let ((requests, queue), sources) = (mpsc::sync_channel(WAITING_MAX), self.sources.clone());
        // If there can be no thread, the queue is closed and requests are refused.
        let _ = thread::Builder::new().name("river".into()).spawn(move || {
            for first in &queue {
                heap::beside_the_limit(|| Shift::work(&sources, first, &queue));
                heap::Trimmer::new().trim();
            }
        });
        requests
    }
}

impl<'a> Shift<'a> {
    fn work(sources: &'a Sources, first: Request, queue: &Receiver<Request>) {
        let lookout = Lookout::new(sources.rules.clone());
        let mut shift = Self { sources, roster: first.roster.clone(), levels: Search::default(), lookout };
        let (mut next, mut asked_at) = (Ok(first), Instant::now());
        loop {
            let began = Instant::now();
            match next {
                Ok(request) => {
                    asked_at = began;
                    shift.answer([request].into_iter().chain(queue.try_iter().take(WAITING_MAX)).collect());
                }
                Err(RecvTimeoutError::Timeout) if asked_at.elapsed() < FORGET_AFTER => {}
                Err(_) => return,
            }
            let has_more = shift.lookout.read_on(&sources.log);
            thread::sleep(began.elapsed().max(SURVEY_EVERY));
            next = queue.recv_timeout(if has_more { Duration::ZERO } else { FOLLOW_EVERY });
        }
    }

    fn answer(&mut self, requests: Vec<Request>) {
        let Sources { log, clock, .. } = self.sources;
        if let Some(newest) = requests.last() {
            self.roster = newest.roster.clone();
        }
        if requests.iter().any(|request| !matches!(request.form, Form::List { .. })) {
            self.lookout.look(log, &self.roster);
        }
        // A clock that is behind must not make old readings look new.
        let logged_ms = log.newest_mark().and_then(|(_, mark)| mark.time.unix_ms());
        let now_ms = clock.wall_ms().max(logged_ms.unwrap_or(0));
        let survey = gauges::survey(&mut self.levels, log, &self.roster, now_ms);
        let mut documents = BTreeMap::<_, Arc<str>>::new();
        for Request { form, reply, .. } in requests {
            let document = documents.entry(form).or_insert_with(|| self.write(form, &survey).into());
            // It fails if the client has left meanwhile.
            let _ = reply.send(document.clone());
        }
    }

    fn write(&self, form: Form, survey: &Gauges) -> String {
        match form {
            Form::List { overdue: false } => json(survey),
            Form::List { overdue: true } => {
                let gauges = survey.gauges.iter().filter(|gauge| gauge.state.is_overdue()).cloned().collect();
                json(&Gauges { gauges, ..*survey })
            }
            Form::Overview => json(&overview::of(survey, &self.lookout)),
            Form::Metrics { is_current } => metrics::of(survey, &self.lookout, is_current),
        }
    }
}

fn json(document: &impl Serialize) -> String {
    serde_json::to_string(document).expect("every field has a form in JSON")
}
