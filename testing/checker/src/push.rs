//! Checks the pushes that reached the endpoint against what the devices later read.
//!
//! A group is owed one push when it becomes unread on a device that is offline. That push stands
//! for all of the group's later messages, until the device returns.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use hawser_workload::{Arrival, DeviceId, GroupId, Part, Plan, Time};
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::error::Error;
use crate::event::Event;
use crate::histogram::{Histogram, Spread, Wait};
use crate::record::{Reader, SHARDS, Seen};

/// A push is missed only if its device stayed offline for this long with the message unread.
const TIMEOUT: Duration = Duration::from_secs(10);
/// Each new leader waits 12 s for a device that the log has as awake.
const TIMEOUT_WITH_FAULTS: Duration = Duration::from_secs(45);
/// How long after a removal an earlier message's push may still arrive.
const IN_FLIGHT: Duration = Duration::from_secs(5);
const EXAMPLES: usize = 10;

/// A push that reached the endpoint.
#[derive(Clone, Copy, Debug)]
pub struct Push {
    /// When.
    pub at: Time,
    /// Whose subscription it was sent to.
    pub device: DeviceId,
    /// The group that it names.
    pub group: GroupId,
}

/// The report's `push`. `workloads/REPORT.md` defines each key.
#[derive(Debug, Default, Serialize)]
pub struct PushFigures {
    pub(crate) sent: u64,
    pub(crate) missed: u64,
    pub(crate) wait_ms: Spread,
    pub(crate) stray: u64,
    early: u64,
    overtaken: u64,
    removed: u64,
    offline_device_s: f64,
    pub(crate) examples: Vec<String>,
}

impl PushFigures {
    pub(crate) fn has_failed(&self) -> bool {
        self.missed + self.stray > 0
    }
}

/// Judges `pushes`, which are in order of time, by the record of a whole run in `dir`.
pub fn check_pushes(dir: &Path, plan: &Plan, pushes: &[Push]) -> Result<PushFigures, Error> {
    let (reader, measured) = (Reader::open(dir)?, Time::ZERO..plan.end());
    let timeout = if plan.faults().is_empty() { TIMEOUT } else { TIMEOUT_WITH_FAULTS };
    let (mut figures, mut waits) = (PushFigures::default(), Histogram::default());
    let mut has_missed = vec![false; plan.devices().len()];
    for shard in 0..SHARDS {
        let mut inboxes = inboxes(reader.shard(shard, |_| true)?, plan);
        for push in pushes.iter().filter(|push| push.group.index() % SHARDS == shard) {
            inboxes.entry((push.group, push.device)).or_default().pushes.push(push.at);
        }
        for ((group, device), inbox) in inboxes {
            figures.removed += inbox.removals.len() as u64;
            for at in inbox.pushes.iter().filter(|at| inbox.is_stray(**at)) {
                figures.stray += 1;
                figures.examples.push(format!("{group}: {device} got a stray push at {at}"));
            }
            for (acked, outcome) in inbox.outcomes(&absences(plan, device), timeout) {
                match outcome {
                    Outcome::Pushed(at)
                        if measured.contains(&acked)
                            && plan.workload().link_of(device).is_none() =>
                    {
                        waits.record(Wait::between(acked, at));
                    }
                    Outcome::Pushed(_) => {}
                    Outcome::Early => figures.early += 1,
                    Outcome::Overtaken => figures.overtaken += 1,
                    Outcome::Missed => {
                        has_missed[device.index()] = true;
                        waits.record(Wait::between(acked, Time::NEVER));
                        let what =
                            format!("{group}: {device} got no push for a message at {acked}");
                        figures.examples.push(what);
                    }
                }
            }
            figures.examples.truncate(EXAMPLES);
        }
    }
    let subscribers = plan.devices_of(Part::WHOLE).map(DeviceId).filter(|it| plan.has_push(*it));
    figures.offline_device_s = (subscribers.flat_map(|device| absences(plan, device)))
        .map(|away| away.end.min(measured.end).since(away.start.max(Time::ZERO)).as_secs_f64())
        .sum();
    figures.sent = pushes.iter().filter(|push| measured.contains(&push.at)).count() as u64;
    figures.missed = has_missed.into_iter().map(u64::from).sum();
    figures.wait_ms = waits.spread();
    Ok(figures)
}

/// When the plan has a device offline. One that is stalled keeps its connection, so it is not.
fn absences(plan: &Plan, device: DeviceId) -> Vec<Range<Time>> {
    let sessions = plan.sessions(device);
    let departures = std::iter::once(plan.start()).chain(sessions.iter().map(|it| it.until));
    (departures.zip(sessions))
        .filter(|(_, next)| matches!(next.arrival, Arrival::Connect | Arrival::Return))
        .map(|(left, next)| left..next.from)
        .collect()
}

/// What one subscribed device got from one group. Each list is in the order of its getting.
#[derive(Default)]
struct Inbox {
    messages: Vec<Message>,
    pushes: Vec<Time>,
    /// From when any device knew of its removal until any knew that it was a member again.
    removals: Vec<Range<Time>>,
}

struct Message {
    sent: Time,
    acked: Time,
    read: Time,
}

/// What came of a group's becoming unread.
#[derive(Debug, PartialEq)]
enum Outcome {
    Pushed(Time),
    /// Its one push had already come, for a message that the device had read but not reported.
    Early,
    /// The device returned before a push was overdue.
    Overtaken,
    Missed,
}

fn inboxes(mut events: Vec<Seen>, plan: &Plan) -> FxHashMap<(GroupId, DeviceId), Inbox> {
    events.sort_by_key(|seen| seen.t);
    let (mut sent, mut acked, mut shown, mut begun) =
        (FxHashMap::default(), FxHashMap::default(), FxHashMap::default(), FxHashMap::default());
    for &Seen { t, device, group, ref event } in &events {
        match event {
            Event::Sent { stamp, .. } => _ = sent.insert((group, device, stamp.n), t),
            Event::Acked { n, .. } => _ = acked.insert((group, device, *n), t),
            Event::Decrypted { sender, stamp, .. } => {
                shown.entry((group, *sender, stamp.n)).or_insert(t);
            }
            Event::Entered(entry) => _ = begun.entry((group, entry.epoch)).or_insert(t),
            _ => {}
        }
    }
    let mut inboxes = FxHashMap::<_, Inbox>::default();
    for Seen { t, device, group, event } in events.into_iter().filter(|it| plan.has_push(it.device))
    {
        let inbox = inboxes.entry((group, device)).or_default();
        let start_of = |epoch| begun.get(&(group, epoch)).map_or(t, |at| t.min(*at));
        match event {
            Event::Decrypted { sender, stamp, .. } => {
                let key = (group, sender, stamp.n);
                let Some(&sent) = sent.get(&key) else { continue };
                // A sender that goes offline sees its acknowledgement long after it was given.
                let acked = acked.get(&key).filter(|at| plan.online(sender, sent, **at));
                inbox.messages.push(Message {
                    sent,
                    acked: *acked.unwrap_or(&shown[&key]),
                    read: t,
                });
            }
            Event::Removed { epoch } => inbox.removals.push(start_of(epoch)..Time::NEVER),
            Event::Entered(entry) => {
                if let Some(removal) = inbox.removals.last_mut() {
                    removal.end = removal.end.min(start_of(entry.epoch));
                }
            }
            _ => {}
        }
    }
    inboxes
}

impl Inbox {
    /// Whether a push at this time can be for no message that the device may read.
    fn is_stray(&self, at: Time) -> bool {
        self.messages.iter().all(|message| message.sent > at)
            || self
                .removals
                .iter()
                .any(|it| (it.start + IN_FLIGHT..it.end - IN_FLIGHT).contains(&at))
    }

    /// For each message that made the group unread in an absence, its acknowledgement and outcome.
    fn outcomes(&self, absences: &[Range<Time>], timeout: Duration) -> Vec<(Time, Outcome)> {
        let unread = Vec::from_iter(absences.iter().filter_map(|away| {
            let first = self.messages.partition_point(|message| message.read < away.end);
            (self.messages.get(first)?.acked < away.end).then_some((first, away))
        }));
        // A visit that was too short to read the message is no return.
        let outcomes = unread.chunk_by(|a, b| a.0 == b.0).map(|spell| {
            let (Message { sent, acked, read }, left) =
                (&self.messages[spell[0].0], spell[0].1.start);
            let pushes = || self.pushes.iter().filter(|at| (left..*read).contains(at));
            let is_overdue =
                spell.iter().any(|(_, it)| it.end.since(it.start.max(*acked)) >= timeout);
            let outcome = match pushes().find(|at| *at >= sent) {
                Some(at) => Outcome::Pushed(*at),
                None if pushes().next().is_some() => Outcome::Early,
                None if is_overdue => Outcome::Missed,
                None => Outcome::Overtaken,
            };
            (*acked, outcome)
        });
        outcomes.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_push_is_owed_for_each_absence_and_none_after_a_removal() {
        let at = Time::from_secs;
        let message = |sent, read| Message { sent: at(sent), acked: at(sent), read: at(read) };
        let inbox = Inbox {
            messages: vec![message(1.0, 21.0), message(5.0, 21.0), message(31.0, 51.0)],
            pushes: vec![at(2.0)],
            removals: Vec::from_iter(Some(at(60.0)..Time::NEVER)),
        };
        assert_eq!(
            inbox.outcomes(&[at(0.0)..at(20.0), at(30.0)..at(50.0)], TIMEOUT),
            [(at(1.0), Outcome::Pushed(at(2.0))), (at(31.0), Outcome::Missed)]
        );
        assert_eq!([0.5, 2.0, 70.0].map(|s| inbox.is_stray(at(s))), [true, false, true]);
    }
}
