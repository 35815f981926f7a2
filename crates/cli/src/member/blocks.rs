//! `hawser block`, `unblock` and `blocked`.

use anyhow::Result;
use hawser_client::action::find_block;
use hawser_client::native::{CatchUp, Error};
use hawser_client::{Absence, Device, GroupView};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Block;
use serde_json::json;

use super::changes::see_off_leave;
use super::session::{SHORT_TIMEOUT, Session};
use super::text::{count, line, short, table, title};
use crate::exit::usage;

#[derive(clap::Args)]
pub(crate) struct Person {
    /// Their handle
    person: String,
}

pub(super) async fn block(Person { person }: Person, session: &Session) -> Result<()> {
    let listing = session.ask(session.client.lookup(&person, false)).await?;
    let Some((hawser_client::Person { account, person }, _)) = listing.people().pop() else {
        return Err(usage(format!("\"{person}\" {}", listing.absence.unwrap_or(Absence::Unknown))));
    };
    // If this device has their direct conversation, the block need not wait for another to end it.
    session.try_catch_up(CatchUp::Welcomes).await?;
    session.client.block(account, person.clone()).await?;
    session.finish(session.client.catch_up_on(CatchUp::Account)).await?;
    session.try_catch_up(CatchUp::Welcomes).await?;
    let is_open = listing.is_direct_open && !end_direct(&person, session).await?;
    session.flush().await?;
    let is_theirs =
        move |it: &GroupView| it.request().is_some_and(|it| it.adder.account == account);
    let describe =
        |it: GroupView| (it.id().to_string(), format!("\"{}\" ({})", title(it), short(it.id())));
    let look = move |it: &Device| it.groups().filter(is_theirs).map(describe).unzip();
    let (ids, titles): (Vec<_>, Vec<_>) = session.client.inspect(look).await?;
    let name = line(&person);
    let mut text = format!(
        "Blocked {name}. They can neither start a direct conversation with you nor add you to a group, and are told so if they try."
    );
    if is_open {
        text += "\nYour direct conversation takes no more of their messages, but has not ended yet. It ends \
                 when one of your devices that has joined it connects, or when you decline it.";
    } else if listing.is_direct_open {
        text += "\nYour direct conversation has ended.";
    }
    if !titles.is_empty() {
        text += &format!(
            "\nYou still have {} from them: {}. To leave those, run `hawser decline --from {name}`.",
            count(titles.len(), "request"),
            titles.join(", ")
        );
    }
    let object =
        json!({ "person": person, "blocked": true, "requests": ids, "direct_open": is_open });
    session.say(object, text)
}

/// Waits for this device to end the conversation with a person who has just been blocked, if it can.
/// Returns whether that has ended.
async fn end_direct(person: &str, session: &Session) -> Result<bool> {
    let handle = person.to_owned();
    let joined = move |me: &Device| {
        let groups = me.direct_with(&handle).map(|it| me.groups_of(me.conversation(it.id())));
        let is_joined = |id: &GroupId| me.group(*id).is_some_and(|it| !it.awaits_seat());
        Vec::from_iter(groups.into_iter().flatten().filter(is_joined))
    };
    let has_ended =
        async || Ok::<_, Error>(!session.client.lookup(person, false).await?.is_direct_open);
    for group in session.client.inspect(joined).await? {
        // A flood can pause a request before the device has read up to its own leave.
        let relays_word = async {
            loop {
                tokio::time::sleep(SHORT_TIMEOUT).await;
                if has_ended().await? {
                    return Ok::<_, Error>(());
                }
            }
        };
        tokio::select! {
            logged = see_off_leave(group, session) => logged?,
            Ok(()) = relays_word => return Ok(true),
        }
    }
    session.finish(has_ended()).await
}

pub(super) async fn unblock(Person { person }: Person, session: &Session) -> Result<()> {
    session.try_catch_up(CatchUp::Account).await?;
    let name = person.clone();
    let Some(block) = session.client.inspect(move |it| find_block(it, &name)).await? else {
        return Err(usage(format!("\"{person}\" is not among those that `hawser blocked` lists")));
    };
    session.client.unblock(block.account).await?;
    session.finish(session.client.catch_up_on(CatchUp::Account)).await?;
    let text = format!("{} can add you to groups again.", line(&block.handle));
    session.say(json!({ "person": block.handle, "blocked": false }), text)
}

pub(super) async fn list(session: &Session) -> Result<()> {
    let mut rows = Vec::new();
    for Block { account, handle, .. } in current(session).await? {
        session
            .say(json!({ "person": handle, "account": account.to_string(), "group": null }), "")?;
        rows.push([line(&handle)]);
    }
    rows.sort();
    session.options.say_aside(match rows.is_empty() {
        true => "Nobody is blocked.".into(),
        false => table(["PERSON"], &rows),
    })
}

/// Tells of each queued `unblock` that a later block has overtaken.
pub(super) async fn warn_of_still_blocked(session: &Session) -> Result<()> {
    for it in session.client.take_still_blocked().await? {
        let person = line(&it.person);
        eprintln!("hawser: {person} is still blocked, as you have blocked them again since");
    }
    Ok(())
}

async fn current(session: &Session) -> Result<Vec<Block>> {
    session.try_catch_up(CatchUp::Account).await?;
    Ok(session.client.inspect(|device| device.blocks().to_vec()).await?)
}
