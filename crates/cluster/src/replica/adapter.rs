//! The only code that touches the `raft` crate's state.
//!
//! docs/consensus.md argues why each departure from Raft is safe. Three fixes that `tikv/raft-rs`
//! has made since 0.7.0 are marked with their pull requests. Delete each once a release has it. See
//! journal/decisions/raft-is-pinned.md.

use std::collections::BTreeSet;

use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2};
use raft::eraftpb::{Entry, EntryType, HardState, Message, MessageType};
use raft::{Progress, ProgressState, RaftState, RawNode, Ready};

use crate::ids::ReplicaId;
use crate::lane::PIECE_BYTES;
use crate::log::Log;
use crate::membership::Membership;
use crate::payload::Leader;
use crate::storage::ShardState;
use crate::wire::Position;

/// More entries than a shard usually gathers between two `Ready`s.
const UNSTABLE_ENTRIES: usize = 1024;

/// A Raft node whose timers are never ticked.
pub(super) struct RaftNode(RawNode<Log>);

impl RaftNode {
    /// All of `log` must be durable.
    pub(super) fn start(
        id: ReplicaId,
        mut log: Log,
        state: ShardState,
        applied: u64,
        membership: &Membership,
    ) -> Self {
        let hard_state =
            HardState { term: state.term, commit: state.commit, ..HardState::default() };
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
        let node = RawNode::new(&config, log, &logger);
        Self(node.expect("the settings are valid, and the log cannot fail"))
    }

    pub(super) fn id(&self) -> ReplicaId {
        ReplicaId(self.0.raft.id)
    }

    pub(super) fn term(&self) -> u64 {
        self.0.raft.term
    }

    pub(super) fn leader(&self) -> Option<ReplicaId> {
        Some(self.0.raft.leader_id).filter(|id| *id != raft::INVALID_ID).map(ReplicaId)
    }

    pub(super) fn is_led_by(&self, leader: Leader) -> bool {
        (self.0.raft.leader_id, self.term()) == (leader.id.0, leader.term)
    }

    pub(super) fn log(&self) -> &Log {
        self.0.store()
    }

    pub(super) fn log_mut(&mut self) -> &mut Log {
        self.0.mut_store()
    }

    /// This counts entries that have yet to come out of a `Ready`.
    pub(super) fn last_index(&self) -> u64 {
        self.0.raft.raft_log.last_index()
    }

    pub(super) fn end(&self) -> Position {
        Position { term: self.0.raft.raft_log.last_term(), index: self.last_index() }
    }

    /// The term is zero if the log has no such entry.
    pub(super) fn position(&self, index: u64) -> Position {
        Position { term: self.0.raft.raft_log.term(index).unwrap_or(0), index }
    }

    pub(super) fn has(&self, position: Position) -> bool {
        position.term > 0 && self.position(position.index) == position
    }

    pub(super) fn committed(&self) -> u64 {
        self.0.raft.raft_log.committed
    }

    pub(super) fn persisted(&self) -> u64 {
        self.0.raft.raft_log.persisted
    }

    pub(super) fn applied(&self) -> u64 {
        self.0.raft.raft_log.applied
    }

    pub(super) fn has_committed_in_term(&self) -> bool {
        self.0.raft.commit_to_current_term()
    }

    pub(super) fn is_promotable(&self) -> bool {
        self.0.raft.promotable()
    }

    /// Whether a leader's log may hold a membership that it has yet to apply.
    pub(super) fn has_pending_membership(&self) -> bool {
        self.0.raft.has_pending_conf()
    }

    /// Whether the next `Ready` is to install a snapshot.
    pub(super) fn has_accepted_snapshot(&self) -> bool {
        self.0.snap().is_some()
    }

    /// How far a leader has got with a voter or a learner.
    pub(super) fn progress(&self, id: ReplicaId) -> Option<&Progress> {
        self.0.raft.prs().get(id.0)
    }

    pub(super) fn learners(&self) -> Vec<ReplicaId> {
        self.0.raft.prs().conf().to_conf_state().learners.into_iter().map(ReplicaId).collect()
    }

    pub(super) fn step(&mut self, message: Message) {
        let (kind, from) = (message.msg_type, message.from);
        // A match was presumed wrongly. Raft would go back to the last that it knows of, which is none.
        if kind == MessageType::MsgAppendResponse
            && (message.reject, message.term) == (true, self.term())
            && message.index <= self.last_index()
            && let Some(progress) = self.0.raft.mut_prs().get_mut(from)
            && (progress.state, progress.matched) == (ProgressState::Replicate, 0)
        {
            progress.become_probe();
            progress.next_idx = message.index + 1;
        }
        // The only error is an answer from a replica that is no longer a member.
        let _ = self.0.step(message);
        // Raft would vote again for the same candidate, which asks again only if it has been put back.
        // With a shorter log it would then begin the same term at another index.
        if kind == MessageType::MsgRequestVote && self.0.raft.vote == from {
            self.abstain();
        }
        // Pull request 557: a late rejection can make a leader probe below what is matched.
        if kind == MessageType::MsgAppendResponse
            && let Some(progress) = self.0.raft.mut_prs().get_mut(from)
        {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
    }

    /// Has a new leader stream the entries after `index` to a follower that has yet to answer it.
    /// Nothing counts as matched until it does.
    pub(super) fn presume_match(&mut self, id: ReplicaId, index: u64) {
        if let Some(progress) = self.0.raft.mut_prs().get_mut(id.0) {
            progress.become_replicate();
            progress.next_idx = index + 1;
            self.0.raft.msgs.retain(|it| (it.to, it.msg_type) != (id.0, MessageType::MsgAppend));
        }
    }

    /// Whether a handover must be ignored, as Raft is in no state to campaign.
    pub(super) fn cannot_campaign(&self) -> bool {
        let log = &self.0.raft.raft_log;
        let is_installing = log.applied + 1 < log.first_index();
        // Pull request 530: a campaign lists all committed, unapplied entries in one piece.
        let is_replaying = log.applied < log.committed.min(log.persisted)
            && self.log().cached(log.applied + 1).is_none();
        is_installing || is_replaying
    }

    /// Takes a leader's word that an entry is committed, if this log has it. Says if that is news.
    pub(super) fn commit(&mut self, Position { term, index }: Position) -> bool {
        self.0.raft.raft_log.maybe_commit(index, term)
    }

    pub(super) fn has_ready(&self) -> bool {
        self.0.has_ready()
    }

    /// Its entries must go into the [log](Self::log_mut), and it must then go to
    /// [`finish_ready`](Self::finish_ready).
    pub(super) fn ready(&mut self) -> Ready {
        self.0.ready()
    }

    pub(super) fn finish_ready(&mut self, ready: Ready) {
        self.0.advance_append_async(ready);
        // Pull request 589: Raft keeps for good the buffer that its largest burst needed.
        self.0.raft.raft_log.unstable.entries.shrink_to(UNSTABLE_ENTRIES);
    }

    /// Every `Ready` up to this number is durable.
    pub(super) fn on_persist_ready(&mut self, number: u64) {
        self.0.on_persist_ready(number);
    }

    /// Never goes back.
    pub(super) fn advance_apply_to(&mut self, index: u64) {
        self.0.advance_apply_to(index.max(self.applied()));
    }

    /// Appends to a leader's log without sending anything, and returns the index.
    pub(super) fn append(&mut self, entry: Entry) -> u64 {
        let is_membership = entry.entry_type != EntryType::EntryNormal;
        let appended = self.0.raft.append_entry(&mut [entry]);
        assert!(appended, "Raft refuses only beyond a limit that we do not set");
        if is_membership {
            self.0.raft.pending_conf_index = self.last_index();
        }
        self.last_index()
    }

    /// Makes an append of the entries that a follower is to be sent next.
    pub(super) fn send_append(&mut self, to: ReplicaId) {
        self.log_mut().sending = true;
        self.0.raft.send_append(to.0);
        self.log_mut().sending = false;
    }

    /// Goes on as if a follower had been sent the whole log, and returns the append that says so.
    pub(super) fn skip_to_end(&mut self, to: ReplicaId) -> Message {
        let end = self.end();
        if let Some(progress) = self.0.raft.mut_prs().get_mut(to.0) {
            progress.become_replicate();
            progress.optimistic_update(end.index);
        }
        Message {
            msg_type: MessageType::MsgAppend,
            from: self.id().0,
            to: to.0,
            term: self.term(),
            index: end.index,
            log_term: end.term,
            commit: self.committed(),
            ..Message::default()
        }
    }

    /// Takes the messages that the next `Ready` would have had.
    pub(super) fn take_messages(&mut self) -> Vec<Message> {
        std::mem::take(&mut self.0.raft.msgs)
    }

    pub(super) fn ping(&mut self) {
        self.0.ping();
    }

    pub(super) fn campaign(&mut self) {
        self.0.campaign().expect("a campaign is never refused with an error");
    }

    pub(super) fn transfer_leader(&mut self, to: ReplicaId) {
        self.0.transfer_leader(to.0);
    }

    pub(super) fn abort_leader_transfer(&mut self) {
        self.0.raft.abort_leader_transfer();
    }

    /// Stops leading, and keeps the term and the vote.
    pub(super) fn step_down(&mut self) {
        let term = self.term();
        self.0.raft.become_follower(term, raft::INVALID_ID);
    }

    /// Frees a follower to vote, as Raft's own election timeout would.
    pub(super) fn forget_leader(&mut self) {
        self.0.raft.leader_id = raft::INVALID_ID;
    }

    /// Refuses every other candidate in this term.
    pub(super) fn abstain(&mut self) {
        self.0.raft.vote = self.0.raft.id;
    }

    /// Leads the present term, whose election was a cold start's pledges.
    pub(super) fn lead_by_pledges(&mut self) {
        self.0.raft.term -= 1;
        self.0.raft.become_candidate();
        self.0.raft.become_leader();
    }

    /// Makes Raft go by `target`. A leader only ever takes the step into a joint membership or the
    /// step out of one; a follower may jump, as it does to a cold start's.
    pub(super) fn reconfigure(&mut self, target: &Membership) {
        let current = self.0.raft.prs().conf().to_conf_state();
        let ids = |ids: &[u64]| ids.iter().copied().map(ReplicaId).collect::<BTreeSet<_>>();
        let (voters, outgoing) = (ids(&current.voters), ids(&current.voters_outgoing));
        if voters == target.voters && outgoing == target.outgoing {
            return;
        }
        if !outgoing.is_empty() {
            self.change(ConfChangeTransition::Auto, Vec::new());
        }
        for change in difference(&voters, target.established()) {
            self.change(ConfChangeTransition::Auto, vec![change]);
        }
        if target.is_joint() {
            self.change(
                ConfChangeTransition::Explicit,
                difference(&target.outgoing, &target.voters),
            );
        }
    }

    /// Learners count for nothing, so a leader takes them on and drops them without a log entry.
    pub(super) fn add_learner(&mut self, id: ReplicaId) {
        self.change(ConfChangeTransition::Auto, vec![single(ConfChangeType::AddLearnerNode, id)]);
    }

    pub(super) fn drop_learner(&mut self, id: ReplicaId) {
        self.change(ConfChangeTransition::Auto, vec![single(ConfChangeType::RemoveNode, id)]);
    }

    fn change(&mut self, transition: ConfChangeTransition, all: Vec<ConfChangeSingle>) {
        let change = ConfChangeV2 { transition, changes: all.into(), ..ConfChangeV2::default() };
        self.0
            .raft
            .apply_conf_change(&change)
            .expect("each change suits the state that it is made in");
    }

    #[cfg(test)]
    pub(super) fn raft(&mut self) -> &mut raft::Raft<Log> {
        &mut self.0.raft
    }
}

/// Additions come first, so that there is always a voter.
fn difference(from: &BTreeSet<ReplicaId>, to: &BTreeSet<ReplicaId>) -> Vec<ConfChangeSingle> {
    let added = to.difference(from).map(|id| single(ConfChangeType::AddNode, *id));
    added.chain(from.difference(to).map(|id| single(ConfChangeType::RemoveNode, *id))).collect()
}

fn single(change_type: ConfChangeType, id: ReplicaId) -> ConfChangeSingle {
    ConfChangeSingle { change_type, node_id: id.0, ..ConfChangeSingle::default() }
}

/// What a heartbeat carries in fields that Raft neither sets nor reads there.
#[derive(Clone, Copy)]
pub(super) struct HeartbeatFields {
    /// The leader's own commit index, by which followers judge their lag. Zero if it does not know yet.
    pub(super) leader_commit: u64,
    /// Whether the follower has caught up.
    pub(super) caught_up: bool,
    /// Whether the leader commits without the follower's region, which gets entries late.
    pub(super) bypassed: bool,
}

impl HeartbeatFields {
    pub(super) fn read(message: &Message) -> Option<Self> {
        (message.msg_type == MessageType::MsgHeartbeat).then_some(Self {
            leader_commit: message.index,
            caught_up: message.log_term & 1 != 0,
            bypassed: message.log_term & 2 != 0,
        })
    }

    pub(super) fn write(self, message: &mut Message) {
        message.index = self.leader_commit;
        message.log_term = u64::from(self.caught_up) | u64::from(self.bypassed) << 1;
    }
}

/// The same for the answer to a heartbeat.
#[derive(Clone, Copy)]
pub(super) struct HeartbeatResponseFields {
    /// Whether the follower's disk is marked as whole.
    pub(super) complete: bool,
    /// Whether it would rather fetch than be sent more.
    pub(super) lagging: bool,
}

impl HeartbeatResponseFields {
    pub(super) fn read(message: &Message) -> Option<Self> {
        (message.msg_type == MessageType::MsgHeartbeatResponse)
            .then_some(Self { complete: message.index > 0, lagging: message.log_term > 0 })
    }

    pub(super) fn write(self, message: &mut Message) {
        message.index = self.complete.into();
        message.log_term = self.lagging.into();
    }
}
