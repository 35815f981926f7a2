//! Which nodes the cluster can count on now, and so how many it has to spare.
//!
//! Status, `wait`, `relay --check`, forecasts and the metrics all go by [`impairments`]. A node
//! counts only if it could be one of a bare majority that goes on alone: the nodes that count all
//! vote, store and serve, and are linked with each other. See
//! journal/decisions/one-rule-for-spare-nodes.md.

use std::fmt;

use hawser_archive::SpaceLevel;
use serde::{Deserialize, Serialize};

use super::status::{NodeState, NodeStatus};

/// What only a node itself knows to be wrong with it, besides its disk. It tells all the others.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// Whether its certificate has expired. The links that it has stay open, but it can make no more.
    pub certificate_expired: bool,
    /// Whether its thread for reading history has stopped.
    pub history_stuck: bool,
    /// The ids of the members that it is not in touch with.
    pub unheard: Vec<u16>,
}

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
    /// It is not level with the logs, or lacks history. This passes by itself.
    CatchingUp,
}

/// Those of `nodes` that the others cannot count on.
pub(super) fn impairments<'a>(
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
