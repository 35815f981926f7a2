//! The shapes that `--json` prints. `docs/cli.md` describes them.

use hawser_client::conversation::amended_record;
use hawser_client::timeline::{Cause, EARLIER, Entry, Kind, Message, Position};
use hawser_client::{AskedBy, GroupView, Hold, Label, Peer, Person, Wait};
use hawser_protocol::wire::payload::Kind as Says;
use hawser_protocol::wire::{Attachment, Payload, Policy};
use hawser_protocol::{AccountId, DeviceId};
use serde_json::{Value, json};

use super::text::who;

pub(super) fn peer(peer: &Peer) -> Value {
    let is_known = peer.account != AccountId::default() || peer.device != DeviceId::default();
    let account = is_known.then(|| peer.account.to_string());
    let device = is_known.then(|| peer.device.to_string());
    json!({ "person": peer.person, "account": account, "device": device })
}

pub(super) fn person(person: &Person) -> Value {
    json!({ "person": person.person, "account": person.account.to_string() })
}

pub(super) fn peers(peers: &[Peer]) -> Value {
    peers.iter().map(peer).collect()
}

pub(super) fn policy(policy: &Policy, admins: &[String]) -> Value {
    let [add, remove, post] = [policy.add(), policy.remove(), policy.post()].map(who);
    json!({ "add": add, "remove": remove, "post": post, "admins": admins })
}

pub(super) fn group(group: GroupView) -> Value {
    json!({
        "group": group.id().to_string(),
        "name": group.name(),
        "unverified_name": group.unverified_name(),
        "direct": group.direct_state().map(|it| json!({ "with": group.addressee().as_ref().map(person), "state": it.name() })),
        "topic": group.topic(),
        "status": group.status().name(),
        "request": group.request().map(|it| json!({ "adder": peer(&it.adder), "paused": it.paused })),
        "trouble": group.trouble().map(ToString::to_string),
        "restart": group.restart().map(|it| {
            let successor = it.successor().map(|it| it.to_string());
            let mut shown = json!({ "state": it.name(), "successor": successor, "text": it.to_string() });
            if let Some(plan) = group.restart_plan() {
                shown["plan"] = json!({ "number": plan.number, "people": plan.people });
            }
            shown
        }),
        "delayed": group.delayed(),
        "epoch": group.epoch(),
        "devices": group.member_count(),
        "unsent": group.unsent().count(),
        "waiting_for": group.unsent().find_map(|(id, _)| group.hold(id)).map(Hold::name),
        "wait": group.next_wait().map(Wait::name),
    })
}

pub(super) fn file(file: &Attachment) -> Value {
    let Attachment { media_type, size, width, height, .. } = file;
    json!({ "name": file.safe_name(), "media_type": media_type, "size": size, "width": width, "height": height })
}

pub(super) fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

pub(super) fn entry(position: Position, entry: &Entry) -> Value {
    let text = |bytes: &[u8]| Payload::parse(bytes)?.as_text().map(String::from);
    let mut object = match &entry.kind {
        Kind::Message(message) => {
            let mut object = payload(&message.payload);
            (object["sender"], object["own"]) =
                (peer(&message.sender), json!(entry.ends.is_some()));
            (object["record"], object["epoch"]) = (json!(message.record), json!(message.epoch));
            // An earlier amendment is stored with its message's epoch.
            if EARLIER.contains(&position) && amended_record(entry).is_some() {
                object["epoch"] = Value::Null;
            }
            object
        }
        Kind::Epoch { epoch, agreement, cause } => {
            let mut object = self::cause(cause);
            (object["epoch"], object["agreement"]) = (json!(epoch), json!(hex(agreement)));
            object
        }
        Kind::Reapplied(it) => json!({ "kind": "reapplied", "record": it.record }),
        Kind::Corrected { record } => json!({ "kind": "reapplied", "record": null, "of": record }),
        Kind::Declined { .. } => json!({ "kind": "declined" }),
        Kind::Removed { epoch, by } => {
            json!({ "kind": "removed", "epoch": epoch, "by": by.as_ref().map(peer) })
        }
        Kind::Forgotten { .. } => json!({ "kind": "removed", "epoch": null, "by": null }),
        Kind::Renamed { by, name } => {
            let Label { name, topic } = Label::parse(name);
            json!({ "kind": "renamed", "by": peer(by), "name": name, "topic": topic })
        }
        Kind::Done { epoch } => json!({ "kind": "done", "epoch": epoch }),
        Kind::Disappeared { .. } => json!({ "kind": "done", "epoch": null }),
        Kind::Failed { reason, payload } => {
            json!({ "kind": "failed", "reason": reason, "text": payload.as_deref().and_then(text) })
        }
        Kind::Partial { reason } => json!({ "kind": "partial", "reason": reason }),
        Kind::Unknown { reason, payload } => {
            json!({ "kind": "unknown", "reason": reason, "text": payload.as_deref().and_then(text) })
        }
        Kind::Overtaken { count } => json!({ "kind": "overtaken", "count": count }),
        Kind::Undecryptable { record, sender } => {
            json!({ "kind": "undecryptable", "record": record, "sender": peer(sender) })
        }
        kind @ (Kind::Gap { from, reason } | Kind::Delayed { from, reason }) => {
            let delayed = matches!(kind, Kind::Delayed { .. });
            json!({ "kind": "gap", "record": from, "reason": reason, "delayed": delayed })
        }
        Kind::Outdated { message, .. } => {
            let reason = Message::outdated_reason(&message.sender);
            json!({ "kind": "gap", "record": message.record, "reason": reason, "delayed": false })
        }
        Kind::Unconfirmed { strangers } => {
            json!({ "kind": "unconfirmed", "strangers": peers(strangers) })
        }
        Kind::Alarm { record, reason } => {
            json!({ "kind": "alarm", "record": record, "reason": reason })
        }
    };
    object["position"] = json!(position);
    object["group"] = json!(entry.group.to_string());
    object["time_ms"] = json!(entry.time_ms);
    object
}

fn payload(bytes: &[u8]) -> Value {
    match Payload::parse(bytes).and_then(|it| it.kind) {
        Some(Says::Text(it)) => json!({
            "kind": "message",
            "text": it.body,
            "file": it.file.as_ref().filter(|it| it.is_sound()).map(file),
            "reply_to": (it.reply_to != 0).then_some(it.reply_to),
            "lifetime_s": (it.lifetime_s != 0).then_some(it.lifetime_s),
        }),
        Some(Says::Reaction(it)) => {
            json!({ "kind": "reaction", "of": it.record, "emoji": it.emoji })
        }
        Some(Says::Edit(it)) => json!({ "kind": "edit", "of": it.record, "text": it.body }),
        Some(Says::Deletion(it)) => {
            json!({ "kind": "deletion", "of": it.record, "by_admin": it.as_admin })
        }
        None => json!({ "kind": "message", "text": null }),
    }
}

fn cause(cause: &Cause) -> Value {
    let asked = |all: &[AskedBy]| {
        Value::from_iter(all.iter().map(|it| json!({ "by": peer(&it.by), "people": it.people })))
    };
    match cause {
        Cause::Founded => json!({ "kind": "founded" }),
        Cause::Added { by } => json!({ "kind": "added", "by": by.as_ref().map(peer) }),
        Cause::Rejoined { record } => json!({ "kind": "rejoined", "record": record }),
        Cause::Commit { committer, added, removed, staying, policy, admins, roll, askers } => {
            json!({
                "kind": "commit",
                "committer": peer(committer),
                "added": peers(added),
                "removed": peers(removed),
                "staying": staying,
                "seated": roll.seated,
                "reserved": roll.reserved,
                "struck": roll.struck,
                "policy": policy.as_ref().map(|it| self::policy(it, admins)),
                "added_by": asked(&askers.added_by),
                "removed_by": asked(&askers.removed_by),
                "left": askers.left,
                "policy_by": askers.policy_by.as_ref().map(peer),
            })
        }
    }
}
