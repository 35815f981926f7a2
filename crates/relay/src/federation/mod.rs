//! A federation: its public description, its authority, and the making of both.
//!
//! ```text
//! federation.toml        public: who the relays are, and whom to trust
//! authority/             secret, and needed only to invite devices and certify nodes
//! operator/              secret, and needed to give the nodes orders
//! push.key               secret, and copied to every node, which signs pushes with it
//! nodes/NAME/            all that one node needs: relay.toml, its key and its certificate
//! edges/NAME/            the same for one edge, with edge.toml
//! ```

mod certificates;
mod directory;
mod edges;
mod found;
mod node_plan;

use std::collections::BTreeSet;
use std::path::Path;

use hawser_mls::SigningKey;
use hawser_protocol::{Authority, DirectoryKey, Trust, wire};
use hawser_sequencer::Layout;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, DnsName};
use serde::{Deserialize, Serialize};

pub use self::directory::{Directory, DirectoryError, is_unfinished};
pub(crate) use self::directory::{PUBLIC, write};
pub(crate) use self::edges::check_edge;
pub use self::edges::{EdgePlan, edge_name, is_edge_name, short_edge_name};
pub use self::found::{Founded, Plan, found, found_with_edges, found_with_settings};
pub use self::node_plan::NodePlan;
use crate::file::{self, FileError};

/// The public file's name, in the federation's directory and in each node's.
pub const FILE: &str = "federation.toml";
/// The name in an operator's certificate, which no node may have.
pub(crate) const OPERATOR: &str = hawser_cluster::OPERATOR_NAME;
/// Its second name is this and a number, which each revocation raises. No clock has a say in that.
const GENERATION: &str = "operator-generation-";
const FORMAT: u32 = 1;
const AUTHORITY_KEY: &str = "authority/authority.key";

/// The contents of `federation.toml`. It holds no secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Federation {
    /// The version of this file's format.
    pub format: u32,
    /// What people call it.
    pub name: String,
    /// The regions' names. Their number and order never change.
    pub regions: Vec<String>,
    /// How many shards each region is home to. It never changes.
    pub shards_per_region: u16,
    /// The authority's public key.
    #[serde(with = "hex")]
    pub authority_key: Vec<u8>,
    /// The root of the nodes' certificates, in PEM.
    pub tls_root: String,
    /// A `host:port` that the operator keeps pointing at some relay. Invitations carry it, for
    /// devices to dial when all the relays that they know are gone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fallback_address: Option<String>,
    /// An operator's certificate is revoked if it is of an earlier generation. Nodes learn
    /// that from the log too, so this is for one that has yet to catch up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operator_generation: Option<u64>,
    /// Every node that was ever certified.
    #[serde(rename = "node")]
    pub nodes: Vec<Member>,
}

/// One node, as everyone knows it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// Its number, which no other node may ever have.
    pub id: u16,
    /// What orders name it by.
    pub uid: Uid,
    /// The DNS name in its certificate. It need not resolve.
    pub name: String,
    /// One of the federation's regions.
    pub region: String,
    /// Where devices reach it, as `host:port`.
    pub address: String,
    /// Where other nodes reach it, as `host:port`.
    pub peer_address: String,
    /// Where operators reach it, as `host:port`.
    pub admin_address: String,
    /// Whether it is in the cluster, as against not added yet, or removed.
    pub listed: bool,
}

/// A node's random identifier. Two copies of a federation's directory can give out the same id
/// and the same name, but not the same uid.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Uid(#[serde(with = "hex")] [u8; 8]);

impl From<u64> for Uid {
    fn from(uid: u64) -> Self {
        Self(uid.to_be_bytes())
    }
}

impl From<Uid> for u64 {
    fn from(uid: Uid) -> Self {
        Self::from_be_bytes(uid.0)
    }
}

impl Member {
    /// Whether these are two nodes that have the same id or name, so that only one can be a member.
    pub fn clashes_with(&self, other: &Self) -> bool {
        self.uid != other.uid
            && (self.id == other.id || self.name.eq_ignore_ascii_case(&other.name))
    }

    /// The description of a node on the cluster's own list.
    pub(crate) fn from_cluster(node: &hawser_cluster::Node, listed: bool) -> Self {
        Self {
            id: node.id.0,
            uid: node.uid.into(),
            name: node.name.clone(),
            region: node.region.clone(),
            address: node.client_address.clone(),
            peer_address: node.address.clone(),
            admin_address: node.admin_address.clone(),
            listed,
        }
    }
}

impl Federation {
    /// Reads and checks a `federation.toml`.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        Self::parse(path, &file::read(path)?)
    }

    pub(crate) fn parse(path: &Path, text: &str) -> Result<Self, FileError> {
        // Another version's keys would otherwise be reported as mistakes.
        let table: toml::Table = file::parse_toml(path, text)?;
        let format = table.get("format").and_then(toml::Value::as_integer);
        if let Some(other) = format.filter(|format| *format != i64::from(FORMAT)) {
            let problem = format!("it has format {other}, but this release reads only {FORMAT}");
            return Err(FileError::invalid(path, problem));
        }
        let federation: Self = file::parse_toml(path, text)?;
        federation.check().map_err(|problem| FileError::invalid(path, problem))?;
        Ok(federation)
    }

    /// The node with this name.
    pub fn node(&self, name: &str) -> Option<&Member> {
        self.nodes.iter().find(|node| node.name == name)
    }

    /// Whether only this machine can reach its nodes, as when trying things out.
    pub(crate) fn is_on_loopback(&self) -> bool {
        let addresses = self.nodes.iter().flat_map(|node| [&node.address, &node.peer_address]);
        addresses
            .filter_map(|address| split_address(address))
            .all(|(host, _)| hawser_net::is_loopback(host))
    }

    /// Which shard holds each group and device.
    pub fn layout(&self) -> Layout {
        Layout { regions: self.regions.len() as u8, shards_per_region: self.shards_per_region }
    }

    /// What checks its devices.
    pub fn trust(&self) -> Trust {
        Trust::new(self.authority_key.clone().into())
    }

    /// The root of the nodes' certificates. It is empty if [`Federation::tls_root`] is not PEM.
    pub fn root(&self) -> CertificateDer<'static> {
        CertificateDer::from_pem_slice(self.tls_root.as_bytes()).unwrap_or(Vec::new().into())
    }

    /// What a device is told in its invitation.
    pub fn for_devices(&self) -> wire::Federation {
        let relay = |node: &Member| wire::Relay {
            name: node.name.clone(),
            region: self.regions.iter().position(|it| *it == node.region).unwrap_or(0) as u32,
            address: node.address.clone(),
            retired: false,
        };
        let fallback = self.fallback_address.clone().map(wire::Relay::fallback);
        let mut federation = wire::Federation {
            node_count: None,
            name: self.name.clone(),
            authority_key: self.authority_key.clone().into(),
            tls_root: self.root().to_vec().into(),
            regions: self.regions.clone(),
            relays: self
                .nodes
                .iter()
                .filter(|node| node.listed)
                .map(relay)
                .chain(fallback)
                .collect(),
        };
        federation.fix_node_count();
        federation
    }

    /// Checks that the file could list just these nodes.
    pub(crate) fn check_nodes(&self, nodes: Vec<Member>) -> Result<(), String> {
        Self { nodes, ..self.clone() }.check()
    }

    /// Says what is wrong, naming the key.
    fn check(&self) -> Result<(), String> {
        let ensure = |holds: bool, problem: String| if holds { Ok(()) } else { Err(problem) };
        let regions = self.regions.iter().collect::<BTreeSet<_>>().len();
        let distinct = regions == self.regions.len() && (1..=255).contains(&regions);
        ensure(distinct, "`regions` must list from 1 to 255 different names".into())?;
        let shards = regions * usize::from(self.shards_per_region);
        ensure(
            (1..=4096).contains(&shards),
            "`shards_per_region` must give 1 to 4096 shards".into(),
        )?;
        ensure(self.authority_key.len() == 32, "`authority_key` must be 64 hex digits".into())?;
        ensure(!self.root().is_empty(), "`tls_root` must be a certificate in PEM".into())?;
        let is_sound = self.fallback_address.iter().all(|it| split_address(it).is_some());
        ensure(is_sound, "`fallback_address` must be host:port".into())?;
        ensure(!self.nodes.is_empty(), "there must be at least one `node`".into())?;
        let (mut ids, mut names) = (BTreeSet::new(), BTreeSet::from([OPERATOR.to_owned()]));
        let mut uids = BTreeSet::new();
        for Member { id, uid, name, region, address, peer_address, admin_address, .. } in
            &self.nodes
        {
            let new = ids.insert(id) && uids.insert(uid) && names.insert(name.to_lowercase());
            ensure(new, format!("node {name} has the `id`, the `uid` or the `name` of another"))?;
            let dns = DnsName::try_from(name.as_str()).is_ok();
            ensure(dns, format!("the `name` \"{name}\" must have the form of a DNS name"))?;
            let is_free = !hawser_cluster::is_reserved_name(name);
            ensure(is_free, format!("the `name` \"{name}\" is of a kind that no node may have"))?;
            let known = self.regions.contains(region);
            ensure(known, format!("the `region` of node {name} is not one of `regions`"))?;
            for (key, address) in [
                ("address", address),
                ("peer_address", peer_address),
                ("admin_address", admin_address),
            ] {
                let sound = split_address(address).is_some();
                ensure(sound, format!("the `{key}` of node {name} must be host:port"))?;
            }
        }
        Ok(())
    }
}

impl From<&Member> for hawser_cluster::Node {
    fn from(node: &Member) -> Self {
        Self {
            id: hawser_cluster::NodeId(node.id),
            uid: node.uid.into(),
            name: node.name.clone(),
            region: node.region.clone(),
            address: node.peer_address.clone(),
            client_address: node.address.clone(),
            admin_address: node.admin_address.clone(),
        }
    }
}

/// Reads the authority's key from a federation's directory.
pub fn load_authority(dir: &Path, federation: &Federation) -> Result<Authority, FileError> {
    let path = dir.join(AUTHORITY_KEY);
    let mut seed = [0; 32];
    hex::decode_to_slice(file::read(&path)?.trim(), &mut seed)
        .map_err(|_| FileError::invalid(&path, "a key is 64 hex digits"))?;
    let authority = Authority::new(SigningKey::from_seed(&seed));
    match authority.public_key() == federation.authority_key {
        true => Ok(authority),
        false => Err(FileError::invalid(&path, "this is another federation's key")),
    }
}

/// Reads a node's directory key, and checks that this federation's authority endorsed it.
pub(crate) fn load_directory_key(
    path: &Path,
    federation: &Federation,
) -> Result<DirectoryKey, FileError> {
    let bytes = hex::decode(file::read(path)?.trim()).unwrap_or_default();
    DirectoryKey::from_bytes(&bytes, &federation.authority_key)
        .map_err(|_| FileError::invalid(path, "this is not a directory key of this federation"))
}

/// The host and port of `host:port`, without an IPv6 address's brackets.
pub(crate) fn split_address(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':').filter(|(host, _)| !host.is_empty())?;
    Some((host.trim_matches(['[', ']']), port.parse().ok()?))
}

/// The generation that a certificate claims. Earlier releases named none, which stands for 0.
pub(crate) fn named_generation(certificate: &CertificateDer) -> Option<u64> {
    let leaf = webpki::EndEntityCert::try_from(certificate).ok()?;
    let named = leaf.valid_dns_names().find_map(|it| it.strip_prefix(GENERATION)?.parse().ok());
    Some(named.unwrap_or(0))
}
