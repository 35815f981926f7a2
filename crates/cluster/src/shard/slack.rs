//! How long a replica may put off a sync, or its answer, without putting off any commit.
//!
//! When a majority takes in a distant region, the leader and its neighbours have a wide-area round
//! trip in which to sync. Their entries can then ride on a sync that some other shard needs, and
//! their acknowledgements on a frame that is going anyway.

use std::time::{Duration, Instant};

use super::Shard;
use crate::context::Context;

/// The longest that either is put off, however slow commits are.
const MOST: Duration = Duration::from_millis(20);

/// Times one entry after another, from its arrival here to its commit.
#[derive(Default)]
pub(super) struct Slack {
    timing: Option<(u64, Instant)>,
    commit_time: Duration,
}

impl Slack {
    pub(super) fn note(&mut self, last: u64, committed: u64, now: Instant) {
        if let Some((_, since)) = self.timing.take_if(|(index, _)| *index <= committed) {
            self.commit_time = now - since;
        }
        // The log may have been cut below the entry.
        self.timing = self.timing.filter(|(index, _)| *index <= last);
        if committed < last {
            self.timing.get_or_insert((last, now));
        }
    }
}

impl Shard {
    /// When entries that arrive now should be written, or those just written be acknowledged.
    ///
    /// Each spends only a quarter of the commit time. So where these replicas are a majority
    /// themselves, and their own delay is what they time, it dies away.
    pub(super) fn slack_ends(&self, context: &Context) -> Instant {
        let region = |node| context.roster.nodes.get(&node).map(|(node, _)| &node.region);
        let near = self.leader.is_some_and(|leader| region(leader) == region(context.config.id));
        let spare = if near { MOST.min(self.slack.commit_time / 4) } else { Duration::ZERO };
        context.now + spare
    }
}
