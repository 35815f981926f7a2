//! `hawser admin group`.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use hawser_protocol::GroupId;
use hawser_relay::admin::{GroupReport, Order, TreeReport};
use hawser_relay::federation::Member;
use serde::de::DeserializeOwned;
use serde_json::json;

use super::console::Console;
use super::halts;
use crate::exit::usage;

const TIMEOUT: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(200);

pub(super) fn group(console: &Console, id: GroupId) -> Result<()> {
    // A cached tree may be an old one, so wait for the epoch that the first answer named.
    let mut first_epoch = None;
    let report = repeat(
        console,
        &halts::leader_of(console, id)?,
        &Order::Group(id),
        |report: &Option<GroupReport>| {
            report.as_ref().is_none_or(|group| {
                let wanted = *first_epoch.get_or_insert(group.epoch);
                group.tree.as_ref().is_some_and(|tree| tree.epoch >= wanted)
            })
        },
    )?;
    let report = report.ok_or_else(|| usage(format!("there is no group {id}")))?;
    let GroupReport { shard, epoch, records, tree, .. } = &report;
    let mut text = format!("Group {id}, in shard {shard}: epoch {epoch}, {records} records.\n");
    text += &match tree {
        Some(TreeReport { epoch, members, depth, mean_path_cost }) => format!(
            "At epoch {epoch} it had {members} members, and a commit cost {mean_path_cost:.1} \
             encryptions on average; a full tree would cost {depth}."
        ),
        None => "Its tree could not be loaded from history.".into(),
    };
    text += &halts::describe_group(&report);
    console.say(json!(report), text)
}

/// Repeats an order until its answer will do, or the time runs out. Returns the last answer.
fn repeat<T: DeserializeOwned>(
    console: &Console,
    node: &Member,
    order: &Order,
    mut will_do: impl FnMut(&T) -> bool,
) -> Result<T> {
    let began = Instant::now();
    loop {
        let answer = console.order(node, order)?;
        if will_do(&answer) || began.elapsed() > TIMEOUT {
            return Ok(answer);
        }
        console.check_deadline()?;
        sleep(PAUSE);
    }
}
