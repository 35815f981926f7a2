//! One shard's replicated state for Web Push: enough for any leader to work out which pushes are due.
//!
//! A group's shard remembers its latest alerts, and a device's shard remembers what the device has
//! read and has been woken for. A push is due while the first is ahead of the second.

mod alerts;

use std::collections::BTreeMap;
use std::sync::Arc;

use hawser_protocol::push::GROUPS;
use hawser_protocol::wire::{Message, PushCursor, PushSubscription, SavedSubscriber};
use hawser_protocol::{AccountId, DeviceId, GroupId};
use serde::{Deserialize, Serialize};

pub(super) use self::alerts::AlertRecord;
use self::alerts::GroupAlerts;
use crate::entry::{Alert, PushAction, Wakefulness};
use crate::paged_map::PagedMap;

/// How long a push is remembered for a group that the device's reports do not list.
const UNLISTED_MS: u64 = 7 * 24 * 60 * 60 * 1000;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct PushState {
    subscribers: PagedMap<DeviceId, Arc<Subscriber>>,
    alerts: PagedMap<GroupId, GroupAlerts>,
    /// The latest record that mentions each member.
    mentions: PagedMap<(GroupId, DeviceId), u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Subscriber {
    pub(crate) subscription: Arc<PushSubscription>,
    /// Tells this subscription from the device's earlier ones.
    pub(crate) serial: u64,
    /// It is dead, and is kept only so that the device can be told.
    pub(crate) is_dropped: bool,
    /// Never `PresumedAsleep`. The first two variants encode as the `bool` of earlier formats did.
    pub(crate) wakefulness: Wakefulness,
    /// When it was last presumed asleep. It may have read earlier messages without reporting that.
    presumed_ms: u64,
    /// In order of group.
    pub(crate) cursors: Vec<PushCursor>,
    pub(crate) pushed: BTreeMap<GroupId, Pushed>,
}

/// The last records of a group for which a device was woken, or 0.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Pushed {
    pub(crate) record: u64,
    pub(crate) time_ms: u64,
    pub(crate) mention: u64,
    pub(crate) mention_ms: u64,
    /// The device may have read that record, whatever its cursor says, so the push stands for no
    /// later ones.
    pub(crate) may_be_read: bool,
}

/// A group's cursor, among cursors that are in order of group.
pub(crate) fn find_cursor(cursors: &[PushCursor], group: GroupId) -> Option<PushCursor> {
    cursors.binary_search_by_key(&group, |it| it.group).ok().map(|at| cursors[at])
}

impl PushState {
    pub(crate) fn subscriber(&self, device: DeviceId) -> Option<&Subscriber> {
        self.subscribers.get(&device).map(Arc::as_ref)
    }

    pub(crate) fn subscribers_from(&self, first: DeviceId) -> impl Iterator<Item = DeviceId> {
        self.subscribers.iter_from(&first).map(|(device, _)| *device)
    }

    /// The latest record that should wake this account's device, which `joined` in that epoch.
    pub(crate) fn latest_alert(
        &self,
        group: GroupId,
        reader: AccountId,
        joined: u64,
    ) -> AlertRecord {
        self.alerts.get(&group).map(|it| it.latest(reader, joined)).unwrap_or_default()
    }

    /// The latest record that mentions this device, or 0.
    pub(crate) fn latest_mention(&self, group: GroupId, device: DeviceId) -> u64 {
        self.mentions.get(&(group, device)).copied().unwrap_or_default()
    }

    #[inline]
    pub(super) fn prefetch_alerts(&self, group: GroupId) {
        self.alerts.prefetch(&group, GroupAlerts::len);
    }

    #[inline]
    pub(super) fn alerts(&self, group: GroupId) -> Option<&GroupAlerts> {
        self.alerts.get(&group)
    }

    pub(super) fn note_alert(
        &mut self,
        group: GroupId,
        latest: AlertRecord,
        epoch: u64,
        alert: &Alert,
    ) {
        match self.alerts.get_mut(&group) {
            Some(alerts) => alerts.note(latest, alert.sender, epoch),
            None => {
                let mut alerts = GroupAlerts::default();
                alerts.note(latest, alert.sender, epoch);
                self.alerts.insert(group, alerts);
            }
        }
        for device in &alert.mentions {
            self.mentions.insert((group, *device), latest.record);
        }
    }

    pub(super) fn forget_members(&mut self, group: GroupId, removed: &[DeviceId]) {
        removed.iter().for_each(|device| _ = self.mentions.remove(&(group, *device)));
    }

    pub(super) fn forget_group(&mut self, group: GroupId) {
        if self.alerts.remove(&group).is_some() {
            let keys = self.mentions.iter_from(&(group, DeviceId::default())).map(|(key, _)| *key);
            let members = Vec::from_iter(keys.take_while(|key| key.0 == group).map(|key| key.1));
            self.forget_members(group, &members);
        }
    }

    /// No device is connected during a restore, and the groups that it had read are gone.
    pub(super) fn restore(&mut self, saved: &SavedSubscriber, time_ms: u64) {
        // Decoding it afresh copies it, as slices would keep the whole entry of the log in memory.
        let copy = |it: &PushSubscription| PushSubscription::decode(&it.encode_to_vec()[..]).ok();
        if let Some(subscription) = saved.subscription.as_ref().and_then(copy).map(Arc::new) {
            let (wakefulness, cursors) = (Wakefulness::Asleep, Vec::new());
            let report = PushAction::Report { subscription, wakefulness, cursors };
            self.apply(saved.device, report, time_ms);
        }
    }

    pub(super) fn unsubscribe(&mut self, device: DeviceId) {
        self.subscribers.remove(&device);
    }

    pub(super) fn apply(&mut self, device: DeviceId, action: PushAction, time_ms: u64) {
        match action {
            PushAction::Unsubscribe => self.unsubscribe(device),
            PushAction::Report { subscription, wakefulness, cursors } => {
                let is_presumed = wakefulness == Wakefulness::PresumedAsleep;
                let mut new = Subscriber {
                    subscription,
                    serial: time_ms,
                    is_dropped: false,
                    wakefulness: if is_presumed { Wakefulness::Asleep } else { wakefulness },
                    presumed_ms: if is_presumed { time_ms } else { 0 },
                    cursors,
                    pushed: BTreeMap::new(),
                };
                self.subscriber(device).into_iter().for_each(|old| new.inherit(old, time_ms));
                self.subscribers.insert(device, Arc::new(new));
            }
            PushAction::Sent { serial, group, record, alert_ms, is_mention } => {
                let Some(subscriber) = self.subscriber_mut(device, serial) else { return };
                let pushed = subscriber.pushed.entry(group).or_default();
                (pushed.record, pushed.time_ms) = (pushed.record.max(record), time_ms);
                pushed.may_be_read = alert_ms <= subscriber.presumed_ms;
                if is_mention {
                    (pushed.mention, pushed.mention_ms) = (record, time_ms);
                }
            }
            PushAction::Drop { serial } => {
                if let Some(subscriber) = self.subscriber_mut(device, serial) {
                    subscriber.is_dropped = true;
                    (subscriber.cursors, subscriber.pushed) = Default::default();
                }
            }
        }
    }

    fn subscriber_mut(&mut self, device: DeviceId, serial: u64) -> Option<&mut Subscriber> {
        self.subscribers.get_mut(&device).filter(|it| it.serial == serial).map(Arc::make_mut)
    }
}

impl Subscriber {
    /// Carries over what was pushed, unless that went to another subscription.
    fn inherit(&mut self, old: &Self, time_ms: u64) {
        if old.subscription != self.subscription {
            self.serial = self.serial.max(old.serial.saturating_add(1));
            return;
        }
        (self.serial, self.is_dropped) = (old.serial, old.is_dropped);
        let mut room = GROUPS;
        let is_kept = |(group, pushed): &(GroupId, Pushed)| {
            let is_listed = find_cursor(&self.cursors, *group).is_some();
            let is_recent = room > 0 && time_ms.saturating_sub(pushed.time_ms) < UNLISTED_MS;
            room -= usize::from(!is_listed && is_recent);
            is_listed || is_recent
        };
        let all =
            old.pushed.iter().map(|(group, it)| (*group, Pushed { may_be_read: true, ..*it }));
        self.pushed = all.filter(is_kept).collect();
    }
}
