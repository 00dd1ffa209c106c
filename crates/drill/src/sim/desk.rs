//! A simulated node's side of the submit API: the same answers as over HTTP, as letters.

use std::time::Duration;

use tidewatch_client::Request;
use tidewatch_client::api::{Outcome, Reason, Submitted, is_copy_held};
use tidewatch_node::{refusal_reason, within_share};
use tidewatch_proof::{Entry, NodeId, SensorId};
use tidewatch_protocol::{Engine, Phase};
use tidewatch_store::Reader;

use super::event::Event;
use super::post::{Content, Post, Reply};

/// A request, and whom to answer.
pub(super) struct Call {
    pub(super) site: NodeId,
    pub(super) sensor: SensorId,
    pub(super) request: Box<Request>,
}

/// The requests that wait for a seal.
#[derive(Default)]
pub(super) struct Desk(Vec<Waiter>);

struct Waiter {
    call: Call,
    /// For each entry, what every later line will say: a refusal, or that its receipt was sent.
    standing: Vec<Option<Outcome>>,
    /// How many of the entries' numbers were in the log at the last answer.
    logged: usize,
    expires: Duration,
    /// For the next line.
    lag: Option<Duration>,
    /// While its entries are held unchecked: since when they have been next in line at another node.
    held: Option<Duration>,
}

impl Desk {
    /// Hands a request's entries to the engine, and answers at once.
    pub(super) fn take(
        &mut self,
        now: Duration,
        call: Call,
        engine: &mut dyn Engine,
        log: &Reader,
        post: &mut Post,
    ) {
        if engine.view(now).phase != Phase::Serving {
            let outcomes = vec![Outcome::refused(Reason::NotReady); call.request.entries.len()];
            return call.reply(now, Some(Submitted::new(outcomes, None)), post);
        }
        let standing = vec![None; call.request.entries.len()];
        let (logged, expires) = (call.logged(log), now + call.request.wait);
        let held = call.request.age.map(|age| now.saturating_sub(age));
        let mut waiter = Waiter { call, standing, logged, expires, lag: Some(engine.view(now).lag), held };
        waiter.take_up(now, engine, log, post);
        if waiter.answer(now, engine.view(now).share, log, post) && now < expires {
            self.0.push(waiter);
        }
    }

    /// Takes up the copies that are overdue.
    pub(super) fn review(&mut self, now: Duration, engine: &mut dyn Engine, log: &Reader, post: &mut Post) {
        let mut lag = None;
        self.0.retain_mut(|waiter| {
            let Some(since) = waiter.held else { return true };
            let lag = *lag.get_or_insert_with(|| engine.view(now).lag);
            if is_copy_held(now - since, lag) {
                return true;
            }
            waiter.lag = Some(lag);
            waiter.take_up(now, engine, log, post);
            waiter.answer(now, engine.view(now).share, log, post)
        });
    }

    /// Answers those that a new seal has news for, and lets go of those that have waited long enough.
    pub(super) fn follow_up(&mut self, now: Duration, share: Option<u32>, log: &Reader, post: &mut Post) {
        self.0.retain_mut(|waiter| {
            let logged = waiter.call.logged(log);
            if std::mem::replace(&mut waiter.logged, logged) < logged {
                return waiter.answer(now, share, log, post);
            }
            if waiter.expires <= now {
                waiter.call.reply(now, None, post);
            }
            now < waiter.expires
        });
    }

    /// The node's death resets every connection.
    pub(super) fn close(self, now: Duration, post: &mut Post) {
        self.0.iter().for_each(|waiter| waiter.call.reply(now, None, post));
    }
}

impl Waiter {
    /// Hands the engine the entries within their shares, unless they are copies that are not overdue yet.
    fn take_up(&mut self, now: Duration, engine: &mut dyn Engine, log: &Reader, post: &mut Post) {
        let (entries, view) = (&self.call.request.entries, engine.view(now));
        let fits = within_share(entries.iter(), view.share, |sensor| log.last_number(sensor));
        for (standing, _) in self.standing.iter_mut().zip(fits).filter(|(_, fits)| !fits) {
            standing.get_or_insert(Outcome::refused(Reason::Overloaded));
        }
        self.held = self.held.filter(|&since| is_copy_held(now - since, view.lag));
        if self.held.is_some() {
            return;
        }
        let new = Vec::from_iter(entries.iter().zip(&mut self.standing).filter(|(_, it)| it.is_none()));
        let answers = engine.submit(now, new.iter().map(|&(entry, _)| entry.clone()).collect());
        for ((entry, standing), answer) in new.into_iter().zip(answers) {
            *standing = refusal_reason(answer).map(Outcome::refused);
            post.trace(now, standing.is_none().then(|| Event::Accepted(entry.sensor(), entry.number())));
        }
    }

    /// Returns whether anything is still waiting.
    fn answer(&mut self, now: Duration, share: Option<u32>, log: &Reader, post: &mut Post) -> bool {
        let outcome = |(entry, standing): (&Entry, &mut Option<Outcome>)| {
            if let Some(outcome) = standing {
                return outcome.clone();
            }
            let receipt =
                log.find(entry.sensor(), entry.key_number()).transpose().map(|index| log.receipt(index?));
            let outcome = match receipt {
                None => Outcome::Waiting,
                Some(Ok(receipt)) => Outcome::from_log(entry, receipt.into()),
                Some(Err(_)) => Outcome::refused(Reason::NotReady),
            };
            *standing = outcome.has_proof().then_some(Outcome::Told);
            outcome
        };
        let outcomes = self.call.request.entries.iter().zip(&mut self.standing).map(outcome).collect();
        let line = Submitted { share, ..Submitted::new(outcomes, log.seal().filter(|_| self.logged > 0)) };
        let line = match self.lag.take() {
            Some(lag) => line.with_lag(lag),
            None => line,
        };
        let is_waiting = line.is_waiting();
        self.call.reply(now, Some(line), post);
        is_waiting
    }
}

impl Call {
    /// Sends a line of the answer, and then its end if nothing is left waiting. As in a real drill each makes
    /// the trip by itself, so a sensor may see an answer end without the line that had its receipt.
    pub(super) fn reply(&self, now: Duration, line: Option<Submitted>, post: &mut Post) {
        let is_last = !line.as_ref().is_some_and(Submitted::is_waiting);
        let mut send = |at, line| {
            let reply = Box::new(Reply { id: self.request.id, line });
            post.send_for_client(at, self.site, Content::Reply(self.sensor, reply))
        };
        let arrival = line.and_then(|line| send(now, Some(line)));
        if is_last {
            send(arrival.unwrap_or(now), None);
        }
    }

    fn logged(&self, log: &Reader) -> usize {
        self.request
            .entries
            .iter()
            .filter(|entry| entry.key_number() <= log.last_number(entry.sensor()))
            .count()
    }
}
