//! Telling a wrong clock from a lying relay, when records have expired that the device takes for recent.
//!
//! A majority of the nodes is asked to attest that enough time has passed. The time that is asked about
//! is never later than the relays' was, so no clock of the device's can cause the alarm.

use hawser_protocol::wire::{Found, Lookup};
use serde::{Deserialize, Serialize};

use crate::base::event::{LookupId, RelayMisbehaviour};
use crate::context::Scope;
use crate::store::{Part, encode};

/// The nodes are given so many waits of this length. A restart or a lost connection uses up only one.
const WAITS: u8 = 3;
const WAIT_MS: u64 = 10_000;
/// A clock that is fast by less is taken as right.
const HOUR_MS: u64 = 60 * 60 * 1000;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(in crate::group) struct GapCheck {
    /// The relays' time when the device last had every record, if its own clock was then fast.
    relays_ms: Option<u64>,
    question: Option<Box<Question>>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Question {
    /// The first record of the gap.
    record: u64,
    /// The time that would explain it.
    passed_ms: u64,
    waits: u8,
    #[serde(skip)]
    deadline_ms: u64,
    #[serde(skip)]
    lookup: Option<LookupId>,
}

impl GapCheck {
    pub(in crate::group) fn save(&self) -> Option<Vec<u8>> {
        (self.relays_ms.is_some() || self.is_open()).then(|| encode(self))
    }

    pub(in crate::group) fn is_open(&self) -> bool {
        self.question.is_some()
    }

    /// The device has every record from before `current_ms`, by its own clock.
    pub(in crate::group) fn note_caught_up(&mut self, current_ms: u64, cx: &mut Scope) {
        let log_ms = cx.device.log_ms();
        let relays_ms =
            (current_ms.saturating_sub(log_ms) > HOUR_MS).then_some(log_ms - log_ms % HOUR_MS);
        if std::mem::replace(&mut self.relays_ms, relays_ms) != relays_ms {
            cx.touch(Part::GapCheck);
        }
    }

    /// The records from this one on are said to have expired. The one before is of `read_ms`.
    pub(in crate::group) fn doubt(
        &mut self,
        record: u64,
        read_ms: u64,
        current_ms: u64,
        cx: &mut Scope,
    ) {
        let since_ms = read_ms.max(current_ms.min(self.relays_ms.unwrap_or(u64::MAX)));
        let Some(passed_ms) = cx.device.retention.presented.half_kept_ms(since_ms) else { return };
        let question =
            self.question.get_or_insert_with(|| Question { record, ..Question::default() }.into());
        if question.passed_ms < passed_ms {
            (question.passed_ms, question.lookup) = (passed_ms, None);
            cx.touch(Part::GapCheck);
        }
    }

    pub(in crate::group) fn deadline(&self, now_ms: u64) -> Option<u64> {
        self.question.as_ref().map(|it| it.deadline_ms).filter(|it| *it > now_ms)
    }

    pub(in crate::group) fn advance(&mut self, cx: &mut Scope) {
        let Some(question) = self.question.as_mut().filter(|_| cx.device.connected) else { return };
        if question.deadline_ms <= cx.device.now_ms {
            cx.touch(Part::GapCheck);
            if question.waits >= WAITS {
                cx.alarm(question.record, RelayMisbehaviour::EarlyGap);
                self.question = None;
                return;
            }
            (question.waits, question.deadline_ms) =
                (question.waits + 1, cx.device.now_ms + WAIT_MS);
        }
        let lookup = Lookup { passed_ms: question.passed_ms, ..Lookup::default() };
        question.lookup.get_or_insert_with(|| cx.inquire(lookup));
    }

    pub(in crate::group) fn is_inquiring(&self, id: LookupId) -> bool {
        self.question.as_ref().is_some_and(|it| it.lookup == Some(id))
    }

    pub(in crate::group) fn handle_attested(&mut self, found: &Found, cx: &mut Scope) {
        if self.is_inquiring(found.id) {
            self.question = None;
            cx.touch(Part::GapCheck);
        }
    }
}
