//! Runs every check on every group, and then those that look across groups.

use std::path::Path;
use std::time::Duration;

use hawser_workload::{
    ActionKind, DeviceId, GroupId, Part, PastKind, Plan, RequestId, Stamp, Time,
};
use rayon::prelude::*;

use super::catch_up::CatchUp;
use super::chain::Chain;
use super::messages::{Messages, send_digest};
use super::poison::Poison;
use super::rosters::Rosters;
use super::scope::{Scope, Setting};
use super::seat::Seat;
use super::unseated::Unseated;
use super::{books, deliveries, requests};
use crate::error::Error;
use crate::event::{Digest, Event};
use crate::measures::{Counts, Measures};
use crate::observations::Observations;
use crate::overtime::Overtime;
use crate::record::{Reader, SHARDS, Seen};
use crate::summary::{Findings, Run, Summary};
use crate::violation::Promise;

/// An exported hash, and the group and epoch that it belongs to.
type Exported = (Digest, GroupId, u64);

/// Checks the record in `dir`, which holds the events of the devices of `part`, on all cores.
pub fn check(
    dir: &Path,
    plan: &Plan,
    part: Part,
    observations: Observations,
) -> Result<Summary, Error> {
    let reader = Reader::open(dir)?;
    let mut requests = vec![Vec::new(); plan.groups().len()];
    for (id, request) in (0..).map(RequestId).zip(plan.requests()) {
        requests[request.group.index()].push(id);
    }
    let examine = |until: Time| {
        let setting = Setting {
            plan,
            own: plan.devices_of(part),
            whole: part == Part::WHOLE,
            parts: part.count,
            is_behind: observations.unsettled_devices > 0,
            ended: reader.ended,
            faults: &observations.faults,
            requests: &requests,
            catch_up: CatchUp::new(plan, plan.devices_of(part)),
        };
        let (planned, found) =
            rayon::join(|| planned(plan, part), || shards(&reader, &setting, until));
        let (mut findings, exported) = found?;
        setting.catch_up.measure(&mut findings.measures);
        no_hash_repeats(exported, &mut findings);
        all_were_pressed(planned, &mut findings);
        Ok::<_, Error>(findings)
    };
    // What comes after the drain's limit is too late to count,
    let findings = examine(plan.limit())?;
    // but it shows whether what was missing then had been lost.
    let lasted = Duration::from_secs(reader.ended.since(plan.limit()).as_secs_f64().round() as u64);
    let later = (part != Part::WHOLE && !lasted.is_zero()).then(|| examine(Time::NEVER));
    let Findings { violations, measures, balance, .. } =
        later.transpose()?.unwrap_or_else(|| findings.clone());
    let overtime = Overtime { lasted, violations, balance, owed: measures.counts.owed };
    let (run, parts) = (Run::new(plan, part), vec![part.index]);
    Ok(Summary { run, parts, findings, overtime, observations, laggards: Vec::new() })
}

fn shards(
    reader: &Reader,
    setting: &Setting<'_>,
    until: Time,
) -> Result<(Findings, Vec<Exported>), Error> {
    let plan = setting.plan;
    let blank = || {
        let workload = plan.workload();
        let measures = Measures::new(workload, setting.faults.len());
        (Findings { measures, ..Findings::default() }, Vec::new())
    };
    let one = |shard| {
        let (mut findings, mut exported) = blank();
        let mut events = reader.shard(shard, |seen| seen.t <= until)?;
        if !events.iter().all(|seen| belongs(seen, setting)) {
            return Err(Error::Foreign);
        }
        events.sort_unstable_by_key(|seen| (seen.group, seen.device, seen.t));
        let mut rest = &events[..];
        for (id, group) in (0..).map(GroupId).zip(plan.groups()).skip(shard).step_by(SHARDS) {
            let own;
            (own, rest) = rest.split_at(rest.partition_point(|seen| seen.group == id));
            let mut scope = Scope { setting, plan, id, group, findings: &mut findings };
            one_group(&mut scope, own, &mut exported);
        }
        Ok((findings, exported))
    };
    (0..SHARDS).into_par_iter().with_max_len(1).map(one).try_reduce(blank, |mut all, other| {
        all.0.merge(other.0);
        all.1.extend(other.1);
        Ok(all)
    })
}

/// Whether every number in an event is one that the plan has.
fn belongs(seen: &Seen, setting: &Setting<'_>) -> bool {
    let plan = setting.plan;
    let mentions_exist = match &seen.event {
        Event::Decrypted { sender, .. } => sender.index() < plan.devices().len(),
        Event::Committed(commit) => commit.added.iter().all(|d| d.index() < plan.devices().len()),
        _ => true,
    };
    mentions_exist
        && setting.own.contains(&seen.device.0)
        && seen.group.index() < plan.groups().len()
}

/// `events` are in order of device and then of time.
fn one_group(scope: &mut Scope<'_>, events: &[Seen], exported: &mut Vec<Exported>) {
    let chain = Chain::read(scope, events);
    exported.extend(chain.entries().map(|entry| (entry.secret, scope.id, entry.epoch)));
    if !scope.setting.whole {
        // Most groups never leave the epoch that they were dealt, which nobody can have forked.
        let is_dealt =
            chain.links.values().next().is_some_and(|it| it.first_seen < scope.plan.start());
        for entry in chain.entries().skip(is_dealt.into()) {
            scope.findings.fingerprints.note(scope.id, entry);
        }
    }
    let poison = Poison::find(&chain, events);
    let by_device = events.chunk_by(|a, b| a.device == b.device);
    let seats: Vec<Seat<'_>> =
        by_device.map(|own| Seat::follow(scope, own, poison.as_ref())).collect();
    let is_whole = scope.setting.whole;
    let rosters =
        is_whole.then(|| Rosters::replay(scope, &chain, &seats, poison.as_ref())).flatten();
    let unseated = Unseated::read(scope, &chain, &seats);
    let messages = Messages::read(scope, &chain, &seats, &unseated);
    deliveries::check(scope, &chain, &seats, rosters.as_ref(), &messages);
    super::entry_waits::measure(scope, &chain, &seats);
    requests::check(scope, &chain, &seats, rosters.as_ref(), &unseated);
    // A gap excuses deliveries that a sender in another part cannot know to leave out.
    if !scope.setting.whole && !scope.may_expire() {
        books::post(scope, &seats, &messages);
    }
}

/// P5: an exported hash belongs to one epoch of one group.
fn no_hash_repeats(mut exported: Vec<Exported>, findings: &mut Findings) {
    exported.par_sort_unstable();
    for [(hash, group, epoch), (next_hash, next_group, next_epoch)] in exported.array_windows() {
        if hash == next_hash {
            let what = format_args!(
                "epoch {epoch} of {group} and epoch {next_epoch} of {next_group} export one hash"
            );
            findings.violations.flag(Promise::SameSecrets, what);
        }
    }
}

/// The counts that a record would have if its devices had pressed send just as the plan says.
fn planned(plan: &Plan, part: Part) -> Counts {
    let own = plan.devices_of(part);
    let mut counts = Counts::default();
    let mut press = |sender: DeviceId, group, stamp: Stamp| {
        counts.planned += u64::from(stamp.at >= Time::ZERO);
        counts.pressed += 1;
        counts.pressed_digest =
            counts.pressed_digest.wrapping_add(send_digest(sender, group, stamp));
    };
    for group in (0..plan.groups().len() as u32).map(GroupId) {
        for step in plan.past(group) {
            if let PastKind::Send { sender, n } = step.kind
                && own.contains(&sender.0)
            {
                press(sender, group, Stamp { n, at: Time::PAST });
            }
        }
    }
    for action in plan.actions(part) {
        if let ActionKind::Send { group, n } = action.kind {
            press(action.device, group, Stamp { n, at: action.at });
        }
    }
    counts
}

/// A load generator that left messages out would otherwise pass every check.
fn all_were_pressed(planned: Counts, findings: &mut Findings) {
    let counts = &mut findings.measures.counts;
    counts.planned = planned.planned;
    counts.owed += planned.pressed.saturating_sub(counts.pressed);
    if counts.pressed_digest != planned.pressed_digest {
        let (pressed, planned) = (counts.pressed, planned.pressed);
        let what = format_args!("the {pressed} sends on record are not the {planned} in the plan");
        findings.violations.flag(Promise::EveryMessage, what);
    }
}
