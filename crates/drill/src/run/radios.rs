//! Radio gauges on real sockets: one task and one port for each.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use tidewatch_proof::{Entry, NodeId, SensorId};
use tokio::net::UdpSocket;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::sleep_until;

use super::recorder::Recorder;
use crate::radio::{Output, Radio, Radios};

/// Room for any answer.
const DATAGRAM_BYTES_MAX: usize = 4096;

/// The radio gauges of one stretch of the valley.
pub(super) struct RadioTasks {
    radios: Radios,
    /// Where each node listens for CoAP.
    addresses: Arc<[SocketAddr]>,
    readings: HashMap<SensorId, UnboundedSender<Entry>>,
}

impl RadioTasks {
    pub(super) fn new(radios: Radios, addresses: Arc<[SocketAddr]>) -> Self {
        Self { radios, addresses, readings: HashMap::new() }
    }

    /// Hands a reading to its gauge, which runs from its first reading to the drill's end.
    pub(super) fn record(&mut self, entry: Entry, recorder: &Recorder) {
        let sensor = entry.sensor();
        let start = || {
            let (sender, readings) = unbounded_channel();
            let (radio, addresses, recorder) =
                (self.radios.fit(sensor), self.addresses.clone(), recorder.clone());
            tokio::spawn(async move {
                if let Err(why) = run(radio, readings, &addresses, &recorder).await {
                    recorder.tell(move |checker, _| {
                        checker.failure(format!("sensor {sensor} has no socket: {why}"))
                    });
                }
            });
            sender
        };
        self.readings.entry(sensor).or_insert_with(start).send(entry).ok();
    }
}

async fn run(
    mut radio: Radio,
    mut readings: UnboundedReceiver<Entry>,
    addresses: &[SocketAddr],
    recorder: &Recorder,
) -> io::Result<()> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
    let mut buffer = [0; DATAGRAM_BYTES_MAX];
    loop {
        while let Some(output) = radio.poll(recorder.now()) {
            match output {
                // One that cannot be sent is one more lost datagram.
                Output::Datagram(node, datagram) => {
                    _ = socket.send_to(&datagram, addresses[node.index()]).await
                }
                Output::Evidence(evidence) => recorder.tell(|checker, now| evidence.tell(now, checker)),
            }
        }
        let deadline = radio.deadline();
        tokio::select! {
            Some(entry) = readings.recv() => radio.record(&entry),
            received = socket.recv_from(&mut buffer) => {
                let (length, from) = received?;
                if let Some(node) = addresses.iter().position(|&address| address == from) {
                    radio.hear(recorder.now(), NodeId(node as u16), buffer[..length].into());
                }
            }
            () = sleep_until(recorder.instant(deadline.unwrap_or_default()).into()), if deadline.is_some() => {}
        }
    }
}
