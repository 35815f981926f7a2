//! Making, listing and showing groups.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use hawser_client::preferences::Unread;
use hawser_client::{Device, DirectState, GroupView, Intent};
use hawser_protocol::wire::{Policy, Who};
use hawser_protocol::{GroupId, handle};
use serde_json::json;

use super::awaited;
use super::json as shape;
use super::naming::matching;
use super::seatless;
use super::session::Session;
use super::text::{self, BOLD, count, line, names, short, table};
use crate::exit::{in_part, usage};

/// Make a group, with you as its admin
///
/// Anyone in it may add and post, and only admins may remove. `hawser policy` changes that.
#[derive(clap::Args)]
pub(crate) struct Create {
    /// What to call it. The relays never learn this
    name: String,
    /// People to add
    people: Vec<String>,
}

pub(super) async fn create(args: Create, session: &Session) -> Result<()> {
    let (client, name) = (&session.client, args.name.trim());
    let wanted = name.to_owned();
    if name.is_empty() || !client.inspect(move |it| matching(it, &wanted)).await?.is_empty() {
        return Err(usage("give the group a name that none of your others has"));
    }
    let admins = vec![client.inspect(Device::account).await?];
    let policy = Policy { remove: Who::Admins.into(), admins, ..Policy::default() };
    let creation = client.create_group(name, policy).await?;
    let group = creation.group;
    let addition = match args.people.is_empty() {
        true => None,
        false => Some(client.request_change(group, Intent::AddPeople(args.people.clone())).await?),
    };
    session.finish(session.outcome(creation)).await?;
    let mut company = String::new();
    if let Some(addition) = addition {
        let added = session.finish(session.outcome(addition)).await;
        added.map_err(in_part).context("the group is made, but not everyone is in it")?;
        company = format!(" with {}", names(&as_added(group, args.people.clone(), session).await?));
    }
    // The founder's other devices are being added too.
    session.named.set(Some(group));
    session.flush().await?;
    let text = format!("Made \"{}\" ({}){company}.", line(name), short(group));
    session.say(session.view(group, shape::group).await?, text)?;
    session.tell_of_awaited(group, args.people).await
}

/// These names, with the handle that the directory found for each that only [may
/// select](handle::may_select) a member.
pub(super) async fn as_added(
    group: GroupId,
    people: Vec<String>,
    session: &Session,
) -> Result<Vec<String>> {
    let members = session.view(group, |it| it.handles()).await?;
    let found = |typed: String| match members.contains(&typed) {
        true => typed,
        false => members.iter().find(|it| handle::may_select(&typed, it)).cloned().unwrap_or(typed),
    };
    Ok(people.into_iter().map(found).collect())
}

pub(super) async fn list(session: &Session) -> Result<()> {
    session.freshen().await?;
    session.client.erase_expired().await?;
    let describe = |group: GroupView| {
        let epoch = group.epoch().map_or("-".into(), |epoch| epoch.to_string());
        let has_ended = group.direct_state() == Some(DirectState::Ended);
        let status = match (group.request(), group.trouble()) {
            _ if group.restart().is_some_and(|it| it.successor().is_some()) => "restarted",
            (Some(_), _) => "request",
            (None, Some(_)) => "in trouble",
            (None, None) if has_ended => "ended",
            (None, None) if group.id().is_direct() => "direct",
            (None, None) => group.status().name(),
        };
        let (status, devices) = (status.into(), group.member_count());
        let id = if has_ended { group.id().to_string() } else { short(group.id()) };
        let row = [text::title(group), id, status, devices.to_string(), epoch];
        (row, group.id(), shape::group(group))
    };
    let mut groups: Vec<_> =
        session.client.inspect(move |it| it.groups().map(describe).collect()).await?;
    for (id, title) in session.client.seatless().await? {
        let (row, object) = seatless::describe(id, &title);
        groups.push((row, id, object));
    }
    groups.sort_by(|one, two| one.0.cmp(&two.0));
    // Between two calls the device looks over all its groups, so these are made together.
    let look_up = |group| {
        let client = session.client.clone();
        tokio::spawn(async move {
            anyhow::Ok((client.unread(group).await?, client.preferences(group).await?.muted))
        })
    };
    let counts = Vec::from_iter(groups.iter().map(|it| look_up(it.1)));
    let mut rows = Vec::new();
    for (([name, id, status, devices, epoch], _, mut object), counts) in
        groups.into_iter().zip(counts)
    {
        let (Unread { count, mentioned }, muted) = counts.await??;
        (object["unread"], object["mentioned"]) = (json!(count), json!(mentioned));
        object["muted"] = json!(muted);
        session.say(object, "")?;
        let (at, hush) = (if mentioned { " @" } else { "" }, if muted { " (muted)" } else { "" });
        rows.push([name, id, status, devices, epoch, format!("{count}{at}{hush}")]);
    }
    let listed = (!rows.is_empty())
        .then(|| table(["NAME", "ID", "STATUS", "DEVICES", "EPOCH", "UNREAD"], &rows));
    let awaited = awaited::describe(&session.client.inspect(awaited::of).await?);
    let parts = Vec::from_iter(listed.into_iter().chain(awaited));
    session.options.say_aside(match parts.is_empty() {
        true => "You are in no group yet. To make one: hawser create NAME PERSON...".into(),
        false => parts.join("\n\n"),
    })
}

pub(super) async fn show(group: GroupId, session: &Session) -> Result<()> {
    session.freshen().await?;
    let look = |group: GroupView| {
        let mut object = shape::group(group);
        object["policy"] = json!(group.policy().map(|it| shape::policy(it, &group.admins())));
        object["members"] = shape::peers(&group.members());
        object["awaited"] = group.awaited().iter().map(shape::person).collect();
        (object, describe(group))
    };
    let (object, text) = session.view(group, look).await?;
    session.warn(group).await?;
    session.say(object, text)
}

pub(super) async fn retry(group: GroupId, session: &Session) -> Result<()> {
    session.client.retry_group(group).await?;
    show(group, session).await
}

pub(super) fn describe(group: GroupView) -> String {
    let (name, topic) = (text::title(group), line(group.topic()));
    let title = format!("{BOLD}{name}{BOLD:#} ({})\n{topic}", group.id()).trim_end().to_owned();
    let (Some(epoch), Some(policy)) = (group.epoch(), group.policy()) else {
        return format!("{title}\nThis device's status: {}.", group.status().name());
    };
    let mut people: BTreeMap<String, Vec<String>> = BTreeMap::new();
    for peer in group.members() {
        people.entry(peer.person).or_default().push(short(peer.device));
    }
    people.extend(group.awaited().into_iter().map(|it| (it.person, vec!["none yet".into()])));
    let admins = group.admins();
    let role = |person| if admins.contains(person) { "admin" } else { "" }.to_owned();
    let rows: Vec<_> =
        people.iter().map(|(it, devices)| [line(it), role(it), devices.join(" ")]).collect();
    format!(
        "{title}\nEpoch {epoch}, with {} on {}.\nRules: {}.\n\n{}",
        count(people.len(), "member"),
        count(group.member_count(), "device"),
        text::rules(group.id(), policy, &admins),
        table(["PERSON", "ROLE", "DEVICES"], &rows),
    )
}
