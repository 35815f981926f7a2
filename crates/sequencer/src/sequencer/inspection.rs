//! What an operator may see of groups and devices. All of it is public to the relay anyway.

use hawser_protocol::wire::{Certificate, Lookup};
use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::Sequencer;
use super::loading::Errand;
use crate::layout::ShardId;
use crate::origin::Now;

/// A group, as far as one node has applied its log.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct GroupReport {
    /// The shard that orders it.
    pub shard: ShardId,
    /// Its present epoch.
    pub epoch: u64,
    /// How many records it has ever had.
    pub records: u64,
    /// Removed devices that no member has committed out yet. While there are any, it is halted.
    pub departing: usize,
    /// `None` until the tree has been loaded from history.
    pub tree: Option<TreeReport>,
}

/// The health of a group's ratchet tree.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct TreeReport {
    /// The epoch described, which may trail a busy group's.
    pub epoch: u64,
    /// How many devices it holds.
    pub members: usize,
    /// The encryptions that a commit would cost if no node were blank.
    pub depth: u32,
    /// The encryptions that a commit costs, on average over the members.
    pub mean_path_cost: f64,
}

/// A device, as the directory has it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceReport {
    /// Which.
    pub device: DeviceId,
    /// Whose it is, if it ever enrolled.
    pub person: Option<String>,
    /// Whether its revocation is saved.
    pub revoked: bool,
    /// The groups in which it still has a seat.
    pub groups: Vec<GroupId>,
}

impl Sequencer {
    /// Whether this node leads the group, and waits for a commit that removes somebody from it.
    pub fn has_pending_removal(&self, group: GroupId) -> bool {
        let reign = self.reigns[usize::from(self.state.layout.group_shard(group))].as_ref();
        let desk = reign.and_then(|reign| reign.desks.get(&group));
        desk.is_some_and(|desk| !desk.removals.is_empty() || !desk.tip.departure.devices.is_empty())
    }

    /// Describes a group, and starts loading its latest tree for the next call.
    pub fn inspect_group(&mut self, now: Now, id: GroupId) -> Option<GroupReport> {
        self.now = now;
        let group = self.state.group(id)?.clone();
        self.with_tree(id, group.epoch(), Errand::Inspect);
        let tree = self.trees.nearest(id, group.epoch(), now.instant).map(|tree| TreeReport {
            epoch: tree.epoch(),
            members: tree.public.member_count(),
            depth: tree.public.depth(),
            mean_path_cost: tree.public.mean_path_cost(),
        });
        Some(GroupReport {
            shard: self.state.layout.group_shard(id),
            epoch: group.epoch(),
            records: group.next_record,
            departing: group.departure.devices.len(),
            tree,
        })
    }

    /// Describes a device, whether or not it has enrolled.
    pub fn inspect_device(&self, device: DeviceId) -> DeviceReport {
        let seats = self.seats(device).into_iter().filter(|seat| seat.last_record.is_none());
        DeviceReport {
            device,
            person: self.state.device(device).map(|it| it.parsed().grant.person),
            revoked: self.state.revocation(device).is_some(),
            groups: seats.map(|seat| seat.group).collect(),
        }
    }

    /// Describes a person's devices, leaving out the revoked ones.
    pub fn inspect_person(&self, person: String) -> Vec<DeviceReport> {
        let found = self.state.look_up(&Lookup { person, ..Lookup::default() }).certificates;
        let certificates = found.into_iter().filter_map(|it| Certificate::parse(it).ok());
        certificates.map(|certificate| self.inspect_device(certificate.device())).collect()
    }
}
