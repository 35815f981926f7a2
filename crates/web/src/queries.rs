//! What each screen shows. No answer grows with a group's history or its members.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hawser_client::earlier::Title;
use hawser_client::history::{Missing, Search, Stretch};
use hawser_client::timeline::Position;
use hawser_client::view::{Enclosure, Notice, People, REACTIONS, RowBody, Rules};
use hawser_client::{
    Device, DirectState, GroupView, HandleSet, RestartState, Status, Task, UnverifiedRejoin,
    agreement_code,
};
use hawser_protocol::GroupId;
use hawser_protocol::text::search_key;
use hawser_protocol::wire::{Payload, Reason};
use serde_json::{Value, json};

use crate::deleted::has_left;
use crate::phone::{Phone, Searching};
use crate::queued::Queued;
use crate::rows;
use crate::views::{self, Group, GroupRequest, Member, Overview, Pending, Stored, Summary};

/// How many rows of a timeline the page has at once.
const WINDOW: usize = 120;
/// How many people are listed for each kind of reaction to a message.
const REACTORS: usize = 200;
/// A search that must read from the store more often than this shows its hits as they come.
const QUIET_STEPS: usize = 1;

pub(crate) fn overview(phone: &Phone) -> Result<Overview, Missing> {
    let device = &phone.device;
    // A group that has been left is listed for as long as it has anything to show.
    let is_gone = |it: &GroupView| {
        phone.notes.deleted.contains(it.id())
            || (it.status() == Status::Removed && phone.history.is_empty(it.id()))
    };
    let seated = device.groups().filter(|it| !is_gone(it)).map(|it| summary(phone, it));
    let seatless = phone.siblings.seatless(device).into_iter();
    let seatless = seatless.map(|(id, title)| Ok(seatless_summary(phone, id, title)));
    let mut groups = seated.chain(seatless).collect::<Result<Vec<_>, _>>()?;
    sort(&mut groups);
    let copies_bytes: u64 = phone.counted_copies().iter().map(|(_, bytes)| bytes).sum();
    Ok(Overview {
        person: device.person().into(),
        device: device.id().to_string(),
        federation: device.federation().name.clone(),
        relay: device.serving_relay().map(|relay| relay.name.clone()),
        enrolled: phone.notes.enrolled || !groups.is_empty(),
        rejection: lasting_rejection(device).map(String::from),
        version_mismatch: version_mismatch(device).map(String::from),
        invitation_refused: device.is_invitation_refused(),
        erasing: phone.notes.erasing,
        undone: phone.notes.undone.clone(),
        obstacle: device.own_revocation_obstacle().map(|it| it.detail),
        revoked: device.check_valid().is_err(),
        forgotten: device.is_forgotten(),
        relays_full: phone.relays_full,
        notifying: phone.notes.notifying,
        push: rows::push(device, &phone.notes),
        account: rows::account(device, &phone.notes),
        exchange: phone.siblings.exchange(device),
        history_refusal: phone.siblings.debt(device, None).and_then(|it| it.refusal()),
        can_restore: phone.siblings.has_room(),
        stored: Stored {
            applied: phone.history.applied(),
            erasures: phone.erasures,
            stored_bytes: phone.history.size_bytes() + copies_bytes,
            copies_bytes,
            limit_bytes: phone.notes.limit_bytes,
        },
        groups,
        unstarted: device.unstarted().map(|it| summary(phone, it)).collect::<Result<_, _>>()?,
    })
}

/// The latest come first, but none before the group that continues it.
fn sort(groups: &mut [Summary]) {
    let time_ms = |it: &Summary| {
        let is_new = [Status::Creating, Status::Joining].map(Status::name).contains(&it.status);
        let shown = it.earlier.as_ref().or(it.last.as_ref());
        shown.map_or(if is_new { u64::MAX } else { 0 }, |it| it.time_ms)
    };
    let times = BTreeMap::from_iter(groups.iter().map(|it| (it.id.clone(), time_ms(it))));
    groups.sort_by_key(|it| {
        let next_ms = it.successor.as_ref().and_then(|it| times.get(it).copied());
        (Reverse(time_ms(it).min(next_ms.unwrap_or(u64::MAX))), it.successor.is_some())
    });
}

/// Why the relays will not have the device until it or they are updated, or their operator has answered.
fn version_mismatch(device: &Device) -> Option<&str> {
    let is_enrolled = device.device_list().device(device.id()).is_some();
    let passes = |it| it == Reason::UnsupportedVersion || (it == Reason::Held && is_enrolled);
    device.rejection().filter(|it| passes(it.reason)).map(|it| &*it.detail)
}

/// Any other reason.
fn lasting_rejection(device: &Device) -> Option<&str> {
    device.rejection().filter(|_| version_mismatch(device).is_none()).map(|it| &*it.detail)
}

fn summary(phone: &Phone, group: GroupView) -> Result<Summary, Missing> {
    let (me, preferences) = (phone.device.person(), phone.notes.preferences.get(group.id()));
    let unread = phone.history.unread(group.id());
    let queued = Queued::of(&phone.device, group.id());
    let id = group.id().to_string();
    let failures = phone.notes.failures.iter().filter(|it| *it.1 == id).map(|it| *it.0);
    let days = phone.device.retention().target_days();
    Ok(Summary {
        failure: failures.max(),
        id,
        name: group.name().into(),
        unverified_name: group.unverified_name().map(String::from),
        direct: group.direct_state().map(DirectState::name),
        peer: group.direct_peer().map(|it| it.account.to_string()),
        status: group.status().name(),
        history_only: false,
        request: group.request().map(|it| GroupRequest {
            account: it.adder.account.to_string(),
            from: it.adder.person,
            paused: it.paused,
            days,
        }),
        delayed: group.delayed(),
        trouble: group.trouble().map(ToString::to_string),
        may_restart: group.may_restart(),
        frozen: group.is_frozen(),
        restart_plan: group.restart_plan().map(|it| (it.number, it.to_string())),
        restart_warning: group.restart_warning(),
        restart: group.restart().map(|it| it.to_string()),
        left_out: group.restart() == Some(RestartState::WithoutSeat),
        successor: group.restart().and_then(|it| it.successor()).map(|it| it.to_string()),
        next: phone.device.next_group(group.id()).map(|it| it.to_string()),
        muted: preferences.muted,
        unread: unread.count,
        mentioned: phone.is_mentioned(group.id())?,
        unsent: group.unsent().filter(|(id, _)| group.means_to_send(*id)).count(),
        keys: phone.progress(group.id(), Task::Keys),
        backlog: phone.backlogs.get(&group.id()).copied(),
        last: phone.history.latest(group.id()).map(|item| rows::row(item, None, &queued, me)),
        earlier: phone
            .history
            .latest_earlier(group.id())
            .map(|it| rows::row(it, None, &queued, me)),
    })
}

/// That of a conversation of which the device has only earlier messages.
fn seatless_summary(phone: &Phone, id: GroupId, Title { name, peer, .. }: Title) -> Summary {
    let (me, queued) = (phone.device.person(), Queued::of(&phone.device, id));
    Summary {
        id: id.to_string(),
        name: if name.is_empty() { "Earlier messages".into() } else { name },
        direct: id.is_direct().then(|| DirectState::Ended.name()),
        peer: peer.map(|it| it.account.to_string()),
        status: Status::Removed.name(),
        history_only: true,
        last: phone.history.latest(id).map(|item| rows::row(item, None, &queued, me)),
        ..Summary::default()
    }
}

/// Each of these groups whose draft belongs in another, with that one.
pub(crate) fn onward(phone: &Phone, groups: &[String]) -> Value {
    let next = |id: &String| phone.device.next_group(id.parse().ok()?);
    groups.iter().filter_map(|id| Some(json!([id, next(id)?.to_string()]))).collect()
}

pub(crate) fn group(phone: &Phone, id: GroupId) -> Result<Option<Group>, Missing> {
    if let Some(title) = phone.siblings.seatless(&phone.device).remove(&id) {
        let (summary, read) = (seatless_summary(phone, id, title), phone.history.floor());
        return Ok(Some(Group { summary, departed: true, read, ..Group::default() }));
    }
    let Some(group) = phone.device.group(id) else { return Ok(None) };
    let (preferences, people) = (phone.notes.preferences.get(id), people(group));
    let admins = Vec::from_iter(people.iter().filter(|it| it.1.is_admin).map(|it| it.0.clone()));
    // The chat marks its count of unread messages, which includes the mentions that have been seen.
    let mentioned = phone.history.unread(id).mentioned;
    Ok(Some(Group {
        summary: Summary { mentioned, ..summary(phone, group)? },
        topic: group.topic().into(),
        people: people.len(),
        devices: group.member_count(),
        epoch: group.epoch(),
        code: group.agreement().as_ref().map(agreement_code),
        policy: group.policy().map(|it| Rules::of(it, &admins)),
        rejected: lasting_rejection(&phone.device).is_some(),
        changing: group.intents().count() > group.renames().count(),
        renaming: group.is_renaming(),
        removal_failed: group.has_failed_removal(),
        leaving: group.is_leaving(phone.device.id()),
        departed: has_left(&phone.device, group),
        unadded: group.unadded(),
        passed_by: group.passed_by(),
        read: phone.history.read_mark(preferences.read),
        lifetime_s: preferences.lifetime_s,
    }))
}

/// The codes of a group's latest epochs, from this one on.
pub(crate) fn codes(phone: &Phone, group: GroupId, since: u64) -> Value {
    let agreements = phone.agreements.get(&group).into_iter().flatten().filter(|it| it.0 >= since);
    agreements.map(|(epoch, it)| json!({ "epoch": epoch, "code": agreement_code(it) })).collect()
}

/// The rows around a position, or else the latest.
pub(crate) fn timeline(
    phone: &Phone,
    group: GroupId,
    around: Option<Position>,
) -> Result<views::Stretch, Missing> {
    let Stretch { items, earlier, later } = phone.history.stretch(group, around, WINDOW)?;
    let quoted = items.iter().map(|item| {
        let record = item.said().and_then(|said| said.reply_to);
        record.map_or(Ok(None), |record| phone.history.message(group, record))
    });
    let quoted = quoted.collect::<Result<Vec<_>, _>>()?;
    let queued = Queued::of(&phone.device, group);
    let shown = items.iter().zip(quoted).map(|(item, quoted)| {
        let mut row = rows::row(item, quoted, &queued, phone.device.person());
        match &mut row.body {
            RowBody::Message(message) => {
                phone.mark_mentions(group, item, message);
                message.progress = phone.fetch_progress(item.position);
            }
            RowBody::Notice(Notice::Failed(unsent) | Notice::Unknown(unsent)) => {
                unsent.has_copy = phone.notes.failed_files.contains_key(&item.position);
                if let Some(edit) = phone.history.failed_edit(group, item.position) {
                    (unsent.text, unsent.edits) =
                        (Some(edit.text.as_str().into()), Some(edit.record));
                }
            }
            RowBody::Notice(_) => {}
        }
        row
    });
    Ok(views::Stretch { rows: shown.collect(), earlier, later, unsent: unsent(phone, group) })
}

/// The user's messages that the timeline does not have yet.
fn unsent(phone: &Phone, group: GroupId) -> Vec<Pending> {
    let unsent = phone.device.group(group).into_iter().flat_map(|view| {
        let waits = BTreeMap::from_iter(view.waits());
        view.pending().filter_map(move |(id, bytes)| {
            let is_wanted = !phone.notes.operations.is_retracted(group, id);
            let payload = Payload::parse(bytes).filter(|_| is_wanted)?;
            let text = payload.as_text();
            let is_correcting = phone.notes.correcting.contains(&(group.to_string(), id));
            Some(Pending {
                id,
                text: text.map(String::from),
                mentions: phone.mention_spans(
                    group,
                    text.unwrap_or_default(),
                    &payload.not_mentioned,
                ),
                file: payload.as_file().map(Enclosure::from),
                progress: phone.progress(group, Task::Sending(id)),
                wait: waits[&id].map(|it| it.to_string()),
                correcting: view.can_cancel(id) && is_correcting,
                cancellable: view.can_cancel(id),
                withdrawn: !view.means_to_send(id),
            })
        })
    });
    unsent.collect()
}

#[derive(Default)]
struct Person {
    devices: usize,
    is_admin: bool,
}

/// A group's people, by handle. It reads each member's certificate once.
fn people(group: GroupView) -> BTreeMap<String, Person> {
    let mut people = BTreeMap::<_, Person>::new();
    let members = group.members().into_iter().map(|it| (it.person, it.account, 1));
    let awaited = group.awaited().into_iter().map(|it| (it.person, it.account, 0));
    for (handle, account, devices) in members.chain(awaited) {
        let person = people.entry(handle).or_default();
        person.devices += devices;
        person.is_admin |= group.is_admin(account);
    }
    people
}

/// The people whose handles or known names hold `filter`, and `also` these: the admins first, and
/// then by handle.
pub(crate) fn members(
    phone: &Phone,
    group: GroupId,
    filter: &str,
    also: &[String],
    limit: usize,
) -> Value {
    let (all, filter) =
        (phone.device.group(group).map(people).unwrap_or_default(), search_key(filter));
    let also = BTreeSet::from_iter(also);
    let matches = |handle: &String| {
        let mut names = phone.notes.display_names.get(handle).into_iter().chain([handle.as_str()]);
        also.contains(handle) || names.any(|it| search_key(it).contains(&filter))
    };
    let mut found = Vec::from_iter(all.iter().filter(|(handle, _)| matches(handle)));
    found.sort_by_key(|(_, person)| !person.is_admin);
    let people = found.iter().take(limit).map(|(handle, it)| Member {
        person: handle.to_string(),
        devices: it.devices,
        admin: it.is_admin,
    });
    json!({ "people": Vec::from_iter(people), "found": found.len(), "total": all.len() })
}

/// Who has reacted to the message at a position, by emoji.
pub(crate) fn reactors(phone: &Phone, group: GroupId, at: Position) -> Result<Value, Missing> {
    let item = phone.history.item(group, at)?.map(|it| Queued::of(&phone.device, group).apply(it));
    let mut people = BTreeMap::<_, Vec<_>>::new();
    for (person, emoji) in item.iter().filter_map(|it| it.said()).flat_map(|it| &it.reactions) {
        people.entry(emoji).or_default().push(person);
    }
    let lists = people
        .iter()
        .take(REACTIONS)
        .map(|(emoji, all)| json!([emoji, People::of(all.iter().copied(), REACTORS)]));
    Ok(lists.collect())
}

/// Which of these people are members, and which are not.
pub(crate) fn presence(phone: &Phone, group: GroupId, people: Vec<String>) -> Value {
    let group = phone.device.group(group).filter(|_| !people.is_empty());
    let members = group.map(|it| it.handles()).unwrap_or_default();
    let (present, absent): (Vec<_>, _) = people.into_iter().partition(|it| members.contains(it));
    json!({ "present": present, "absent": absent })
}

/// Each of these names that is another spelling of a member's handle or of one of `handles`, with that.
pub(crate) fn respell(
    phone: &Phone,
    people: &[String],
    group: Option<GroupId>,
    handles: Vec<String>,
) -> Value {
    let members = group.and_then(|it| phone.device.group(it)).into_iter().flat_map(GroupView::roll);
    let known = HandleSet::from_iter(members.chain(handles));
    let handle = |name: &String| known.get(name).filter(|it| *it != name);
    people.iter().filter_map(|name| Some(json!([name, handle(name)?]))).collect()
}

/// The ids of the groups whose names hold these words. A direct conversation also goes by the other
/// person's display name.
pub(crate) fn groups_named(phone: &Phone, words: &str) -> Value {
    let words = search_key(words);
    let named = phone.device.groups().filter(|group| {
        let given = group.direct_peer().and_then(|it| phone.notes.display_names.get(&it.person));
        given.into_iter().chain([group.name()]).any(|it| search_key(it).contains(&words))
    });
    let mut seatless = phone.siblings.seatless(&phone.device);
    seatless.retain(|_, it| search_key(&it.name).contains(&words));
    named.map(|it| it.id()).chain(seatless.into_keys()).map(|it| it.to_string()).collect()
}

/// What the user is to judge of an unconfirmed group.
pub(crate) fn unverified_rejoin(phone: &Phone, group: GroupId, limit: usize) -> Value {
    let Some(UnverifiedRejoin { number, strangers }) =
        phone.device.group(group).and_then(|it| it.unverified_rejoin())
    else {
        return Value::Null;
    };
    let shown = strangers.iter().take(limit);
    let shown = shown.map(|it| json!({ "person": it.person, "device": it.device.to_string() }));
    json!({ "number": number, "strangers": shown.collect::<Value>(), "total": strangers.len() })
}

/// The latest `limit` matches. If segments were missing, the same search goes on from where it stopped.
pub(crate) fn search(
    phone: &mut Phone,
    words: &str,
    group: Option<GroupId>,
    limit: usize,
) -> Result<Value, Missing> {
    let Phone { search: searching, history, device, .. } = phone;
    searching.take_if(|it| (it.search.words(), it.group, it.limit) != (words, group, limit));
    let Searching { search, as_of, steps, told, .. } = searching.get_or_insert_with(|| Searching {
        search: group.into_iter().fold(Search::new(history, words, limit + 1), Search::within),
        group,
        limit,
        as_of: history.applied(),
        steps: 0,
        told: 0,
    });
    // A message with a queued change is judged by how it will read.
    let groups = device.groups().map(|it| it.id()).filter(|id| group.is_none_or(|it| it == *id));
    let mut queued = BTreeMap::from_iter(groups.map(|id| (id, Queued::of(device, id))));
    let mut changing = Vec::new();
    for (group, queued) in &queued {
        for record in queued.records() {
            changing.extend(history.message(*group, record)?.map(|it| (*group, it)));
        }
    }
    let missing = search.advance(history).err();
    let is_partial = missing.is_some();
    let mut hits = Vec::from_iter(search.hits().iter().map(|(group, item)| (*group, item)));
    let has_more = hits.len() > limit;
    hits.retain(|hit| changing.iter().all(|it| it.1.position != hit.1.position));
    changing
        .retain(|(group, it)| queued[group].apply(it).said().is_some_and(|it| it.matches(words)));
    hits.extend(changing);
    hits.sort_by_key(|(_, item)| Reverse(item.time_ms));
    *steps += 1;
    if let Some(missing) = missing.filter(|_| *steps <= QUIET_STEPS || hits.len() == *told) {
        return Err(missing);
    }
    *told = hits.len();
    let shown = hits.iter().take(limit).map(|(group, item)| {
        let queued = queued.entry(*group).or_insert_with(|| Queued::of(device, *group));
        json!({ "group": group.to_string(), "row": rows::row(item, None, queued, device.person()) })
    });
    let found = json!({ "hits": shown.collect::<Value>(), "more": has_more || hits.len() > limit, "asOf": as_of, "partial": is_partial });
    searching.take_if(|_| !is_partial);
    Ok(found)
}
