//! Threads, sockets and a disk for a node and its gateways.
//!
//! ```text
//! acceptor ──sockets──▶ gateways ──commands──▶ node ──jobs──▶ workers
//!                       gateways ◀──updates─── node ◀─results─ workers
//!                       gateways ◀── history ◀─ node      history ◀──▶ peers, disk
//!         edges ◀─────▶ edges ◀──as a gateway─▶ node
//!  push services ◀───── push ◀──────pushes────▶ node
//!                       admin ◀─────visits────▶ node ◀─reports─ consensus ◀──▶ peers
//!                                              node ─commands▶ consensus ◀──▶ log
//! ```

pub(crate) mod admin;
mod allocator;
mod check;
mod consensus;
pub(crate) mod devices;
pub(crate) mod edge;
mod edge_post;
mod edge_state;
mod error;
mod handshake_limiter;
mod history;
mod job_queue;
mod kernel;
mod listener;
mod mailbox;
mod members;
mod ordering;
pub(crate) mod pipe;
mod push;
mod qdiscs;
mod rest;
mod shared;
mod space;
mod threads;
mod tls;
mod undone;
mod web_certificate;
mod workers;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hawser_archive::FileDisk;
use hawser_cluster::{DiskError, Driver, DriverError, Site};

pub use self::check::check;
use self::devices::{Front, RESETS};
use self::edge::feeding;
pub use self::edge::{Edge, EdgeRemote};
pub use self::error::RelayError;
use self::listener::Listener;
use self::mailbox::{Mailbox, Sleeper};
use self::shared::{ConsensusMail, Shared, now};
use self::threads::Threads;
use self::tls::Certificate;
use self::workers::Workers;
use crate::config::Config;
use crate::consensus::Consensus;
use crate::federation::Member;
use crate::file::FileError;
use crate::formats;
use crate::gateway::Gateway;
use crate::node::Node;
use crate::push::{Vapid, VapidKey};

/// The device by which a hypervisor tells a machine that it has been resumed from a snapshot.
const VMCLOCK: &str = "/dev/vmclock0";

/// A running relay. Dropping it stops it without handing over.
pub struct Relay {
    threads: Threads,
    certificate: Arc<Certificate>,
    restart_marker: Option<PathBuf>,
}

/// Controls a [`Relay`] from any thread.
#[derive(Clone)]
pub struct Remote {
    shared: Arc<Shared>,
    certificate: Arc<Certificate>,
}

impl Relay {
    /// Recovers the node's data, opens its ports and starts its threads. It takes devices once it
    /// has caught up with the cluster.
    ///
    /// A node that has run before needs no room on its disk to start. A new one may end in
    /// [`RelayError::Full`], and can be started again later.
    pub fn start(config: Config) -> Result<Self, RelayError> {
        let data_dir = config.file.data_dir.clone();
        Self::open(config).map_err(|error| match error {
            RelayError::Data(..) | RelayError::Cluster(DriverError::Disk(DiskError::Failed(_)))
                if space::is_too_full_to_start(&data_dir) =>
            {
                RelayError::Full(data_dir)
            }
            error => error,
        })
    }

    fn open(config: Config) -> Result<Self, RelayError> {
        let certificate = Certificate::load(config.identity())?;
        let directory_key = config.directory_key()?;
        let vapid_key = config.push_key()?;
        let push_key = vapid_key.as_ref().map(VapidKey::public_key).unwrap_or_default();
        let (listen, data_dir) = (&config.file.listen, &config.file.data_dir);
        let (limits, web) = (&config.file.limits, &config.file.web);
        let mut front = Front::open(listen.devices, limits, web, certificate.clone())?;
        let admin = Listener::bind("admin", listen.admin)?;
        let dial = config.file.dial.clone();
        let run_dir = Some(config.file.cluster.run_dir.clone());
        let site = Site {
            data_dir: config.log_dir(),
            run_dir,
            vmclock: Some(VMCLOCK.into()),
            listen: listen.peers,
            dial,
            tls: certificate.for_peers(),
            lasting_secret: directory_key.to_bytes(),
            newest_version: hawser_protocol::Versions::default().newest,
        };
        check::check_folders(&config)?;
        formats::check(data_dir)
            .and_then(|()| space::check_room_to_upgrade(&config))
            .map_err(|error| RelayError::Data(data_dir.clone(), error))?;
        let (mut driver, cluster) = Driver::open(config.cluster(), site)?;
        driver.also_dial(config.learned_nodes().load::<Member>().iter().map(Into::into));
        let mut disk = formats::record(data_dir)
            .and_then(|()| FileDisk::open(data_dir.join("archive")))
            .and_then(|disk| hawser_disk::sync_above(data_dir).map(|()| disk))
            .map_err(|error| RelayError::Data(data_dir.clone(), error))?;
        if let Some(bytes) = config.reserve_bytes() {
            disk.set_reserve(bytes);
        }
        for place in Driver::diverged_places(&config.log_dir()) {
            disk.share_with(place.join("archive"));
        }
        let disk = Arc::new(disk);
        check::note_ports(&config);

        let gateways = (0..config.gateways()).map(|index| {
            let mut gateway = Gateway::new(now(), config.gateway(index), rand::random());
            gateway.set_push(push_key.clone(), config.push_policy().hosts);
            gateway.set_fallback_address(
                config.federation.fallback_address.clone().unwrap_or_default(),
            );
            gateway
        });
        let posts = front.add_all(gateways.collect())?;
        let (waker, restart_marker) = (driver.waker(), driver.restart_marker().map(PathBuf::from));
        let (sleeper, node_mailbox) = Sleeper::new()?;
        let consensus_mailbox = Mailbox::new(move || waker.wake());
        let mut shared = Shared::new(node_mailbox, consensus_mailbox, posts);
        let (edges_poll, edges_mailbox) = mailbox::with_poll()?;
        shared.edges = edge_post::Post::new(edges_mailbox);
        let mut threads = Threads::new(shared);

        threads.shared.certificate_expires_s.store(certificate.expires_s(), Relaxed);

        let workers = Workers::start(config.workers(), &disk, &mut threads)?;
        let vapid = vapid_key.map(|key| Vapid::new(key, config.push_contact()));
        let pushes = push::start(vapid, config.push_policy(), &mut threads)?;
        let (consensus, handle) = Consensus::new(now(), cluster);
        let mut node = Node::new(now(), config.node(directory_key), handle, rand::random());
        config.permit.warning().inspect(|warning| tracing::warn!("{warning}"));
        if config.permit.is_for_restore() {
            node.await_restore();
        }
        if config.offers_own_clock {
            node.offer_own_clock();
        }
        if config.follows_clock_leaps {
            node.follow_clock_leaps();
        }
        let data_dir = config.file.data_dir.clone();
        node.recall_undone(undone::load(&data_dir)?);
        let (history, links) = (node.history(rand::random()), driver.open_direct_lane()?);
        let orders = history::start(history, links, &disk, &mut threads)?;
        threads.spawn("space", move |shared| Ok(space::watch(&disk, shared)?))?;
        let rest = Duration::from_micros(config.file.threads.rest_us.into());
        let balanced = config.file.cluster.balance.then(|| front.places.clone());
        let permit = config.permit.clone();
        threads.spawn("consensus", |shared| consensus::run(consensus, driver, permit, shared))?;
        threads.spawn("node", move |shared| {
            ordering::run(node, sleeper, (workers, pushes, orders), rest, balanced, shared)
        })?;
        front.start(&mut threads)?;
        let push = (push_key.to_vec(), config.push_policy().hosts);
        let feeding = feeding::Thread::new(edges_poll, config.federation.clone(), push);
        threads.spawn("edges", |shared| Ok(feeding.run(shared)?))?;
        let learned = config.learned_nodes();
        threads.spawn("members", move |shared| {
            members::watch(&learned, shared);
            Ok(())
        })?;
        threads.spawn("undone", move |shared| {
            undone::watch(&data_dir, shared);
            Ok(())
        })?;
        let (name, gateways) = (&config.file.name, config.gateways());
        tracing::info!(name, devices = %listen.devices, admin = %listen.admin, gateways, "started");
        let port = admin::Port::new(config, certificate.clone(), &push_key);
        let (runtime, shared) = (admin::runtime()?, threads.shared.clone());
        threads.spawn("admin", move |_| {
            port.serve(admin, &runtime, &shared);
            Ok(())
        })?;
        Ok(Self { threads, certificate, restart_marker })
    }

    /// The file that a panic hook [must delete](Driver::restart_marker) if it ends the process.
    pub fn restart_marker(&self) -> Option<PathBuf> {
        self.restart_marker.clone()
    }

    /// The file from which another process can [reset](crate::send_resets) this one's QUIC
    /// connections, should it die. Only Linux has one.
    pub fn reset_table() -> std::io::Result<std::fs::File> {
        RESETS.as_ref().ok_or(std::io::ErrorKind::Unsupported)?.file()
    }

    /// A handle by which to control it.
    pub fn remote(&self) -> Remote {
        Remote { shared: self.threads.shared.clone(), certificate: self.certificate.clone() }
    }

    /// Waits until the relay has been stopped, or until any of its threads fails.
    pub fn wait(mut self) -> Result<(), RelayError> {
        self.threads.join()
    }
}

impl Remote {
    /// Has the relay send its devices elsewhere, hand over the shards that it leads, and stop.
    pub fn stop(&self) {
        self.shared.consensus.post([ConsensusMail::Leave]);
    }

    /// Has it read its certificate and key again. If they are not sound, it keeps the old ones.
    pub fn renew(&self) -> Result<(), FileError> {
        self.certificate.reload()?;
        self.shared.certificate_expires_s.store(self.certificate.expires_s(), Relaxed);
        self.shared.consensus.post([ConsensusMail::Renew(Box::new(self.certificate.for_peers()))]);
        tracing::info!(expires_s = self.certificate.expires_s(), "using a renewed certificate");
        Ok(())
    }
}
