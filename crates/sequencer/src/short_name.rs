//! Eight bytes that stand for a message's group and its sender in the log, in place of 32.
//!
//! A name is looked up in the shard's state as it is before the message's batch. A leader uses one only
//! if it gives the right ids now, and no entry that is yet to be applied could change that.

use std::hash::{BuildHasher, Hasher};

use foldhash::fast::RandomState;
use hawser_protocol::{DeviceId, GroupId};

/// Logs hold these, so they must mean the same in every release.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ShortName {
    /// The first four bytes of the id. It stands for the shard's first group that begins so.
    pub(crate) group: u32,
    /// The [`mark`] of the id. It stands for that group's first member who has it.
    pub(crate) sender: u32,
}

impl ShortName {
    pub(crate) fn of(group: GroupId, sender: DeviceId) -> Self {
        Self { group: (group.high >> 32) as u32, sender: mark(sender) }
    }

    /// The least ids that have this name. If it stands for nobody, the gate refuses these.
    pub(crate) fn least(self) -> (GroupId, DeviceId) {
        let group = GroupId { high: u64::from(self.group) << 32, low: 0 };
        (group, DeviceId { high: 0, low: self.sender.into() })
    }
}

/// The exclusive or of the four words of an id.
pub(crate) fn mark(device: DeviceId) -> u32 {
    fold(device.high ^ device.low)
}

fn fold(words: u64) -> u32 {
    (words >> 32 ^ words) as u32
}

/// Hashes a device's id by its [`mark`] alone, so that a table of devices can be searched by that.
///
/// Each id that is to collide with another takes about 2^32 keys to find, and must then be enrolled.
#[derive(Clone, Default)]
pub(crate) struct ByMark(RandomState);

pub(crate) struct MarkHasher(RandomState, u64);

impl BuildHasher for ByMark {
    type Hasher = MarkHasher;

    fn build_hasher(&self) -> MarkHasher {
        MarkHasher(self.0.clone(), 0)
    }
}

impl Hasher for MarkHasher {
    fn write(&mut self, _: &[u8]) {
        unreachable!("an id is hashed as its two halves");
    }

    #[inline]
    fn write_u64(&mut self, half: u64) {
        self.1 ^= half;
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.0.hash_one(fold(self.1))
    }
}
