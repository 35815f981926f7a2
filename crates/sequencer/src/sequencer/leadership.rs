//! One unbroken spell as a shard's leader.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hawser_protocol::{About, DeviceId, GroupId};

use super::Sequencer;
use super::expulsions::Expulsion;
use super::grace::Grace;
use super::list_gate::ListGate;
use super::seatings::PlaceVisits;
use crate::ending_mark::EndingMark;
use crate::entry::Action;
use crate::job::DeviceRequest;
use crate::layout::ShardId;
use crate::origin::{Now, Origin};
use crate::scheduler::{Buckets, CommitScheduler};
use crate::stamp_key::BranchId;
use crate::state::STOP_MS;

#[derive(Default)]
pub(super) struct LeaderState {
    /// Tells it from this node's other leaderships, whose jobs may still come back.
    pub(super) number: u64,
    /// The least time that its next entry may have.
    pub(super) time_ms: u64,
    /// When the steps that [end batches](Sequencer::end_batch) will have been made up for by real time.
    pub(super) stepped_until: Option<Instant>,
    /// The branch of its records, and the mark that began it.
    pub(super) branch: Option<(BranchId, u64)>,
    /// The time of the latest record, and its MAC, which the others of that millisecond share.
    pub(super) time_tag: Option<(u64, u64)>,
    pub(super) schedulers: HashMap<GroupId, Box<CommitScheduler>>,
    /// The direct conversations whose creation has been proposed, and has yet to be applied.
    pub(super) founding: BTreeSet<GroupId>,
    /// The groups that wait for a member to commit a departure.
    pub(super) halted: BTreeSet<GroupId>,
    /// The first group that has yet to be [reviewed](super::review), if any has.
    pub(super) unreviewed: Option<GroupId>,
    /// The people whose ended devices' groups are being halted, in the order of their next slices.
    pub(super) expulsions: VecDeque<Expulsion>,
    pub(super) visits: PlaceVisits,
    /// Whether this node is known to have applied every mark that the shard's log has acknowledged.
    pub(super) has_caught_up: bool,
    /// The devices whose Stocks are answered once every shard has acknowledged these marks.
    pub(super) arrivals: BTreeMap<(EndingMark, DeviceId), Origin>,
    pub(super) grace: Grace,
    /// How many entries have been proposed and applied since it began.
    pub(super) proposed: u64,
    pub(super) applied: u64,
    /// How many had been proposed with the last order to begin or end a suspension.
    pub(super) last_suspension: u64,
    /// When, since the last proposal, an entry was found committed long after its time.
    pub(super) delayed_ms: Option<u64>,
    /// An entry was applied while the time was in doubt, which it still is.
    pub(super) doubted: bool,
    /// Requests to answer once so many entries are applied.
    pub(super) unanswered: VecDeque<(u64, Origin, About, DeviceRequest)>,
    pub(super) lists: ListGate,
    /// Each person's token bucket for Claims.
    pub(super) claims: Buckets,
    /// And for block lists.
    pub(super) block_lists: Buckets,
    /// Whether an acknowledgement of endings has been proposed, and has yet to be applied.
    pub(super) is_acknowledging: bool,
    /// When the latest sweep began, or was proposed.
    pub(super) swept_ms: u64,
    /// Groups whose trees must be checkpointed again, each with the time of its checkpoint.
    pub(super) stale: BTreeSet<(u64, GroupId)>,
    /// While room is short, the only ones that may be before the next sweep, oldest first.
    pub(super) batch: Vec<GroupId>,
    /// Whether any of their trees has proved unreadable since the last sweep.
    pub(super) has_failed: bool,
    /// Whether any has been since the last sweep, or retention has changed, so that another would free more.
    pub(super) refreshed: bool,
}

impl LeaderState {
    pub(super) fn restart_review(&mut self) {
        self.unreviewed = Some(GroupId::default());
        self.visits.reviewed_early.clear();
    }

    /// The entry with this time was committed by now, and perhaps no sooner.
    pub(super) fn note_applied(&mut self, time_ms: u64, now: Now, in_doubt: bool) {
        self.doubted = in_doubt;
        if now.wall_ms.saturating_sub(time_ms) > STOP_MS {
            self.delayed_ms = Some(now.wall_ms);
        }
    }
}

impl Sequencer {
    /// This node now leads the shard, and has applied its whole log.
    pub fn lead(&mut self, now: Now, shard: ShardId) {
        self.now = now;
        self.terms_begun += 1;
        let state = self.state.shard(shard);
        let leadership = self.leaderships[usize::from(shard)].insert(LeaderState {
            number: self.terms_begun,
            // The last leader's last batch has ended.
            time_ms: state.time_ms + 1,
            branch: state.continuity.branch(),
            // A sweep that the last leader left unfinished is due at once.
            swept_ms: state.sweep.finished_as_of_ms(),
            ..LeaderState::default()
        });
        leadership.note_applied(state.time_ms, now, self.time_in_doubt);
        leadership.restart_review();
        self.push.lead(shard, &self.state, now);
        if !self.begin_branch(shard) {
            self.propose(shard, Action::Lead(self.stamp_key(shard)));
        }
        self.log_skipped_time(shard);
        self.log_voiding(shard);
        self.acknowledge_endings(shard);
        self.review_slice(shard);
    }

    /// Says when a shard that this node leads last started cold, since the Unix epoch. That may have
    /// been from backups, so it refuses earlier invitations that it does not know. While there
    /// is a `hold`, all others wait unless they bear that nonce, as a restore reopens used ones.
    pub fn note_cold_start(&mut self, shard: ShardId, time: Duration, hold: Option<u64>) {
        if let Some(leadership) = &mut self.leaderships[usize::from(shard)] {
            leadership.lists.cold_start_ms = time.as_millis() as u64;
            leadership.lists.hold = hold;
        }
    }

    /// Says whether the time may be about to leap. What is acknowledged meanwhile is then kept for
    /// the whole period from the leap.
    pub fn doubt_time(&mut self, now: Now, in_doubt: bool) {
        if std::mem::replace(&mut self.time_in_doubt, in_doubt) {
            for leadership in
                self.leaderships.iter_mut().flatten().filter(|leadership| leadership.doubted)
            {
                leadership.note_applied(leadership.time_ms, now, in_doubt);
            }
        }
    }

    /// This node no longer leads the shard. What it proposed may or may not be committed.
    pub fn resign(&mut self, shard: ShardId) {
        if let Some(leadership) = self.leaderships[usize::from(shard)].take() {
            let push = self.push.resign(shard);
            self.discard((leadership, push));
        }
    }
}
