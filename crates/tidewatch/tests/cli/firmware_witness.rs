//! Firmware knows of a seal that a quorum of the nodes has forgotten.

use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use tidewatch_firmware::{
    Entry, Gauge, Measurement, Settings, Settled, SoftwareKeys, Spool, Valley, expand_key,
};
use tidewatch_node::{Config, free_addresses};

use crate::harness::eventually;
use crate::witnesses::put_back_beside;

#[derive(Default)]
struct Memory(Vec<Entry>, u64);

impl Spool for Memory {
    fn last(&self) -> u64 {
        self.0.len() as u64
    }

    fn append(&mut self, entry: &Entry, released: u64) -> bool {
        self.1 = released;
        self.0.push(entry.clone());
        true
    }

    fn read(&self, place: u64) -> Option<Entry> {
        self.0.get(place.checked_sub(1)? as usize).cloned()
    }

    fn released(&self) -> u64 {
        self.1
    }

    fn release(&mut self, place: u64) {
        self.1 = place;
    }
}

/// Records each level that it is given, until nobody can give it more.
pub(crate) fn run(
    valley: &tidewatch_proof::Valley,
    sensor: u32,
    nodes: &[SocketAddr],
    levels: &Receiver<i32>,
    settled: &Sender<Settled>,
) {
    let vote_keys =
        Vec::from_iter(valley.roster.nodes().iter().filter_map(|it| expand_key(&it.keys.vote_key)));
    let fitted = Valley { network: valley.roster.params().network, epoch: 1, vote_keys: &vote_keys };
    let settings = Settings {
        sensor,
        addresses: nodes.len() as u16,
        answer_wait: Duration::from_millis(500),
        bytes_per_s: u32::MAX,
        receipt_interval: Duration::ZERO,
        first_id: 0,
    };
    let mut gauge = Gauge::new(
        settings,
        SoftwareKeys::new(fitted, &valley.sensors[sensor as usize].seed()),
        Memory::default(),
    );
    let (socket, started, mut datagram) =
        (UdpSocket::bind("127.0.0.1:0").expect("a port"), Instant::now(), [0; _]);
    socket.set_read_timeout(Some(Duration::from_millis(20))).expect("it is not zero");
    loop {
        match levels.try_recv() {
            Ok(value) => _ = gauge.record(1, &[Measurement { kind: 1, exponent: 0, value }]),
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => return,
        }
        while let Some((node, length)) = gauge.poll(started.elapsed(), &mut datagram) {
            socket.send_to(&datagram[..length], nodes[usize::from(node)]).ok();
        }
        if let Ok((length, from)) = socket.recv_from(&mut datagram)
            && let Some(node) = nodes.iter().position(|&it| it == from)
            && let Ok(Some(news)) = gauge.receive(started.elapsed(), node as u16, &datagram[..length])
        {
            settled.send(news).ok();
        }
    }
}

#[test]
fn firmware_shows_up_whole_machines_that_were_put_back() {
    put_back_beside(|site| {
        let nodes = free_addresses(3).expect("free ports");
        site.nodes.fill_with(|| None);
        for (node, address) in (0..).zip(&nodes) {
            let path = site.path(&format!("node-{node}/node.toml"));
            Config { coap: Some(*address), ..Config::load(&path).unwrap() }.save(&path).unwrap();
            site.start_node(node);
        }
        let (valley, (give, levels), (tell, settled)) =
            (site.valley.clone(), mpsc::channel(), mpsc::channel());
        thread::spawn(move || run(&valley, 0, &nodes, &levels, &tell));
        give.send(9).unwrap();
        assert_eq!(eventually(|| "a receipt".into(), || settled.try_recv().ok()), Settled::Saved(1));
        site.nodes.fill_with(|| None);
        give.send(8).unwrap();
        give
    });
}
