//! The commands that a member runs, each on the device in `--home`.

mod awaited;
mod backup;
mod blocks;
mod changes;
mod chat;
mod clerk;
mod confirm;
mod devices;
mod direct;
mod enrol;
mod files;
mod follow;
mod groups;
mod json;
mod messages;
mod naming;
mod offline;
mod options;
mod pages;
mod policy;
mod preferences;
mod question;
mod read;
mod requests;
mod restart;
mod restored;
mod roster;
mod seatless;
mod send;
mod session;
mod showing;
mod storage;
mod targets;
mod text;
mod verify;

use anyhow::Result;

pub(crate) use options::Options;
use session::Session;

use crate::exit::{Stop, if_unsaved, is_queued};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    Enrol(enrol::Args),
    #[command(flatten)]
    Enrolled(Enrolled),
}

#[derive(clap::Subcommand)]
pub(crate) enum Enrolled {
    /// Connect, send whatever is queued, and say how this device stands
    Status,
    People(devices::People),
    Name(devices::Name),
    Create(groups::Create),
    Direct(direct::Args),
    /// List your groups
    Groups,
    /// Show a group's members and rules
    Show(naming::Which),
    /// List the groups that strangers have added you to, and that you have not answered
    ///
    /// A stranger is someone who is in none of the groups that you have made, accepted or written in.
    /// Only a few requests are joined, and only some megabytes of them read, until you accept.
    Requests,
    Accept(requests::Accept),
    Decline(requests::Decline),
    /// Stop a person from writing to you directly, and from adding you to any group
    ///
    /// Your direct conversation ends. You stay in the groups that you are in, and see what they write there.
    Block(blocks::Person),
    /// Let a person write to you and add you again
    Unblock(blocks::Person),
    /// List the people whom you have blocked
    Blocked,
    /// Try a group that was set aside for trouble again now, and show it
    Retry(naming::Which),
    /// Continue a group that the relays have lost, with its name, members and rules
    ///
    /// An admin can, once the operator has restored a backup. It waits for every other device that
    /// could have removed somebody, and then goes on by itself when this one is next connected.
    /// If one cannot connect, it shows who would be in the new group, and a number with which to confirm that.
    Restart(restart::Args),
    Chat(chat::Args),
    Send(send::Args),
    Attach(files::Attach),
    Save(files::Save),
    /// Give up the files that are still queued for a group, so that later messages can go
    Cancel(naming::Which),
    Read(read::Args),
    Search(messages::Search),
    React(messages::React),
    Edit(messages::Edit),
    /// Take back one of your messages, or as an admin anybody's, and have every member erase it
    Delete(messages::Target),
    Disappear(preferences::Disappear),
    Storage(storage::Args),
    Backup(backup::Backup),
    Restore(backup::Restore),
    Export(backup::Export),
    /// Stay connected, and print a line and ring the bell for each unread message in any group
    ///
    /// It begins with those that it has not told of before. A muted group tells only of mentions.
    Notify,
    /// Be told of a group's messages only when they mention you
    Mute(naming::Which),
    /// Be told of all of a group's messages again
    Unmute(naming::Which),
    /// Add people to a group, with all their devices
    ///
    /// They can read what is sent from then on, even if they are offline now, and nothing earlier.
    /// Someone who has no device yet joins once they enrol, and gets what is written after that.
    Add(targets::Targets),
    /// Remove people from a group, with all their devices
    ///
    /// They cannot read anything that you send after this command, online or not, nor anything
    /// that anyone sends once it has succeeded. If it is refused, what you sent meanwhile fails. It
    /// waits for nothing, so they may miss what you had queued, and it calls off a queued `add`.
    Remove(targets::Targets),
    /// Take this device out of a group, or end a direct conversation
    Leave(naming::Which),
    /// Replace this device's key in a group, which locks out whoever may have copied it
    Rotate(naming::Which),
    Rename(changes::Rename),
    Topic(changes::Topic),
    Policy(policy::Args),
    Verify(verify::Args),
    Confirm(confirm::Args),
    Devices(devices::Args),
    Clerk(clerk::Args),
    #[command(subcommand)]
    Roster(roster::Command),
}

impl Enrolled {
    /// Whether it queues nothing, so that there is no doubt of what it has done if it fails.
    fn only_looks(&self) -> bool {
        use Enrolled::*;
        matches!(self, Status | People(_) | Groups | Show(_) | Requests | Verify(_))
            || matches!(
                self,
                Save(_) | Read(_) | Search(_) | Notify | Blocked | Backup(_) | Export(_)
            )
    }
}

pub(crate) fn run(command: Command, mut options: Options) -> Result<()> {
    // The links have a thread of their own, as a pager can block this one for as long as it likes.
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let outcome = runtime.block_on(async {
        match command {
            Command::Enrol(args) => enrol::run(args, options).await,
            Command::Enrolled(command) => {
                options.only_prints = matches!(command, Enrolled::Read(_) | Enrolled::Notify);
                // In a chat, the user goes on typing while a removal is under way.
                let session = Session::open(options, !matches!(command, Enrolled::Chat(_))).await?;
                let changes = !command.only_looks();
                let warn = |text| eprintln!("hawser: {text}");
                let outcome = tokio::select! {
                    outcome = dispatch(command, &session) => outcome,
                    never = offline::watch(&session.client, warn), if session.options.only_prints => match never {},
                };
                if let Some(group) = session.named.get().filter(|_| changes) {
                    session.warn_of_passed_by(group).await;
                }
                // A command that leaves its work queued has given up on the relays already.
                if !outcome.as_ref().is_err_and(is_queued) {
                    drop(requests::see_off_acceptance(&session).await);
                    drop(session.stay_for_leftovers().await);
                    drop(restored::catch_up(&session).await);
                }
                let given = outcome.as_ref().err().and_then(|error| error.downcast_ref());
                drop(session.report_failures(given).await);
                let outcome =
                    outcome.map_err(|it| if changes { if_unsaved(it, Stop::Unsure) } else { it });
                // What is not told now is kept for the next command.
                drop(devices::announce(&session.client, devices::warn).await);
                drop(blocks::warn_of_still_blocked(&session).await);
                drop(requests::warn_of_paused(&session).await);
                drop(session.warn_of_unread().await);
                session.client.close_at_once().await;
                outcome
            }
        }
    });
    // A name that is still being resolved must not hold up the exit.
    runtime.shutdown_background();
    outcome
}

async fn dispatch(command: Enrolled, session: &Session) -> Result<()> {
    // A device that was told of its revocation refuses commands, but that relay may have lied.
    if !command.only_looks() && session.client.inspect(|it| it.rejection().is_some()).await? {
        let me = session.client.inspect(|it| it.person().to_owned()).await?;
        drop(session.ask(session.client.lookup(&me, false)).await);
    }
    match command {
        Enrolled::Status => devices::status(session).await,
        Enrolled::People(args) => devices::people(args, session).await,
        Enrolled::Name(args) => devices::name(args, session).await,
        Enrolled::Create(args) => groups::create(args, session).await,
        Enrolled::Direct(args) => direct::run(args, session).await,
        Enrolled::Groups => groups::list(session).await,
        Enrolled::Show(which) => groups::show(which.find_to_read(session).await?, session).await,
        Enrolled::Requests => requests::list(session).await,
        Enrolled::Accept(args) => requests::accept(args, session).await,
        Enrolled::Decline(args) => requests::decline(args, session).await,
        Enrolled::Block(person) => blocks::block(person, session).await,
        Enrolled::Unblock(person) => blocks::unblock(person, session).await,
        Enrolled::Blocked => blocks::list(session).await,
        Enrolled::Retry(which) => groups::retry(which.find_to_read(session).await?, session).await,
        Enrolled::Restart(args) => restart::run(args, session).await,
        Enrolled::Chat(args) => chat::run(args, session).await,
        Enrolled::Send(args) => send::run(args, session).await,
        Enrolled::Attach(args) => files::attach(args, session).await,
        Enrolled::Save(args) => files::save(args, session).await,
        Enrolled::Cancel(which) => files::cancel(which.find_to_read(session).await?, session).await,
        Enrolled::Read(args) => read::run(args, session).await,
        Enrolled::Search(args) => messages::search(args, session).await,
        Enrolled::React(args) => messages::react(args, session).await,
        Enrolled::Edit(args) => messages::edit(args, session).await,
        Enrolled::Delete(target) => messages::delete(target, session).await,
        Enrolled::Disappear(args) => preferences::disappear(args, session).await,
        Enrolled::Storage(args) => storage::run(args, session).await,
        Enrolled::Backup(args) => backup::back_up(args, session).await,
        Enrolled::Restore(args) => backup::restore(args, session).await,
        Enrolled::Export(args) => backup::export(args, session).await,
        Enrolled::Notify => preferences::notify(session).await,
        Enrolled::Mute(which) => {
            preferences::mute(which.find_to_read(session).await?, true, session).await
        }
        Enrolled::Unmute(which) => {
            preferences::mute(which.find_to_read(session).await?, false, session).await
        }
        Enrolled::Add(targets) => {
            targets.apply(async |which, people| changes::add(which, people, session).await).await
        }
        Enrolled::Remove(targets) => {
            targets.apply(async |which, people| changes::remove(which, people, session).await).await
        }
        Enrolled::Leave(which) => {
            changes::leave(which.find_seat_to_leave(session).await?, session).await
        }
        Enrolled::Rotate(which) => changes::rotate(which.find_seat(session).await?, session).await,
        Enrolled::Rename(args) => changes::rename(args, session).await,
        Enrolled::Topic(args) => changes::topic(args, session).await,
        Enrolled::Policy(args) => policy::run(args, session).await,
        Enrolled::Verify(args) => verify::run(args, session).await,
        Enrolled::Confirm(args) => confirm::run(args, session).await,
        Enrolled::Clerk(args) => clerk::run(args, session).await,
        Enrolled::Roster(roster::Command::Apply(args)) => roster::apply(args, session).await,
        Enrolled::Devices(args) => devices::run(args, session).await,
    }
}
