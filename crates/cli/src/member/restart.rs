//! `hawser restart`.

use std::collections::BTreeSet;

use anyhow::Result;
use hawser_client::native::{Error, Ticket};
use hawser_client::timeline::Operation;
use hawser_client::{CommandError, Device, GroupView, RestartState};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Reason;

use super::json as shape;
use super::session::Session;
use super::text::{line, names, short};
use crate::exit::Stop;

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
    let expected = session.view(group, people_to_carry_on).await?;
    let state = session.finish(session.client.restart_group(group)).await?;
    let (successor, left_out) = match &state {
        RestartState::Done { successor, left_out } => (*successor, left_out),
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
    for id in session.view(successor, |it| Vec::from_iter(it.intents())).await? {
        let ticket = Ticket { group: successor, operation: Operation::Intent(id) };
        // An addition may have ended already, so only the roll says who is in.
        session.finish(async { Ok::<_, Error>(session.outcome(ticket).await.is_ok()) }).await?;
    }
    let me = session.client.inspect(|it| it.account()).await?;
    let is_founder = group.is_direct() || successor.continues(group, me).is_some();
    let seated = session.view(successor, people).await?;
    let missing = expected.difference(&seated).filter(|it| is_founder && !left_out.contains(it));
    let missing = Vec::from_iter(missing);
    let mut object = session.view(successor, shape::group).await?;
    object["continues"] = session.view(group, shape::group).await?;
    let (new, old) = (short(successor), group);
    let text = format!(
        "{}\nThe new group is {new}. For the old one: hawser read {old}",
        line(&state.to_string())
    );
    session.say(object, text)?;
    if missing.is_empty() {
        return Ok(());
    }
    let why = format!("the group is restarted, but without {}", names(missing));
    Err(anyhow::Error::from(Stop::Partial).context(why))
}

/// The handles of all who have a place in a group.
fn people(group: GroupView) -> BTreeSet<String> {
    let seated = group.members().into_iter().map(|it| it.person);
    seated.chain(group.awaited().into_iter().map(|it| it.person)).collect()
}

/// The same, or nobody if it has been restarted already, as people may have gone since.
fn people_to_carry_on(group: GroupView) -> BTreeSet<String> {
    let is_done = group.restart().is_some_and(|it| it.successor().is_some());
    if is_done { BTreeSet::new() } else { people(group) }
}
