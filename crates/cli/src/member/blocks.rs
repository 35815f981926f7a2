//! `hawser block`, `unblock` and `blocked`.

use anyhow::Result;
use hawser_client::Absence;
use hawser_client::native::CatchUp;
use hawser_protocol::handle::selects;
use hawser_protocol::wire::Block;
use serde_json::json;

use super::session::Session;
use super::text::{line, short, table};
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
    session.client.block(account, person.clone()).await?;
    session.finish(session.client.catch_up_on(CatchUp::Account)).await?;
    let text =
        format!("Blocked {}. Your devices decline any group that they add you to.", line(&person));
    session.say(json!({ "person": person, "blocked": true }), text)
}

pub(super) async fn unblock(Person { person }: Person, session: &Session) -> Result<()> {
    let blocks = current(session).await?;
    let exact = blocks.iter().find(|it| it.handle == person);
    let Some(block) = exact.or_else(|| blocks.iter().find(|it| selects(&person, &it.handle)))
    else {
        return Err(usage(format!("\"{person}\" is not among those that `hawser blocked` lists")));
    };
    session.client.unblock(block.account).await?;
    session.finish(session.client.catch_up_on(CatchUp::Account)).await?;
    let text = format!("{} can add you to groups again.", line(&block.handle));
    session.say(json!({ "person": block.handle, "blocked": false }), text)
}

pub(super) async fn list(session: &Session) -> Result<()> {
    let mut rows = Vec::new();
    for Block { account, handle, group, .. } in current(session).await? {
        let (account, id) = (account.to_string(), group.map(|it| it.to_string()));
        session.say(json!({ "person": handle, "account": account, "group": id }), "")?;
        rows.push([
            line(&handle),
            id.map_or("blocked".into(), |it| format!("you declined {}", short(it))),
        ]);
    }
    rows.sort();
    session.options.say_aside(match rows.is_empty() {
        true => "Nobody is blocked.".into(),
        false => table(["PERSON", ""], &rows),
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
