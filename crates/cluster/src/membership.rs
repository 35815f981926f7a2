//! Who votes in a shard.
//!
//! Every membership entry in a log holds the whole membership, not a difference, so a replica can
//! start from any of them.

use std::collections::BTreeSet;
use std::time::Duration;

use raft::eraftpb::{ConfState, Entry, EntryType};

use crate::branch::Branch;
use crate::codec::{Malformed, Reader, Writer};
use crate::ids::{NodeId, ReplicaId};
use crate::node_list::{NodeList, NodeState};

/// A stored membership begins with a zero and this number. Format 6, which release 0.1.0 wrote,
/// begins with its count of voters, which is never zero. All are read, and nothing is rewritten.
const FORMAT: u8 = 9;
/// It lacks the cap and the hold.
const V8: u8 = 8;
/// It lacks the branches too.
const V7: u8 = 7;

/// Whatever holds a membership has a checksum, so this is a later release's doing, and no damage.
pub(crate) const UNKNOWN_FORMAT: Malformed = Malformed("membership format");

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Membership {
    /// At most one for each node.
    pub(crate) voters: BTreeSet<ReplicaId>,
    /// The former voters, whose majority is needed too while the membership is joint.
    pub(crate) outgoing: BTreeSet<ReplicaId>,
    /// The list of nodes that the leader went by. A leader never goes by an older one.
    pub(crate) node_list: NodeList,
    /// Drawn when the shard was founded, to tell its logs from another cluster's. Never zero.
    pub(crate) lineage: u64,
    /// The cold starts in the log up to here.
    pub(crate) branch: Branch,
    /// Whether a cold start made this. It then binds its voters as soon as they hold it.
    pub(crate) cold: bool,
    /// See [`Cluster::last_cold_start`](crate::Cluster::last_cold_start). Format 6 has none.
    pub(crate) last_cold_start: Option<Duration>,
    /// See [`Cluster::cold_start_hold`](crate::Cluster::cold_start_hold).
    pub(crate) hold: Duration,
    /// When the shard was founded, by its founder's clock, as no time is agreed before. Format 6 has zero.
    pub(crate) founded_at: Duration,
}

impl Membership {
    pub(crate) fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    /// Whether the voters, or the outgoing ones, are an even number, so that any two of their
    /// majorities share two.
    pub(crate) fn is_even(&self) -> bool {
        [&self.voters, &self.outgoing].iter().any(|it| !it.is_empty() && it.len() % 2 == 0)
    }

    pub(crate) fn contains(&self, id: ReplicaId) -> bool {
        self.voters.contains(&id) || self.outgoing.contains(&id)
    }

    /// Every voter, the incoming ones first. Some may come twice.
    pub(crate) fn replicas(&self) -> impl Iterator<Item = ReplicaId> {
        self.voters.iter().chain(&self.outgoing).copied()
    }

    /// The voters that held everything committed before this membership.
    pub(crate) fn established(&self) -> &BTreeSet<ReplicaId> {
        if self.is_joint() { &self.outgoing } else { &self.voters }
    }

    pub(crate) fn has_voter_on(&self, node: NodeId) -> bool {
        self.replicas().any(|id| id.node() == node)
    }

    /// The id under which a node votes, or a placeholder if it has no vote.
    pub(crate) fn voter_or_placeholder(&self, node: NodeId) -> ReplicaId {
        self.replicas().find(|id| id.node() == node).unwrap_or(ReplicaId::placeholder(node))
    }

    /// How many voters beyond a quorum are `present`; negative if there is no quorum.
    pub(crate) fn spare(&self, present: impl Fn(ReplicaId) -> bool) -> i32 {
        let spare = |set: &BTreeSet<ReplicaId>| {
            set.iter().filter(|id| present(**id)).count() as i32 - majority(set.len()) as i32
        };
        let incoming = spare(&self.voters);
        if self.is_joint() { incoming.min(spare(&self.outgoing)) } else { incoming }
    }

    pub(crate) fn has_quorum(&self, present: impl Fn(ReplicaId) -> bool) -> bool {
        self.spare(present) >= 0
    }

    /// Tells these voters, and the outgoing ones, from any others.
    pub(crate) fn voters_checksum(&self) -> u32 {
        let mut checksum = crc32fast::Hasher::new();
        checksum.update(&(self.voters.len() as u64).to_le_bytes());
        self.replicas().for_each(|id| checksum.update(&id.0.to_le_bytes()));
        checksum.finalize()
    }

    /// How many of these replicas, which must all differ, make a quorum when taken in order.
    pub(crate) fn first_quorum(&self, mut ids: impl Iterator<Item = ReplicaId>) -> Option<usize> {
        let mut lacking = [&self.voters, &self.outgoing].map(|it| (it, majority(it.len())));
        let last = ids.position(|id| {
            for (_, count) in lacking.iter_mut().filter(|(set, _)| set.contains(&id)) {
                *count = count.saturating_sub(1);
            }
            lacking[0].1 == 0 && (lacking[1].1 == 0 || !self.is_joint())
        });
        last.map(|at| at + 1)
    }

    /// Whether another branch of this log, which is shard 0's, made a list of nodes. One on which this
    /// node is dead stands all the same, as the operator has gone on without this log.
    pub(crate) fn disowns(&self, list: &NodeList, me: NodeId) -> bool {
        let passes = |branch: &Branch, version: u64, other: &Branch| {
            branch.first_lacked(other).is_some_and(|mark| version > mark.list_version)
        };
        self.node_list.lineage == list.lineage
            && list.standing(me) != Some(NodeState::Dead)
            && (passes(&list.branch, list.version, &self.branch)
                || passes(&self.branch, self.node_list.version, &list.branch))
    }

    pub(crate) fn conf_state(&self) -> ConfState {
        ConfState {
            voters: self.voters.iter().map(|id| id.0).collect(),
            voters_outgoing: self.outgoing.iter().map(|id| id.0).collect(),
            ..ConfState::default()
        }
    }

    /// The entry is typed as a Raft configuration change, so that Raft will not campaign while one
    /// is committed but not applied. Raft never looks inside it.
    pub(crate) fn to_entry(&self) -> Entry {
        let mut out = Writer::default();
        self.encode(&mut out);
        Entry { entry_type: EntryType::EntryConfChangeV2, data: out.finish(), ..Entry::default() }
    }

    pub(crate) fn from_entry(entry: &Entry) -> Result<Option<Self>, Malformed> {
        let is_membership = entry.entry_type == EntryType::EntryConfChangeV2;
        is_membership.then(|| Self::decode(&mut Reader(entry.data.clone()))).transpose()
    }

    pub(crate) fn encode(&self, out: &mut Writer) {
        out.byte(0);
        out.byte(FORMAT);
        for set in [&self.voters, &self.outgoing] {
            out.varint(set.len() as u64);
            for id in set {
                out.node(id.node());
                out.nonce(*id);
            }
        }
        self.node_list.encode(out);
        out.varint(self.lineage);
        out.byte(self.cold.into());
        out.millis(self.last_cold_start.unwrap_or_default());
        out.millis(self.founded_at);
        self.branch.encode(out);
        out.millis(self.hold);
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let is_v6 = input.0.first() != Some(&0);
        let format = (!is_v6).then(|| input.byte().and_then(|_zero| input.byte())).transpose()?;
        let decode_list = match format {
            None => NodeList::decode_v6,
            Some(V7) => NodeList::decode_v7,
            Some(V8) => NodeList::decode_v8,
            Some(FORMAT) => NodeList::decode,
            Some(_) => return Err(UNKNOWN_FORMAT),
        };
        let replica = |input: &mut Reader| input.node().and_then(|node| input.nonce(node));
        let voters: BTreeSet<_> = input.list(replica)?;
        if voters.is_empty() {
            return Err(Malformed("membership"));
        }
        let outgoing = input.list(replica)?;
        let node_list = decode_list(input)?;
        let (lineage, cold) = (input.varint()?, input.flag()?);
        let last_cold_start = (!is_v6).then(|| input.millis()).transpose()?;
        let founded_at = if is_v6 { Duration::ZERO } else { input.millis()? };
        let branch = if format >= Some(V8) { Branch::decode(input)? } else { Branch::default() };
        let hold = if format == Some(FORMAT) { input.millis()? } else { Duration::ZERO };
        Ok(Self {
            voters,
            outgoing,
            node_list,
            lineage,
            branch,
            cold,
            last_cold_start,
            hold,
            founded_at,
        })
    }
}

pub(crate) fn majority(count: usize) -> usize {
    count / 2 + 1
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::node_list::NodeState::{Active, Draining, Joining, Leaving, Removed};

    /// Release 0.1.0 logged this after it had drained node 1, moved it, and begun to replace it by node 3.
    #[test]
    fn a_membership_of_format_6_keeps_a_change_that_is_half_done() {
        let mut input =
            Reader(Bytes::from_static(include_bytes!("../tests/stored/membership-6.bin")));
        let old = Membership::decode(&mut input).unwrap();
        assert!(input.is_empty());
        let standings =
            |node_list: &NodeList| Vec::from_iter(node_list.nodes.values().map(|it| it.1));
        assert_eq!((old.voters.len(), old.node_list.version), (3, 6));
        assert_eq!(standings(&old.node_list), [Active, Leaving, Active, Joining]);
        assert_eq!(standings(&old.node_list.called_off()), [Active, Draining, Active, Removed]);
        assert_eq!([0, 1, 3].map(|node| old.node_list.last_touched(NodeId(node))), [0, 6, 5]);
        let new = Membership::from_entry(&old.to_entry());
        assert_eq!(new, Ok(Some(Membership { last_cold_start: Some(Duration::ZERO), ..old })));
    }
}
