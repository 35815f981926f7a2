//! What an edge's process and a relay's say to each other, beside their cores' frames.
//!
//! These are few and small, and in JSON, so that two releases can tell each other why they differ.

use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum FromEdge {
    /// The first frame. The edge's name is in its certificate.
    Hello(Hello),
    /// Ten times a second. The relay echoes each.
    Report(Report),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The newest version of the devices' protocol that it speaks, which covers the cores' frames.
    pub(super) protocol: u32,
    pub(super) version: String,
    pub(super) region: String,
    pub(super) address: String,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(super) connections: u32,
    /// How many more it could take.
    pub(super) room: u32,
    /// How long records have lately waited there.
    pub(super) delay_ms: u32,
    pub(super) is_serving: bool,
    pub(super) is_draining: bool,
    /// That of the certificate which it shows devices, and may have renewed since it linked.
    pub(super) certificate_expires_s: u64,
    /// Of its certificate for browsers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) web_warning: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum FromRelay {
    /// The first frame, with what devices are told of push.
    Welcome {
        /// The version that the link will use.
        protocol: u32,
        #[serde(with = "hex")]
        push_key: Vec<u8>,
        push_hosts: Vec<String>,
    },
    /// The last frame, with why the relay ends the link.
    Refused(String),
    /// The cluster's nodes, at first and after each change.
    Members(Vec<Member>),
    Echo,
}

/// A relay, as an edge dials it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub(super) name: String,
    pub(super) region: String,
    pub(super) address: String,
}

impl From<&crate::federation::Member> for Member {
    fn from(node: &crate::federation::Member) -> Self {
        let (name, region) = (node.name.clone(), node.region.clone());
        Self { name, region, address: node.admin_address.clone() }
    }
}
