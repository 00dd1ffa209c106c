//! Who has shown that they are at their address, and how much work each sender may cause.
//!
//! Anyone can put another's address on a datagram. So a sender is *proved* only once it repeats an Echo value
//! (RFC 9175) that was sent there. That is a keyed hash of the address and the time, and the node stores nothing for it.
//!
//! An address's allowance is spent before any signature is checked, so a rogue behind the same NAT can spend it all. But
//! only a gauge, or somebody who overhears it, can be the first to bring its next entry. That makes the port *known* for
//! the sensor, and earns it a small allowance that nobody else can spend.
//!
//! A gauge that is new to the node must get through the crowd once for that. So a node that has lately turned somebody away
//! offers a key with each Echo value. A gauge that repeats its *tag* of the value, in place of the value, has shown its
//! sensor's key for the price of a hash. It has a further allowance, which does not depend on who was first.
//! Each node that the gauge makes tags for has another, so a liar that passes this node's challenge on spends only its own.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use tidewatch_proof::{SensorId, Tagger};

use super::renewals::{Pass, Renewals, Serial};
use crate::service::client::address_of;

/// An Echo value is given out for this long, and accepted for as long again.
const ECHO_PERIOD: Duration = Duration::from_secs(600);
/// The entries a second of all unproved senders together. Past that they are asked for proof, as with SYN cookies.
const UNPROVED_PER_S: u32 = 200;
/// The entries a second of one proved address. A carrier's NAT may have a whole valley's gauges behind it.
const PROVED_PER_S: u32 = 4_000;
/// A forged request counts as this many more entries, so that an address can have 80 such checked a second.
const FORGERY_ENTRIES: u32 = 49;
/// An entry from the old log counts as this many more. Anyone can copy one, and its signature has to be checked. So an
/// address can have no more of those checked than of forgeries.
const OLD_CHECK_ENTRIES: u32 = 3;
/// How much unused allowance a sender may save up.
const BURST: Duration = Duration::from_secs(1);
/// Proved addresses share this many allowances, by a keyed hash, so that their number costs no memory.
const ALLOWANCES: usize = 1024;
/// A known port earns this many entries with each new one that it brings, which pays for repeats and for its receipt.
const EARNED_ENTRIES: u32 = 8;
/// It also earns one in this time, for its requests during an outage. That is 4,000 a second for a whole valley.
const EARNING_PERIOD: Duration = Duration::from_secs(1);
/// It can save up so many, for the receipts of an interval.
const EARNED_ENTRIES_MAX: u32 = 1024;
/// A tag that may have been overheard cannot spend the last so many of those.
const RESERVED_ENTRIES: u32 = 256;

pub(super) type Echo = [u8; 8];

/// An Echo value, and the key for its tag if the node is crowded.
pub(super) struct Offer {
    pub(super) echo: Echo,
    pub(super) tag_key: Option<[u8; 32]>,
}

#[derive(Clone, Copy)]
pub(super) struct Sender {
    pub(super) peer: SocketAddr,
    pub(super) is_proved: bool,
    /// Its pass, if it has proved itself with the tag of the sensor that it speaks for.
    pub(super) tagged: Option<Pass>,
    /// Whether that tag is [renewed](super::renewals), and comes for the first time.
    pub(super) is_unheard: bool,
    /// Whose earnings pay for the request, if its address cannot.
    pub(super) earner: Option<Pass>,
    /// Whether its Echo value is in its last period.
    pub(super) needs_fresh_echo: bool,
}

pub(super) struct Admission {
    key: [u8; 32],
    /// For each allowance, the time until which it is spent, as in the generic cell rate algorithm.
    unproved: Duration,
    proved: Vec<Duration>,
    /// At most 18 for each sensor in the roster, and two unless it has made tags for several nodes.
    known: HashMap<Pass, Known>,
    renewals: Renewals,
    pub(super) tagger: Option<Tagger>,
    /// When a proved sender was last turned away.
    pub(super) crowded_at: Option<Duration>,
}

/// The port that was the first to bring a sensor's newest entry, or the first to show its tag.
struct Known {
    peer: SocketAddr,
    number: u64,
    /// The place of its request in the order of arrival. A copy may be answered sooner, since that need not wait for a seal.
    arrival: u64,
    /// What it has earned and not spent is the time from this until the present [`earning_time`].
    spent_until: Duration,
}

impl Admission {
    pub(super) fn new(key: [u8; 32]) -> Self {
        Self {
            key,
            unproved: Duration::ZERO,
            proved: vec![Duration::ZERO; ALLOWANCES],
            known: HashMap::new(),
            renewals: Renewals::default(),
            tagger: None,
            crowded_at: None,
        }
    }

    /// The value with which `peer` can prove itself.
    fn echo(&self, now: Duration, peer: SocketAddr) -> Echo {
        self.hash(period(now), self.renewals.newest(peer), peer)
    }

    /// All the values that prove `peer`, each with its serial and whether it is in its last period.
    fn echoes(&self, now: Duration, peer: SocketAddr) -> impl Iterator<Item = (Echo, Serial, bool)> {
        let of = move |serial| {
            (0..2).map(move |age| (self.hash(period(now) - age, serial, peer), serial, age > 0))
        };
        self.renewals.valid(peer).flat_map(of)
    }

    /// A tag costs a gauge time and bytes, so the key is offered only for a period after a refusal.
    pub(super) fn offer(&self, now: Duration, peer: SocketAddr) -> Offer {
        let is_crowded = self.crowded_at.is_some_and(|at| now < at + ECHO_PERIOD);
        Offer {
            echo: self.echo(now, peer),
            tag_key: self.tagger.as_ref().filter(|_| is_crowded).map(Tagger::public),
        }
    }

    pub(super) fn identify(&self, now: Duration, peer: SocketAddr, echo: Option<Echo>) -> Sender {
        let found = echo.and_then(|echo| self.echoes(now, peer).find(|it| is_same(echo, it.0)));
        let needs_fresh_echo = found.is_some_and(|(.., is_old)| is_old);
        Sender {
            peer,
            is_proved: found.is_some(),
            tagged: None,
            is_unheard: false,
            earner: None,
            needs_fresh_echo,
        }
    }

    /// The sender, if `tag` is the sensor's of an Echo value that holds for `peer`.
    pub(super) fn identify_tag(
        &mut self,
        now: Duration,
        peer: SocketAddr,
        tag: Echo,
        sensor: SensorId,
    ) -> Option<Sender> {
        let echoes = Vec::from_iter(self.echoes(now, peer));
        let tagger = self.tagger.as_mut().filter(|_| self.crowded_at.is_some())?;
        let (addressee, serial, needs_fresh_echo) =
            echoes.into_iter().find_map(|(echo, serial, is_old)| {
                Some((tagger.addressee(sensor, echo, tag)?, serial, is_old))
            })?;
        let (pass, is_unheard) = (Pass::Tagged(sensor, addressee), self.renewals.spend(peer, serial));
        // It starts with full savings, for a backlog. Its debts follow it from port to port.
        let fresh = Known { peer, number: 0, arrival: 0, spent_until: now };
        self.known.entry(pass).or_insert(fresh);
        Some(Sender { peer, is_proved: true, tagged: Some(pass), is_unheard, earner: None, needs_fresh_echo })
    }

    /// Has a sender whose allowances are spent get a new Echo value, if a new tag would reach its reserve. Returns whether it does.
    pub(super) fn renew(&mut self, now: Duration, sender: Sender) -> bool {
        let has_reserve =
            |pass: &Pass| self.known.get(pass).is_some_and(|it| it.spent_until < earning_time(now));
        sender.tagged.filter(has_reserve).map(|pass| self.renewals.begin(pass, sender.peer)).is_some()
    }

    /// The ways in which the sender has shown that it is this sensor's gauge.
    pub(super) fn passes(&self, sender: Sender, sensor: SensorId) -> [Option<Pass>; 2] {
        let known =
            self.known.get(&Pass::Known(sensor)).filter(|it| sender.is_proved && it.peer == sender.peer);
        [known.map(|_| Pass::Known(sensor)), sender.tagged]
    }

    /// Notes true entries that the log lacked. Those that somebody has brought before earn nothing.
    pub(super) fn earn(
        &mut self,
        now: Duration,
        sender: Sender,
        sensor: SensorId,
        number: u64,
        arrival: u64,
    ) {
        let tagged = sender.tagged.and_then(|pass| self.known.get_mut(&pass));
        if let Some(tagged) = tagged.filter(|it| number > it.number) {
            tagged.number = number;
            tagged.spent_until = tagged.spent_until.saturating_sub(EARNING_PERIOD * EARNED_ENTRIES);
        }
        let peer = sender.peer;
        let fresh = Known { peer, number: 0, arrival, spent_until: earning_time(now) };
        let known = self.known.entry(Pass::Known(sensor)).or_insert(fresh);
        if number > known.number || number == known.number && arrival < known.arrival {
            // What another port has overspent is not the newcomer's debt.
            let debt_max = if known.peer == peer { Duration::MAX } else { earning_time(now) };
            let spent_until = known.spent_until.min(debt_max).saturating_sub(EARNING_PERIOD * EARNED_ENTRIES);
            *known = Known { peer, number, arrival, spent_until };
        }
    }

    /// Whether the sender's allowance has room, which these entries then take.
    pub(super) fn admit(&mut self, now: Duration, sender: Sender, entries: usize) -> bool {
        let may_be_rogue = matches!(sender.earner, Some(Pass::Tagged(..))) && !sender.is_unheard;
        let reserve = EARNING_PERIOD * RESERVED_ENTRIES * u32::from(may_be_rogue);
        let has_room = match sender.earner.and_then(|pass| self.known.get(&pass)) {
            Some(known) => known.spent_until + reserve < earning_time(now),
            None => *self.allowance(sender).0 < now + BURST,
        };
        if has_room {
            self.charge(now, sender, entries as u32);
        }
        has_room
    }

    /// Unproved senders are spared this, or one forger could make every gauge prove itself.
    pub(super) fn charge_forgery(&mut self, now: Duration, sender: Sender) {
        if sender.is_proved {
            self.charge(now, sender, FORGERY_ENTRIES);
        }
    }

    /// Unproved senders are spared this too.
    pub(super) fn charge_old_checks(&mut self, now: Duration, sender: Sender, entries: usize) {
        if sender.is_proved {
            self.charge(now, sender, OLD_CHECK_ENTRIES * entries as u32);
        }
    }

    fn charge(&mut self, now: Duration, sender: Sender, entries: u32) {
        if let Some(pass) = sender.earner {
            // The time that has passed since the saving was full earns nothing.
            let is_payer = |known: &&mut Known| matches!(pass, Pass::Tagged(..)) || known.peer == sender.peer;
            let known = self.known.get_mut(&pass).filter(is_payer);
            return known
                .into_iter()
                .for_each(|known| known.spent_until = now.max(known.spent_until) + EARNING_PERIOD * entries);
        }
        let (spent_until, per_s) = self.allowance(sender);
        *spent_until = now.max(*spent_until) + Duration::from_secs(entries.into()) / per_s;
    }

    fn allowance(&mut self, sender: Sender) -> (&mut Duration, u32) {
        if !sender.is_proved {
            return (&mut self.unproved, UNPROVED_PER_S);
        }
        let owner = (address_of(sender.peer.ip()), 0);
        let hash = u64::from_le_bytes(self.hash(u64::MAX, 0, owner.into()));
        (&mut self.proved[hash as usize % ALLOWANCES], PROVED_PER_S)
    }

    fn hash(&self, period: u64, serial: Serial, peer: SocketAddr) -> [u8; 8] {
        let address = match peer {
            SocketAddr::V4(peer) => peer.ip().to_ipv6_mapped(),
            SocketAddr::V6(peer) => *peer.ip(),
        };
        let input =
            [&period.to_le_bytes()[..], &serial.to_le_bytes(), &address.octets(), &peer.port().to_le_bytes()]
                .concat();
        let hash = blake3::keyed_hash(&self.key, &input);
        std::array::from_fn(|at| hash.as_bytes()[at])
    }
}

/// As numbers, so that the time taken does not tell how many bytes agree.
fn is_same(one: Echo, other: Echo) -> bool {
    u64::from_le_bytes(one) == u64::from_le_bytes(other)
}

/// Earnings are counted on a clock that is ahead by the most that can be saved up.
fn earning_time(now: Duration) -> Duration {
    now + EARNING_PERIOD * EARNED_ENTRIES_MAX
}

/// Periods count from 1.
fn period(now: Duration) -> u64 {
    1 + now.as_secs() / ECHO_PERIOD.as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peer(host: u8, port: u16) -> SocketAddr {
        ([192, 0, 2, host], port).into()
    }

    #[test]
    fn an_echo_value_proves_one_address_and_port_for_two_periods() {
        let admission = Admission::new([1; 32]);
        let echo = Some(admission.echo(Duration::ZERO, peer(1, 1)));
        let after = |periods, peer| {
            let sender = admission.identify(ECHO_PERIOD * periods, peer, echo);
            (sender.is_proved, sender.needs_fresh_echo)
        };
        assert_eq!(
            [0, 1, 2].map(|periods| after(periods, peer(1, 1))),
            [(true, false), (true, true), (false, false)]
        );
        assert_eq!([after(0, peer(1, 2)), after(0, peer(2, 1))], [(false, false); 2]);
    }

    #[test]
    fn a_flood_spends_only_its_own_allowance() {
        let mut admission = Admission::new([1; 32]);
        // How many get in during 10 s, of 10,000 a second from ever new ports.
        let mut flood = |host: fn(u32) -> u8, is_proved, is_forged| {
            let is_admitted = |&turn: &u32| {
                let sender = Sender {
                    peer: peer(host(turn), turn as u16),
                    is_proved,
                    tagged: None,
                    is_unheard: false,
                    earner: None,
                    needs_fresh_echo: false,
                };
                let now = Duration::from_micros(100) * turn;
                let is_admitted = admission.admit(now, sender, 1);
                if is_admitted && is_forged {
                    admission.charge_forgery(now, sender);
                }
                is_admitted
            };
            (0..100_000).filter(is_admitted).count()
        };
        assert_eq!(flood(|turn| turn as u8, false, true), 2_200);
        assert_eq!(flood(|_| 1, true, true), 880);
        assert_eq!(flood(|_| 2, true, false), 44_000);
    }
}
