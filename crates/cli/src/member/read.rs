//! `hawser read`.

use anyhow::Result;
use hawser_client::GroupView;
use hawser_client::native::{Client, Error, Habit};
use hawser_client::timeline::{Entry, Position};
use hawser_protocol::GroupId;

use super::follow::Follower;
use super::groups::Which;
use super::json;
use super::session::Session;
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
    // commands share one device is in journal/processes-pass-the-device.md.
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
    let (group, client) = (args.which.find(session).await?, &session.client);
    if !args.follow {
        session.freshen().await?;
    }
    session.warn(group).await?;
    // What was deleted or has disappeared must not be printed.
    let end = client.newest().await?;
    let conversation = client.conversation(group).await?;
    let read = client.habits(group).await?.read;
    let mut position = match args {
        Args { all: true, .. } => 0,
        Args { new: true, .. } => read,
        Args { after: Some(position), .. } => position,
        Args { last, .. } => back(client, group, end, last).await?,
    };
    let me = client.inspect(|device| device.person().to_owned()).await?;
    let [unread, to_print] =
        [read, read.max(position)].map(|it| conversation.unread(it, &me).count());
    drop(conversation);
    let skipped = unread - to_print;
    if skipped > 0 && args.after.is_none() {
        let skipped = text::count(skipped, "earlier unread message");
        eprintln!("hawser: this leaves out {skipped}, which --new shows");
    }
    let mut printed =
        Printed { group, after: position, moves_mark: skipped == 0 && position <= end };
    let print = |position, entry: &Entry| {
        session.say(json::entry(position, entry), text::entry(entry).unwrap_or_default())
    };
    if args.follow {
        let mut reader = Follower::new(session, group, position);
        loop {
            let (position, entry) = reader.next().await?;
            print(position, &entry)?;
            if !reader.has_more() {
                printed.up_to(position, client).await?;
            }
        }
    }
    loop {
        let mut page = client.entries_after(Some(group), position, PAGE).await?;
        page.retain(|(position, _)| *position <= end);
        let Some((last, _)) = page.last() else { break };
        page.iter().try_for_each(|(position, entry)| print(*position, entry))?;
        position = *last;
        printed.up_to(position, client).await?;
    }
    unsent(session, group).await?.iter().try_for_each(|line| session.options.say_aside(line))
}

/// Tells the device what has been printed, so that disappearing messages' lifetimes start.
struct Printed {
    group: GroupId,
    after: Position,
    /// The read mark must not pass an unread message that was left out.
    moves_mark: bool,
}

impl Printed {
    async fn up_to(&mut self, position: Position, client: &Client) -> Result<(), Error> {
        let first = std::mem::replace(&mut self.after, position) + 1;
        match self.moves_mark {
            true => client.set_habit(self.group, Habit::Read(position)).await,
            false => client.mark_shown(self.group, [first..=position]).await,
        }
    }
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
        let line = |(id, bytes)| {
            let why = group.hold(id).map(|hold| format!(": {}", text::hold(hold)));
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
