//! Naming, making, listing and showing groups.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use hawser_client::native::CatchUp;
use hawser_client::preferences::Unread;
use hawser_client::{Device, GroupView, Intent, Status};
use hawser_protocol::GroupId;
use hawser_protocol::text::fold;
use hawser_protocol::wire::{Policy, Who};
use serde_json::json;

use super::changes::as_added;
use super::json as shape;
use super::offline;
use super::session::Session;
use super::text::{self, BOLD, count, line, names, short, table};
use crate::exit::{Stop, in_part, usage};

#[derive(clap::Args)]
pub(crate) struct Which {
    /// The group's name, or the start of its id
    pub(super) group: String,
}

impl Which {
    /// Anyone can give a group any name, so a name that fits two groups picks neither.
    /// From here on, the session waits for no other group.
    pub(super) async fn find(&self, session: &Session) -> Result<GroupId> {
        let mut found = self.search(session).await?;
        if !found.iter().any(|it| self.is_id_of(*it))
            && self.learn_names(found.is_empty(), session).await?
        {
            found = self.search(session).await?;
            // The name may be in a message, if the device could not read it in its commit.
            if found.is_empty() {
                session.try_catch_up(CatchUp::All).await?;
            }
        }
        self.find_stored(session).await
    }

    /// The same by the names that the device has, which may be out of date.
    pub(super) async fn find_stored(&self, session: &Session) -> Result<GroupId> {
        let found = self.search(session).await?;
        session.named.set(found.first().copied());
        let name = &self.group;
        match found[..] {
            [group] => Ok(group),
            [] => Err(usage(format!("you have no group \"{name}\"; `hawser groups` lists them"))),
            _ => {
                let ids: Vec<_> = found.iter().map(GroupId::to_string).collect();
                Err(usage(format!(
                    "\"{name}\" fits several groups; use an id: {}",
                    ids.join(" or ")
                )))
            }
        }
    }

    /// The same, for a command that needs a seat. A device that has lost its own, or has a leave
    /// queued, may have been added again, so it asks the relays before the command is refused.
    /// So does one that has been away for longer than the relays remember a seat that has ended.
    pub(super) async fn find_seat(&self, session: &Session) -> Result<GroupId> {
        self.find_seat_to_send(true, session).await
    }

    /// The same, but by the stored names unless the command `waits` for the relays.
    pub(super) async fn find_seat_to_send(
        &self,
        waits: bool,
        session: &Session,
    ) -> Result<GroupId> {
        let may_be_going = |group: &GroupView, device: &Device| {
            group.is_leaving(device.id())
                || device.unread_age_ms(group.id()) > Some(device.kept_ms())
        };
        self.find_fresh(waits, session, may_be_going).await
    }

    /// The same, for a removal or a leave. A queued leave refuses neither, and must not go first.
    pub(super) async fn find_seat_to_remove(&self, session: &Session) -> Result<GroupId> {
        let found = self.search(session).await?;
        let has_leave = move |device: &Device| {
            let mut groups = found.iter().filter_map(|it| device.group(*it));
            groups.any(|it| it.is_leaving(device.id()) && !it.is_departing(device.id()))
        };
        let waits = !session.client.inspect(has_leave).await?;
        let group =
            self.find_fresh(waits, session, |group, me| group.is_departing(me.id())).await?;
        session.connect().await;
        Ok(group)
    }

    async fn find_fresh(
        &self,
        waits: bool,
        session: &Session,
        is_going: fn(&GroupView, &Device) -> bool,
    ) -> Result<GroupId> {
        let group = match waits || self.search(session).await?.is_empty() {
            true => self.find(session).await?,
            false => self.find_stored(session).await?,
        };
        let is_out = move |me: &Device| {
            me.group(group).is_some_and(|it| it.status() == Status::Removed || is_going(&it, me))
        };
        if session.client.inspect(is_out).await? {
            session.freshen().await?;
        }
        Ok(group)
    }

    async fn search(&self, session: &Session) -> Result<Vec<GroupId>> {
        let wanted = fold(&self.group);
        Ok(session.client.inspect(move |device| matching(device, &wanted)).await?)
    }

    fn is_id_of(&self, group: GroupId) -> bool {
        begins_id(&fold(&self.group), group)
    }

    /// Learns of new groups and new names, and returns whether it has. With no relay in reach the
    /// stored names must do. With one, a name that cannot be checked in time picks no group.
    async fn learn_names(&self, is_unknown: bool, session: &Session) -> Result<bool> {
        let is_behind = |it: &Device| CatchUp::Names.pending(it).next().is_some();
        let is_online = tokio::select! {
            is_online = session.try_catch_up(CatchUp::Welcomes) => is_online?,
            Ok(()) = offline::every_dial_fails(&session.client), if !is_unknown => false,
        };
        let is_id = self.search(session).await?.iter().any(|it| self.is_id_of(*it));
        if !is_online || is_id || !session.client.inspect(is_behind).await? {
            return Ok(is_online);
        }
        if !session.try_catch_up(CatchUp::Names).await? {
            let why = format!(
                "this device has yet to learn which group is \"{}\" now; an id needs no wait",
                self.group
            );
            return Err(Stop::Behind(why).into());
        }
        Ok(true)
    }
}

fn begins_id(wanted: &str, group: GroupId) -> bool {
    wanted.len() >= 6 && group.to_string().starts_with(wanted)
}

fn matching(device: &Device, wanted: &str) -> Vec<GroupId> {
    if let Ok(id) = wanted.parse() {
        return device.group(id).iter().map(GroupView::id).collect();
    }
    let fits = |group: &GroupView| {
        (!wanted.is_empty() && fold(group.latest_name()) == wanted) || begins_id(wanted, group.id())
    };
    device.groups().filter(fits).map(|group| group.id()).collect()
}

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
    let wanted = fold(name);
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
    let text = format!("Made \"{}\" ({}){company}.", line(name), short(group));
    session.say(session.view(group, shape::group).await?, text)?;
    session.tell_of_awaited(group, args.people).await
}

pub(super) async fn list(session: &Session) -> Result<()> {
    session.freshen().await?;
    session.client.erase_expired().await?;
    let describe = |group: GroupView| {
        let epoch = group.epoch().map_or("-".into(), |epoch| epoch.to_string());
        let status = match (group.request(), group.trouble()) {
            (Some(_), _) => "request",
            (None, Some(_)) => "in trouble",
            (None, None) => group.status().name(),
        };
        let (status, devices) = (status.into(), group.member_count());
        let row = [text::title(group), short(group.id()), status, devices.to_string(), epoch];
        (row, group.id(), shape::group(group))
    };
    let mut groups: Vec<_> =
        session.client.inspect(move |it| it.groups().map(describe).collect()).await?;
    groups.sort_by(|one, two| one.0.cmp(&two.0));
    let mut rows = Vec::new();
    for ([name, id, status, devices, epoch], group, mut object) in groups {
        let Unread { count, mentioned } = session.client.unread(group).await?;
        let muted = session.client.preferences(group).await?.muted;
        (object["unread"], object["mentioned"]) = (json!(count), json!(mentioned));
        object["muted"] = json!(muted);
        session.say(object, "")?;
        let (at, hush) = (if mentioned { " @" } else { "" }, if muted { " (muted)" } else { "" });
        rows.push([name, id, status, devices, epoch, format!("{count}{at}{hush}")]);
    }
    session.options.say_aside(match rows.is_empty() {
        true => "You are in no group yet. To make one: hawser create NAME PERSON...".into(),
        false => table(["NAME", "ID", "STATUS", "DEVICES", "EPOCH", "UNREAD"], &rows),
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
        text::policy(policy, &admins),
        table(["PERSON", "ROLE", "DEVICES"], &rows),
    )
}
