//! The thread that serves clients, by HTTP and by CoAP, and that does the node's chores.

use crate::Node;
use crate::http::connection::Door;
use crate::http::{all_routes, roster, router, routes_without_operators, server, socket};
use crate::service::access::Access;
use crate::service::{Api, ahead, chores, comparison, statements};
use crate::{coap, retention};
use axum::http::HeaderMap;
use std::io;
use std::net::{TcpListener, UdpSocket};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;
use tidewatch_store::Reader;
use tokio::signal::unix::{SignalKind, signal};

/// Threads for reads that may go to the disk. They start when needed, and stay: see [`crate::heap`].
const DISK_THREADS_MAX: usize = 2;
/// How long a node that is stopping waits for them.
const DISK_PATIENCE: Duration = Duration::from_secs(5);
/// A bound socket, and who may use it.
pub(crate) struct Listener {
    pub(crate) socket: TcpListener,
    pub(crate) access: Arc<Access>,
    pub(crate) url: String,
}

/// Starts the thread, which ends when the node is stopped, and stops the node on SIGTERM or SIGINT.
/// It gives true if it has stopped the node so that it starts again from a snapshot.
pub(crate) fn spawn(
    node: &Node,
    listener: Listener,
    operators: Option<Listener>,
    coap: Option<UdpSocket>,
    log: Reader,
    headers: HeaderMap,
) -> io::Result<JoinHandle<bool>> {
    let access = operators.iter().chain([&listener]).map(|listener| listener.access.clone()).collect();
    let (api, pass_nonces_on) = Api::new(node, log, access);
    let runtime = new_runtime()?;

    let open = |Listener { socket, access, .. }, routes| {
        let _inside = runtime.enter();
        socket::prepare(&socket)?;
        let door = Door { router: router(&api, routes, headers.clone()), access };
        io::Result::Ok((tokio::net::TcpListener::from_std(socket)?, door))
    };
    let doors = match operators {
        Some(operators) => vec![open(listener, routes_without_operators())?, open(operators, all_routes())?],
        None => vec![open(listener, all_routes())?],
    };
    let (mut terminate, mut interrupt) = {
        let _inside = runtime.enter();
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?)
    };
    runtime.spawn(server::serve(doors, api.limits, server::Scope::Process, api.server.clone()));
    if let Some(socket) = coap {
        let _inside = runtime.enter();
        socket.set_nonblocking(true)?;
        runtime.spawn(coap::serve(api.clone(), tokio::net::UdpSocket::from_std(socket)?));
    }
    runtime.spawn(api.scanner.clone().spawn(api.log.clone(), api.archives.clone())?);
    runtime.spawn(pass_nonces_on);
    api.surveyor.resume(runtime.handle(), api.statements_for_the_page());
    spawn_chores(&runtime, &api);

    let mut stopped = api.bridge.stopped.subscribe();
    std::thread::Builder::new().name("http".into()).spawn(move || {
        let must_restart = runtime.block_on(async {
            tokio::select! {
                _ = terminate.recv() => false,
                _ = interrupt.recv() => false,
                _ = stopped.wait_for(|&stopped| stopped) => false,
                () = retention::keep(api.clone()) => true,
            }
        });
        api.bridge.stop();
        runtime.shutdown_timeout(DISK_PATIENCE);
        must_restart
    })
}

fn spawn_chores(runtime: &tokio::runtime::Runtime, api: &Arc<Api>) {
    runtime.spawn(chores::check_groups(api.clone()));
    runtime.spawn(chores::feel_pressure(api.clone()));
    runtime.spawn(chores::scrub(api.clone()));
    runtime.spawn(ahead::keep(api.clone()));
    runtime.spawn(statements::keep(api.clone()));
    runtime.spawn(roster::fetch_strays(api.clone()));
    runtime.spawn(roster::check_peers_certificates(api.clone()));
    api.access.iter().for_each(|access| drop(runtime.spawn(access.clone().warn_of_troubles())));
    runtime.spawn(comparison::compare(api.clone()));
    runtime.spawn(chores::watch_reads(api.clone()));
    runtime.spawn(chores::reassure_systemd(api.clone()));
}

fn new_runtime() -> io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(DISK_THREADS_MAX)
        .thread_keep_alive(Duration::MAX)
        .thread_name("disk")
        .build()
}
