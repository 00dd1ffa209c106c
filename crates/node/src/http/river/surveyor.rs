//! The thread that answers for the river. All who are waiting share one survey, and the thread rests for as long as it
//! has worked, so no number of viewers takes more than half a core.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use serde::Serialize;
use tidewatch_client::api::Gauges;
use tidewatch_proof::Roster;
use tidewatch_store::newest::{Gauge, Sought};
use tidewatch_store::{ReadError, Reader};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::rules::Lookout;
use super::seeker::Seeker;
use super::{gauges, metrics, overview};
use crate::http::archives::Archives;
use crate::{Clock, Node, heap};

/// Further requests are refused as busy.
const WAITING_MAX: usize = 1024;
/// The least time from one survey to the next.
const SURVEY_EVERY: Duration = Duration::from_millis(100);
/// Between requests the rules follow the log this often, while its new entries are still in memory.
const FOLLOW_EVERY: Duration = Duration::from_secs(1);
/// With no request for this long, it forgets all and sleeps. A browser wakes a hidden tab once a minute.
const FORGET_AFTER: Duration = Duration::from_secs(300);
/// For so long, answers wait for the search to make sure of every gauge's values. The page says that it is reading back, so
/// it need not wait.
const SEARCH_PATIENCE: Duration = Duration::from_secs(8);
const PAGE_PATIENCE: Duration = Duration::from_secs(1);

/// What a request asks for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Form {
    Readings,
    Survey(View),
}

/// The documents that are made of a survey.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum View {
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
    archives: Arc<Archives>,
    clock: Clock,
    rules: Option<PathBuf>,
    memory_bytes: usize,
}

struct Request {
    roster: Arc<Roster>,
    form: Form,
    reply: oneshot::Sender<Document>,
}

type Document = Result<Arc<str>, ReadError>;

/// What is kept for as long as requests keep coming.
struct Shift<'a> {
    sources: &'a Sources,
    roster: Arc<Roster>,
    seeker: Seeker,
    lookout: Lookout,
    /// The requests that wait for the search.
    waiting: Vec<Request>,
    /// Since when the search for the gauges' values has been under way.
    seeking_since: Option<Instant>,
}

impl Surveyor {
    pub(in crate::http) fn new(node: &Node, log: Reader, archives: Arc<Archives>) -> Self {
        let sources = Sources {
            log,
            archives,
            clock: node.clock.clone(),
            rules: node.config.rules.clone(),
            memory_bytes: node.config.limits.memory_bytes(),
        };
        Self { sources, requests: OnceLock::new() }
    }

    /// A document from a survey that begins after this call, unless too many are waiting.
    pub(super) async fn ask(&self, roster: Arc<Roster>, form: Form) -> Option<Document> {
        let (reply, answer) = oneshot::channel();
        let requests = self.requests.get_or_init(|| heap::uncharged(|| self.start()));
        requests.try_send(Request { roster, form, reply }).ok()?;
        answer.await.ok()
    }

    fn start(&self) -> SyncSender<Request> {
        let ((requests, queue), sources) = (mpsc::sync_channel(WAITING_MAX), self.sources.clone());
        let runtime = Handle::current();
        // If there can be no thread, the queue is closed and requests are refused.
        let _ = thread::Builder::new().name("river".into()).spawn(move || {
            for first in &queue {
                heap::beside_the_limit(|| Shift::work(&sources, &runtime, first, &queue));
                heap::Trimmer::new().trim();
            }
        });
        requests
    }
}

impl<'a> Shift<'a> {
    fn work(sources: &'a Sources, runtime: &Handle, first: Request, queue: &Receiver<Request>) {
        let mut shift = Self {
            sources,
            roster: first.roster.clone(),
            seeker: Seeker::new(&sources.log, sources.archives.clone(), runtime.clone()),
            lookout: Lookout::new(sources.rules.clone(), sources.memory_bytes),
            waiting: Vec::new(),
            seeking_since: None,
        };
        let (mut next, mut asked_at) = (Ok(first), Instant::now());
        loop {
            let began = Instant::now();
            match next {
                Ok(request) => {
                    asked_at = began;
                    shift.waiting.extend([request].into_iter().chain(queue.try_iter().take(WAITING_MAX)));
                }
                Err(RecvTimeoutError::Timeout) if asked_at.elapsed() < FORGET_AFTER => {}
                Err(_) => return,
            }
            shift.waiting.retain(|request| !request.reply.is_closed());
            shift.waiting.truncate(WAITING_MAX);
            shift.seeker.newest.follow();
            shift.list_readings();
            shift.survey();
            let has_more = shift.lookout.read_on(&sources.log) || !shift.waiting.is_empty();
            thread::sleep(began.elapsed().max(SURVEY_EVERY));
            next = queue.recv_timeout(if has_more { Duration::ZERO } else { FOLLOW_EVERY });
        }
    }

    /// That list claims to be whole, so it waits for as long as its client does. It goes without what only failed archives have.
    fn list_readings(&mut self) {
        if self.waiting.iter().all(|request| request.form != Form::Readings) {
            return;
        }
        let found = self.seeker.seek(Sought::ReadingOrGap);
        if found != Ok(false) {
            let found = if let Err(ReadError::Archived(_)) = found { Ok(true) } else { found };
            let document = found.map(|_| json(&gauges::readings(&self.seeker.newest)).into());
            let due = self.waiting.extract_if(.., |request| request.form == Form::Readings);
            due.for_each(|request| request.answer(document.clone()));
        }
    }

    fn survey(&mut self) {
        let Sources { log, clock, .. } = self.sources;
        let Some(last) = self.waiting.iter().rfind(|request| request.form != Form::Readings) else { return };
        self.roster = last.roster.clone();
        let is_seeking = self.seek_values();
        self.seeking_since = is_seeking.then(|| self.seeking_since.unwrap_or_else(Instant::now));
        let sought_for = self.seeking_since.map_or(Duration::MAX, |since| since.elapsed());
        let due = Vec::from_iter(self.waiting.extract_if(.., |request| match request.form {
            Form::Readings => false,
            Form::Survey(View::Overview) => sought_for > PAGE_PATIENCE,
            Form::Survey(_) => sought_for > SEARCH_PATIENCE,
        }));
        if due.iter().any(|request| !matches!(request.form, Form::Survey(View::List { .. }))) {
            self.lookout.look(log, &self.seeker.newest, &self.roster);
        }
        // A clock that is behind must not make old readings look new.
        let logged_ms = log.newest_mark().and_then(|(_, mark)| mark.time.unix_ms());
        let now_ms = clock.wall_ms().max(logged_ms.unwrap_or(0));
        let survey = LazyCell::new(|| gauges::survey(&self.seeker.newest, &self.roster, now_ms));
        let mut documents = BTreeMap::<_, Arc<str>>::new();
        for request in due {
            let Form::Survey(view) = request.form else { continue };
            let document = documents.entry(view).or_insert_with(|| self.write(view, &survey).into());
            request.answer(Ok(document.clone()));
        }
    }

    /// Tells whether the search has more to do that answers should wait for. A level that lies behind many other readings is
    /// looked for too, but not waited for: a rain gauge has none, and that takes its whole history to tell.
    fn seek_values(&mut self) -> bool {
        if self.seeker.seek(Sought::Values) == Ok(false) {
            return true;
        }
        _ = self.seeker.seek(Sought::Kinds(&self.lookout.kinds()));
        false
    }

    fn write(&self, view: View, survey: &Gauges) -> String {
        match view {
            View::List { overdue: false } => json(survey),
            View::List { overdue: true } => {
                let gauges = survey.gauges.iter().filter(|gauge| gauge.state.is_overdue()).cloned().collect();
                json(&Gauges { gauges, ..*survey })
            }
            View::Overview => json(&overview::of(
                survey,
                &self.lookout,
                !self.seeker.newest.gauges().iter().all(Gauge::is_settled),
            )),
            View::Metrics { is_current } => metrics::of(survey, &self.lookout, is_current),
        }
    }
}

impl Request {
    fn answer(self, document: Document) {
        // It fails if the client has left meanwhile.
        let _ = self.reply.send(document);
    }
}

fn json(document: &impl Serialize) -> String {
    serde_json::to_string(document).expect("every field has a form in JSON")
}
