//! `hawser admin add`, `drain`, `remove`, `replace` and `declare-dead`.
//!
//! Each names a goal for some nodes, checks that the cluster could work once it is reached, and
//! gives one order, which holds only if no other has touched those nodes since the list was read.
//! The nodes do the rest by themselves.

use anyhow::{Context, Result, bail, ensure};
use hawser_relay::admin::{ArchiveStatus, NodeState, NodeStatus, Order, OrderError, Status};
use hawser_relay::federation::Member;
use indicatif::DecimalBytes;
use serde_json::json;

use super::console::{Console, Survey, member};
use super::disks::remedy_for_absence;
use super::forecast::Estimate;
use super::reconcile::COPY_THE_LIST;
use super::{holdings, node_count, returning};
use crate::exit::{Stop, usage};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    Active,
    /// No longer leaving, whether it runs or not.
    Kept,
    Drained,
    Removed,
    Dead {
        accept_loss: bool,
    },
}

#[derive(Clone, Copy, Default, clap::Args)]
pub(super) struct Mode {
    /// Say what the change would take, and make none
    // This gives a forecast at no risk. It is off because the command is there to make the change.
    // Give it before a change that may move much history.
    #[arg(long)]
    dry_run: bool,
    /// Let the cluster grow, or be replaced, at once and not after a day. No earlier image of a node may then be started
    // This saves a day when a cluster outgrows its cap, or most of it is new. It is off because images
    // of the old nodes could then resume as a second cluster. Give it if there are no such images. See
    // journal/decisions/a-power-cut-ends-by-itself.md.
    #[arg(long)]
    skip_wait: bool,
}

pub(super) fn replace(console: Console, pairs: Vec<String>, mode: Mode) -> Result<()> {
    if pairs.len() % 2 == 1 {
        return Err(usage("name a new node after each old one"));
    }
    // The additions go first, so that the list is never shorter than it was.
    let old = pairs.iter().step_by(2).map(|name| (name.clone(), Goal::Removed));
    let new = pairs.iter().skip(1).step_by(2).map(|name| (name.clone(), Goal::Active));
    change(console, new.chain(old).collect(), mode)
}

/// How much history would not outlast the loss of a minority.
fn exposed_bytes(archive: &ArchiveStatus) -> Result<u64> {
    archive.exposed_bytes.context(
        "the relays run an earlier release, which does not say when history is safe; \
         remove nodes with that release's program",
    )
}

pub(super) fn change(mut console: Console, goals: Vec<(String, Goal)>, mode: Mode) -> Result<()> {
    let names: Vec<_> = goals.iter().map(|(name, _)| name.clone()).collect();
    let before = console.directory.federation.clone();
    let survey = console.checked_survey(&names)?;
    console.skip_silent(&survey);
    let (asked, view) = survey.best()?;
    // A `move` saves a new node's addresses before it is recorded. So they are either read here, or
    // recorded after this version, which makes the order void.
    let since = view.list_version;
    console.directory.reload()?;
    let find = |(name, goal): (String, Goal)| {
        let leaves =
            view.node(&name).is_some_and(|it| it.standing == NodeState::Leaving && !it.live);
        let goal = if goal == Goal::Active && leaves { Goal::Kept } else { goal };
        Ok((member(&console.directory.federation, &name)?.clone(), goal))
    };
    let goals = goals.into_iter().map(find).collect::<Result<Vec<_>>>()?;
    check(&survey, &goals)?;
    for (node, _) in goals.iter().filter(|(_, goal)| *goal == Goal::Active) {
        super::upgrade::check_can_join(&survey, view, &node.name)?;
        returning::check_can_link(&console, &survey, node)?;
    }
    check_drain(&survey, &goals)?;
    let is_listed = |name| view.node(name).is_some_and(|it| it.standing.is_member());
    let mut dying = goals.iter().filter(|(_, goal)| *goal == Goal::Dead { accept_loss: false });
    if dying.any(|(node, _)| is_listed(&node.name)) {
        holdings::check_readable_without(&console, &names)?;
    }
    let estimate = estimate(&survey, &goals)?;
    let orders = orders(view, &goals, mode);
    let delay_s = match goals.iter().any(|(node, goal)| goal.begins_change(node, view)) {
        true => rehearse(&console, asked, &orders)?,
        false => 0,
    };
    let delay = (delay_s > 0).then(|| format!("Note that {}.", describe_delay(delay_s)));
    if mode.dry_run {
        let (mut json, text) = estimate.map(|it| (it.json(), it.text())).unzip();
        json.iter_mut().for_each(|it| it["completion_delay_s"] = json!(delay_s));
        let text = text.unwrap_or_else(|| "Nothing can be forecast.".into());
        return console
            .say(json.into(), Vec::from_iter([text].into_iter().chain(delay)).join("\n"));
    }
    ensure!(delay_s < u64::MAX, "nothing was ordered: {}", describe_delay(delay_s));
    estimate.inspect(|it| eprintln!("{}", it.text()));
    // Nodes that are down may lose their votes before history has been recoded without them.
    let removes_votes = goals.iter().any(|(node, goal)| {
        *goal == Goal::Removed
            && view.node(&node.name).is_some_and(|it| it.standing != NodeState::Joining)
    });
    if removes_votes {
        exposed_bytes(&view.archive)?;
    }

    let is_death = goals.iter().any(|(_, goal)| matches!(goal, Goal::Dead { .. }));
    let mut said = String::new();
    loop {
        let survey = console.checked_survey(&names)?;
        console.skip_silent(&survey);
        let progress = match survey.best() {
            Ok((asked, view)) => {
                let is_recorded = give(&console, asked, since, orders.clone())
                    .with_context(|| names.join(", "))?;
                let waits = goals.iter().any(|it| matches!(it.1, Goal::Active | Goal::Removed));
                let is_endless = is_recorded && waits && view.completion_delay_s == u64::MAX;
                ensure!(
                    !is_endless || mode.skip_wait,
                    "{}. The order stands until then, or until `hawser admin call-off`",
                    describe_delay(view.completion_delay_s)
                );
                let is_reached = goals.iter().all(|(node, goal)| goal.is_reached(node, &survey));
                // No list records the death of a node that it has never had.
                let is_recorded = is_recorded || is_death && is_reached;
                match if removes_votes { exposed_bytes(&view.archive)? } else { 0 } {
                    _ if !is_recorded || !is_reached => obstacle(view, is_recorded),
                    bytes @ 1.. => format!(
                        "the votes have changed, and {} of history is still to be recoded or repaired",
                        DecimalBytes(roughly(bytes))
                    ),
                    _ => break,
                }
            }
            Err(error) => format!("{error:#}"),
        };
        if progress != said {
            eprintln!("Waiting: {progress}.");
            said = progress;
        }
        console.pause()?;
    }

    for (node, goal) in &goals {
        console.set_listed(&node.name, goal.stays());
        let outcome = goal.outcome();
        console.say(
            json!({ "node": node.name, "outcome": outcome }),
            format!("{} {outcome}.", node.name),
        )?;
    }
    if console.directory.federation != before {
        eprintln!("{COPY_THE_LIST}");
    }
    if is_death {
        node_count::correct(&console, false)?;
    }
    Ok(())
}

fn orders(view: &Status, goals: &[(Member, Goal)], mode: Mode) -> Vec<Order> {
    let mut orders = Vec::from_iter(goals.iter().map(|(node, goal)| goal.order(node)));
    if mode.skip_wait {
        let members = view.nodes.iter().filter(|it| it.standing.is_member()).map(|it| &it.entry);
        let is_dying = |(node, goal): &(Member, Goal), member: &Member| {
            node.uid == member.uid && matches!(goal, Goal::Dead { .. })
        };
        let members = members.filter(|member| !goals.iter().any(|it| is_dying(it, member)));
        let added = goals.iter().filter(|(_, goal)| *goal == Goal::Active).map(|(node, _)| node);
        orders.extend(members.chain(added).map(|node| Order::SkipWait(node.clone())));
    }
    orders
}

/// How many seconds the change would wait for images of the old nodes to expire.
fn rehearse(console: &Console, asked: &Member, orders: &[Order]) -> Result<u64> {
    match console.order(asked, &Order::Rehearse(orders.into())) {
        // Release 0.2.0 has no such order. Any other reason will refuse the change itself.
        Err(OrderError::Refused(_)) => Ok(0),
        answer => answer.map_err(|error| anyhow::Error::from(Stop::Offline).context(error)),
    }
}

/// Drained nodes stay ready while no active node takes devices, so a drain would then never be done.
fn check_drain(survey: &Survey, goals: &[(Member, Goal)]) -> Result<()> {
    let (_, view) = survey.best()?;
    let takes_over = |node: &NodeStatus| {
        node.standing == NodeState::Active
            && goals.iter().all(|(named, _)| named.name != node.name)
            && survey.of(&node.name).map_or(node.serving, |it| it.ready)
    };
    ensure!(
        goals.iter().all(|(_, goal)| *goal != Goal::Drained) || view.nodes.iter().any(takes_over),
        "no node would be left to take devices, other than drained or leaving ones"
    );
    Ok(())
}

/// What the change will take. It is refused only if it would begin to add or remove a vote, so that
/// a change can always be repeated or called off, and the dead can always be declared.
fn estimate(survey: &Survey, goals: &[(Member, Goal)]) -> Result<Option<Estimate>> {
    let (_, view) = survey.best()?;
    if !view.ready || goals.iter().any(|(_, goal)| matches!(goal, Goal::Drained | Goal::Kept)) {
        return Ok(None);
    }
    let nodes = |stay| goals.iter().filter(move |(_, goal)| goal.stays() == stay).map(|it| &it.0);
    let estimate =
        Estimate::new(survey, &Vec::from_iter(nodes(true)), &Vec::from_iter(nodes(false)));
    let begins = |(node, goal): &(Member, Goal)| goal.begins_change(node, view);
    if goals.iter().any(begins) { estimate.map(Some) } else { Ok(estimate.ok()) }
}

/// Rounds up to two digits, so that progress is reported only now and then.
fn roughly(bytes: u64) -> u64 {
    bytes.next_multiple_of(10u64.pow(bytes.max(10).ilog10() - 1))
}

/// Gives orders that were decided on this version of the list, and says whether they are on record.
/// Fails if a later version has overruled them.
pub(super) fn give(
    console: &Console,
    asked: &Member,
    since: u64,
    orders: Vec<Order>,
) -> Result<bool> {
    match console.order(asked, &Order::Since(since, orders)) {
        Err(OrderError::Refused(why)) => bail!(why),
        answer => Ok(answer.unwrap_or(false)),
    }
}

pub(super) fn describe_delay(seconds: u64) -> String {
    let how_long = match seconds {
        u64::MAX => "no wait rules that out, so the change waits for your word".into(),
        _ => format!("the change takes up to {} h more, until they expire", seconds.div_ceil(3600)),
    };
    format!(
        "images of the old nodes could start as a second cluster, and {how_long}. If none will \
         ever be started, order it again with --skip-wait"
    )
}

/// What a change is waiting for.
fn obstacle(view: &Status, is_recorded: bool) -> String {
    let absent = view.nodes.iter().find(|it| it.standing == NodeState::Joining && !it.live);
    let safe =
        view.shards.iter().filter(|it| it.history.is_some_and(|it| it.allows_change)).count();
    match (absent, view.nodes.iter().find(|it| it.standing.is_changing())) {
        _ if !view.awaited.is_empty() => format!("a cold start needs {}", view.awaited.join(", ")),
        _ if view.list_expired => "a cold start needs `hawser admin resume`".into(),
        _ if !is_recorded => "the cluster has yet to record the change".into(),
        (Some(node), _) => format!("{} is not in touch with {}", node.name, view.name),
        _ if view.completion_delay_s > 0 => describe_delay(view.completion_delay_s),
        (_, Some(_)) if view.spare_after(&[], &[]) < 0 => {
            "too few nodes of the next list are up and have room. Mend those, or run \
             `hawser admin call-off`"
                .into()
        }
        (_, Some(_)) => {
            let remedy = remedy_for_absence(view).map(|it| format!(", and nodes are down. {it}"));
            let (shards, remedy) = (view.shards.len(), remedy.unwrap_or_default());
            format!("history is safe in {safe} of {shards} shards{remedy}")
        }
        _ => "votes and leadership are moving".into(),
    }
}

/// Refuses what would stop the cluster, or could lose what it has acknowledged.
fn check(survey: &Survey, goals: &[(Member, Goal)]) -> Result<()> {
    let (_, view) = survey.best()?;
    let goal_of = |name: &str| goals.iter().find(|(node, _)| node.name == name).map(|it| it.1);
    let members: Vec<_> = view.nodes.iter().filter(|node| node.standing.is_member()).collect();
    for (node @ Member { name, admin_address, .. }, goal) in goals {
        ensure!(goal_of(name) == Some(*goal), "{name} cannot replace itself");
        let running = survey.of(name).is_some() || view.node(name).is_some_and(|node| node.live);
        match goal {
            Goal::Active => {
                let mut answered = survey.0.iter().filter(|(_, status)| status.is_ok());
                ensure!(
                    answered.any(|(it, _)| it.name == *name && it.admin_address == *admin_address),
                    "start {name} first: nothing answers at {admin_address}"
                );
                // Adding a removed node sets its addresses, which must not undo a `move`.
                let removed = view.node(name).filter(|it| it.standing == NodeState::Removed);
                if let Some(listed) = removed.filter(|it| it.entry.address != node.address) {
                    bail!(
                        "{name} runs at {}, but is listed at {}: start it there, or `move` it first",
                        node.address,
                        listed.entry.address
                    );
                }
            }
            Goal::Dead { accept_loss } => {
                ensure!(
                    !running,
                    "{name} is running; remove it instead, or stop it for good first"
                );
                let voters = members.iter().filter(|node| node.standing != NodeState::Joining);
                let is_dying = |node: &NodeStatus| {
                    goal_of(&node.name).is_some() || survey.is_declared_dead(&node.name)
                };
                let dying = voters.clone().filter(|node| is_dying(node)).count();
                // A cold start cannot have recorded earlier deaths, so all whom it lacks count.
                // One that has just answered us is not gone, whatever its peers have yet heard.
                let is_absent = |node: &NodeStatus| {
                    survey.of(&node.name).is_none()
                        && (!node.live || view.awaited.contains(&node.name))
                };
                let gone = voters.clone().filter(|node| is_dying(node) || is_absent(node));
                let lost = if view.spare_nodes < 0 { gone.count() } else { dying };
                ensure!(
                    *accept_loss || 2 * lost < voters.count(),
                    "half of the nodes or more are gone, so acknowledged messages may be too; \
                     bring some back, or give --accept-loss"
                );
            }
            Goal::Kept | Goal::Drained | Goal::Removed => {}
        }
    }
    // A node's own word is newer than what its peers have heard.
    let is_ready = |node: &NodeStatus| survey.of(&node.name).map_or(node.serving, |it| it.ready);
    let begins_to_leave = |node: &&NodeStatus| {
        goal_of(&node.name) == Some(Goal::Removed)
            && matches!(node.standing, NodeState::Active | NodeState::Draining)
    };
    if goals.iter().all(|(_, goal)| matches!(goal, Goal::Drained | Goal::Removed)) {
        let staying = members.iter().filter(|node| goal_of(&node.name).is_none_or(Goal::stays));
        let live = staying.clone().filter(|node| node.live).count();
        ensure!(2 * live > staying.count(), "a majority of the nodes that stay must be up");
        let serves = |node: &&NodeStatus| is_ready(node) && goal_of(&node.name).is_none();
        ensure!(members.iter().any(serves), "no node would be left to take devices");
    } else if members.iter().any(begins_to_leave) {
        // Neither the old nodes nor the new take devices until history has been rebuilt.
        // A replacement may be ordered in an outage, when no node is ready.
        let is_outage = !members.iter().any(|node| is_ready(node));
        let serves = |node: &&NodeStatus| {
            let is_up = node.live || survey.of(&node.name).is_some();
            match (node.standing, goal_of(&node.name)) {
                (_, Some(Goal::Removed)) | (NodeState::Joining, _) => false,
                (NodeState::Active, _) => is_ready(node) || is_outage && is_up,
                // Named as a new node, it comes back from draining or leaving at once. Otherwise
                // it is ready only while no active node is, and then it stays so.
                (_, goal) => goal.is_some() && is_up || is_ready(node),
            }
        };
        ensure!(
            members.iter().any(serves),
            "no node would be left to take devices until the new ones have joined; \
             replace fewer at a time, or `add` the new ones first and then `remove` the old"
        );
    }
    Ok(())
}

impl Goal {
    fn order(self, node: &Member) -> Order {
        match self {
            Self::Active | Self::Kept => Order::Add(node.clone()),
            Self::Drained => Order::Drain(node.uid),
            Self::Removed => Order::Remove(node.uid),
            Self::Dead { .. } => Order::DeclareDead(node.uid),
        }
    }

    /// Whether it would begin to add or remove a vote.
    fn begins_change(self, node: &Member, view: &Status) -> bool {
        let standing = view.node(&node.name).map(|it| it.standing);
        match self {
            Self::Active => !standing.is_some_and(NodeState::is_member),
            Self::Removed => matches!(standing, Some(NodeState::Active | NodeState::Draining)),
            _ => false,
        }
    }

    fn stays(self) -> bool {
        matches!(self, Self::Active | Self::Kept | Self::Drained)
    }

    fn is_under_way(self, node: Option<&NodeStatus>) -> bool {
        use NodeState::{Active, Dead, Draining, Joining, Leaving, Removed};
        matches!(
            (self, node.map(|node| node.standing)),
            (Self::Active, Some(Active | Joining))
                | (Self::Kept, Some(Active))
                | (Self::Drained, Some(Draining | Leaving))
                | (Self::Removed, Some(Leaving | Removed | Dead))
                | (Self::Dead { .. }, Some(Dead))
        )
    }

    /// Whether every node that is ready, and there must be one, shows that it is.
    fn is_reached(self, node: &Member, survey: &Survey) -> bool {
        let shows = |view: &Status| {
            let Some(seen) = view.node(&node.name).filter(|it| self.is_under_way(Some(it))) else {
                return matches!(self, Self::Dead { .. }) && view.node(&node.name).is_none();
            };
            let leads = view.shards.iter().any(|it| it.leader.as_ref() == Some(&node.name));
            match self {
                Self::Active => {
                    seen.serving
                        && seen.votes == view.shards.len()
                        && survey.of(&node.name).is_none_or(|own| own.archive.holds_share)
                }
                Self::Kept => true,
                Self::Drained => !seen.serving && !leads,
                Self::Removed | Self::Dead { .. } => !seen.standing.is_member() && seen.votes == 0,
            }
        };
        let views = survey.0.iter().filter_map(|(_, status)| status.as_ref().ok());
        let mut ready = views.filter(|view| view.ready).peekable();
        ready.peek().is_some() && ready.all(shows)
    }

    fn outcome(self) -> &'static str {
        match self {
            Self::Active => "votes and takes devices",
            Self::Kept => "is no longer leaving",
            Self::Drained => "is drained",
            Self::Removed => "is removed, and may be switched off",
            Self::Dead { .. } => "is dead, and must never be started again",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug SB1.
    #[test]
    fn a_relay_that_does_not_say_what_is_exposed_is_not_taken_to_say_nothing_is() {
        let archive = ArchiveStatus { exposed_bytes: Some(7), ..ArchiveStatus::default() };
        assert_eq!(exposed_bytes(&archive).unwrap(), 7);
        let mut earlier = serde_json::to_value(archive).unwrap();
        earlier.as_object_mut().unwrap().remove("exposed_bytes");
        assert!(exposed_bytes(&serde_json::from_value(earlier).unwrap()).is_err());
    }
}
