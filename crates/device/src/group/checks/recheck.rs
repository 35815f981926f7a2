//! Asking a majority of the nodes, once a day, whether any member has been revoked.
//!
//! An honest relay logs a revoked member's departure at once, but a captured one can leave that out of
//! the log that it shows. So a device encrypts nothing until it has asked about every member within a day.

use std::collections::VecDeque;

use hawser_protocol::DeviceId;
use hawser_protocol::limits::DAY_MS;
use hawser_protocol::wire::Found;
use serde::{Deserialize, Serialize};

use super::pages::next_pages;
use crate::base::event::LookupId;
use crate::context::{Context, Scope};
use crate::store::{Part, encode};
use crate::trust::roster::Roster;

/// Its saved times are by the device's own clock, which no relay can hold back.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Recheck {
    /// When the last whole pass over the members began, or else when the device joined.
    checked_ms: Option<u64>,
    pass: Option<Box<Pass>>,
    /// The relays' time when that pass ended or the device joined, unless that was in an earlier run.
    #[serde(skip)]
    ended_log_ms: Option<u64>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Pass {
    began_ms: u64,
    /// It goes in the order of the members' ids, and the nodes have answered as far as this one.
    answered: Option<DeviceId>,
    /// The members that they have called revoked.
    revoked: Vec<DeviceId>,
    /// The pages after that, each with its Lookup until that is answered, and its last device.
    #[serde(skip)]
    asked: VecDeque<(Option<LookupId>, Option<DeviceId>)>,
}

impl Recheck {
    pub(super) fn save(&self) -> Option<Vec<u8>> {
        self.checked_ms.map(|_| encode(self))
    }

    pub(super) fn end(&mut self, cx: &mut Scope) {
        *self = Self::default();
        cx.touch(Part::Recheck);
    }

    pub(super) fn make_due(&mut self) {
        (self.checked_ms, self.ended_log_ms) = (Some(0), Some(0));
    }

    /// Whether messages must wait.
    pub(super) fn is_under_way(&self) -> bool {
        self.pass.is_some()
    }

    /// The last member that the nodes have answered for, in a pass that is under way.
    pub(super) fn answered(&self) -> Option<DeviceId> {
        self.pass.as_ref()?.answered
    }

    pub(super) fn is_inquiring(&self, id: LookupId) -> bool {
        self.pass.iter().flat_map(|it| &it.asked).any(|(asked, _)| *asked == Some(id))
    }

    /// Begins a pass if one is due and there is something to write, and takes it a step further.
    /// The last record that the device has read is of `read_ms`.
    pub(super) fn advance(
        &mut self,
        roster: &Roster,
        is_writing: bool,
        read_ms: u64,
        cx: &mut Scope,
    ) {
        let now_ms = cx.device.now_ms;
        let checked_ms = *self.checked_ms.get_or_insert_with(|| {
            cx.touch(Part::Recheck);
            self.ended_log_ms = Some(cx.device.log_ms());
            now_ms
        });
        if is_writing && self.pass.is_none() && self.is_due(checked_ms, read_ms, cx.device) {
            self.pass = Some(Pass { began_ms: now_ms, ..Pass::default() }.into());
        }
        if let Some(pass) = self.pass.take_if(|it| it.advance(roster, cx)) {
            self.checked_ms = Some(pass.began_ms);
            self.ended_log_ms = Some(cx.device.log_ms());
            cx.touch(Part::Recheck);
            // The device may have been away for days in the middle of that pass.
            self.advance(roster, is_writing, read_ms, cx);
        }
    }

    /// A clock that is wrong may have stood still, or been reset, while the device was off. It then
    /// says nothing of the age of an earlier run's pass.
    fn is_due(&self, checked_ms: u64, read_ms: u64, device: &Context) -> bool {
        let (now_ms, log_ms) = (device.now_ms, device.log_ms());
        let may_be_old = match self.ended_log_ms {
            Some(ended_ms) => log_ms.abs_diff(ended_ms) >= DAY_MS,
            None => {
                let invited_ms = device.identity.certificate().grant.issued_ms();
                let passed_ms = log_ms.max(read_ms).max(invited_ms);
                now_ms < checked_ms || passed_ms.abs_diff(checked_ms) >= DAY_MS
            }
        };
        may_be_old || now_ms.abs_diff(checked_ms) >= DAY_MS
    }

    pub(super) fn handle_attested(&mut self, found: &Found, cx: &mut Scope) {
        if let Some(pass) = &mut self.pass
            && let Some((id, _)) = pass.asked.iter_mut().find(|(id, _)| *id == Some(found.id))
        {
            *id = None;
            pass.revoked.extend(&found.revoked);
            while let Some(&(None, last)) = pass.asked.front() {
                pass.answered = last;
                pass.asked.pop_front();
            }
            cx.touch(Part::Recheck);
        }
    }
}

impl Pass {
    /// Returns whether it is over.
    fn advance(&mut self, roster: &Roster, cx: &mut Scope) -> bool {
        // A verdict brings the owner's list, and so the evidence with which to tell the group.
        self.revoked.retain(|&id| {
            roster.peer(id).is_some_and(|it| cx.device.verdict(id, &it.person) != Some(true))
        });
        if self.asked.is_empty() {
            for page in next_pages(roster, self.answered, cx) {
                let last = page.devices.last().copied();
                self.asked.push_back((Some(cx.inquire(page)), last));
            }
        }
        self.asked.is_empty() && self.revoked.is_empty()
    }
}
