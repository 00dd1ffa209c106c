//! Starting a node on its disk, and running its threads.

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::sync::Arc;

use tidewatch_protocol::epoch::{Identity, Member};
use tidewatch_protocol::{Engine, Input};
use tidewatch_store::{Disk, Reader, Store};
use tracing::{info, warn};

use crate::books::Bookkeeper;
use crate::driver::Driver;
use crate::host::NodeHost;
use crate::node::{Node, allow_all_descriptors, fit_to_descriptors, listen};
use crate::place::Place;
use crate::service::access::Access;
use crate::serving::{self, Listener};
use crate::stamps::Stamps;
use crate::syncer::{Stopping, Syncer};
use crate::{Config, Error, Operators, Result, Transport, Wrap, adoption};

impl Node {
    /// Recovers what is on `disk`, and starts the protocol on it.
    pub fn start(&self, disk: impl Disk + 'static) -> Result<(Box<dyn Engine>, Reader)> {
        self.start_wrapped(disk, Box::new(|engine, _, _| engine))
    }

    /// The same, with something around each epoch's machine.
    pub fn start_wrapped(&self, disk: impl Disk + 'static, wrap: Wrap) -> Result<(Box<dyn Engine>, Reader)> {
        let public = self.secret.public();
        let (bell, stopping, is_folder) = (&self.bridge.disk_bell, Stopping::default(), disk.is_folder());
        let (mut store, mut recovered) =
            Store::open(disk, self.owner()).map_err(Error::starting(&self.config.data))?;
        let stamp = || -> io::Result<bool> {
            let life = Stamps::read(self, &store)?.begin_life(&mut store, &mut recovered)?;
            let is_rebooted = life.is_rebooted;
            life.follow(&mut store, self.bridge.clone(), &stopping).map(|()| is_rebooted)
        };
        let is_rebooted = is_folder.then(stamp).transpose().map_err(Error::file(&self.config.data))?;
        adoption::apply(&self.config.data, &mut store).map_err(Error::file(&self.config.data))?;
        let syncer = |name| Syncer::spawn(name, bell.clone(), stopping.clone()).map_err(Error::System);
        let store = store.with_runners(syncer("journal")?, syncer("checkpoint")?, syncer("segment")?);
        let store = store.with_log_runners(syncer("writes")?, syncer("reads")?, syncer("mends")?);
        let log = store.reader();
        let disk = store
            .into_disk(recovered, Some(Box::new(syncer("epochs")?)))
            .map_err(Error::file(&self.config.data))?;
        let identity = Identity {
            roster: self.roster.clone(),
            public,
            host: Box::new(NodeHost {
                bridge: self.bridge.clone(),
                secret: self.secret.clone(),
                release: self.release.clone(),
                wrap,
                bookkeeper: Bookkeeper::open(&self.config.data).map_err(Error::System)?,
            }),
            entropy: self.entropy,
        };
        let mut member = Member::start(identity, disk, self.clock.now())
            .map_err(|error| Error::of_protocol(error, Error::file(&self.config.data)))?;
        if is_rebooted == Some(true) {
            member.handle(self.clock.now(), Input::Rebooted);
        }
        self.bridge.place.send_replace(Arc::new(Place::new(member.standing(), &public)));
        Ok((Box::new(member), log))
    }

    /// Runs the protocol on this thread and HTTP on another, until SIGTERM, SIGINT, a [`Stop`](crate::Stop)
    /// or an error.
    ///
    /// All that matters was synced before anyone heard of it, so the node may as well be killed. But only a stop
    /// without an error leaves every saved reading in the log, where the journal is not needed to read it.
    pub fn run(mut self, parts: Parts) -> Result<()> {
        allow_all_descriptors();
        fit_to_descriptors(&mut self.config.limits);
        let Config { http, tls, tokens, operators, .. } = &self.config;
        let key = Some(self.secret.public().key);
        let listener = listen_for_http("http", *http, Access::load(tls.as_ref(), tokens.as_ref(), key)?)?;
        let operators = operators.as_ref().map(|Operators { http, tokens, tls }| {
            listen_for_http("operators.http", *http, Access::load(tls.as_ref(), tokens.as_ref(), key)?)
        });
        let operators = operators.transpose()?;
        let urls = match &operators {
            Some(operators) => format!("{} and its page at {}", listener.url, operators.url),
            None => listener.url.clone(),
        };
        if listener.access.is_restricted() && self.config.coap.is_some() {
            warn!(
                "CoAP has no TLS and no tokens: whoever reaches `coap` can read each gauge's last reading."
            );
        }
        let coap = self
            .config
            .coap
            .map(|address| listen("coap", address, || UdpSocket::bind(address)))
            .transpose()?;
        let http = serving::spawn(&self, listener, operators, coap, parts.log.clone(), parts.headers)
            .map_err(Error::System)?;

        let who = self.bridge.place().seat().map_or("A node".into(), |id| format!("Node {id}"));
        info!("{who} of {} has started, with its API at {urls}", self.roster.name());
        let outcome = Driver::new(&self, parts.transport, parts.engine, parts.log).run();

        self.bridge.stop();
        let must_restart = http.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        outcome.and(if must_restart { Err(Error::Restart) } else { Ok(()) })
    }
}

/// What a node runs on. Each part can be wrapped or replaced.
pub struct Parts {
    /// The way to its peers.
    pub transport: Box<dyn Transport>,
    /// The protocol.
    pub engine: Box<dyn Engine>,
    /// The log that the engine writes.
    pub log: Reader,
    /// Headers to add to every HTTP answer.
    pub headers: axum::http::HeaderMap,
}

impl Parts {
    /// With no extra headers.
    pub fn new(transport: Box<dyn Transport>, engine: Box<dyn Engine>, log: Reader) -> Self {
        Self { transport, engine, log, headers: axum::http::HeaderMap::new() }
    }
}

fn listen_for_http(key: &'static str, address: SocketAddr, access: Access) -> Result<Listener> {
    let socket = listen(key, address, || TcpListener::bind(address))?;
    Ok(Listener { socket, url: format!("{}://{address}", access.scheme()), access: Arc::new(access) })
}
