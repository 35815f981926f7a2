//! The datagrams between archives. Each is idempotent, and whoever wants an answer asks again.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    model::format::{self, FormatError},
    model::fragment::Fragment,
    model::ids::{NodeId, SegmentId, ShardId},
    model::stamp::Stamp,
    model::stats::Health,
};

/// The version of the datagrams that archives exchange.
pub const VERSION: u8 = 9;

/// What follows an [`Unreadable`](Message::Unreadable) from a node that is only busy. A reader that
/// does not know of it takes the rest for what it says, and asks another node.
pub(crate) const BUSY: &[u8] = &[1];

/// What follows a [`Get`](Message::Get) for the little that somebody's send waits for. A holder that
/// does not know of it takes no notice.
pub(crate) const PRESSING: &[u8] = &[1];

/// The most segments that a [`Report`] names.
pub(crate) const MAX_REPORTED: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Asks for some bytes of a fragment, or for none as a probe. [`PRESSING`] may follow.
    Get(Piece),
    /// Answers `Get`. The bytes follow.
    Got(Piece),
    /// Answers `Get`: the fragment is missing or damaged here.
    Absent(Piece),
    /// Answers `Get`: the node could not look, so the fragment may or may not be good. Either its
    /// disk failed or, if [`BUSY`] follows, it has no room to serve just now.
    Unreadable(Piece),
    /// Asks a node to sync a fragment. If `supplied`, the node may `Get` it from the sender;
    /// otherwise it must compute it.
    Hold { fragment: Fragment, supplied: bool, asked: Stamp },
    /// Answers `Hold`, after the sync.
    Held { fragment: Fragment, asked: Stamp },
    /// A leader asks what a node's audit has found, and says what came of asking before. The
    /// `helpers` are the nodes that may be asked to rebuild what it lacks.
    Call { shard: ShardId, called: Stamp, verdict: Option<Verdict>, helpers: Vec<NodeId> },
    /// Answers `Call`.
    Report(Report),
    /// Asks a helper to rebuild the sender's fragments of these segments, in place of any earlier list.
    Rebuild { shard: ShardId, segments: Vec<u64> },
    /// A process that has just started asks a leader to log its arrival.
    Arrive { shard: ShardId, process: u64 },
    /// A helper tells a node that too few fragments are left to rebuild this one from.
    Lost(Fragment),
    /// Answers `Hold`: the fragment is being pulled, or waits its turn to be.
    Pulling(Fragment),
    /// A helper tells a node that it is still fetching a segment that the node asked it for.
    Rebuilding(SegmentId),
}

/// An answer repeats all of this, so one meant for an earlier process cannot be mistaken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub transfer: u64,
    pub fragment: Fragment,
    pub offset: u32,
    pub length: u32,
}

impl Piece {
    pub(crate) fn range(&self) -> std::ops::Range<usize> {
        self.offset as usize..self.offset as usize + self.length as usize
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub shard: ShardId,
    pub called: Stamp,
    pub made: Stamp,
    /// How many of the shard's manifests the audit covers.
    pub audited: Option<u64>,
    /// The segments that it has found lacking, oldest first. If there are [`MAX_REPORTED`] here,
    /// there may be more.
    pub lacking: Vec<u64>,
    /// Whether the node has [made good](crate::Share) what it lacked when it started.
    pub holds_share: bool,
    /// Whether all that it lacks is beyond repair.
    pub lacks_only_lost: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Verdict {
    /// The fingerprint of the node list that it is for.
    pub node_list: u64,
    pub health: Health,
    /// The nodes that it counts on.
    pub holders: Vec<NodeId>,
    /// By the leader's clock: all that it rests on was said after this.
    pub as_of: Duration,
    /// The hearer's last report, and when that came by the same clock. It relates the two clocks.
    pub report: (Stamp, Duration),
}

impl Message {
    pub(crate) fn encode(&self, payload: &[u8]) -> Bytes {
        let mut out = vec![VERSION];
        format::put(&mut out, self);
        out.extend_from_slice(payload);
        out.into()
    }

    /// Whether a datagram of this node's own is a [`Get`](Self::Get).
    pub(crate) fn is_get(datagram: &[u8]) -> bool {
        matches!(format::take::<Self>(&mut &datagram[1..]), Some(Self::Get(_)))
    }

    /// The message and its payload, checked against the number of shards.
    pub(crate) fn decode(datagram: Bytes, shards: usize) -> Result<(Self, Bytes), FormatError> {
        let mut input = &datagram[..];
        format::expect_version(VERSION, "datagram", &mut input)?;
        let message = format::take::<Self>(&mut input)
            .filter(|message| message.is_valid(shards))
            .ok_or(FormatError::Malformed("datagram"))?;
        Ok((message, datagram.slice_ref(input)))
    }

    fn is_valid(&self, shards: usize) -> bool {
        let sound =
            |fragment: &Fragment| fragment.segment.shard.index() < shards && fragment.is_valid();
        match self {
            Self::Get(piece) | Self::Got(piece) | Self::Absent(piece) | Self::Unreadable(piece) => {
                sound(&piece.fragment) && piece.range().end <= piece.fragment.width()
            }
            Self::Hold { fragment, .. }
            | Self::Held { fragment, .. }
            | Self::Lost(fragment)
            | Self::Pulling(fragment) => sound(fragment) && !fragment.is_kept(),
            Self::Rebuilding(segment) => segment.shard.index() < shards,
            Self::Report(it) => it.shard.index() < shards && it.lacking.len() <= MAX_REPORTED,
            Self::Call { shard, .. } | Self::Rebuild { shard, .. } => shard.index() < shards,
            Self::Arrive { shard, .. } => shard.index() < shards && !shard.is_annex(),
        }
    }
}
