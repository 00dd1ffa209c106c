use super::*;
use crate::plan::Plan;
use crate::scenario::Overrides;

const DRAWS: usize = 200_000;

/// Node 0's uplink in a valley of 100, with all the events in force.
pub(super) fn valley(weather: &str, events: &str) -> (Network, Uplink) {
    let text =
        format!("name='x'\nnodes=100\nseconds=9\nload.sensors=1\nnetwork={{{weather}}}\nevent=[{events}]");
    let scenario = Scenario::parse(&text, &Overrides::default()).unwrap();
    let (mut plan, mut network) = (Plan::new(&scenario, None), Network::new(&scenario));
    while plan.next_at() == Some(Duration::ZERO) {
        plan.advance(&[]);
    }
    network.set_faults(plan.faults());
    (network, Uplink::new(&scenario, NodeId(0), 0))
}

fn fates(weather: &str, to: u16) -> Vec<Vec<Delivery>> {
    let (network, mut uplink) = valley(weather, "");
    (0..DRAWS)
        .map(|_| uplink.send(&network, Duration::ZERO, NodeId(to), 100).deliveries().collect())
        .collect()
}

#[track_caller]
fn assert_near(measured: f64, told: f64) {
    assert!((measured / told - 1.0).abs() < 0.04, "measured {measured}, told {told}");
}

#[test]
fn losses_come_at_the_rate_and_in_the_runs_told() {
    for (loss, burst, run) in [(0.15, 1.0, 1.0 / 0.85), (0.1, 4.0, 4.0), (0.5, 8.0, 8.0), (0.9, 2.0, 10.0)] {
        let fates = fates(&format!("loss={loss}, loss_burst={burst}"), 1);
        let lost = fates.iter().filter(|fate| fate.is_empty()).count() as f64;
        let runs = fates.split(|fate| !fate.is_empty()).filter(|run| !run.is_empty()).count() as f64;
        assert_near(lost / DRAWS as f64, loss);
        assert_near(lost / runs, run);
    }
    assert!(fates("loss=1", 1).iter().all(Vec::is_empty));
}

#[test]
fn delay_grows_with_distance_and_jitter_adds_to_it() {
    for (to, least) in [(1, 5.0), (50, 15.0), (99, 25.0)] {
        let ms: Vec<_> = fates("", to).iter().map(|fate| fate[0].at.as_secs_f64() * 1e3).collect();
        assert!(ms.iter().all(|ms| (least..=least + 5.0).contains(ms)));
        assert_near(ms.iter().sum::<f64>() / DRAWS as f64, least + 2.5);
    }
}

#[test]
fn datagrams_are_doubled_and_damaged_as_told() {
    let arrivals = fates("duplicate=0.2, corrupt=0.1", 1).concat();
    assert_near((arrivals.len() - DRAWS) as f64 / DRAWS as f64, 0.2);
    let damaged = arrivals.iter().filter(|delivery| {
        let mut datagram = [0; 100];
        delivery.damage(&mut datagram);
        datagram != [0; 100]
    });
    assert_near(damaged.count() as f64 / arrivals.len() as f64, 0.1);
}

#[test]
fn the_uplink_carries_its_rate_and_queues_a_quarter_second() {
    let (network, mut uplink) = valley("uplink_mbit=10, delay_ms=[0, 0], jitter_ms=0", "");
    let mut carried = 0;
    for tick in 0..40_000 {
        let now = Duration::from_micros(250 * tick);
        for delivery in uplink.send(&network, now, NodeId(1), 1000 - HEADER_BYTES).deliveries() {
            assert!(delivery.at - now <= QUEUE_MAX + Duration::from_millis(1));
            carried += 8000;
        }
    }
    assert_eq!(carried / 100_000, 1025, "10 s at 10 Mbit/s, and a full queue");
    assert_eq!(uplink.take_dropped_bytes(), (40_000 - carried / 8000) * (1000 - HEADER_BYTES) as u64);
}

/// The Mbit/s that reach node 0 from each sender, when each offers 32 for 10 s. Nodes 1 and 2 lie.
fn received_mbit<const N: usize>(weather: &str, events: &str, senders: [u16; N]) -> [u64; N] {
    let network = valley(weather, events).0;
    let mut downlink = Downlink::new(NodeId(0), &[None, Some(Act::Flood), Some(Act::Flood), None]);
    let mut bits = [0; N];
    for now in (0..40_000).map(|tick| Duration::from_micros(250 * tick)) {
        for (from, bits) in senders.into_iter().zip(&mut bits) {
            if let Some(at) = downlink.receive(&network, now, NodeId(from), 1000 - HEADER_BYTES) {
                assert!(at - now <= QUEUE_MAX + Duration::from_millis(4));
                *bits += 8000;
            }
        }
    }
    bits.map(|bits| bits / 10_000_000)
}

#[test]
fn the_downlink_carries_its_own_rate_or_else_the_uplinks() {
    assert_eq!(received_mbit("uplink_mbit=10", "", [3]), [10]);
    assert_eq!(received_mbit("uplink_mbit=10, downlink_mbit=20", "", [3]), [20]);
    assert_eq!(received_mbit("uplink_mbit=10, downlink_mbit=0", "", [3]), [32]);
    assert_eq!(received_mbit("uplink_mbit=10", "{at=0, do='weather', nodes='all', uplink_mbit=2}", [3]), [2]);
}

#[test]
fn liars_together_get_half_of_a_correct_nodes_downlink() {
    assert_eq!(received_mbit("uplink_mbit=20", "", [1]), [10]);
    let [first, second, correct] = received_mbit("uplink_mbit=64", "", [1, 2, 3]);
    assert!(first + second <= 32 && correct >= 31, "{first}, {second} and {correct}");
}

#[test]
fn cuts_stop_what_they_say_and_nothing_else() {
    let pairs = [(0, 1), (0, 70), (70, 0), (70, 71)];
    for (one_way, expected) in [(false, [false, true, true, false]), (true, [false, true, false, false])] {
        let (network, mut uplink) =
            valley("", &format!("{{at=0, do='cut', nodes='reach:0-0.5', one_way={one_way}}}"));
        assert_eq!(pairs.map(|(from, to)| network.is_cut(NodeId(from), NodeId(to))), expected);
        assert_eq!(uplink.send(&network, Duration::ZERO, NodeId(70), 9).copies().count(), 0);
        assert!(network.client_trip(NodeId(0), NodeId(70), &mut uplink.rng).is_some());
    }
    let (network, _) = valley("", "{at=0, do='cut-links', nodes='reach:0-0.9', share=0.5}");
    let links = (0..100).flat_map(|a| (0..a).map(move |b| (NodeId(a), NodeId(b))));
    let cut: Vec<_> = links.filter(|&(a, b)| network.is_cut(a, b)).collect();
    assert!(cut.iter().all(|&(a, b)| network.is_cut(b, a) && b.0 < 90));
    assert_near(cut.len() as f64, 0.5 * (4950.0 - 45.0));
}

#[test]
fn a_datagram_reaches_only_so_many_neighbours() {
    let reached = |weather, events| {
        let (network, mut uplink) = valley(weather, events);
        (1..100).filter(|&to| uplink.send(&network, Duration::ZERO, NodeId(to), 9).copies().count() > 0).max()
    };
    assert_eq!(reached("neighbours=4", ""), Some(4));
    assert_eq!(reached("", "{at=0, do='weather', nodes='reach:0-0.01', neighbours=2}"), Some(2));
}

#[test]
fn a_datagram_that_is_lost_still_sets_out_over_the_backhauls() {
    let (network, mut uplink) = valley("sites=10, loss=1", "");
    let copies = Vec::from_iter(uplink.send(&network, Duration::ZERO, NodeId(99), 9).copies());
    assert_eq!(copies, [(Duration::ZERO, None)]);
    assert_eq!([9, 10, 99].map(|to| network.way(NodeId(0), NodeId(to), 9).goal), [0, 1, 9]);
}

#[test]
fn a_link_takes_the_worse_weather_of_its_ends() {
    let events = "{at=0, do='weather', nodes='reach:0-0.1', loss=0.5, jitter_ms=1, uplink_mbit=2},
        {at=0, do='weather', nodes='reach:0.9-1', loss=0.3, jitter_ms=40}";
    let (network, _) = valley("loss=0.1, uplink_mbit=50", events);
    let link = |from, to| {
        let weather = network.link(NodeId(from), NodeId(to));
        (weather.loss, weather.jitter_ms, weather.uplink_mbit)
    };
    assert_eq!([link(0, 99), link(99, 0)], [(0.5, 40.0, 2.0), (0.5, 40.0, 50.0)]);
    assert_eq!([link(50, 0), link(50, 51)], [(0.5, 1.0, 50.0), (0.1, 5.0, 50.0)]);
}
