//! `hawser restart`.

use anyhow::{Context, Result};
use hawser_client::native::{Error, Ticket};
use hawser_client::timeline::Operation;
use hawser_client::{CommandError, Device, GroupView, RestartState};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Reason;

use super::json as shape;
use super::session::Session;
use super::text::{line, short};
use crate::exit::{Stop, in_part};

pub(super) async fn run(group: GroupId, session: &Session) -> Result<()> {
    // Only the relays can say that a group is frozen, or that another admin has restarted it.
    session.freshen().await?;
    // Once that is done, the name is the new group's.
    let predecessor = move |me: &Device| {
        let leads_here = |it: &GroupView| it.restart().and_then(|it| it.successor()) == Some(group);
        me.group(group).filter(|it| !it.is_rolled_back())?;
        me.groups().find(leads_here).map(|it| it.id())
    };
    let group = session.client.inspect(predecessor).await?.unwrap_or(group);
    let state = session.finish(session.client.restart_group(group)).await?;
    let successor = match &state {
        RestartState::Done { successor, .. } => *successor,
        RestartState::Refused(_) => {
            let refusal = Reason::Forbidden.because(line(&state.to_string()));
            return Err(Error::from(CommandError::from(refusal)).into());
        }
        RestartState::WithoutSeat => {
            let object = session.view(group, shape::group).await?;
            return session.say(object, state.to_string());
        }
        RestartState::Asked | RestartState::Awaiting(_) => {
            let why = line(state.to_string().trim_end_matches('.'));
            return Err(anyhow::Error::from(Stop::Queued).context(why));
        }
    };
    session.named.set(Some(successor));
    let mut added = Ok(());
    for id in session.view(successor, |it| Vec::from_iter(it.intents())).await? {
        let ticket = Ticket { group: successor, operation: Operation::Intent(id) };
        added = added.and(session.finish(session.outcome(ticket)).await.map(drop));
    }
    let mut object = session.view(successor, shape::group).await?;
    object["continues"] = session.view(group, shape::group).await?;
    let (new, old) = (short(successor), group);
    let text = format!(
        "{}\nThe new group is {new}. For the old one: hawser read {old}",
        line(&state.to_string())
    );
    session.say(object, text)?;
    added.map_err(in_part).context("the group is restarted, but not everyone is in it")
}
