//! Wires one validator together: Commonware's network and engine, the application, and HTTP.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::serve::ListenerExt;
use commonware_actor::Feedback;
use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_consensus::Reporter;
use commonware_consensus::simplex::elector::{Config as _, Elector, RoundRobin, RoundRobinElector};
use commonware_consensus::simplex::scheme::Scheme;
use commonware_consensus::simplex::types::{Activity, Finalization};
use commonware_consensus::simplex::{self, Engine, Floor, ForwardPolicy, SkipPolicy};
use commonware_consensus::types::{Epoch, Round, TermLength, View, ViewDelta};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_cryptography::sha256::Digest;
use commonware_cryptography::{ChaCha20Poly1305, Sha256};
use commonware_p2p::authenticated::lookup::{self, Network};
use commonware_p2p::{Address, AddressableManager, CheckedSender, Receiver, Recipients, Sender};
use commonware_parallel::Sequential;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_runtime::tokio::Context;
use commonware_runtime::{Quota, Supervisor};
use commonware_stream::SakeCups;
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::ordered::Map;
use commonware_utils::{NZU16, NZU32, NZUsize, NonZeroDuration};
use tokio::sync::{mpsc, watch};

use crate::application::{Application, Outlet, Validator};
use crate::block::Sensors;
use crate::chain::{Chain, GENESIS};
use crate::setup::{NAMESPACE, Setup, Tuning};

/// No leader dies here, and giving up on a slow one only wastes its block. CometBFT gets the same.
const LEADER_TIMEOUT: Duration = Duration::from_secs(10);
const MESSAGE_BYTES_MAX: u32 = 2 << 20;
const MAILBOX_MESSAGES: NonZeroUsize = NZUsize!(4096);

pub async fn run<S>(context: Context, setup: Setup, scheme: S, index: usize, home: &Path) -> Result<()>
where
    S: Scheme<Digest, PublicKey = PublicKey>,
{
    let (mut network, mut oracle) = Network::new(context.child("network"), network_config(&setup, index)?);
    let peers = setup.participants().into_iter().enumerate();
    let peers: Vec<(_, Address)> =
        peers.map(|(i, key)| (key, address(setup.first_peer_port, i).into())).collect();
    oracle.track(0, Map::try_from(peers)?);
    // Far more than is ever sent, so that the network's rate limits drop nothing.
    let quota = Quota::per_second(NZU32!(100_000)).allow_burst(NZU32!(1024));
    let [votes, certificates, repairs, blocks, readings] =
        [0, 1, 2, 3, 4].map(|id| network.register(id, quota));
    network.start();
    await_peers(votes.0.clone(), setup.nodes.get() as usize - 1).await;

    let validator = start_validator::<S>(&setup, index, home, outlet(blocks.0), outlet(readings.0))?;
    tokio::spawn(deliver(blocks.1, validator.clone(), Validator::on_block));
    tokio::spawn(deliver(readings.1, validator.clone(), Validator::on_forwarded));
    let (reporter, finalizations) = mpsc::unbounded_channel();
    tokio::spawn(finalize(finalizations, validator.clone()));

    let config = simplex::Config {
        scheme,
        elector: elector(setup.tuning),
        blocker: oracle,
        automaton: Application(validator.clone()),
        relay: Application(validator.clone()),
        reporter: Finalizations(reporter),
        track_historical_votes: false,
        strategy: Sequential,
        partition: "votes".into(),
        mailbox_size: MAILBOX_MESSAGES,
        epoch: Epoch::zero(),
        floor: Floor::Genesis(GENESIS),
        replay_buffer: NZUsize!(1 << 20),
        write_buffer: NZUsize!(64 << 10),
        page_cache: CacheRef::new(NZU16!(4084), NZUsize!(256)),
        leader_timeout: LEADER_TIMEOUT,
        certification_timeout: 2 * LEADER_TIMEOUT,
        timeout_retry: LEADER_TIMEOUT,
        view_retention: ViewDelta::new(10),
        skip: SkipPolicy::Disabled,
        fetch_timeout: NonZeroDuration::new_panic(Duration::from_secs(1)),
        fetch_retry_delay: Duration::from_millis(50),
        forward: ForwardPolicy::Disabled,
    };
    Engine::new(context.child("simplex"), config).start(votes, certificates, repairs);

    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address(setup.first_http_port, index))?;
    let listener = socket.listen(4096)?.tap_io(|stream| drop(stream.set_nodelay(true)));
    Ok(axum::serve(listener, crate::http::routes(validator)).await?)
}

fn start_validator<S: Scheme<Digest, PublicKey = PublicKey>>(
    setup: &Setup,
    index: usize,
    home: &Path,
    send_block: Outlet,
    send_reading: Outlet,
) -> Result<Arc<Validator>> {
    let participants = setup.participants();
    let schedule: RoundRobinElector<S> = elector(setup.tuning).build(&participants);
    let keys = setup.sensor_keys.iter().map(|key| PublicKey::decode(Copying(&key.0[..])));
    let (to_disk, blocks) = std::sync::mpsc::channel();
    let validator = Arc::new(Validator {
        tuning: setup.tuning,
        sensors: Sensors { network: setup.network.0.clone(), keys: keys.collect::<Result<_, _>>()? },
        own_key: participants[index].clone(),
        leader_of: Box::new(move |view| {
            participants[schedule.elect(Round::new(Epoch::zero(), View::new(view)), ()).get() as usize]
                .clone()
        }),
        send_block,
        send_reading,
        to_disk,
        chain: watch::Sender::new(Chain::new()),
        clients: Default::default(),
    });
    let (storer, file) = (validator.clone(), File::create_new(home.join("blocks"))?);
    std::thread::spawn(move || storer.store_blocks(&blocks, file).expect("blocks are stored"));
    Ok(validator)
}

fn elector(tuning: Tuning) -> RoundRobin<Sha256> {
    if tuning.term_views.get() == 1 {
        return RoundRobin::default();
    }
    let lookahead = ViewDelta::new(tuning.optimistic_views);
    RoundRobin::default().with_term(TermLength::new(tuning.term_views), 3 * LEADER_TIMEOUT, lookahead)
}

fn network_config(
    setup: &Setup,
    index: usize,
) -> Result<lookup::Config<SakeCups<PrivateKey, ChaCha20Poly1305>>> {
    let handshake = Sake {
        signer: setup.identities().swap_remove(index),
        synchrony_bound: Duration::from_secs(5),
        max_handshake_age: Duration::from_secs(10),
        version: sake::Version::V1,
    };
    let mut config = lookup::Config::local(
        Cups::new(handshake, cups::Version::V1),
        NAMESPACE,
        address(setup.first_peer_port, index),
        setup.nodes.try_into()?,
        MESSAGE_BYTES_MAX,
        MAILBOX_MESSAGES,
    );
    // All peers share one address, and all connect at once.
    config.allowed_handshake_rate_per_ip = Quota::per_second(NZU32!(1000));
    config.allowed_handshake_rate_per_subnet = config.allowed_handshake_rate_per_ip;
    config.dial_frequency = Duration::from_millis(50);
    config.ping_frequency = Duration::from_secs(50);
    config.tracked_peer_sets = NZUsize!(1);
    config.send_batch_size = NZUsize!(64);
    Ok(config)
}

fn address(first_port: u16, index: usize) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, first_port + index as u16).into()
}

/// A message for a peer that is not connected is dropped, and a dropped block is never fetched.
async fn await_peers(mut sender: impl Sender<PublicKey = PublicKey>, peers: usize) {
    while !sender.check(Recipients::All).is_ok_and(|connected| connected.recipients().len() == peers) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

fn outlet(sender: impl Sender<PublicKey = PublicKey>) -> Outlet {
    Box::new(move |recipients, message| drop(sender.clone().send(recipients, message, false)))
}

async fn deliver(mut channel: impl Receiver, validator: Arc<Validator>, handle: fn(&Arc<Validator>, &[u8])) {
    while let Ok((_, message)) = channel.recv().await {
        handle(&validator, message.as_ref());
    }
}

async fn finalize<S: Scheme<Digest>>(
    mut finalizations: mpsc::UnboundedReceiver<Finalization<S, Digest>>,
    validator: Arc<Validator>,
) {
    while let Some(finalization) = finalizations.recv().await {
        let proposal = &finalization.proposal;
        validator.on_finalized(proposal.round.view().get(), proposal.payload, &finalization.encode()).await;
    }
}

/// Passes on the engine's finalizations, and ignores all else that it reports.
#[derive(Clone)]
struct Finalizations<S: Scheme<Digest>>(mpsc::UnboundedSender<Finalization<S, Digest>>);

impl<S: Scheme<Digest>> Reporter for Finalizations<S> {
    type Activity = Activity<S, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let Activity::Finalization(finalization) = activity else { return Feedback::Ok };
        self.0.send(finalization).map_or(Feedback::Closed, |()| Feedback::Ok)
    }
}
