//! `hawser restart`.

use std::collections::BTreeSet;

use anyhow::Result;
use hawser_client::native::{Error, Ticket};
use hawser_client::timeline::Operation;
use hawser_client::{CommandError, Device, GroupView, RestartState};
use hawser_protocol::wire::Reason;

use super::json as shape;
use super::naming::Which;
use super::session::Session;
use super::text::{line, names, short};
use crate::exit::Stop;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    which: Which,
    /// Go on without the devices that it waits for. It prints this number, with who would be in the new group
    // This ends a wait that would never end. It is off because a missing device may be the only one that
    // knows of a removal. Give it once you have checked the people. See
    // journal/decisions/a-restart-waits-for-its-witnesses.md.
    #[arg(long, value_name = "NUMBER")]
    confirm: Option<u32>,
}

pub(super) async fn run(args: Args, session: &Session) -> Result<()> {
    let group = args.which.find(session).await?;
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
    let mut state = session.finish(session.client.restart_group(group)).await?;
    let plan = session.view(group, |it| it.restart_plan().cloned()).await?;
    if let Some(plan) = plan.as_ref().filter(|it| Some(it.number) == args.confirm) {
        state = session.finish(session.client.confirm_restart(group, plan.number)).await?;
    }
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
            let plan = session.view(group, |it| it.restart_plan().cloned()).await?;
            let why = match plan {
                None => line(state.to_string().trim_end_matches('.')),
                Some(plan) => line(&format!(
                    "{state} {plan} First `hawser remove` any who do not belong. If all do, run \
                     `hawser restart {} --confirm {}`",
                    short(group),
                    plan.number
                )),
            };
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
