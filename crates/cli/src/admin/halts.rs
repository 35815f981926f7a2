//! `hawser admin halted` and `suspend`.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hawser_protocol::{DeviceId, GroupId};
use hawser_relay::admin::{
    DepartureReport, FailedTurns, GroupReport, HaltCause, HaltReport, NamedDevice, Order,
};
use hawser_relay::federation::Member;
use serde_json::json;

use super::console::Console;
use crate::exit::usage;

const TIMEOUT: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(200);

pub(super) fn list(console: &Console) -> Result<()> {
    let survey = console.survey(&[]);
    let (_, view) = survey.best()?;
    let (mut reports, mut total) = (Vec::<HaltReport>::new(), 0);
    for (node, status) in &survey.0 {
        let halted = status.as_ref().map_or(0, |status| status.halts.halted);
        if halted > 0 {
            reports.extend(console.order::<Vec<HaltReport>>(node, &Order::Halted)?);
            total += halted as usize;
        }
    }
    reports.sort_by_key(|report| (!report.blocked, u64::MAX - report.halted_ms));
    let has_answered = |leader: &String| survey.of(leader).is_some();
    let unknown = view.shards.iter().filter(|it| !it.leader.as_ref().is_some_and(has_answered));
    let (unlisted, unknown) = (total.saturating_sub(reports.len()), unknown.count());

    let mut paragraphs = Vec::from_iter(reports.iter().map(describe));
    paragraphs.extend((unlisted > 0).then(|| format!("{unlisted} more are halted.")));
    paragraphs.extend((unknown > 0).then(|| format!("{unknown} shards' leaders did not answer.")));
    if paragraphs.is_empty() {
        paragraphs.push("No group is halted.".into());
    }
    let json = json!({ "groups": reports, "unlisted": unlisted, "unanswered_shards": unknown });
    console.say(json, paragraphs.join("\n\n"))
}

pub(super) fn describe(report: &HaltReport) -> String {
    let HaltReport { group, refused_messages, departing, departures, .. } = report;
    let age = humantime::format_duration(Duration::from_secs(report.halted_ms / 1000));
    let mut lines = vec![match report.blocked {
        true => {
            format!("Group {group} is BLOCKED: halted for {age}, {refused_messages} sends refused.")
        }
        false => format!("Group {group} has been halted for {age}. Nobody is waiting to send."),
    }];
    lines.extend(departures.iter().map(|DepartureReport { member, revoked, by }| {
        let by = by.as_ref().map_or("the federation".into(), name);
        format!("  {} was {} by {by}.", name(member), if *revoked { "ended" } else { "removed" })
    }));
    let more = departing.saturating_sub(departures.len());
    lines.extend((more > 0).then(|| format!("  {more} more devices are departing.")));
    lines.extend(report.failed_turns.iter().map(|FailedTurns { member, turns, refusal }| {
        let result =
            refusal.as_ref().map_or("sent no commit".into(), |it| format!("was refused: {it}"));
        format!("  {} had {turns} turns to commit that, and {result}.", name(member))
    }));
    lines.push(match report.cause {
        HaltCause::NobodyOnline => "No member is online. The first that connects will resume it.",
        HaltCause::TreeUnreadable => "Its tree cannot be read. Members are being asked for it.",
        HaltCause::DisksFull => {
            "The relays' disks are too full for commits, or have just been. It resumes once there \
             is room: see `hawser admin status`."
        }
        HaltCause::TurnsFailed => {
            "The members that are online do not commit the departure. Any other member will, on \
             connecting.\nIf all of them fail, they doubt the warrant: `hawser admin revoke` the \
             departing device."
        }
    }.into());
    lines.join("\n")
}

pub(super) fn name(NamedDevice { device, person }: &NamedDevice) -> String {
    person.as_ref().map_or_else(|| device.clone(), |person| format!("{device} ({person:?})"))
}

/// The node that leads a group, if one does and it answers. Otherwise any that is up to date.
pub(super) fn leader_of(console: &Console, group: GroupId) -> Result<Member> {
    let shard = console.directory.federation.layout().group_shard(group);
    let survey = console.survey(&[]);
    let leads = |node: &&Member| {
        let shard = survey.of(&node.name).and_then(|it| it.shards.get(usize::from(shard)));
        shard.is_some_and(|shard| shard.leader.as_ref() == Some(&node.name))
    };
    let leader = survey.0.iter().map(|(node, _)| node).find(leads);
    leader.map_or_else(|| console.ready_node(), |leader| Ok(leader.clone()))
}

pub(super) fn suspend(
    console: &Console,
    group: GroupId,
    device: DeviceId,
    span: Duration,
) -> Result<()> {
    let began = Instant::now();
    let now_ms = console.survey(&[]).best()?.1.time_ms;
    let span_ms = u64::try_from(span.as_millis()).unwrap_or(u64::MAX);
    let until_ms = if span.is_zero() { 0 } else { now_ms.saturating_add(span_ms) };
    loop {
        let order = Order::Suspend { group, device, until_ms };
        match console.order::<Result<bool, String>>(&leader_of(console, group)?, &order) {
            Ok(Ok(true)) => break,
            Ok(Err(why)) => return Err(usage(why)),
            Err(error) if began.elapsed() > TIMEOUT => {
                return Err(error).context("nothing is saved yet");
            }
            _ => ensure!(began.elapsed() < TIMEOUT, "nothing is saved yet; repeat this command"),
        }
        console.check_deadline()?;
        sleep(PAUSE);
    }
    let text = match span.is_zero() {
        true => format!("The owner of {device} may commit in group {group}."),
        false => format!(
            "The owner of {device} may not commit in group {group} for {}, but can read and send.",
            humantime::format_duration(span)
        ),
    };
    console.say(json!({ "until_ms": until_ms }), text)
}

/// The lines about halts and suspensions in `hawser admin group`.
pub(super) fn describe_group(report: &GroupReport) -> String {
    let halt = match (&report.halt, report.departing) {
        (Some(halt), _) => Some(describe(halt)),
        (None, 0) => None,
        (None, departing) => {
            Some(format!("It takes no messages: {departing} devices are departing."))
        }
    };
    let suspended = report.suspended.iter().map(|(member, left_ms)| {
        let left = humantime::format_duration(Duration::from_secs(left_ms.div_ceil(1000)));
        format!("The owner of {} may not commit for {left}.", name(member))
    });
    halt.into_iter().chain(suspended).map(|line| format!("\n{line}")).collect()
}
