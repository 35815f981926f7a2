//! `hawser policy`.

use anyhow::Result;
use hawser_client::native::Error;
use hawser_client::{CommandError, Wish};
use hawser_protocol::wire::Who;

use super::changes::check_members;
use super::groups::Which;
use super::session::Session;
use super::{json, text};
use crate::exit::usage;

/// Show or change a group's admins, and who may add, remove and post
#[derive(clap::Args)]
#[command(
    after_help = "Example, for announcements:\n  hawser policy News --post admins --promote bram"
)]
pub(crate) struct Args {
    #[command(flatten)]
    which: Which,
    /// Who may add other people
    #[arg(long, value_name = "WHO")]
    add: Option<Allowed>,
    /// Who may remove other people
    #[arg(long, value_name = "WHO")]
    remove: Option<Allowed>,
    /// Who may send messages
    #[arg(long, value_name = "WHO")]
    post: Option<Allowed>,
    /// Make a member an admin
    #[arg(long, value_name = "PERSON")]
    promote: Vec<String>,
    /// Make an admin an ordinary member
    #[arg(long, value_name = "PERSON")]
    demote: Vec<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Allowed {
    Anyone,
    Admins,
}

pub(super) async fn run(args: Args, session: &Session) -> Result<()> {
    let group = args.which.find(session).await?;
    let rules = [args.add, args.remove, args.post];
    let asking =
        rules.iter().all(Option::is_none) && args.promote.is_empty() && args.demote.is_empty();
    match asking {
        true => session.freshen().await?,
        // A policy is replaced whole, so one made from an old copy would undo others' changes.
        false => session.ask(session.client.catch_up()).await?,
    }
    let (policy, mut admins) =
        session.view(group, |it| (it.policy().cloned(), it.admins())).await?;
    let mut policy = policy.ok_or(Error::Command(CommandError::NotAMember))?;
    if asking {
        return session.say(json::policy(&policy, &admins), text::policy(&policy, &admins));
    }

    check_members(group, &args.promote, session).await?;
    if let Some(person) = args.demote.iter().find(|person| !admins.contains(person)) {
        return Err(usage(format!("nothing was done: {person} is not an admin")));
    }
    for (rule, allowed) in
        [&mut policy.add, &mut policy.remove, &mut policy.post].into_iter().zip(rules)
    {
        match allowed {
            Some(Allowed::Anyone) => *rule = Who::Anyone.into(),
            Some(Allowed::Admins) => *rule = Who::Admins.into(),
            None => {}
        }
    }
    admins.extend(args.promote.iter().cloned());
    admins.retain(|admin| !args.demote.contains(admin));
    let (promote, demote) = (args.promote, args.demote.clone());
    let edited = session.view(group, move |it| it.policy_with_admins(&promote, &demote)).await?;
    policy.admins = edited.ok_or(Error::Command(CommandError::NotAMember))?.admins;
    if policy.admins.is_empty() && !args.demote.is_empty() {
        return Err(usage("with no admin the rules could never change again; --promote someone"));
    }
    let done = format!("Now {}", text::policy(&policy, &admins));
    let ticket = session.client.wish(group, Wish::SetPolicy(policy)).await?;
    session.announce(ticket, &done, "Those are the rules already.").await
}
