//! What a device can see, and so all that the checks have to go on.
//!
//! Record each event as the device yields it, in that order, from set-up onwards: a group's past
//! is recorded like everything else. A device that enters an epoch by its own commit records
//! both [`Event::Committed`] and [`Event::Entered`].

use std::fmt;

use hawser_workload::{DeviceId, RequestId, Stamp};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// One thing that one device saw in one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// The user pressed send, whether or not the device could act on it yet.
    Sent {
        /// The message's number and scheduled instant.
        stamp: Stamp,
        /// Its plaintext.
        content: Content,
    },
    /// The device saw its own message in the log.
    Acked {
        /// The message's number.
        n: u32,
        /// The epoch it was encrypted for.
        epoch: u64,
    },
    /// The device gave a message up for good, because it has no seat.
    SendMoot {
        /// The message's number.
        n: u32,
    },
    /// The device decrypted another's message.
    Decrypted {
        /// Whose, as the device authenticated it.
        sender: DeviceId,
        /// What `Plan::stamp` read from the plaintext.
        stamp: Stamp,
        /// The epoch it was encrypted for.
        epoch: u64,
        /// The plaintext.
        content: Content,
    },
    /// The device was served a record that it could not use, or a plaintext with no stamp.
    Failed {
        /// What went wrong.
        reason: Box<str>,
    },
    /// The device entered an epoch as a member: as dealt, by a Welcome, or by a commit.
    Entered(Box<Entry>),
    /// The device learnt of the first epoch that it is no longer part of.
    Removed {
        /// That epoch.
        epoch: u64,
    },
    /// The device saw its own commit in the log.
    Committed(Box<Commit>),
    /// The device concluded that a commit of its own will never be in the log.
    Refused {
        /// The commit's hash.
        commit: Digest,
    },
    /// The user asked for a key change, whether or not the device could act on it yet.
    Asked {
        /// Which.
        request: RequestId,
    },
    /// The asker saw the commit that completes its request, whoever made it.
    Done {
        /// Which.
        request: RequestId,
        /// The epoch that the commit starts.
        epoch: u64,
    },
    /// The asker gave a request up for good, because it or its target has lost its seat.
    RequestMoot {
        /// Which.
        request: RequestId,
    },
    /// The device sent a proposal or a commit for a rotation. Repair commits do not count.
    RotationUpload,
    /// The device was told that history it had not read has expired, and has since rejoined.
    /// Record this just before it enters epoch `to`.
    Gap {
        /// The last epoch that it had entered.
        from: u64,
        /// The epoch at which it takes up again.
        to: u64,
    },
    /// The device sent a commit that it had spoilt on purpose.
    Poisoned {
        /// The epoch that the commit starts.
        epoch: u64,
        /// Which part of it.
        flaw: Flaw,
    },
    /// The device showed its user a gap, as it could not read a commit or its Welcome, and has since
    /// got keys again. Record this just before it enters the epoch where it did.
    Unreadable {
        /// That epoch.
        until: u64,
    },
    /// The device's own commit gave the other members new leaves.
    Reseated {
        /// The epoch that the commit starts.
        epoch: u64,
    },
    /// The relays have told the device that they lack a record which it had been shown.
    RolledBack,
}

/// What a hostile member spoils in a commit that the relay cannot fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flaw {
    /// A tag, which cuts everyone off.
    Tag,
    /// Some path secrets, which cuts off those below them.
    Path,
    /// The Welcome, which cuts off those that it adds.
    Welcome,
    /// The Welcome and the GroupInfo. Whoever rejoins by the GroupInfo cuts off the rest.
    GroupInfo,
}

/// An epoch, as one member sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its number.
    pub epoch: u64,
    /// The hash of the commit that started it; for a dealt epoch, any value that all share.
    pub commit: Digest,
    /// The exported hash.
    pub secret: Digest,
    /// Its members.
    pub roster: Roster,
    /// Whether that commit removed anyone. A device that joins here may say `false`.
    pub removal: bool,
    /// This device's own leaf's public encryption key.
    pub leaf: Digest,
}

/// An accepted commit, as its committer sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The epoch that it starts.
    pub epoch: u64,
    /// Its hash, as in [`Entry::commit`].
    pub commit: Digest,
    /// Whom it added.
    pub added: Vec<DeviceId>,
    /// Whom it removed, leavers included.
    pub removed: Vec<DeviceId>,
    /// Whose Update proposals it folded in.
    pub updated: Vec<DeviceId>,
    /// Public-key encryptions in its path.
    pub encryptions: u32,
    /// Its size.
    pub bytes: u32,
    /// Whether it was made only because the relay invited a repair.
    pub repair: bool,
    /// Whether an attacker made it, or changed a leaf by it. The plan does not know that attacker, so
    /// the lists leave out its devices, and an honest member stands in as the author of its commits.
    pub hostile: bool,
}

impl Commit {
    /// Those that it removed and did not add again, each of whom must learn of its removal.
    pub(crate) fn departed(&self) -> impl Iterator<Item = DeviceId> {
        self.removed.iter().copied().filter(|device| !self.added.contains(device))
    }
}

/// The first 16 bytes of a hash or a public key.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Digest(pub [u8; 16]);

impl Digest {
    /// Cuts `bytes` short, or pads them with zeros.
    pub fn of(bytes: &[u8]) -> Self {
        Self(std::array::from_fn(|i| bytes.get(i).copied().unwrap_or(0)))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// The hash of a plaintext (XXH3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content(#[serde(with = "postcard::fixint::le")] pub u64);

impl Content {
    /// Hashes a plaintext.
    pub fn of(plaintext: &[u8]) -> Self {
        Self(xxh3_64(plaintext))
    }
}

impl fmt::Display for Content {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A digest of a set of devices: the sum of a hash of each.
///
/// A device collects one from its member list when it joins, and then follows each commit with
/// [`Roster::add`] and [`Roster::remove`]. Because it is a sum, a sender can state what all its
/// recipients are owed without naming them, which is what lets parts be checked against each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub(crate) size: u32,
    pub(crate) sum: u64,
}

impl Roster {
    /// Takes in a new member.
    pub fn add(&mut self, device: DeviceId) {
        self.size = self.size.wrapping_add(1);
        self.sum = self.sum.wrapping_add(Self::weight(device));
    }

    /// Takes out a member.
    pub fn remove(&mut self, device: DeviceId) {
        self.size = self.size.wrapping_sub(1);
        self.sum = self.sum.wrapping_sub(Self::weight(device));
    }

    pub(crate) fn weight(device: DeviceId) -> u64 {
        xxh3_64(&device.0.to_le_bytes())
    }
}

impl FromIterator<DeviceId> for Roster {
    fn from_iter<I: IntoIterator<Item = DeviceId>>(members: I) -> Self {
        let mut roster = Self::default();
        members.into_iter().for_each(|device| roster.add(device));
        roster
    }
}
