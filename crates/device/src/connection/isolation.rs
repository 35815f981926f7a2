//! Finding the group whose data breaks the connection.
//!
//! A transport that refuses an oversized frame cannot say whose it was. So the groups that were
//! waiting for something become suspects, and are followed again one at a time. The one that is
//! alone when the connection next breaks is at fault.

use std::collections::VecDeque;

use hawser_protocol::GroupId;

/// A suspect that is slow for some other reason holds up the next for at most this long.
const TRIAL_MS: u64 = 2000;

#[derive(Debug, Default)]
pub(crate) struct Isolation {
    /// The suspects that are not being followed yet.
    waiting: VecDeque<GroupId>,
    /// The suspect that was released last, and when the next will be at the latest.
    trial: Option<(GroupId, u64)>,
}

impl Isolation {
    pub(crate) fn suspect(&mut self, groups: impl IntoIterator<Item = GroupId>) {
        self.waiting.extend(groups);
        self.trial = None;
    }

    /// The next suspect to follow, if the last one needs nothing more or has had its time.
    pub(crate) fn release(
        &mut self,
        is_busy: impl Fn(GroupId) -> bool,
        now_ms: u64,
    ) -> Option<GroupId> {
        if self.trial.is_some_and(|(group, until_ms)| is_busy(group) && now_ms < until_ms) {
            return None;
        }
        self.trial = self.waiting.pop_front().map(|group| (group, now_ms + TRIAL_MS));
        self.trial.map(|(group, _)| group)
    }

    pub(crate) fn deadline(&self) -> Option<u64> {
        self.trial.map(|(_, until_ms)| until_ms)
    }
}
