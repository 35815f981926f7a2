//! Where an edge finds its relays, which it tries first, and the handshake with one.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::thread::{self, Builder};
use std::time::{Duration, Instant};

use foldhash::quality::FixedState;
use hawser_net::Resolver;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};

use super::control::Member;
use crate::config::{EdgeConfig, EdgeFile};
use crate::learned_nodes::LearnedNodes;
use crate::runtime::pipe::Pipe;

/// For each step. The uplink gives up sooner, so this only ends the thread that dials.
const TIMEOUT: Duration = Duration::from_secs(3);
/// How long a dial waits for the resolver. The uplink gives a first dial half a second in all.
const LOOKUP: Duration = Duration::from_millis(150);

/// The relays that an edge knows of. Like a relay, it keeps the latest list beside its key, so that it
/// can start again once those of its `federation.toml` are gone.
pub(super) struct Relays {
    edge: EdgeFile,
    members: Vec<Member>,
    /// By the relay's name. Until a relay has given the list, its two copies may differ.
    targets: BTreeMap<String, Vec<Target>>,
    dials: BTreeMap<String, usize>,
    to_save: mpsc::Sender<Vec<Member>>,
}

/// One `host:port` at which a relay may be.
#[derive(Clone)]
pub(super) struct Target {
    address: String,
    resolver: Arc<Mutex<Resolver>>,
    /// How often it has been dialled before.
    round: usize,
}

impl Relays {
    pub(super) fn new(config: &EdgeConfig) -> io::Result<Self> {
        let (file, (to_save, lists)) =
            (LearnedNodes::beside(&config.file.key), mpsc::channel::<Vec<Member>>());
        let mut saved = file.load::<Member>();
        let listed = config.federation.nodes.iter().filter(|node| node.listed).map(Member::from);
        let known = Vec::from_iter(saved.iter().cloned().chain(listed));
        Builder::new().name("members".into()).spawn(move || {
            for list in lists {
                if list != saved && let Err(error) = file.save(&list) {
                    tracing::warn!(%error, "to start again, this edge will need a recent federation.toml");
                }
                saved = list;
            }
        })?;
        let (members, targets, dials) = Default::default();
        let mut this = Self { edge: config.file.clone(), members, targets, dials, to_save };
        this.set(known);
        Ok(this)
    }

    /// Takes a relay's list.
    pub(super) fn learn(&mut self, members: Vec<Member>) {
        // It fails only if that thread has panicked.
        drop(self.to_save.send(members.clone()));
        self.set(members);
    }

    /// Each new name is looked up at once, so that no move has to wait for a name server.
    fn set(&mut self, mut members: Vec<Member>) {
        let earlier = std::mem::take(&mut self.targets);
        members.retain(|Member { name, address, .. }| {
            let address = self.edge.dial.get(name).unwrap_or(address);
            let targets = self.targets.entry(name.clone()).or_default();
            let is_first = targets.is_empty();
            if targets.iter().all(|it| it.address != *address) {
                let known =
                    earlier.get(name).into_iter().flatten().find(|it| it.address == *address);
                targets.push(known.cloned().unwrap_or_else(|| Target::new(address)));
            }
            is_first
        });
        self.members = members;
    }

    /// Where to dial this relay next.
    pub(super) fn target(&mut self, name: &str) -> Option<Target> {
        let (targets, dials) =
            (self.targets.get(name)?, self.dials.entry(name.into()).or_default());
        let (round, turn) = (*dials / targets.len(), *dials % targets.len());
        *dials += 1;
        Some(Target { round, ..targets[turn].clone() })
    }

    /// The relays' names, best first. The order within a region differs for each edge, so the edges of
    /// a relay that fails spread over the others.
    pub(super) fn by_preference(&self) -> Vec<String> {
        let mut relays = Vec::from_iter(&self.members);
        relays.sort_by_key(|relay| {
            let draw = FixedState::default().hash_one((&self.edge.name, &relay.name));
            (relay.region != self.edge.region, draw)
        });
        relays.into_iter().map(|relay| relay.name.clone()).collect()
    }
}

impl Target {
    fn new(address: &str) -> Self {
        let this = Self { address: address.into(), resolver: Arc::default(), round: 0 };
        this.poll_addresses();
        this
    }

    fn resolver(&self) -> MutexGuard<'_, Resolver> {
        self.resolver.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn poll_addresses(&self) -> Option<io::Result<Vec<SocketAddr>>> {
        match self.address.parse() {
            Ok(address) => Some(Ok(vec![address])),
            Err(_) => self.resolver().resolve(&self.address, LOOKUP, Instant::now()),
        }
    }
}

/// Blocks until the relay of this name has proved itself.
pub(super) fn connect(tls: Arc<ClientConfig>, name: &str, to: Option<Target>) -> io::Result<Pipe> {
    let to = to.ok_or(io::ErrorKind::AddrNotAvailable)?;
    let mut addresses = loop {
        match to.poll_addresses() {
            Some(addresses) => break addresses?,
            None => thread::sleep(Duration::from_millis(1)),
        }
    };
    // They take turns to go first, as the winner may turn out not to be the relay.
    let first = to.round.checked_rem(addresses.len()).ok_or(io::ErrorKind::AddrNotAvailable)?;
    addresses.rotate_left(first);
    let mut socket = hawser_net::race(addresses, TIMEOUT)?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    socket.set_write_timeout(Some(TIMEOUT))?;
    let name = ServerName::try_from(name.to_owned()).map_err(io::Error::other)?;
    let mut tls = ClientConnection::new(tls, name).map_err(io::Error::other)?;
    while tls.is_handshaking() {
        tls.complete_io(&mut socket)?;
    }
    Pipe::new(socket, tls.into())
}
