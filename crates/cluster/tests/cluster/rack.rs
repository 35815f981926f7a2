//! Real nodes, with TLS on loopback and files in a temporary directory, turned by one thread.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_cluster::*;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, ExtendedKeyUsagePurpose};
use rcgen::{IsCa, KeyPair};
use tempfile::TempDir;

pub(crate) const SHARDS: [ShardId; 2] = [ShardId(0), ShardId(1)];

pub(crate) struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    pub(crate) fn new() -> Self {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Self(CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap())
    }

    pub(crate) fn issue(&self, name: &str, is_node: bool) -> Tls {
        self.issue_for(&[name], is_node)
    }

    pub(crate) fn issue_for(&self, names: &[&str], is_node: bool) -> Tls {
        let names = Vec::from_iter(names.iter().map(|name| name.to_string()));
        let mut params = CertificateParams::new(names).unwrap();
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        params.extended_key_usages.extend(is_node.then_some(ExtendedKeyUsagePurpose::ServerAuth));
        let key = KeyPair::generate().unwrap();
        let chain = vec![params.signed_by(&key, &self.0).unwrap().der().clone()];
        let key = key.serialize_der().try_into().unwrap();
        Tls { authorities: vec![self.0.der().clone()], chain, key }
    }
}

/// A node whose application keeps every entry.
pub(crate) struct Running {
    pub(crate) driver: Driver,
    pub(crate) cluster: Cluster,
    pub(crate) entries: [Vec<Bytes>; 2],
    pub(crate) applied: [u64; 2],
    pub(crate) restores: usize,
    pub(crate) received: Vec<Bytes>,
}

pub(crate) struct Rack {
    pub(crate) nodes: Vec<Option<Running>>,
    pub(crate) authority: Authority,
    pub(crate) config: Config,
    /// What every node should hold.
    pub(crate) written: [Vec<Bytes>; 2],
    /// Where all the nodes keep their restart markers, if they do.
    pub(crate) run_dir: Option<TempDir>,
    /// Where all the nodes dial particular peers.
    pub(crate) dial: BTreeMap<String, String>,
    /// The release of the nodes that start from now on.
    pub(crate) newest_version: u32,
    dir: TempDir,
}

impl Rack {
    /// No node is started yet.
    pub(crate) fn new(count: u16) -> Self {
        // On an address of its own, a stopped node's port cannot be taken by another test. Below
        // the ephemeral range, the kernel does not give it to a program that binds every address.
        let own = Ipv4Addr::new(127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255));
        let bind =
            |id| TcpListener::bind((own, 7900 + id)).or_else(|_| TcpListener::bind("127.0.0.1:0"));
        let ports: Vec<_> = (0..count).map(bind).map(Result::unwrap).collect();
        let node = |(id, port): (u16, &TcpListener)| Node {
            client_address: String::new(),
            admin_address: String::new(),
            uid: id.into(),
            id: NodeId(id),
            name: format!("relay-{id}"),
            region: "quay".into(),
            address: port.local_addr().unwrap().to_string(),
        };
        let config = Config {
            id: NodeId(0),
            nodes: (0..).zip(&ports).map(node).collect(),
            homes: vec!["quay".into(); SHARDS.len()],
            nodes_per_leader: std::num::NonZeroU8::MIN,
            may_found: true,
            timing: Timing { trim_delay: Duration::ZERO, ..Timing::default() },
        };
        let (nodes, dir) = ((0..count).map(|_| None).collect(), TempDir::new().unwrap());
        Self {
            nodes,
            authority: Authority::new(),
            config,
            written: Default::default(),
            run_dir: None,
            dial: [].into(),
            newest_version: hawser_cluster::FIRST_VERSION,
            dir,
        }
    }

    pub(crate) fn serving(count: u16) -> Self {
        let mut rack = Self::new(count);
        (0..count.into()).for_each(|node| rack.start(node));
        rack.settle();
        rack
    }

    pub(crate) fn dir(&self, node: usize) -> PathBuf {
        self.dir.path().join(node.to_string())
    }

    /// Where a test may put a file that stands in for the node's VMClock device.
    pub(crate) fn vmclock(&self, node: usize) -> PathBuf {
        self.dir(node).with_extension("vmclock")
    }

    pub(crate) fn address(&self, node: usize) -> SocketAddr {
        self.config.nodes[node].address.parse().unwrap()
    }

    pub(crate) fn start(&mut self, node: usize) {
        self.start_with(node, self.authority.issue(&format!("relay-{node}"), true)).unwrap();
    }

    pub(crate) fn start_with(&mut self, node: usize, tls: Tls) -> Result<(), DriverError> {
        let config = Config { id: NodeId(node as u16), ..self.config.clone() };
        let run_dir = self.run_dir.as_ref().map(|dir| dir.path().into());
        let site = Site {
            lasting_secret: Vec::new(),
            data_dir: self.dir(node),
            run_dir,
            vmclock: Some(self.vmclock(node)),
            listen: self.address(node),
            dial: self.dial.clone(),
            tls,
            newest_version: self.newest_version,
        };
        let (driver, cluster) = Driver::open(config, site)?;
        let (entries, applied, restores, received) = Default::default();
        self.nodes[node] = Some(Running { driver, cluster, entries, applied, restores, received });
        Ok(())
    }

    pub(crate) fn stop(&mut self, node: usize) {
        self.nodes[node] = None;
    }

    pub(crate) fn node(&mut self, node: usize) -> &mut Running {
        self.nodes[node].as_mut().unwrap()
    }

    pub(crate) fn run_until(&mut self, what: &str, mut done: impl FnMut(&mut Self) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(90);
        while !done(self) {
            assert!(Instant::now() < deadline, "gave up waiting until {what}");
            self.nodes.iter_mut().flatten().for_each(|node| node.turn().unwrap());
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Runs until every running node serves, and holds just what was written.
    pub(crate) fn settle(&mut self) {
        self.run_until("all serve the same entries", |rack| {
            let mut nodes = rack.nodes.iter().flatten();
            nodes.all(|node| node.cluster.serving() && node.entries == rack.written)
        });
    }

    /// Appends an entry to both shards, and waits for some node to apply it. `data` must be new.
    pub(crate) fn write(&mut self, data: impl Into<Bytes>) {
        let data = data.into();
        for (at, shard) in SHARDS.into_iter().enumerate() {
            self.written[at].push(data.clone());
            self.run_until("the entry is applied", |rack| {
                let mut nodes = rack.nodes.iter_mut().flatten();
                nodes.any(|node| {
                    let applied = node.entries[at].last() == Some(&data);
                    if !applied && node.cluster.uncommitted_bytes(shard) == 0 {
                        let _ = node.cluster.propose(shard, data.clone());
                    }
                    applied
                })
            });
        }
    }

    /// Has every running node save a snapshot, and trim its log up to there.
    pub(crate) fn trim(&mut self) {
        self.settle();
        for node in self.nodes.iter_mut().flatten() {
            for (at, shard) in SHARDS.into_iter().enumerate() {
                let snapshot = node.entries[at].join(&b'\n').into();
                node.cluster.save_snapshot(shard, node.applied[at], snapshot);
            }
        }
        self.run_until("the logs are trimmed", |rack| {
            rack.nodes.iter().flatten().all(|node| {
                let shards = node.cluster.status().shards;
                shards.iter().zip(node.applied).all(|(shard, applied)| shard.first_index > applied)
            })
        });
    }
}

impl Running {
    pub(crate) fn turn(&mut self) -> Result<(), DriverError> {
        self.driver.turn(&mut self.cluster, Some(Instant::now()))?;
        while let Some(event) = self.cluster.poll_event() {
            match event {
                Event::Applied { shard, index, data } => {
                    self.entries[usize::from(shard.0)].push(data);
                    self.applied[usize::from(shard.0)] = index;
                }
                Event::Restore { shard, index, snapshot } => {
                    let entries = snapshot.split(|byte| *byte == b'\n');
                    self.entries[usize::from(shard.0)] =
                        entries.map(Bytes::copy_from_slice).collect();
                    self.applied[usize::from(shard.0)] = index;
                    self.restores += 1;
                }
                Event::Received { bytes, .. } => self.received.push(bytes),
                _ => {}
            }
        }
        Ok(())
    }
}
