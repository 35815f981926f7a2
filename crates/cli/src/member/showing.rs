//! Whether printing a disappearing message's words shows them to anybody.

use std::io::{IsTerminal, stderr, stdin, stdout};

use anyhow::Result;
use hawser_client::conversation::MessageView;
use hawser_client::timeline::{Entry, Kind, Position};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;

use super::session::Session;

/// What is printed in place of words that are [withheld](withholds).
pub(super) const WITHHELD: &str =
    "(a disappearing message, which is shown only on a terminal or with --json)";

/// Whether printing a message would start its lifetime. A file's starts when it is saved.
pub(super) fn starts(said: &MessageView) -> bool {
    said.is_unshown() && said.file.is_none()
}

/// Whether the words of an unshown message are left out. A pager reads ahead of what it shows, so it
/// would start lifetimes unseen. Any pipe that a person at a terminal has made may be one.
pub(super) fn withholds(session: &Session) -> bool {
    !is_direct(session) && (stdin().is_terminal() || stderr().is_terminal())
}

/// Starts the lifetime of a message whose words have just been printed.
pub(super) async fn start(session: &Session, group: GroupId, position: Position) -> Result<()> {
    match is_direct(session) {
        true => Ok(session.client.mark_shown(group, [position..=position]).await?),
        false => Ok(session.client.mark_passed_on(group, position).await?),
    }
}

/// The same for whichever message an entry that has just been printed gives the words of.
pub(super) async fn note_printed(
    session: &Session,
    position: Position,
    entry: &Entry,
) -> Result<()> {
    let shown = if entry.has_lifetime() && entry.file().is_none() {
        Some(position)
    } else {
        unshown(session, entry).await?
    };
    match shown {
        Some(position) => start(session, entry.group, position).await,
        None => Ok(()),
    }
}

/// The position of the unshown message that an entry is, or is an edit of.
pub(super) async fn unshown(session: &Session, entry: &Entry) -> Result<Option<Position>> {
    let record = match &entry.kind {
        Kind::Message(message) if entry.has_lifetime() => message.record,
        _ => edited_record(entry),
    };
    let Some(record) = record else { return Ok(None) };
    let item = session.client.message(entry.group, record).await?;
    Ok(item.filter(|it| it.said().is_some_and(starts)).map(|it| it.position))
}

fn edited_record(entry: &Entry) -> Option<u64> {
    let (Kind::Message(message) | Kind::Reapplied(message)) = &entry.kind else { return None };
    Payload::parse(&message.payload)?.traits().new_words().map(|(record, _)| record)
}

fn is_direct(session: &Session) -> bool {
    session.options.json || stdout().is_terminal()
}
