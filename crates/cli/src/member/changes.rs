//! Adding, removing, leaving, rotating and renaming.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use hawser_client::action::{ActionError, GroupAction, check_absent, names_user, non_members};
use hawser_client::native::{CatchUp, Error, Ticket};
use hawser_client::timeline::Operation;
use hawser_client::{CommandError, Device, GroupView, Intent, Status};
use hawser_protocol::{GroupId, handle};
use serde_json::json;
use tokio::time::timeout;

use super::groups::as_added;
use super::naming::Which;
use super::session::{POLL, SHORT_TIMEOUT, Session};
use super::text::{count, line, names};
use crate::exit::{Stop, is_queued, usage};

/// A backlog that is read in this time is waited for, so that a removal is reported with its epoch.
const SHORT_BACKLOG: Duration = Duration::from_millis(1500);

pub(super) async fn add(which: Which, people: Vec<String>, session: &Session) -> Result<()> {
    let group = which.find_seat(session).await?;
    session.connect().await;
    let ticket = change(group, Intent::AddPeople(people.clone()), session).await?;
    let people = as_added(group, people, session).await?;
    let done = format!("Added {}", names(&people));
    session.announce(ticket, &done, "They are in the group already.").await?;
    session.tell_of_awaited(group, people).await
}

/// Makes a change, and waits until it has ended well.
async fn change(group: GroupId, intent: Intent, session: &Session) -> Result<Ticket> {
    let ticket = session.client.request_change(group, intent).await?;
    session.finish(session.outcome(ticket)).await.map(|_| ticket)
}

pub(super) async fn remove(which: Which, people: Vec<String>, session: &Session) -> Result<()> {
    let group = which.find_seat_to_remove(session).await?;
    let people = respell(group, people, session).await?;
    check_others(&people, session).await?;
    let (members, unknown) = sort_out(group, people, session).await?;
    let rest = async {
        check_members(group, &unknown, session).await?;
        remove_members(group, unknown.clone(), session).await
    };
    if members.is_empty() {
        return rest.await;
    }
    match remove_members(group, members, session).await {
        removed if unknown.is_empty() => removed,
        Ok(()) => rest.await.map_err(|error| match is_queued(&error) {
            true => error,
            false => error.context(format!("for {}", names(&unknown))).context(Stop::Partial),
        }),
        Err(error) if is_queued(&error) => {
            let why = ActionError::UnknownYet(unknown.clone());
            Err(Stop::Behind(format!("{why}. Only the others' removal is queued")).into())
        }
        Err(error) => Err(error),
    }
}

/// Divides people into the members, and those of whom the relay has said nothing in time, who must
/// not hold up the others. It fails if any is known to be a stranger.
async fn sort_out(
    group: GroupId,
    people: Vec<String>,
    session: &Session,
) -> Result<(Vec<String>, Vec<String>)> {
    let checked = not_being_added(group, &people, session).await?;
    if strangers(group, &checked, session).await?.len() == people.len() {
        return Ok((Vec::new(), people));
    }
    match timeout(SHORT_TIMEOUT, check_members(group, &checked, session)).await {
        Ok(Err(error)) if !matches!(error.downcast_ref(), Some(Stop::Behind(_))) => Err(error),
        Ok(Ok(())) => Ok((people, Vec::new())),
        _ => {
            let unknown = BTreeSet::from_iter(strangers(group, &checked, session).await?);
            Ok(people.into_iter().partition(|it| !unknown.contains(it)))
        }
    }
}

async fn remove_members(group: GroupId, people: Vec<String>, session: &Session) -> Result<()> {
    let unsent = session.view(group, |it| it.unsent().count()).await?;
    if unsent > 0 {
        let unsent = count(unsent, "queued message");
        eprintln!("hawser: a removal waits for nothing, so they may not get your {unsent}");
    }
    let done = format!("Removed {}", names(&people));
    let ticket = session.client.request_change(group, Intent::RemovePeople(people)).await?;
    let first = async {
        tokio::select! {
            ended = session.outcome(ticket) => ended.map(|_| Progress::Ended),
            confirmed = confirmation(ticket, session) => confirmed,
        }
    };
    let progress = session.finish(first).await?;
    report(ticket, progress, &done, "They were already out of the group.", session).await
}

/// What shows that a removal or a leave is in force.
enum Progress {
    /// The relay says so, and whether it changed anything.
    Confirmed {
        changed: bool,
    },
    /// The device has read the departure in the log.
    Logged,
    Ended,
}

/// Waits until the relay has confirmed a removal or a leave whose record is still behind a long
/// backlog, or the log has a removal that only another member can commit.
async fn confirmation(ticket: Ticket, session: &Session) -> Result<Progress, Error> {
    let confirmed = move |device: &Device| {
        let Operation::Intent(intent) = ticket.operation else { return None };
        let group = device.group(ticket.group)?;
        if !group.is_caught_up() {
            return group.confirmed_removal(intent).map(|changed| Progress::Confirmed { changed });
        }
        (group.status() == Status::Unconfirmed && group.is_removal_logged(intent))
            .then_some(Progress::Logged)
    };
    tokio::time::sleep(SHORT_BACKLOG).await;
    loop {
        match session.client.inspect(confirmed).await? {
            Some(progress) => return Ok(progress),
            None => tokio::time::sleep(POLL).await,
        }
    }
}

async fn report(
    ticket: Ticket,
    progress: Progress,
    done: &str,
    moot: &str,
    session: &Session,
) -> Result<()> {
    let (changed, text) = match progress {
        Progress::Ended => return session.announce(ticket, done, moot).await,
        Progress::Confirmed { changed: false } => (false, moot.into()),
        Progress::Confirmed { changed: true } => {
            (true, format!("{done}, as the relay confirms. This device has yet to catch up."))
        }
        Progress::Logged => (
            true,
            format!("{done}. The group takes no message until a member has changed its keys."),
        ),
    };
    session
        .say(json!({ "group": ticket.group.to_string(), "changed": changed, "epoch": null }), text)
}

/// These names, with a member's handle for each that [may select](handle::may_select) it and that the
/// directory takes for it. Only the directory knows whether such a name is somebody else's.
pub(super) async fn respell(
    group: GroupId,
    mut people: Vec<String>,
    session: &Session,
) -> Result<Vec<String>> {
    let members = session.view(group, |it| it.handles()).await?;
    let dotted = Vec::from_iter(members.iter().filter(|it| it.contains('İ')));
    for typed in people.iter_mut().filter(|it| !members.contains(it)) {
        let fits = |member: &String| handle::may_select(typed, member);
        if (dotted.iter().copied().any(fits) || (!typed.is_ascii() && members.iter().any(fits)))
            && let Some((found, _)) =
                session.ask(session.client.lookup(typed, false)).await?.people().pop()
        {
            *typed = found.person;
        }
    }
    Ok(people)
}

/// A device never removes itself, so its owner would stay in the group.
pub(super) async fn check_others(people: &[String], session: &Session) -> Result<()> {
    let people = people.to_vec();
    if session.client.inspect(move |it| names_user(&people, it)).await? {
        return Err(usage("nothing was done: to go yourself, use `hawser leave` on each device"));
    }
    Ok(())
}

/// A removal calls off an addition that is still queued, so only the others need be members.
pub(super) async fn not_being_added(
    group: GroupId,
    people: &[String],
    session: &Session,
) -> Result<Vec<String>> {
    let people = people.to_vec();
    session
        .view(group, move |it| people.into_iter().filter(|person| !it.is_adding(person)).collect())
        .await
}

/// A misspelt name must not pass for a removal. The relay is asked about those whom the device does
/// not know, as they may have joined within its backlog.
pub(super) async fn check_members(
    group: GroupId,
    people: &[String],
    session: &Session,
) -> Result<()> {
    let (client, unknown) = (&session.client, strangers(group, people, session).await?);
    let mut has_read_all = false;
    if !unknown.is_empty() {
        client.look_for_members(group, unknown.clone()).await?;
        let answered = async {
            loop {
                let people = unknown.clone();
                let all = move |it: GroupView| people.iter().all(|one| it.has_found(one).is_some());
                if session.view(group, all).await? {
                    return Ok(false);
                }
                tokio::time::sleep(POLL).await;
            }
        };
        has_read_all = tokio::select! {
            answered = answered => answered,
            caught_up = session.try_catch_up(CatchUp::Group(group)) => caught_up,
        }?;
    }
    if session.view(group, |it| it.member_count()).await? == 0 {
        return Err(Error::Command(CommandError::NotAMember).into());
    }
    let check = move |it: GroupView| check_absent(it, non_members(it, &unknown), has_read_all);
    session.view(group, check).await?.map_err(|error| match error {
        ActionError::UnknownYet(_) => Stop::Behind(error.to_string()).into(),
        _ => usage(error.to_string()),
    })
}

/// Those of these people whom neither the device's roster nor the relay has shown to be members.
async fn strangers(group: GroupId, people: &[String], session: &Session) -> Result<Vec<String>> {
    let people = people.to_vec();
    session.view(group, move |it| non_members(it, &people)).await
}

/// Only another member can commit a leave. Once the log holds the request, that is as good as done.
pub(super) async fn leave(group: GroupId, session: &Session) -> Result<()> {
    let client = &session.client;
    // An earlier departure says nothing if the device has been added again since.
    if client.inspect(move |me| is_departing(me, group)).await? {
        session.catch_up().await?;
    }
    let ticket = client.request_change(group, Intent::Leave).await?;
    let progress = await_leave(ticket, session).await?;
    report(ticket, progress, "You have left", "You had left already.", session).await
}

/// Waits until the log has the leave that the device has queued in a group, if it has queued one.
pub(super) async fn see_off_leave(group: GroupId, session: &Session) -> Result<()> {
    let queued = move |me: &Device| {
        let is_queued = |it: &GroupView| it.is_leaving(me.id()) && !it.is_departing(me.id());
        me.group(group).filter(is_queued)?.intents().last()
    };
    if let Some(intent) = session.client.inspect(queued).await? {
        await_leave(Ticket { group, operation: Operation::Intent(intent) }, session).await?;
    }
    Ok(())
}

async fn await_leave(ticket: Ticket, session: &Session) -> Result<Progress> {
    let (client, group) = (&session.client, ticket.group);
    let departing = move |me: &Device| is_departing(me, group);
    let logged = async {
        client.catch_up_on(CatchUp::Group(group)).await?;
        while !client.inspect(departing).await? {
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
        Ok::<_, Error>(Progress::Logged)
    };
    let first = async {
        tokio::select! {
            ended = session.outcome(ticket) => ended.map(|_| Progress::Ended),
            confirmed = confirmation(ticket, session) => confirmed,
            logged = logged => logged,
        }
    };
    super::direct::finish(group, first, session).await
}

fn is_departing(me: &Device, group: GroupId) -> bool {
    me.group(group).is_some_and(|it| it.is_departing(me.id()))
}

pub(super) async fn rotate(group: GroupId, session: &Session) -> Result<()> {
    let ticket = change(group, Intent::Rotate, session).await?;
    session.announce(ticket, "This device has a new key", "").await
}

/// Give a group a new name
#[derive(clap::Args)]
pub(crate) struct Rename {
    #[command(flatten)]
    which: Which,
    /// The new name
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    name: String,
}

pub(super) async fn rename(args: Rename, session: &Session) -> Result<()> {
    let group = args.which.find_to_change(session).await?;
    session.freshen().await?;
    let ticket = relabel(group, Some(&args.name), None, session).await?;
    session.announce(ticket, &format!("It is \"{}\"", line(&args.name)), "").await
}

/// Say what a group is for
#[derive(clap::Args)]
pub(crate) struct Topic {
    #[command(flatten)]
    which: Which,
    /// The topic, or "" for none. The relays never learn this
    topic: String,
}

pub(super) async fn topic(args: Topic, session: &Session) -> Result<()> {
    let group = args.which.find_to_change(session).await?;
    session.freshen().await?;
    let ticket = relabel(group, None, Some(&args.topic), session).await?;
    session.announce(ticket, "The topic is set", "").await
}

/// Changes one half of a group's label, and keeps the other.
pub(super) async fn relabel(
    group: GroupId,
    name: Option<&str>,
    topic: Option<&str>,
    session: &Session,
) -> Result<Ticket> {
    let relabel =
        GroupAction::Relabel { name: name.map(String::from), topic: topic.map(String::from) };
    let ticket = session.client.act(group, relabel).await?;
    if let Some(name) = name {
        super::naming::approve(group, name, session).await?;
    }
    Ok(ticket)
}
