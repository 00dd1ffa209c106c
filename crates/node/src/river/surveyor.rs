//! The thread that answers for the river. All who are waiting share one survey, and the thread rests for as long as it
//! has worked, so no number of viewers takes more than half a core.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use serde::Serialize;
use tidewatch_proof::Roster;
use tidewatch_store::newest::{Gauge, Sought};
use tidewatch_store::{ReadError, Reader};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::lookout::{Lookout, Setting};
use super::minutes::{Minutes, Statements};
use super::seeker::Seeker;
use super::{gauges, metrics, overview, shift};
use crate::archives::Archives;
use crate::bridge::Bridge;
use crate::panics::contained;
use crate::{Clock, Node, heap};

/// Further requests are refused as busy.
const WAITING_MAX: usize = 1024;
/// The same input may cause another.
const AFTER_A_PANIC: Duration = Duration::from_secs(5);
/// The least time from one survey to the next.
const SURVEY_EVERY: Duration = Duration::from_millis(100);
/// Between requests it follows the log this often, while its new entries are still in memory.
const FOLLOW_EVERY: Duration = Duration::from_secs(1);
/// For so long, answers wait for the search to make sure of every gauge's values. The page says that it is reading back, so
/// it need not wait.
const SEARCH_PATIENCE: Duration = Duration::from_secs(8);
const PAGE_PATIENCE: Duration = Duration::from_secs(1);

/// What a request asks for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Form {
    Readings,
    Survey(View),
}

/// The documents that are made of a survey.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum View {
    List { overdue: bool },
    Overview,
    Shift { as_csv: bool },
    Metrics { is_current: bool },
}

/// The way to the thread, which the first request starts.
pub(crate) struct Surveyor {
    sources: Sources,
    requests: OnceLock<SyncSender<Request>>,
}

#[derive(Clone)]
struct Sources {
    log: Reader,
    archives: Arc<Archives>,
    clock: Clock,
    bridge: Arc<Bridge>,
    setting: Setting,
    /// Given before any request is served.
    statements: OnceLock<Statements>,
}

struct Request {
    form: Form,
    reply: oneshot::Sender<Document>,
}

type Document = Result<Arc<String>, ReadError>;

/// What the thread keeps.
struct Shift {
    sources: Sources,
    lookout: Lookout,
    seeker: Seeker,
    /// The requests that wait for the search.
    waiting: Vec<Request>,
    /// Since when the search for the gauges' values has been under way.
    seeking_since: Option<Instant>,
}

impl Surveyor {
    pub(crate) fn new(node: &Node, log: Reader, archives: Arc<Archives>) -> Self {
        let (clock, bridge, setting) = (node.clock.clone(), node.bridge.clone(), Setting::of(&node.config));
        Self {
            sources: Sources { log, archives, clock, bridge, setting, statements: OnceLock::new() },
            requests: OnceLock::new(),
        }
    }

    /// Starts the thread at once if the rules were at work before, so that they miss nothing which the node later drops.
    pub(crate) fn resume(&self, runtime: &Handle, statements: Statements) {
        self.sources.statements.get_or_init(|| statements);
        if self.sources.setting.is_resumed() {
            self.requests.get_or_init(|| self.start(runtime.clone()));
        }
    }

    /// A document from a survey that begins after this call, unless too many are waiting.
    pub(crate) async fn ask(&self, form: Form) -> Option<Document> {
        let (reply, answer) = oneshot::channel();
        let requests = self.requests.get_or_init(|| heap::uncharged(|| self.start(Handle::current())));
        requests.try_send(Request { form, reply }).ok()?;
        answer.await.ok()
    }

    fn start(&self, runtime: Handle) -> SyncSender<Request> {
        let ((requests, queue), sources) = (mpsc::sync_channel(WAITING_MAX), self.sources.clone());
        let shift =
            move || heap::beside_the_limit(|| Shift::new(sources.clone(), runtime.clone()).work(&queue));
        // The rules are officers' input. After a panic the waiting requests fail, and all is worked out anew.
        let work = move || {
            while contained(&shift).is_none() {
                thread::sleep(AFTER_A_PANIC);
            }
        };
        // If there can be no thread, the queue is closed and requests are refused.
        let _ = thread::Builder::new().name("river".into()).spawn(work);
        requests
    }
}

impl Shift {
    fn new(sources: Sources, runtime: Handle) -> Self {
        let statements = sources.statements.get().expect("the node has resumed its surveyor").clone();
        let minutes = Minutes::new(runtime.clone(), statements);
        let lookout = Lookout::new(sources.setting.clone(), sources.log.clone(), minutes);
        let seeker = Seeker::new(&sources.log, sources.archives.clone(), runtime);
        Self { sources, lookout, seeker, waiting: Vec::new(), seeking_since: None }
    }

    fn work(mut self, queue: &Receiver<Request>) {
        let mut has_more = false;
        loop {
            match queue.recv_timeout(if has_more { Duration::ZERO } else { FOLLOW_EVERY }) {
                Ok(request) => {
                    self.waiting.extend([request].into_iter().chain(queue.try_iter().take(WAITING_MAX)));
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            self.waiting.retain(|request| !request.reply.is_closed());
            self.waiting.truncate(WAITING_MAX);
            if self.waiting.is_empty() && !self.sources.bridge.is_serving() {
                has_more = false;
                continue;
            }
            let began = Instant::now();
            has_more = self.turn() || !self.waiting.is_empty();
            thread::sleep(began.elapsed().max(SURVEY_EVERY));
        }
    }

    /// Follows the log, and answers all who need wait no longer. Tells whether there is more to read.
    fn turn(&mut self) -> bool {
        let Sources { log, clock, bridge, .. } = self.sources.clone();
        // The levels and the rules' answers are of one size of the log.
        self.seeker.newest.follow();
        let (size, roster) = (self.seeker.newest.size(), bridge.place().standing.roster.clone());
        let is_watched = self.waiting.iter().any(|request| request.form.shows_rules());
        let is_behind = (is_watched || self.lookout.is_at_work()) && self.lookout.follow(&roster, size);
        self.list_readings();

        // A clock that is behind must not make old readings look new.
        let logged_ms = log.newest_mark().and_then(|(_, mark)| mark.time.unix_ms());
        let now_ms = clock.wall_ms().max(logged_ms.unwrap_or(0));
        let is_surveyed = self.waiting.iter().any(|request| request.form != Form::Readings);
        let has_found_all =
            (is_surveyed || self.lookout.is_reading_back()) && self.seek_values(&roster, now_ms);
        self.survey(&roster, now_ms, logged_ms);
        is_behind || self.lookout.read_back(has_found_all.then_some(&self.seeker.newest), now_ms)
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

    /// Searches for a moment, and tells whether all has been found. Answers do not wait for a value that is long overdue, since
    /// it takes a gauge's whole history to tell that it has never given one.
    fn seek_values(&mut self, roster: &Roster, now_ms: u64) -> bool {
        let awaited = [Sought::Values, Sought::Due(roster.sensors(), now_ms)];
        let is_seeking = awaited.into_iter().any(|sought| self.seeker.seek(sought) == Ok(false));
        self.seeking_since = is_seeking.then(|| self.seeking_since.unwrap_or_else(Instant::now));
        !is_seeking && self.seeker.seek(Sought::Kinds(roster.sensors(), &self.lookout.kinds())) == Ok(true)
    }

    fn survey(&mut self, roster: &Roster, now_ms: u64, logged_ms: Option<u64>) {
        let newest = &self.seeker.newest;
        let sought_for = self.seeking_since.map_or(Duration::MAX, |since| since.elapsed());
        let due = self.waiting.extract_if(.., |request| match request.form {
            Form::Readings => false,
            Form::Survey(View::Overview | View::Shift { .. }) => sought_for > PAGE_PATIENCE,
            Form::Survey(_) => sought_for > SEARCH_PATIENCE,
        });
        let survey = gauges::Survey { newest, roster, time_ms: now_ms };
        let write = |view| match view {
            View::List { overdue } => json(&survey.list(overdue)),
            View::Overview => {
                let is_seeking =
                    self.seeking_since.is_some() || !newest.gauges().iter().all(Gauge::is_settled);
                json(&overview::of(survey, logged_ms.unwrap_or(now_ms), &self.lookout, is_seeking))
            }
            View::Shift { as_csv } => {
                let shift = shift::Shift::of(&self.lookout.alerts, &self.lookout.minutes, now_ms);
                if as_csv { shift.to_csv(roster) } else { json(&shift.for_the_page()) }
            }
            View::Metrics { is_current } => metrics::of(survey, &self.lookout, is_current),
        };
        let mut documents = BTreeMap::<_, Arc<String>>::new();
        for request in due {
            let Form::Survey(view) = request.form else { continue };
            request.answer(Ok(documents.entry(view).or_insert_with(|| write(view).into()).clone()));
        }
    }
}

impl Form {
    fn shows_rules(self) -> bool {
        matches!(self, Self::Survey(View::Overview | View::Shift { .. } | View::Metrics { .. }))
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
