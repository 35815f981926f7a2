//! Starting a Raft node, and keeping its idea of who votes in step with ours.

use std::collections::BTreeSet;

use raft::eraftpb::HardState;
use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2};
use raft::{RaftState, RawNode};

use crate::ids::ReplicaId;
use crate::lane::PIECE_BYTES;
use crate::log::Log;
use crate::membership::Membership;
use crate::storage::ShardState;

/// All of `log` must be durable.
pub(super) fn start(
    id: ReplicaId,
    mut log: Log,
    state: ShardState,
    applied: u64,
    membership: &Membership,
) -> RawNode<Log> {
    let hard_state = HardState { term: state.term, commit: state.commit, ..HardState::default() };
    log.initial = RaftState::new(hard_state, membership.conf_state());
    let config = raft::Config {
        id: id.0,
        applied,
        pre_vote: true,
        // With no ticks, all this does is refuse votes while there is a leader.
        check_quorum: true,
        // In raft 0.7.0 this can commit an entry that only the leader holds.
        batch_append: false,
        // Our own commit notices are smaller, and need no answer.
        skip_bcast_commit: true,
        max_size_per_msg: PIECE_BYTES as u64,
        max_inflight_msgs: 512,
        max_committed_size_per_ready: 1 << 20,
        ..raft::Config::default()
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    RawNode::new(&config, log, &logger).expect("the settings are valid, and the log cannot fail")
}

/// Makes Raft go by `target`. A leader only ever takes the step into a joint membership or the
/// step out of one; a follower may jump, as it does to a cold start's.
pub(super) fn reconfigure(node: &mut RawNode<Log>, target: &Membership) {
    let current = node.raft.prs().conf().to_conf_state();
    let ids = |ids: &[u64]| ids.iter().copied().map(ReplicaId).collect::<BTreeSet<_>>();
    let (voters, outgoing) = (ids(&current.voters), ids(&current.voters_outgoing));
    if voters == target.voters && outgoing == target.outgoing {
        return;
    }
    if !outgoing.is_empty() {
        apply(node, ConfChangeTransition::Auto, Vec::new());
    }
    for change in difference(&voters, target.established()) {
        apply(node, ConfChangeTransition::Auto, vec![change]);
    }
    if target.is_joint() {
        apply(node, ConfChangeTransition::Explicit, difference(&target.outgoing, &target.voters));
    }
}

/// Learners count for nothing, so a leader takes them on and drops them without a log entry.
pub(super) fn add_learner(node: &mut RawNode<Log>, id: ReplicaId) {
    apply(node, ConfChangeTransition::Auto, vec![single(ConfChangeType::AddLearnerNode, id)]);
}

pub(super) fn drop_learner(node: &mut RawNode<Log>, id: ReplicaId) {
    apply(node, ConfChangeTransition::Auto, vec![single(ConfChangeType::RemoveNode, id)]);
}

/// Additions come first, so that there is always a voter.
fn difference(from: &BTreeSet<ReplicaId>, to: &BTreeSet<ReplicaId>) -> Vec<ConfChangeSingle> {
    let added = to.difference(from).map(|id| single(ConfChangeType::AddNode, *id));
    added.chain(from.difference(to).map(|id| single(ConfChangeType::RemoveNode, *id))).collect()
}

fn single(change_type: ConfChangeType, id: ReplicaId) -> ConfChangeSingle {
    ConfChangeSingle { change_type, node_id: id.0, ..ConfChangeSingle::default() }
}

fn apply(node: &mut RawNode<Log>, transition: ConfChangeTransition, all: Vec<ConfChangeSingle>) {
    let change = ConfChangeV2 { transition, changes: all.into(), ..ConfChangeV2::default() };
    node.raft.apply_conf_change(&change).expect("each change suits the state that it is made in");
}
