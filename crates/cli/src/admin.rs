//! `hawser admin`.

mod accounts;
mod addresses;
mod backup;
mod call_off;
mod certificates;
mod clerks;
mod console;
mod disks;
mod edge_orders;
mod forecast;
mod halts;
mod holdings;
mod inspect;
mod node_count;
mod nodes;
mod offboard;
mod operators;
mod reconcile;
mod resume;
mod retention;
mod returning;
mod rollback;
mod status;
mod time;
mod transfer;
mod upgrade;
mod warnings;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use hawser_protocol::{DeviceId, GroupId, Shortening};
use hawser_relay::federation::{Directory, load_authority};

pub(crate) use self::accounts::{Accounts, Invitee, date, invitation_id};
use self::console::{Console, Survey, joiners};
use self::nodes::{Goal, Mode};

/// Look after a running cluster, as its operator
///
/// A command that changes the cluster waits until that is done. It is safe to interrupt and repeat.
/// With --timeout, it gives up waiting after so long, and exits with 5.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    /// The directory that `hawser init` made
    #[arg(long, global = true, value_name = "DIR", env = "HAWSER_FEDERATION", default_value = ".")]
    federation: PathBuf,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the nodes and edges, what they lead, how far they lag, and how many more may be lost
    ///
    /// Exits with 9 if writes have stopped, with 5 if no node answers, and with 1 on any other fault
    /// that needs you, such as history that cannot be read, or a rollback.
    Status,
    /// Wait until every node votes and history outlasts any minority: run it before the next restart
    Wait,
    /// Once every node runs the new release, start to use its formats. No node can then be rolled back
    FinishUpgrade,
    /// After a power cut or a restore, say which it was, and start the cluster if it waits for that
    Resume(resume::Args),
    /// Let the cluster follow a leap of its clocks, if this machine's agrees. What is then too old expires
    ConfirmTime,
    /// Stop reporting that acknowledged records were lost, once you have acted on it
    AcknowledgeRollback,
    /// Save people, devices, revocations, blocks and who is in each group, while the cluster runs
    ///
    /// It holds no message, group name or secret. It needs the authority's key, which signs it.
    Backup {
        /// A new file. None is ever replaced
        file: PathBuf,
        /// Take what this node has, even if it is out of date, as when the majority is lost
        #[arg(long, value_name = "NODE")]
        from: Option<String>,
    },
    /// Put a backup into an empty cluster, so that its devices connect again
    ///
    /// First start every node with a `data_dir` that holds only two empty files,
    /// `may-found` and `await-restore`. It needs the authority's key.
    Restore {
        /// What `hawser admin backup` wrote
        file: PathBuf,
    },
    /// Make folders for new nodes. Start them, and then add them
    Certify {
        /// It takes devices at PORT (7400 by default), peers at PORT+1 and operators at PORT+2
        #[arg(required = true, value_name = "NAME,REGION,HOST[:PORT]")]
        nodes: Vec<String>,
        #[command(flatten)]
        lifetime: Lifetime,
    },
    /// Make folders for new edges. Each takes devices as soon as it is started
    CertifyEdge {
        /// It takes devices at PORT (7400 by default), and monitoring at PORT+2
        #[arg(required = true, value_name = "NAME,REGION,HOST[:PORT]")]
        edges: Vec<String>,
        #[command(flatten)]
        lifetime: Lifetime,
    },
    /// Undo `certify` for nodes that were never added, and free their names
    Forget {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Bring running nodes into the cluster, or back from draining or leaving
    Add {
        #[arg(required = true)]
        nodes: Vec<String>,
        #[command(flatten)]
        mode: Mode,
    },
    /// Give nodes new addresses. Run it before they move, or after
    ///
    /// Nodes that still run at their old addresses are moved one at a time.
    Move {
        /// It takes devices at PORT (7400 by default), peers at PORT+1 and operators at PORT+2
        #[arg(required = true, value_name = "NAME,HOST[:PORT]")]
        nodes: Vec<String>,
    },
    /// Move devices and leadership off nodes, which keep their votes and their history
    Drain {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Take nodes out of the cluster, once history is safe without them
    Remove {
        #[arg(required = true)]
        nodes: Vec<String>,
        #[command(flatten)]
        mode: Mode,
    },
    /// Put new nodes in the places of old ones, running or not, without recoding history
    Replace {
        #[arg(required = true, num_args = 2.., value_names = ["OLD", "NEW"])]
        pairs: Vec<String>,
        #[command(flatten)]
        mode: Mode,
    },
    /// Call off every addition and removal that is not complete, and any other order that is not recorded yet
    CallOff,
    /// Stop reporting a change that the cluster called off by itself, if you will not repeat it
    AcknowledgeCallOff,
    /// Strike off, at once and for good, nodes that will never run again
    DeclareDead {
        #[arg(required = true)]
        nodes: Vec<String>,
        /// Go on even if they may hold the only copy of something that was acknowledged
        // This lets a cluster go on without nodes that history may need. It is off because
        // acknowledged messages can be lost for good. Give it only if those nodes' disks cannot be
        // brought back. See journal/bugs/r4-declare-dead-destroyed-history-unasked.md.
        #[arg(long)]
        accept_loss: bool,
        #[command(flatten)]
        mode: Mode,
    },
    /// Give nodes or edges new keys and certificates, which they take up on SIGHUP
    ///
    /// For a node that does not answer, it also makes whatever else that node's folder lacks.
    Renew {
        /// [default: every node of the cluster, every edge, and the operator]
        nodes: Vec<String>,
        #[command(flatten)]
        lifetime: Lifetime,
    },
    /// Have an edge send its devices elsewhere, and exit
    DrainEdge {
        edge: String,
    },
    /// Cut an edge off for good, as when its key may have been stolen
    RevokeEdge {
        edge: String,
        /// Take the name although no relay feeds such an edge, and it has no folder here
        #[arg(long)]
        unlisted: bool,
    },
    /// Give this directory a new operator's key, and end all earlier ones. It needs the authority's key
    RevokeOperators {
        #[command(flatten)]
        lifetime: Lifetime,
    },
    /// Give a federation that has none its key for Web Push, which wakes phones whose apps are closed
    ///
    /// `hawser init` does this for a new federation. Repeating it keeps the key.
    EnablePush,
    /// Show how long messages are kept, or change that for the whole cluster
    ///
    /// A longer period takes effect at once. A shorter one waits until the messages that are already
    /// acknowledged have had the longer. A change needs the authority's key.
    Retention {
        /// From 2 to 365
        days: Option<u32>,
        /// Shorten it now: devices that are away lose the messages that are older than this
        // This frees disk space now, and not after the old period. It is off because acknowledged
        // messages were promised that period. Give it if the disks are full today. See
        // journal/decisions/retention-is-signed.md.
        #[arg(long, requires = "days")]
        accept_loss: bool,
    },
    /// Show a group's epoch, the health of its tree, and why it is halted if it is
    Group {
        group: GroupId,
    },
    /// List the groups that take no messages: since when, for whose removal, and who fails to commit it
    Halted,
    /// Bar a person from changing a group's keys and members. They can still read, send and leave
    Suspend {
        group: GroupId,
        /// Any of the person's devices in that group
        device: DeviceId,
        /// How long it lasts. 0s lifts a suspension
        #[arg(long = "for", value_name = "TIME", default_value = "1day", value_parser = humantime::parse_duration)]
        span: Duration,
    },
    /// Show a device: whose it is, whether it is revoked, and its groups
    Device {
        device: DeviceId,
    },
    /// List everyone who has an account
    People,
    /// Show a person's account, devices and open invitations
    Person {
        /// Their handle, or their account's id
        person: String,
    },
    /// List the invitations that can still be used
    Invitations,
    /// Cancel an invitation that has not been used
    Cancel {
        /// Its id, as `hawser admin invitations` lists it, or the code or link that was printed for it
        invitation: String,
    },
    /// Close a person's account for good: its devices, its invitations and its admin rights
    #[command(alias = "off-board")]
    Offboard {
        /// Their handle, or their account's id
        person: String,
        /// Who becomes admin of a group that has no other. Of several, it is the first who has a device there [default: asked on a terminal, or else the member of longest standing]
        #[arg(long, value_name = "PERSON")]
        successor: Vec<String>,
    },
    /// End a device for good: it is cut off, and removed from all its groups
    Revoke {
        device: DeviceId,
    },
    AppointClerk(clerks::Args),
    /// End a clerk for good, cancel its open invitations, and list the devices that it has enrolled
    RevokeClerk {
        /// Its name, or its id
        clerk: String,
    },
}

#[derive(clap::Args)]
struct Lifetime {
    /// How long the certificates last
    #[arg(long, value_name = "TIME", default_value = "5years", value_parser = humantime::parse_duration)]
    valid_for: Duration,
}

/// The accounts of the federation in this directory, which must hold the authority's key.
pub(crate) fn accounts(federation: &Path) -> Result<Accounts> {
    let directory = open(federation)?;
    // A folder without the key is the likelier mistake, so it is reported first.
    load_authority(&directory.path, &directory.federation)?;
    Accounts::new(Console::new(directory, false)?)
}

/// The same, for an operator who has just started the only relay on her own machine. She is told of any hold.
pub(crate) fn accounts_after_start(federation: &Path) -> Result<Accounts> {
    let console = Console::new(open(federation)?, false)?;
    let accounts = accounts(federation)?;
    accounts.wait_until_open()?;
    if let Some(warning) = resume::warning(console.survey(&[]).best()?.1) {
        eprintln!("Warning: {warning}");
    }
    Ok(accounts)
}

fn open(federation: &Path) -> Result<Directory> {
    Directory::open(federation)
        .context("--federation must name the directory that `hawser init` made")
}

pub(crate) fn run(args: Args, json: bool, timeout: Option<Duration>) -> Result<()> {
    let directory = open(&args.federation)?;
    let console = |directory| Console::new(directory, json).map(|it| it.with_timeout(timeout));
    let accounts = |directory| Accounts::new(console(directory)?);
    // For commands that do not bring the directory up to date as they go.
    let reconciled = |directory| {
        let mut console = console(directory)?;
        console.reconcile(&[]).map(|_| console)
    };
    let all = |goal, names: Vec<String>| names.into_iter().map(|name| (name, goal)).collect();
    match args.command {
        Command::Certify { nodes, lifetime } => {
            let (directory, survey) = refreshed(directory)?;
            if let Err(lack) = certificates::check_push_key(&directory, &survey) {
                eprintln!("Warning: {lack}, and to each new node's folder.");
            }
            certificates::certify(directory, &nodes, lifetime.valid_for, json)
        }
        Command::CertifyEdge { edges, lifetime } => {
            certificates::certify_edges(&directory, &edges, lifetime.valid_for, json)
        }
        Command::Renew { nodes, lifetime } => {
            let (mut directory, survey) = refreshed(directory)?;
            if nodes.is_empty() && !survey.best().is_ok_and(|(_, it)| it.ready) {
                operators::learn_generation(&mut directory, lifetime.valid_for)?;
            }
            let views = survey.best().into_iter().map(|(_, view)| view);
            let joining =
                Vec::from_iter(views.flat_map(|it| joiners(&directory.federation, it)).cloned());
            certificates::renew(&directory, &survey, &joining, &nodes, lifetime.valid_for, json)
        }
        Command::RevokeOperators { lifetime } => {
            let console = operators::console(directory, lifetime.valid_for, json)?;
            operators::revoke(console.with_timeout(timeout), lifetime.valid_for)
        }
        Command::Forget { nodes } => certificates::forget(console(directory)?, &nodes),
        Command::EnablePush => {
            let (directory, survey) = refreshed(directory)?;
            certificates::check_push_key(&directory, &survey)?;
            certificates::enable_push(&directory, json)
        }
        Command::Status => status::show(&mut console(directory)?),
        Command::Wait => status::wait(&mut console(directory)?),
        Command::FinishUpgrade => upgrade::finish(&reconciled(directory)?),
        Command::Resume(args) => resume::run(console(directory)?, &args),
        Command::Backup { file, from } => {
            backup::back_up(&reconciled(directory)?, &file, from.as_deref())
        }
        Command::Restore { file } => backup::restore(&reconciled(directory)?, &file),
        Command::ConfirmTime => time::confirm(&reconciled(directory)?),
        Command::AcknowledgeRollback => rollback::acknowledge(&reconciled(directory)?),
        Command::Add { nodes, mode } => {
            nodes::change(console(directory)?, all(Goal::Active, nodes), mode)
        }
        Command::Move { nodes } => addresses::change(console(directory)?, &nodes),
        Command::Drain { nodes } => {
            nodes::change(console(directory)?, all(Goal::Drained, nodes), Mode::default())
        }
        Command::Remove { nodes, mode } => {
            nodes::change(console(directory)?, all(Goal::Removed, nodes), mode)
        }
        Command::Replace { pairs, mode } => nodes::replace(console(directory)?, pairs, mode),
        Command::DrainEdge { edge } => edge_orders::drain(&reconciled(directory)?, &edge),
        Command::RevokeEdge { edge, unlisted } => {
            edge_orders::revoke(&reconciled(directory)?, &edge, unlisted)
        }
        Command::CallOff => call_off::run(console(directory)?),
        Command::AcknowledgeCallOff => call_off::acknowledge(console(directory)?),
        Command::DeclareDead { nodes, accept_loss, mode } => {
            nodes::change(console(directory)?, all(Goal::Dead { accept_loss }, nodes), mode)
        }
        Command::Retention { days: None, .. } => retention::show(&reconciled(directory)?),
        Command::Retention { days: Some(days), accept_loss } => {
            let shortening =
                if accept_loss { Shortening::AcceptLoss } else { Shortening::KeepPromise };
            retention::change(&reconciled(directory)?, days, shortening)
        }
        Command::Group { group } => inspect::group(&reconciled(directory)?, group),
        Command::Halted => halts::list(&reconciled(directory)?),
        Command::Suspend { group, device, span } => {
            halts::suspend(&reconciled(directory)?, group, device, span)
        }
        Command::Device { device } => accounts(directory)?.device(device),
        Command::AppointClerk(args) => clerks::appoint(&directory, &args, json),
        Command::RevokeClerk { clerk } => clerks::revoke(reconciled(directory)?, &clerk),
        Command::People => accounts(directory)?.people(),
        Command::Person { person } => accounts(directory)?.person(&person),
        Command::Invitations => accounts(directory)?.invitations(),
        Command::Cancel { invitation } => accounts(directory)?.cancel(&invitation),
        Command::Offboard { person, successor } => {
            offboard::run(&accounts(directory)?, &person, &successor)
        }
        Command::Revoke { device } => accounts(directory)?.revoke(device),
    }
}

/// The directory, brought up to date, and what the nodes said, if the cluster can be asked. Certificates
/// must be issuable without it: the cluster may be down, or the operator's own certificate expired.
fn refreshed(directory: Directory) -> Result<(Directory, Survey)> {
    let Ok(mut console) = Console::new(directory.clone(), false) else {
        return Ok((directory, Survey(Vec::new())));
    };
    let survey = console.reconcile(&[])?;
    if survey.best().is_err() {
        eprintln!("No node answers, so this directory has not been checked against the cluster.");
    }
    Ok((console.directory, survey))
}
