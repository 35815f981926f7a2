//! A device's Web Push subscription, and the reports that tell the relays when to use it.
//!
//! An open socket does not show that an app is running, as a phone may have gone to sleep. So a
//! device that is awake reports what it has read, and the relays push whatever it leaves unreported.

use std::collections::BTreeSet;

use bytes::Bytes;
use hawser_protocol::push::{GROUPS, REFRESH_MS, REPORT_MS, RETRY_MS};
use hawser_protocol::wire::{
    PushCursor, PushLevel, PushReport, PushSaved, PushSubscription, Refusal,
};
use hawser_protocol::{Denial, GroupId};
use serde::{Deserialize, Serialize};

use crate::base::event::Event;
use crate::base::retry_timer::RetryTimer;
use crate::context::Context;
use crate::store::Key;

/// A connection's first report comes before its backlog, so the second may follow this soon.
const SECOND_REPORT_MS: u64 = 1000;

/// How a device's push subscription stands.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub enum PushStatus {
    /// It has none.
    #[default]
    Off,
    /// The relays have yet to save a new subscription, or the end of the last.
    Pending,
    /// The relays have it.
    On,
    /// The relays have dropped it, as its push service no longer knows it or may not be contacted.
    Dropped(Denial),
}

/// What is kept under [`Key::Push`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct PushSettings {
    pub(crate) subscription: Option<Box<PushSubscription>>,
    is_pending: bool,
    #[serde(with = "crate::store::denial")]
    dropped: Option<Denial>,
    muted: BTreeSet<GroupId>,
}

#[derive(Debug, Default)]
pub(crate) struct PushReporter {
    pub(crate) settings: PushSettings,
    /// The VAPID public key in the last Ready.
    pub(crate) key: Bytes,
    /// And the hosts to which it limits pushes.
    pub(crate) hosts: Vec<String>,
    /// What a relay last said of the subscription's service.
    pub(crate) is_forbidden: Option<bool>,
    is_asleep: bool,
    /// The earliest time to report a message, once this connection has had a report.
    earliest_ms: Option<u64>,
    due_ms: Option<u64>,
    unanswered: Option<u64>,
    /// The time in the latest report.
    reported_ms: u64,
    pub(crate) repeat: RetryTimer,
}

impl PushReporter {
    pub(crate) fn status(&self) -> PushStatus {
        match &self.settings {
            PushSettings { is_pending: true, .. } => PushStatus::Pending,
            PushSettings { subscription: Some(_), .. } => PushStatus::On,
            PushSettings { dropped: Some(denial), .. } => PushStatus::Dropped(denial.clone()),
            _ => PushStatus::Off,
        }
    }

    pub(crate) fn is_in_use(&self) -> bool {
        self.settings.is_pending || self.settings.subscription.is_some()
    }

    /// Whether the relays have saved that the device is asleep, and can push to it.
    pub(crate) fn will_wake(&self) -> bool {
        self.is_asleep && self.is_settled() && self.status() == PushStatus::On
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.unanswered.is_none()
    }

    pub(crate) fn subscribe(&mut self, subscription: Option<PushSubscription>, cx: &mut Context) {
        let settings = &mut self.settings;
        if settings.dropped.take().is_some()
            || settings.subscription.as_deref() != subscription.as_ref()
        {
            (settings.subscription, settings.is_pending) = (subscription.map(Box::new), true);
            self.is_forbidden = None;
            cx.output.touch(Key::Push);
            self.report_now();
        }
    }

    pub(crate) fn set_muted(&mut self, group: GroupId, is_muted: bool, cx: &mut Context) {
        let muted = &mut self.settings.muted;
        let (conversation, count) =
            (cx.conversations.predecessors.conversation(group), muted.len());
        match is_muted {
            true => _ = muted.insert(group),
            false => {
                muted.retain(|it| cx.conversations.predecessors.conversation(*it) != conversation)
            }
        }
        if muted.len() != count {
            cx.output.touch(Key::Push);
            self.report_now();
        }
    }

    pub(crate) fn is_asleep(&self) -> bool {
        self.is_asleep
    }

    pub(crate) fn set_awake(&mut self, is_awake: bool) {
        if std::mem::replace(&mut self.is_asleep, !is_awake) == is_awake {
            self.report_now();
        }
    }

    pub(crate) fn handle_ready(&mut self, key: &[u8]) {
        self.key = Bytes::copy_from_slice(key);
        self.earliest_ms = None;
        self.repeat.reset();
        self.report_now();
    }

    /// A message has come, for which the relays will push unless they hear that it did.
    pub(crate) fn note_message(&mut self) {
        if !self.is_asleep {
            self.due_ms = self.due_ms.into_iter().chain(self.earliest_ms).min();
        }
    }

    /// Reports again if the last report may have been lost.
    pub(crate) fn rewind(&mut self) {
        if self.unanswered.is_some() {
            self.report_now();
        }
    }

    /// The leader may have changed, and a new one pushes whatever is not reported to it in time. All
    /// the devices of its shard hear of that at once, so each waits at random.
    pub(crate) fn handle_retry(&mut self, cx: &mut Context) {
        self.rewind();
        if let Some(due_ms) = self.due_ms.filter(|_| self.is_in_use()) {
            self.due_ms = Some(due_ms.min(cx.now_ms + cx.rng.below(RETRY_MS * 3 / 4)));
        }
    }

    fn report_now(&mut self) {
        self.due_ms = Some(0);
    }

    pub(crate) fn due_ms(&self) -> Option<u64> {
        self.due_ms.filter(|_| self.is_in_use() && !self.repeat.is_barred())
    }

    /// The next report, which the caller must send. `cursors` take no account of mutes.
    pub(crate) fn report(&mut self, mut cursors: Vec<PushCursor>, cx: &mut Context) -> PushReport {
        let subscription = self.settings.subscription.clone();
        let conversation = |group: &GroupId| cx.conversations.predecessors.conversation(*group);
        let muted = BTreeSet::from_iter(self.settings.muted.iter().map(conversation));
        for cursor in cursors.iter_mut().filter(|it| muted.contains(&conversation(&it.group))) {
            cursor.set_level(match cursor.level() {
                PushLevel::All => PushLevel::Mentions,
                PushLevel::AllIfKept => PushLevel::MentionsIfKept,
                level => level,
            });
        }
        cursors.sort_by_key(|it| it.level() != PushLevel::Mentions);
        cursors.truncate(if subscription.is_some() { GROUPS } else { 0 });
        let (id, awake) = (cx.rng.number(), !self.is_asleep);
        let gap_ms = if self.earliest_ms.is_some() { REPORT_MS } else { SECOND_REPORT_MS };
        (self.earliest_ms, self.unanswered) = (Some(cx.now_ms + gap_ms), Some(id));
        self.due_ms = awake.then_some(cx.now_ms + REFRESH_MS);
        cx.arm(&mut self.repeat);
        self.reported_ms = cx.log_ms().max(self.reported_ms.saturating_add(1));
        PushReport { id, subscription, awake, cursors, time_ms: self.reported_ms, is_last: false }
    }

    pub(crate) fn handle_saved(&mut self, saved: PushSaved, cx: &mut Context) {
        if let Some(time_ms) = saved.overtaken_ms {
            // The device's idea of the log's time may be behind.
            self.reported_ms = self.reported_ms.max(time_ms);
            if self.unanswered == Some(saved.id) {
                self.report_now();
            }
        } else if self.unanswered.take_if(|it| *it == saved.id).is_some() {
            self.is_forbidden = saved.is_forbidden.or(self.is_forbidden);
            self.repeat.reset();
            if std::mem::take(&mut self.settings.is_pending) {
                cx.output.touch(Key::Push);
                cx.output.event(Event::PushStatusChanged);
            }
        }
    }

    pub(crate) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Context) {
        if self.unanswered != Some(refusal.number) {
            return;
        }
        if !refusal.reason().is_final() {
            return cx.put_off(refusal, &mut self.repeat);
        }
        let denial = refusal.reason().because(&refusal.detail);
        self.settings.dropped = self.settings.subscription.take().map(|_| denial);
        self.settings.is_pending = true;
        self.handle_saved(PushSaved { id: refusal.number, ..PushSaved::default() }, cx);
    }
}
