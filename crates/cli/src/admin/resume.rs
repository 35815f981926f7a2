//! `hawser admin resume`.

use std::ops::Range;

use anyhow::{Result, bail, ensure};
use hawser_relay::admin::{Decree, NodeState, Order, Phase, Status};
use hawser_relay::federation::{Federation, Member, load_authority};
use jiff::civil::Date;
use jiff::tz::Offset;
use jiff::{SignedDuration, Timestamp};
use serde_json::json;

use super::accounts::Accounts;
use super::console::{Console, Survey, member};
use super::reconcile::{self, COPY_THE_LIST, awaited_non_members};
use super::time;

const REMEDY: &str = "stop the nodes that were restored, empty their `data_dir`, and start them with \
                      the present federation.toml";
const WERE_THEY_RESTORED: &str = "if the disks were restored from backups, give --cancel-invitations, \
    or devices that have since been revoked can enrol again. If they were not, give --keep-invitations";
/// A list's date is renewed a hundred times in its term, so it may be a few of those steps early.
const DATING_STEPS: u64 = 25;

#[derive(clap::Args)]
pub(super) struct Args {
    /// Cancel every open invitation, link and recovery code. A restore from backups reopens those that were used since
    // This keeps a revoked device from enrolling again. It is off because after a mere power cut
    // it would only void honest invitations. Give it after a restore. See
    // journal/decisions/old-lists-expire.md.
    #[arg(long)]
    cancel_invitations: bool,
    /// Keep the open invitations, as the disks were not restored from backups
    // This spares honest invitations. It is off because after a restore it would let a revoked device
    // enrol again. Give it after a mere power cut. See journal/bugs/n161-a-forgotten-device-enrolled-again.md.
    #[arg(long, conflicts_with = "cancel_invitations")]
    keep_invitations: bool,
    /// The day on which the cluster last ran, in UTC, such as 2027-01-31. Older disks are refused
    // This tells old images from disks that have been off for as long. It has no default because only
    // the operator knows. Give it when asked. See journal/bugs/k4-admin-resume-from-an-old-copy-of.md.
    #[arg(long, value_name = "DATE")]
    last_ran: Option<Date>,
    /// Nodes of this folder that you know were never added, or have been removed
    // This lets a folder that is out of date, or has spare nodes, resume the cluster. It is off
    // because those nodes may be running as the true cluster. Give it if you know that they are not.
    // See journal/bugs/n210-resume-made-a-second-cluster.md.
    #[arg(long, value_name = "NAME", num_args = 1..)]
    not_members: Vec<String>,
}

pub(super) fn run(mut console: Console, args: &Args) -> Result<()> {
    if args.cancel_invitations {
        load_authority(&console.directory.path, &console.directory.federation)?;
    }
    let uid = |name: &String| Ok(member(&console.directory.federation, name)?.uid);
    let not_members = Order::NotMembers(args.not_members.iter().map(uid).collect::<Result<_>>()?);
    let has_chosen = args.cancel_invitations || args.keep_invitations;
    let (began_ms, mut was_held) = (time::own_ms(), false);
    let (mut has_ordered, mut has_told_time, mut said) = (false, false, None);
    let time_ms = loop {
        let survey = survey_all(&mut console)?;
        let (_, view) = survey.best()?;
        let waits_in_vain = |status: &Status| {
            awaited_non_members(status).any(|name| args.not_members.contains(name))
        };
        for status in survey.statuses().filter(|it| it.list_expired || waits_in_vain(it)) {
            check_is_latest(status, &survey, &console.directory.federation, &args.not_members)?;
        }
        for (node, _) in survey.0.iter().filter(|(_, it)| it.as_ref().is_ok_and(waits_in_vain)) {
            // The next survey shows whether it was taken.
            _ = console.order::<()>(node, &not_members);
        }
        // A node that has run throughout stays ready for a moment after the others have restarted.
        if view.ready && view.spare_nodes >= 0 {
            // Images whose clocks went back with them start unaided, and devices then wait for this word.
            let has_expired = |it: &Range<u64>| it.end <= time::own_ms();
            if view.invitations_held && view.list_term_ms.as_ref().is_some_and(has_expired) {
                check_is_latest(view, &survey, &console.directory.federation, &args.not_members)?;
                check_is_recent(view, args.last_ran)?;
            }
            was_held |= survey.statuses().any(|it| it.ready && it.invitations_held);
            ensure!(!was_held || has_chosen, crate::exit::usage(WERE_THEY_RESTORED));
            // Invitations are voided by their dates, which may be later than a restored cluster's time.
            if (args.cancel_invitations || was_held) && !std::mem::replace(&mut has_told_time, true)
            {
                time::offer(&console, &survey);
                console.pause()?;
                continue;
            }
            // They would otherwise spare what was issued between their time and the true one.
            if args.cancel_invitations && view.counted_nodes > 0 && view.time_ms < began_ms {
                let why = time::lag(view);
                why.iter().filter(|_| said != why).for_each(|why| eprintln!("Waiting: {why}."));
                (said, has_told_time) = (why, false);
                console.pause()?;
                continue;
            }
            time::warning(view).inspect(|warning| eprintln!("Warning: {warning}"));
            // Invitations count the listed nodes, and the cluster will never say that these have left.
            let lost = reconcile::unknown(&console.directory.federation, view);
            let lost = lost.filter(|it| it.listed && args.not_members.contains(&it.name));
            let lost = Vec::from_iter(lost.cloned());
            lost.iter().for_each(|node| console.set_listed(&node.name, false));
            if !lost.is_empty() {
                eprintln!("{COPY_THE_LIST}");
            }
            // An earlier release counts no nodes, and takes no decree.
            break (view.counted_nodes > 0).then_some(view.time_ms);
        }
        let own = view.waiting_for.clone().filter(|_| !view.list_expired);
        let mut why = held_up(&survey).filter(|_| view.awaited.is_empty()).or(own);
        let waiting = survey.statuses().filter(|it| it.list_expired);
        if let Some(status) = waiting.max_by_key(|it| it.list_term_ms.as_ref().map(|it| it.start)) {
            check_is_recent(status, args.last_ran)?;
            ensure!(has_chosen, crate::exit::usage(WERE_THEY_RESTORED));
            time::offer(&console, &survey);
            has_ordered |= give_word(&console, &survey, status);
            why = unanswered(&survey, status).or(why);
        }
        if why.is_some() && said != why {
            said = why;
            said.iter().for_each(|why| eprintln!("Waiting: {why}."));
        }
        console.pause()?;
    };
    // An earlier run may have given the word and ended there, so nothing below depends on who did.
    if let Some(time_ms) = time_ms.filter(|_| args.cancel_invitations) {
        console.decree(Decree::VoidInvitations(time_ms))?;
    }
    super::node_count::correct_on_resuming(&console)?;
    let has_resumed = has_ordered || was_held;
    let text = if has_resumed { "The cluster has resumed." } else { "The cluster is running." };
    console.say(json!({ "resumed": has_resumed }), text)?;
    // The hold ends last, so that no revoked device enrols again if the command is interrupted.
    if args.cancel_invitations {
        let accounts = Accounts::new(console)?;
        // Those that a restore is still to bring are void by the decree.
        if accounts.phase()? == Phase::Open {
            accounts.cancel_all()?;
        }
        return end_hold(&accounts.console, true);
    }
    if args.keep_invitations { end_hold(&console, false) } else { Ok(()) }
}

/// Lets the invitations from before a cold start be used.
fn end_hold(console: &Console, was_restored: bool) -> Result<()> {
    loop {
        let survey = console.survey(&[]);
        let mut ready = survey.statuses().filter(|it| it.ready).peekable();
        if ready.peek().is_some() && ready.all(|it| !it.invitations_held) {
            return Ok(());
        }
        let order = Order::EndHold { time_ms: time::own_ms(), was_restored };
        for (node, _) in survey.0.iter().filter(|(_, status)| status.is_ok()) {
            _ = console.order::<()>(node, &order);
        }
        console.pause()?;
    }
}

pub(super) fn warning(view: &Status) -> Option<String> {
    (view.takes_devices() && view.invitations_held).then(|| {
        format!(
            "the relays have all restarted, and earlier invitations and recovery codes wait for \
             `hawser admin resume`: {WERE_THEY_RESTORED}."
        )
    })
}

/// Asks every node of the folder, and any other that the cluster hears from.
fn survey_all(console: &mut Console) -> Result<Survey> {
    // An `add` that was interrupted leaves members that the folder does not list. The folder is
    // the evidence, but it only gains entries from nodes that are not ready, and loses none.
    let names = console.directory.federation.nodes.iter().map(|node| node.name.clone());
    let mut survey = console.reconcile(&Vec::from_iter(names))?;
    // It gains none that clashes with a spare of its own.
    let live = survey.best()?.1.nodes.iter().filter(|it| it.live).map(|it| &it.entry);
    let rest = console.ask(live.filter(|it| survey.0.iter().all(|(node, _)| node.uid != it.uid)));
    survey.0.extend(rest.0);
    Ok(survey)
}

/// Lets every node on the waiting one's list resume, as each needs the word itself. Says if any took it.
fn give_word(console: &Console, survey: &Survey, waiting: &Status) -> bool {
    let answered = survey.0.iter().filter(|(_, status)| status.is_ok()).map(|(node, _)| node);
    let members = answered.filter(|it| waiting.node(&it.name).is_some());
    members.filter(|node| console.order::<()>(node, &Order::Resume).is_ok()).count() > 0
}

/// Says whom some node waits for. With a link down, only those at its ends know.
fn held_up(survey: &Survey) -> Option<String> {
    let status = survey.statuses().find(|it| it.list_version > 0 && !it.awaited.is_empty())?;
    Some(format!("on {}, {}", status.name, status.waiting_for.as_ref()?))
}

/// Names a node that the cluster hears from, but that cannot be given the word.
fn unanswered(survey: &Survey, waiting: &Status) -> Option<String> {
    survey.0.iter().find_map(|(Member { name, .. }, status)| {
        let error = status.as_ref().err()?;
        waiting.node(name)?.live.then(|| format!("{name} may need your word too: {error}"))
    })
}

/// Fails unless the disks are as recent as the operator knows the cluster to be. Once their list has
/// expired, other nodes may have taken over without this folder's having heard of them.
fn check_is_recent(waiting: &Status, last_ran: Option<Date>) -> Result<()> {
    let Some(term) = &waiting.list_term_ms else { return Ok(()) };
    let dated = Timestamp::from_millisecond(term.start as i64)?;
    let when = time::describe(term.start);
    let Some(day) = last_ran else {
        // Just after a start, the agreed time is still that of the disks.
        let clocks_ms = waiting.clock_ms.max(time::own_ms());
        let now_ms = waiting.time_ms.max(clocks_ms);
        ensure!(
            now_ms < term.end,
            "these disks last ran at about {when}. If the cluster has run since, they are old \
             images, and resuming could make a second cluster: {REMEDY}.\nFind out, from your \
             monitoring or the other operators, on which day it last ran, and give that with --last-ran.\n\
             Resuming also takes the time from this machine, and the cluster's time never goes \
             back. If it is not {} now, first put this machine's clock right",
            time::describe(time::own_ms())
        );
        return Ok(());
    };
    let slack = SignedDuration::from_millis(((term.end - term.start) / DATING_STEPS) as i64);
    ensure!(
        dated + slack >= Offset::UTC.to_timestamp(day.into())?,
        "these disks last ran at about {when}, before the cluster did, so they are old images. If \
         any newer node survives, {REMEDY}.\nIf none does, and you mean to lose all that came after, \
         give their own date with --last-ran"
    );
    Ok(())
}

/// Fails if there is, or by the folder may be, a later list than the one that this node would resume.
fn check_is_latest(
    waiting: &Status,
    survey: &Survey,
    federation: &Federation,
    not_members: &[String],
) -> Result<()> {
    // The nodes on its list will give it any later one themselves, before they resume.
    let is_awaited = |name| waiting.node(name).is_some_and(|it| it.standing.is_member());
    let mut others = survey.statuses().filter(|it| it.ready || !is_awaited(&it.name));
    if let Some(later) = others.find(|it| it.list_version > waiting.list_version) {
        bail!(
            "{} has a later list of nodes than {}, so resuming would make a second cluster: {REMEDY}",
            later.name,
            waiting.name
        );
    }
    let is_in_doubt = |node: &&Member| {
        !not_members.contains(&node.name)
            && waiting
                .node(&node.name)
                .is_none_or(|it| it.standing == NodeState::Removed && node.listed)
    };
    let names =
        Vec::from_iter(federation.nodes.iter().filter(is_in_doubt).map(|it| it.name.as_str()));
    ensure!(
        names.is_empty(),
        "this folder lists {}, which {} does not know as members, so resuming could make a second \
         cluster.\nIf they were never added, or have been removed:\n  \
         hawser admin resume --not-members {}\nIf they are members, {REMEDY}",
        names.join(", "),
        waiting.name,
        names.join(" ")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug LC1.
    #[test]
    fn old_disks_are_doubted_before_the_nodes_have_agreed_on_the_time() {
        const DAY_MS: u64 = 86_400_000;
        let dated_ms = Timestamp::now().as_millisecond() as u64;
        let at = |clock_ms: u64| {
            let status = json!({
                "name": "", "uid": "0000000000000000", "federation": "", "version": "",
                "ready": false, "awaited": [], "spare_nodes": 0, "connections": 0,
                "certificate_expires_s": 0, "nodes_per_leader": 1, "shards": [], "nodes": [],
                "time_ms": dated_ms, "clock_ms": clock_ms,
                "list_term_ms": { "start": dated_ms, "end": dated_ms + DAY_MS },
            });
            check_is_recent(&serde_json::from_value(status).unwrap(), None)
        };
        assert!(at(dated_ms + DAY_MS / 2).is_ok());
        assert!(at(dated_ms + 2 * DAY_MS).unwrap_err().to_string().contains("--last-ran"));
    }
}
