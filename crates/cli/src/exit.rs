//! How a failure leaves the program: what it says, what it advises, and the exit code.

use std::io::ErrorKind;

use hawser_client::action::ActionError;
use hawser_client::native::Error;
use hawser_client::{CommandError, Failure, LoadError};
use hawser_protocol::wire::Reason;

pub(crate) const CODES: &str = "\
Exit codes:
  0  done
  1  something else went wrong
  2  the command was wrong, or named no such group or device
  3  refused, by the relays or by the group's rules
  4  queued: safe on this device, and will be done when it next connects; do not repeat it.
     If the relays or the group's rules refuse it by then, the command that finds out says so
  5  no relay answered in time, or a group did not catch up in time
  6  the device cannot be opened
  7  the agreement codes differ
  8  unknown: what was asked for may or may not be done, and this device cannot find out
  9  `admin status`: the cluster takes no writes, or some of its shards take none
 10  done in part: some of it was done, and the rest was refused";

const REMOVED: &str = "Ask a member to add you again, or start a new direct conversation with \
    `hawser send @PERSON`. `hawser read` still shows what you had.";

/// Failures that are the command line's own.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Stop {
    #[error("{0}")]
    Usage(String),
    #[error("the relays have not confirmed this yet")]
    Queued,
    #[error("the relays' disks are full, so this has to wait")]
    Full,
    #[error("this has to wait for another device")]
    Held,
    #[error("no relay answered in time")]
    Offline,
    /// A request that nothing keeps has gone out. This is what to do about it.
    #[error("no relay confirmed this in time, so it may or may not have been done")]
    Unanswered(&'static str),
    #[error("{0}")]
    Behind(String),
    #[error("the codes DIFFER: the two of you do not hold the same keys")]
    Mismatch,
    #[error("{0}")]
    Unheard(Error),
    #[error("this is queued, but the device cannot go on")]
    Stranded(#[source] Error),
    #[error("this may or may not have been queued")]
    Unsure(#[source] Error),
    #[error("writes have stopped: {0}")]
    WritesStopped(String),
    #[error("the cluster had not got there when --timeout ran out")]
    GaveUp,
    #[error("this was done only in part")]
    Partial,
}

/// Whoever was reading has seen enough, as with `hawser read | head`.
#[derive(Debug, thiserror::Error)]
#[error("nobody is reading")]
struct Unread;

/// Takes the result of printing. A closed pipe ends a command that only prints, and any other goes
/// on, so that its exit code is true.
pub(crate) fn printed(result: std::io::Result<()>, only_prints: bool) -> anyhow::Result<()> {
    match result {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        Err(_) if only_prints => Err(Unread.into()),
        _ => Ok(()),
    }
}

/// Puts `stop` in the place of a failure of the device's database, or of its loss to another process.
pub(crate) fn if_unsaved(error: anyhow::Error, stop: fn(Error) -> Stop) -> anyhow::Error {
    match error.downcast_ref() {
        Some(cause @ (Error::Database(_) | Error::Busy)) => stop(cause.clone()).into(),
        _ => error,
    }
}

/// For a failure that met queued work. Relays of another version, or that wait for their operator,
/// only delay that work.
pub(crate) fn after_queuing(error: Error) -> anyhow::Error {
    match &error {
        Error::Rejected(denial)
            if matches!(denial.reason, Reason::UnsupportedVersion | Reason::Held) =>
        {
            Stop::Stranded(error).into()
        }
        Error::Rejected(_) => Stop::Unheard(error).into(),
        _ => error.into(),
    }
}

/// For a command that has done some of its work, so that a refusal of the rest does not say that
/// nothing was done.
pub(crate) fn in_part(error: anyhow::Error) -> anyhow::Error {
    if judge(&error).0 == 3 { error.context(Stop::Partial) } else { error }
}

pub(crate) fn usage(problem: impl Into<String>) -> anyhow::Error {
    Stop::Usage(problem.into()).into()
}

/// Whether this only says that the work is queued.
pub(crate) fn is_queued(error: &anyhow::Error) -> bool {
    judge(error).0 == 4
}

pub(crate) fn report(error: &anyhow::Error, json: bool) -> u8 {
    if error.is::<Unread>() {
        return 0;
    }
    let (code, advice) = judge(error);
    let problem = format!("{error:#}");
    if json {
        eprintln!("{}", serde_json::json!({ "error": problem, "advice": advice, "code": code }));
    } else {
        // A relay's words are in here, and must not be able to drive the terminal.
        eprintln!(
            "hawser: {}",
            problem.replace(|it: char| it.is_control() && it != '\n', "\u{fffd}")
        );
        advice.iter().for_each(|advice| eprintln!("{advice}"));
    }
    code
}

fn judge(error: &anyhow::Error) -> (u8, Option<&'static str>) {
    let (code, advice) = match (error.downcast_ref(), error.downcast_ref()) {
        (Some(Stop::Usage(_)), _) => (2, ""),
        (Some(Stop::GaveUp), _) => {
            (5, "Any order that was given still stands. Repeat the command to go on waiting.")
        }
        (Some(Stop::Queued), _) => (
            4,
            "It is safe on this device, and goes out with the next command that connects, such as \
             `hawser status`. Do not repeat it.",
        ),
        (Some(Stop::Full), _) => (
            4,
            "It is safe on this device, and goes out with the next command that connects once there \
             is room. Do not repeat it, but tell whoever runs the relays.",
        ),
        (Some(Stop::Held), _) => (
            4,
            "It is safe on this device, and goes out with the first command that connects after \
             that, such as `hawser status`. Do not repeat it.",
        ),
        (Some(Stop::Offline), _) => (
            5,
            "Check the network and try again, or allow a longer --timeout. If the relays have \
             moved, set HAWSER_RELAY to the HOST:PORT of any of them.",
        ),
        (Some(Stop::Unanswered(advice)), _) => (8, *advice),
        (Some(Stop::Behind(_)), _) => (5, "Try again, or allow a longer --timeout."),
        (Some(Stop::Mismatch), _) => (
            7,
            "Check the digits, and that you both used the same epoch. If they still differ, say \
             nothing private in this group, and tell whoever runs the relays.",
        ),
        (Some(Stop::Unheard(_)), _) => {
            (8, "What it had queued may or may not have been done. Another member can tell you.")
        }
        (Some(Stop::Stranded(Error::Busy)), _) => {
            (4, "Resume or end the other `hawser`, and it goes out. Do not repeat it.")
        }
        (Some(Stop::Unsure(Error::Busy)), _) => {
            (8, "Resume or end the other `hawser`, and see `hawser read` before repeating it.")
        }
        (Some(Stop::Stranded(Error::Rejected(denial))), _) if denial.reason == Reason::Held => {
            (4, "It goes out with the first command that connects after that. Do not repeat it.")
        }
        (Some(Stop::Stranded(Error::Rejected(_))), _) => {
            (4, "It goes out once hawser and the relays have the same version. Do not repeat it.")
        }
        (Some(Stop::Stranded(_)), _) => (
            4,
            "Check that this device's disk has room. It goes out with the next command that \
             connects. Do not repeat it.",
        ),
        (Some(Stop::Unsure(_)), _) => (
            8,
            "Check that this device's disk has room, and see `hawser read` before repeating it.",
        ),
        (Some(Stop::WritesStopped(_)), _) => (9, ""),
        (Some(Stop::Partial), _) => (10, ""),
        (None, Some(error)) => judge_client(error),
        (None, None) => (1, ""),
    };
    (code, Some(advice).filter(|advice| !advice.is_empty()))
}

fn judge_client(error: &Error) -> (u8, &'static str) {
    match error {
        Error::NotEnrolled(_) => {
            (6, "Run `hawser enrol CODE` with your invitation, or point --home at your device.")
        }
        Error::Unenrolled => (6, "Repeat `hawser enrol` with the same code and the same --home."),
        Error::Occupied(_) => (6, "Give the new device a directory of its own with --home."),
        Error::NeedsPassphrase => (6, "Run this in a terminal, or set HAWSER_PASSPHRASE."),
        Error::WrongSecret => {
            (6, "Try again, or point --key-file at the key that it was enrolled with.")
        }
        Error::Busy => {
            (6, "Resume or end the other `hawser`, which may have been suspended with Ctrl-Z.")
        }
        Error::Load(LoadError::Format(_)) => {
            (6, "Update hawser. The device has been left as it is.")
        }
        Error::Load(_) | Error::Database(_) => {
            (6, "Check that the disk has room, and that --home is right.")
        }
        Error::NoFile => (2, "It has been deleted, or has disappeared."),
        Error::Fetch(_) => (3, "Ask its sender to send it again."),
        Error::File(..) => (6, "Check --home and --key-file."),
        Error::Rejected(denial) if denial.reason == Reason::UnsupportedVersion => (
            3,
            "Update hawser, or wait for the relays to be updated if theirs is the older version.",
        ),
        Error::Rejected(denial) if denial.reason == Reason::RolledBack => (
            3,
            "Run `hawser devices link` again on your other device, or ask whoever runs the \
             federation for a new invitation.",
        ),
        Error::Rejected(denial) if denial.reason == Reason::Held => {
            (3, "Ask their operator to, and then repeat this command.")
        }
        Error::BadInvitation(_) | Error::Rejected(_) => {
            (3, "Ask whoever runs the federation for a new invitation.")
        }
        Error::Command(CommandError::NotAMember) => (3, REMOVED),
        // It learnt of its removal only after it had queued the message.
        Error::Refused(why) if *why == Failure::Moot.to_string() => (3, REMOVED),
        Error::Unknown(_) => {
            (8, "It is not tried again. Look at the group, or ask another member.")
        }
        Error::Partial(_) => (10, "`hawser show` lists who is in the group now."),
        Error::Command(_) | Error::Refused(_) | Error::Action(ActionError::LabelTooLong(_)) => {
            (3, "")
        }
        Error::Action(_) | Error::Backup(_) => (2, ""),
        Error::Stopped => (1, ""),
    }
}
