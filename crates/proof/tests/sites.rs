//! How a roster's sites follow from its nodes' records.

use tidewatch_proof::{Change, NodeId, Roster, Sites, Successor, Valley};

fn valley(nodes: &[(&str, f64)]) -> tidewatch_proof::Result<Valley> {
    Valley::with([3; 32], nodes.len(), 1, |file| {
        for (node, &(site, km)) in file.nodes.iter_mut().zip(nodes) {
            (node.site, node.km) = (Some(site.to_owned()).filter(|it| !it.is_empty()), km);
        }
    })
}

fn numbers(nodes: &[(&str, f64)]) -> Vec<usize> {
    let sites = Sites::new(valley(nodes).expect("the roster is sound").roster.nodes());
    (0..nodes.len() as u16).map(|id| sites.of(NodeId(id))).collect()
}

#[test]
fn sites_lie_in_the_order_of_their_nodes_and_one_false_km_moves_none() {
    assert_eq!(
        numbers(&[("sea", 90.0), ("mill", 40.0), ("dam", 2.0), ("mill", 410.0), ("mill", 42.0)]),
        [2, 1, 0, 1, 1]
    );
    assert_eq!(numbers(&[("sea", 0.0), ("dam", 0.0), ("sea", 0.0), ("mill", 0.0)]), [0, 1, 0, 2]);
}

#[test]
fn a_node_with_no_site_joins_the_nearest_and_a_roster_with_none_is_one_site() {
    assert_eq!(numbers(&[("", 80.0), ("dam", 2.0), ("sea", 90.0), ("", 30.0)]), [1, 0, 1, 0]);
    assert_eq!(numbers(&[("", 0.0), ("dam", 0.0), ("sea", 0.0), ("", 0.0)]), [0, 0, 1, 1]);
    assert_eq!(numbers(&[("", 1.0), ("", 2.0), ("", 3.0), ("", 4.0)]), [0; 4]);
}

#[test]
fn sites_leave_the_network_alone_and_come_with_a_change() {
    let plain = valley(&[("", 1.0); 4]).unwrap().with_authority(&[1; 32], 1, None).unwrap().roster;
    let named = valley(&[("dam", 1.0), ("dam", 1.0), ("sea", 1.0), ("sea", 1.0)]).unwrap();
    let named = named.with_authority(&[1; 32], 1, None).unwrap().roster;
    assert_eq!(plain.hash(), named.hash());
    assert!(!plain.to_toml().contains("site"));
    assert_eq!(Roster::from_toml(&named.to_toml()).unwrap().file(), named.file());

    let text = Change::between(&plain, named.file()).to_text().unwrap();
    let sites = Sites::new(&Successor::new(&plain, &text).unwrap().file.nodes);
    assert_eq!((sites.name(1), sites.members(1)), (Some("sea"), &[NodeId(2), NodeId(3)][..]));
    assert!(valley(&[("a\nb", 1.0); 4]).is_err());
}
