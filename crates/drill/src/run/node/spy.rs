//! What an attacker who sits on the wire knows of where the valley stands.
//!
//! A request for a node's status would call the roll, which adds traffic and waits for the very nodes that were just struck.
//! So a drill's node tells its public state on a local socket of its own, at once.

use std::io;
use std::net::SocketAddr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixListener, UnixStream};
use std::thread;
use std::time::Duration;

use tidewatch_node::Node;

use crate::plan::PublicState;

/// Answers for this node from now on.
pub(super) fn serve(node: &Node) -> io::Result<()> {
    let (listener, observe) = (UnixListener::bind_addr(&address(node.config.http)?)?, node.observer());
    thread::spawn(move || {
        for asker in listener.incoming().flatten() {
            _ = serde_json::to_writer(io::BufWriter::new(asker), &observe().map(PublicState::from));
        }
    });
    Ok(())
}

/// Asks the node on this machine that serves HTTP there.
pub(in crate::run) fn ask(http: SocketAddr, patience: Duration) -> Option<PublicState> {
    let node = UnixStream::connect_addr(&address(http).ok()?).ok()?;
    node.set_read_timeout(Some(patience)).ok()?;
    serde_json::from_reader(io::BufReader::new(node)).ok()?
}

/// Such a name leaves no file behind, and is as unique as the port.
fn address(http: SocketAddr) -> io::Result<net::SocketAddr> {
    net::SocketAddr::from_abstract_name(format!("tidewatch-drill-{}", http.port()))
}
