//! `hawser read`.

use std::collections::BTreeMap;

use anyhow::Result;
use hawser_client::native::{CatchUp, Client, Error};
use hawser_client::timeline::{Entry, Kind, Position};
use hawser_client::{Device, GroupView, Status};
use hawser_protocol::GroupId;

use super::follow::Follower;
use super::json;
use super::naming::Which;
use super::pages::{PAGE, Pages};
use super::session::Session;
use super::showing;
use super::text::{self, DIM};

/// Print a group's latest messages, or follow it
///
/// Given @PERSON or a name, --new, --after and --follow cover all that conversation's groups.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    which: Which,
    /// Keep printing as more arrives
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
    let is_whole = args.which.names_conversation(group);
    let mut behind = None;
    if args.follow {
        session.hear_siblings_if_online().await?;
    } else {
        if is_whole {
            catch_up_on_others(group, session).await?;
        }
        behind = session.freshen_or_say_why().await?;
    }
    session.warn(group).await?;
    let end = client.newest().await?;
    let mut pages = Pages::new(client, group, is_whole, args.after.unwrap_or(end));
    pages.erase_expired().await?;
    let mut printer = Printer { session, places: BTreeMap::new() };
    for it in pages.groups().await? {
        let read = client.preferences(it).await?.read;
        let start = match args {
            Args { new: true, .. } => read,
            Args { after: Some(position), .. } => position,
            _ if it != group => end,
            Args { all: true, .. } => 0,
            Args { last, .. } => back(client, it, end, last).await?,
        };
        let skips = has_lines(client, it, read, start).await?;
        if skips && args.after.is_none() {
            let skipped = match client.unread_in(it, read + 1..=start).await?.count {
                0 if it != group => None,
                0 => Some("earlier unread lines".into()),
                count => Some(text::count(count, "earlier unread message")),
            };
            skipped.inspect(|it| eprintln!("hawser: this leaves out {it}, which --new shows"));
        }
        pages.start_after(it, start);
        printer
            .places
            .insert(it, Place { read, printed: start, moves_mark: !skips && start <= end });
    }
    if args.follow {
        let (mut reader, start) = (Follower::new(session, pages), args.after.unwrap_or(end));
        loop {
            let (position, entry) = reader.next().await?;
            printer.meet(entry.group, start).await?;
            printer.print(position, &entry).await?;
            if !reader.has_more() {
                printer.mark(entry.group).await?;
            }
        }
    }
    while let page @ [(_, first), ..] = &pages.next(end).await?[..] {
        printer.meet(first.group, args.after.unwrap_or(end)).await?;
        for (position, entry) in page {
            printer.print(*position, entry).await?;
        }
        printer.mark(first.group).await?;
    }
    unsent(session, group).await?.iter().try_for_each(|line| session.options.say_aside(line))?;
    behind.map_or(Ok(()), |it| Err(it.into()))
}

/// Fetches what is left in the other groups of this one's conversation, the earliest first.
async fn catch_up_on_others(group: GroupId, session: &Session) -> Result<()> {
    let others = move |me: &Device| {
        let mut groups = me.groups_of(me.conversation(group));
        groups.retain(|id| {
            *id != group && me.group(*id).is_some_and(|it| it.status() != Status::Removed)
        });
        groups
    };
    for other in session.client.inspect(others).await? {
        if session.is_offline() || !session.try_catch_up(CatchUp::Group(other)).await? {
            break;
        }
    }
    Ok(())
}

/// Prints entries, starts the lifetimes of those that it has printed, and moves the read marks.
struct Printer<'a> {
    session: &'a Session,
    places: BTreeMap<GroupId, Place>,
}

/// How far it has come in one group.
#[derive(Clone, Copy)]
struct Place {
    /// The read mark when it began.
    read: Position,
    /// The last entry that has been printed.
    printed: Position,
    /// The read mark must not pass an unread line that was left out.
    moves_mark: bool,
}

impl Printer<'_> {
    /// Makes ready for a group that may have begun since the command did, and is read after `start`.
    async fn meet(&mut self, group: GroupId, start: Position) -> Result<()> {
        if !self.places.contains_key(&group) {
            let client = &self.session.client;
            let read = client.preferences(group).await?.read;
            let skips = has_lines(client, group, read, start).await?;
            self.places.insert(group, Place { read, printed: start, moves_mark: !skips });
        }
        Ok(())
    }

    async fn print(&mut self, position: Position, entry: &Entry) -> Result<()> {
        let (session, group, place) = (self.session, entry.group, self.places[&entry.group]);
        if showing::withholds(session) && showing::unshown(session, entry).await?.is_some() {
            self.mark(group).await?;
            self.places.insert(group, Place { printed: position, moves_mark: false, ..place });
            return session.options.say_aside(showing::WITHHELD);
        }
        session.say(json::entry(position, entry), text::entry(entry).unwrap_or_default())?;
        self.places.insert(group, Place { printed: position, ..place });
        // The next line may never be printed, if the command is interrupted.
        showing::note_printed(session, position, entry).await
    }

    async fn mark(&self, group: GroupId) -> Result<(), Error> {
        match self.places[&group] {
            Place { moves_mark: true, read, printed } => {
                self.session.client.move_read_mark(group, read, printed).await
            }
            Place { moves_mark: false, .. } => Ok(()),
        }
    }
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
    Ok(session.view_if_seated(group, lines).await?.unwrap_or_default())
}
