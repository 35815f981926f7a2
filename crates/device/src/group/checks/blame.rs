//! Whom a device blames for a commit that it could not use, and what that entitles it to.

use hawser_protocol::DeviceId;
use serde::{Deserialize, Serialize};

use crate::base::peer::Peer;
use crate::context::Scope;
use crate::trust::roster::Verdict;

/// How long evidence is acted on, by the device's own clock. Recovery takes seconds, and a relay
/// must not be able to save a reseat for a moment of its choosing.
const EVIDENCE_MS: u64 = 60 * 60 * 1000;

/// That this device could not use a commit, though it had the keys to and a member had signed every
/// byte, or was then left out of a reseat. It justifies one reseat, by anyone.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Evidence {
    /// The epoch that the commit began.
    epoch: u64,
    found_ms: u64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(in crate::group) struct Blame {
    /// Why it may reseat the others, until it sees a reseat that leaves it with keys.
    evidence: Option<Evidence>,
    /// Who began the current epoch, and so made the GroupInfo that a rejoin would use.
    committer: Option<DeviceId>,
}

impl Blame {
    pub(in crate::group) fn note_committer(&mut self, committer: Option<DeviceId>) {
        self.committer = committer;
    }

    /// The device could not use this commit. Returns who may have spoilt it.
    pub(in crate::group) fn accuse(&mut self, verdict: &Verdict, cx: &Scope) -> Vec<Peer> {
        self.evidence = Some(Evidence { epoch: verdict.next.epoch(), found_ms: cx.device.now_ms });
        let committer = verdict.change.committer;
        // A bad GroupInfo shows only in the rejoin that uses it.
        let earlier = self.committer.filter(|it| verdict.commit.is_external() && *it != committer);
        [committer]
            .into_iter()
            .chain(earlier)
            .filter_map(|device| verdict.next.peer(device))
            .collect()
    }

    /// The same for the Welcome in a reseat.
    pub(in crate::group) fn accuse_of_welcome(
        &mut self,
        verdict: &Verdict,
        cx: &Scope,
    ) -> Vec<Peer> {
        self.evidence = Some(Evidence { epoch: verdict.next.epoch(), found_ms: cx.device.now_ms });
        Vec::from_iter(verdict.next.peer(verdict.change.committer))
    }

    /// A reseat that leaves a victim without keys is ground for another, against its author.
    pub(in crate::group) fn note_reseat(&mut self, epoch: u64, is_left_out: bool, cx: &Scope) {
        let renewed = Evidence { epoch, found_ms: cx.device.now_ms };
        self.evidence = self.evidence.filter(|_| is_left_out).and(Some(renewed));
    }

    /// The epoch that could not be entered, unless that was too long ago.
    pub(in crate::group) fn unreadable_epoch(&self, cx: &Scope) -> Option<u64> {
        self.evidence
            .filter(|it| cx.device.now_ms.abs_diff(it.found_ms) < EVIDENCE_MS)
            .map(|it| it.epoch)
    }
}
