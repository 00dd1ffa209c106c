//! The state as Modbus TCP registers, for a PLC. Nothing can be written.
//!
//! The operator states each rule's address, so no change of the rules moves one. Zero means *unknown* everywhere, since
//! that is what a PLC holds before its first read. A state's life is checked at each request, and not when it came.
//!
//! The follower's clocks do not show a pause of its whole machine, but a PLC that has had no answers connects again. So a
//! client whose last connection has lasted is told `clear` only by a view that is newer than its next one.
//!
//! The four reads are parsed here, because a malformed write makes the server of `tokio-modbus` panic. See
//! `journal/decisions/plcs-and-webhooks.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, PoisonError};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use super::outputs::RETRY_AFTER;
use super::{FollowError, Notify};
use crate::state::{Answer, Clocks, State};

const UNKNOWN: u16 = 0;
const CLEAR: u16 = 1;
const ALERT: u16 = 2;
/// What register 0 counts through. It is never an answer, in case an address is off by one, and never a negative `INT`.
const HEARTBEATS: RangeInclusive<u16> = 10..=32_767;
/// One more takes the place of [another](to_close). A PLC that restarts closes none.
const CONNECTIONS_MAX: usize = 64;
/// For so long after an answer, a connection ranks above one that has just come and has had none.
const LIVELY_MS: u64 = 5_000;
/// A connection lasts if its answers span this long. A client that connects for each poll cannot wait for a newer view.
const LASTING_MS: u64 = 5_000;
const CLIENTS_MAX: usize = 1_024;

// These are the specification's.
const PDU_BYTES_MAX: usize = 253;
const BITS_MAX: u16 = 2_000;
const REGISTERS_MAX: u16 = 125;
const ILLEGAL_FUNCTION: u8 = 1;
const ILLEGAL_ADDRESS: u8 = 2;
const ILLEGAL_VALUE: u8 = 3;

/// What to serve, and where.
pub struct Modbus {
    /// Where to listen.
    pub address: SocketAddr,
    /// The rules' names, by their addresses from 1 up.
    pub registers: BTreeMap<u16, String>,
}

pub(super) struct Server {
    listener: TcpListener,
    table: watch::Sender<Table>,
}

struct Table {
    registers: BTreeMap<u16, String>,
    heartbeat: u16,
    state: Option<State>,
}

/// The clients that have had a lasting connection, each with the time at which it first came back from that, if it has.
#[derive(Default)]
struct Clients(BTreeMap<IpAddr, Option<Clocks>>);

impl Clients {
    fn note_lasting(&mut self, client: IpAddr) {
        if self.0.len() >= CLIENTS_MAX && !self.0.contains_key(&client) {
            self.0.pop_last();
        }
        self.0.insert(client, None);
    }

    /// Takes a new connection. It gives the moment that a view must be newer than, to tell it `clear`.
    fn connect(&mut self, client: IpAddr, now: Clocks) -> Option<Clocks> {
        self.0.get_mut(&client).map(|back| back.get_or_insert(now).clone())
    }
}

/// What decides whether a connection must make room.
#[derive(Clone, Copy)]
struct Standing {
    client: IpAddr,
    came_ms: u64,
    answered_ms: Option<u64>,
    /// The longest time between two of its answers.
    pause_ms: u64,
}

/// The connection that has been quiet for longest. But a slow PLC is quiet too, so that is sought first among those that have
/// never asked, unless they are few and have just come, and then among those that have stopped asking,
/// if one client's are most of all. Many PLCs can poll from one router's address.
fn to_close(open: &[Standing], now_ms: u64) -> Option<usize> {
    let is_most =
        |is_one: &dyn Fn(&Standing) -> bool| 2 * open.iter().filter(|it| is_one(it)).count() > open.len();
    let are_most_mute = is_most(&|it| it.answered_ms.is_none());
    let has_stopped = |it: &Standing| it.answered_ms.is_none_or(|ms| now_ms >= ms + 2 * it.pause_ms);
    let rank = |it: &Standing| {
        let is_idle = it.answered_ms.is_none() && (are_most_mute || now_ms >= it.came_ms + LIVELY_MS);
        (
            !is_idle,
            !(has_stopped(it) && is_most(&|other| other.client == it.client && has_stopped(other))),
            it.answered_ms.map_or(it.came_ms, |ms| ms + LIVELY_MS),
        )
    };
    (0..open.len()).min_by_key(|at| rank(&open[*at]))
}

impl Server {
    pub(super) async fn bind(Modbus { address, registers }: Modbus) -> Result<Self, FollowError> {
        let listener = TcpListener::bind(address).await.map_err(|why| FollowError::Modbus(address, why))?;
        let table = Table { registers, heartbeat: *HEARTBEATS.start(), state: None };
        Ok(Self { listener, table: watch::Sender::new(table) })
    }

    /// It ends with the `states`.
    pub(super) async fn run(self, states: watch::Receiver<String>, notify: Notify) {
        tokio::select! { () = self.take_states(states, notify) => {}, never = self.accept() => never }
    }

    async fn take_states(&self, mut states: watch::Receiver<String>, notify: Notify) {
        let mut told = BTreeSet::new();
        while states.changed().await.is_ok() {
            let state = State::open(&states.borrow_and_update(), None).ok();
            // A follower that is still looking for the log's end has no rules yet.
            if let Some(state) = state.as_ref().filter(|it| it.stale.is_none() || !it.rules.is_empty()) {
                let mismatches = self.table.borrow().mismatches(state);
                mismatches.difference(&told).cloned().for_each(&*notify);
                told = mismatches;
            }
            self.table.send_modify(|table| table.take(state));
        }
    }

    async fn accept(&self) -> ! {
        let (mut tasks, started) = (JoinSet::new(), Instant::now());
        let mut open: Vec<(AbortHandle, watch::Receiver<Standing>)> = Vec::new();
        let clients = Arc::new(Mutex::new(Clients::default()));
        loop {
            let Ok((stream, client)) = self.listener.accept().await else {
                sleep(RETRY_AFTER).await;
                continue;
            };
            while tasks.try_join_next().is_some() {}
            open.retain(|(task, _)| !task.is_finished());
            let came_ms = started.elapsed().as_millis() as u64;
            if open.len() >= CONNECTIONS_MAX
                && let Some(at) = to_close(&Vec::from_iter(open.iter().map(|(_, it)| *it.borrow())), came_ms)
            {
                open.remove(at).0.abort();
            }
            let (theirs, standing) =
                watch::channel(Standing { client: client.ip(), came_ms, answered_ms: None, pause_ms: 0 });
            let back =
                clients.lock().unwrap_or_else(PoisonError::into_inner).connect(client.ip(), Clocks::now());
            let (clients, mut first_ms) = (clients.clone(), None);
            let note = move || {
                let now_ms = started.elapsed().as_millis() as u64;
                theirs.send_modify(|it| {
                    let before_ms = it.answered_ms.replace(now_ms).unwrap_or(now_ms);
                    it.pause_ms = it.pause_ms.max(now_ms - before_ms);
                });
                // Once is enough. More would have a client that polls beside this one wait each time.
                if now_ms.saturating_sub(*first_ms.get_or_insert(now_ms)) >= LASTING_MS {
                    first_ms = Some(u64::MAX);
                    clients.lock().unwrap_or_else(PoisonError::into_inner).note_lasting(client.ip());
                }
            };
            open.push((tasks.spawn(converse(stream, self.table.subscribe(), back, note)), standing));
        }
    }
}

/// Answers requests until the client leaves, or sends what is not Modbus TCP. Any unit id will do.
async fn converse(
    mut stream: TcpStream,
    table: watch::Receiver<Table>,
    back: Option<Clocks>,
    mut note: impl FnMut(),
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let (mut header, mut request) = ([0; 7], [0; PDU_BYTES_MAX]);
    loop {
        stream.read_exact(&mut header).await?;
        let [first, second, 0, 0, 0, length @ 2..=254, unit] = header else { return Ok(()) };
        let request = &mut request[..usize::from(length) - 1];
        stream.read_exact(request).await?;
        let answer = table.borrow().answer(request, &Clocks::now(), back.as_ref());
        let answer = answer.unwrap_or_else(|exception| vec![request[0] | 0x80, exception]);
        let header = [first, second, 0, 0, 0, answer.len() as u8 + 1, unit];
        stream.write_all(&[&header[..], &answer].concat()).await?;
        note();
        tokio::task::yield_now().await;
    }
}

impl Table {
    fn take(&mut self, state: Option<State>) {
        self.state = state;
        self.heartbeat =
            if self.heartbeat < *HEARTBEATS.end() { self.heartbeat + 1 } else { *HEARTBEATS.start() };
    }

    /// A notice for each register that has no rule, and each rule that has no register.
    fn mismatches(&self, state: &State) -> BTreeSet<String> {
        let orphans = self.registers.iter().filter(|(_, rule)| !state.rules.contains_key(*rule));
        let unserved = state.rules.keys().filter(|rule| self.registers.values().all(|it| it != *rule));
        orphans
            .map(|(address, rule)| {
                format!("Modbus register {address} says unknown, since there is no rule `{rule}`")
            })
            .chain(unserved.map(|rule| format!("the rule `{rule}` has no Modbus register")))
            .collect()
    }

    /// The PDU that answers this one, or else the exception's code. It says `clear` only by a view that is newer than `back`.
    fn answer(&self, request: &[u8], now: &Clocks, back: Option<&Clocks>) -> Result<Vec<u8>, u8> {
        let (function, first, count) = match *request {
            [function @ 1..=4, a, b, c, d] => {
                (function, u16::from_be_bytes([a, b]), u16::from_be_bytes([c, d]))
            }
            [1..=4, ..] => return Err(ILLEGAL_VALUE),
            _ => return Err(ILLEGAL_FUNCTION),
        };
        let is_of_bits = function <= 2;
        if !(1..=if is_of_bits { BITS_MAX } else { REGISTERS_MAX }).contains(&count) {
            return Err(ILLEGAL_VALUE);
        }
        let last = first.checked_add(count - 1).ok_or(ILLEGAL_ADDRESS)?;
        let state = self.state.as_ref().filter(|it| it.check_life(None, now).is_ok());
        let is_new = state.zip(back).is_none_or(|(state, back)| state.is_newer_than(back));
        let words = (first..=last).map(|address| self.word(address, state));
        let words = Vec::from_iter(words.map(|word| if word == CLEAR && !is_new { UNKNOWN } else { word }));
        let data: Vec<u8> = if is_of_bits {
            let byte =
                |eight: &[u16]| eight.iter().rfold(0, |byte, word| byte << 1 | u8::from(*word == CLEAR));
            words.chunks(8).map(byte).collect()
        } else {
            words.into_iter().flat_map(u16::to_be_bytes).collect()
        };
        Ok([&[function, data.len() as u8][..], &data].concat())
    }

    fn word(&self, address: u16, state: Option<&State>) -> u16 {
        let answer = self.registers.get(&address).and_then(|rule| Some(state?.rules.get(rule)?.answer));
        match answer {
            _ if address == 0 => self.heartbeat,
            Some(Answer::Clear) => CLEAR,
            Some(Answer::Alert) => ALERT,
            Some(Answer::Unknown) | None => UNKNOWN,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use serde_json::json;

    use super::*;

    fn at(ms: u64) -> Clocks {
        Clocks { time_ms: ms, boot: Some(("boot".into(), ms)) }
    }

    fn state(rules: &[(&str, &str)]) -> State {
        let rule = |(name, answer): &(&str, &str)| {
            (name.to_string(), json!({ "answer": answer, "high": {}, "changes": 0 }))
        };
        let rules = BTreeMap::from_iter(rules.iter().map(rule));
        let state = json!({ "network": "0".repeat(64), "index": 0, "issued": at(0), "valid_ms": 4_000, "rules": rules });
        serde_json::from_value(state).unwrap()
    }

    fn table() -> Table {
        let registers = [(1, "gate".into()), (2, "siren".into()), (9, "gate".into())].into();
        Table { registers, heartbeat: 10, state: Some(state(&[("gate", "clear"), ("siren", "alert")])) }
    }

    #[test]
    fn a_state_that_nothing_replaces_expires() {
        assert_eq!(
            table().answer(&[3, 0, 0, 0, 4], &at(3_999), None),
            Ok(vec![3, 8, 0, 10, 0, 1, 0, 2, 0, 0])
        );
        assert_eq!(table().answer(&[2, 0, 0, 0, 10], &at(3_999), None), Ok(vec![2, 2, 0b10, 0b10]));
        assert_eq!(table().answer(&[4, 0, 1, 0, 2], &at(4_000), None), Ok(vec![4, 4, 0, 0, 0, 0]));
        assert_eq!(table().answer(&[1, 0, 0, 0, 10], &at(4_000), None), Ok(vec![1, 2, 0, 0]));
    }

    #[test]
    fn no_change_of_the_rules_moves_a_register_and_each_mismatch_is_told() {
        let (mut table, changed) = (table(), state(&[("a-new-one", "clear"), ("siren", "alert")]));
        assert_eq!(table.mismatches(&changed).len(), 3);
        table.take(Some(changed));
        assert_eq!(table.answer(&[3, 0, 1, 0, 3], &at(0), None), Ok(vec![3, 6, 0, 0, 0, 2, 0, 0]));
    }

    #[test]
    fn the_heartbeat_always_changes_and_is_never_an_answer() {
        let mut table = table();
        for _ in 0..70_000 {
            let before = table.heartbeat;
            table.take(None);
            assert!(table.heartbeat != before && table.heartbeat as i16 > ALERT as i16);
        }
    }

    #[test]
    fn any_request_gets_an_exception_or_an_answer_that_fits_a_frame() {
        let (rng, table, mut answered) = (&mut StdRng::seed_from_u64(1), table(), 0);
        for _ in 0..100_000 {
            let byte = |rng: &mut StdRng| [0, 1, 3, 7, 125, 208, 255, rng.random()][rng.random_range(0..8)];
            let request = Vec::from_iter((0..rng.random_range(1..8)).map(|_| byte(rng)));
            if let Ok(answer) = table.answer(&request, &at(0), None) {
                assert!(answer.len() <= PDU_BYTES_MAX && answer.len() == usize::from(answer[1]) + 2);
                answered += 1;
            }
        }
        assert!(answered > 100);
    }

    /// The whole machine was paused with its clocks, and the PLC has given its connection up.
    #[tokio::test]
    async fn a_plc_that_comes_back_from_a_lasting_connection_is_told_clear_only_by_a_newer_view() {
        let modbus = Modbus { address: ([127, 0, 0, 1], 0).into(), registers: table().registers };
        let server = Server::bind(modbus).await.unwrap();
        let prove = || {
            let mut state = table().state.unwrap();
            (state.issued, state.valid_ms, state.age_ms) = (Clocks::now(), 3_600_000, Some(0));
            server.table.send_modify(|table| table.take(Some(state)));
        };
        let connect = async || TcpStream::connect(server.listener.local_addr().unwrap()).await.unwrap();
        let poll = async |plc: &mut TcpStream| {
            let mut answer = [0; 13];
            plc.write_all(&[0, 1, 0, 0, 0, 6, 1, 3, 0, 1, 0, 2]).await.unwrap();
            plc.read_exact(&mut answer).await.unwrap();
            [answer[10], answer[12]].map(u16::from)
        };
        let clients = async {
            prove();
            assert_eq!(poll(&mut connect().await).await, [CLEAR, ALERT]);
            let mut plc = connect().await;
            assert_eq!(poll(&mut plc).await, [CLEAR, ALERT], "one that connects for each poll does not wait");
            tokio::time::pause();
            tokio::time::advance(std::time::Duration::from_millis(LASTING_MS)).await;
            tokio::time::resume();
            assert_eq!([poll(&mut plc).await, poll(&mut plc).await], [[CLEAR, ALERT]; 2]);
            assert_eq!(poll(&mut connect().await).await, [UNKNOWN, ALERT]);
            plc = connect().await;
            assert_eq!(poll(&mut plc).await, [UNKNOWN, ALERT]);
            while poll(&mut plc).await != [CLEAR, ALERT] {
                prove();
            }
        };
        tokio::select! { () = clients => {}, never = server.accept() => never }
    }

    async fn poll(plc: &mut TcpStream) -> io::Result<[u8; 11]> {
        let mut answer = [0; 11];
        plc.write_all(&[0, 1, 0, 0, 0, 6, 1, 3, 0, 1, 0, 1]).await?;
        plc.read_exact(&mut answer).await.map(|_| answer)
    }

    async fn server() -> Server {
        Server::bind(Modbus { address: ([127, 0, 0, 1], 0).into(), registers: table().registers })
            .await
            .unwrap()
    }

    /// The crowd is mute and at the PLC's own address, or asks once from another.
    #[tokio::test]
    async fn a_crowd_of_connections_takes_no_slow_plcs_place() {
        for (host, asks) in [(1, false), (2, true)] {
            let server = server().await;
            let connect = async |host: u8| {
                let socket = tokio::net::TcpSocket::new_v4().unwrap();
                socket.bind(([127, 0, 0, host], 0).into()).unwrap();
                socket.connect(server.listener.local_addr().unwrap()).await.unwrap()
            };
            let clients = async {
                let (mut plc, mut crowd) = (connect(1).await, Vec::new());
                poll(&mut plc).await.unwrap();
                tokio::time::pause();
                tokio::time::advance(std::time::Duration::from_secs(60)).await;
                tokio::time::resume();
                for _ in 0..CONNECTIONS_MAX + 20 {
                    crowd.push(connect(host).await);
                    if asks {
                        poll(crowd.last_mut().unwrap()).await.unwrap();
                    }
                }
                poll(&mut connect(3).await).await.expect("a newcomer has room");
                poll(&mut plc).await.expect("the PLC has kept its connection");
            };
            tokio::select! { () = clients => {}, never = server.accept() => never }
        }
    }

    #[test]
    fn plcs_that_poll_from_one_address_keep_their_places_while_dead_connections_have_any() {
        let standing = |host: u8, ms, pause_ms| Standing {
            client: [10, 0, 0, host].into(),
            came_ms: 0,
            answered_ms: Some(ms),
            pause_ms,
        };
        let live = (0..40).map(|it| standing(1, 99_000 + it, if it < 6 { 0 } else { 1_000 }));
        let open = Vec::from_iter(live.chain((2..26).map(|host| standing(host, host.into(), 1))));
        assert_eq!(to_close(&open, 100_000), Some(40));
    }

    /// The second server is of another valley, which anybody can make.
    #[tokio::test]
    #[should_panic(expected = "the PLC cannot tell them apart")]
    async fn known_issue_an_answer_shows_whose_it_is() {
        let mut answers = Vec::new();
        for network in [1, 2] {
            let (server, mut state) = (server().await, table().state.unwrap());
            state.network = [network; 32];
            (state.issued, state.valid_ms) = (Clocks::now(), 3_600_000);
            server.table.send_modify(|table| table.take(Some(state)));
            let mut plc = TcpStream::connect(server.listener.local_addr().unwrap()).await.unwrap();
            answers.push(
                tokio::select! { it = poll(&mut plc) => it.unwrap(), never = server.accept() => never },
            );
        }
        assert_ne!(answers[0], answers[1], "the PLC cannot tell them apart");
    }

    /// The machine was paused for an hour with its clocks, and no proof has come since. The PLC has kept its connection.
    #[test]
    #[should_panic(expected = "clear on a view that is an hour old")]
    fn known_issue_a_follower_that_wakes_with_its_clocks_says_no_clear_before_a_new_proof() {
        let answer = table().answer(&[3, 0, 1, 0, 1], &at(1), None);
        assert_ne!(answer, Ok(vec![3, 2, 0, CLEAR as u8]), "clear on a view that is an hour old");
    }
}
