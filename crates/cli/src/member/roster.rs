//! `hawser roster apply`. Each run compares the file with how things stand, so it keeps no progress.

mod invitations;
mod known_groups;
mod plan;

use std::collections::BTreeSet;
use std::collections::btree_map::Entry;
use std::io::{IsTerminal, stdin};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use hawser_client::native::{ClerkSession, Error};
use hawser_client::people_list::{RosterFile, RosterRow};
use hawser_client::timeline::Operation;
use hawser_client::{Device, Intent};
use hawser_protocol::text::fold;
use hawser_protocol::wire::{Grant, Invitation, Policy, Who};
use hawser_protocol::{Account, AccountId, Terms};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::task::JoinSet;

use self::invitations::InvitationFile;
use self::known_groups::{KnownGroups, USED_NAME};
use self::plan::{PersonPlan, Plan};
use super::clerk::{ClerkKey, millis, now_ms};
use super::naming;
use super::question::agrees;
use super::session::{Session, queued};
use super::text::{count, names, title};
use crate::exit::{Stop, usage};

/// How many people are dealt with at once. A relay checks about 50 of one person's requests at a time.
const IN_FLIGHT: usize = 48;

/// Invite people and put them in groups, from a spreadsheet
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    Apply(Args),
}

/// Invite the people in a file who have no account, make its groups, and add everyone
///
/// It removes nobody, brings back nobody who was removed or has left, and is safe to interrupt and repeat. You are the admin of the groups that it makes.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// CSV with a column headed "handle", and perhaps "name" and "groups"
    file: PathBuf,
    #[command(flatten)]
    key: ClerkKey,
    /// Where the invitations go [default: beside FILE, ending in .invitations.csv]
    #[arg(long, value_name = "FILE")]
    invitations: Option<PathBuf>,
    /// Give each invitation also as a link to the web app at this address, with its passcode
    #[arg(long, value_name = "URL", env = "HAWSER_APP")]
    app: Option<String>,
    /// The invitations must be used within this time
    #[arg(long, value_name = "TIME", default_value = "7days", value_parser = humantime::parse_duration)]
    expires_in: Duration,
    /// Show what would be done for each row, and do none of it
    #[arg(long)]
    dry_run: bool,
    /// Do not ask before going ahead. Only a terminal is asked
    #[arg(long)]
    yes: bool,
}

impl Args {
    fn invitations(&self) -> PathBuf {
        self.invitations.clone().unwrap_or(self.file.with_extension("invitations.csv"))
    }
}

pub(super) async fn apply(args: Args, session: &Session) -> Result<()> {
    let RosterFile { rows, ignored } = super::targets::read(&args.file, RosterFile::parse)?;
    if !ignored.is_empty() {
        eprintln!("hawser: only handle, name and groups are read, and not {}", names(&ignored));
    }
    let (client, clerk) = (&session.client, args.key.open(session).await?);
    tell_of_queued(session).await?;
    session.catch_up().await?;
    session.hear_siblings().await?;
    finish_queued(session).await?;
    if !args.dry_run {
        restore_names(&rows, session).await?;
    }
    let lookups = rows.iter().map(|row| {
        let (client, person) = (client.clone(), row.person.clone());
        async move { client.account(&person).await }
    });
    let accounts = run_all("Looking up", lookups.collect(), session).await?;
    let administered = session.ask(client.administered_groups()).await?;
    let look = move |it: &Device| (KnownGroups::new(it, &administered), it.person().to_owned());
    let (mut known, me) = client.inspect(look).await?;
    read_histories(&rows, &mut known, session).await?;
    track_names(&rows, &mut known, args.dry_run, session).await?;
    let mut plan =
        Plan::new(rows.into_iter().zip(accounts), &known, &me, clerk.as_ref(), now_ms(session));
    let (object, text) = plan.summary();
    session.say(object, text)?;

    let (acts, mut saved_in) = (!args.dry_run && !plan.is_empty(), None);
    if acts {
        confirm(&plan, &args)?;
        if let Some(clerk) = &clerk {
            saved_in = invite(&mut plan, &args, clerk, session).await?;
        }
    }
    if !args.dry_run && args.app.is_some() && saved_in.is_none() && args.invitations().exists() {
        InvitationFile::open(&args.invitations(), args.app.as_deref())?.save()?;
    }
    if acts && let Err(error) = fill_groups(&mut plan, session).await {
        drop(tell_of_queued(session).await);
        return Err(
            cut_short(error).context("not every group is filled yet; run this again to finish")
        );
    }
    for (object, text) in plan.people.iter().map(|it| it.report(!args.dry_run)) {
        session.say(object, text)?;
    }
    if let Some(path) = saved_in {
        let text = format!("The invitations are in {}. Pass each on privately.", path.display());
        session.options.say_aside(text)?;
    }
    let troubled = plan.troubled().count();
    let summary = format!("there is a problem in {}", count(troubled, "row"));
    match troubled {
        0 => Ok(()),
        _ if acts => Err(anyhow::Error::from(Stop::Partial).context(summary)),
        _ => Err(Error::Refused(summary).into()),
    }
}

/// Names the additions that are queued. They are made whatever the file says by then.
async fn tell_of_queued(session: &Session) -> Result<()> {
    let look = |it: &Device| Vec::from_iter(it.groups().map(|it| (title(it), it.being_added())));
    for (group, people) in session.client.inspect(look).await? {
        if !people.is_empty() {
            eprintln!(
                "hawser: adding {} to \"{group}\" is queued, and is done as soon as a relay answers. \
                 `hawser remove` calls that off",
                names(&people)
            );
        }
    }
    Ok(())
}

/// What an interrupted run left queued comes first, so that nothing is planned twice.
async fn finish_queued(session: &Session) -> Result<()> {
    let look = |device: &Device| {
        let named = KnownGroups::new(device, &BTreeSet::new()).named;
        let usable = BTreeSet::from_iter(named.into_values().flatten().map(|it| it.id));
        let mut tickets = queued(device);
        tickets.retain(|it| {
            usable.contains(&it.group) && !matches!(it.operation, Operation::Message(_))
        });
        tickets
    };
    for ticket in session.client.inspect(look).await? {
        let ended = async { problem(session.client.outcome(ticket).await) };
        session.ask(ended).await.context("an earlier change is still queued")?;
    }
    Ok(())
}

/// Gives back their names to groups that an earlier run made, if the device has been restored since.
async fn restore_names(rows: &[RosterRow], session: &Session) -> Result<()> {
    let names = BTreeSet::from_iter(rows.iter().flat_map(|it| it.groups.clone()));
    let look = move |me: &Device| {
        let nameless = me.groups().filter(|it| it.latest_name().is_empty());
        Vec::from_iter(nameless.filter_map(|group| {
            let name = group.recall_name(names.iter().map(String::as_str), me.identity())?;
            Some((group.id(), name.to_owned()))
        }))
    };
    let renames =
        session.client.inspect(look).await?.into_iter().map(|(group, name)| {
            let client = session.client.clone();
            async move {
                problem(async { client.outcome(client.rename(group, &name).await?).await }.await)
            }
        });
    run_all("Restoring names", renames.collect(), session).await.map(drop)
}

/// Reads the history of each group to which a row would add somebody.
async fn read_histories(
    rows: &[RosterRow],
    known: &mut KnownGroups,
    session: &Session,
) -> Result<()> {
    let mut read = BTreeSet::new();
    for row in rows {
        for name in &row.groups {
            if let Some(entry) = known.named.get_mut(&fold(name))
                && let Ok(group) = entry
                && !group.roll.contains(&row.person)
                && read.insert(group.id)
            {
                group.read_history(&session.client).await?;
                if !group.is_own() && !naming::is_approved(group.id, name, session).await? {
                    *entry = Err(
                        "somebody else has given a group that name; if it is the right one, `hawser accept` it",
                    );
                }
            }
        }
    }
    Ok(())
}

/// Remembers the names under which a roster has found a group, and refuses those that have none now.
async fn track_names(
    rows: &[RosterRow],
    known: &mut KnownGroups,
    is_dry_run: bool,
    session: &Session,
) -> Result<()> {
    // Her other devices have passed on the history of groups that she was out of before this one came.
    for (id, title) in session.client.seatless().await? {
        if !id.is_direct() && title.request.is_none() {
            known.named.entry(fold(&title.name)).or_insert(Err(USED_NAME));
        }
    }
    let mut found = Vec::new();
    for name in BTreeSet::from_iter(rows.iter().flat_map(|it| &it.groups)) {
        match (known.named.entry(fold(name)), session.client.has_used_name(name).await?) {
            (Entry::Vacant(entry), true) => _ = entry.insert(Err(USED_NAME)),
            (Entry::Occupied(entry), false) if entry.get().is_ok() && !is_dry_run => {
                found.push(name.clone());
            }
            _ => {}
        }
    }
    Ok(session.client.note_used_names(found).await?)
}

/// Once anything has been sent or queued, a timeout must not say that nothing was done.
fn cut_short(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(Stop::Offline) => error.context(Stop::Partial),
        _ => error,
    }
}

fn confirm(plan: &Plan, args: &Args) -> Result<()> {
    if args.yes || !stdin().is_terminal() {
        return Ok(());
    }
    plan.troubled().for_each(|it| eprintln!("{}", it.report(false).1));
    if agrees("Go ahead?")? { Ok(()) } else { Err(usage("nothing was done")) }
}

/// Opens and names accounts. Returns where the invitations are, if it has made any.
async fn invite(
    plan: &mut Plan,
    args: &Args,
    clerk: &ClerkSession,
    session: &Session,
) -> Result<Option<PathBuf>> {
    let mut file = InvitationFile::open(&args.invitations(), args.app.as_deref())?;
    for person in &plan.people {
        let Some(Invitation { grant, .. }) = file.get(&person.handle) else { continue };
        let account = person.account.as_ref();
        // Somebody else has taken the handle since an interrupted run.
        let is_taken = account.is_some_and(|it| it.id() != grant.account);
        let is_spent = grant.enrol_by_ms <= now_ms(session)
            || account.is_some_and(|it| it.invitations(0).any(|(it, _)| it.key == grant.key));
        if is_taken || (person.is_invited && is_spent) {
            file.remove(&person.handle);
        }
    }
    let mut people =
        Vec::from_iter(plan.people.iter_mut().filter(|it| it.is_invited || it.is_named));
    while !people.is_empty() {
        // An interrupted run's invitation may yet reach the relays, so it is used again. If they
        // refuse it, as they do after a cold start, the next round makes another.
        let (mut jobs, mut reused) = (Vec::new(), Vec::new());
        let restart_nonce = clerk.restart_nonce().await?;
        for person in &people {
            let saved = file.get(&person.handle).map(|it| it.grant.clone());
            reused.push(saved.is_some());
            let grant = match saved {
                _ if !person.is_invited => None,
                Some(grant) => Some(grant),
                None => {
                    let invitation = clerk.sign(
                        Terms { restart_nonce, ..terms(person, args, now_ms(session)) },
                        &mut rand::rng(),
                    )?;
                    file.insert(invitation.clone());
                    Some(invitation.grant)
                }
            };
            jobs.push(register_and_name(person, grant, clerk));
        }
        file.save()?;
        let outcomes = run_all("Inviting", jobs, session).await.map_err(cut_short);
        let outcomes = outcomes.context("not everyone is invited yet; run this again to finish")?;
        let ended = std::mem::take(&mut people).into_iter().zip(reused).zip(outcomes);
        for ((person, is_reused), (uninvited, unnamed)) in ended {
            if uninvited.is_some() {
                file.remove(&person.handle);
                if is_reused {
                    people.push(person);
                    continue;
                }
                (person.is_invited, person.added) = (false, Vec::new());
            }
            if let Some(why) = uninvited.or(unnamed) {
                person.is_named = false;
                person.problems.push(why);
            }
        }
    }
    file.save()?;
    Ok(plan.people.iter().any(|it| it.is_invited).then_some(file.path))
}

fn terms(person: &PersonPlan, args: &Args, now_ms: u64) -> Terms {
    let rng = &mut rand::rng();
    let (id, serial) = match &person.account {
        Some(account) => (account.id(), account.next_serial(now_ms)),
        None => (AccountId::random(&person.handle, rng), 1),
    };
    let terms = Terms::new(id, &person.handle, now_ms);
    Terms { serial, enrol_within_ms: millis(args.expires_in), ..terms }
}

/// Ends with why she was not invited, or else why she was not named.
fn register_and_name(
    person: &PersonPlan,
    grant: Option<Grant>,
    clerk: &ClerkSession,
) -> impl Future<Output = Result<(Option<String>, Option<String>), Error>> + use<> {
    let id = grant.as_ref().map(|it| it.account).or(person.account.as_ref().map(Account::id));
    let name = id.filter(|_| person.is_named).map(|id| (id, person.row.name.clone()));
    let (clerk, handle) = (clerk.clone(), person.handle.clone());
    async move {
        if let Some(grant) = grant
            && let Some(why) = problem(clerk.register(&grant).await)?
        {
            return Ok((Some(why), None));
        }
        let Some((id, name)) = name else { return Ok((None, None)) };
        Ok((None, problem(clerk.name(id, &handle, &name).await)?))
    }
}

async fn fill_groups(Plan { people, groups }: &mut Plan, session: &Session) -> Result<()> {
    let client = &session.client;
    let admins = vec![client.inspect(Device::account).await?];
    let policy = Policy { remove: Who::Admins.into(), admins, ..Policy::default() };
    let mut jobs = Vec::new();
    for group in groups.iter_mut() {
        group.newcomers.retain(|it| people[*it].added.contains(&group.name));
        let handles = Vec::from_iter(group.newcomers.iter().map(|it| people[*it].handle.clone()));
        let (client, policy, name, id) =
            (client.clone(), policy.clone(), group.name.clone(), group.id);
        jobs.push(async move {
            let id = match id {
                Some(id) => id,
                None => {
                    let creation = client.create_group(&name, policy).await?;
                    if let Some(why) = problem(client.outcome(creation).await)? {
                        return Ok(Some((why, Default::default())));
                    }
                    client.note_used_names(vec![name]).await?;
                    creation.group
                }
            };
            let added = async {
                client.outcome(client.request_change(id, Intent::AddPeople(handles)).await?).await
            };
            let Some(why) = problem(added.await)? else { return Ok(None) };
            Ok(Some((why, client.inspect_group(id, |it| it.handles()).await?)))
        });
    }
    for (group, failure) in groups.iter().zip(run_all("Filling groups", jobs, session).await?) {
        let Some((why, roll)) = failure else { continue };
        for index in &group.newcomers {
            if !roll.contains(&people[*index].handle) {
                people[*index].fail_in(&group.name, &why);
            }
        }
    }
    Ok(())
}

/// Parts what concerns one row or group from what ends the run.
fn problem<T>(result: Result<T, Error>) -> Result<Option<String>, Error> {
    match result {
        Ok(_) => Ok(None),
        Err(Error::Refused(why) | Error::Partial(why)) => Ok(Some(why)),
        Err(why @ (Error::Command(_) | Error::Unknown(_))) => Ok(Some(why.to_string())),
        Err(error) => Err(error),
    }
}

/// Runs jobs side by side under a progress bar, and returns their results in order.
async fn run_all<T: Send + 'static>(
    doing: &'static str,
    jobs: Vec<impl Future<Output = Result<T, Error>> + Send + 'static>,
    session: &Session,
) -> Result<Vec<T>> {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {pos} of {len}")?;
    let bar = ProgressBar::new(jobs.len() as u64).with_style(style).with_message(doing);
    let bar = bar.with_finish(ProgressFinish::AndClear);
    let (mut waiting, mut running, mut results) =
        (jobs.into_iter().enumerate(), JoinSet::new(), Vec::new());
    loop {
        for (index, job) in waiting.by_ref().take(IN_FLIGHT - running.len()) {
            running.spawn(async move { job.await.map(|result| (index, result)) });
        }
        let Some(joined) = session.ask(async { Ok(running.join_next().await) }).await? else {
            break;
        };
        results.push(joined??);
        bar.inc(1);
    }
    results.sort_by_key(|(index, _)| *index);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}
