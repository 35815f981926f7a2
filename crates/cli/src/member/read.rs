//! `hawser read`.

use std::collections::BTreeMap;

use anyhow::Result;
use hawser_client::GroupView;
use hawser_client::native::{Client, Error, Preference};
use hawser_client::timeline::{Entry, Kind, Position};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;

use super::follow::Follower;
use super::json;
use super::naming::Which;
use super::session::Session;
use super::showing;
use super::text::{self, DIM};

pub(super) const PAGE: usize = 500;

/// Print a group's latest messages, or follow it
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    which: Which,
    /// Keep printing as more arrives
    // This shows messages as they come. It is off so that the command ends. Give it to watch a
    // group, or to feed a bot. The gain was not measured, and no journal entry covers the flag. How
    // commands share one device is in journal/decisions/processes-pass-the-device.md.
    #[arg(short, long)]
    follow: bool,
    /// How many lines to go back
    #[arg(short = 'n', long, value_name = "COUNT", default_value_t = 30, group = "start")]
    last: usize,
    /// Start at what has not been read on this device
    #[arg(long, group = "start")]
    new: bool,
    /// Start at the beginning
    #[arg(long, group = "start")]
    all: bool,
    /// Start after this position, which --json gives for each entry
    #[arg(long, value_name = "POSITION", group = "start")]
    after: Option<Position>,
}

pub(super) async fn run(args: Args, session: &Session) -> Result<()> {
    let (group, client) = (args.which.find_to_read(session).await?, &session.client);
    if !args.follow {
        session.freshen().await?;
    }
    session.warn(group).await?;
    let end = client.newest().await?;
    client.erase_expired_in(group).await?;
    let read = client.preferences(group).await?.read;
    let position = match args {
        Args { all: true, .. } => 0,
        Args { new: true, .. } => read,
        Args { after: Some(position), .. } => position,
        Args { last, .. } => back(client, group, end, last).await?,
    };
    let skips = has_lines(client, group, read, position).await?;
    if skips && args.after.is_none() {
        let skipped = match client.unread_in(group, read + 1..=position).await?.count {
            0 => "earlier unread lines".into(),
            count => text::count(count, "earlier unread message"),
        };
        eprintln!("hawser: this leaves out {skipped}, which --new shows");
    }
    let moves_mark = !skips && position <= end;
    let mut printer = Printer { session, group, printed: position, moves_mark, start: position };
    if args.follow {
        let mut reader = Follower::new(session, group, position);
        loop {
            let (position, entry) = reader.next().await?;
            printer.print(position, &entry).await?;
            if !reader.has_more() {
                printer.mark().await?;
            }
        }
    }
    loop {
        let mut page = client.entries_after(Some(group), printer.printed, PAGE).await?;
        page.retain(|(position, _)| *position <= end);
        if page.is_empty() {
            break;
        }
        for (position, entry) in &page {
            printer.print(*position, entry).await?;
        }
        printer.mark().await?;
    }
    unsent(session, group).await?.iter().try_for_each(|line| session.options.say_aside(line))
}

/// Prints entries and tells the device, so that disappearing messages' lifetimes start.
struct Printer<'a> {
    session: &'a Session,
    group: GroupId,
    /// The last entry that has been printed.
    printed: Position,
    /// The read mark must not pass an unread line that was left out.
    moves_mark: bool,
    /// The entries up to here were left out.
    start: Position,
}

impl Printer<'_> {
    async fn print(&mut self, position: Position, entry: &Entry) -> Result<()> {
        let session = self.session;
        if showing::withholds(session) && self.unshown(entry).await?.is_some() {
            self.mark().await?;
            (self.moves_mark, self.printed) = (false, position);
            return session.options.say_aside(showing::WITHHELD);
        }
        session.say(json::entry(position, entry), text::entry(entry).unwrap_or_default())?;
        self.printed = position;
        // The next line may never be printed, if the command is interrupted.
        if entry.has_lifetime() && entry.file().is_none() {
            showing::start(session, self.group, position).await?;
        } else if self.start > 0
            && let Some(left_out) = self.unshown(entry).await?
        {
            showing::start(session, self.group, left_out).await?;
        }
        Ok(())
    }

    /// The position of the unshown message that an entry is, or is an edit of.
    async fn unshown(&self, entry: &Entry) -> Result<Option<Position>> {
        let record = match &entry.kind {
            Kind::Message(message) if entry.has_lifetime() => message.record,
            _ => edited_record(entry),
        };
        let Some(record) = record else { return Ok(None) };
        let item = self.session.client.message(self.group, record).await?;
        Ok(item.filter(|it| it.said().is_some_and(showing::starts)).map(|it| it.position))
    }

    async fn mark(&self) -> Result<(), Error> {
        if !self.moves_mark {
            return Ok(());
        }
        self.session.client.set_preference(self.group, Preference::Read(self.printed)).await
    }
}

fn edited_record(entry: &Entry) -> Option<u64> {
    let (Kind::Message(message) | Kind::Reapplied(message)) = &entry.kind else { return None };
    Payload::parse(&message.payload)?.traits().new_words().map(|(record, _)| record)
}

/// Whether anything after one position and up to another has a line that is news to the user.
async fn has_lines(
    client: &Client,
    group: GroupId,
    mut after: Position,
    end: Position,
) -> Result<bool> {
    let is_news = |entry: &Entry| {
        let has_failed =
            matches!(entry.kind, Kind::Failed { .. } | Kind::Partial { .. } | Kind::Unknown { .. });
        (entry.ends.is_none() || has_failed) && text::entry(entry).is_some()
    };
    while after < end {
        let page = client.entries_after(Some(group), after, PAGE).await?;
        if page.iter().any(|(position, entry)| *position <= end && is_news(entry)) {
            return Ok(true);
        }
        after = page.last().map_or(end, |(position, _)| *position);
    }
    Ok(false)
}

/// The position that has this many lines after it, up to `end`.
pub(super) async fn back(
    client: &Client,
    group: GroupId,
    end: Position,
    mut lines: usize,
) -> Result<Position> {
    let mut before = end + 1;
    loop {
        let page = client.entries_before(Some(group), before, PAGE).await?;
        let Some((first, _)) = page.first() else { return Ok(0) };
        for (position, entry) in page.iter().rev() {
            if lines == 0 {
                return Ok(*position);
            }
            lines -= usize::from(text::entry(entry).is_some());
        }
        before = *first;
    }
}

pub(super) async fn unsent(session: &Session, group: GroupId) -> Result<Vec<String>> {
    let lines = |group: GroupView| {
        let waits = BTreeMap::from_iter(group.waits());
        let line = |(id, bytes)| {
            let why = waits[&id].map(|wait| format!(": it waits {wait}"));
            format!(
                "{DIM}(not sent yet{}){DIM:#} {}",
                why.unwrap_or_default(),
                text::payload(bytes)
            )
        };
        group.unsent().map(|(id, bytes)| line((id, &bytes[..]))).collect()
    };
    session.view(group, lines).await
}
