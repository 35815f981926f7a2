//! Deciding which devices to wake by Web Push.
//!
//! The leader of a device's shard does that for it. Whether a push is due is a function of replicated
//! state (`state/push.rs`), and stays so until the log says that it was sent. All that is here only
//! tells the leader when to look, and a new leader rebuilds it. So a failover can repeat a push, but
//! cannot lose one.
//!
//! A device is *armed* in a group if the next alert there would be pushed to it. A message disarms
//! them all in one step, and they are checked later, in slices.

mod adders;
mod agenda;
mod delivery;
mod interest;
mod outages;
mod presence;
mod services;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hawser_protocol::push::GROUPS;
use hawser_protocol::wire::{PushCursor, PushReport, Reason};
use hawser_protocol::{Denial, DeviceId, GroupId};

use self::adders::Adders;
use self::agenda::{Agenda, Task};
pub use self::delivery::{Push, PushOutcome};
use self::interest::Interest;
use self::outages::Outages;
use self::presence::Presence;
use self::services::Services;
use crate::entry::{PushAction, Wakefulness};
use crate::layout::{Layout, ShardId};
use crate::origin::{Now, Origin};
use crate::owner::Owner;
use crate::scheduler::Buckets;
use crate::state::{Span, State, Subscriber, find_cursor};

/// About how many groups are checked before the node's thread is given back.
const SLICE: usize = 256;
/// The least time between pushes for mentions of one device in one group.
const MENTION_MS: u64 = 60_000;
/// What a report takes from its person's token bucket, what each of its groups adds, and the bucket's size.
const REPORT: Duration = Duration::from_millis(100);
const REPORTED_GROUP: Duration = Duration::from_millis(1);
const REPORT_BURST: Duration = Duration::from_secs(20);
/// For so long after a report, an earlier one is refused. No longer, as a clock may have been put back.
const ORDERING: Duration = Duration::from_mins(10);
/// A report keeps this many groups that the device is not in, as this node may just be behind.
const UNSEATED_GROUPS: usize = 16;

/// One node's soft state for the devices whose shards it leads.
pub(crate) struct Dispatcher {
    layout: Layout,
    leaders: Vec<Option<Leader>>,
    armed: HashMap<GroupId, BTreeSet<DeviceId>>,
    disarmed: VecDeque<(GroupId, BTreeSet<DeviceId>)>,
    agenda: Agenda,
    reports: Buckets,
    outages: Outages,
    pub(crate) services: Services,
    pub(crate) proposals: VecDeque<(DeviceId, PushAction)>,
    pub(crate) pushes: VecDeque<Push>,
}

/// What lasts for one term of a shard's leadership.
#[derive(Default)]
struct Leader {
    awake: HashMap<DeviceId, Presence>,
    /// Each device's reports that are proposed but not applied, with whom to answer for each.
    unapplied: HashMap<DeviceId, VecDeque<Option<(Origin, u64)>>>,
    attempts: HashMap<(DeviceId, GroupId), Attempt>,
    /// For each device that has had a push in an unlisted group since its last report.
    adders: HashMap<DeviceId, Adders>,
    /// Until when a push that its service keeps only briefly stands for later messages.
    kept_until: HashMap<DeviceId, HashMap<GroupId, Instant>>,
    /// The first subscriber that has yet to be checked in this term.
    unreviewed: Option<DeviceId>,
    /// For a device in very many groups, the first that has yet to be checked.
    unchecked: HashMap<DeviceId, Span>,
    /// When each device made its latest report, and when that came.
    reported: HashMap<DeviceId, (u64, Instant)>,
    /// When the term began, by the wall clock and the monotonic one.
    began: Option<(u64, Instant)>,
}

impl Leader {
    /// The time that a report should have had, if another node may have held it up until after a later
    /// one. An earlier leader may have had one from any time before this term, and need not have logged it.
    fn overtaken_ms(&self, device: DeviceId, time_ms: u64, now: Instant) -> Option<u64> {
        let &(latest_ms, at) = self.reported.get(&device).or(self.began.as_ref())?;
        ((1..latest_ms).contains(&time_ms) && now < at + ORDERING).then_some(latest_ms)
    }
}

/// What has become of a report.
pub(crate) enum Reported {
    Saved,
    /// [`Dispatcher::note_reported`] will say when it is saved.
    Proposed,
    /// A report of this time may have come before it.
    Overtaken(u64),
}

struct Attempt {
    serial: u64,
    failures: u32,
    /// `None` from when the push leaves until its failure is known or its end is applied.
    retry_at: Option<Instant>,
}

impl Dispatcher {
    pub(crate) fn new(layout: Layout, now: Instant) -> Self {
        let leaders = (0..layout.shards()).map(|_| None).collect();
        let (armed, disarmed, agenda, reports, services, proposals, pushes) = Default::default();
        let outages = Outages::new(now);
        Self {
            layout,
            leaders,
            armed,
            disarmed,
            agenda,
            reports,
            outages,
            services,
            proposals,
            pushes,
        }
    }

    pub(crate) fn lead(&mut self, shard: ShardId, state: &State, now: Now) {
        let unreviewed = state.push(shard).subscribers_from(DeviceId::default()).next();
        let began = Some((now.wall_ms, now.instant));
        self.leaders[usize::from(shard)] = Some(Leader { unreviewed, began, ..Leader::default() });
    }

    /// Returns what is to be freed, if that is anything.
    pub(crate) fn resign(&mut self, shard: ShardId) -> Option<impl Send + 'static + use<>> {
        self.leaders[usize::from(shard)].take()
    }

    /// A snapshot has skipped entries, which may have been alerts.
    pub(crate) fn restart_reviews(&mut self) {
        self.leaders.iter_mut().flatten().for_each(|it| it.unreviewed = Some(DeviceId::default()));
    }

    /// Another node has been lost or has come back, so its connections may have ended unannounced.
    pub(crate) fn note_outage(&mut self, node: u32, now: Instant) {
        self.outages.note(node, now);
        self.restart_reviews();
    }

    pub(crate) fn handle_report(
        &mut self,
        origin: Origin,
        report: PushReport,
        state: &State,
        now: Instant,
    ) -> Result<Reported, Denial> {
        let PushReport { id, subscription, awake, cursors, time_ms, is_last } = report;
        let device = origin.device;
        if cursors.len() > GROUPS {
            return Err(Reason::TooLarge.because(format!("a report may list {GROUPS} groups")));
        }
        subscription.iter().try_for_each(|it| it.check())?;
        self.charge_report(device, cursors.len(), state, now)?;

        let Some(leader) = self.leader(device) else { return Ok(Reported::Proposed) };
        if let Some(latest_ms) = leader.overtaken_ms(device, time_ms, now) {
            return Ok(Reported::Overtaken(latest_ms));
        }
        leader.reported.insert(device, (time_ms, now));
        leader.awake.remove(&device);
        leader.kept_until.remove(&device);
        leader.adders.remove(&device);
        let (logged, is_current) =
            (state.subscriber(device), !leader.unapplied.contains_key(&device));
        let Some(subscription) = subscription.map(Arc::from) else {
            if is_current && logged.is_none() {
                return Ok(Reported::Saved);
            }
            self.log_report(device, PushAction::Unsubscribe, Some((origin, id)));
            return Ok(Reported::Proposed);
        };
        let logged = logged.filter(|it| it.subscription == subscription);
        if logged.is_some_and(|it| it.is_dropped) {
            let why =
                "the push service no longer has this subscription, or the relay may not use it";
            return Err(Reason::Expired.because(why));
        }
        let account = state.vouched(device)?.account;
        let check = Push::check(device, account, Arc::clone(&subscription));
        let cursors = tidy(cursors, device, state);
        let levels = |it: &PushCursor| (it.group, it.level);
        let wakefulness = match (awake, is_last) {
            (true, _) => Wakefulness::Awake,
            (false, true) => Wakefulness::Asleep,
            (false, false) => connected(origin),
        };
        let is_logged = |it: &Subscriber| match awake {
            true => it.cursors.iter().map(levels).eq(cursors.iter().map(levels)),
            false => it.cursors == cursors,
        };
        let is_logged =
            is_current && logged.is_some_and(|it| it.wakefulness == wakefulness && is_logged(it));
        if awake {
            let presence = Presence::new(Some(origin), cursors.clone(), now);
            let until = presence.until;
            leader.awake.insert(device, presence);
            self.agenda.add(until, Task::Presence(device));
        }
        self.services.check(check, now);
        if is_logged {
            self.agenda.add(now, Task::Device(device));
        } else {
            let action = PushAction::Report { subscription, wakefulness, cursors };
            self.log_report(device, action, Some((origin, id)));
        }
        Ok(if is_logged { Reported::Saved } else { Reported::Proposed })
    }

    pub(crate) fn handle_sleep(&mut self, origin: Origin, state: &State, now: Instant) {
        match self.presence(origin.device, state, now).map(|it| it.rests_on(origin)) {
            Some(true) => self.end_presence(origin.device, state, now),
            Some(false) => {}
            None => self.log_return(origin, state, now),
        }
    }

    pub(crate) fn handle_outcome(
        &mut self,
        push: &Push,
        outcome: PushOutcome,
        state: &State,
        now: Now,
    ) {
        if push.is_check() {
            return self.services.note(push, outcome);
        }
        let Push { device, group, record, is_mention, serial, mut alert_ms, .. } = *push;
        if state.subscriber(device).is_some_and(|it| self.outages.may_have_left(it, alert_ms, now))
        {
            alert_ms = 0;
        }
        let now = now.instant;
        let Some(leader) = self.leader(device) else { return };
        let attempt = leader.attempts.get_mut(&(device, group));
        let Some(attempt) = attempt.filter(|it| it.serial == serial) else { return };
        if let Some(retry_after) = outcome.retry_after() {
            attempt.failures = attempt.failures.saturating_add(1);
            let at = now + push.backoff(attempt.failures, retry_after);
            attempt.retry_at = Some(at);
            return self.agenda.add(at, Task::Group(device, group));
        }
        if let PushOutcome::AcceptedFor(kept) = outcome {
            // The log will say that it stands for no later message, so a failover cannot lose one.
            alert_ms = 0;
            leader.kept_until.entry(device).or_default().insert(group, now + kept);
        }
        if matches!(outcome, PushOutcome::Gone | PushOutcome::Unusable) {
            self.proposals.push_back((device, PushAction::Drop { serial }));
        }
        self.proposals
            .push_back((device, PushAction::Sent { serial, group, record, alert_ms, is_mention }));
    }

    /// An alerting message has been applied. Unless it has mentions, this takes constant time.
    pub(crate) fn note_alert(&mut self, group: GroupId, mentions: &[DeviceId], now: Instant) {
        self.disarmed.extend(self.armed.remove_entry(&group));
        for device in mentions {
            self.check_soon(*device, group, now);
        }
    }

    pub(crate) fn check_soon(&mut self, device: DeviceId, group: GroupId, now: Instant) {
        if self.leader(device).is_some() {
            self.agenda.add(now, Task::Group(device, group));
        }
    }

    pub(crate) fn check_device_soon(&mut self, device: DeviceId, now: Instant) {
        if self.leader(device).is_some() {
            self.agenda.add(now, Task::Device(device));
        }
    }

    /// A report has been applied. Returns whom to answer, and the report's id.
    pub(crate) fn note_reported(
        &mut self,
        device: DeviceId,
        now: Instant,
    ) -> Option<(Origin, u64)> {
        let unapplied = &mut self.leader(device)?.unapplied;
        let asker = unapplied.get_mut(&device).and_then(VecDeque::pop_front);
        if unapplied.get(&device).is_some_and(VecDeque::is_empty) {
            unapplied.remove(&device);
        }
        self.agenda.add(now, Task::Presence(device));
        self.agenda.add(now, Task::Device(device));
        asker?
    }

    /// The end of a push has been applied.
    pub(crate) fn note_sent(
        &mut self,
        device: DeviceId,
        group: GroupId,
        serial: u64,
        now: Instant,
    ) {
        if let Some(Leader { attempts, .. }) = self.leader(device)
            && attempts.get(&(device, group)).is_some_and(|it| it.serial == serial)
        {
            attempts.remove(&(device, group));
        }
        self.check_soon(device, group, now);
    }

    pub(crate) fn deadline(&self, now: Instant) -> Option<Instant> {
        let is_reviewing = self.leaders.iter().flatten().any(|it| it.unreviewed.is_some());
        if is_reviewing || !self.disarmed.is_empty() { Some(now) } else { self.agenda.deadline() }
    }

    /// Does a slice of what is due. The three kinds of work take turns, and so do groups.
    pub(crate) fn advance(&mut self, state: &State, now: Now) {
        let mut work = 0;
        while work < SLICE {
            let before = work;
            if let Some((group, mut devices)) = self.disarmed.pop_front() {
                if let Some(device) = devices.pop_first() {
                    self.check_group(device, group, state, now);
                    self.disarmed.push_back((group, devices));
                }
                work += 1;
            }
            let review = self.next_unreviewed(state).map(Task::Device);
            for task in self.agenda.pop_due(now.instant).into_iter().chain(review) {
                match task {
                    Task::Presence(device) => self.check_awake(device, state, now.instant),
                    Task::Device(device) => work += self.check_device(device, state, now),
                    Task::Unlisted(device) => work += self.check_unlisted(device, state, now),
                    Task::Group(device, group) => self.check_group(device, group, state, now),
                }
                work += 1;
            }
            if work == before {
                return;
            }
        }
    }

    fn leader(&mut self, device: DeviceId) -> Option<&mut Leader> {
        self.leaders[usize::from(self.layout.device_shard(device))].as_mut()
    }

    fn next_unreviewed(&mut self, state: &State) -> Option<DeviceId> {
        (0..).zip(&mut self.leaders).find_map(|(shard, leader)| {
            let unreviewed = &mut leader.as_mut()?.unreviewed;
            let mut devices = state.push(shard).subscribers_from((*unreviewed)?);
            let device = devices.next();
            *unreviewed = devices.next();
            device
        })
    }

    fn charge_report(
        &mut self,
        device: DeviceId,
        groups: usize,
        state: &State,
        now: Instant,
    ) -> Result<(), Denial> {
        let owner = Owner::from(state.vouched(device)?.account);
        if self.reports.wait(owner, REPORT_BURST, now).is_some() {
            return Err(Reason::Overloaded.because("this person's devices report too often"));
        }
        let cost = REPORT + REPORTED_GROUP * groups as u32;
        self.reports.charge(owner, cost, REPORT_BURST + cost, now);
        Ok(())
    }

    /// A device may have read on a connection from which no report arrived. Logging its last report
    /// again arms the groups for which it has been woken, or is being.
    fn log_return(&mut self, closed: Origin, state: &State, now: Instant) {
        let device = closed.device;
        if let Some(Subscriber { subscription, cursors, pushed, wakefulness, .. }) =
            state.subscriber(device)
            && let Some(Leader { unapplied, attempts, .. }) = self.leader(device)
            && !unapplied.contains_key(&device)
            && (*wakefulness == connected(closed)
                || pushed.values().any(|it| !it.may_be_read)
                || cursors.iter().any(|it| attempts.contains_key(&(device, it.group))))
            && self.charge_report(device, cursors.len(), state, now).is_ok()
        {
            let wakefulness = match *wakefulness {
                other @ Wakefulness::Connected { .. } if other != connected(closed) => other,
                _ => Wakefulness::PresumedAsleep,
            };
            let (subscription, cursors) = (subscription.clone(), cursors.clone());
            self.log_report(
                device,
                PushAction::Report { subscription, wakefulness, cursors },
                None,
            );
        }
    }

    fn log_report(&mut self, device: DeviceId, action: PushAction, asker: Option<(Origin, u64)>) {
        if let Some(leader) = self.leader(device) {
            leader.kept_until.remove(&device);
            leader.unapplied.entry(device).or_default().push_back(asker);
            self.proposals.push_back((device, action));
        }
    }

    /// A device's presence, if it is awake. One that an earlier leader logged as awake gets a new lease.
    fn presence(&mut self, device: DeviceId, state: &State, now: Instant) -> Option<&mut Presence> {
        let leader = self.leaders[usize::from(self.layout.device_shard(device))].as_mut()?;
        if !leader.awake.contains_key(&device) && !leader.unapplied.contains_key(&device) {
            let logged = state
                .subscriber(device)
                .filter(|it| it.wakefulness == Wakefulness::Awake && !it.is_dropped)?;
            let presence = Presence::new(None, logged.cursors.clone(), now);
            self.agenda.add(presence.until, Task::Presence(device));
            leader.awake.insert(device, presence);
        }
        leader.awake.get_mut(&device)
    }

    fn check_awake(&mut self, device: DeviceId, state: &State, now: Instant) {
        match self.presence(device, state, now).map(|it| it.until) {
            Some(until) if now < until => self.agenda.add(until, Task::Presence(device)),
            Some(_) => self.end_presence(device, state, now),
            None => {}
        }
    }

    fn end_presence(&mut self, device: DeviceId, state: &State, now: Instant) {
        let Some(leader) = self.leader(device) else { return };
        if leader.unapplied.contains_key(&device) {
            // That report may change the subscription. This is called again when it is applied.
            leader.awake.entry(device).and_modify(|it| it.until = now);
        } else if let Some(Presence { cursors, .. }) = leader.awake.remove(&device)
            && let Some(Subscriber { subscription, .. }) = state.subscriber(device)
        {
            let (subscription, wakefulness) = (subscription.clone(), Wakefulness::PresumedAsleep);
            self.log_report(
                device,
                PushAction::Report { subscription, wakefulness, cursors },
                None,
            );
        }
    }

    /// Checks the groups that a device lists, and begins on the others that it is in. Returns how many.
    fn check_device(&mut self, device: DeviceId, state: &State, now: Now) -> usize {
        let Some(subscriber) = state.subscriber(device) else { return 0 };
        for cursor in &subscriber.cursors {
            self.check_group(device, cursor.group, state, now);
        }
        self.leader(device).map(|it| it.unchecked.remove(&device));
        subscriber.cursors.len() + self.check_unlisted(device, state, now)
    }

    /// Checks the next slice of those others. Returns how many.
    fn check_unlisted(&mut self, device: DeviceId, state: &State, now: Now) -> usize {
        let first = self.leader(device).and_then(|it| it.unchecked.remove(&device));
        let Some(subscriber) = state.subscriber(device) else { return 0 };
        let (mut spans, mut checked) = (state.spans_from(device, first), 0);
        for span in spans.by_ref().take(GROUPS).filter(|it| it.last_record.is_none()) {
            if find_cursor(&subscriber.cursors, span.group).is_none() {
                self.check_group(device, span.group, state, now);
                checked += 1;
            }
        }
        if let Some((next, leader)) = spans.next().zip(self.leader(device)) {
            leader.unchecked.insert(device, next);
            self.agenda.add(now.instant, Task::Unlisted(device));
            return GROUPS;
        }
        checked
    }

    /// Sends a push if one is due. Otherwise it arranges to be called again when one may be.
    fn check_group(&mut self, device: DeviceId, group: GroupId, state: &State, now: Now) {
        crate::steps::count(1);
        let (key, serial) = ((device, group), state.subscriber(device).map(|it| it.serial));
        let Some(leader) = self.leader(device) else { return };
        let failures = match leader.attempts.get(&key).filter(|it| Some(it.serial) == serial) {
            Some(Attempt { retry_at: None, .. }) => return,
            Some(&Attempt { retry_at: Some(at), .. }) if now.instant < at => {
                return self.agenda.add(at, Task::Group(device, group));
            }
            attempt => attempt.map_or(0, |it| it.failures),
        };
        leader.attempts.remove(&key);
        if !leader.unapplied.contains_key(&device)
            && let Some(push) = self.due_push(key, failures > 0, state, now)
            && let Some(leader) = self.leader(device)
        {
            leader.attempts.insert(key, Attempt { serial: push.serial, failures, retry_at: None });
            self.pushes.push_back(push);
        }
    }

    fn due_push(
        &mut self,
        (device, group): (DeviceId, GroupId),
        is_retry: bool,
        state: &State,
        now: Now,
    ) -> Option<Push> {
        let subscriber = state.subscriber(device).filter(|it| !it.is_dropped)?;
        let account = state.active(device).ok()?.account;
        let seat = state.group(group).filter(|it| !it.is_departing(device))?.find_seat(device)?;
        let presence = self.presence(device, state, now.instant);
        let cursors = presence.map_or(&subscriber.cursors, |it| &it.cursors);
        let Interest { unread, only_mentions, is_new } =
            Interest::of(account, (group, seat), cursors, state)?;

        let alerts = state.push(self.layout.group_shard(group));
        let pushed = subscriber.pushed.get(&group).copied().unwrap_or_default();
        let again = Task::Group(device, group);
        let mut mention = Some(alerts.latest_mention(group, device))
            .filter(|record| *record >= unread && *record > pushed.mention);
        let wait_ms = (pushed.mention_ms + MENTION_MS).saturating_sub(now.wall_ms);
        if pushed.mention >= unread && wait_ms > 0 && mention.take().is_some() {
            self.agenda.add(now.instant + Duration::from_millis(wait_ms), again);
        }
        let may_be_read =
            pushed.may_be_read || self.outages.may_have_left(subscriber, pushed.time_ms, now);
        let wants_any = !only_mentions && (may_be_read || pushed.record < unread);
        let latest = alerts.latest_alert(group, account, seat.epoch);
        let alert =
            Some(latest.record).filter(|it| wants_any && *it >= unread && *it > pushed.record);
        let Some(record) = mention.or(alert) else {
            if wants_any {
                self.armed.entry(group).or_default().insert(device);
            }
            return None;
        };

        let kept_until = self.leader(device)?.kept_until.get(&device).and_then(|it| it.get(&group));
        if let Some(&until) = kept_until.filter(|until| mention.is_none() && now.instant < **until)
        {
            self.agenda.add(until, again);
            return None;
        }
        if let Some(presence) = self.presence(device, state, now.instant) {
            presence.expect_report(now.instant);
            let until = presence.until;
            self.agenda.add(until, Task::Presence(device));
            return None;
        }
        if is_new && !is_retry {
            let adders = self.leader(device)?.adders.entry(device);
            let adders = adders.or_insert_with(|| Adders::from_log(device, subscriber, state));
            if let Err(wait) = adders.spend(Owner::of(state, seat.adder), now.wall_ms) {
                self.agenda.add(now.instant + wait, again);
                return None;
            }
        }
        let (subscription, serial) = (subscriber.subscription.clone(), subscriber.serial);
        let (is_mention, alert_ms) = (mention.is_some(), latest.time_ms);
        Some(Push { device, account, subscription, group, record, is_mention, serial, alert_ms })
    }
}

fn connected(origin: Origin) -> Wakefulness {
    Wakefulness::Connected { node: origin.node, session: origin.session }
}

/// Sorts a report's cursors, and bounds them by the device's memberships.
fn tidy(mut cursors: Vec<PushCursor>, device: DeviceId, state: &State) -> Vec<PushCursor> {
    crate::steps::count(cursors.len());
    cursors.sort_by_key(|it| it.group);
    cursors.dedup_by_key(|it| it.group);
    let mut unseated = 0;
    cursors.retain(|it| {
        let is_seated = state.group(it.group).is_some_and(|it| it.find_seat(device).is_some());
        unseated += usize::from(!is_seated);
        is_seated || unseated <= UNSEATED_GROUPS
    });
    cursors.shrink_to_fit();
    cursors
}
