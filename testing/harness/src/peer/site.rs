//! What devices know of a NATS cluster: where its servers are, and which stream holds a group.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use hawser_workload::{DeviceId, GroupId, Plan, Region};
use serde::{Deserialize, Serialize};

const FILE: &str = "site";

#[derive(Serialize, Deserialize)]
pub(super) struct Site {
    /// By region.
    pub(super) servers: [Vec<SocketAddr>; 3],
    /// How many streams each region leads.
    pub(super) streams: u32,
    pub(super) certificate: Vec<u8>,
}

impl Site {
    pub(super) fn save(&self, home: &Path) -> anyhow::Result<()> {
        Ok(fs::write(home.join(FILE), postcard::to_stdvec(self)?)?)
    }

    pub(super) fn load(home: &Path) -> anyhow::Result<Self> {
        Ok(postcard::from_bytes(&fs::read(home.join(FILE))?)?)
    }

    /// A server in the device's own region.
    pub(super) fn server(&self, plan: &Plan, device: DeviceId) -> SocketAddr {
        let near = &self.servers[plan.devices()[device.index()].region.index()];
        near[device.index() % near.len()]
    }

    pub(super) fn stream(&self, plan: &Plan, group: GroupId) -> String {
        stream_name(plan.groups()[group.index()].home, group.0 % self.streams)
    }
}

pub(super) fn server_name(region: Region, number: u32) -> String {
    format!("r{}n{number}", region.0)
}

pub(super) fn stream_name(home: Region, number: u32) -> String {
    format!("r{}s{number}", home.0)
}
