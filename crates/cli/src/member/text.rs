//! Words for people. Whatever another member or a relay wrote passes through here, so that it
//! can neither drive the terminal nor pose as another line.

use anstyle::{AnsiColor, Style};
use hawser_client::conversation::{MessageView, Words};
use hawser_client::timeline::{Entry, Kind};
pub(super) use hawser_client::transcript::line;
use hawser_client::view::{Change, Notice, People, Rules, Unsent};
use hawser_client::{DirectState, GroupRequest, GroupView, Peer};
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

/// The start of an id, which is enough to name it in a command.
pub(super) fn short(id: impl ToString) -> String {
    id.to_string().chars().take(8).collect()
}

pub(super) fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

pub(super) fn names<'a>(people: impl IntoIterator<Item = &'a String>) -> String {
    listed(&People::of(people, NAMES))
}

fn listed(people: &People) -> String {
    let mut names = Vec::from_iter(people.names.iter().map(|name| line(name)));
    names.extend((people.count > NAMES).then(|| count(people.count - NAMES, "other")));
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
    worded(&Rules::of(policy, admins))
}

fn worded(Rules { admins_only, admins, absent_admins }: &Rules) -> String {
    let [add, remove, post] = [admins_only.add, admins_only.remove, admins_only.post]
        .map(|it| who(if it { Who::Admins } else { Who::Anyone }));
    let absent = match absent_admins {
        0 => String::new(),
        absent => format!(" ({absent} more not in the group)"),
    };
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
        kind => notice(&Notice::of(kind, NAMES)?, entry.group.is_direct())?,
    };
    Some(format!("{DIM}{}{DIM:#} {style}{words}{style:#}", time(entry.time_ms)))
}

fn notice(notice: &Notice, is_direct: bool) -> Option<(Style, String)> {
    let aside = |words: &str| Some((DIM, format!("* {words}")));
    let alert = match notice {
        Notice::Founded if is_direct => return aside("You started this conversation"),
        Notice::Founded => return aside("You made the group"),
        Notice::Added { by } => return aside(&format!("You were added{}", by_whom(by.as_ref()))),
        Notice::Rejoined => return aside("You have new keys, and can read on from here"),
        Notice::Change(it) => return aside(&change(it)?),
        Notice::Renamed { by, name, topic } => {
            let topic = if topic.is_empty() { "" } else { &format!(": {}", line(topic)) };
            return aside(&format!("{} named the group \"{}\"{topic}", line(by), line(name)));
        }
        Notice::Removed { .. } if is_direct => "* This conversation has ended".into(),
        Notice::Removed { by: Some(by) } => format!(
            "* Removed by {}: you are no longer in this group, and cannot read what follows",
            line(by)
        ),
        Notice::Removed { by: None } => {
            "* You are no longer in this group, and cannot read what follows".into()
        }
        Notice::Failed(Unsent { reason, payload: Some(bytes), .. }) => {
            format!("! Not sent, as {}: {}", line(reason), payload(bytes))
        }
        Notice::Failed(it) => format!("! Not done: {}", line(&it.reason)),
        Notice::Partial { reason } => format!("! Done only in part: {}", line(reason)),
        Notice::Unknown(Unsent { reason, payload: Some(bytes), .. }) => {
            format!("! Perhaps sent, but {}: {}", line(reason), payload(bytes))
        }
        Notice::Unknown(it) => format!("! Perhaps done, but {}", line(&it.reason)),
        Notice::Overtaken { count: unsent } => {
            let unsent = count(*unsent, "message");
            format!("! Those whom you removed will not get {unsent} that you had queued")
        }
        Notice::Undecryptable { from } => {
            format!("! A message from {} could not be decrypted", line(from))
        }
        Notice::Gap { reason } => format!("! Messages are missing here: {}", line(reason)),
        Notice::Delayed { reason } => {
            let what = "! Messages are delayed until a member that has their keys is online";
            format!("{what}: {}", line(reason))
        }
        Notice::Unconfirmed { strangers: new } => {
            let why = "! Nobody you knew here has vouched for this group, so nothing is sent";
            format!("{why}. New to you: {}. See `hawser confirm`.", strangers(new))
        }
        Notice::Alarm { reason, is_loss: true } => format!("! Frozen: {}", line(reason)),
        Notice::Alarm { reason, .. } => format!("! A relay misbehaved: {}", line(reason)),
    };
    Some((ALERT, alert))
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
        Words::Outdated => "[this device lacks its new words]".into(),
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

/// `None` if it changed only keys.
fn change(change: &Change) -> Option<String> {
    let part = |verb: &str, people: &People| {
        let devices = match people.devices > people.count {
            true => format!(" ({} devices)", people.devices),
            false => String::new(),
        };
        (people.count > 0).then(|| format!("{verb}: {}{devices}", listed(people)))
    };
    let asked = |verb, by, people| part(&format!("{verb}{}", by_whom(Some(by))), people);
    let has_adder = change.reserved.count == 0;
    let reserved = if has_adder { "With no device yet" } else { "Added, with no device yet" };
    let by = by_whom(change.policy_by.as_ref());
    let parts = (change.additions.iter().map(|it| asked("Added", &it.by, &it.people)))
        .chain([
            part("Joined on a new device", &change.seated),
            part("Joined", &change.joined),
            part(reserved, &change.all_reserved),
        ])
        .chain(change.removals.iter().map(|it| asked("Removed", &it.by, &it.people)))
        .chain([
            part("Left", &change.leavers),
            part("Removed, with no device", &change.struck),
            part("Left or removed", &change.left),
            part("Added a device", &change.linked),
            part("Lost a device, but is still here", &change.unlinked),
            change.policy.as_ref().map(|rules| format!("New rules{by}: {}", worded(rules))),
        ]);
    parts.flatten().reduce(|all, part| format!("{all}. {part}"))
}

fn by_whom(asker: Option<&String>) -> String {
    asker.map(|it| format!(" by {}", line(it))).unwrap_or_default()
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
    let name = group.unverified_name().map_or_else(|| line(group.name()), unverified);
    group.addressee().map_or_else(|| marked(name, false), |it| marked(line(&it.person), true))
}

/// A name that no group's can pass for a direct conversation's.
pub(super) fn marked(name: String, is_direct: bool) -> String {
    match name {
        title if is_direct => format!("@{title}"),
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
                "messages wait until this device is added: by {peer}'s once that is online, or by `hawser devices share` on another of yours. If the device that began it is lost, revoke that"
            ));
        }
        _ => {}
    }
    if let Some(warning) = group.restart_warning() {
        let id = short(group.id());
        return Some(format!(
            "{} Nothing is sent until they are removed, or you run: hawser confirm {id}",
            line(&warning)
        ));
    }
    if let Some(restart) = group.restart() {
        return Some(line(restart.to_string().trim_end_matches('.')));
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
        false if group.may_restart() => format!(
            "this group is held up, as {trouble}. To restart it: hawser restart {}",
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
