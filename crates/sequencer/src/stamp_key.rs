//! The tags by which a shard knows its own records when devices show them.
//!
//! A tag is the id of the record's [branch](crate::continuity) in its top 20 bits, and below that a MAC
//! of the branch and the record's time. Release 0.2.0 and those before it had no branches, and gave all
//! 64 bits to a MAC of the time. A forger can only guess online.

use std::fmt;

use hawser_protocol::wire::Stamp;
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

const MAC_BITS: u32 = 44;

/// Names a branch within one shard's log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BranchId(u32);

impl BranchId {
    /// All that was logged before the first branch.
    pub(crate) const TRUNK: Self = Self(0);

    /// Its 20 pseudorandom bits.
    pub(crate) fn number(self) -> u32 {
        self.0
    }

    /// The branch that a tag claims, which means nothing if its record is of the trunk.
    pub(crate) fn in_tag(tag: u64) -> Self {
        Self((tag >> MAC_BITS) as u32)
    }
}

/// The key under which a shard authenticates its records' times. It protects no group's content.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct StampKey(pub [u8; 32]);

impl StampKey {
    /// A key for one shard, so that its records' tags prove nothing of another that this node began.
    pub(crate) fn of(&self, shard: u16) -> Self {
        Self(self.mac(&[&shard.to_be_bytes()]))
    }

    /// The tag of a record of this branch and time.
    pub(crate) fn tag(&self, branch: BranchId, time_ms: u64) -> u64 {
        let time = time_ms.to_be_bytes();
        match branch {
            BranchId::TRUNK => self.short_mac(&[&time]),
            BranchId(id) => {
                let mac = self.short_mac(&[&time, &id.to_be_bytes()]);
                u64::from(id) << MAC_BITS | mac >> (u64::BITS - MAC_BITS)
            }
        }
    }

    /// The branch on which this key made a stamp, if it did.
    pub(crate) fn branch_of(&self, stamp: Stamp) -> Option<BranchId> {
        let claimed = [BranchId::in_tag(stamp.tag), BranchId::TRUNK];
        claimed.into_iter().find(|branch| self.tag(*branch, stamp.time_ms) == stamp.tag)
    }

    /// Pseudorandom ids for the branch that a cold start with this mark begins.
    pub(crate) fn branch_ids(self, mark: u64) -> impl Iterator<Item = BranchId> {
        let draw =
            move |attempt: u64| self.short_mac(&[&mark.to_be_bytes(), &attempt.to_be_bytes()]);
        (0..).map(draw).map(BranchId::in_tag).filter(|it| *it != BranchId::TRUNK)
    }

    fn short_mac(&self, parts: &[&[u8]]) -> u64 {
        u64::from_be_bytes(*self.mac(parts).first_chunk().expect("a digest is 32 bytes"))
    }

    /// HMAC-SHA-256. Each use has an input of its own length, which keeps them apart.
    fn mac(&self, parts: &[&[u8]]) -> [u8; 32] {
        let mac = Hmac::<Sha256>::new_from_slice(&self.0).expect("HMAC takes a key of any length");
        parts.iter().fold(mac, |mac, part| mac.chain_update(part)).finalize().into_bytes().into()
    }
}

impl fmt::Debug for StampKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StampKey(..)")
    }
}
