//! The device's commands for Web Push.

use hawser_protocol::GroupId;
use hawser_protocol::wire::{PushCursor, PushLevel, PushReport, PushSubscription};

use super::Device;
use crate::account::push::PushStatus;
use crate::base::consent::Consent;
use crate::base::error::CommandError;

impl Device {
    /// The federation's VAPID public key (RFC 8292), which a push service wants in order to make a
    /// subscription. `None` until a relay has accepted the device, or if the federation has no push.
    pub fn push_key(&self) -> Option<&[u8]> {
        Some(&self.push.key[..]).filter(|key| !key.is_empty())
    }

    /// If there are any, the relay that last accepted the device pushes only to these hosts and their
    /// subdomains. A subscription elsewhere is kept, in case its operator allows that.
    pub fn push_hosts(&self) -> &[String] {
        &self.push.hosts
    }

    /// Whether the relay that pushes to this device may not contact its push service, as when that has
    /// only internal addresses. `None` until one has said, which takes up to 30 s.
    pub fn is_push_forbidden(&self) -> Option<bool> {
        self.push.is_forbidden
    }

    /// Has the relays wake this device through a push service, in place of any earlier one. It ends
    /// in [`PushStatusChanged`](crate::Event::PushStatusChanged). Repeating it changes nothing.
    pub fn subscribe_push(
        &mut self,
        subscription: PushSubscription,
        now_ms: u64,
    ) -> Result<(), CommandError> {
        subscription.check()?;
        self.check_valid()?;
        self.set_time(now_ms);
        self.push.subscribe(Some(subscription), &mut self.cx);
        self.hurry();
        Ok(())
    }

    /// Has the relays forget the subscription.
    pub fn unsubscribe_push(&mut self, now_ms: u64) {
        self.set_time(now_ms);
        self.push.subscribe(None, &mut self.cx);
        self.hurry();
    }

    /// The subscription, unless the relays have dropped it.
    pub fn push_subscription(&self) -> Option<&PushSubscription> {
        self.push.settings.subscription.as_deref()
    }

    /// How the subscription stands.
    pub fn push_status(&self) -> PushStatus {
        self.push.status()
    }

    /// Sets whether only mentions in a group's conversation are worth a push. The relays are told only
    /// while the device has a subscription.
    pub fn set_push_muted(&mut self, group: GroupId, muted: bool, now_ms: u64) {
        self.set_time(now_ms);
        self.push.set_muted(group, muted, &mut self.cx);
        self.settle();
    }

    /// Says whether the app will itself tell its user of messages, as it is taken to at first. Say
    /// `false` when it may be suspended, so that pushes leave at once though its socket stays open.
    /// Others' messages may then come up to a second late, in fewer packets.
    pub fn set_awake(&mut self, awake: bool, now_ms: u64) {
        self.set_time(now_ms);
        // It has pinged so seldom that its link may be long dead.
        self.presence.expect_if(awake && self.push.will_wake());
        self.push.set_awake(awake);
        self.settle();
    }

    pub(super) fn advance_push(&mut self) {
        if self.push.due_ms().is_some_and(|due_ms| due_ms <= self.cx.now_ms) {
            let report = self.push_report();
            self.cx.output.request(report.into());
        }
        self.connection.set_relies_on_push(self.push.will_wake());
        self.wake_by(self.push.due_ms());
        self.repeat_by(self.push.repeat.deadline());
    }

    /// Tells the relays, just before the link closes, of what was read since the last report.
    pub(super) fn report_going_offline(&mut self) {
        if self.cx.connected && self.push.is_in_use() && self.cx.output.is_saved() {
            let report = PushReport { awake: false, is_last: true, ..self.push_report() };
            self.connection.send([report.into()], self.cx.now_ms);
        }
    }

    fn push_report(&mut self) -> PushReport {
        let cursors = self.groups.iter().map(|(id, group)| {
            let level = match group.consent {
                Consent::Given | Consent::Implied(_) | Consent::Answering(_) => PushLevel::All,
                Consent::Pending(_) => PushLevel::AllIfKept,
                Consent::Withdrawn { .. } => PushLevel::Nothing,
            };
            PushCursor { group: *id, next: group.view(*id, &self.cx).cursor(), level: level.into() }
        });
        self.push.report(cursors.collect(), &mut self.cx)
    }
}
