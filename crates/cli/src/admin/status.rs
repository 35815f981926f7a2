//! `hawser admin status` and `hawser admin wait`.

mod edge_table;

use std::fmt::Write;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail, ensure};
use hawser_relay::admin::{NodeStatus, Order, Readability, Status};
use serde_json::{Map, Value, json};

use super::console::{Console, Survey, joiners};
use super::nodes::describe_delay;
use super::{call_off, rollback, warnings};
use crate::exit::Stop;

const HEADINGS: [&str; 10] = [
    "NODE",
    "ID",
    "REGION",
    "STANDING",
    "LEADS",
    "LAG",
    "DEVICES",
    "CERTIFICATE",
    "VERSION",
    "STATE",
];

/// How long to wait for a verdict on history that is newer than the question, and between looks.
const TIMEOUT: Duration = Duration::from_secs(6);
const PAUSE: Duration = Duration::from_millis(100);
/// How long writes must stay stopped to be reported so. An election is no outage, and nodes that
/// have just started must not be offered for declaring dead.
const SETTLING: Duration = Duration::from_secs(3);

pub(super) fn show(console: &mut Console) -> Result<()> {
    let (began, mut looked) = (Instant::now(), look(console)?);
    let is_alarming = |(survey, view): &(Survey, Status)| {
        view.writes_stopped().is_some() || survey.finds_history_unreadable()
    };
    while is_alarming(&looked) && began.elapsed() < SETTLING {
        thread::sleep(PAUSE);
        looked = look(console)?;
    }
    let (survey, view) = &looked;
    for warning in warnings::all(console, survey, view) {
        eprintln!("Warning: {warning}");
    }
    let unreadable = survey.finds_history_unreadable() || view.is_history_unreadable();
    let members = view.nodes.iter().filter(|node| node.standing.is_member() || node.votes > 0);
    // A joining node speaks only for itself, as its logs may be far behind.
    let joining = console.ask(joiners(&console.directory.federation, view));
    let own = |node: &NodeStatus| survey.of(&node.name).or(joining.of(&node.name));
    let rows = members.map(|node| row(node, view, own(node)));
    let rows: Vec<_> = [HEADINGS.map(String::from)].into_iter().chain(rows).collect();
    let (edges, edge_table) = edge_table::describe(console, survey);
    let text = format!(
        "{}, as {} sees it\n\n{}\n{edge_table}{}",
        view.federation,
        view.name,
        table(&rows),
        verdict(survey, view, unreadable)
    );

    let answers = survey.0.iter().chain(&joining.0);
    let answers = answers.map(|(node, status)| (node.name.clone(), json!(status.as_ref().ok())));
    let (nodes, stopped) = (Value::Object(Map::from_iter(answers)), view.writes_stopped());
    let json = json!({
        "view": view, "nodes": nodes, "writes_stopped": stopped, "history_unreadable": unreadable,
        "edges": edges,
    });
    console.say(json, text)?;
    stopped.map_or(Ok(()), |why| Err(Stop::WritesStopped(why)))?;
    ensure!(!unreadable, "some acknowledged history cannot be read");
    check_one_list(console, survey)?;
    check_not_rolled_back(survey)?;
    rollback::check_version(console, survey)?;
    call_off::check_none_aborted(view)
}

/// For scripts: waits for every node at once, and for history to be safe under the present list.
pub(super) fn wait(console: &mut Console) -> Result<()> {
    let mut said = String::new();
    loop {
        let lacking = match look(console) {
            Ok((survey, view)) => {
                check_one_list(console, &survey)?;
                check_not_rolled_back(&survey)?;
                lack(&survey, &view)
            }
            Err(error) => Some(format!("{error:#}")),
        };
        let Some(lacking) = lacking else { break };
        if lacking != said {
            eprintln!("Waiting: {lacking}.");
            said = lacking;
        }
        console.pause()?;
    }
    super::node_count::correct(console, false)?;
    console.say(json!({ "whole": true }), "Every node votes, and history outlasts any minority.")
}

/// A new list reaches every node that takes devices within moments. One that keeps another list
/// for longer than a cut-off node stays ready belongs to a second cluster.
fn check_one_list(console: &Console, survey: &Survey) -> Result<()> {
    let Some([older, newer]) = survey.disagreement() else { return Ok(()) };
    let began = Instant::now();
    while began.elapsed() < TIMEOUT {
        thread::sleep(PAUSE);
        let later = console.survey(&[]);
        if later.disagreement().is_none_or(|[it, _]| it.list_version != older.list_version) {
            return Ok(());
        }
    }
    bail!(
        "{} and {} both take devices, but disagree on the list of nodes (versions {} and {}), so there \
         are two clusters. Stop the nodes that were put back from a backup, empty their `data_dir`, \
         and start them with the present federation.toml",
        older.name,
        newer.name,
        older.list_version,
        newer.list_version
    )
}

/// No wait mends a rollback, so it is an error until the operator has acknowledged it.
fn check_not_rolled_back(survey: &Survey) -> Result<()> {
    match rollback::reported(survey) {
        Some(rollback) => bail!(rollback::describe(rollback)),
        None => Ok(()),
    }
}

/// What keeps the cluster from being whole, if anything.
fn lack(survey: &Survey, view: &Status) -> Option<String> {
    // A peer's word may be of a process that has just ended, so the node's own counts too.
    let is_behind = |name: &str| {
        let mut views = survey.of(name).into_iter().chain([view]);
        views.any(|view| !view.node(name).is_some_and(|node| node.current))
            || survey.of(name).is_some_and(|own| !own.archive.holds_share)
    };
    let absent = view.nodes.iter().filter(|node| node.standing.is_member());
    let absent = absent.filter(|node| is_behind(&node.name) || node.votes < view.shards.len());
    let absent: Vec<_> = absent.map(|node| node.name.as_str()).collect();
    let impaired = view.impairments().into_iter().filter(|(node, it)| node.live && it.is_lasting());
    let impaired = Vec::from_iter(impaired.map(|(node, it)| format!("{} {it}", node.name)));
    match view.history() {
        _ if survey.finds_history_unreadable() => Some("some history cannot be read".into()),
        _ if view.list_expired => view.waiting_for.clone(),
        _ if view.completion_delay_s > 0 => Some(describe_delay(view.completion_delay_s)),
        _ if !impaired.is_empty() => Some(impaired.join("; ")),
        _ if !absent.is_empty() => Some(format!("not caught up: {}", absent.join(", "))),
        Some(health) if health.settled => None,
        _ if view.archive.short_of_space => {
            Some("the disks are too small for history to outlast any minority".into())
        }
        _ => Some("history does not yet outlast any minority".into()),
    }
}

/// Every node's answer, and the best of their views.
fn look(console: &mut Console) -> Result<(Survey, Status)> {
    let asked = Instant::now();
    let mut survey = console.reconcile(&[])?;
    // If `resume --not-members` was a mistake, these are running as a second cluster.
    let unknown = super::reconcile::unknown(&console.directory.federation, survey.best()?.1);
    let rest = console.ask(unknown.filter(|it| !it.listed && survey.of(&it.name).is_none()));
    survey.add_ready(rest);
    let (node, view) = survey.best()?;
    let view = confirm(view.clone(), asked, || console.order(node, &Order::Status).ok());
    Ok((survey, view))
}

/// An operator empties a disk on hearing that history is safe. So a view says so only on the word
/// of nodes that spoke after the question was asked.
fn confirm(mut view: Status, asked: Instant, look: impl Fn() -> Option<Status>) -> Status {
    let (until, mut waited) = (Instant::now() + TIMEOUT, Duration::ZERO);
    while view.history().is_some_and(|it| it.settled) && view.history_age() > Some(waited) {
        thread::sleep(PAUSE);
        waited = asked.elapsed();
        match look().filter(|_| Instant::now() < until) {
            Some(newer) => view = newer,
            None => {
                view.shards.iter_mut().for_each(|it| (it.history, it.history_age_ms) = (None, None))
            }
        }
    }
    view
}

fn row(node: &NodeStatus, view: &Status, own: Option<&Status>) -> [String; 10] {
    let figure = |of: &dyn Fn(&Status) -> String| own.map_or("-".into(), of);
    let state = match (own, node.live) {
        (Some(own), _) => own.waiting_for.as_deref().unwrap_or("ready"),
        (None, true) if node.condition.certificate_expired => {
            "its certificate has expired: renew it"
        }
        (None, true) => "up, but does not answer here",
        (None, false) => "DOWN",
    };
    [
        node.name.clone(),
        node.id.to_string(),
        node.region.clone(),
        format!("{:?}", node.standing).to_lowercase(),
        view.shards.iter().filter(|it| it.leader.as_ref() == Some(&node.name)).count().to_string(),
        figure(&|own| own.shards.iter().map(|shard| shard.lag).sum::<u64>().to_string()),
        figure(&|own| own.connections.to_string()),
        figure(&|own| days_left(own.certificate_expires_s)),
        figure(&super::upgrade::release),
        state.into(),
    ]
}

pub(super) fn days_left(expires_s: u64) -> String {
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    format!("{} days", expires_s.saturating_sub(now_s) / 86_400)
}

pub(super) fn table<const COLUMNS: usize>(rows: &[[String; COLUMNS]]) -> String {
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let line = |row: &[String; COLUMNS]| {
        let cells = row.iter().enumerate().map(|(at, cell)| format!("{cell:0$}  ", width(at)));
        cells.collect::<String>().trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}

fn verdict(survey: &Survey, view: &Status, unreadable: bool) -> String {
    let region_of = |name: &String| view.node(name).map(|node| &node.region);
    let (shards, leaders) =
        (view.shards.len(), view.shards.iter().filter(|it| it.leader.is_some()));
    let at_home =
        leaders.clone().filter(|it| it.leader.as_ref().and_then(region_of) == Some(&it.home));
    let mut text = format!(
        "Shards   {} of {shards} have a leader, {} in their home region.\n",
        leaders.count(),
        at_home.count()
    );
    text += &match (view.writes_stopped(), view.spare_for_writes()) {
        (Some(why), _) => format!("Writes   STOPPED: {why}.\n"),
        (None, 0) => "Writes   will stop if one more node is lost.\n".into(),
        (None, spare) => format!("Writes   go on if {spare} more of the nodes are lost.\n"),
    };
    text += &super::upgrade::describe(survey, view);
    text += &super::disks::describe(view);
    text += &format!("Messages are kept for {}.\n", super::retention::describe(view));
    text += &match view.history() {
        _ if unreadable => {
            "History  CANNOT all be read: the nodes that are up hold too little of it. \
                            Start any that are down, or put old disks back. Otherwise it is LOST."
                .into()
        }
        None => "History  is being surveyed.".into(),
        Some(health) if health.readability != Readability::Readable => {
            "History  is not known to be readable, and does NOT yet outlast any minority.".into()
        }
        Some(health) => format!(
            "History  stays readable if {} more are lost, and {}.",
            health.spare_nodes,
            match (health.settled, view.archive.short_of_space) {
                (true, _) => "outlasts any minority",
                (false, false) => "does NOT yet outlast any minority",
                (false, true) => "the disks are TOO SMALL for it to outlast any minority",
            }
        ),
    };
    if let (Some(why), [_, ..]) = (&view.waiting_for, &view.awaited[..]) {
        let names = view.awaited.join(" ");
        _ = write!(
            text,
            "\n\nA cold start is held up: {why}.\nStart any that are down. Only if they are gone for good:\n  hawser admin declare-dead {names}"
        );
        let unknown = Vec::from_iter(super::reconcile::awaited_non_members(view).cloned());
        if !unknown.is_empty() {
            _ = write!(
                text,
                "\nOr, if a restore has lost their addition:\n  hawser admin resume --not-members {}",
                unknown.join(" ")
            );
        }
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    fn view(settled: bool, age_ms: u64) -> Status {
        let shard = json!({
            "shard": 0, "home": "", "term": 1, "voter": true, "first_index": 1, "applied": 1, "lag": 0,
            "history": { "spare_nodes": 1, "settled": settled, "allows_change": settled, "readability": "readable" },
            "history_age_ms": age_ms,
        });
        let status = json!({
            "name": "", "uid": "0000000000000000", "federation": "", "version": "", "time_ms": 0, "ready": true, "awaited": [],
            "spare_nodes": 1, "connections": 0, "certificate_expires_s": 0, "nodes_per_leader": 1,
            "nodes": [], "shards": [shard],
        });
        serde_json::from_value(status).unwrap()
    }

    #[test]
    fn history_is_called_safe_only_on_a_verdict_newer_than_the_question() {
        let settled = |later: Option<Status>| {
            let confirmed = confirm(view(true, 1), Instant::now(), || later.clone());
            confirmed.history().map(|health| health.settled)
        };
        assert_eq!(settled(Some(view(true, 50))), Some(true));
        assert_eq!(settled(Some(view(false, 50))), Some(false));
        assert_eq!(settled(None), None);
    }
}
