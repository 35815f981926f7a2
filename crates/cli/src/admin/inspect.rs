//! `hawser admin group`, `device`, `person` and `revoke`.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_protocol::{DeviceId, GroupId};
use hawser_relay::admin::{DeviceReport, GroupReport, Order, TreeReport};
use hawser_relay::federation::load_authority;
use serde::de::DeserializeOwned;
use serde_json::json;

use super::console::Console;
use crate::exit::usage;

const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(200);

pub(super) fn group(console: &Console, id: GroupId) -> Result<()> {
    // A cached tree may be an old one, so wait for the epoch that the first answer named.
    let mut first_epoch = None;
    let report = repeat(console, &Order::Group(id), |report: &Option<GroupReport>| {
        report.as_ref().is_none_or(|group| {
            let wanted = *first_epoch.get_or_insert(group.epoch);
            group.tree.as_ref().is_some_and(|tree| tree.epoch >= wanted)
        })
    })?;
    let report = report.ok_or_else(|| usage(format!("there is no group {id}")))?;
    let GroupReport { shard, epoch, records, departing, tree } = &report;
    let mut text = format!("Group {id}, in shard {shard}: epoch {epoch}, {records} records.\n");
    text += &match tree {
        Some(TreeReport { epoch, members, depth, mean_path_cost }) => format!(
            "At epoch {epoch} it had {members} members, and a commit cost {mean_path_cost:.1} \
             encryptions on average; a full tree would cost {depth}."
        ),
        None => "Its tree could not be loaded from history.".into(),
    };
    if *departing > 0 {
        text += &format!("\nIt takes no messages until a member commits {departing} departures.");
    }
    console.say(json!(report), text)
}

pub(super) fn device(console: &Console, id: DeviceId) -> Result<()> {
    describe(console, &console.order(&console.ready_node()?, &Order::Device(id))?)
}

pub(super) fn person(console: &Console, person: String) -> Result<()> {
    let nobody = usage(format!("{person} has no device"));
    let devices: Vec<DeviceReport> =
        console.order(&console.ready_node()?, &Order::Person(person))?;
    ensure!(!devices.is_empty(), nobody);
    devices.iter().try_for_each(|device| describe(console, device))
}

pub(super) fn revoke(console: &Console, id: DeviceId) -> Result<()> {
    let authority = load_authority(&console.directory.path, &console.directory.federation)?;
    let order = Order::Revoke(authority.revoke(id));
    let report = repeat(console, &order, |report: &DeviceReport| report.revoked)?;
    ensure!(report.revoked, "the revocation is not saved yet; repeat this command");
    describe(console, &report)
}

fn describe(console: &Console, report: &DeviceReport) -> Result<()> {
    let DeviceReport { device, person, revoked, groups } = report;
    let groups: Vec<_> = groups.iter().map(GroupId::to_string).collect();
    let owner = person.as_ref().map_or("never enrolled".into(), |it| format!("of {it:?}"));
    let mut text = format!("Device {device}, {owner}{}", if *revoked { ": REVOKED" } else { "" });
    text.extend(groups.iter().map(|group| format!("\n  in group {group}")));
    let device = device.to_string();
    console.say(
        json!({ "device": device, "person": person, "revoked": revoked, "groups": groups }),
        text,
    )
}

/// Repeats an order until its answer will do, or patience runs out. Returns the last answer.
fn repeat<T: DeserializeOwned>(
    console: &Console,
    order: &Order,
    mut will_do: impl FnMut(&T) -> bool,
) -> Result<T> {
    let (node, began) = (console.ready_node()?, Instant::now());
    loop {
        let answer = console.order(&node, order)?;
        if will_do(&answer) || began.elapsed() > PATIENCE {
            return Ok(answer);
        }
        sleep(PAUSE);
    }
}
