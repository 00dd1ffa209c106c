//! Submitting over CoAP (RFC 7252), for gauges on radio links. `docs/coap.md` describes it.
//!
//! A request gets one answer, soon enough to ride on its acknowledgement. Handing in entries again is harmless, so the
//! node repeats nothing and remembers only the requests that it is still working on.

mod admission;
mod message;

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use coap_lite::ResponseType;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewatch_client::api::{Outcome, Reason};
use tokio::net::UdpSocket;
use tokio::task::yield_now;

use self::admission::{Admission, Sender};
use self::message::{Answer, REQUEST_BYTES_MAX, Request, Submission};
use super::Api;
use super::client::{Client, DiskShare, address_of};
use super::run::Run;

/// How long a request for a receipt waits. A client that keeps to RFC 7252 repeats it after 2 s at the soonest.
const WAIT: Duration = Duration::from_millis(1_500);
/// With so many requests open, no more wait for a seal: they are told to ask again.
const WAITING_MAX: usize = 1024;
/// With so many, further ones are refused.
const OPEN_MAX: usize = 2 * WAITING_MAX;

struct Server {
    api: Arc<Api>,
    socket: UdpSocket,
    admission: Admission,
    /// The sender and message ID of each request that has not been answered yet.
    open: HashSet<(SocketAddr, u16)>,
}

/// Serves gauges for ever.
pub(super) async fn serve(api: Arc<Api>, socket: UdpSocket) {
    let admission = Admission::new(rand::random(), Instant::now());
    let mut server = Server { api, socket, admission, open: HashSet::new() };
    let (mut work, mut buffer) = (FuturesUnordered::new(), [0; REQUEST_BYTES_MAX + 1]);
    loop {
        tokio::select! {
            biased;
            Some((sender, request, answer)) = work.next() => server.finish(sender, &request, answer),
            received = server.socket.recv_from(&mut buffer) => {
                let Ok((length, peer)) = received else { continue };
                let Some((sender, request, submission)) = server.admit(peer, &buffer[..length]) else { continue };
                let wait = if server.open.len() <= WAITING_MAX { WAIT } else { Duration::ZERO };
                let answer = submit(server.api.clone(), peer, submission, wait);
                work.push(async move { (sender, request, answer.await) });
                // HTTP shares this thread, and gets a turn for each request whose signatures are checked.
                yield_now().await;
            }
        }
    }
}

impl Server {
    /// Returns a request that is worth working on. Any other is answered here, or dropped.
    fn admit(&mut self, peer: SocketAddr, datagram: &[u8]) -> Option<(Sender, Request, Submission)> {
        let (request, submission) = Request::parse(datagram)?;
        // A second copy of a waiting request would cost the gauge's link a second receipt.
        if self.open.contains(&(peer, request.id())) {
            return None;
        }
        let now = Instant::now();
        let sender = self.admission.identify(now, peer, request.echo());
        let refusal = match submission {
            Err(refusal) => refusal,
            Ok(submission) if submission.wants_receipt && !sender.is_proved => Answer::Challenge,
            Ok(_) if self.open.len() >= OPEN_MAX => Answer::refused(Reason::Overloaded),
            Ok(submission) if self.admission.admit(now, sender, submission.entries.len()) => {
                self.open.insert((peer, request.id()));
                return Some((sender, request, submission));
            }
            Ok(_) if sender.is_proved => Answer::refused(Reason::Overloaded),
            Ok(_) => Answer::Challenge,
        };
        self.send(sender, &request, refusal);
        None
    }

    fn finish(&mut self, sender: Sender, request: &Request, answer: Answer) {
        self.open.remove(&(sender.peer, request.id()));
        if matches!(answer, Answer::Error(ResponseType::Forbidden, _)) {
            self.admission.charge_forgery(Instant::now(), sender);
        }
        self.send(sender, request, answer);
    }

    fn send(&self, sender: Sender, request: &Request, answer: Answer) {
        let needs_echo = sender.needs_fresh_echo || matches!(answer, Answer::Challenge);
        let echo = needs_echo.then(|| self.admission.echo(Instant::now(), sender.peer));
        if let Some(datagram) = request.answer(answer, echo, sender.is_proved) {
            // To the gauge, a full buffer is one more lost datagram.
            let _ = self.socket.try_send_to(&datagram, sender.peer);
        }
    }
}

async fn submit(api: Arc<Api>, peer: SocketAddr, submission: Submission, wait: Duration) -> Answer {
    let Submission { entries, wants_receipt } = submission;
    let last = entries.last().expect("a submission is never empty").clone();
    let client = Arc::new(Client::new(address_of(peer.ip()), DiskShare::default()));
    let mut run = Run::hand_in(api.clone(), client, entries, wait).await;
    if let Some(reason) = run.refusal() {
        return Answer::refused(reason);
    }
    run.keep_last();
    if !wants_receipt {
        return Answer::Taken { is_logged: run.is_logged(), lag: api.bridge.lag() };
    }
    let mut answer = run.answer().await;
    match (answer.outcomes.pop(), answer.seal) {
        (Some(Outcome::Saved(logged) | Outcome::Refused { logged: Some(logged), .. }), Some(seal)) => {
            Answer::Receipt { is_as_sent: logged.entry == last, receipt: Box::new(logged.with_seal(seal)) }
        }
        (Some(Outcome::Refused { reason, .. }), _) => Answer::refused(reason),
        _ => Answer::Taken { is_logged: false, lag: api.bridge.lag() },
    }
}
