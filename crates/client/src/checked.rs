//! What has been checked ahead of the frame that a device is handling. Each result is found by all
//! that it depends on, so the device decides exactly as it would without them.

use std::collections::HashSet;
use std::sync::Arc;

use foldhash::fast::RandomState;
use hawser_mls::{Digest, SignatureCache};
use hawser_protocol::wire::CommitBody;

use crate::roster::{Roster, Verdict};

#[derive(Default)]
pub(crate) struct CheckedAhead {
    pub(crate) signatures: HashSet<Digest, RandomState>,
    /// Each verdict, with the hash of the state that it was reached in, its commit and its time.
    verdicts: Vec<(Digest, CommitBody, u64, Arc<Verdict>)>,
}

impl CheckedAhead {
    pub(crate) fn note_verdict(
        &mut self,
        roster: &Roster,
        body: CommitBody,
        time_ms: u64,
        verdict: Verdict,
    ) {
        self.verdicts.push((roster.public().state_hash(), body, time_ms, Arc::new(verdict)));
    }

    pub(crate) fn verdict(
        &self,
        roster: &Roster,
        body: &CommitBody,
        time_ms: u64,
    ) -> Option<Arc<Verdict>> {
        let mut same = self.verdicts.iter().filter(|it| (it.2, &it.1) == (time_ms, body));
        same.find(|it| it.0 == roster.public().state_hash()).map(|it| Arc::clone(&it.3))
    }
}

impl SignatureCache for CheckedAhead {
    fn verify_once(&self, digest: Digest, verify: &dyn Fn() -> bool) -> bool {
        self.signatures.contains(&digest) || verify()
    }
}
