//! Talking to nodes over HTTP. Nothing here checks what they say, beyond its size and shape.

mod batch;
mod pieces;
mod pool;
mod spacing;
mod tracker;
mod witness;

use std::collections::BTreeMap;
use std::error::Error;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt, TryFutureExt, future};
use hex::FromHex;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::header::{ACCEPT, CACHE_CONTROL, CONTENT_TYPE};
use hyper::{HeaderMap, Method, Response, StatusCode, Uri};
use serde::de::DeserializeOwned;
use tidewatch_net::{Dialer, TlsFault};
use tidewatch_proof::{
    ChangeText, Closing, Entry, FreshProof, Hash, NodeId, NodeRecord, Receipt, Roster, SensorId, StateProof,
    TimeProof, Transition, epoch_of,
};
use tokio::time::timeout;

use self::batch::Batches;
use self::pieces::{Form, Pieces};
use self::pool::Pool;
use self::tracker::{Named, Tracker};
use crate::api::{self, path};
use crate::{Answers, Request, SealCache, Transport, Trouble};

/// The longest that a read may take, and a stream may take to begin.
const READ_TIME_MAX: Duration = Duration::from_secs(10);
/// The largest answer that is read at a path with no limit of its own.
const ANSWER_BYTES_MAX: usize = 16 << 20;
/// The largest page, or line of a stream. A true one is under half of this.
const PAGE_BYTES_MAX: usize = 2 << 20;
/// The largest refusal, or answer with one seal and one proof. Many of these are awaited at once from nodes
/// that may lie, and each is held until it ends.
const PROOF_BYTES_MAX: usize = 32 << 10;
/// The most that each entry adds to a line of a submission's answer, and that the seal does. A gauge may have 128 open.
const OUTCOME_BYTES_MAX: usize = 4 << 10;
/// The most characters of a node's words that an error repeats.
const QUOTED_MAX: usize = 200;

/// The values of a streamed answer, one to a line.
type Values<T> = BoxStream<'static, Result<T, HttpError>>;

/// Connections to a valley's nodes: one to each, made when first needed. Clones share them.
#[derive(Clone)]
pub struct Http {
    places: Arc<[Place]>,
    pools: Arc<Mutex<BTreeMap<Place, Arc<Pool>>>>,
    batches: Arc<Batches>,
    /// The network that answers must be from, if it is known.
    network: Option<Hash>,
    /// The nodes whose last request failed for a reason that a person must mend.
    troubles: Arc<Mutex<BTreeMap<NodeId, Trouble>>>,
    takes_old: bool,
    /// What makes its connections, if not the one that is installed.
    dialer: Option<Dialer>,
    /// What keeps the roster up to date, if the nodes are to be those of the newest.
    tracker: Option<Arc<Tracker>>,
}

/// Where a node is reached.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    url: String,
    /// Where its peers reach it, which is tried when its name cannot be looked up.
    likely_ip: Option<IpAddr>,
    /// Its key in the roster. Without that, it is shown the whole token.
    key: Option<[u8; 32]>,
}

/// Why a node's answer could not be read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum HttpError {
    /// The connection could not be made, or broke.
    #[error("{0}")]
    Connection(String),
    /// The node was reached, and TLS failed.
    #[error(transparent)]
    Tls(TlsFault),
    /// The answer took too long.
    #[error("no answer in time")]
    TimedOut,
    /// The node answered with an error.
    #[error("HTTP {status}: {message}")]
    Status {
        /// The HTTP status.
        status: u16,
        /// The node's explanation.
        message: String,
    },
    /// The node says that it is in another network than the roster's.
    #[error(
        "it holds another roster: `tidewatch roster check` prints the network {} there, and {} here",
        hex::encode(.theirs),
        hex::encode(.ours)
    )]
    OtherNetwork {
        /// The node's.
        theirs: Hash,
        /// The roster's.
        ours: Hash,
    },
    /// The node cannot take part in a change of the roster.
    #[error("it runs an older version of Tidewatch: upgrade the nodes before their clients")]
    OlderVersion,
    /// The answer is not what the API describes.
    #[error("a malformed answer: {0}")]
    Malformed(String),
}

impl Http {
    /// Connects to nothing yet.
    pub fn new(roster: Arc<Roster>) -> Self {
        Self::of(roster.nodes()).in_network(roster.params().network)
    }

    /// For these nodes. Each one's id is its place among them.
    pub fn of<'a>(nodes: impl IntoIterator<Item = &'a NodeRecord>) -> Self {
        Self::with_places(nodes.into_iter().map(Place::of).collect())
    }

    /// The same for nodes known only by their URLs.
    pub fn at(urls: impl IntoIterator<Item = String>) -> Self {
        Self::with_places(urls.into_iter().map(|url| Place { url, likely_ip: None, key: None }).collect())
    }

    fn with_places(places: Arc<[Place]>) -> Self {
        let (pools, batches, troubles) = Default::default();
        Self {
            places,
            pools,
            batches,
            network: None,
            troubles,
            takes_old: false,
            dialer: None,
            tracker: None,
        }
    }

    /// Follows the roster's changes. From then on it talks to the nodes of the newest roster, which `seals` has too.
    pub fn following(self, seals: &Arc<SealCache>) -> Self {
        let shared = self.tracker.clone().filter(|tracker| Arc::ptr_eq(&tracker.seals, seals));
        let tracker = shared.or_else(|| Some(Arc::new(Tracker::new(seals.clone()))));
        Self { tracker, batches: Arc::default(), ..self }
    }

    /// Refuses the answers of nodes that name another network than this.
    pub fn in_network(self, network: Hash) -> Self {
        Self { network: Some(network), batches: Arc::default(), ..self }
    }

    /// Takes answers about the log's end from nodes that may be cut off too, for a caller that allows for that.
    pub fn taking_old_answers(self) -> Self {
        Self { takes_old: true, ..self }
    }

    /// Undoes that, so that a node which is a moment behind waits for the size that it is asked about.
    pub(crate) fn waiting_for_laggards(self) -> Self {
        Self { takes_old: false, ..self }
    }

    /// Makes its connections by [`Dialer::anonymous`].
    pub(crate) fn anonymous(self) -> Self {
        self.dialing_by(Dialer::anonymous())
    }

    /// Makes its connections by this dialer.
    pub fn dialing_by(self, dialer: Dialer) -> Self {
        Self { dialer: Some(dialer), pools: Arc::default(), ..self }
    }

    /// The node's status.
    pub async fn status(&self, node: NodeId) -> Result<api::Status, HttpError> {
        self.get(node, path::STATUS).await
    }

    /// Where the node stands among the rosters.
    pub async fn roster_status(&self, node: NodeId) -> Result<api::RosterStatus, HttpError> {
        self.get_proof(node, path::ROSTER).await
    }

    /// What ended an epoch. The caller limits the time, since a change may be large and the link thin.
    pub fn transition(
        &self,
        node: NodeId,
        epoch: u32,
    ) -> future::BoxFuture<'_, Result<Transition, HttpError>> {
        Box::pin(async move {
            let path = path::CHANGE.replace("{epoch}", &epoch.to_string());
            let (_, body) = self.call(Method::GET, node, &path, "application/json", Bytes::new()).await?;
            decode(&collect(body, 2 * ChangeText::BYTES_MAX + PROOF_BYTES_MAX).await?)
        })
    }

    /// The same without the change itself.
    pub async fn closing(&self, node: NodeId, epoch: u32) -> Result<Closing, HttpError> {
        self.get_proof(node, &path::CLOSING.replace("{epoch}", &epoch.to_string())).await
    }

    /// At most `limit` entries, starting at index `from`.
    pub async fn page(&self, node: NodeId, from: u64, limit: u32) -> Result<api::Page, HttpError> {
        Ok(self.page_with_headers(node, from, limit).await?.1)
    }

    /// The same, with the headers of the answer.
    pub async fn page_with_headers(
        &self,
        node: NodeId,
        from: u64,
        limit: u32,
    ) -> Result<(HeaderMap, api::Page), HttpError> {
        let path = format!("{}?from={from}&limit={limit}", path::LOG);
        let (headers, body) = self.read(node, &path, Form::binary(PAGE_BYTES_MAX)).await?;
        let length_bytes = if is_binary(&headers) { size_of::<u32>() } else { 0 };
        let page = page_decoder()(body.get(length_bytes..).unwrap_or_default(), is_binary(&headers))?;
        Ok((headers, page))
    }

    /// The receipt of the entry at `index`.
    pub async fn receipt(&self, node: NodeId, index: u64) -> Result<Receipt, HttpError> {
        self.get_proof(node, &path::RECEIPT.replace("{index}", &index.to_string())).await
    }

    /// The proof of when the entry at `index` was logged.
    pub async fn time_proof(&self, node: NodeId, index: u64) -> Result<TimeProof, HttpError> {
        self.get_proof(node, &path::TIME.replace("{index}", &index.to_string())).await
    }

    /// The receipt of the node's newest mark.
    pub async fn newest_mark(&self, node: NodeId) -> Result<Receipt, HttpError> {
        self.get_proof(node, path::NEWEST_MARK).await
    }

    /// A sensor's state under the node's newest seal.
    pub async fn state_proof(&self, node: NodeId, sensor: SensorId) -> Result<StateProof, HttpError> {
        self.get_proof(node, &path::STATE.replace("{sensor}", &sensor.0.to_string())).await
    }

    /// A sensor's last number.
    pub async fn sensor(&self, node: NodeId, sensor: SensorId) -> Result<api::SensorLast, HttpError> {
        self.get_proof(node, &path::SENSOR.replace("{sensor}", &sensor.0.to_string())).await
    }

    /// The same, with the proofs that it was the last when `nonce` was drawn.
    pub async fn proved_sensor(
        &self,
        node: NodeId,
        sensor: SensorId,
        nonce: &Hash,
    ) -> Result<api::SensorLast, HttpError> {
        let path = path::SENSOR.replace("{sensor}", &sensor.0.to_string());
        self.get_proof(node, &format!("{path}?nonce={}", hex::encode(nonce))).await
    }

    /// The proof that the log at size `from` is a prefix of the log at size `to`.
    pub async fn consistency(&self, node: NodeId, from: u64, to: u64) -> Result<api::Consistency, HttpError> {
        self.get_proof(node, &format!("{}?from={from}&to={to}", path::CONSISTENCY)).await
    }

    /// The same up to the node's newest seal.
    pub async fn consistency_from(&self, node: NodeId, from: u64) -> Result<api::Consistency, HttpError> {
        self.get_proof(node, &format!("{}?from={from}", path::CONSISTENCY)).await
    }

    /// Has the node get a nonce sealed.
    pub async fn prove(&self, node: NodeId, nonce: &Hash) -> Result<FreshProof, HttpError> {
        let path = path::NONCE.replace("{nonce}", &hex::encode(nonce));
        self.get_binary(node, &path, PROOF_BYTES_MAX).await
    }

    /// Some of a sensor's entries, at a path with its query.
    pub async fn entries(&self, node: NodeId, path: &str) -> Result<api::SensorEntries, HttpError> {
        self.get_binary(node, path, PAGE_BYTES_MAX).await
    }

    /// It asks for Borsh, and takes JSON too.
    async fn get_binary<T>(&self, node: NodeId, path: &str, bytes_max: usize) -> Result<T, HttpError>
    where
        T: DeserializeOwned + borsh::BorshDeserialize,
    {
        let (headers, body) = self.read(node, path, Form::binary(bytes_max)).await?;
        if is_binary(&headers) { decode_binary(&body) } else { decode(&body) }
    }

    /// The next update for a light follower.
    pub async fn update(&self, node: NodeId, query: &api::UpdateQuery) -> Result<api::Updated, HttpError> {
        let bytes_max = match (query.nonce, query.from) {
            (Some(_), None) => PROOF_BYTES_MAX,
            (None, Some(_)) => ANSWER_BYTES_MAX,
            _ => PAGE_BYTES_MAX,
        };
        let (place, path) = (self.place(node)?, format!("{}?{}", path::UPDATES, query.to_url_query()));
        let answer: api::Updated = decode_binary(&self.read(node, &path, Form::binary(bytes_max)).await?.1)?;
        self.catch_up(&place, answer.epoch(), None).await;
        Ok(answer)
    }

    /// The log from index `from`, or from its present end, for as long as the node sends it.
    pub fn follow(&self, node: NodeId, from: Option<u64>) -> Values<api::Page> {
        self.follow_with_headers(node, from).map_ok(|(_, pages)| pages).try_flatten_stream().boxed()
    }

    /// The same, with the headers of the answer.
    pub fn follow_with_headers(
        &self,
        node: NodeId,
        from: Option<u64>,
    ) -> impl Future<Output = Result<(HeaderMap, Values<api::Page>), HttpError>> + use<> {
        let query = from.map(|from| format!("?from={from}")).unwrap_or_default();
        let path = format!("{}{query}", path::FOLLOW);
        self.clone().values(
            Method::GET,
            node,
            path,
            Bytes::new(),
            Form::binary(PAGE_BYTES_MAX),
            page_decoder(),
        )
    }

    /// The JSON at any path of a node.
    pub async fn get<T: DeserializeOwned>(&self, node: NodeId, path: &str) -> Result<T, HttpError> {
        decode(&self.get_bytes(node, path).await?)
    }

    /// Posts JSON to any path of a node, for a short answer. The caller limits the time, which depends on the body.
    pub async fn post<T: DeserializeOwned>(
        &self,
        node: NodeId,
        path: &str,
        body: Bytes,
    ) -> Result<T, HttpError> {
        let (_, answer) = self.call(Method::POST, node, path, "application/json", body).await?;
        decode(&collect(answer, PROOF_BYTES_MAX).await?)
    }

    /// Whatever is at any path of a node.
    pub async fn get_bytes(&self, node: NodeId, path: &str) -> Result<Bytes, HttpError> {
        self.get_at_most(node, path, ANSWER_BYTES_MAX).await
    }

    /// The same, unless it is longer than this.
    pub async fn get_at_most(&self, node: NodeId, path: &str, bytes_max: usize) -> Result<Bytes, HttpError> {
        Ok(self.read(node, path, Form::json(bytes_max)).await?.1)
    }

    pub(crate) async fn get_proof<T: DeserializeOwned>(
        &self,
        node: NodeId,
        path: &str,
    ) -> Result<T, HttpError> {
        decode(&self.read(node, path, Form::json(PROOF_BYTES_MAX)).await?.1)
    }

    async fn read(
        &self,
        node: NodeId,
        path: &str,
        Form { media, bytes_max }: Form,
    ) -> Result<(HeaderMap, Bytes), HttpError> {
        let read = async {
            let (headers, body) = self.call(Method::GET, node, path, media, Bytes::new()).await?;
            Ok((headers, collect(body, bytes_max).await?))
        };
        timeout(READ_TIME_MAX, read).await.map_err(|_| HttpError::TimedOut)?
    }

    /// Hands in entries: as JSON if they are one run of one sensor, and else as bytes.
    fn post_entries(
        &self,
        to: NodeId,
        entries: Vec<Entry>,
        wait: Duration,
        age: Option<Duration>,
    ) -> Answers {
        let age = age.map(|age| format!("&age_ms={}", age.as_millis())).unwrap_or_default();
        let path = format!("{}?wait_ms={}{age}", path::SUBMIT, wait.as_millis());
        let (http, bytes_max) = (self.clone(), (entries.len() + 1) * OUTCOME_BYTES_MAX);
        let is_run = entries.len() <= api::RUN_ENTRIES_MAX
            && entries.iter().all(|it| it.sensor() == entries[0].sensor());
        let answer = if is_run {
            let body = serde_json::to_vec(&api::Submission { entries }).unwrap_or_default();
            http.values(Method::POST, to, path, body.into(), Form::lines(bytes_max), |line, _| decode(line))
                .boxed()
        } else {
            let body = Vec::from_iter(entries.iter().map(Entry::bytes)).concat();
            let mut frames = api::Frames::new(entries);
            let decode =
                move |frame: &[u8], _| frames.decode(frame).ok_or(HttpError::Malformed("a bad frame".into()));
            http.values(Method::POST, to, path, body.into(), Form::binary(bytes_max), decode).boxed()
        };
        let lines = answer.map_ok(|(_, lines)| lines).try_flatten_stream();
        lines.scan((), |(), line| future::ready(line.ok())).boxed()
    }

    async fn values<T: Line>(
        self,
        method: Method,
        node: NodeId,
        path: String,
        body: Bytes,
        form: Form,
        decode: impl FnMut(&[u8], bool) -> Result<T, HttpError> + Send + 'static,
    ) -> Result<(HeaderMap, Values<T>), HttpError> {
        let place = self.place(node)?;
        let call = self.call(method, node, &path, form.media, body);
        let (headers, body) = timeout(READ_TIME_MAX, call).await.map_err(|_| HttpError::TimedOut)??;
        let is_binary = is_binary(&headers);
        let values = stream::try_unfold(
            (Pieces::new(body, is_binary, form.bytes_max), decode),
            move |(mut pieces, mut decode)| async move {
                let Some(piece) = pieces.next().await? else { return Ok(None) };
                Ok(Some((decode(&piece, is_binary)?, (pieces, decode))))
            },
        );
        let source = Arc::new((self, place));
        let values = futures_util::TryStreamExt::and_then(values, move |value: T| {
            let source = source.clone();
            async move {
                source.0.catch_up(&source.1, value.epoch(), None).await;
                Ok(value)
            }
        });
        Ok((headers, values.boxed()))
    }

    /// A node that has a new key takes no token's form for its old one, so a refusal has the client look for changes.
    async fn call(
        &self,
        method: Method,
        node: NodeId,
        path: &str,
        accept: &str,
        body: Bytes,
    ) -> Result<(HeaderMap, Incoming), HttpError> {
        let place = self.place(node)?;
        let answer = self.call_once(method.clone(), node, path, accept, body.clone()).await;
        if self.tracker.is_none() || !matches!(answer, Err(HttpError::Status { status: 401, .. })) {
            return answer;
        }
        Box::pin(async {
            // This needs no token, and its answer names the epoch.
            _ = self.call_once(Method::GET, node, path::ROSTER, "application/json", Bytes::new()).await;
            if self.place(node)? == place {
                answer
            } else {
                self.call_once(method, node, path, accept, body).await
            }
        })
        .await
    }

    async fn call_once(
        &self,
        method: Method,
        node: NodeId,
        path: &str,
        accept: &str,
        body: Bytes,
    ) -> Result<(HeaderMap, Incoming), HttpError> {
        let place = self.place(node)?;
        let mut request = hyper::Request::builder();
        if self.takes_old {
            request = request.header(CACHE_CONTROL, api::TAKES_OLD);
        }
        let request = request
            .method(method)
            .uri(format!("{}{path}", place.url.trim_end_matches('/')))
            .header(ACCEPT, accept)
            .header(CONTENT_TYPE, if accept == api::BINARY { accept } else { "application/json" })
            .body(Full::new(body))
            .map_err(|error| broken(&error))?;
        let pool = self.pool(&place, request.uri());
        let response = pool.send(request, place.key.as_ref()).await;
        // A node names its network in every answer but a refusal of the client's credentials.
        let is_in_doubt = match &response {
            Ok(it) => it.status() != StatusCode::OK && !it.headers().contains_key(api::NETWORK_HEADER),
            Err(_) => !pool.is_http2(),
        };
        self.note_presence(node, response.is_ok() && !is_in_doubt);
        let answer = async { self.open(&place, response?).await }.await;
        // New connections find out anew where the node is and what it speaks, and show the newest certificate.
        if is_in_doubt || matches!(answer, Err(HttpError::OtherNetwork { .. })) {
            lock(&self.pools).retain(|_, other| !Arc::ptr_eq(other, &pool));
        }
        match &answer {
            Err(HttpError::OtherNetwork { .. }) => {
                lock(&self.troubles).insert(node, Trouble::OtherRoster(node))
            }
            Err(HttpError::Tls(fault)) => lock(&self.troubles).insert(node, Trouble::Tls(node, *fault)),
            _ => lock(&self.troubles).remove(&node),
        };
        answer
    }

    fn pool(&self, place: &Place, uri: &Uri) -> Arc<Pool> {
        let dialer = || self.dialer.as_ref().unwrap_or_else(|| Dialer::installed()).clone();
        let new = || Arc::new(Pool::new(uri, place.likely_ip, dialer()));
        let mut pools = lock(&self.pools);
        let pool = pools.entry(place.clone()).or_insert_with(new);
        if pool.seems_dead() {
            *pool = new();
        }
        pool.clone()
    }

    /// The headers and the body of an answer that is no refusal.
    async fn open(
        &self,
        place: &Place,
        response: Response<Incoming>,
    ) -> Result<(HeaderMap, Incoming), HttpError> {
        let (head, body) = response.into_parts();
        self.check_network(&head.headers)?;
        let [epoch, restored_at] = [api::EPOCH_HEADER, api::RESTORED_HEADER]
            .map(|name| head.headers.get(name)?.to_str().ok()?.parse().ok());
        self.bear_witness(place, &head.headers);
        self.catch_up(place, epoch, restored_at).await;
        match head.status {
            StatusCode::OK => Ok((head.headers, body)),
            StatusCode::UPGRADE_REQUIRED => Err(HttpError::Tls(TlsFault::Required)),
            StatusCode::BAD_GATEWAY | StatusCode::GATEWAY_TIMEOUT => {
                Err(HttpError::Connection(format!("HTTP {}, from a proxy that cannot reach it", head.status)))
            }
            status => {
                let message = match decode::<api::Problem>(&collect(body, PROOF_BYTES_MAX).await?) {
                    Ok(problem) => printable(&problem.error),
                    Err(_) => status.canonical_reason().unwrap_or("no reason given").into(),
                };
                Err(HttpError::Status { status: status.as_u16(), message })
            }
        }
    }

    /// Where a node is reached.
    pub fn url(&self, node: NodeId) -> Option<String> {
        self.place(node).ok().map(|place| place.url)
    }

    fn place(&self, node: NodeId) -> Result<Place, HttpError> {
        let place = match &self.tracker {
            Some(tracker) => tracker.seals.roster().node(node).map(Place::of),
            None => self.places.get(node.index()).cloned(),
        };
        place.ok_or_else(|| HttpError::Connection(format!("the roster has no node {node}")))
    }

    async fn catch_up(&self, place: &Place, epoch: Option<u32>, restored_at: Option<u32>) {
        if let Some((tracker, epoch)) = self.tracker.as_ref().zip(epoch)
            && let claim = (Named { epoch, restored_at })
            && claim.is_after(&tracker.seals.roster())
        {
            tracker.catch_up(place.url.clone(), self.only(place), claim).await;
        }
    }

    /// Reaches that node alone, as node 0.
    fn only(&self, place: &Place) -> Self {
        Self { places: [place.clone()].into(), tracker: None, troubles: Arc::default(), ..self.clone() }
    }

    /// The header only explains a failure, so an answer may do without it.
    fn check_network(&self, headers: &HeaderMap) -> Result<(), HttpError> {
        let named = headers.get(api::NETWORK_HEADER).and_then(|hex| Hash::from_hex(hex).ok());
        match named.zip(self.network).filter(|(theirs, ours)| theirs != ours) {
            Some((theirs, ours)) => Err(HttpError::OtherNetwork { theirs, ours }),
            None => Ok(()),
        }
    }
}

impl Place {
    fn of(node: &NodeRecord) -> Self {
        Self { url: node.http.clone(), likely_ip: Some(node.udp.ip()), key: Some(node.keys.key) }
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Transport for Http {
    fn submit(&self, request: Request) -> Answers {
        self.submit_in_batch(request)
    }

    fn explain(&self, node: NodeId) -> Option<Trouble> {
        lock(&self.troubles).get(&node).copied()
    }
}

/// A line of a stream, which may outlast the epoch that its header names.
trait Line: Send + 'static {
    fn epoch(&self) -> Option<u32>;
}

impl Line for api::Page {
    fn epoch(&self) -> Option<u32> {
        Some(epoch_of(self.seal.head.round))
    }
}

impl Line for api::Submitted {
    fn epoch(&self) -> Option<u32> {
        self.seal.as_ref().map(|seal| epoch_of(seal.head.round))
    }
}

async fn collect(body: Incoming, bytes_max: usize) -> Result<Bytes, HttpError> {
    let collected = Limited::new(body, bytes_max).collect().await;
    Ok(collected.map_err(|error| broken(&*error))?.to_bytes())
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, HttpError> {
    serde_json::from_slice(bytes).map_err(|error| HttpError::Malformed(printable(&error.to_string())))
}

fn is_binary(headers: &HeaderMap) -> bool {
    headers.get(CONTENT_TYPE).is_some_and(|media| media == api::BINARY)
}

/// Reads the frames of one answer, or else its JSON.
fn page_decoder() -> impl FnMut(&[u8], bool) -> Result<api::Page, HttpError> {
    let mut frames = api::PageFrames::default();
    move |piece, is_binary| match is_binary {
        true => frames.decode(piece).ok_or(HttpError::Malformed("a bad frame".into())),
        false => decode(piece),
    }
}

fn decode_binary<T: borsh::BorshDeserialize>(bytes: &[u8]) -> Result<T, HttpError> {
    borsh::from_slice(bytes).map_err(|error| HttpError::Malformed(printable(&error.to_string())))
}

/// The innermost cause, which is the one that tells people something.
fn broken(mut error: &(dyn Error + 'static)) -> HttpError {
    while let Some(cause) = error.source() {
        error = cause;
    }
    HttpError::Connection(printable(&error.to_string()))
}

/// A node's words end up on terminals and in logs, also where a parser quotes them.
fn printable(text: &str) -> String {
    text.chars().filter(|c| !c.is_control()).take(QUOTED_MAX).collect()
}
