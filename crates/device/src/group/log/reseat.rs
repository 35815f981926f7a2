//! Recovering a whole group from a commit that its members could not read.
//!
//! One member removes every other leaf and adds it again, in one commit whose Welcome travels in
//! its record. Seats, sequence numbers and the policy carry on.
//!
//! That puts every leaf under a last-resort key, whose secret is kept for months. So a device does
//! it only with [evidence](crate::group::checks::blame) of its own, and never on the relay's word.

use std::collections::BTreeSet;

use bytes::Bytes;
use hawser_mls::{CommitRequest, KeyPackage, LeafIndex, Proposal, hash};
use hawser_protocol::rules::{unix_time, valid_until_ms};
use hawser_protocol::wire::{Certificate, Turn};

use crate::context::Scope;
use crate::group::changes::name::Name;
use crate::group::changes::pending_commits::PendingCommits;
use crate::group::draft::{Draft, Pass};
use crate::group::membership::member::Member;

/// One package that expired on the way to the relay would have the whole commit refused.
const MARGIN_MS: u64 = 10 * 60 * 1000;

impl Member {
    /// Answers a Turn that holds the other members' key packages.
    pub(in crate::group) fn reseat(
        &self,
        name: &Name,
        turn: &Turn,
        pending_commits: &mut PendingCommits,
        cx: &mut Scope,
    ) -> Result<(), Pass> {
        let until_ms = cx.device.log_ms().saturating_add(MARGIN_MS);
        let mut pairs: Vec<(LeafIndex, KeyPackage)> =
            turn.reseat.iter().filter_map(|package| self.replacement(package, until_ms)).collect();
        let built = loop {
            self.drop_duplicates(&mut pairs);
            if pairs.is_empty() {
                return Err(Pass::Idle);
            }
            let proposals = |(leaf, package): &(LeafIndex, KeyPackage)| {
                [Proposal::Remove(*leaf), Proposal::Add(package.clone())]
            };
            let request = CommitRequest {
                proposals: pairs.iter().flat_map(proposals).collect(),
                skip_invalid_proposals: true,
                welcome_extensions: name.add_to_welcome(<_>::default(), None, &self.roster, cx),
                ..CommitRequest::default()
            };
            let (now, device) = (unix_time(cx.device.log_ms()), &mut *cx.device);
            let built = self.keys.commit(request, now, &device.trust, device.rng.rng());
            let built = built.map_err(|_| Pass::Idle)?;
            if built.refused.is_empty() {
                break built;
            }
            // Half of a pair would be an eviction. A member whose package is unfit keeps its leaf.
            let mut unfit: Vec<usize> = built.refused.iter().map(|(at, _)| at / 2).collect();
            unfit.dedup();
            unfit.into_iter().rev().for_each(|pair| drop(pairs.swap_remove(pair)));
        };
        let draft =
            Draft::check(built, Vec::new(), true, &self.roster, cx).map_err(|_| Pass::Idle)?;
        draft.offer(hash(&[b"reseat"]), Vec::new(), turn, pending_commits, cx);
        pending_commits.commit().iter().for_each(|offer| offer.send(cx));
        Ok(())
    }

    /// Drops each package whose key an earlier one has, or a node that the rest would not blank.
    ///
    /// A member that is left out keeps its leaf, which can make another package a duplicate. The
    /// engine would find only one link of such a chain in each build of the whole commit.
    fn drop_duplicates(&self, pairs: &mut Vec<(LeafIndex, KeyPackage)>) {
        let mut keys = BTreeSet::new();
        pairs.retain(|(_, package)| keys.insert(package.leaf_node.encryption_key().to_vec()));
        let mut going: BTreeSet<LeafIndex> = pairs.iter().map(|(leaf, _)| *leaf).collect();
        let clash = |(leaf, package): &(LeafIndex, KeyPackage)| {
            Some((
                *leaf,
                self.roster.public().leaves_under_key(package.leaf_node.encryption_key())?,
            ))
        };
        let mut clashes: Vec<_> = pairs.iter().filter_map(clash).collect();
        while let Some(at) =
            clashes.iter().position(|it| going.range(it.1.clone()).next().is_none())
        {
            going.remove(&clashes.swap_remove(at).0);
        }
        pairs.retain(|(leaf, _)| going.contains(leaf));
    }

    /// A member's leaf and the package to replace it, if that is the member's own and will last
    /// until this time.
    fn replacement(&self, package: &Bytes, until_ms: u64) -> Option<(LeafIndex, KeyPackage)> {
        let package = KeyPackage::from_bytes(package).ok()?;
        let credential = package.leaf_node.credential();
        let certificate = Certificate::in_leaf(&package.leaf_node);
        let member = self.roster.member(certificate.device())?;
        (member.credential() == credential && valid_until_ms(&package.leaf_node) >= until_ms)
            .then(|| (member.leaf(), package.clone()))
    }
}
