//! Making a new federation's directory.

use std::collections::BTreeMap;
use std::fs::{DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use hawser_mls::SigningKey;
use hawser_protocol::Authority;

use super::certificates::Root;
use super::{AUTHORITY_KEY, FILE, Federation, Member, split_address};

const CONFIG: &str = include_str!("relay.toml");
const HEADER: &str =
    "# A Hawser federation. This file is public, and every node needs the same copy.
# `regions` and `shards_per_region` must never change.\n\n";

/// The federation to make.
#[derive(Debug, Clone)]
pub struct Plan {
    /// What people will call it.
    pub name: String,
    /// The regions' names. A region may have no node yet.
    pub regions: Vec<String>,
    /// Fixed for good. By default, as many as the largest region has nodes.
    pub shards_per_region: Option<u16>,
    /// The nodes, which are given ids from 0 in this order.
    pub nodes: Vec<NodePlan>,
}

/// One node of a [`Plan`].
#[derive(Debug, Clone)]
pub struct NodePlan {
    /// A DNS name, which need not resolve.
    pub name: String,
    /// One of the plan's regions.
    pub region: String,
    /// Where devices reach it, as `host:port`.
    pub address: String,
    /// Where other nodes reach it, as `host:port`.
    pub peer_address: String,
    /// Where it listens for devices.
    pub listen_devices: SocketAddr,
    /// Where it listens for other nodes.
    pub listen_peers: SocketAddr,
    /// Where it serves health, status and metrics.
    pub listen_admin: SocketAddr,
    /// Where it dials particular nodes, by name, in place of their `peer_address`.
    pub dial: BTreeMap<String, String>,
    /// Where it keeps its data. A relative path starts from the node's folder.
    pub data_dir: PathBuf,
}

impl NodePlan {
    /// A node on `host` with these ports for devices, peers and administration. It listens on
    /// every interface unless `host` is a loopback address, and for administration only locally.
    pub fn new(name: &str, region: &str, host: &str, [devices, peers, admin]: [u16; 3]) -> Self {
        let local = IpAddr::from(Ipv4Addr::LOCALHOST);
        let ip =
            if host == "localhost" { Ok(local) } else { host.trim_matches(['[', ']']).parse() };
        let (public, private) = match ip {
            Ok(ip) if ip.is_loopback() => (ip, ip),
            Ok(IpAddr::V6(_)) => (std::net::Ipv6Addr::UNSPECIFIED.into(), local),
            _ => (Ipv4Addr::UNSPECIFIED.into(), local),
        };
        Self {
            name: name.into(),
            region: region.into(),
            address: format!("{host}:{devices}"),
            peer_address: format!("{host}:{peers}"),
            listen_devices: (public, devices).into(),
            listen_peers: (public, peers).into(),
            listen_admin: (private, admin).into(),
            dial: BTreeMap::new(),
            data_dir: "data".into(),
        }
    }

    fn config(&self) -> String {
        let quoted = |text: &str| toml::Value::from(text).to_string();
        let dial =
            self.dial.iter().map(|(name, to)| format!("{} = {}\n", quoted(name), quoted(to)));
        CONFIG
            .replace("$name", &quoted(&self.name))
            .replace("$devices", &quoted(&self.listen_devices.to_string()))
            .replace("$peers", &quoted(&self.listen_peers.to_string()))
            .replace("$admin", &quoted(&self.listen_admin.to_string()))
            .replace("$dial\n", &dial.collect::<String>())
            .replace("$data", &quoted(&self.data_dir.to_string_lossy()))
    }
}

/// A federation that has just been made.
#[derive(Debug)]
pub struct Founded {
    /// Its public description.
    pub federation: Federation,
    /// What invites its devices.
    pub authority: Authority,
    /// Each node's config file, in the plan's order. Its optional tables are commented out,
    /// so any of them can be appended.
    pub configs: Vec<PathBuf>,
}

/// Why a federation was not made.
#[derive(Debug, thiserror::Error)]
pub enum FoundError {
    /// The plan makes no sense.
    #[error("{0}")]
    Plan(String),
    /// Going on would replace an authority's key.
    #[error("{} already holds a federation; choose another directory", .0.display())]
    Exists(PathBuf),
    /// A certificate could not be made.
    #[error("cannot make a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    /// A file could not be written.
    #[error("cannot write {}: {}", .0.display(), .1)]
    Write(PathBuf, io::Error),
}

/// Makes a federation in `dir`, with new keys. It never replaces a file.
pub fn found(dir: &Path, plan: &Plan) -> Result<Founded, FoundError> {
    let seed: [u8; 32] = rand::random();
    let authority = Authority::new(SigningKey::from_seed(&seed));
    let root = Root::generate(&plan.name)?;
    let federation = describe(plan, &authority, &root);
    federation.check().map_err(FoundError::Plan)?;
    if dir.join(FILE).exists() || dir.join(AUTHORITY_KEY).exists() {
        return Err(FoundError::Exists(dir.into()));
    }

    let public = format!("{HEADER}{}", toml::to_string(&federation).expect("it is plain data"));
    write(&dir.join(AUTHORITY_KEY), &format!("{}\n", hex::encode(seed)), SECRET)?;
    write(&dir.join("authority/tls-root.key"), &root.pem().key, SECRET)?;
    write(&dir.join("tls-root.crt"), &federation.tls_root, PUBLIC)?;
    write(&dir.join(FILE), &public, PUBLIC)?;
    let mut configs = Vec::new();
    for node in &plan.nodes {
        // Peers know each other by name, so no node may be certified for another's.
        let host = split_address(&node.address).map(|(host, _)| host);
        let host =
            host.filter(|host| !plan.nodes.iter().any(|it| it.name.eq_ignore_ascii_case(host)));
        let (pem, folder) = (root.certify(&node.name, host)?, dir.join("nodes").join(&node.name));
        write(&folder.join("node.key"), &pem.key, SECRET)?;
        write(&folder.join("node.crt"), &pem.certificate, PUBLIC)?;
        write(&folder.join(FILE), &public, PUBLIC)?;
        write(&folder.join("relay.toml"), &node.config(), PUBLIC)?;
        configs.push(folder.join("relay.toml"));
    }
    Ok(Founded { federation, authority, configs })
}

fn describe(plan: &Plan, authority: &Authority, root: &Root) -> Federation {
    let size =
        |region: &String| plan.nodes.iter().filter(|node| node.region == *region).count() as u16;
    let largest = plan.regions.iter().map(size).max().unwrap_or(0);
    let nodes = (0..).zip(&plan.nodes).map(|(id, node)| Member {
        id,
        name: node.name.clone(),
        region: node.region.clone(),
        address: node.address.clone(),
        peer_address: node.peer_address.clone(),
    });
    Federation {
        name: plan.name.clone(),
        regions: plan.regions.clone(),
        shards_per_region: plan.shards_per_region.unwrap_or(largest.max(1)),
        authority_key: authority.public_key().to_vec(),
        tls_root: root.pem().certificate,
        nodes: nodes.collect(),
    }
}

const SECRET: u32 = 0o600;
const PUBLIC: u32 = 0o644;

fn write(path: &Path, text: &str, mode: u32) -> Result<(), FoundError> {
    let attempt = || {
        DirBuilder::new().recursive(true).mode(0o755).create(path.parent().unwrap_or(path))?;
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()
    };
    attempt().map_err(|error| FoundError::Write(path.into(), error))
}
