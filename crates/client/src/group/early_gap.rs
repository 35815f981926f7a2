//! Records have expired that are recent by the device's clock, though not by the relay's.
//!
//! Either that clock is slow, or the relay has dropped them and lies about the time. A majority of the
//! nodes can tell which, so the alarm is raised only if they do not attest that so late a time has come.

use hawser_protocol::wire::Lookup;
use serde::{Deserialize, Serialize};

use super::Group;
use crate::context::Scope;
use crate::event::{LookupId, RelayMisbehaviour};
use crate::store::Part;

/// The nodes are given so many waits of this length. A restart or a lost connection uses up only one.
const WAITS: u8 = 3;
const WAIT_MS: u64 = 10_000;

/// An alarm that waits for their word.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct EarlyGap {
    record: u64,
    /// The time that would explain the gap.
    passed_ms: u64,
    waits: u8,
    #[serde(skip)]
    deadline_ms: u64,
    #[serde(skip)]
    pub(super) lookup: Option<LookupId>,
}

impl Group {
    /// The records from this one on have expired, which is in order only if this time has come.
    pub(super) fn doubt_gap(&mut self, record: u64, passed_ms: u64, cx: &mut Scope) {
        let gap =
            self.early_gap.get_or_insert_with(|| EarlyGap { record, ..EarlyGap::default() }.into());
        if gap.passed_ms < passed_ms {
            (gap.passed_ms, gap.lookup) = (passed_ms, None);
            cx.touch(Part::EarlyGap);
        }
    }

    pub(super) fn early_gap_deadline(&self, now_ms: u64) -> Option<u64> {
        self.early_gap.as_ref().map(|it| it.deadline_ms).filter(|it| *it > now_ms)
    }

    pub(super) fn review_early_gap(&mut self, cx: &mut Scope) {
        let Some(gap) = self.early_gap.as_mut().filter(|_| cx.device.connected) else { return };
        if gap.deadline_ms <= cx.device.now_ms {
            cx.touch(Part::EarlyGap);
            if gap.waits >= WAITS {
                cx.alarm(gap.record, RelayMisbehaviour::EarlyGap);
                self.early_gap = None;
                return;
            }
            (gap.waits, gap.deadline_ms) = (gap.waits + 1, cx.device.now_ms + WAIT_MS);
        }
        let lookup = Lookup { passed_ms: gap.passed_ms, ..Lookup::default() };
        gap.lookup.get_or_insert_with(|| cx.inquire(lookup));
    }
}
