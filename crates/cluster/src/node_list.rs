//! The list of nodes, and the changes that an operator can make to it.
//!
//! New versions are made only in shard 0's log. Once committed there they spread by gossip, and
//! each shard's leader brings its own voters into line.
//!
//! Adding or removing a node takes two versions. The first only marks it as joining or leaving, so
//! that the application can move its own data. The second, made at its word, changes the votes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::branch::Branch;
use crate::cap::Cap;
use crate::codec::{Malformed, Reader, Writer};
use crate::ids::NodeId;

/// A node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Node {
    /// Its number.
    pub id: NodeId,
    /// Random, and drawn when the node was made. Two people who make nodes without knowing of each
    /// other may choose the same id and name, but not this. The list binds all three for good.
    pub uid: u64,
    /// The DNS name in its certificate. It need not resolve.
    pub name: String,
    /// The region that it is in.
    pub region: String,
    /// Where peers reach it, as `host:port`.
    pub address: String,
    /// Where the application's clients reach it. The cluster only passes this on.
    pub client_address: String,
    /// Where operators reach it. The cluster only passes this on.
    pub admin_address: String,
}

/// What the operator has made of a node. Leadership prefers them in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeState {
    /// It votes, leads and serves.
    Active,
    /// It votes, but leads only if no other can, and does not serve.
    Draining,
    /// It is like a draining node, and will be removed once the changes are completed.
    Leaving,
    /// It follows the logs, and will be active once the changes are completed.
    Joining,
    /// It is giving up its votes, or has done so. It may be added again.
    Removed,
    /// It will never return, so nothing waits for it. Its id cannot be used again.
    Dead,
}

impl NodeState {
    /// Whether a node of this standing is meant to follow the logs.
    pub fn is_member(self) -> bool {
        self.votes() || self == Self::Joining
    }

    /// Whether it is meant to have a vote.
    pub fn votes(self) -> bool {
        matches!(self, Self::Active | Self::Draining | Self::Leaving)
    }
}

/// A change to the list of nodes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// Has a node join, or ends its draining or leaving. A member keeps its addresses.
    Add(Node),
    /// Gives a node new addresses, and leaves its standing as it is. For a node that the list has
    /// never had, this only voids any request to add it at the old ones.
    Move(Node),
    /// Moves leadership and work off a node, which keeps its votes.
    Drain(NodeId),
    /// Has a node leave, or stop joining. A cold start still waits for it until its votes are gone.
    Remove(NodeId),
    /// Accepts that the cluster [aborted](crate::Cluster::abort_changes) a node's joining or leaving.
    Acknowledge(NodeId),
    /// Counts a new node as listed for a whole [lifetime](crate::Timing::list_lifetime), and lifts a
    /// cap that is in the way, on the operator's promise that no image from before will be started.
    SkipWait(NodeId),
    /// Removes a node, and promises that it will never run again. Unlike the others this works
    /// without a leader, to release a cold start. Entries that only the dead hold are lost.
    DeclareDead(NodeId),
}

/// Why a [`Change`] is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    /// No such node is a member.
    #[error("node {0} is not a member of the cluster")]
    Unknown(NodeId),
    /// The node was declared dead.
    #[error("node {0} was declared dead: give its replacement a new id")]
    Dead(NodeId),
    /// The id, the name or the uid belongs to another node, which is or once was a member.
    #[error("node {0} already has that id or that name")]
    Taken(NodeId),
    /// The node has no votes and no work yet.
    #[error("node {0} is still joining")]
    Joining(NodeId),
    /// No voter would be left.
    #[error("node {0} is the last member of the cluster")]
    Last(NodeId),
    /// A version of the list that the operator had not read has touched the node.
    #[error("another command has changed node {0} meanwhile, or called this one off")]
    Conflict(NodeId),
    /// The cluster has [aborted](crate::Cluster::abort_changes) the node's joining or leaving.
    #[error(
        "the cluster has called off the change of node {0}, as most of the next list is down or full"
    )]
    Aborted(NodeId),
}

/// One version of the list. Version 0 is a node's own configuration, which nobody has agreed to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct NodeList {
    pub(crate) version: u64,
    /// Drawn with the first version, to tell this cluster's lists from another's. Zero before that.
    pub(crate) lineage: u64,
    /// That of shard 0's log when this version was made.
    pub(crate) branch: Branch,
    pub(crate) nodes: BTreeMap<NodeId, (Node, NodeState)>,
    /// The last version that recorded a change of each node, which need not be on the list.
    touched: BTreeMap<NodeId, u64>,
    /// The last version that called changes off. It voids all earlier requests that it does not record.
    pub(crate) called_off_in: u64,
    /// The nodes whose joining or leaving the cluster called off, until the operator answers that.
    pub(crate) aborted: BTreeSet<NodeId>,
    /// The nodes that have been drained, and not added since.
    drained: BTreeSet<NodeId>,
    /// The last agreed time at which this version was in force, or zero. Renewing it makes no version.
    pub(crate) renewed_at: Duration,
    /// What `renewed_at` was when each node was last added. Founders have none.
    pub(crate) listed_at: BTreeMap<NodeId, Duration>,
    pub(crate) cap: Cap,
    /// The version that last added each former member, and its leader's [proof](crate::readmission).
    pub(crate) readmitted: BTreeMap<NodeId, (u64, u64)>,
    /// See [`Cluster::version`](crate::Cluster::version). Zero stands for the first.
    pub(crate) cluster_version: u32,
}

impl NodeList {
    pub(crate) fn configured(nodes: &[Node]) -> Self {
        let nodes = nodes.iter().map(|node| (node.id, (node.clone(), NodeState::Active)));
        Self { nodes: nodes.collect(), ..Self::default() }
    }

    /// Whether this is a later version of the same cluster's list.
    pub(crate) fn succeeds(&self, other: &Self) -> bool {
        self.version > other.version && [0, self.lineage].contains(&other.lineage)
    }

    /// Whether these are the lists of clusters that were founded separately.
    pub(crate) fn is_foreign_to(&self, other: &Self) -> bool {
        ![0, other.lineage].contains(&self.lineage) && other.lineage != 0
    }

    pub(crate) fn standing(&self, node: NodeId) -> Option<NodeState> {
        self.nodes.get(&node).map(|(_, standing)| *standing)
    }

    pub(crate) fn is_member(&self, node: NodeId) -> bool {
        self.standing(node).is_some_and(NodeState::is_member)
    }

    pub(crate) fn votes(&self, node: NodeId) -> bool {
        self.standing(node).is_some_and(NodeState::votes)
    }

    pub(crate) fn voters(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.keys().copied().filter(|node| self.votes(*node))
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = &Node> {
        self.nodes.values().filter(|(_, standing)| standing.is_member()).map(|(node, _)| node)
    }

    /// How many nodes will vote once the changes are completed.
    pub(crate) fn next_size(&self) -> usize {
        self.members().count() - self.with_standing(NodeState::Leaving).len()
    }

    pub(crate) fn removed(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.keys().copied().filter(|node| self.standing(*node) == Some(NodeState::Removed))
    }

    pub(crate) fn last_touched(&self, node: NodeId) -> u64 {
        self.touched.get(&node).copied().unwrap_or(0)
    }

    /// Whether making the change would leave every node as it is.
    pub(crate) fn shows(&self, change: &Change) -> Result<bool, ChangeError> {
        let mut next = self.clone();
        next.apply(change)?;
        Ok(Self { touched: self.touched.clone(), ..next } == *self)
    }

    /// The next version, with nothing changed yet.
    pub(crate) fn successor(&self) -> Self {
        Self { version: self.version + 1, ..self.clone() }
    }

    /// The next version, which raises the cluster's.
    pub(crate) fn upgraded(&self, cluster_version: u32) -> Self {
        Self { cluster_version, ..self.successor() }
    }

    /// Makes a change in this version, which must be discarded after an error.
    pub(crate) fn apply(&mut self, change: &Change) -> Result<(), ChangeError> {
        use NodeState::{Active, Dead, Draining, Joining, Leaving, Removed};
        let id = change.subject();
        if let Change::Add(node) | Change::Move(node) = change {
            self.check_identity(node)?;
        }
        self.touched.insert(id, self.version);
        let (node, standing) = match (change, self.nodes.get(&id).cloned()) {
            (Change::Add(_), Some((_, Dead))) => return Err(ChangeError::Dead(id)),
            (Change::Add(node), None | Some((_, Removed))) => {
                self.listed_at.insert(id, self.renewed_at);
                (node.clone(), Joining)
            }
            (Change::Add(_), Some((node, Joining))) => (node, Joining),
            (Change::Add(_), Some((node, _))) => (node, Active),
            (Change::Move(_), None) => return Ok(()),
            (Change::Move(node), Some((listed, standing))) => {
                (Node { region: listed.region, ..node.clone() }, standing)
            }
            (_, None) | (Change::Drain(_), Some((_, Removed | Dead))) => {
                return Err(ChangeError::Unknown(id));
            }
            (Change::Drain(_), Some((_, Joining))) => return Err(ChangeError::Joining(id)),
            (Change::Drain(_), Some((node, standing))) => {
                self.drained.insert(id);
                (node, if standing == Leaving { Leaving } else { Draining })
            }
            (Change::Remove(_), Some((node, Dead))) => (node, Dead),
            (Change::Remove(_), Some((node, standing))) => {
                (node, if standing.votes() { Leaving } else { Removed })
            }
            (Change::Acknowledge(_), Some(entry)) => entry,
            (Change::SkipWait(_), Some(entry)) => {
                self.listed_at.remove(&id);
                if self.cap.lowest().is_some_and(|most| self.next_size() > most) {
                    self.cap = Cap::default();
                }
                entry
            }
            (Change::DeclareDead(_), Some((node, _))) => (node, Dead),
        };
        self.set(node, standing);
        if !matches!(change, Change::Move(_) | Change::Drain(_) | Change::SkipWait(_)) {
            self.aborted.remove(&id);
        }
        let stays = |(_, it): &(Node, NodeState)| matches!(it, Active | Draining);
        // A cold start cannot record that a change is called off, so this death must do that.
        if standing == Dead && !self.nodes.values().any(stays) {
            self.with_standing(Leaving).into_iter().for_each(|node| self.set(node, Active));
        }
        if self.nodes.values().any(stays) { Ok(()) } else { Err(ChangeError::Last(id)) }
    }

    fn set(&mut self, node: Node, standing: NodeState) {
        if !matches!(standing, NodeState::Draining | NodeState::Leaving) {
            self.drained.remove(&node.id);
        }
        self.touched.insert(node.id, self.version);
        self.nodes.insert(node.id, (node, standing));
    }

    fn with_standing(&self, standing: NodeState) -> Vec<Node> {
        self.nodes.values().filter(|it| it.1 == standing).map(|it| it.0.clone()).collect()
    }

    fn check_identity(&self, node: &Node) -> Result<(), ChangeError> {
        let clashes = |other: &Node| {
            let same = [
                other.id == node.id,
                other.uid == node.uid,
                other.name.eq_ignore_ascii_case(&node.name),
            ];
            same.contains(&true) && same.contains(&false)
        };
        match self.nodes.values().find(|(other, _)| clashes(other)) {
            Some((other, _)) => Err(ChangeError::Taken(other.id)),
            None => Ok(()),
        }
    }

    /// The nodes that are joining or leaving.
    fn changing(&self) -> impl Iterator<Item = NodeId> {
        let is_changing = |it| matches!(it, NodeState::Joining | NodeState::Leaving);
        self.nodes.values().filter(move |it| is_changing(it.1)).map(|it| it.0.id)
    }

    /// The next version, in which every node has finished joining or leaving, if any had not.
    pub(crate) fn completed(&self) -> Option<Self> {
        self.changing().next()?;
        let mut next = self.successor();
        for node in self.with_standing(NodeState::Joining) {
            next.set(node, NodeState::Active);
        }
        for node in self.with_standing(NodeState::Leaving) {
            next.set(node, NodeState::Removed);
        }
        Some(next)
    }

    /// The next version, in which no node joins or leaves after all, and earlier requests are void.
    /// It competes with [`Self::completed`] for one version, so only one of them can take effect.
    pub(crate) fn called_off(&self) -> Self {
        let mut next = self.successor();
        next.called_off_in = next.version;
        for node in self.with_standing(NodeState::Joining) {
            next.set(node, NodeState::Removed);
        }
        for node in self.with_standing(NodeState::Leaving) {
            let is_drained = self.drained.contains(&node.id);
            next.set(node, if is_drained { NodeState::Draining } else { NodeState::Active });
        }
        next
    }

    /// Like [`Self::called_off`], but by the cluster's own decision, if there is anything to call off.
    pub(crate) fn after_abort(&self) -> Option<Self> {
        self.changing().next()?;
        let mut next = self.called_off();
        next.aborted.extend(self.changing());
        Some(next)
    }

    pub(crate) fn encode(&self, out: &mut Writer) {
        out.varint(self.version);
        out.varint(self.lineage);
        out.varint(self.nodes.len() as u64);
        for (node, standing) in self.nodes.values() {
            node.encode(out);
            out.byte(*standing as u8);
        }
        out.varint(self.touched.len() as u64);
        for (node, version) in &self.touched {
            out.node(*node);
            out.varint(*version);
        }
        for nodes in [&self.drained, &self.aborted] {
            out.varint(nodes.len() as u64);
            nodes.iter().for_each(|node| out.node(*node));
        }
        out.varint(self.called_off_in);
        out.millis(self.renewed_at);
        out.varint(self.listed_at.len() as u64);
        for (node, time) in &self.listed_at {
            out.node(*node);
            out.millis(*time);
        }
        self.branch.encode(out);
        self.cap.encode(out);
        out.varint(self.readmitted.len() as u64);
        for (node, (version, tag)) in &self.readmitted {
            out.node(*node);
            out.varint(*version);
            out.varint(*tag);
        }
        out.varint(self.cluster_version.into());
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let head = Self::decode_v8(input)?;
        Ok(Self {
            cap: Cap::decode(input)?,
            readmitted: input.list(|it| Ok((it.node()?, (it.varint()?, it.varint()?))))?,
            cluster_version: input.short()?.into(),
            ..head
        })
    }

    pub(crate) fn decode_v8(input: &mut Reader) -> Result<Self, Malformed> {
        let head = Self::decode_v7(input)?;
        Ok(Self { branch: Branch::decode(input)?, ..head })
    }

    pub(crate) fn decode_v7(input: &mut Reader) -> Result<Self, Malformed> {
        let head = Self::decode_nodes(input)?;
        Ok(Self {
            touched: input.list(|it| Ok((it.node()?, it.varint()?)))?,
            drained: input.list(Reader::node)?,
            aborted: input.list(Reader::node)?,
            called_off_in: input.varint()?,
            renewed_at: input.millis()?,
            listed_at: input.list(|it| Ok((it.node()?, it.millis()?)))?,
            ..head
        })
    }

    /// Reads a list as release 0.1.0 stored it. That kept one version for a node's standing and
    /// one for its addresses, each with the node that had asked.
    pub(crate) fn decode_v6(input: &mut Reader) -> Result<Self, Malformed> {
        let mut node_list = Self::decode_nodes(input)?;
        for _ in 0..input.varint()? {
            let (node, _is_move, version) = (input.node()?, input.flag()?, input.varint()?);
            let _asker = input.flag()?.then(|| input.node()).transpose()?;
            node_list.touched.insert(node, version.max(node_list.last_touched(node)));
        }
        Ok(Self { drained: input.list(Reader::node)?, ..node_list })
    }

    /// Reads the part that every format begins with.
    fn decode_nodes(input: &mut Reader) -> Result<Self, Malformed> {
        let (version, lineage) = (input.varint()?, input.varint()?);
        let nodes = input.list(|input| {
            let node = Node::decode(input)?;
            let standing = match input.byte()? {
                0 => NodeState::Active,
                1 => NodeState::Draining,
                2 => NodeState::Leaving,
                3 => NodeState::Joining,
                4 => NodeState::Removed,
                5 => NodeState::Dead,
                _ => return Err(Malformed("standing")),
            };
            Ok((node.id, (node, standing)))
        })?;
        Ok(Self { version, lineage, nodes, ..Self::default() })
    }
}

impl Node {
    fn encode(&self, out: &mut Writer) {
        out.node(self.id);
        out.varint(self.uid);
        out.text(&self.name);
        out.text(&self.region);
        out.text(&self.address);
        out.text(&self.client_address);
        out.text(&self.admin_address);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            id: input.node()?,
            uid: input.varint()?,
            name: input.text()?,
            region: input.text()?,
            address: input.text()?,
            client_address: input.text()?,
            admin_address: input.text()?,
        })
    }
}

impl Change {
    /// The node that it is about.
    pub fn subject(&self) -> NodeId {
        match self {
            Self::Add(node) | Self::Move(node) => node.id,
            Self::Drain(id)
            | Self::Remove(id)
            | Self::Acknowledge(id)
            | Self::SkipWait(id)
            | Self::DeclareDead(id) => *id,
        }
    }

    pub(crate) fn encode(&self, out: &mut Writer) {
        let (tag, id) = match self {
            Self::Add(node) => {
                out.byte(0);
                return node.encode(out);
            }
            Self::Move(node) => {
                out.byte(4);
                return node.encode(out);
            }
            Self::Drain(id) => (1, id),
            Self::Remove(id) => (2, id),
            Self::DeclareDead(id) => (3, id),
            Self::Acknowledge(id) => (5, id),
            Self::SkipWait(id) => (6, id),
        };
        out.byte(tag);
        out.node(*id);
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        match input.byte()? {
            0 => Node::decode(input).map(Self::Add),
            1 => input.node().map(Self::Drain),
            2 => input.node().map(Self::Remove),
            3 => input.node().map(Self::DeclareDead),
            4 => Node::decode(input).map(Self::Move),
            5 => input.node().map(Self::Acknowledge),
            6 => input.node().map(Self::SkipWait),
            _ => Err(Malformed("change")),
        }
    }
}
