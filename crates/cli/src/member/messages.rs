//! Finding messages, and reacting to, editing and deleting them.

use anyhow::Result;
use hawser_client::conversation::{EMOJI_BYTES, Item};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;
use serde_json::json;

use super::groups::Which;
use super::session::Session;
use super::{json as shape, text};
use crate::exit::usage;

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
}

pub(super) async fn search(args: Search, session: &Session) -> Result<()> {
    let (group, client) = (args.which.find(session).await?, &session.client);
    session.freshen().await?;
    let me = client.inspect(|device| device.person().to_owned()).await?;
    let conversation = client.conversation(group).await?;
    let items: Vec<_> = match args.words.is_empty() {
        true => conversation.items().iter().rev().collect(),
        false => conversation.search(&args.words.join(" ")).collect(),
    };
    let found = items.into_iter().filter_map(|item| Some((item, item.said()?)));
    let found = found.filter(|(_, said)| !args.mentions || said.mentions(&me));
    let found = Vec::from_iter(found.take(args.last));
    for &(&Item { time_ms, .. }, said) in found.iter().rev() {
        let object = json!({
            "record": said.record,
            "time_ms": time_ms,
            "sender": shape::peer(&said.sender),
            "text": said.text(),
            "file": said.file.as_deref().map(shape::file),
            "edited": said.is_edited(),
            "reply_to": said.reply_to,
            "reactions": said.reactions,
        });
        session.say(object, text::said(time_ms, said))?;
    }
    Ok(client.mark_shown(group, found.iter().map(|(it, _)| it.position..=it.position)).await?)
}

#[derive(clap::Args)]
pub(crate) struct Target {
    #[command(flatten)]
    which: Which,
    /// The message's number, which `hawser search` shows
    number: u64,
}

impl Target {
    /// Members would silently ignore a change to the wrong message, so it is refused here.
    async fn check(&self, own: bool, session: &Session) -> Result<GroupId> {
        let (group, client) = (self.which.find(session).await?, &session.client);
        session.freshen().await?;
        let me = client.inspect(|device| device.person().to_owned()).await?;
        let (conversation, number) = (client.conversation(group).await?, self.number);
        match conversation.message(number).and_then(Item::said).filter(|it| it.text().is_some()) {
            None => Err(usage(format!("there is no message #{number} on this device"))),
            Some(said) if own && said.sender.person != me => {
                Err(usage(format!("message #{number} is not yours")))
            }
            Some(_) => Ok(group),
        }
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
    if emoji.len() > EMOJI_BYTES {
        return Err(usage(format!("a reaction is at most {EMOJI_BYTES} bytes")));
    }
    let group = target.check(false, session).await?;
    post(group, Payload::reaction(target.number, emoji), session).await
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
    let group = target.check(true, session).await?;
    post(group, Payload::edit(target.number, text.join(" ")), session).await
}

pub(super) async fn delete(target: Target, session: &Session) -> Result<()> {
    let group = target.check(true, session).await?;
    post(group, Payload::deletion(target.number), session).await?;
    Ok(session.client.conversation(group).await.map(drop)?)
}

async fn post(group: GroupId, payload: Payload, session: &Session) -> Result<()> {
    let ticket = session.client.send(group, &payload).await?;
    session.finish(session.outcome(ticket)).await.map(drop)
}
