//! A node's slow work, for other threads to do.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_archive::{BlobName, Disk};
use hawser_protocol::wire::Attestation;
use hawser_protocol::{AccountId, DeviceId, DirectoryKey, UnsignedAttestation};
use hawser_sequencer::Origin;

use super::error::NodeError;
use super::shard_snapshot::ShardSnapshot;
use crate::ArchiveJob;
use crate::history::{Finding, Report};

/// A part of a file, and who is sending it. Nobody can spoil another's upload.
pub(super) type UploadId = (BlobName, DeviceId);

/// Who has made a Lookup, and whose quota that counts against.
pub(super) type Asker = (Origin, Option<AccountId>);

/// Work to run on any thread, in any order. Every job's result must be handed back.
pub struct Job(pub(super) Work);

/// What came of a [`Job`].
pub struct Done(pub(super) Outcome);

/// Each class of job should have threads of its own, so that none waits behind another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Class {
    /// Computing that a group is waiting for, such as judging a commit.
    Sequencing,
    /// Computing that no group is waiting for, such as checking key packages or decoding history.
    Checking,
    /// Disk work that a reader is waiting for.
    Reading,
    /// Disk work that can wait, and whatever takes time in proportion to a shard's state.
    Storing,
}

pub(super) enum Work {
    Sequencer(hawser_sequencer::Job),
    /// With its number among the [`ArchiveJobs`].
    Archive(u64, ArchiveJob),
    Snapshot {
        shard: u16,
        capture: Box<ShardSnapshot>,
        last_bytes: usize,
    },
    Decode {
        shard: u16,
        index: u64,
        bytes: Bytes,
    },
    Discard(Box<dyn Send>),
    /// Hashes a part of a file.
    Digest(UploadId, Bytes),
    Sign(DirectoryKey, Vec<(Asker, UnsignedAttestation)>),
}

pub(super) enum Outcome {
    Sequencer(hawser_sequencer::Done),
    Archive(u64, hawser_archive::Done),
    Snapshot { shard: u16, index: u64, bytes: Bytes },
    Decoded { shard: u16, index: u64, capture: Result<Box<ShardSnapshot>, NodeError> },
    Digest(UploadId, Bytes, [u8; 32]),
    Signed(Vec<(Asker, Attestation)>),
    History(Finding),
    Nothing,
}

impl From<Report> for Done {
    fn from(Report(finding): Report) -> Self {
        Self(Outcome::History(finding))
    }
}

/// When each of the archive's unfinished jobs was given out, by which a disk that hangs is noticed.
#[derive(Default)]
pub(super) struct ArchiveJobs {
    begun: BTreeMap<u64, Instant>,
    last_number: u64,
}

impl ArchiveJobs {
    /// Far longer than a job takes on a disk that is merely busy.
    const OVERDUE: Duration = Duration::from_secs(20);

    pub(super) fn begin(&mut self, job: ArchiveJob, now: Instant) -> Job {
        self.last_number += 1;
        self.begun.insert(self.last_number, now);
        Job(Work::Archive(self.last_number, job))
    }

    pub(super) fn end(&mut self, number: u64) {
        self.begun.remove(&number);
    }

    pub(super) fn any_is_overdue(&self, now: Instant) -> bool {
        self.begun.values().next().is_some_and(|oldest| now > *oldest + Self::OVERDUE)
    }
}

impl Job {
    /// What kind of work this is.
    pub fn class(&self) -> Class {
        match &self.0 {
            Work::Sequencer(job) if job.is_urgent() => Class::Sequencing,
            Work::Sequencer(job) if job.is_background() => Class::Storing,
            Work::Sequencer(_) | Work::Digest(..) | Work::Decode { .. } | Work::Sign(..) => {
                Class::Checking
            }
            Work::Archive(_, job) if job.is_decoding() => Class::Checking,
            Work::Archive(_, job) if job.is_urgent() => Class::Reading,
            Work::Archive(..) | Work::Snapshot { .. } | Work::Discard(_) => Class::Storing,
        }
    }

    /// Whether it may give way to messages in an overload. Only memory is at stake, and that is
    /// bounded, as a leader refuses requests while too much of its shard is unarchived, and a
    /// follower stops applying the log.
    pub fn may_yield(&self) -> bool {
        matches!(&self.0, Work::Archive(_, job) if job.is_sealing())
    }

    /// Does the work.
    pub fn run(self, disk: &(impl Disk + ?Sized)) -> Done {
        Done(match self.0 {
            Work::Sequencer(job) => Outcome::Sequencer(job.run()),
            Work::Archive(number, job) => Outcome::Archive(number, job.run(disk)),
            Work::Digest(id, part) => {
                let digest = hawser_mls::hash(&[&part]);
                Outcome::Digest(id, part, digest)
            }
            Work::Sign(key, unsigned) => Outcome::Signed(
                unsigned.into_iter().map(|(to, it)| (to, key.sign_attestation(it))).collect(),
            ),
            Work::Decode { shard, index, bytes } => {
                let capture = ShardSnapshot::decode(shard, index, &bytes).map(Box::new);
                Outcome::Decoded { shard, index, capture }
            }
            Work::Discard(garbage) => {
                drop(garbage);
                Outcome::Nothing
            }
            Work::Snapshot { shard, capture, last_bytes } => {
                Outcome::Snapshot { shard, index: capture.index, bytes: capture.encode(last_bytes) }
            }
        })
    }
}
