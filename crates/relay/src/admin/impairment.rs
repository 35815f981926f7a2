//! Which nodes the cluster can count on now, and so how many it has to spare.
//!
//! Status, `wait`, `relay --check`, forecasts and the metrics all go by [`impairments`]. A node
//! counts only if it could be one of a bare majority that goes on alone: the nodes that count all
//! vote, store and serve, and are linked with each other. See
//! journal/decisions/one-rule-for-spare-nodes.md.

use std::fmt;

use hawser_archive::{DiskSpace, Forecast, Node, NodeId, Obstacle, Role, SpaceLevel};

use super::status::{NodeState, NodeStatus, Status};

/// Why a node cannot be counted on.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Impairment {
    /// The node that was asked is not in touch with it.
    Down,
    /// It can make no new link, and takes no devices.
    CertificateExpired,
    /// It takes no devices.
    HistoryStuck,
    /// It has no room for messages.
    DiskFull,
    /// It stores no fragments.
    ArchiveUnwritable,
    /// It has no link with the node of this name, so only one of the two counts.
    Unlinked(String),
    /// It is not level with the logs. This passes by itself.
    CatchingUp,
}

impl Status {
    /// The voters that cannot be counted on, and why.
    pub fn impairments(&self) -> Vec<(&NodeStatus, Impairment)> {
        impairments(self.list_without(NodeState::Joining))
    }

    /// How many more nodes may be lost with writes going on. They take a majority that has no
    /// [impairment](Self::impairments), and enough of the next list to archive them.
    pub fn spare_for_writes(&self) -> u32 {
        let voters = self.list_without(NodeState::Joining).count();
        let spare = self.spare_nodes.min(spare(voters, self.impairments().len()));
        spare.min(self.spare_in_next_list().unwrap_or(spare)).max(0).unsigned_abs()
    }

    /// What would come of adding the running nodes that have these ids and disks, and removing
    /// those others, together with any change that is under way.
    pub fn forecast(
        &self,
        added: &[(u16, Option<DiskSpace>)],
        removed: &[u16],
    ) -> Result<Forecast, Obstacle> {
        let node = |id: u16, live, role| Node { id: NodeId(id.into()), region: 0, live, role };
        let members = || self.nodes.iter().filter(|it| it.standing.is_member());
        let is_added = |id: u16| added.iter().any(|(added, _)| *added == id);
        let listed = members().filter_map(|it| match (it.standing, removed.contains(&it.id)) {
            (NodeState::Joining, true) => None,
            (NodeState::Joining, false) => Some((node(it.id, it.live, Role::Joining), None)),
            (NodeState::Leaving, _) if !is_added(it.id) => {
                Some((node(it.id, it.live, Role::Leaving), None))
            }
            (_, true) => Some((node(it.id, it.live, Role::Leaving), None)),
            (_, false) => Some((node(it.id, it.live, Role::Member), it.disk)),
        });
        let new = added.iter().filter(|(id, _)| members().all(|it| it.id != *id));
        let new = new.map(|&(id, disk)| (node(id, true, Role::Joining), disk));
        let forecast = Forecast::new(&self.archive.inventory, &Vec::from_iter(listed.chain(new)))?;
        let spare = self.spare_after(added, removed);
        if spare < 0 && spare_once_caught_up(self.list_without(NodeState::Joining), &[]) >= 0 {
            return Err(Obstacle::NoMajority);
        }
        Ok(Forecast { minority_nodes: spare.try_into().unwrap_or(0), ..forecast })
    }

    /// How many nodes there would be to spare after such a change. Negative if writes would stop.
    pub fn spare_after(&self, added: &[(u16, Option<DiskSpace>)], removed: &[u16]) -> i32 {
        let members = || self.nodes.iter().filter(|it| it.standing.is_member());
        let stays = |node: &&NodeStatus| {
            let is_added = added.iter().any(|(id, _)| *id == node.id);
            !removed.contains(&node.id) && (is_added || node.standing != NodeState::Leaving)
        };
        let new = added.iter().filter(|(id, _)| members().all(|it| it.id != *id));
        spare_once_caught_up(members().filter(stays), &Vec::from_iter(new.map(|it| it.1)))
    }
}

/// How many more than a majority can be counted on, of these nodes and new ones with these disks.
fn spare_once_caught_up<'a>(
    nodes: impl Iterator<Item = &'a NodeStatus> + Clone,
    new: &[Option<DiskSpace>],
) -> i32 {
    let impaired = impairments(nodes.clone()).iter().filter(|(_, it)| it.is_lasting()).count();
    let full = new.iter().flatten().filter(|it| it.level() >= SpaceLevel::NoMessages).count();
    spare(nodes.count() + new.len(), impaired + full)
}

fn spare(voters: usize, impaired: usize) -> i32 {
    (voters - impaired) as i32 - (voters / 2 + 1) as i32
}

/// Those of `nodes` that the others cannot count on.
fn impairments<'a>(
    nodes: impl Iterator<Item = &'a NodeStatus>,
) -> Vec<(&'a NodeStatus, Impairment)> {
    let (mut impaired, mut rest) = (Vec::new(), Vec::new());
    for node in nodes {
        match own_impairment(node) {
            Some(impairment) => impaired.push((node, impairment)),
            None => rest.push(node),
        }
    }
    // A greedy vertex cover of the missing links. It may leave out more nodes than it must.
    loop {
        let unlinked = |node: &'a NodeStatus| rest.iter().filter(move |it| are_unlinked(node, it));
        let worst = rest.iter().max_by_key(|node| (unlinked(node).count(), !node.current));
        let Some((&node, other)) = worst.and_then(|it| Some((it, unlinked(it).next()?))) else {
            break;
        };
        impaired.push((node, Impairment::Unlinked(other.name.clone())));
        rest.retain(|it| it.id != node.id);
    }
    let behind = rest.into_iter().filter(|it| !it.current);
    impaired.extend(behind.map(|it| (it, Impairment::CatchingUp)));
    impaired
}

/// Whether the restart of a voter would stop writes, as the others are no majority without one
/// that will not mend by itself. A cold start may then wait for that one too.
pub(crate) fn is_indispensable(id: u16, nodes: &[NodeStatus]) -> bool {
    let members = nodes.iter().filter(|it| it.standing.is_member());
    let voters = members.clone().filter(|it| it.standing != NodeState::Joining);
    let others = voters.clone().filter(|it| it.id != id);
    let sound = others.clone().count() - impairments(others).len();
    voters.clone().any(|it| it.id == id && it.votes > 0)
        && 2 * sound <= voters.count()
        && impairments(members.filter(|it| it.id != id)).iter().any(|(_, it)| it.is_lasting())
}

fn own_impairment(node: &NodeStatus) -> Option<Impairment> {
    let is_full = node.disk.is_some_and(|disk| disk.level() >= SpaceLevel::NoMessages);
    Some(match &node.condition {
        _ if !node.live => Impairment::Down,
        it if it.certificate_expired => Impairment::CertificateExpired,
        it if it.history_stuck => Impairment::HistoryStuck,
        _ if is_full => Impairment::DiskFull,
        _ if node.has_unwritable_archive() => Impairment::ArchiveUnwritable,
        _ => return None,
    })
}

fn are_unlinked(one: &NodeStatus, other: &NodeStatus) -> bool {
    one.condition.unheard.contains(&other.id) || other.condition.unheard.contains(&one.id)
}

impl Impairment {
    /// Whether it may take an operator to end it.
    pub fn is_lasting(&self) -> bool {
        *self != Self::CatchingUp
    }
}

/// What follows the node's name in a sentence.
impl fmt::Display for Impairment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Down => "is down",
            Self::CertificateExpired => "has a certificate that has expired",
            Self::HistoryStuck => "has a stuck thread for reading history",
            Self::DiskFull => "has no room for messages",
            Self::ArchiveUnwritable => "cannot write to its archive",
            Self::Unlinked(other) => return write!(f, "has no link with {other}"),
            Self::CatchingUp => "is catching up",
        })
    }
}

#[cfg(test)]
mod tests;
