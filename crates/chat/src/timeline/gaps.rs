//! Showing one stretch of expired records as one gap.
//!
//! A device reports a gap between each two commits that it applies from its own store, and there
//! can be thousands of those in a row.

use std::collections::BTreeSet;

use hawser_device::{Entered, GapCause, GroupEvent, Via};
use hawser_protocol::GroupId;

/// The groups that have had no message and no rejoin since their last gap of expired records.
#[derive(Default)]
pub(super) struct OpenGaps(BTreeSet<GroupId>);

impl OpenGaps {
    /// Whether this event only continues a gap that has been shown. It must see every event.
    pub(super) fn is_continued_by(&mut self, group: GroupId, event: &GroupEvent) -> bool {
        match event {
            GroupEvent::Gap { cause: GapCause::Expired | GapCause::ExpiredEarly, .. } => {
                return !self.0.insert(group);
            }
            GroupEvent::Entered(Entered { via: Via::Commit(_), .. }) => {}
            GroupEvent::Entered(_)
            | GroupEvent::Received(_)
            | GroupEvent::Removed { .. }
            | GroupEvent::Declined { .. } => {
                self.0.remove(&group);
            }
            _ => {}
        }
        false
    }
}
