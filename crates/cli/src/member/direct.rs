//! Direct conversations, which commands name as `@PERSON`.

use anyhow::Result;
use hawser_client::Device;
use hawser_protocol::GroupId;
use hawser_protocol::text::fold;

use super::json as shape;
use super::seatless;
use super::session::{SHORT_TIMEOUT, Session};
use super::text::{self, short};
use crate::exit::usage;

/// Open your direct conversation with a person, or start it
///
/// Two people have exactly one, and nobody can be added to it. Other commands name it as @PERSON, and
/// `send`, `attach` and `chat` start it themselves. Leaving it ends it for both of you.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// Their handle
    person: String,
}

pub(super) async fn run(args: Args, session: &Session) -> Result<()> {
    let group = open(args.person.strip_prefix('@').unwrap_or(&args.person), true, session).await?;
    session.freshen().await?;
    session.warn(group).await?;
    let (object, title) = session.view(group, |it| (shape::group(it), text::title(it))).await?;
    session.say(object, format!("Your direct conversation is {title} ({}).", short(group)))
}

/// Unless the command `waits` for the relays, it asks them only about somebody whom the device does not know.
pub(super) async fn open(person: &str, waits: bool, session: &Session) -> Result<GroupId> {
    let known = if waits { None } else { session.client.open_known_direct(person).await? };
    let group = match known {
        Some(group) => group,
        None => session.ask(session.client.open_direct(person)).await?,
    };
    session.named.set(Some(group));
    Ok(group)
}

/// The open conversation with this person, or else the last.
pub(super) async fn find(person: &str, session: &Session) -> Result<GroupId> {
    let found = match known(person, session).await? {
        None => seatless::direct_with(person, session).await?,
        found => found,
    };
    found.ok_or_else(|| usage(format!("you have no direct conversation with \"{person}\"")))
}

/// The same, if there is any.
pub(super) async fn known(person: &str, session: &Session) -> Result<Option<GroupId>> {
    let handle = person.to_owned();
    let found = session.client.inspect(move |it| it.direct_with(&handle).map(|it| it.id())).await?;
    session.named.set(found);
    Ok(found)
}

/// The person whom this word names, if it has the form `@PERSON`. A group may have that name too, and
/// then the word picks neither, unless the group is only a stranger's request.
pub(super) async fn person_in<'a>(word: &'a str, session: &Session) -> Result<Option<&'a str>> {
    let Some(person) = word.strip_prefix('@') else { return Ok(None) };
    let name = fold(word);
    let namesake = move |device: &Device| {
        let mut groups =
            device.groups().filter(|it| !it.id().is_direct() && it.request().is_none());
        groups.find(|it| it.epoch().is_some() && fold(it.latest_name()) == name).map(|it| it.id())
    };
    match session.client.inspect(namesake).await? {
        Some(id) => Err(usage(format!(
            "\"{word}\" is also a group's name; use its id, {id}, or the one that `hawser direct` gives"
        ))),
        None => Ok(Some(person)),
    }
}

/// Ends if the conversation goes on waiting for another device, which may take days.
pub(super) async fn until_held(group: GroupId, session: &Session) -> Result<()> {
    loop {
        tokio::time::sleep(session.options.timeout.unwrap_or(SHORT_TIMEOUT)).await;
        if session.view(group, |it| it.awaits_other_device()).await? {
            return Ok(());
        }
    }
}
