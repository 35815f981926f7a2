//! `hawser restart`.

use anyhow::Result;
use hawser_client::native::{CatchUp, Error, Ticket};
use hawser_client::timeline::Operation;
use hawser_client::{CommandError, Device, GroupView, RestartState};
use hawser_protocol::GroupId;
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
        me.group(group).filter(|it| !it.is_rolled_back() && !it.has_ended())?;
        me.groups().find(leads_here).map(|it| it.id())
    };
    let group = session.client.inspect(predecessor).await?.unwrap_or(group);
    let mut state = session.finish(session.client.restart_group(group)).await?;
    let plan = session.view(group, |it| it.restart_plan().cloned()).await?;
    if let Some(plan) = plan.as_ref().filter(|it| Some(it.number) == args.confirm) {
        state = session.finish(session.client.confirm_restart(group, plan.number)).await?;
    }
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
    // That one may have been lost and restarted in its turn.
    let last = move |me: &Device| {
        let next = |it: &GroupId| me.group(*it)?.restart()?.successor();
        std::iter::successors(Some(successor), next).take(me.groups().count()).last()
    };
    let successor = session.client.inspect(last).await?.unwrap_or(successor);
    session.named.set(Some(successor));
    await_additions(successor, session).await?;
    let missing = session.view(successor, |it| it.unadded()).await?;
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
    session.client.dismiss_unadded(successor).await?;
    let why = format!("the group is restarted, but without {}", names(&missing));
    Err(anyhow::Error::from(Stop::Partial).context(why))
}

/// Waits for the additions of a restart that this device has made. It tries by device, and then by name.
async fn await_additions(group: GroupId, session: &Session) -> Result<()> {
    for _ in 0..2 {
        for id in session.view(group, |it| Vec::from_iter(it.intents())).await? {
            let ticket = Ticket { group, operation: Operation::Intent(id) };
            session.finish(async { Ok::<_, Error>(session.outcome(ticket).await.is_ok()) }).await?;
        }
        if session.view(group, |it| it.is_completing_restart()).await? {
            session.finish(session.client.catch_up_on(CatchUp::Group(group))).await?;
        }
    }
    Ok(())
}
