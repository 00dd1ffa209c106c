//! A follower whose one link to all the nodes is little faster than the log.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::flapping::flood;
use crate::gates::{ALERT, wait_for_answer};
use crate::harness::Site;

/// What a packet takes at 512 kbit/s.
const PACKET_BYTES: usize = 1_280;
const PACKET_TIME: Duration = Duration::from_millis(20);

/// All that nodes send takes its turn on the one link, even if the follower no longer wants it.
async fn relay(listener: TcpListener, node: SocketAddr, link: Arc<Mutex<()>>) -> io::Result<()> {
    loop {
        let (mut asks, mut follower) = listener.accept().await?.0.into_split();
        let ((mut answers, mut node), link) = (TcpStream::connect(node).await?.into_split(), link.clone());
        follower.as_ref().set_nodelay(true)?;
        tokio::spawn(async move { io::copy(&mut asks, &mut node).await });
        tokio::spawn(async move {
            let mut packet = [0; PACKET_BYTES];
            while let Ok(size @ 1..) = answers.read(&mut packet).await {
                let _turn = link.lock().await;
                sleep(PACKET_TIME * size as u32 / PACKET_BYTES as u32).await;
                follower.write_all(&packet[..size]).await?;
            }
            io::Result::Ok(())
        });
    }
}

#[test]
fn a_follower_on_a_thin_link_names_it_and_catches_up() {
    let (site, runtime, link) = (Site::start(), Runtime::new().unwrap(), Arc::<Mutex<()>>::default());
    let thin = site.valley.roster.clone().with_addresses(|node| {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let (address, url) =
            (site.address(node.index()), format!("http://{}", listener.local_addr().unwrap()));
        runtime.spawn(relay(listener, address, link.clone()));
        (address, url)
    });
    site.write("thin.toml", &thin.to_toml());
    flood(&site, 7, std::iter::repeat_n(0, 6_000));
    site.submit(0, "level=2.6");

    let mut follower = site.spawn("follow --roster thin.toml --rules rules.toml --state state");
    follower.wait_for("STALE: this follower's own link is slow");
    wait_for_answer(&site, "ford-high --state state", ALERT, "gauge-0");
    assert!(!follower.has_said("quorum"), "{:#?}", follower.lines());
}
