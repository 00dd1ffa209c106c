//! Programs behind a NAT that forgets their connections, or picks their ports.

use std::net::SocketAddr;

use tidewatch_node::Condition;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::gates::{ALERT, CLEAR, key, wait_for_answer};
use crate::harness::Site;
use crate::mosquitto::Mosquitto;

const PINGREQ: [u8; 2] = [0xc0, 0];
const PINGRESP: [u8; 2] = [0xd0, 0];

/// Carries each connection to the broker, until the next change of `forgetting`.
async fn nat(listener: TcpListener, broker: SocketAddr, forgetting: watch::Sender<()>) -> io::Result<()> {
    loop {
        let near = listener.accept().await?.0;
        tokio::spawn(carry(near, TcpStream::connect(broker).await?, forgetting.subscribe()));
    }
}

/// A forgotten connection still has its pings answered, so that a client which waits for them to fail waits for ever.
async fn carry(
    mut near: TcpStream,
    mut far: TcpStream,
    mut forgetting: watch::Receiver<()>,
) -> io::Result<()> {
    tokio::select! {
        ended = io::copy_bidirectional(&mut near, &mut far) => return ended.map(drop),
        _ = forgetting.changed() => {}
    }
    let mut bytes = Vec::with_capacity(1 << 16);
    while near.read_buf(&mut bytes).await? > 0 {
        if bytes.ends_with(&PINGREQ) {
            near.write_all(&PINGRESP).await?;
        }
        bytes.clear();
    }
    Ok(())
}

#[test]
fn a_forgotten_follower_answers_its_gate_again_without_waiting_for_pings() {
    let (site, runtime) = (Site::start(), Runtime::new().unwrap());
    let (broker, forgetting) = (Mosquitto::start(&site), watch::Sender::new(()));
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let near = listener.local_addr().unwrap();
    runtime.spawn(nat(listener, broker.address, forgetting.clone()));
    site.write("secret", "sixteen bytes or more");
    let mut follower = site.spawn(&format!("follow --rules rules.toml --mqtt {near} --secret secret"));
    let ask = format!("ford-high --mqtt {} {}", broker.address, key(&site));
    site.submit(0, "level=1");
    // The second answer shows that the first state's acknowledgement has reached the follower.
    (0..2).for_each(|_| wait_for_answer(&site, &ask, CLEAR, ""));

    forgetting.send_replace(());
    site.submit(0, "level=4");
    follower.wait_for("it has stopped answering");
    wait_for_answer(&site, &ask, ALERT, "");
}

/// Its peers see its datagrams come from another port than the roster's, and nothing listens at that one.
#[test]
fn a_node_is_found_wherever_its_datagrams_come_from() {
    let mut site = Site::laid_out();
    site.write("node-3/node.toml", &format!("udp = \"127.0.0.1:0\"\n{}", site.read("node-3/node.toml")));
    site.start_all();
    site.wait_for_status(0, |status| status.counts.moved_peers == 1);
    site.node(3).stop();
    site.start_node(3);
    site.wait_for_status(3, |status| status.condition == Condition::Healthy);
    site.node(2).stop();
    assert!(site.run("verify", &site.submit(0, "level=1").to_string()).contains("gauge-0 #1"));
}
