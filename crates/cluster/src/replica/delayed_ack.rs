//! How long a replica may put off an append, a sync or an answer, without putting off any commit.
//!
//! When a majority takes in a distant region, the leader and its neighbours have a wide-area round
//! trip in which to sync. Replicas that lie beyond the majority answer too late to matter, however
//! they hurry. Entries for both can then ride on the notice of an earlier commit, and on a sync
//! that some other shard needs, and their acknowledgements on a frame that is going anyway.
//!
//! An entry that was [offered](super::collector) to the distant region has a *head start* there. The
//! leader's own region then gets it last, and has no time to spare.

use std::time::{Duration, Instant};

use super::Replica;
use super::replication::LAG_BEATS;
use crate::context::Context;
use crate::ids::NodeId;
use crate::promise::Question;

/// The longest that a sync or an answer is put off, however slow commits are.
const MOST: Duration = Duration::from_millis(20);
/// More than the error in timing a round trip and a commit.
const MARGIN: Duration = Duration::from_millis(3);

/// Times one entry after another, from its arrival here, or word of its head start, to its commit.
#[derive(Default)]
pub(super) struct DelayedAck {
    timing: Option<(u64, Instant)>,
    /// Where the log ended when last noted.
    last: u64,
    /// The latest first.
    commit_times: [Duration; 8],
    /// Whether its leader gives another region a head start, so that entries come with their commits.
    pub(super) is_bypassed: bool,
}

impl DelayedAck {
    pub(super) fn note(&mut self, last: u64, committed: u64, now: Instant) {
        let timed = self.timing.take_if(|(index, _)| *index <= committed);
        let came_committed =
            (self.is_bypassed && self.last < last && last <= committed).then_some(now);
        if let Some(since) = timed.map(|(_, since)| since).or(came_committed) {
            self.commit_times.rotate_right(1);
            self.commit_times[0] = now - since;
        }
        // The log may have been cut below the entry.
        self.timing = self.timing.filter(|(index, _)| *index <= last);
        // An entry that came earlier would seem to commit sooner than it did.
        if committed < last && self.last < last {
            self.timing.get_or_insert((last, now));
        }
        self.last = last;
    }

    /// How long the entry that is being timed has been uncommitted.
    pub(super) fn waited(&self, now: Instant) -> Duration {
        self.timing.map_or(Duration::ZERO, |(_, since)| now - since)
    }

    fn spare(&self) -> Duration {
        MOST.min(self.commit_times[0] / 4)
    }

    /// Whether commits have lately been quicker than a replica at this distance could answer. If
    /// the nearer ones fail or falter, one slow commit ends that.
    fn is_beyond_the_majority(&self, distance: Duration) -> bool {
        self.commit_times[..2].iter().all(|time| *time + MARGIN < distance)
    }
}

impl Replica {
    /// When entries that arrive now should be written, or those just written be acknowledged.
    ///
    /// Each spends only a quarter of the commit time. So where these replicas are a majority
    /// themselves, and their own delay is what they time, it dies away.
    pub(super) fn ack_deadline(&self, context: &Context) -> Instant {
        let may_delay_ack =
            self.leader.is_some_and(|leader| self.may_delay_ack_with(leader, context));
        let is_idle = self.delayed_ack.is_bypassed && !self.has_head_start();
        let spare = if is_idle { MOST } else { self.delayed_ack.spare() };
        context.now + if may_delay_ack { spare } else { Duration::ZERO }
    }

    /// When to answer a leader's question. If that names collectors, the quorum is a round trip to them
    /// away. A neighbour's answer may spend half of that in waiting for an acknowledgement to ride on.
    pub(super) fn answer_due(leader: NodeId, question: &Question, context: &Context) -> Instant {
        let distances = question.collectors.iter().map(|it| context.peers.get(&it.1)?.distance());
        let nearest = distances.min().flatten().filter(|_| is_near(leader, context));
        context.now + nearest.unwrap_or_default() / 2
    }

    /// When a leader should send a follower the entries that are new now, or a forwarder pass them
    /// on. It spends half as much.
    pub(super) fn append_due(&self, follower: NodeId, context: &Context) -> Instant {
        let may_delay = match self.leadership {
            Some(_) => {
                self.may_delay_ack_with(follower, context) || self.was_offered_next(follower)
            }
            None => self.may_delay_ack_with(follower, context) && !self.has_head_start(),
        };
        context.now + if may_delay { self.delayed_ack.spare() / 2 } else { Duration::ZERO }
    }

    /// When a leader or a forwarder should pass on an entry that goes [ahead](super::ahead).
    pub(super) fn ahead_due(&self, context: &Context) -> Instant {
        context.now + self.delayed_ack.spare() / 2
    }

    pub(super) fn time_commits(&mut self, context: &Context) {
        let last = self.logged().max(self.feed().map_or(0, |it| it.head_start));
        self.delayed_ack.note(last, self.state.commit, context.now);
    }

    /// The entry at this index has been offered to one region, and no other.
    pub(super) fn note_head_start(&mut self, index: u64, context: &Context) {
        if let Some((feed, _)) = self.feed_mut() {
            feed.head_start = feed.head_start.max(index);
            self.time_commits(context);
        }
    }

    /// Whether this leader has lately given a head start to another distant region than this node's.
    pub(super) fn bypasses(&self, node: NodeId, context: &Context) -> bool {
        self.leadership.as_ref().zip(self.feed()).is_some_and(|(it, feed)| {
            feed.head_start > it.ends[LAG_BEATS - 1] && !it.quorum_regions.counts_on(node, context)
        })
    }

    fn has_head_start(&self) -> bool {
        self.feed().is_some_and(|it| it.head_start > self.node.committed())
    }

    /// What most recent commits took at least, if the shard is led from this region.
    pub(crate) fn usual_commit_time(&self, context: &Context) -> Option<Duration> {
        let mut times = self.delayed_ack.commit_times;
        is_near(self.leader?, context).then(|| *times.select_nth_unstable(2).1)
    }

    /// Of this node and `other`, one leads.
    fn may_delay_ack_with(&self, other: NodeId, context: &Context) -> bool {
        let distance = || context.peers.get(&other)?.distance();
        match is_near(other, context) {
            true => !self.has_head_start(),
            false => distance().is_some_and(|it| self.delayed_ack.is_beyond_the_majority(it)),
        }
    }
}

pub(super) fn is_near(node: NodeId, context: &Context) -> bool {
    let region = |node| context.node_list.nodes.get(&node).map(|(node, _)| &node.region);
    region(node) == region(context.config.id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_far_replica_idles_only_while_commits_do_without_it() {
        let (mut delayed_ack, start, ms) =
            (DelayedAck::default(), Instant::now(), Duration::from_millis);
        let mut index = 0;
        let mut commit = |took_ms| {
            index += 1;
            delayed_ack.note(index, index - 1, start);
            delayed_ack.note(index, index, start + ms(took_ms));
            [70, 80].map(|distance| delayed_ack.is_beyond_the_majority(ms(distance)))
        };
        assert_eq!(commit(72), [false, true]);
        assert_eq!(commit(60), [false, true], "one entry that came late proves nothing");
        assert_eq!(commit(116), [false, false], "the nearer region has failed");
        assert_eq!([commit(82), commit(82), commit(72)], [[false, false]; 3]);
        assert_eq!(commit(72), [false, true], "it is back");
    }

    #[test]
    fn an_entry_that_came_while_another_was_timed_makes_no_commit_look_quick() {
        let (mut delayed_ack, start, ms) =
            (DelayedAck::default(), Instant::now(), Duration::from_millis);
        // One comes every 50 ms, and each takes 72.
        for at in 0..1000 {
            delayed_ack.note(at / 50 + 1, (at + 28).saturating_sub(50) / 50, start + ms(at));
        }
        assert_eq!(delayed_ack.commit_times, [ms(72); 8]);
    }
}
