//! P9: those who decrypted a message are the members of its epoch, less its sender.
//!
//! A message that anyone was shown is owed to all, acknowledged or not. Each delivery, made or
//! missing, is handed on to be measured.

use std::ops::Range;

use hawser_workload::{DeviceId, PastKind, Time};

use super::catch_up::CatchUp;
use super::chain::Chain;
use super::messages::{Message, Messages, Outcome};
use super::offline;
use super::rosters::Rosters;
use super::scope::Scope;
use super::seat::Seat;
use crate::event::Event;
use crate::histogram::Wait;
use crate::laggards::SlowDelivery;
use crate::measures::{SIZE_CLASSES, SLOW, size_class};
use crate::violation::Promise;

pub(super) fn check(
    scope: &mut Scope<'_>,
    chain: &Chain<'_>,
    seats: &[Seat<'_>],
    rosters: Option<&Rosters>,
    messages: &Messages,
) {
    // For each message, the last device found to have decrypted it.
    let mut reached = vec![None; messages.all.len()];
    for seat in seats {
        let spans = rosters.map(|rosters| rosters.spans(seat.device));
        for seen in seat.events {
            let Event::Decrypted { sender, stamp, epoch, .. } = seen.event else { continue };
            let index = messages.find(sender, stamp.n).expect("every decrypted message is listed");
            if reached[index].replace(seat.device) != Some(seat.device) {
                count(scope, seat.device, &messages.all[index], seen.t);
                measure(scope, seat.device, &messages.all[index], seen.t);
            }
            spans.inspect(|spans| entitled(scope, seat.device, spans, epoch));
        }
        super::newest::check(scope, seat, rosters, messages);
        for &(t, entry) in &seat.entries {
            scope.setting.catch_up.owed(seat.device, chain.links[&entry.epoch].first_seen, t);
        }
        spans.inspect(|spans| had_all(scope, seat.device, spans, Some(seat), messages, &reached));
    }
    for (&device, spans) in rosters.iter().flat_map(|rosters| &rosters.spans) {
        if Seat::of(seats, device).is_none() {
            had_all(scope, device, spans, None, messages, &reached);
        }
    }
    // A message that never reached the log keeps everyone waiting.
    for message in
        messages.all.iter().filter(|m| m.epoch.is_none() && m.outcome == Outcome::Unknown)
    {
        for seat in scope.plan.seats(scope.id).iter().filter(|seat| seat.device != message.sender) {
            if (seat.from..seat.until).contains(&message.stamp.at) {
                measure(scope, seat.device, message, Time::NEVER);
            }
        }
    }
}

fn entitled(scope: &mut Scope<'_>, device: DeviceId, spans: &[Range<u64>], epoch: u64) {
    if !spans.iter().any(|span| span.contains(&epoch)) {
        let removed = spans.iter().any(|span| span.end <= epoch);
        let promise = if removed { Promise::RemovedCannotRead } else { Promise::EveryMessage };
        scope.flag(
            promise,
            format_args!("{device}, no member, decrypted a message of epoch {epoch}"),
        );
    }
}

/// `device` has been reached by every message of its epochs.
fn had_all(
    scope: &mut Scope<'_>,
    device: DeviceId,
    spans: &[Range<u64>],
    seat: Option<&Seat<'_>>,
    messages: &Messages,
    reached: &[Option<DeviceId>],
) {
    let start_of = |epoch| messages.all.partition_point(|message| message.epoch < Some(epoch));
    for index in spans.iter().flat_map(|span| start_of(span.start)..start_of(span.end)) {
        let message = &messages.all[index];
        if reached[index] == Some(device) || message.sender == device {
            continue;
        }
        let (Message { sender, stamp, first_seen, .. }, Some(epoch)) = (message, message.epoch)
        else {
            continue;
        };
        let has_expired = || {
            let sent = PastKind::Send { sender: *sender, n: stamp.n };
            scope.plan.past(scope.id).iter().any(|it| it.kind == sent && scope.may_have_expired(it))
        };
        if seat.is_some_and(|seat| seat.excused(epoch) || seat.lapsed_in(epoch) && has_expired()) {
            continue;
        }
        let n = stamp.n;
        let what =
            format_args!("{device} never decrypted message {n} of {sender}, of epoch {epoch}");
        scope.owe(Promise::EveryMessage, what);
        measure(scope, device, message, Time::NEVER);
        let was_skipped =
            messages.find(*sender, n + 1).is_some_and(|next| reached[next] == Some(device));
        if scope.setting.is_behind && !was_skipped {
            continue;
        }
        // The same loss may break narrower promises too.
        if !scope.plan.online(device, *first_seen, *first_seen) {
            scope.flag(Promise::Saved, format_args!("{what}, saved while it was offline"));
        }
        if is_aged(scope, message, scope.plan.end()) {
            scope.flag(Promise::Retention, format_args!("{what}, and was told of no gap"));
        }
        if was_skipped {
            scope.flag(Promise::SenderOrder, format_args!("{what}, but did decrypt the next"));
        }
    }
}

/// The group's index among the named ones.
fn named(scope: &Scope<'_>) -> Option<usize> {
    scope.id.index().checked_sub(scope.plan.workload().population.groups as usize)
}

/// Whether, by the relay's clocks, a message is from a past that spans some time or is a day old at `t`.
fn is_aged(scope: &Scope<'_>, message: &Message, t: Time) -> bool {
    let workload = scope.plan.workload();
    if message.stamp.at == Time::PAST {
        return named(scope).is_some_and(|named| workload.groups[named].past_days > 0.0);
    }
    let age_s = t.since(message.stamp.at).as_secs_f64();
    workload.days > 0 && age_s * f64::from(workload.days) >= workload.duration_s
}

/// Counts a delivery as live if the recipient has been online since the message was due.
fn count(scope: &mut Scope<'_>, device: DeviceId, message: &Message, t: Time) {
    let (aged, measured) = (is_aged(scope, message, t), scope.measured(t));
    let measures = &mut scope.findings.measures;
    measures.counts.decryptions += 1;
    measures.counts.aged_decryptions += u64::from(aged);
    if measured {
        let session = scope.plan.sessions(device).iter().rfind(|session| session.from <= t);
        let live = u64::from(session.is_some_and(|session| session.from <= message.stamp.at));
        measures.counts.live += live;
        measures.counts.catch_up += 1 - live;
        let slice = measures.slice(t, scope.plan.end());
        slice.live += live;
        slice.catch_up += 1 - live;
    }
}

/// Measures a delivery that was made at `t`, or never.
fn measure(scope: &mut Scope<'_>, device: DeviceId, message: &Message, t: Time) {
    let (plan, at) = (scope.plan, message.stamp.at);
    if !scope.setting.own.contains(&device.0) {
        return;
    }
    let owed_since = match scope.setting.whole {
        true => message.first_seen,
        false => CatchUp::owed_since_in_part(plan, message.sender, at, message.first_seen),
    };
    scope.setting.catch_up.owed(device, owed_since, t);
    if message.steady && plan.steady(device, scope.id, at) && scope.has_good_link(message.sender) {
        // A part sees a message late if its own recipients are all away. Only the sender would know better.
        let saw_it_logged = scope.setting.whole
            || matches!(message.outcome, Outcome::Acked(acked) if plan.online(message.sender, at, acked));
        let unread =
            if saw_it_logged { message.first_seen.max(message.due) } else { message.due }..t;
        let offline = message.offline
            + offline::of_recipient(plan, [message.sender, device], message.heard, unread);
        if !offline.is_zero() {
            scope.findings.measures.offline_in_delivery.record(offline.into());
        }
        let (due, floor) = (message.due + offline, plan.floor(message.sender, scope.id, device));
        if let Some(link) = plan.workload().link_of(device) {
            let class = named(scope).map_or(0, |named| 1 + named);
            let (_, excess) = &mut scope.findings.measures.links[link].excess[class];
            return excess.record(Wait::between(due + floor, t));
        }
        if plan.is_unwatched(device) {
            return scope.findings.measures.unwatched.record(Wait::between(due + floor, t));
        }
        let class = named(scope).map_or_else(
            || size_class(scope.group.founders.len()),
            |named| SIZE_CLASSES.len() + named,
        );
        let is_calm = scope.is_calm_morning(at) && plan.workload().waking(device).is_none();
        let (measures, wait) = (&mut scope.findings.measures, Wait::between(due, t));
        measures.deliveries[class].wait.record(wait);
        measures.deliveries[class].excess.record(Wait::between(due + floor, t));
        if is_calm {
            measures.morning.wait.record(wait);
            measures.morning.excess.record(Wait::between(due + floor, t));
        }
        if plan.workload().night.as_ref().is_some_and(|night| at.as_secs() < night.at_s) {
            measures.morning.before.record(Wait::between(due + floor, t));
        }
        if t != Time::NEVER && measures.slowest.has_room_for(wait.ms()) {
            measures.slowest.insert(SlowDelivery {
                wait_ms: wait.ms(),
                device,
                group: scope.id,
                sender: message.sender,
                n: message.stamp.n,
                sent_s: at.as_secs(),
                first_seen_s: message.first_seen.as_secs(),
                read_s: t.as_secs(),
                steps: Vec::new(),
            });
        }
        let slice = measures.slice(at, plan.end());
        slice.waits.record(wait);
        slice.slow += u64::from(t > due + floor + SLOW);
    }
}
