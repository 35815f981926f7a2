//! Edges' names, certificates and folders.
//!
//! An edge's certificate has one name, which ends in [`EDGE_SUFFIX`]. Devices accept it as they do
//! a relay's. No node may have such a name and the peers' TLS refuses it, it is not the operator's,
//! and an edge has no directory key: so an edge cannot vote, give orders or attest. The federation's
//! file does not list edges, which announce themselves to the relays.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use hawser_protocol::EDGE_SUFFIX;
use rustls::pki_types::DnsName;

use super::directory::{self, Directory, DirectoryError, PUBLIC, lock, write, write_pair};
use super::node_plan::{NodePlan, fill};
use super::{FILE, Federation, split_address};

const CONFIG: &str = include_str!("edge.toml");
/// The file that marks a revoked edge's folder.
const REVOKED: &str = "revoked";

/// An edge to make.
#[derive(Debug, Clone)]
pub struct EdgePlan {
    /// A DNS name in lower case, which need not resolve.
    pub name: String,
    /// One of the federation's regions.
    pub region: String,
    /// Where devices reach it, as `host:port`.
    pub address: String,
    /// Where it listens for devices.
    pub listen_devices: SocketAddr,
    /// Where it listens for monitoring.
    pub listen_admin: SocketAddr,
    /// Where it dials particular relays, by name, in place of their `admin_address`.
    pub dial: BTreeMap<String, String>,
}

/// An edge with that node's name, region, and ports for devices and administration.
impl From<NodePlan> for EdgePlan {
    fn from(node: NodePlan) -> Self {
        let NodePlan { name, region, address, listen_devices, listen_admin, dial, .. } = node;
        Self { name, region, address, listen_devices, listen_admin, dial }
    }
}

/// The name in an edge's certificate, by which relays and devices know it.
pub fn edge_name(short: &str) -> String {
    format!("{short}{EDGE_SUFFIX}")
}

/// The name that the operator gave an edge, or `None` if this is not an edge's.
pub fn short_edge_name(name: &str) -> Option<&str> {
    name.strip_suffix(EDGE_SUFFIX)
}

/// Whether an operator may give an edge this name.
pub fn is_edge_name(short: &str) -> bool {
    DnsName::try_from(edge_name(short)).is_ok()
        && short == short.to_lowercase()
        && short_edge_name(short).is_none()
}

/// Says what is wrong with an edge's description, naming the key.
pub(crate) fn check_edge(
    federation: &Federation,
    name: &str,
    region: &str,
    address: &str,
) -> Result<(), String> {
    if !is_edge_name(name) {
        Err(format!("the `name` \"{name}\" must have the form of a DNS name, in lower case"))
    } else if !federation.regions.iter().any(|it| it == region) {
        Err(format!("the `region` of edge {name} is not one of {}", federation.regions.join(", ")))
    } else if split_address(address).is_none() {
        Err(format!("the `address` of edge {name} must be host:port"))
    } else {
        Ok(())
    }
}

impl Directory {
    /// The folder that holds all that an edge needs.
    pub fn edge_folder(&self, edge: &str) -> PathBuf {
        self.path.join("edges").join(edge)
    }

    /// The edges that have a folder here.
    pub fn edges(&self) -> BTreeSet<String> {
        let folders = std::fs::read_dir(self.path.join("edges")).into_iter().flatten().flatten();
        let folders = folders.filter(|it| it.path().join("edge.toml").is_file());
        folders.filter_map(|it| it.file_name().into_string().ok()).collect()
    }

    /// Makes folders for these new edges, unless any is unsound, and returns their config files.
    /// Certificates last for five years by default.
    pub fn certify_edges(
        &self,
        edges: &[EdgePlan],
        lifetime: Option<Duration>,
    ) -> Result<Vec<PathBuf>, DirectoryError> {
        let _lock = lock(&self.path)?;
        check_plans(&self.federation, self.edges(), edges)?;
        self.equip_edges(edges, lifetime)
    }

    /// The same for plans that have been checked, under the caller's lock.
    pub(super) fn equip_edges(
        &self,
        edges: &[EdgePlan],
        lifetime: Option<Duration>,
    ) -> Result<Vec<PathBuf>, DirectoryError> {
        let equip = |edge: &EdgePlan| {
            let config = self.edge_folder(&edge.name).join("edge.toml");
            self.issue_edge(&edge.name, lifetime.unwrap_or(directory::LIFETIME))?;
            write(&config.with_file_name(FILE), &self.text(), PUBLIC)?;
            let values = [
                ("$name", edge.name.clone()),
                ("$region", edge.region.clone()),
                ("$address", edge.address.clone()),
                ("$devices", edge.listen_devices.to_string()),
                ("$admin", edge.listen_admin.to_string()),
            ];
            write(&config, &fill(CONFIG, &values, &edge.dial), PUBLIC).map(|()| config)
        };
        edges.iter().map(equip).collect()
    }

    /// Gives an edge's folder a new key and certificate.
    pub fn renew_edge(&self, edge: &str, lifetime: Duration) -> Result<(), DirectoryError> {
        let _lock = lock(&self.path)?;
        self.issue_edge(edge, lifetime)
    }

    /// Notes that an edge is revoked, for when no relay can be asked.
    pub fn note_revoked_edge(&self, edge: &str) -> Result<(), DirectoryError> {
        let _lock = lock(&self.path)?;
        write(&self.edge_folder(edge).join(REVOKED), "This edge is revoked for good.\n", PUBLIC)
    }

    /// Whether that has been noted.
    pub fn is_edge_revoked(&self, edge: &str) -> bool {
        self.edge_folder(edge).join(REVOKED).exists()
    }

    /// The host is not a second name, as it is for a node: a later node could be named after it.
    fn issue_edge(&self, edge: &str, lifetime: Duration) -> Result<(), DirectoryError> {
        let files = ["edge.crt", "edge.key"].map(|name| self.edge_folder(edge).join(name));
        write_pair(&files, &self.root()?.certify(&edge_name(edge), None, lifetime)?)
    }
}

/// Checks that these edges could be made beside those whose names are `taken`.
pub(super) fn check_plans(
    federation: &Federation,
    mut taken: BTreeSet<String>,
    edges: &[EdgePlan],
) -> Result<(), DirectoryError> {
    taken.extend(federation.nodes.iter().map(|node| node.name.to_lowercase()));
    for EdgePlan { name, region, address, .. } in edges {
        check_edge(federation, name, region, address).map_err(DirectoryError::Plan)?;
        if !taken.insert(name.clone()) {
            return Err(DirectoryError::Plan(format!("a node or an edge is named {name} already")));
        }
    }
    Ok(())
}
