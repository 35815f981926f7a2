//! Seating the devices that are due, before anything more is encrypted.
//!
//! Only the group's leader knows who is due. It says so through a Head, or by refusing a message that
//! one of them could not read. The device then offers to seat them, and answers Turns as always. The
//! leader says when none is left of those who were due when the offer came.

use hawser_protocol::Denial;
use hawser_protocol::wire::{OfferSeats, Refusal, Seated};

use crate::base::retry_timer::RetryTimer;
use crate::context::Scope;

/// With no message waiting, the device gives up after this many offers in one epoch, so that a command
/// can end while the group has no leader.
const TRIES: u8 = 8;

/// None of this is saved, or outlasts a connection.
#[derive(Debug, Default)]
pub(in crate::group) struct Seating {
    stage: Stage,
    pub(in crate::group) repeat: RetryTimer,
    /// Whether the user is suspended, so that it waits for another member.
    is_put_off: bool,
    /// How many devices the last one has left with no seat.
    passed_by: u32,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    NobodyDue,
    /// The offer is to be sent.
    Due,
    Offered {
        epoch: u64,
        has_messages: bool,
    },
    /// They have their seats from this epoch on, which the device has yet to reach.
    Seated(u64),
}

impl Seating {
    pub(in crate::group) fn is_under_way(&self) -> bool {
        self.stage != Stage::NobodyDue
    }

    pub(in crate::group) fn is_put_off(&self) -> bool {
        self.is_put_off
    }

    pub(in crate::group) fn passed_by(&self) -> u32 {
        self.passed_by
    }

    /// The relay says that somebody is due.
    pub(in crate::group) fn begin(&mut self) {
        if self.stage == Stage::NobodyDue {
            self.stage = Stage::Due;
        }
    }

    /// Has the offer sent again, if there is one.
    pub(in crate::group) fn rewind(&mut self) {
        if self.is_under_way() {
            self.stage = Stage::Due;
        }
    }

    pub(in crate::group) fn handle_seated(&mut self, seated: &Seated) {
        if self.is_under_way() {
            self.stage = Stage::Seated(seated.epoch);
            (self.is_put_off, self.passed_by) = (false, seated.passed_by);
        }
    }

    pub(in crate::group) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Scope) {
        self.is_put_off = self.is_under_way()
            && refusal.reason().because(&refusal.detail) == Denial::suspended_by_operator();
        cx.device.put_off(refusal, &mut self.repeat);
    }

    /// For a member that has caught up to this epoch, and whose last queued message has this number.
    /// Returns whether the seating has just ended, so that what was refused can be encrypted again.
    pub(in crate::group) fn advance(
        &mut self,
        epoch: u64,
        last_sequence: Option<u64>,
        cx: &mut Scope,
    ) -> bool {
        let has_messages = last_sequence.is_some();
        let offered = Stage::Offered { epoch, has_messages };
        match self.stage {
            Stage::NobodyDue => return false,
            Stage::Seated(first) if first <= epoch => {
                *self = Self { passed_by: self.passed_by, ..Self::default() };
                return true;
            }
            Stage::Due if !has_messages && self.repeat.tries() >= TRIES => return self.end(),
            Stage::Seated(_) => cx.device.arm(&mut self.repeat),
            stage if stage == offered => {}
            stage => {
                if stage != Stage::Due {
                    self.repeat.reset();
                }
                let (last_sequence, slow) =
                    (last_sequence.unwrap_or(0), cx.device.link.has_slow_link);
                let offer = OfferSeats { group: cx.group, last_sequence, slow };
                cx.device.request(offer, &mut self.repeat);
                self.stage = offered;
            }
        }
        false
    }

    /// Returns whether it was under way.
    pub(in crate::group) fn end(&mut self) -> bool {
        std::mem::take(self).is_under_way()
    }
}
