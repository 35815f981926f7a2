//! A device's revocation of itself is the last thing that it does.
//!
//! Nothing that is queued can go afterwards, so that goes first. The revocation also ends its person's
//! place in each group where no other device of hers is a member. So it first enters every seat that it
//! has been given, and adds those that are due one. It is not sent while it would end a place of a person who has another device.

use hawser_protocol::wire::Reason;
use hawser_protocol::{Denial, ListedDevice};

use crate::device::Device;
use crate::group::{GroupView, Status};

impl Device {
    /// Why this device's [revocation](Self::revoke) of itself cannot be sent, if only the user can
    /// change that. It stays queued until it can, or is [called off](Self::call_off_own_revocation).
    pub fn own_revocation_obstacle(&self) -> Option<Denial> {
        if self.is_forgotten() && self.is_revoking(self.id()) {
            return self.rejection().cloned();
        }
        if !self.cx.connected || !self.account.is_own_revocation_held || self.has_work() {
            return None;
        }
        let names = self.places_at_stake().map(|it| match it.latest_name() {
            "" => it.id().to_string(),
            name => format!("\"{name}\""),
        });
        let names = Vec::from_iter(names).join(", ");
        let loses_places = (!names.is_empty()).then(|| {
            format!(
                "revoking this device would end your place in {names}, where you have no other. \
                 First add another of your devices there, or leave; or revoke this one from another"
            )
        });
        let of_app = || self.account.app_obstacle.clone().filter(|_| !self.account.awaits_app);
        let loses_messages = || {
            self.messages_at_stake().next().map(|it| {
                format!(
                    "a message to {} is still waiting on this device, and would never be sent. Wait \
                     until it has gone, or leave that conversation",
                    it.name()
                )
            })
        };
        loses_places
            .or_else(loses_messages)
            .or_else(of_app)
            .map(|why| Reason::Forbidden.because(why))
    }

    /// If there is such an obstacle, takes the revocation back and returns the obstacle.
    pub fn call_off_own_revocation(&mut self) -> Option<Denial> {
        let obstacle = self.own_revocation_obstacle()?;
        self.account.call_off_own_revocation(&mut self.cx);
        self.settle();
        Some(obstacle)
    }

    /// For an app that queues its work a piece at a time, and calls this after each of its turns with
    /// whether that queued any. The device's revocation of itself then waits for a turn in which both are
    /// idle. `None` says that the app has no such work.
    pub fn pace_own_revocation(&mut self, has_queued: Option<bool>, now_ms: u64) {
        let is_busy = |has_queued| has_queued || !self.cx.connected || self.has_work();
        let awaits_app = has_queued.is_some_and(|it| self.is_revoking(self.id()) && is_busy(it));
        if std::mem::replace(&mut self.account.awaits_app, awaits_app) && !awaits_app {
            self.set_time(now_ms);
            self.settle();
        }
    }

    /// For an app that would lose something by the device's revocation of itself, and cannot help that by
    /// waiting. It holds until it is set to `None`, and is not saved.
    pub fn set_own_revocation_obstacle(&mut self, why: Option<String>, now_ms: u64) {
        let is_lifted = why.is_none() && self.account.app_obstacle.is_some();
        self.account.app_obstacle = why;
        if is_lifted {
            self.set_time(now_ms);
            self.settle();
        }
    }

    /// Does what must come before the device's own revocation. Returns whether that has to wait.
    pub(super) fn prepare_own_revocation(&mut self) -> bool {
        let heirs = Vec::from_iter(self.heirs().cloned());
        if !heirs.is_empty() && !std::mem::replace(&mut self.account.has_sought_seats, true) {
            self.inbox.backlog.await_all();
            self.ask_for_offers();
        }
        for id in Vec::from_iter(self.groups.keys().copied()) {
            for heir in &heirs {
                if let Some(group) = self.groups.get_mut(&id)
                    && group.view(id, &self.cx).is_caught_up()
                    && group.can_add_sibling()
                    && group.is_due(&heir.certificate.grant, self.cx.now_ms.max(self.cx.log_ms()))
                    && self.account.list().has_first_claim(heir)
                    && self.account.heirs_added.insert((id, heir.id))
                {
                    group.add_sibling(heir.id, &mut self.cx.scope(id));
                    self.advance_group(id);
                }
            }
        }
        self.account.awaits_app
            || self.account.app_obstacle.is_some()
            || self.has_work()
            || self.places_at_stake().next().is_some()
            || self.messages_at_stake().next().is_some()
    }

    /// Ends all that is queued in its groups, as a device that has ended can do none of it.
    pub(in crate::device) fn abandon_work(&mut self, ending: &Denial) {
        for id in Vec::from_iter(self.groups.keys().copied()) {
            self.tell(id, |group, cx| group.abandon_work(ending, cx));
        }
    }

    /// The person's other devices, but for any that is being revoked or cannot be trusted.
    pub(in crate::device) fn heirs(&self) -> impl Iterator<Item = &ListedDevice> {
        let revoked = &self.cx.revoked;
        self.device_list().valid_devices().filter(|it| {
            !self.is_revoking(it.id)
                && !revoked.contains(&it.id)
                && !revoked.lists.is_dead(&it.certificate)
        })
    }

    /// Whether it has something to send, or must read on to see where its heirs are members. A group
    /// that is getting nowhere is not waited for.
    fn has_work(&self) -> bool {
        let has_heirs = self.heirs().next().is_some();
        let can_go_on = |it: &GroupView| {
            !(it.is_rolled_back() || it.is_set_aside() || it.is_departing(self.id()))
        };
        let is_needed = |it: GroupView| {
            self.groups[&it.id()].has_prompt_work()
                || (has_heirs
                    && it.request().is_none()
                    && it.trouble().is_none()
                    && !it.is_caught_up())
        };
        let unsettled = self.work.unsettled().iter().filter_map(|id| self.group(*id));
        !self.blocks.is_settled()
            || (has_heirs && self.awaits_offers())
            || !self.account.shares.is_settled()
            || unsettled.filter(can_go_on).any(is_needed)
    }

    /// The direct conversations in which a message waits for another device, perhaps for days.
    fn messages_at_stake(&self) -> impl Iterator<Item = GroupView<'_>> {
        self.groups().filter(|it| {
            it.awaits_other_device()
                && !it.has_ended()
                && it.unsent().any(|(id, _)| it.means_to_send(id))
        })
    }

    /// The accepted groups that its person would lose, although she has another device.
    fn places_at_stake(&self) -> impl Iterator<Item = GroupView<'_>> {
        let heirs = Vec::from_iter(self.heirs().map(|it| it.id));
        self.groups().filter(move |it| {
            // A frozen group can be restarted only by a device that has it. A direct one just begins again.
            let is_lost = it.is_rolled_back() && it.id().is_direct();
            let is_over = it.status() == Status::Removed || it.is_leaving(self.id()) || is_lost;
            !(heirs.is_empty() || is_over || heirs.iter().any(|heir| it.is_staying(*heir)))
                && it.request().is_none()
        })
    }
}
