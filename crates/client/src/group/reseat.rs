//! Recovering a whole group from a commit that its members could not read.
//!
//! One member removes every other leaf and adds it again, in one commit whose Welcome travels in
//! its record. Seats, sequence numbers and the policy carry on.

use bytes::Bytes;
use hawser_mls::{CommitRequest, Extensions, KeyPackage, Proposal, hash};
use hawser_protocol::rules::{unix_time, valid_until_ms};
use hawser_protocol::wire::{Certificate, CommitBody, Message, Record, Turn};

use super::content::NAME_EXTENSION;
use super::draft::{Draft, Pass};
use super::offers::Offers;
use super::seat::{open_welcome, unopened};
use super::{Group, Member, Standing};
use crate::context::Scope;
use crate::event::Via;
use crate::roster::Verdict;
use crate::shelf::Shelf;

/// One package that expired on the way to the relay would have the whole commit refused.
const MARGIN_MS: u64 = 10 * 60 * 1000;

impl Member {
    /// Answers a Turn that holds the other members' key packages.
    pub(super) fn reseat(
        &self,
        name: &str,
        turn: &Turn,
        offers: &mut Offers,
        cx: &mut Scope,
    ) -> Result<(), Pass> {
        let until_ms = cx.device.log_ms().saturating_add(MARGIN_MS);
        let mut pairs: Vec<[Proposal; 2]> =
            turn.reseat.iter().filter_map(|package| self.replacement(package, until_ms)).collect();
        let built = loop {
            if pairs.is_empty() {
                return Err(Pass::Idle);
            }
            let request = CommitRequest {
                proposals: pairs.concat(),
                skip_invalid_proposals: true,
                welcome_extensions: Extensions::default().with(NAME_EXTENSION, name),
                ..CommitRequest::default()
            };
            let (now, device) = (unix_time(cx.device.log_ms()), &mut *cx.device);
            let built = self.keys.commit(request, now, &device.trust, device.chance.rng());
            let built = built.map_err(|_| Pass::Idle)?;
            if built.refused.is_empty() {
                break built;
            }
            // Half of a pair would be an eviction. A member whose package is unfit keeps its leaf.
            let mut unfit: Vec<usize> = built.refused.iter().map(|(at, _)| at / 2).collect();
            unfit.dedup();
            unfit.into_iter().rev().for_each(|pair| drop(pairs.swap_remove(pair)));
        };
        let draft = Draft::check(built, Vec::new(), &self.roster, cx).map_err(|_| Pass::Idle)?;
        draft.offer(hash(&[b"reseat"]), Vec::new(), turn, offers, cx);
        offers.commit.iter().for_each(|offer| offer.send(cx));
        Ok(())
    }

    /// The proposals that give a member the leaf in this package, if it is that member's and will
    /// last until this time.
    fn replacement(&self, package: &Bytes, until_ms: u64) -> Option<[Proposal; 2]> {
        let package = KeyPackage::from_bytes(package).ok()?;
        let credential = package.leaf_node.credential();
        let certificate = Certificate::decode(credential).ok()?;
        let member = self.roster.member(certificate.device())?;
        (member.credential() == credential && valid_until_ms(&package.leaf_node) >= until_ms)
            .then(|| [Proposal::Remove(member.leaf()), Proposal::Add(package.clone())])
    }
}

impl Group {
    /// Enters the epoch of a commit that has given this device a new leaf.
    pub(super) fn take_new_leaf(
        &mut self,
        record: &Record,
        body: &CommitBody,
        verdict: &Verdict,
        shelf: &mut Shelf,
        cx: &mut Scope,
    ) {
        let roster = verdict.next.clone();
        // A device that has lost count of its messages, or may have a twin, still has to rejoin.
        if matches!(self.standing, Standing::Watching { unreadable: None, .. }) {
            return self.watch_commit(record, verdict, cx);
        }
        let Some((member, name)) = open_welcome(&body.welcome, &roster, record.time_ms, shelf, cx)
        else {
            return self.watch(roster, record.number, unopened(record.time_ms, cx), cx);
        };
        member.announce(record.number, record.time_ms, Via::Commit(verdict.change.clone()), cx);
        if self.name.is_empty() {
            self.name = name;
        }
        self.stand(Standing::Member(Box::new(member)), cx);
    }
}
