//! Items and other values, as the page takes them.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use hawser_client::conversation::{Body, Item, MessageView, Words};
use hawser_client::timeline::{Cause, Kind};
use hawser_client::{Announcement, Device, Label, Listing, Peer, Person, PushStatus};
use hawser_protocol::ListedDevice;
use hawser_protocol::wire::{Attachment, Block, Payload, Policy, Who, payload};
use serde_json::{Value, json};

use crate::notes::Notes;
use crate::queued::Queued;

/// A longer list of people is cut short.
const NAMES: usize = 4;

/// `quoted` is the message that it answers.
pub(crate) fn row(item: &Item, quoted: Option<&Item>, queued: &Queued, me: &str) -> Value {
    let is_direct = queued.group.is_direct();
    let (item, quoted) = (queued.apply(item), quoted.map(|it| queued.apply(it)));
    let mut row = match &item.body {
        Body::MessageView(said) => message(said, quoted.as_deref(), me),
        Body::Notice(kind) => notice(kind),
    };
    row["direct"] = is_direct.into();
    row["changing"] = matches!(item, Cow::Owned(_)).into();
    (row["position"], row["timeMs"]) = (item.position.into(), item.time_ms.into());
    row
}

pub(crate) fn policy(policy: &Policy, admins: &[String]) -> Value {
    let [add, remove, post] =
        [policy.add(), policy.remove(), policy.post()].map(|who| who == Who::Admins);
    json!({ "adminsOnly": { "add": add, "remove": remove, "post": post }, "admins": admins })
}

pub(crate) fn listing(listing: &Listing) -> Value {
    let people = listing.people().into_iter().map(|(Person { account, person }, peers)| {
        let devices: Value = peers.iter().map(|peer| peer.device.to_string()).collect();
        let name = listing.display_names.get(&account);
        json!({ "person": person, "account": account.to_string(), "displayName": name, "devices": devices })
    });
    let absence = listing.absence.filter(|_| listing.awaited.is_empty()).map(|it| it.to_string());
    json!({ "people": people.collect::<Value>(), "more": listing.more, "absence": absence, "generation": listing.direct_generation, "hasBlocked": listing.has_blocked })
}

pub(crate) fn block(block: &Block) -> Value {
    json!({ "account": block.account.to_string(), "person": block.handle })
}

/// The name by which the page knows an invitation.
pub(crate) fn invitation(key: &[u8]) -> String {
    STANDARD.encode(key)
}

/// One of the person's own devices.
pub(crate) fn device(device: &ListedDevice, name: Option<&String>, is_revoking: bool) -> Value {
    json!({
        "device": device.id.to_string(),
        "invitation": invitation(&device.invitation),
        "name": name,
        "enrolledMs": device.enrolled_ms,
        "revoking": is_revoking,
    })
}

/// How the device's push subscription stands.
pub(crate) fn push(device: &Device, notes: &Notes) -> Value {
    let (status, why) = match device.push_status() {
        PushStatus::Off => ("off", None),
        PushStatus::Pending => ("pending", None),
        PushStatus::On => ("on", None),
        PushStatus::Dropped(denial) => ("dropped", Some(denial.detail)),
    };
    json!({ "key": device.push_key(), "lacksKey": notes.lacks_push_key, "hosts": notes.push_hosts, "forbidden": notes.is_push_forbidden, "status": status, "why": why })
}

pub(crate) fn announcement(announcement: &Announcement) -> Value {
    match announcement {
        Announcement::NewDevice { device, .. } => json!({ "device": device.to_string() }),
        Announcement::ListRewritten => json!({ "device": null }),
    }
}

fn message(said: &MessageView, quoted: Option<&Item>, me: &str) -> Value {
    let quote = |item: &Item| {
        let (position, said) = (item.position, item.said()?);
        Some(json!({ "position": position, "from": said.sender.person, "text": said.excerpt()? }))
    };
    let mut counts = BTreeMap::<&str, usize>::new();
    said.reactions.values().for_each(|emoji| *counts.entry(emoji).or_default() += 1);
    json!({
        "kind": "message",
        "from": said.sender.person,
        "mine": said.sender.person == me,
        "record": said.record,
        "text": said.text(),
        "file": said.file.as_deref().map(file),
        "deleted": said.words.is_deleted(),
        "byAdmin": said.words == Words::DeletedByAdmin,
        "edited": said.is_edited(),
        "mentionsMe": said.mentions(me),
        "expiresMs": said.expires_ms,
        "unshown": said.is_unshown(),
        "isReply": said.reply_to.is_some(),
        "answersDeleted": quoted.and_then(Item::said).is_some_and(|it| it.words.is_deleted()),
        "quote": quoted.and_then(quote),
        "reactions": counts.into_iter().take(12).collect::<Vec<_>>(),
        "myReaction": said.reactions.get(me),
    })
}

fn notice(kind: &Kind) -> Value {
    let handle = |peer: &Option<Peer>| peer.as_ref().map(|it| it.person.clone());
    match kind {
        Kind::Epoch { cause: Cause::Founded, .. } => json!({ "kind": "founded" }),
        Kind::Epoch { cause: Cause::Added { by }, .. } => {
            json!({ "kind": "added", "by": handle(by) })
        }
        Kind::Epoch { cause: Cause::Rejoined { .. }, .. } => json!({ "kind": "rejoined" }),
        Kind::Epoch {
            cause: Cause::Commit { added, removed, staying, policy, admins, roll, askers, .. },
            ..
        } => {
            let explained = askers.explained();
            let is_open = |person: &String| !explained.contains(person);
            let reserved = BTreeSet::from_iter(&roll.reserved);
            let additions = askers.added_by.iter().map(|it| {
                let [joined, absent] = [false, true]
                    .map(|is| names(it.people.iter().filter(|it| reserved.contains(it) == is)));
                json!({ "by": it.by.person, "joined": joined, "reserved": absent })
            });
            let removals = askers.removed_by.iter();
            let removals =
                removals.map(|it| json!({ "by": it.by.person, "people": names(&it.people) }));
            let is_first =
                |person: &String| !staying.contains(person) || roll.first_seated.contains(person);
            json!({
                "kind": "change",
                "additions": Value::from_iter(additions),
                "removals": Value::from_iter(removals),
                "leavers": names(&askers.left),
                "joined": people(added, |person| is_open(person) && is_first(person)),
                "left": people(removed, |person| is_open(person) && !staying.contains(person)),
                "linked": people(added, |person| staying.contains(person) && !roll.seated.contains(person)),
                "seated": names(&roll.on_new_devices()),
                "reserved": names(roll.reserved.iter().filter(|it| is_open(it))),
                "struck": names(roll.struck.iter().filter(|it| is_open(it))),
                "unlinked": people(removed, |person| staying.contains(person)),
                "policy": policy.as_ref().map(|it| self::policy(it, admins)),
                "policyBy": handle(&askers.policy_by),
            })
        }
        Kind::Removed { by, .. } => json!({ "kind": "removed", "by": handle(by) }),
        Kind::Forgotten { .. } => json!({ "kind": "removed", "by": null }),
        Kind::Renamed { by, name } => {
            let Label { name, topic } = Label::parse(name);
            json!({ "kind": "renamed", "by": by.person, "name": name, "topic": topic })
        }
        Kind::Failed { reason, payload } | Kind::Unknown { reason, payload } => {
            let kind = if let Kind::Failed { .. } = kind { "failed" } else { "unknown" };
            let payload = payload.as_deref().and_then(Payload::parse);
            let text = payload.as_ref().and_then(Payload::as_text);
            let file = payload.as_ref().and_then(Payload::as_file).map(file);
            let mut row = json!({ "kind": kind, "reason": reason, "text": text, "file": file });
            if let Some(payload::Kind::Text(text)) = payload.and_then(|it| it.kind) {
                row["again"] = json!({ "replyTo": text.reply_to, "lifetimeS": text.lifetime_s });
            }
            row
        }
        Kind::Partial { reason } => json!({ "kind": "partial", "reason": reason }),
        Kind::Overtaken { count } => json!({ "kind": "overtaken", "count": count }),
        Kind::Undecryptable { sender, .. } => {
            json!({ "kind": "undecryptable", "from": sender.person })
        }
        Kind::Gap { reason, .. } => json!({ "kind": "gap", "reason": reason }),
        Kind::Delayed { reason, .. } => json!({ "kind": "delayed", "reason": reason }),
        Kind::Unconfirmed { .. } => json!({ "kind": "unconfirmed" }),
        Kind::Alarm { reason, .. } => json!({ "kind": "alarm", "reason": reason }),
        Kind::Message(_)
        | Kind::Reapplied(_)
        | Kind::Done { .. }
        | Kind::Disappeared { .. }
        | Kind::Declined { .. } => {
            unreachable!("a conversation has no such notice")
        }
    }
}

fn people(peers: &[Peer], wanted: impl Fn(&String) -> bool) -> Value {
    names(peers.iter().map(|peer| &peer.person).filter(|it| wanted(it)))
}

fn names<'a>(people: impl IntoIterator<Item = &'a String>) -> Value {
    let people = BTreeSet::from_iter(people);
    json!({ "names": people.iter().take(NAMES).collect::<Vec<_>>(), "count": people.len() })
}

/// A file, as a row has it.
pub(crate) fn file(file: &Attachment) -> Value {
    json!({
        "name": file.safe_name(),
        "mediaType": file.media_type,
        "size": file.size,
        "width": file.width,
        "height": file.height,
        "thumbnail": (!file.thumbnail.is_empty()).then(|| STANDARD.encode(&file.thumbnail)),
    })
}
