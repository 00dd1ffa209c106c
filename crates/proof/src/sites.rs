//! Which nodes share a place, and in which order those places lie along the valley.

use std::collections::HashMap;

use crate::{NodeId, NodeRecord};

/// A roster's sites, numbered from 0 down the river. Nothing but speed depends on them.
///
/// A site stands at the median `km` of the nodes that name it, and sites at one `km` keep the roster's order. A node that
/// names none belongs to the site of the nearest node that does. A roster that names none is one site.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Sites {
    numbers: Vec<u16>,
    members: Vec<Vec<NodeId>>,
    names: Vec<String>,
}

impl Sites {
    /// The sites of these nodes, whose ids are their places in the list.
    pub fn new(nodes: &[NodeRecord]) -> Self {
        let named =
            Vec::from_iter((0..).zip(nodes).filter_map(|(id, it)| Some((id, it.site.as_deref()?, it.km))));
        let mut places: HashMap<&str, (usize, Vec<f64>)> = HashMap::new();
        for &(id, name, km) in &named {
            places.entry(name).or_insert((id, Vec::new())).1.push(km);
        }
        let mut order = Vec::from_iter(places.into_iter().map(|(name, (first, mut kms))| {
            kms.sort_by(f64::total_cmp);
            (kms[kms.len() / 2], first, name)
        }));
        order.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
        let numbers: HashMap<&str, u16> = order.iter().map(|it| it.2).zip(0..).collect();

        let nearest = |id: usize, km: f64| {
            let away = |it: &(usize, &str, f64)| ((it.2 - km).abs(), it.0.abs_diff(id));
            let by_distance = |a: (f64, usize), b: (f64, usize)| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1));
            named.iter().min_by(|a, b| by_distance(away(a), away(b))).map(|it| it.1)
        };
        let number = |(id, node): (usize, &NodeRecord)| {
            node.site.as_deref().or_else(|| nearest(id, node.km)).map_or(0, |name| numbers[name])
        };
        let names = order.iter().map(|it| it.2.to_owned()).collect();
        Self { names, ..Self::numbered(nodes.iter().enumerate().map(number)) }
    }

    /// Sites with no names, from the number of each node's. No number below the highest may be left out.
    pub fn numbered(numbers: impl IntoIterator<Item = u16>) -> Self {
        let numbers = Vec::from_iter(numbers);
        let mut members = vec![Vec::new(); numbers.iter().max().map_or(0, |&last| usize::from(last)) + 1];
        for (node, &site) in (0..).map(NodeId).zip(&numbers) {
            members[usize::from(site)].push(node);
        }
        Self { numbers, members, names: Vec::new() }
    }

    /// How many there are, which is at least one.
    pub fn count(&self) -> usize {
        self.members.len()
    }

    /// The number of a node's site.
    pub fn of(&self, node: NodeId) -> usize {
        self.numbers[node.index()].into()
    }

    /// A site's nodes, in the roster's order.
    pub fn members(&self, site: usize) -> &[NodeId] {
        &self.members[site]
    }

    /// A site's name, unless the roster names none.
    pub fn name(&self, site: usize) -> Option<&str> {
        self.names.get(site).map(String::as_str)
    }

    /// How many links between sites lie between two nodes, if each site is joined to the next.
    pub fn distance(&self, a: NodeId, b: NodeId) -> usize {
        self.of(a).abs_diff(self.of(b))
    }
}
