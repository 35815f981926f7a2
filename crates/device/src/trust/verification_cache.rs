//! Public work that the devices in one process can do once between them.
//!
//! Nothing secret is shared: each device derives its own keys and decrypts for itself. A result
//! is found by a hash of all that it depends on, so a device that is shown different bytes gets
//! a different result, exactly as it would alone.

mod memo;

use std::fmt;
use std::sync::Arc;

use hawser_mls::{Digest, SignatureCache, hash};
use hawser_protocol::wire::{CommitBody, Entry};
use hawser_protocol::{Denial, GroupId, Trust};

use crate::trust::roster::{Roster, Verdict};
use memo::Memo;

/// Roughly the most memory in each cache. Commits are kept for devices that are far behind.
const COMMIT_BYTES: usize = 4 << 30;
const ROSTER_BYTES: usize = 1 << 30;
const SIGNATURES: usize = 1 << 24;
/// Roughly what an epoch adds to the tree that it shares with the one before.
const EPOCH_BYTES: usize = 8 << 10;

/// Verdicts on commits, public trees and signature checks, for devices of one federation that
/// run in one process, as in a load generator. It is bounded, and any thread may use it.
pub struct Shared {
    verdicts: Memo<Digest, Result<Arc<Verdict>, Denial>>,
    rosters: Memo<(GroupId, u64), Option<Roster>>,
    signatures: Memo<Digest, bool>,
}

impl Shared {
    /// Empty caches, for [`Config::shared`](crate::Config::shared).
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            verdicts: Memo::new(COMMIT_BYTES),
            rosters: Memo::new(ROSTER_BYTES),
            signatures: Memo::new(SIGNATURES),
        })
    }

    /// [`Roster::judge`], once.
    pub(crate) fn judge(
        &self,
        group: GroupId,
        roster: &Roster,
        body: &CommitBody,
        time_ms: u64,
        trust: &Trust,
    ) -> Result<Arc<Verdict>, Denial> {
        let handshakes =
            || [&body.signature, &body.welcome, &body.commit].into_iter().chain(&body.proposals);
        let mut head = roster.public().state_hash().to_vec();
        let lengths = handshakes().map(|handshake| handshake.len() as u64);
        let numbers = [time_ms, body.repair.into(), body.proposals.len() as u64];
        head.extend(numbers.into_iter().chain(lengths).flat_map(u64::to_be_bytes));
        let parts: Vec<&[u8]> =
            [&head[..]].into_iter().chain(handshakes().map(|h| &h[..])).collect();
        let weight = EPOCH_BYTES + 4 * parts.iter().map(|part| part.len()).sum::<usize>();
        let judge = || {
            let verdict = roster.judge(body, time_ms, trust)?;
            self.offer(group, &verdict.next);
            Ok(Arc::new(verdict))
        };
        self.verdicts.with(hash(&parts), weight, judge, Clone::clone)
    }

    /// [`Roster::import`], unless a device here has the same roster already.
    pub(crate) fn import(&self, entry: &Entry, trust: &Trust) -> Result<Roster, Denial> {
        let import = || Roster::import(entry, trust).ok();
        let known =
            self.rosters.with((entry.group, entry.epoch), entry.tree.len(), import, Clone::clone);
        known.filter(|roster| roster.is_of(entry)).map_or_else(|| Roster::import(entry, trust), Ok)
    }

    /// Makes a checked roster known to devices that will join its epoch.
    pub(crate) fn offer(&self, group: GroupId, roster: &Roster) {
        self.rosters.with((group, roster.epoch()), EPOCH_BYTES, || Some(roster.clone()), |_| ());
    }
}

impl SignatureCache for Shared {
    fn verify_once(&self, digest: Digest, verify: &dyn Fn() -> bool) -> bool {
        self.signatures.with(digest, 1, verify, |valid| *valid)
    }
}

impl fmt::Debug for Shared {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Shared").finish_non_exhaustive()
    }
}
