//! Vertices that have become whole, and the check of their entries.

use super::Machine;
use crate::broadcast::batch::Finding;
use crate::wire::vertex::Vertex;

impl Machine {
    /// Checks the vertices that have become whole, and keeps the valid ones. Their edges are judged when
    /// they are echoed, since the certificates for them may come later.
    pub(super) fn check_vertices(&mut self) {
        for vertex in self.broadcast.finish(&mut self.cx, &self.dag) {
            match vertex.is_well_formed(&self.cx.params) {
                true => self.batch.add(vertex, self.cx.now),
                false => self.condemn(&vertex),
            }
        }
        let vertices = self.batch.take(&mut self.cx, &self.dag);
        if !vertices.is_empty() {
            self.begin_check(vertices);
        }
        while let Some((vertices, finding)) = self.batch.take_checked(self.dag.floor()) {
            for vertex in vertices {
                match finding {
                    Finding::Signed => self.accept(vertex),
                    Finding::Forged => self.condemn(&vertex),
                    Finding::Suspect => self.begin_check(vec![vertex]),
                }
            }
        }
    }

    fn condemn(&mut self, vertex: &Vertex) {
        self.agenda.press();
        self.broadcast.condemn(vertex);
    }

    fn accept(&mut self, vertex: Vertex) {
        self.agenda.press();
        self.blame.charge(&self.cx, &self.dag, &self.ledger, &vertex);
        if let Some(at) = self.voter.ballot(vertex.header().slot.round).and_then(|ballot| ballot.opened_at) {
            self.blame.time(&mut self.cx, &self.dag, vertex.header(), at, self.prober.quick_at());
        }
        vertex.body.entries.iter().for_each(|entry| self.verified.insert(entry));
        self.take_as_call(&vertex);
        let (round, arrears) = (vertex.header().slot.round, &self.allowances.arrears);
        if vertex.body.entries.iter().any(|entry| arrears.shuns(round, entry, self.cx.now)) {
            self.dag.shun(vertex.header());
        }
        self.keep(vertex);
    }

    pub(super) fn keep(&mut self, vertex: Vertex) {
        self.cx.wal.record_vertex(&vertex, self.broadcast.encoded_body(vertex.header()));
        self.cx.shares.add_data(vertex.header().entry_bytes.into());
        self.dag.add_vertex(vertex);
    }

    /// All nodes must agree on this, however far their logs reach. So even an entry that is sealed already is checked.
    fn begin_check(&mut self, vertices: Vec<Vertex>) {
        let all = vertices.iter().flat_map(|vertex| &vertex.body.entries);
        let mut entries = Vec::with_capacity(all.clone().count());
        entries.extend(
            all.filter(|entry| !self.verified.contains(entry) && !self.mempool.holds(entry)).cloned(),
        );
        self.batch.await_verdict(vertices, self.cx.keys.begin_check(entries));
    }
}
