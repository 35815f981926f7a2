//! Finding messages, and reacting to, editing and deleting them.

use std::io::{IsTerminal, stdout};
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use hawser_client::GroupView;
use hawser_client::action::GroupAction;
use hawser_client::conversation::Item;
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;
use serde_json::json;
use tokio::time::sleep;

use super::json as shape;
use super::naming::Which;
use super::session::{POLL, Session};
use super::showing;
use super::text::{self, DIM};

/// After this long, a search shows a person what it has found so far.
const SLOW_SEARCH: Duration = Duration::from_millis(200);

/// Find messages on this device, as they now read, with their numbers and reactions
#[derive(clap::Args)]
pub(crate) struct Search {
    #[command(flatten)]
    which: Which,
    /// Words that must all be there. With none, every message matches
    words: Vec<String>,
    /// Only those that mention you
    #[arg(long)]
    mentions: bool,
    /// How many of the latest to show
    #[arg(short = 'n', long, value_name = "COUNT", default_value_t = 30)]
    last: usize,
    /// Print each as soon as it is found, from the newest back. On a terminal, a long search does so anyway
    // This gives a script its first hits without waiting for the rest. It is off because scripts rely
    // on the oldest coming first. Give it to search a long history for a rare word. See
    // journal/decisions/messages-have-a-sealed-index.md.
    #[arg(long)]
    newest_first: bool,
}

pub(super) async fn search(args: Search, session: &Session) -> Result<()> {
    let (group, client) = (args.which.find_to_read(session).await?, &session.client);
    session.freshen().await?;
    let me = client.inspect(|device| device.person().to_owned()).await?;
    client.erase_expired_in(group).await?;
    let words = (!args.words.is_empty()).then(|| args.words.join(" "));
    let (mut search, mut found, mut left) =
        (client.search(group, words.as_deref()), Vec::new(), args.last);
    let is_watched = !session.options.json && stdout().is_terminal();
    let (mut slow, mut streams) = (pin!(sleep(SLOW_SEARCH)), args.newest_first);
    while left > 0 {
        tokio::select! {
            biased;
            item = search.next() => {
                let Some(item) = item? else { break };
                if !args.mentions || item.said().is_some_and(|it| it.mentions(&me)) {
                    found.push(item);
                    left -= 1;
                }
            }
            // The search has given all that it had at hand.
            () = async {}, if streams && !found.is_empty() => print(group, found.drain(..), session).await?,
            () = &mut slow, if is_watched && !streams => {
                print(group, found.drain(..).rev(), session).await?;
                session.options.say_aside(format!("{DIM}Looking further back...{DIM:#}"))?;
                streams = true;
            }
        }
    }
    if search.has_met_damage() {
        eprintln!("hawser: this leaves out entries that are damaged on this device's disk");
    }
    if !streams {
        found.reverse();
    }
    print(group, found.into_iter(), session).await
}

/// Prints messages, and starts the lifetimes of those that were printed.
async fn print(group: GroupId, items: impl Iterator<Item = Item>, session: &Session) -> Result<()> {
    for item in items {
        let Some(said) = item.said() else { continue };
        let object = json!({
            "record": said.record,
            "time_ms": item.time_ms,
            "sender": shape::peer(&said.sender),
            "text": said.text(),
            "file": said.file.as_deref().map(shape::file),
            "edited": said.is_edited(),
            "reply_to": said.reply_to,
            "reactions": said.reactions,
        });
        if showing::starts(said) && showing::withholds(session) {
            session.options.say_aside(showing::WITHHELD)?;
            continue;
        }
        session.say(object, text::said(item.time_ms, said))?;
        if showing::starts(said) {
            showing::start(session, group, item.position).await?;
        }
    }
    Ok(())
}

#[derive(clap::Args)]
pub(crate) struct Target {
    #[command(flatten)]
    which: Which,
    /// The message's number, which `hawser search` shows
    number: u64,
}

impl Target {
    /// Its group, once that is up to date, as members would silently ignore a change to the wrong message.
    async fn group(&self, is_for_good: bool, session: &Session) -> Result<GroupId> {
        let group = self.which.find_to_change(session).await?;
        session.freshen().await?;
        self.which.check_number((group, self.number), is_for_good, session).await?;
        session.client.erase_expired_in(group).await?;
        Ok(group)
    }
}

/// React to a message, in place of your last reaction to it
#[derive(clap::Args)]
pub(crate) struct React {
    #[command(flatten)]
    target: Target,
    /// An emoji, or "" to take yours back
    emoji: String,
}

pub(super) async fn react(React { target, emoji }: React, session: &Session) -> Result<()> {
    let reaction = GroupAction::Send(Payload::reaction(target.number, emoji));
    act(target.group(false, session).await?, reaction, session).await
}

/// Change the words of one of your messages
#[derive(clap::Args)]
pub(crate) struct Edit {
    #[command(flatten)]
    target: Target,
    /// What it is to say
    #[arg(required = true)]
    text: Vec<String>,
}

pub(super) async fn edit(Edit { target, text }: Edit, session: &Session) -> Result<()> {
    let edit = GroupAction::Send(Payload::edit(target.number, text.join(" ")));
    act(target.group(true, session).await?, edit, session).await
}

pub(super) async fn delete(target: Target, session: &Session) -> Result<()> {
    let (group, client) = (target.group(true, session).await?, &session.client);
    let (me, device) = client.inspect(|it| (it.account(), it.id())).await?;
    let item = client.message(group, target.number).await?;
    let needs_admin = item.as_ref().and_then(Item::said).is_some_and(|it| it.sender.account != me);
    let may_succeed = move |it: GroupView| it.awaits_succession() && it.is_staying(device);
    let succession = async {
        while needs_admin && client.inspect_group(group, may_succeed).await? {
            sleep(POLL).await;
        }
        Ok(())
    };
    session.ask(succession).await?;
    act(group, GroupAction::Delete(target.number), session).await
}

async fn act(group: GroupId, action: GroupAction, session: &Session) -> Result<()> {
    let ticket = session.client.act(group, action).await?;
    session.finish(session.outcome(ticket)).await.map(drop)
}
