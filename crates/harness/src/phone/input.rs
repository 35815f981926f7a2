//! What a phone is given to do, and a guess at how long that will take it.

use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_client::LinkId;
use hawser_protocol::wire::notice::Kind;
use hawser_protocol::wire::record::Body;
use hawser_protocol::wire::{Message, RelayFrame};
use hawser_workload::{GroupId, RequestId, Stamp};

const MESSAGE: Duration = Duration::from_micros(60);
const COMMIT: Duration = Duration::from_micros(500);
const JOIN: Duration = Duration::from_millis(10);

/// Anything longer is taken off the event loop,
pub(super) const BRIEF: Duration = Duration::from_micros(250);
/// and anything longer than this goes to the threads that yield to all others.
pub(super) const LONG: Duration = Duration::from_millis(3);

pub(crate) enum Input {
    /// Set-up: take up the dealt groups that others will register, and connect.
    Enrol,
    /// Set-up: register the remaining ones.
    Found,
    Online,
    Offline,
    /// To be done in this group, once the phone is a member at this epoch or later.
    Errand(GroupId, Errand, u64),
    /// With the instant at which it reached the phone.
    Frame(LinkId, Bytes, Instant),
    Closed(LinkId),
    Timeout,
}

/// Something that the plan has a member do.
#[derive(Clone, Copy)]
pub(crate) enum Errand {
    Send(Stamp),
    Ask(RequestId),
    /// Go offline, to return during the run.
    KeepBack,
}

impl Input {
    pub(super) fn estimate(&self) -> Duration {
        match self {
            Self::Frame(_, frame, _) => {
                let notices = RelayFrame::decode(frame.clone()).unwrap_or_default().notices;
                notices.iter().flat_map(|notice| &notice.kind).map(estimate_notice).sum()
            }
            Self::Found => JOIN,
            Self::Errand(_, Errand::Send(_), _) => MESSAGE,
            _ => Duration::ZERO,
        }
    }
}

fn estimate_notice(notice: &Kind) -> Duration {
    match notice {
        Kind::Record(record) if matches!(record.body, Some(Body::Message(_))) => MESSAGE,
        // A Turn may take far longer, but a whole group is waiting for it.
        Kind::Record(_) | Kind::Turn(_) | Kind::Collect(_) | Kind::Claimed(_) => COMMIT,
        Kind::Entry(_) => JOIN,
        _ => Duration::ZERO,
    }
}
