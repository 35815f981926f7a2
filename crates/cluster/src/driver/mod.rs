//! Real sockets and a real disk for a [`Cluster`].
//!
//! Peers' sockets are polled on the caller's thread. One more thread writes and syncs the log, and
//! another looks after snapshots and frees disk space, so neither can delay the other.

mod connection;
mod dialer;
mod direct;
mod disk;
mod engine;
mod generation;
pub(crate) mod hello;
mod identity;
mod mark;
mod network;
mod parallel;
mod recovery_guard;
mod restart_marker;
mod snapshots;
mod space;
mod tls;
mod version_marker;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

pub use self::direct::{Datagrams, DirectLinks, DirectSender};
use self::disk::Disk;
use self::generation::Generation;
use self::network::Network;
pub use self::tls::{OPERATOR_NAME, Tls, is_reserved_name};
use self::version_marker::VersionMarker;
use crate::cluster::Cluster;
use crate::config::{Config, ConfigError};
use crate::readmission::ReadmissionKey;
use crate::storage::DiskError;

/// Where a node runs.
pub struct Site {
    /// A directory for the cluster's files alone. It is made if missing.
    pub data_dir: PathBuf,
    /// A directory on a `tmpfs` that only this user can write. With it, the node keeps its votes when
    /// its process restarts. It must never be put back from a copy.
    pub run_dir: Option<PathBuf>,
    /// The hypervisor's VMClock device, which need not exist. With it, the node gives up its votes
    /// if its machine is resumed from a snapshot.
    pub vmclock: Option<PathBuf>,
    /// Where to listen for peers.
    pub listen: SocketAddr,
    /// Where to dial particular peers, by name, whatever addresses the cluster has for them.
    pub dial: BTreeMap<String, String>,
    /// How to prove who this node is, and to check its peers.
    pub tls: Tls,
    /// A secret of this node's alone, which is never renewed. By it, a node that is put back from a
    /// backup recognises what it has since logged.
    pub lasting_secret: Vec<u8>,
    /// The highest [version](Cluster::version) that this program supports.
    pub newest_version: u32,
}

/// Runs a [`Cluster`]'s I/O. Dropping it closes the links, and waits for the disk's threads unless
/// the disk has failed.
pub struct Driver {
    network: Network,
    disk: Disk,
    generation: Generation,
    waker: Waker,
}

/// Makes [`Driver::turn`] return, from any thread.
#[derive(Clone, Debug)]
pub struct Waker(Arc<mio::Waker>);

impl Waker {
    /// Ends the current turn's wait, or the next one's.
    pub fn wake(&self) {
        // If this fails the turn still ends, at the next heartbeat.
        let _ = self.0.wake();
    }
}

/// Why a node cannot start, or cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum DriverError {
    /// The configuration makes no sense.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The disk is failing, or is not this node's. The process should exit.
    #[error(transparent)]
    Disk(#[from] DiskError),
    /// The certificates or the key cannot be used.
    #[error("cannot use this node's certificate: {0}")]
    Tls(#[from] rustls::Error),
    /// The peer port cannot be opened.
    #[error("cannot listen for peers on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// The operating system refused to poll or to start a thread.
    #[error("cannot run the node: {0}")]
    System(#[from] io::Error),
}

impl Driver {
    /// Recovers the log, listens for peers, and starts a node. A damaged log is set aside, and the
    /// node rejoins empty. Some damage makes the log's engine panic, which this catches: a panic
    /// hook that ends the process must be installed only afterwards.
    pub fn open(config: Config, site: Site) -> Result<(Self, Cluster), DriverError> {
        config.validate()?;
        let marker = VersionMarker::check(&site.data_dir, site.newest_version)?;
        // This comes before the seed, so that no two machines go on with the same ids.
        let generation = Generation::open(site.vmclock.as_deref());
        let poll = mio::Poll::new()?;
        let waker = Waker(Arc::new(mio::Waker::new(poll.registry(), network::WAKER)?));
        let readmission_key =
            ReadmissionKey::new(&site.lasting_secret).or_earlier(site.tls.key.secret_der());
        let tls = tls::Authenticator::new(site.tls)?;
        let seed = tls.random_seed()?;
        let listener = hawser_net::listen(site.listen)
            .map_err(|error| DriverError::Listen(site.listen, error))?;
        listener.set_nonblocking(true)?;
        let listener = mio::net::TcpListener::from_std(listener);
        let network = Network::new(poll, listener, tls, &config, site.dial)?;
        let (store, mut cluster) =
            disk::recover(&site.data_dir, site.run_dir.as_deref(), &generation, &config, seed)?;
        cluster.set_readmission_key(readmission_key);
        cluster.set_newest_version(site.newest_version);
        cluster.failure().map_or(Ok(()), |error| Err(error.clone()))?;
        let wake = waker.clone();
        let disk = Disk::start(store, marker, move || wake.wake())?;
        Ok((Self { network, disk, generation, waker }, cluster))
    }

    /// Has it also try these nodes' addresses, which an earlier run had learned from the list.
    pub fn also_dial(&mut self, nodes: impl Iterator<Item = crate::Node>) {
        self.network.dialer.learned = nodes.map(|node| (node.uid, node.address)).collect();
    }

    /// Checks that a configuration makes sense, and that `data_dir` is not another node's or another
    /// cluster's, or of a version above `newest`. It changes nothing, and is safe while the node runs.
    pub fn check(config: &Config, data_dir: &Path, newest: u32) -> Result<(), DriverError> {
        config.validate()?;
        VersionMarker::check(data_dir, newest)?;
        Ok(disk::check(data_dir, config)?)
    }

    /// Whether a node is running from `data_dir`.
    pub fn is_running(data_dir: &Path) -> bool {
        disk::is_in_use(data_dir)
    }

    /// Whether `data_dir` holds a damaged log that was set aside, for the operator to delete.
    pub fn has_damaged_log(data_dir: &Path) -> bool {
        disk::has_damaged_log(data_dir)
    }

    /// What [`set_aside`](Self::set_aside) has moved, and the operator has yet to delete.
    pub fn diverged_places(data_dir: &Path) -> Vec<PathBuf> {
        disk::diverged_places(data_dir)
    }

    /// Moves a stopped node's log to where a damaged one would go, so that it starts with none. A
    /// directory of what the application has `derived` from the log goes there first.
    pub fn set_aside(data_dir: &Path, derived: &Path) -> io::Result<PathBuf> {
        disk::set_aside(data_dir, derived)
    }

    /// Sends and writes what `cluster` has ready.
    pub fn flush(&mut self, cluster: &mut Cluster) {
        let now = Instant::now();
        while let Some(job) = cluster.poll_job(now)
            && !self.halt_if_resumed(cluster)
        {
            self.disk.submit(job);
        }
        self.send(cluster, now);
    }

    /// Sends every frame that is due. Each is checked once it has been made, so a resumed machine
    /// can at most repeat one that the original went on to send.
    fn send(&mut self, cluster: &mut Cluster, now: Instant) {
        if let Some(Err(error)) = cluster.poll_promises().map(|it| self.disk.save_promises(&it)) {
            cluster.halt(error);
        }
        while let Some(frame) = cluster.poll_frame(now)
            && !self.halt_if_resumed(cluster)
        {
            self.network.send(&frame, cluster, now);
        }
    }

    fn halt_if_resumed(&self, cluster: &mut Cluster) -> bool {
        let resumed = self.generation.has_changed();
        if resumed {
            cluster.halt(DiskError::Resumed);
        }
        resumed
    }

    /// Sends and writes what `cluster` has ready, waits for input, and gives that to `cluster`.
    ///
    /// Returns after any input, a wake-up or one of the cluster's timers, and by `deadline` at the
    /// latest. Drain [`Cluster::poll_event`] between turns.
    pub fn turn(
        &mut self,
        cluster: &mut Cluster,
        deadline: Option<Instant>,
    ) -> Result<(), DriverError> {
        self.flush(cluster);
        let timeout = cluster.poll_timeout();
        self.network.receive(cluster, deadline.map_or(timeout, |at| at.min(timeout)))?;
        // Timers come last: after a stall, what has piled up may show that nobody else is at fault.
        let now = Instant::now();
        while let Some(done) = self.disk.poll() {
            cluster.handle_done(now, done);
        }
        let beats = cluster.is_beat_due(now);
        cluster.handle_timeout(now);
        // Node heartbeats time the network, so they do not wait for the application.
        if beats {
            self.send(cluster, now);
        }
        // If the hypervisor tells, nothing has been written since the snapshot, or needs cutting off.
        let told = self.halt_if_resumed(cluster).then_some(&DiskError::Resumed);
        let Some(failure) = cluster.failure().or(told) else { return Ok(()) };
        self.disk.abandon();
        Err(failure.clone().into())
    }

    /// The file by which the next process would keep this one's votes. A panic hook that ends the
    /// process must first delete it: the log's engine panics when a sync fails.
    pub fn restart_marker(&self) -> Option<&Path> {
        self.disk.restart_marker()
    }

    /// Has this node keep a [direct lane](crate::Lane::Direct) to each peer. Call it once, on every node.
    pub fn open_direct_lane(&mut self) -> io::Result<DirectLinks> {
        DirectLinks::new().inspect(|links| self.network.direct = Some(direct::Handover::new(links)))
    }

    /// A handle by which other threads can end a turn.
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Uses a renewed certificate for new connections. Those already open carry on.
    pub fn renew_tls(&mut self, tls: Tls) -> Result<(), DriverError> {
        self.network.renew(tls::Authenticator::new(tls)?);
        Ok(())
    }
}
