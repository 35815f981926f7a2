//! A node that is yet to be made, and its config file.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use super::{Member, split_address};

const CONFIG: &str = include_str!("relay.toml");

/// A node to make.
#[derive(Debug, Clone)]
pub struct NodePlan {
    /// A DNS name, which need not resolve.
    pub name: String,
    /// One of the federation's regions.
    pub region: String,
    /// Where devices reach it, as `host:port`.
    pub address: String,
    /// Where other nodes reach it, as `host:port`.
    pub peer_address: String,
    /// Where operators reach it, as `host:port`.
    pub admin_address: String,
    /// Where it listens for devices.
    pub listen_devices: SocketAddr,
    /// Where it listens for other nodes.
    pub listen_peers: SocketAddr,
    /// Where it listens for operators and their monitoring.
    pub listen_admin: SocketAddr,
    /// Where it dials particular nodes, by name, in place of their `peer_address`.
    pub dial: BTreeMap<String, String>,
    /// Where it keeps its data. A relative path starts from the node's folder.
    pub data_dir: PathBuf,
}

impl NodePlan {
    /// A node on `host` with these ports for devices, peers and administration. It listens on
    /// every interface unless `host` is a loopback address.
    pub fn new(name: &str, region: &str, host: &str, [devices, peers, admin]: [u16; 3]) -> Self {
        let local = IpAddr::from(Ipv4Addr::LOCALHOST);
        let ip =
            if host == "localhost" { Ok(local) } else { host.trim_matches(['[', ']']).parse() };
        let interface = match ip {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
            // This takes both families, and a name may have addresses of either.
            _ => Ipv6Addr::UNSPECIFIED.into(),
        };
        Self {
            name: name.into(),
            region: region.into(),
            address: format!("{host}:{devices}"),
            peer_address: format!("{host}:{peers}"),
            admin_address: format!("{host}:{admin}"),
            listen_devices: (interface, devices).into(),
            listen_peers: (interface, peers).into(),
            listen_admin: (interface, admin).into(),
            dial: BTreeMap::new(),
            data_dir: "data".into(),
        }
    }

    /// Describes the node, under a new uid.
    pub(super) fn member(&self, id: u16, listed: bool) -> Member {
        Member {
            id,
            uid: rand::random::<u64>().into(),
            name: self.name.clone(),
            region: self.region.clone(),
            address: self.address.clone(),
            peer_address: self.peer_address.clone(),
            admin_address: self.admin_address.clone(),
            listed,
        }
    }

    pub(super) fn config(&self) -> String {
        let values = [
            ("$name", self.name.clone()),
            ("$devices", self.listen_devices.to_string()),
            ("$peers", self.listen_peers.to_string()),
            ("$admin", self.listen_admin.to_string()),
            ("$data", self.data_dir.to_string_lossy().into()),
        ];
        fill(CONFIG, &values, &self.dial)
    }
}

/// The plan by which a node could have been made.
impl From<&Member> for NodePlan {
    fn from(node: &Member) -> Self {
        let listen = |address: &str| {
            let (host, port) = split_address(address).unwrap_or_default();
            Self::new("", "", host, [port; 3]).listen_devices
        };
        let Member { name, region, address, peer_address, admin_address, .. } = node.clone();
        Self {
            listen_devices: listen(&address),
            listen_peers: listen(&peer_address),
            listen_admin: listen(&admin_address),
            address,
            peer_address,
            admin_address,
            ..Self::new(&name, &region, "", [0; 3])
        }
    }
}

/// A config file, with these strings in the places of their keys, and this `[dial]` table.
pub(super) fn fill(
    template: &str,
    values: &[(&str, String)],
    dial: &BTreeMap<String, String>,
) -> String {
    let quoted = |text: &str| toml::Value::from(text).to_string();
    let dial = dial.iter().map(|(name, to)| format!("{} = {}\n", quoted(name), quoted(to)));
    let text = template.replace("$dial\n", &dial.collect::<String>());
    values.iter().fold(text, |text, (key, value)| text.replace(key, &quoted(value)))
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_node_with_a_host_name_listens_on_each_family_that_the_machine_has() {
        let plan = NodePlan::new("quay-1", "quay", "quay.example", [0; 3]);
        for address in [plan.listen_devices, plan.listen_peers, plan.listen_admin] {
            let listener = hawser_net::listen(address).unwrap();
            let port = listener.local_addr().unwrap().port();
            for host in ["127.0.0.1", "::1"] {
                let exists = TcpListener::bind((host, 0)).is_ok();
                assert_eq!(TcpStream::connect((host, port)).is_ok(), exists, "{host}");
            }
        }
    }
}
