//! What a change of the node list would take, worked out before it is made.

use std::collections::BTreeSet;

use serde::Serialize;

use crate::{
    disk::space::DiskSpace,
    model::ids::NodeId,
    model::layout::Layout,
    model::node_list::{Node, NodeList, Role},
    planning::budget::{Budget, Inventory},
    planning::redundancy::Redundancy,
};

/// How history would be stored once a change is complete, if no node goes down or comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Forecast {
    /// What each node holds now. A node that joins must take this much before any is recoded.
    pub share_bytes: u64,
    /// What each node will hold in the end.
    pub final_share_bytes: u64,
    /// The history that will be coded afresh, by its size before coding.
    pub recode_bytes: u64,
    /// The part of that which will not outlast a minority of the new list until it has been.
    pub exposed_bytes: u64,
    /// The history that needs more fragments than there are running nodes, so that it can be neither
    /// read nor recoded.
    pub unreadable_bytes: u64,
    /// How many of the running nodes may then be lost with all history still readable.
    pub spare_nodes: usize,
    /// How many of them may be lost with a majority left. `spare_nodes` is lower only if the disks
    /// are too small.
    pub minority_nodes: usize,
}

/// Why a change should not be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// Half of the new list or more is down.
    NoMajority,
    /// Nodes that are down would leave, and some history cannot be read without them.
    Unreadable,
    /// A joining node lacks the room for its share.
    SmallDisk {
        /// Which.
        node: NodeId,
        /// What it has.
        room_bytes: u64,
        /// What it needs.
        share_bytes: u64,
    },
    /// Running nodes would leave, and the rest have no room to make up for their fragments.
    SmallCluster {
        /// What each node would have to hold for history to outlast a minority.
        share_bytes: u64,
        /// What the smallest disk can be asked to hold.
        budget_bytes: u64,
    },
}

impl Forecast {
    /// Takes the nodes in the roles that the change would give them, each with its disk if that is
    /// known. Leave out the disk of a joining node that has begun to take its share.
    pub fn new(
        inventory: &Inventory,
        nodes: &[(Node, Option<DiskSpace>)],
    ) -> Result<Self, Obstacle> {
        let share_bytes = inventory.share_bytes();
        for (node, disk) in nodes.iter().filter(|(node, _)| node.role == Role::Joining) {
            if let Some(room_bytes) = disk.map(|it| it.room_bytes()).filter(|it| *it < share_bytes)
            {
                return Err(Obstacle::SmallDisk { node: node.id, room_bytes, share_bytes });
            }
        }
        let staying = nodes.iter().filter(|(node, _)| node.role != Role::Leaving);
        let running = staying.clone().filter(|(node, _)| node.live);
        let node_list =
            NodeList::new(staying.map(|(node, _)| Node { role: Role::Member, ..*node }).collect());
        let usable: BTreeSet<_> = running.clone().map(|(node, _)| node.id).collect();
        let budget = || Budget::new(inventory.clone(), running.clone().filter_map(|it| it.1));
        let redundancy = Redundancy::new(&node_list, &usable, budget())
            .filter(|_| node_list.next().is_majority(|id| usable.contains(&id)))
            .ok_or(Obstacle::NoMajority)?;

        let (majority, recoded) = (node_list.next().majority(), redundancy.plan_recoding().layout);
        let (mut recode_bytes, mut exposed_bytes, mut outcome) = (0, 0, Vec::new());
        let holders = nodes.iter().filter(|(it, _)| it.live && it.role != Role::Joining).count();
        // By then every node will have a slot in every layout, and the other rows will be gone.
        let with = |role| nodes.iter().filter(move |(it, _)| it.role == role).map(|(it, _)| it.id);
        let mut stored = (*recoded).clone();
        stored.nodes.extend(with(Role::Leaving).skip(with(Role::Joining).count()));
        // A node that is down may lack what those rows were to make up for.
        let survivors = if stored == *recoded { majority } else { redundancy.survivors() };
        let mut unreadable_bytes = 0;
        for (needed, bytes) in inventory.iter() {
            if usize::from(needed) > holders {
                unreadable_bytes += bytes;
                outcome.push((needed, bytes));
            } else if redundancy.judge(&Layout { needed, ..stored.clone() }).is_some() {
                recode_bytes += bytes;
                exposed_bytes += if usize::from(needed) > survivors { bytes } else { 0 };
                outcome.push((recoded.needed, bytes));
            } else {
                outcome.push((needed, bytes));
            }
        }
        let outcome = Inventory::from_iter(outcome);
        if unreadable_bytes > 0 && nodes.iter().any(|(it, _)| it.role == Role::Leaving && !it.live)
        {
            return Err(Obstacle::Unreadable);
        }
        // Running nodes leave only once the others hold enough, without any that is down. Until
        // then the present list counts too, so that is the rule by which history is recoded.
        let changing = NodeList::new(nodes.iter().map(|(node, _)| *node).collect());
        let live = nodes.iter().filter(|(it, _)| it.live).map(|(it, _)| it.id).collect();
        let meanwhile = Redundancy::new(&changing, &live, budget());
        if let Some(meanwhile) = meanwhile.filter(Redundancy::is_losing_usable_nodes)
            && inventory.most_needed() > redundancy.survivors()
            && !meanwhile.can_attain(meanwhile.survivors())
        {
            return Err(Obstacle::SmallCluster {
                share_bytes: inventory.bytes() / meanwhile.survivors() as u64,
                budget_bytes: redundancy.budget.limit_bytes(),
            });
        }
        Ok(Self {
            share_bytes,
            final_share_bytes: outcome.share_bytes(),
            recode_bytes,
            exposed_bytes,
            unreadable_bytes,
            spare_nodes: usable.len().saturating_sub(outcome.most_needed()),
            minority_nodes: usable.len() - majority,
        })
    }
}
