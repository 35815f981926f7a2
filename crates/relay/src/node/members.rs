//! Telling the archive and the devices who the nodes are, and changing that safely.
//!
//! More voters make a larger minority, and fewer leave fewer fragments. So a node that is added or
//! removed is first only joining or leaving, and the votes change once the archive finds every
//! shard's history safe enough under the new list.
//!
//! Meanwhile nothing is archived unless half of the new list takes fragments. Before that can stop
//! writes, the change is called off. A shard's leader places its fragments, so each leader judges
//! that for its own shards, and tells shard 0's.

use std::time::{Duration, Instant};

use hawser_archive::{Role, ShardId};
use hawser_cluster::NodeState;
use hawser_protocol::wire::Relay;

use super::datagram::Datagram;
use super::service::Service;
use super::{Node, archive_id};
use crate::link::Update;

/// Times a change of the nodes.
#[derive(Default)]
pub(super) struct ChangeTimeout {
    began: Option<Instant>,
    /// Since when it has kept this node from placing fragments.
    blocked: Option<Instant>,
}

impl ChangeTimeout {
    /// Long enough for nodes to restart.
    const LIMIT: Duration = Duration::from_secs(30);

    fn has_expired(&mut self, now: Instant, is_changing: bool, is_blocked: bool) -> bool {
        self.began = is_changing.then(|| self.began.unwrap_or(now));
        self.blocked = (is_changing && is_blocked).then(|| self.blocked.unwrap_or(now));
        self.blocked.is_some_and(|since| now >= since + Self::LIMIT)
    }

    /// Whether it may have expired on another node. If not, that node speaks of an earlier change.
    fn may_have_expired(&self, now: Instant) -> bool {
        self.began.is_some_and(|since| now >= since + Self::LIMIT)
    }
}

impl Node {
    pub(super) fn list_nodes(&mut self) {
        let (cluster, regions) = (&self.cluster, &self.settings.regions);
        let region = |name: &str| regions.iter().position(|it| it == name).unwrap_or(0) as u16;
        let nodes = cluster.members().map(|node| hawser_archive::Node {
            id: archive_id(node.id),
            region: region(&node.region),
            live: cluster.is_live(node.id),
            role: match cluster.standing(node.id) {
                Some(NodeState::Joining) => Role::Joining,
                Some(NodeState::Leaving) => Role::Leaving,
                _ => Role::Member,
            },
        });
        self.archive.set_nodes(nodes.collect());

        let home = cluster.members().find(|node| node.id == cluster.id()).map(|me| &me.region);
        let near = cluster.members().filter(|node| Some(&node.region) == home);
        self.neighbours = near.map(|node| node.id).collect();

        let with = |standing| {
            cluster.members().filter(move |it| cluster.standing(it.id) == Some(standing))
        };
        let going = matches!(self.service, Service::Parting(_)).then(|| cluster.id());
        let relay = |node: &hawser_cluster::Node, retired| Relay {
            name: node.name.clone(),
            region: region(&node.region).into(),
            address: node.client_address.clone(),
            retired,
        };
        // A device that is on a relay which is not listed keeps dialling those that are.
        let has_active = with(NodeState::Active).next().is_some();
        let drained = with(NodeState::Draining).chain(with(NodeState::Leaving));
        let serving = with(NodeState::Active).chain(drained.filter(|_| !has_active));
        let staying = serving.filter(|node| Some(node.id) != going);
        let mut relays: Vec<_> = staying.map(|node| relay(node, false)).collect();
        // Joining nodes are a last resort, in case all that serve now are lost before they take over.
        // A list is sent only if its relays in service differ from the device's. So a node that is
        // not active, and may be the last that a device can reach, lists them as in service.
        let is_active = cluster.standing(cluster.id()) == Some(NodeState::Active);
        if !relays.is_empty() {
            relays.extend(with(NodeState::Joining).map(|node| relay(node, is_active)));
        }
        if relays != self.relays {
            self.relays = relays;
            if !self.relays.is_empty() {
                self.updates.push_back(Update::Relays(self.relays.as_slice().into()));
            }
        }
    }

    /// Calls off a change that is about to stop writes. It may have taken hours so far, so it is
    /// given until a file is waiting, or the backlog is half full, in a shard that this node leads.
    pub(super) fn abort_blocking_changes(&mut self) {
        let cluster = &self.cluster;
        let standings = || cluster.members().map(|it| (it.id, cluster.standing(it.id)));
        let is_changing =
            standings().any(|(_, it)| matches!(it, Some(NodeState::Joining | NodeState::Leaving)));
        let next = || standings().filter(|(_, it)| *it != Some(NodeState::Leaving));
        let usable = next().filter(|(id, _)| {
            cluster.is_live(*id) && self.disk_space(*id).is_none_or(|it| it.stores_fragments())
        });
        let is_blocked = 2 * usable.count() < next().count();
        let is_waiting = |shard| {
            self.archive.is_blob_waiting(shard)
                || 2 * self.archive.unstored_bytes(shard) > self.settings.backlog_bytes
        };
        let leads = |shard: &u16| self.shards[usize::from(*shard)].leader == Some(cluster.id());
        if self.change_timeout.has_expired(self.now.instant, is_changing, is_blocked)
            && (0..self.settings.layout.shards()).filter(leads).map(ShardId).any(is_waiting)
        {
            match self.shards[0].leader.filter(|leader| *leader != self.cluster.id()) {
                Some(leader) => _ = self.send(leader, Datagram::ChangeBlocks),
                None => self.abort_change(),
            }
        }
    }

    /// Takes a leader's word that the change is about to stop its writes.
    pub(super) fn abort_change(&mut self) {
        if self.change_timeout.may_have_expired(self.now.instant) {
            self.cluster.abort_changes();
        }
    }

    /// Changes the votes, if some are waiting to change and it is safe.
    pub(super) fn complete_changes(&mut self) {
        let cluster = &self.cluster;
        let with = |standing| {
            cluster.members().filter(move |it| cluster.standing(it.id) == Some(standing))
        };
        let waiting = with(NodeState::Joining).chain(with(NodeState::Leaving)).next().is_some();
        // A joiner that is down would count towards the majority, and add nothing to it.
        if !waiting || !with(NodeState::Joining).all(|node| cluster.is_live(node.id)) {
            return;
        }
        if self.would_change_stop_messages() || self.is_shrink_unsigned() {
            return;
        }
        // The archive's verdicts hold only for the list that it was last given.
        self.list_nodes();
        let allows = |shard| self.archive.health(ShardId(shard)).is_some_and(|it| it.allows_change);
        if (0..self.settings.layout.shards()).all(allows) {
            self.cluster.complete_changes();
        }
    }
}
