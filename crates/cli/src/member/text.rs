//! Words for people. Whatever another member or a relay wrote passes through here, so that it
//! can neither drive the terminal nor pose as another line.

use std::collections::BTreeSet;

use anstyle::{AnsiColor, Style};
use hawser_client::conversation::{MessageView, Words};
use hawser_client::timeline::{Cause, Entry, Kind};
use hawser_client::{AskedBy, DirectState, GroupRequest, GroupView, Label, Peer};
use hawser_protocol::GroupId;
use hawser_protocol::text::fold;
use hawser_protocol::wire::payload::Kind as Says;
use hawser_protocol::wire::{Attachment, Payload, Policy, Who};
use indicatif::HumanBytes;
use jiff::Timestamp;
use jiff::tz::TimeZone;

pub(super) const DIM: Style = Style::new().dimmed();
pub(super) const BOLD: Style = Style::new().bold();
pub(super) const ALERT: Style = AnsiColor::Red.on_default().bold();
const INKS: [AnsiColor; 5] =
    [AnsiColor::Green, AnsiColor::Yellow, AnsiColor::Blue, AnsiColor::Magenta, AnsiColor::Cyan];
/// A list of more names than this is cut short.
const NAMES: usize = 8;
const UNREADABLE: &str = "[a kind of message that this version cannot show]";

/// Untrusted text, made safe for one line.
pub(super) fn line(text: &str) -> String {
    let turns = |it| matches!(it, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    text.replace('\t', " ").replace(|it: char| it.is_control() || turns(it), "\u{fffd}")
}

/// The start of an id, which is enough to name it in a command.
pub(super) fn short(id: impl ToString) -> String {
    id.to_string().chars().take(8).collect()
}

pub(super) fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

pub(super) fn names<'a>(people: impl IntoIterator<Item = &'a String>) -> String {
    let people: BTreeSet<_> = people.into_iter().collect();
    let mut names: Vec<_> = people.iter().take(NAMES).map(|name| line(name)).collect();
    names.extend((people.len() > NAMES).then(|| count(people.len() - NAMES, "other")));
    match names.split_last() {
        None => "nobody".into(),
        Some((only, [])) => only.clone(),
        Some((last, rest)) => format!("{} and {last}", rest.join(", ")),
    }
}

/// Rows in columns, under a heading.
pub(super) fn table<const N: usize>(heading: [&str; N], rows: &[[String; N]]) -> String {
    let heading = heading.map(String::from);
    let width =
        |column: usize| rows.iter().chain([&heading]).map(|row| row[column].chars().count()).max();
    let widths: [usize; N] = std::array::from_fn(|column| width(column).unwrap_or_default());
    let lay = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter()
        .fold(format!("{DIM}{}{DIM:#}", lay(&heading)), |table, row| table + "\n" + &lay(row))
}

/// Each device with its owner, as a known person's new device is as much a stranger as any.
pub(super) fn strangers(peers: &[Peer]) -> String {
    let named = peers.iter().map(|peer| format!("{} ({})", line(&peer.person), peer.device));
    if peers.is_empty() { "nobody".into() } else { Vec::from_iter(named).join(", ") }
}

pub(super) fn who(who: Who) -> &'static str {
    match who {
        Who::Anyone | Who::AnyoneSparingAdmins => "anyone",
        Who::Admins => "admins",
    }
}

pub(super) fn policy(policy: &Policy, admins: &[String]) -> String {
    let [add, remove, post] = [policy.add(), policy.remove(), policy.post()].map(who);
    let absent = policy.admins.len().saturating_sub(admins.len());
    let absent =
        if absent == 0 { String::new() } else { format!(" ({absent} more not in the group)") };
    format!(
        "{add} may add, {remove} may remove, {post} may post; admins: {}{absent}",
        names(admins)
    )
}

/// The same, for a group that may be a direct conversation.
pub(super) fn rules(group: GroupId, rules: &Policy, admins: &[String]) -> String {
    if group.is_direct() { "it is for these two people only".into() } else { policy(rules, admins) }
}

/// An entry as a line of conversation, unless it is mere bookkeeping.
pub(super) fn entry(entry: &Entry) -> Option<String> {
    let (style, words) = match &entry.kind {
        Kind::Message(message) => {
            let (name, ink) = (line(&message.sender.person), ink(&message.sender.person));
            let number = entry.file().and(message.record).map(|it| format!("{DIM}#{it}{DIM:#} "));
            let (number, words) = (number.unwrap_or_default(), payload(&message.payload));
            (Style::new(), format!("{ink}{name}:{ink:#} {number}{words}"))
        }
        Kind::Epoch { cause: Cause::Founded, .. } if entry.group.is_direct() => {
            (DIM, "* You started this conversation".into())
        }
        Kind::Removed { .. } | Kind::Forgotten { .. } if entry.group.is_direct() => {
            (ALERT, "* This conversation has ended".into())
        }
        Kind::Epoch { cause, .. } => (DIM, format!("* {}", change(cause)?)),
        Kind::Done { .. } | Kind::Disappeared { .. } => return None,
        Kind::Declined { .. } | Kind::Reapplied(_) => return None,
        Kind::Removed { by: Some(by), .. } => {
            let by = line(&by.person);
            (
                ALERT,
                format!(
                    "* Removed by {by}: you are no longer in this group, and cannot read what follows"
                ),
            )
        }
        Kind::Removed { .. } | Kind::Forgotten { .. } => {
            (ALERT, "* You are no longer in this group, and cannot read what follows".into())
        }
        Kind::Renamed { by, name } => {
            let Label { name, topic } = Label::parse(name);
            let topic = if topic.is_empty() { "" } else { &format!(": {}", line(topic)) };
            (DIM, format!("* {} named the group \"{}\"{topic}", line(&by.person), line(name)))
        }
        Kind::Failed { reason, payload: Some(bytes) } => {
            (ALERT, format!("! Not sent, as {}: {}", line(reason), payload(bytes)))
        }
        Kind::Failed { reason, .. } => (ALERT, format!("! Not done: {}", line(reason))),
        Kind::Partial { reason } => (ALERT, format!("! Done only in part: {}", line(reason))),
        Kind::Unknown { reason, payload: Some(bytes) } => {
            (ALERT, format!("! Perhaps sent, but {}: {}", line(reason), payload(bytes)))
        }
        Kind::Unknown { reason, .. } => (ALERT, format!("! Perhaps done, but {}", line(reason))),
        Kind::Overtaken { count: unsent } => {
            let unsent = count(*unsent, "message");
            (ALERT, format!("! Those whom you removed will not get {unsent} that you had queued"))
        }
        Kind::Undecryptable { sender, .. } => {
            (ALERT, format!("! A message from {} could not be decrypted", line(&sender.person)))
        }
        Kind::Gap { reason, .. } => {
            (ALERT, format!("! Messages are missing here: {}", line(reason)))
        }
        Kind::Delayed { reason, .. } => {
            let what = "! Messages are delayed until a member that has their keys is online";
            (ALERT, format!("{what}: {}", line(reason)))
        }
        Kind::Unconfirmed { strangers: new } => {
            let why = "! Nobody you knew here has vouched for this group, so nothing is sent";
            (ALERT, format!("{why}. New to you: {}. See `hawser confirm`.", strangers(new)))
        }
        Kind::Alarm { reason, .. } => (ALERT, format!("! A relay misbehaved: {}", line(reason))),
    };
    Some(format!("{DIM}{}{DIM:#} {style}{words}{style:#}", time(entry.time_ms)))
}

/// What a message says. Its later lines are marked as such.
pub(super) fn payload(bytes: &[u8]) -> String {
    match Payload::parse(bytes).and_then(|it| it.kind) {
        Some(Says::Text(text)) => {
            let words = captioned(text.file.as_ref().filter(|it| it.is_sound()), &text.body);
            if text.reply_to == 0 { words } else { format!("[to #{}] {words}", text.reply_to) }
        }
        Some(Says::Edit(edit)) => format!("[edits #{}] {}", edit.record, lines(&edit.body)),
        Some(Says::Reaction(it)) => format!("[reacts to #{}] {}", it.record, line(&it.emoji)),
        Some(Says::Deletion(it)) if it.as_admin => {
            format!("[#{} is deleted by an admin]", it.record)
        }
        Some(Says::Deletion(it)) => format!("[deletes #{}]", it.record),
        None => UNREADABLE.into(),
    }
}

/// A message as it now reads, with its number and its reactions.
pub(super) fn said(time_ms: u64, said: &MessageView) -> String {
    let words = match &said.words {
        Words::Text(text) => captioned(said.file.as_deref(), text),
        Words::Deleted => "[deleted]".into(),
        Words::DeletedByAdmin => "[deleted by an admin]".into(),
        Words::Unreadable => UNREADABLE.into(),
    };
    let notes = said.reply_to.map(|record| format!("to #{record}")).into_iter();
    let notes = notes.chain(said.is_edited().then(|| "edited".into()));
    let notes = notes.chain(said.reactions.iter().map(|(who, it)| line(&format!("{who} {it}"))));
    let notes: String = notes.map(|note| format!(" ({note})")).collect();
    let number = said.record.map_or("?".into(), |record| record.to_string());
    let (time, name, ink) = (time(time_ms), line(&said.sender.person), ink(&said.sender.person));
    format!("{DIM}#{number} {time}{DIM:#} {ink}{name}:{ink:#} {words}{DIM}{notes}{DIM:#}")
}

fn captioned(file: Option<&Attachment>, text: &str) -> String {
    let file = file.map(|it| format!("[file {}, {}] ", it.safe_name(), HumanBytes(it.size.into())));
    file.unwrap_or_default() + &lines(text)
}

fn lines(text: &str) -> String {
    text.lines().map(line).collect::<Vec<_>>().join("\n    | ")
}

fn change(cause: &Cause) -> Option<String> {
    let (added, removed, staying, rules, admins, roll, askers) = match cause {
        Cause::Founded => return Some("You made the group".into()),
        Cause::Added { by } => return Some(format!("You were added{}", by_whom(by.as_ref()))),
        Cause::Rejoined { .. } => {
            return Some("You have new keys, and can read on from here".into());
        }
        Cause::Commit { added, removed, staying, policy, admins, roll, askers, .. } => {
            (added, removed, staying, policy, admins, roll, askers)
        }
    };
    let explained = askers.explained();
    let list = |peers: &[Peer], stays, verb| {
        let is_staying = |it| staying.contains(it) && !roll.first_seated.contains(it);
        let peers = Vec::from_iter(peers.iter().filter(|it| {
            is_staying(&it.person) == stays && (stays || !explained.contains(&it.person))
        }));
        let people: BTreeSet<_> = peers.iter().map(|peer| &peer.person).collect();
        let devices = if peers.len() > people.len() {
            format!(" ({} devices)", peers.len())
        } else {
            String::new()
        };
        (!peers.is_empty()).then(|| format!("{verb}: {}{devices}", names(people)))
    };
    let by = by_whom(askers.policy_by.as_ref());
    let rules = rules.as_ref().map(|rules| format!("New rules{by}: {}", policy(rules, admins)));
    let linked =
        Vec::from_iter(added.iter().filter(|it| !roll.seated.contains(&it.person)).cloned());
    let named = |people: &[String], verb| {
        (!people.is_empty()).then(|| format!("{verb}: {}", names(people)))
    };
    let asked = |all: &[AskedBy], verb| {
        let one = |it: &AskedBy| format!("{verb}{}: {}", by_whom(Some(&it.by)), names(&it.people));
        Some(Vec::from_iter(all.iter().map(one)).join(". ")).filter(|it| !it.is_empty())
    };
    let struck = Vec::from_iter(roll.struck.iter().filter(|it| !explained.contains(it)).cloned());
    let has_adder = roll.reserved.iter().all(|it| explained.contains(it));
    let parts = [
        asked(&askers.added_by, "Added"),
        named(&roll.on_new_devices(), "Joined on a new device"),
        list(added, false, "Joined"),
        named(
            &roll.reserved,
            if has_adder { "With no device yet" } else { "Added, with no device yet" },
        ),
        asked(&askers.removed_by, "Removed"),
        named(&askers.left, "Left"),
        named(&struck, "Removed, with no device"),
        list(removed, false, "Left or removed"),
        list(&linked, true, "Added a device"),
        list(removed, true, "Lost a device, but is still here"),
        rules,
    ];
    parts.into_iter().flatten().reduce(|all, part| format!("{all}. {part}"))
}

fn by_whom(asker: Option<&Peer>) -> String {
    asker.map(|it| format!(" by {}", line(&it.person))).unwrap_or_default()
}

fn ink(person: &str) -> Style {
    INKS[person.bytes().map(usize::from).sum::<usize>() % INKS.len()].on_default().bold()
}

pub(super) fn time(time_ms: u64) -> String {
    let instant = time_ms.try_into().ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    let [then, now] = [instant.unwrap_or_default(), Timestamp::now()]
        .map(|it| TimeZone::system().to_datetime(it));
    let today = then.date() == now.date();
    then.strftime(if today { "%H:%M" } else { "%Y-%m-%d %H:%M" }).to_string()
}

/// What to call a group. Only a direct conversation's title begins with `@`.
pub(super) fn title(group: GroupView) -> String {
    let unverified = |name| format!("{} (name not verified)", line(name));
    match group.unverified_name().map_or_else(|| line(group.name()), unverified) {
        title if group.direct_peer().is_some() => format!("@{title}"),
        title if fold(&title).trim_start().starts_with('@') => format!("group {title}"),
        title => title,
    }
}

/// What the user should know before relying on what a group shows, if anything.
pub(super) fn warning(group: GroupView) -> Option<String> {
    if let Some(GroupRequest { adder, paused }) = group.request() {
        let (adder, id) = (line(&adder.person), short(group.id()));
        let pause = if paused { ", and nothing more is fetched until you answer" } else { "" };
        let did = if group.id().is_direct() {
            "started this conversation"
        } else {
            "added you to this group"
        };
        return Some(format!(
            "{adder}, whom you do not know, {did}{pause}: hawser accept {id}, or hawser decline {id}"
        ));
    }
    let peer = line(group.name());
    match group.direct_state() {
        Some(DirectState::AwaitingPeer) => {
            return Some(format!("{peer} has no device here yet, so messages wait on this one"));
        }
        Some(DirectState::AwaitingSeat) => {
            return Some(format!(
                "messages wait until this device is added: by {peer}'s once that is online, or by `hawser devices share` on another of yours"
            ));
        }
        _ => {}
    }
    if group.trouble().is_none() && group.delayed() > 0 {
        let delayed = count(group.delayed(), "message");
        return Some(format!("{delayed} will be shown once a member that has the keys is online"));
    }
    let trouble = line(&group.trouble()?.to_string());
    Some(match group.is_set_aside() {
        _ if group.trouble() == Some(&hawser_client::Trouble::Damaged) => {
            format!("this group is set aside, as {trouble}. Use another device for it")
        }
        true => format!(
            "this group is set aside, as {trouble}. To try again now: hawser retry {}",
            short(group.id())
        ),
        false => format!("this group is held up, as {trouble}"),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_can_neither_drive_the_terminal_nor_forge_a_line() {
        let bytes = Payload::text("hi\x1b[2J\r\u{9b}\u{202e}\n09:00 ada: resign").to_bytes();
        let shown = "hi\u{fffd}[2J\u{fffd}\u{fffd}\u{fffd}\n    | 09:00 ada: resign";
        assert_eq!(payload(&bytes), shown);
    }
}
