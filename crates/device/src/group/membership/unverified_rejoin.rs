//! Coming back to a group across a break in its log.
//!
//! While a device judges every commit, each tree follows from the last. After a break (records
//! that expired, or a seat that ended) the relay supplies a tree, and could have made it with any
//! enrolled accomplice. So the device remembers whom it knew, and **signs nothing over the new
//! tree** until one of them has, or its user confirms. A device in doubt therefore never vouches
//! for a tree to another.

use hawser_mls::wire::LeafSource;
use hawser_mls::{GroupInfo, Member};
use hawser_protocol::wire::Entry;
use serde::{Deserialize, Serialize};

use crate::base::error::CommandError;
use crate::base::event::{GroupEvent, UnverifiedRejoin};
use crate::context::Scope;
use crate::group::Group;
use crate::group::checks::senders::Senders;
use crate::store::Part;
use crate::trust::roster::{Roster, Verdict};

/// Half of a signature key. A device's id would not do, as a leaked invitation can certify two.
type Print = [u8; 16];

/// The group as the device last had grounds to believe it.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::group) struct Known {
    epoch: u64,
    /// The members that had been seen to act in it, sorted. Any of them can vouch.
    witnesses: Vec<Print>,
    /// The rest, sorted. One that never got its Welcome may since have been given a forged one.
    silent: Vec<Print>,
    /// The number of the question that the user has been asked about the present tree.
    asked: Option<u32>,
}

impl Known {
    fn new(roster: &Roster, senders: &Senders) -> Self {
        let (mut witnesses, mut silent) = (Vec::new(), Vec::new());
        for member in roster.public().members() {
            let has_acted = !matches!(member.node().fields().source, LeafSource::KeyPackage(_))
                || senders.has_spoken(member.id().into());
            if has_acted { &mut witnesses } else { &mut silent }.push(print(member));
        }
        witnesses.sort_unstable();
        silent.sort_unstable();
        Self { epoch: roster.epoch(), witnesses, silent, asked: None }
    }

    pub(in crate::group) fn epoch(&self) -> u64 {
        self.epoch
    }

    fn is_witness(&self, member: &Member) -> bool {
        self.witnesses.binary_search(&print(member)).is_ok()
    }

    fn has_met(&self, member: &Member) -> bool {
        self.is_witness(member) || self.silent.binary_search(&print(member)).is_ok()
    }

    /// Whether a witness signed an Entry, or its tree holds no stranger.
    pub(in crate::group) fn accepts(&self, entry: &Entry, roster: &Roster) -> bool {
        let public = roster.public();
        let is_vouched = |info: GroupInfo| {
            public.verify_group_info(&info).is_ok_and(|signer| self.is_witness(signer))
        };
        // A witness may have signed for that epoch a commit that lost to the one that was seen.
        (entry.epoch > self.epoch && GroupInfo::from_bytes(&entry.group_info).is_ok_and(is_vouched))
            || public.members().all(|member| self.has_met(member))
    }
}

impl Group {
    /// The log breaks off here. A tree that was itself in doubt teaches nothing.
    pub(in crate::group) fn remember(&mut self, cx: &mut Scope) {
        let known = || Some(Box::new(Known::new(self.roster()?, &self.senders)));
        self.unverified_rejoin = match self.unverified_rejoin {
            Some(_) => self.unverified_rejoin.take(),
            None => known(),
        };
        self.unverified_rejoin.iter_mut().for_each(|known| known.asked = None);
        cx.touch(Part::Known);
    }

    /// Ends the doubt if it passes this test.
    pub(in crate::group) fn believe_if(
        &mut self,
        test: impl FnOnce(&Known) -> bool,
        cx: &mut Scope,
    ) {
        if self.unverified_rejoin.take_if(|known| test(known)).is_some() {
            cx.touch(Part::Known);
        }
    }

    /// A commit and each Update in it are signed over the tree that they change.
    pub(in crate::group) fn weigh_commit(&mut self, verdict: &Verdict, cx: &mut Scope) {
        let updaters = verdict.commit.updated().iter().map(|update| &update.after);
        let mut signers = updaters.chain([verdict.commit.committer()]);
        self.believe_if(|known| signers.any(|signer| known.is_witness(signer)), cx);
    }

    /// So is a message that has proved authentic.
    pub(in crate::group) fn weigh_message(
        &mut self,
        sender: hawser_protocol::DeviceId,
        cx: &mut Scope,
    ) {
        if self.unverified_rejoin.is_some()
            && let Some(sender) = self.roster().and_then(|it| it.member(sender)).cloned()
        {
            self.believe_if(|known| known.is_witness(&sender), cx);
        }
    }

    /// The whole log has shown no witness, so the user is asked, once for each tree.
    pub(in crate::group) fn ask_user(&mut self, cx: &mut Scope) {
        if let Some(known) = self.unverified_rejoin.as_mut().filter(|known| known.asked.is_none()) {
            known.asked = Some(cx.device.rng.below(1_000_000) as u32);
            cx.touch(Part::Known);
            self.unverified_rejoin()
                .into_iter()
                .for_each(|unverified_rejoin| cx.event(GroupEvent::Unconfirmed(unverified_rejoin)));
        }
    }

    pub(in crate::group) fn is_unconfirmed(&self) -> bool {
        self.unverified_rejoin.as_ref().is_some_and(|known| known.asked.is_some())
    }

    pub(in crate::group) fn unverified_rejoin(&self) -> Option<UnverifiedRejoin> {
        let (known, roster) = (self.unverified_rejoin.as_ref()?, self.roster()?);
        let number = known.asked?;
        let strangers = roster.public().members().filter(|member| !known.has_met(member));
        let strangers = strangers.filter_map(|member| roster.peer(member.id().into()));
        Some(UnverifiedRejoin { number, strangers: strangers.collect() })
    }

    pub(crate) fn confirm(&mut self, number: u32, cx: &mut Scope) -> Result<(), CommandError> {
        self.believe_if(|known| known.asked == Some(number), cx);
        if self.unverified_rejoin.is_none() { Ok(()) } else { Err(CommandError::OtherRejoin) }
    }
}

fn print(member: &Member) -> Print {
    member.node().signature_key().first_chunk().copied().unwrap_or_default()
}
