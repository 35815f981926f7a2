//! How a leader feeds its followers, and judges them.
//!
//! Entries are not pushed as they are proposed. A follower's link is marked as wanting a frame,
//! and when that frame is due it pulls one append for everything new, or else a commit notice.
//!
//! A follower that is far behind is sent no entries. It is told where the log ends, and fetches
//! from whom it can, at its own pace. So it costs its leader no more than one that keeps up.

use std::time::Duration;

use raft::ProgressState;

use super::Replica;
use super::adapter::{HeartbeatResponseFields, RaftNode};
use super::confirmation::Confirmations;
use crate::context::Context;
use crate::ids::{NodeId, ReplicaId};
use crate::lane::Lane;
use crate::peer::Peer;
use crate::wire::{Item, Position, Report, ShardItem};

/// Bounds what one lagging shard can put ahead of the others, each tick.
const APPENDS_PER_FRAME: usize = 2;
/// For how many election timeouts a silent follower is expected back.
const STRAGGLING_TIMEOUTS: u32 = 5;
/// A follower is far behind if it lacks what was logged this many heartbeats ago.
pub(super) const LAG_BEATS: usize = 10;
/// It is not, if all that it has yet to be sent is as small as this.
const SMALL_LAG_BYTES: usize = 32 << 10;

pub(super) struct Follower {
    pub(super) id: ReplicaId,
    heard: Duration,
    /// Whether it has ever answered this leader.
    answered: bool,
    told_end: u64,
    /// Its own word, since its acknowledgements may be late only for a slow disk or a full way out.
    is_lagging: bool,
    is_far_behind: bool,
    pub(super) confirmations: Confirmations,
    /// The last index that it has acknowledged before its leader had logged it.
    pub(super) early_ack: u64,
    /// Where the log ended when the follower last caught up, and when that was.
    goal: (u64, Duration),
    /// Whether it reached its last goal promptly, and still answers. The first goal is the end of
    /// the log when it was taken on, which covers all that its node's former ids acknowledged.
    pub(super) keeping_up: bool,
    /// Whether it has reached its first goal, however slowly.
    pub(super) caught_up: bool,
    /// Whether it has said that its disk is marked as whole.
    pub(super) complete: bool,
}

impl Follower {
    fn new(id: ReplicaId, end: u64, now: Duration) -> Self {
        let goal = (end, now);
        Self {
            id,
            heard: now,
            answered: false,
            told_end: 0,
            is_lagging: false,
            is_far_behind: false,
            confirmations: Confirmations::default(),
            early_ack: 0,
            goal,
            keeping_up: false,
            caught_up: false,
            complete: false,
        }
    }

    /// A follower answers a heartbeat with its own next node heartbeat, so allow two more for that.
    pub(super) fn is_present(&self, context: &Context) -> bool {
        let timing = &context.config.timing;
        context.awake < self.heard + timing.election_timeout + 2 * timing.heartbeat
    }

    /// Whether it will soon be sent an entry that is proposed now.
    pub(super) fn awaits_new_entries(&self, context: &Context) -> bool {
        !self.is_far_behind && self.is_present(context)
    }

    /// Whether it can be sent entries now.
    fn lacks_entries(&self, raft: &RaftNode) -> bool {
        raft.progress(self.id).filter(|it| !self.is_far_behind && !it.is_paused()).is_some_and(
            |it| {
                it.next_idx <= raft.last_index()
                    && raft.log().evicted(it.next_idx..u64::MAX).is_none()
            },
        )
    }

    /// Whether it has yet to be sent much of the log, and some from before `old_end` or the cache.
    fn lacks_much(&self, raft: &RaftNode, old_end: u64) -> bool {
        raft.progress(self.id).is_some_and(|it| {
            let (next, log) = (it.next_idx, raft.log());
            log.evicted(next..u64::MAX).is_some()
                || next <= old_end && !log.is_within(next..raft.last_index() + 1, SMALL_LAG_BYTES)
        })
    }

    /// Whether it is present, or has been silent for no longer than a reboot may take.
    pub(super) fn may_need_log(&self, context: &Context) -> bool {
        self.is_present(context)
            || context.awake < self.heard + 2 * context.config.timing.trim_delay
    }

    /// Whether it has only lately ceased to be present.
    pub(super) fn is_straggling(&self, context: &Context) -> bool {
        let timeout = STRAGGLING_TIMEOUTS * context.config.timing.election_timeout;
        self.answered && !self.is_present(context) && context.awake < self.heard + timeout
    }
}

impl Replica {
    pub(super) fn follower(&self, id: ReplicaId) -> Option<&Follower> {
        self.leadership.as_ref()?.followers.get(&id.node()).filter(|follower| follower.id == id)
    }

    pub(super) fn follower_mut(&mut self, id: ReplicaId) -> Option<&mut Follower> {
        self.leadership.as_mut()?.followers.get_mut(&id.node()).filter(|follower| follower.id == id)
    }

    /// Whether a replica is this one, or a follower that has answered lately.
    pub(super) fn is_present(&self, id: ReplicaId, context: &Context) -> bool {
        id == self.id() || self.follower(id).is_some_and(|follower| follower.is_present(context))
    }

    /// Whichever of a node's ids answered last is its follower. A late report from a dead id may
    /// have displaced the living one, which still gets heartbeats and so would never report again.
    pub(super) fn hear_follower(&mut self, id: ReplicaId, context: &Context) {
        let (raft, now) = (&self.node, context.awake);
        let Some(leadership) = &mut self.leadership else { return };
        match leadership.followers.get_mut(&id.node()) {
            Some(follower) if follower.id == id => {
                (follower.heard, follower.answered) = (now, true)
            }
            Some(follower) if raft.progress(id).is_some() => {
                *follower = Follower::new(id, raft.last_index(), now)
            }
            _ => {}
        }
    }

    pub(super) fn note_answer(&mut self, id: ReplicaId, answer: HeartbeatResponseFields) {
        if let Some(follower) = self.follower_mut(id) {
            follower.complete |= answer.complete;
            follower.is_lagging = answer.lagging;
        }
    }

    /// Brings the followers into line with a new membership.
    pub(super) fn enlist_voters(&mut self, context: &Context) {
        let end = self.node.last_index();
        let Some(leadership) = &mut self.leadership else { return };
        leadership.followers.retain(|_, follower| self.node.progress(follower.id).is_some());
        for id in self.membership.replicas().filter(|id| id.node() != context.config.id) {
            let new = || Follower::new(id, end, context.awake);
            leadership.followers.entry(id.node()).or_insert_with(new);
        }
    }

    /// Starts sending to a replica that reports having no leader, as a learner if it has no vote.
    pub(super) fn take_on(&mut self, report: &Report, context: &mut Context) {
        let (id, node) = (report.id, report.id.node());
        let ours = report.lineage == 0 || report.lineage == self.membership.lineage;
        let wanted = context.node_list.is_member(node) || self.membership.has_voter_on(node);
        if self.leadership.is_none() || self.follower(id).is_some() || !ours || !wanted {
            return;
        }
        if self.node.progress(id).is_none() {
            // Raft allows no change while joint. The replica will report again.
            if self.membership.is_joint() {
                return;
            }
            self.node.add_learner(id);
        }
        let follower = Follower::new(id, self.end().index, context.awake);
        self.leadership.as_mut().map(|leadership| leadership.followers.insert(node, follower));
        self.dirty = true;
    }

    pub(super) fn review_followers(&mut self, context: &mut Context) {
        let (raft, now) = (&self.node, context.awake);
        let Some(leadership) = &mut self.leadership else { return };
        leadership.followers.retain(|node, follower| {
            let kept = context.node_list.is_member(*node) || self.membership.has_voter_on(*node);
            let Some(progress) = raft.progress(follower.id).filter(|_| kept) else {
                return false;
            };
            let (goal, since) = follower.goal;
            let prompt = now <= since + context.config.timing.election_timeout;
            let sound = prompt && follower.is_present(context);
            if progress.matched >= goal && progress.state == ProgressState::Replicate {
                (follower.keeping_up, follower.caught_up) = (sound, true);
                follower.goal = (raft.last_index(), now);
            }
            follower.keeping_up &= sound;
            true
        });
        leadership.ends.rotate_right(1);
        leadership.ends[0] = raft.last_index();
        let nodes = Vec::from_iter(leadership.followers.keys().copied());
        nodes.into_iter().for_each(|node| self.review_lag(node, context));
    }

    /// A follower may lack the last few entries of the previous term, as when an heir's election has
    /// overtaken them. If its `hint` is in this log, it is streamed to from there. A probe would keep
    /// new records from its devices until it had synced.
    pub(super) fn skip_probe(&mut self, id: ReplicaId, hint: Position) {
        let (log, lacked) = (self.node.log(), hint.index.saturating_add(1)..self.logged() + 1);
        if self.follower(id).is_some()
            && self.node.progress(id).is_some_and(|it| it.matched == 0)
            && self.node.has(hint)
            && hint.index >= log.base()
            && log.is_within(lacked, SMALL_LAG_BYTES)
        {
            self.node.presume_match(id, hint.index);
        }
    }

    /// Decides whether a follower is far behind, and if so tells it how far to fetch.
    pub(super) fn review_lag(&mut self, node: NodeId, context: &mut Context) {
        let Some(leadership) = &mut self.leadership else { return };
        let Some(follower) = leadership.followers.get_mut(&node) else { return };
        // What is sent unasked would crowd out the shard that it is furthest behind on.
        let word = context.peers.get(&node).and_then(Peer::node_heartbeat);
        let was_far_behind = follower.is_far_behind;
        follower.is_far_behind = follower.is_lagging
            || word.is_some_and(|it| it.catching_up)
            || follower.lacks_much(&self.node, leadership.ends[LAG_BEATS - 1]);
        // An answer also shows that this leader's term is durable.
        let is_listening = follower.answered
            && follower.is_present(context)
            && !leadership.new_links.contains_key(&node);
        if (follower.is_far_behind || was_far_behind) && is_listening {
            let append = self.node.skip_to_end(follower.id);
            context.send(node, self.shard, ShardItem::AbridgedAppend(append, Vec::new()));
        }
    }

    /// Whether a follower is getting the next entry that it lacks from a collector.
    pub(super) fn was_offered_next(&self, node: NodeId) -> bool {
        self.leadership.as_ref().is_some_and(|it| {
            let progress = it.followers.get(&node).and_then(|it| self.node.progress(it.id));
            progress.is_some_and(|next| it.dissemination.was_offered(next.next_idx, node))
        })
    }

    pub(super) fn want_frames(&self, context: &mut Context) {
        let commit = self.node.committed();
        let followers = self.leadership.iter().flat_map(|leadership| &leadership.followers);
        let followers = followers.filter(|(node, _)| !self.withholds_entries_from(**node));
        for (node, follower) in followers.filter(|(_, it)| !it.is_far_behind) {
            let due = match follower.told_end < commit {
                true => context.now,
                false if follower.lacks_entries(&self.node) => self.append_due(*node, context),
                false => continue,
            };
            if let Some(outbox) = context.outbox(*node, Lane::Log) {
                outbox.want_by(due);
            }
        }
    }

    /// Queues what `node` should have from this shard in the frame that is about to go.
    pub(crate) fn fill(&mut self, node: NodeId, context: &mut Context) {
        if self.withholds_entries_from(node) {
            return;
        }
        let commit = self.node.committed();
        let follower = self.leadership.as_mut().and_then(|all| all.followers.get_mut(&node));
        let Some(follower) = follower.filter(|it| !it.is_far_behind) else { return };
        let (id, told) = (follower.id, std::mem::replace(&mut follower.told_end, commit));

        let mut appends = 0;
        while appends < APPENDS_PER_FRAME && follower.lacks_entries(&self.node) {
            self.node.send_append(id);
            appends += 1;
        }
        let lacks_more = follower.lacks_entries(&self.node);
        for message in self.node.take_messages() {
            self.dispatch(message, context);
        }

        let Some(outbox) = context.outbox(node, Lane::Log) else { return };
        if appends == 0 && told < commit {
            let position = Position { term: self.log().term_at(commit), index: commit };
            outbox.push(&Item::Replica(self.shard, ShardItem::Commit(position)));
        }
        if lacks_more {
            outbox.want();
        }
    }
}
