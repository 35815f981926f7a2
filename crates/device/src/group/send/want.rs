//! The messages by which a device gets the secrets of epochs that it could not enter.

use std::ops::Range;

use hawser_mls::epoch_recovery::seal_answer;
use hawser_protocol::DeviceId;
use serde::{Deserialize, Serialize};

use crate::context::Scope;
use crate::store::{decode, encode};
use crate::trust::roster::Roster;

/// The most ranges of epochs, awaited senders and tried suppliers in a [`Want`].
pub(in crate::group) const RANGES: usize = 512;
pub(in crate::group) const AWAITED: usize = 8;
pub(in crate::group) const TRIED: usize = 32;
/// The most gaps in an [`AnchoredWant`].
pub(in crate::group) const GAPS: usize = 8;
/// An [`Answer`] takes no more shares once they have this many bytes.
pub(in crate::group) const ANSWER_BYTES: usize = 8 << 10;

/// A request for the secrets of missed epochs. It replaces its sender's earlier ones.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Want {
    /// The public key to seal an answer to.
    pub(in crate::group) key: [u8; 32],
    /// Tells it from earlier requests with that key.
    pub(in crate::group) round: u64,
    /// In order, and with a gap between each and the next.
    pub(in crate::group) epochs: Vec<Range<u64>>,
    /// Senders of the unread messages, and then other members. They answer even with nothing to give.
    pub(in crate::group) awaited: Vec<DeviceId>,
    /// Members whose answers have silenced the others. They may answer again, but silence nobody.
    pub(in crate::group) tried: Vec<DeviceId>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub(in crate::group) asker: DeviceId,
    pub(in crate::group) round: u64,
    /// Whether the supplier has more than would fit.
    pub(in crate::group) is_partial: bool,
    /// A list of [`Share`]s, sealed to the request's key.
    pub(in crate::group) sealed: Vec<u8>,
}

/// A removed device's request. Its [`Want`] has no use for a key, and awaits nobody.
#[derive(Serialize, Deserialize)]
pub(in crate::group) struct AnchoredWant {
    pub(in crate::group) want: Want,
    /// For up to [`GAPS`] gaps: the first epoch, and the proof of the [anchor](crate::group::recovery::delayed).
    pub(in crate::group) gaps: Vec<(u64, Vec<u8>)>,
}

/// For up to [`GAPS`] gaps: the first epoch, and a list of [`Share`]s that is [sealed](seal_to_all) to the anchor.
pub(in crate::group) type AnchoredAnswer = Vec<(u64, Vec<u8>)>;

/// Seals shares to each key in turn, so that it takes all the private keys to open them.
pub(in crate::group) fn seal_to_all(
    keys: impl IntoIterator<Item = [u8; 32]>,
    shares: &[&Share],
    cx: &mut Scope,
) -> Option<Vec<u8>> {
    let seal = |inner: Vec<u8>, key| seal_answer(&key, &inner, cx.device.rng.rng());
    keys.into_iter().try_fold(encode(&shares), seal)
}

/// An epoch's secret, in a form that only a member of that epoch or the one before can open.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::group) enum Share {
    Masked(u64, [u8; 32]),
    Sealed(u64, Vec<u8>),
}

impl Want {
    /// `None` unless it is well formed and within the limits.
    pub(in crate::group) fn decode(bytes: &[u8]) -> Option<Self> {
        decode(bytes).ok().filter(Self::is_valid)
    }

    pub(in crate::group) fn is_valid(&self) -> bool {
        self.epochs.len() <= RANGES
            && self.awaited.len() <= AWAITED
            && self.tried.len() <= TRIED
            && self.epochs.iter().all(|range| range.start < range.end)
            && self.epochs.is_sorted_by(|one, next| one.end < next.start)
    }

    pub(in crate::group) fn note_tried(&mut self, supplier: DeviceId) {
        self.tried.push(supplier);
        self.tried.drain(..self.tried.len().saturating_sub(TRIED));
    }

    pub(in crate::group) fn asks_for(&self, epoch: u64) -> bool {
        let at = self.epochs.partition_point(|range| range.end <= epoch);
        self.epochs.get(at).is_some_and(|range| range.contains(&epoch))
    }

    /// Whether an answer for this round lets the other suppliers keep silent. The asker then asks again if it
    /// must. A person can do that only once, however many devices they have.
    pub(in crate::group) fn is_ended_by(
        &self,
        round: u64,
        supplier: DeviceId,
        roster: &Roster,
    ) -> bool {
        let account = |device| roster.peer(device).map(|peer| peer.account);
        let owner = account(supplier);
        round == self.round && self.tried.iter().all(|it| account(*it) != owner)
    }
}

impl Share {
    pub(in crate::group) fn epoch(&self) -> u64 {
        let (Self::Masked(epoch, _) | Self::Sealed(epoch, _)) = self;
        *epoch
    }
}
