//! Whose connection is closed when the node is short of connections or of memory.
//!
//! A newcomer is never the one refused, since that would reward whoever came first and stayed. Instead, each sensor
//! that vouches for a connection covers an allowance, and the address that holds most beyond its allowances loses first.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use crate::service::client::ConnectionId;

/// What one connection holds of whatever is short.
pub(super) struct Holding {
    pub(super) id: ConnectionId,
    pub(super) address: IpAddr,
    pub(super) amount: usize,
    pub(super) allowance: usize,
    /// Whether it may well be a gauge's that has connected again, and whose next reading has yet to arrive.
    pub(super) is_expected: bool,
    /// The time since it was opened, or since a sensor last vouched for it.
    pub(super) age: Duration,
}

/// The connections, in the order in which to close them.
///
/// Within an address, the first to go has held most for longest. So a gauge that shares an address with a hoarder
/// has time to hand in its first reading. Connections that are within their allowances go last of all, and those that
/// are expected just before them. A stranger at the address of many gauges is expected as often, so the expected may
/// hold only half of what no sensor covers, or it could have every other newcomer closed.
pub(super) fn order(mut holdings: Vec<Holding>) -> Vec<ConnectionId> {
    let excess = |holding: &Holding| holding.amount.saturating_sub(holding.allowance);
    let burden = |holding: &Holding| (excess(holding) as u128 * holding.age.as_micros(), holding.age);
    holdings.sort_by_cached_key(burden);

    // Each is ranked by what its address would still hold once the address's worse connections are gone.
    let mut by_address = BTreeMap::<IpAddr, usize>::new();
    let mut rank = |holding: &Holding| {
        let held = by_address.entry(holding.address).or_default();
        *held += excess(holding);
        (if excess(holding) == 0 { 0 } else { *held }, burden(holding), holding.id)
    };
    let mut ranked: Vec<_> = holdings.iter().map(|holding| (rank(holding), holding)).collect();
    ranked.sort_unstable_by_key(|&(rank, _)| rank);

    let mut room = holdings.iter().map(excess).sum::<usize>() / 2;
    let (spared, others): (Vec<_>, Vec<_>) = ranked.into_iter().map(|(_, it)| it).partition(|holding| {
        let fits = holding.is_expected && holding.amount <= room;
        room -= if fits { holding.amount } else { 0 };
        fits || excess(holding) == 0
    });
    spared.into_iter().chain(others).rev().map(|holding| holding.id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes each connection's host, amount, allowance and age in milliseconds. Its id is its place in the list.
    fn closed(holdings: &[(u8, usize, usize, u64)]) -> Vec<ConnectionId> {
        let holding = |(&(host, amount, allowance, age_ms), id)| Holding {
            id,
            address: IpAddr::from([192, 0, 2, host]),
            amount,
            allowance,
            is_expected: false,
            age: Duration::from_millis(age_ms),
        };
        order(holdings.iter().zip(0..).map(holding).collect())
    }

    #[test]
    fn the_address_with_most_loses_its_oldest_until_it_is_level_with_the_others() {
        assert_eq!(closed(&[(1, 1, 0, 9000), (2, 1, 0, 10), (2, 1, 0, 30), (2, 1, 0, 20)]), [2, 3, 0, 1]);
    }

    #[test]
    fn many_gauges_behind_one_address_outlast_a_single_stranger() {
        assert_eq!(closed(&[(1, 1, 1, 900), (1, 1, 1, 800), (2, 1, 0, 1)]), [2, 0, 1]);
    }

    #[test]
    fn a_newcomer_outlasts_smaller_connections_that_have_dawdled_at_its_address() {
        assert_eq!(closed(&[(1, 60, 0, 2), (1, 10, 0, 500)]), [1, 0]);
    }

    #[test]
    fn a_hoarder_that_is_expected_loses_before_a_newcomer_however_many_gauges_are_connected() {
        let holding = |id, host, allowance, is_expected| Holding {
            id,
            address: IpAddr::from([192, 0, 2, host]),
            amount: 1,
            allowance,
            is_expected,
            age: Duration::from_millis(100 - id),
        };
        let gauges = (0..6).map(|id| holding(id, 1, 1, false));
        let hoard = (6..10).map(|id| holding(id, 1, 0, true));
        assert_eq!(order(gauges.chain(hoard).chain([holding(10, 2, 0, false)]).collect())[0], 6);
    }

    #[test]
    fn a_stolen_key_covers_only_its_allowance() {
        assert_eq!(closed(&[(1, 30, 0, 900), (2, 1000, 64, 5)]), [1, 0]);
    }
}
