//! What a phone is given to do, and a guess at how long that will take it.

use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_client::LinkId;
use hawser_protocol::packed::alias_of;
use hawser_protocol::wire::notice::Kind;
use hawser_protocol::wire::record::Body;
use hawser_protocol::wire::{Chunk, Message, PushSubscription, RelayFrame, chunk::Rest};
use hawser_workload::{GroupId, RequestId, Stamp};

use super::pool::Pool;
use super::surroundings::Surroundings;

const MESSAGE: Duration = Duration::from_micros(60);
const COMMIT: Duration = Duration::from_micros(500);
const JOIN: Duration = Duration::from_millis(10);

/// Anything longer is taken off the event loop,
pub(super) const BRIEF: Duration = Duration::from_micros(250);
/// and anything longer than this goes to threads that yield to the others.
const LONG: Duration = Duration::from_millis(3);
/// Work may be overtaken for this many times its own length.
const TIMEOUT: u32 = 50;

const THRONG_TIMEOUT: Duration = Duration::from_millis(250);
/// A backlog is deep once it has been this much work, which is 10,000 messages.
const DEEP: Duration = Duration::from_millis(600);
/// Backlogs yield to other work, and go in order of return: taking turns would make all late.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) enum Input {
    /// Set-up: take up the dealt groups that others will register, and connect.
    Enrol,
    /// Set-up: register the remaining ones.
    Found,
    /// Set-up: register for push.
    Subscribe(Box<PushSubscription>),
    /// Set-up is out of time: finish what it asked for, and then go offline.
    WindDown,
    Online,
    Offline,
    /// To be done in this group, once the phone is a member at this epoch or later.
    Operation(GroupId, Operation, u64),
    /// With the instant at which it reached the phone.
    Frame(LinkId, Bytes, Instant),
    /// The relay has begun to answer a dial.
    Activity(LinkId),
    Closed(LinkId),
    /// Have the attacker of the [`Siege`](super::Siege) removed.
    RemoveAttacker,
    Timeout,
}

/// Something that the plan has a member do.
#[derive(Clone, Copy)]
pub(crate) enum Operation {
    Send(Stamp),
    Ask(RequestId),
    /// Go offline, to return during the run.
    KeepBack,
}

/// A phone that has come online, and has yet to catch up.
#[derive(Clone, Copy)]
pub(super) struct Backlog {
    pub(super) since: Instant,
    /// What it has been given so far.
    pub(super) work: Duration,
}

/// What some inputs ask of a processor.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    pub(super) work: Duration,
    /// Whether any of it is for this phone, or for it and not too many others.
    pub(super) pressing: bool,
}

impl Load {
    pub(super) fn and(self, other: Self) -> Self {
        Self { work: self.work + other.work, pressing: self.pressing || other.pressing }
    }

    /// Until when later work may overtake this, for a phone that may be catching up.
    pub(super) fn due(self, backlog: Option<Backlog>) -> Instant {
        match backlog {
            Some(backlog) if self.work > LONG => backlog.since + BACKLOG_TIMEOUT,
            _ if self.pressing => Instant::now() + self.work * TIMEOUT,
            _ => Instant::now() + self.work * TIMEOUT + THRONG_TIMEOUT,
        }
    }

    /// Where this is done. Deep backlogs get only what is left, so that a machine which is too small
    /// for them does not make its other phones late too.
    pub(super) fn pool(self, backlog: Option<Backlog>, around: &Surroundings) -> &Pool {
        if self.work > LONG && backlog.is_some_and(|it| it.work > DEEP) {
            &around.deep
        } else if self.pressing && self.work <= LONG {
            &around.brisk
        } else {
            &around.slow
        }
    }
}

impl Input {
    /// `throngs` are the phone's aliases for the largest groups.
    pub(super) fn load(&self, around: &Surroundings, throngs: &[u16]) -> Load {
        let work = match self {
            Self::Frame(_, frame, _) => {
                let notices = RelayFrame::decode(frame.clone()).unwrap_or_default().notices;
                let kinds = notices.iter().flat_map(|notice| &notice.kind);
                return kinds
                    .map(|kind| load_of(kind, around, throngs))
                    .fold(Load::default(), Load::and);
            }
            Self::Found => JOIN,
            Self::Operation(_, Operation::Send(_), _) => MESSAGE,
            _ => Duration::ZERO,
        };
        Load { work, pressing: true }
    }
}

fn load_of(notice: &Kind, around: &Surroundings, throngs: &[u16]) -> Load {
    let work = match notice {
        Kind::Record(record) => {
            let work = if matches!(record.body, Some(Body::Message(_))) { MESSAGE } else { COMMIT };
            return Load { work, pressing: !around.names.throngs.contains(&record.group) };
        }
        Kind::PackedMessage(_) | Kind::Echo(_) => {
            let pressing = alias_of(notice).is_none_or(|alias| !throngs.contains(&alias));
            return Load { work: MESSAGE, pressing };
        }
        // A Turn may take far longer, but a whole group is waiting for it.
        Kind::Turn(_) | Kind::Collect(_) | Kind::Claimed(_) => COMMIT,
        Kind::Entry(_) | Kind::Chunk(Chunk { rest: Some(Rest::Entry(_)), .. }) => JOIN,
        Kind::Chunk(chunk) if chunk.offset as usize + chunk.bytes.len() == chunk.size as usize => {
            return Load { work: COMMIT, pressing: !around.names.throngs.contains(&chunk.group) };
        }
        _ => Duration::ZERO,
    };
    Load { work, pressing: true }
}
