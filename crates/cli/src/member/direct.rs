//! Direct conversations, which commands name as `@PERSON`.

use anyhow::Result;
use hawser_client::Device;
use hawser_client::native::Error;
use hawser_protocol::GroupId;
use hawser_protocol::text::fold;

use super::json as shape;
use super::seatless;
use super::session::{SHORT_TIMEOUT, Session};
use super::text::{self, short};
use crate::exit::{Stop, usage};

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
    let group = open(args.person.strip_prefix('@').unwrap_or(&args.person), session).await?;
    session.freshen().await?;
    session.warn(group).await?;
    let (object, title) = session.view(group, |it| (shape::group(it), text::title(it))).await?;
    session.say(object, format!("Your direct conversation is {title} ({}).", short(group)))
}

/// Starts the conversation with this person, or accepts it, though nothing has been written.
pub(super) async fn open(person: &str, session: &Session) -> Result<GroupId> {
    let group = to_write_in(person, true, session).await?;
    session.client.accept(group).await?;
    Ok(group)
}

/// The group in which a message to this person goes. Only that message starts it or accepts it.
///
/// Unless the command `waits` for the relays, it asks them only about somebody whom the device does not
/// know. If they do not answer in time, it goes by what the device knows too.
pub(super) async fn to_write_in(person: &str, waits: bool, session: &Session) -> Result<GroupId> {
    let known = async || session.client.find_known_direct(person).await;
    let group = match if waits { None } else { known().await? } {
        Some(group) => group,
        None => match session.ask(session.client.find_direct(person)).await {
            Err(error) if error.is::<Stop>() => known().await?.ok_or(error)?,
            found => found?,
        },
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

/// Waits for something that is queued in a group, unless that is a direct conversation which goes on
/// waiting for another device, as that may take days.
pub(super) async fn finish<T>(
    group: GroupId,
    work: impl Future<Output = Result<T, Error>>,
    session: &Session,
) -> Result<T> {
    tokio::select! {
        done = session.finish(work) => done,
        Ok(()) = until_held(group, session), if group.is_direct() => Err(Stop::Held.into()),
    }
}

async fn until_held(group: GroupId, session: &Session) -> Result<()> {
    loop {
        tokio::time::sleep(session.options.timeout.unwrap_or(SHORT_TIMEOUT)).await;
        if session.view(group, |it| it.awaits_other_device()).await? {
            return Ok(());
        }
    }
}
