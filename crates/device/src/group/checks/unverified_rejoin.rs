//! Coming back to a group across a break in its log.
//!
//! While a device judges every commit, each tree follows from the last. After a break (records
//! that expired, or a seat that ended) the relay supplies a tree, and could have made it with any
//! enrolled accomplice. So the device remembers whom it knew, and **signs nothing over the new
//! tree** until one of them has, or its user confirms. A device in doubt therefore never vouches
//! for a tree to another.

use hawser_mls::wire::LeafSource;
use hawser_mls::{GroupInfo, Member};
use hawser_protocol::DeviceId;
use hawser_protocol::wire::Entry;
use serde::{Deserialize, Serialize};

use crate::base::error::CommandError;
use crate::base::event::{GroupEvent, UnverifiedRejoin};
use crate::context::Scope;
use crate::group::checks::senders::Senders;
use crate::store::{LoadError, Part, decode, encode};
use crate::trust::roster::{Roster, Verdict};

/// Half of a signature key. A device's id would not do, as a leaked invitation can certify two.
type Print = [u8; 16];

/// The group as the device last had grounds to believe it.
#[derive(Debug, Serialize, Deserialize)]
struct Known {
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

    fn is_witness(&self, member: &Member) -> bool {
        self.witnesses.binary_search(&print(member)).is_ok()
    }

    fn has_met(&self, member: &Member) -> bool {
        self.is_witness(member) || self.silent.binary_search(&print(member)).is_ok()
    }

    /// Whether a witness signed an Entry, or its tree holds no stranger.
    fn accepts(&self, entry: &Entry, roster: &Roster) -> bool {
        let public = roster.public();
        let is_vouched = |info: GroupInfo| {
            public.verify_group_info(&info).is_ok_and(|signer| self.is_witness(signer))
        };
        // A witness may have signed for that epoch a commit that lost to the one that was seen.
        (entry.epoch > self.epoch && GroupInfo::from_bytes(&entry.group_info).is_ok_and(is_vouched))
            || public.members().all(|member| self.has_met(member))
    }
}

/// Whether the tree that follows a break in the log has yet to be believed.
#[derive(Default)]
pub(in crate::group) struct TreeDoubt {
    known: Option<Box<Known>>,
}

impl TreeDoubt {
    pub(in crate::group) fn save(&self) -> Option<Vec<u8>> {
        self.known.as_ref().map(encode)
    }

    pub(in crate::group) fn load(value: &[u8]) -> Result<Self, LoadError> {
        Ok(Self { known: Some(decode(value)?) })
    }

    pub(in crate::group) fn is_open(&self) -> bool {
        self.known.is_some()
    }

    /// The last epoch that was believed, while the doubt lasts.
    pub(in crate::group) fn since(&self) -> Option<u64> {
        self.known.as_ref().map(|it| it.epoch)
    }

    pub(in crate::group) fn weigh_entry(&mut self, entry: &Entry, roster: &Roster, cx: &mut Scope) {
        self.believe_if(|known| known.accepts(entry, roster), cx);
    }

    /// Nothing is left of the group to compare a later tree with.
    pub(in crate::group) fn forget(&mut self, cx: &mut Scope) {
        self.believe_if(|_| true, cx);
    }

    /// The log breaks off here. A tree that was itself in doubt teaches nothing.
    pub(in crate::group) fn remember(
        &mut self,
        roster: Option<&Roster>,
        senders: &Senders,
        cx: &mut Scope,
    ) {
        self.known = self.known.take().or_else(|| Some(Box::new(Known::new(roster?, senders))));
        self.known.iter_mut().for_each(|known| known.asked = None);
        cx.touch(Part::Known);
    }

    /// Ends the doubt if it passes this test.
    fn believe_if(&mut self, test: impl FnOnce(&Known) -> bool, cx: &mut Scope) {
        if self.known.take_if(|known| test(known)).is_some() {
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
        sender: DeviceId,
        roster: Option<&Roster>,
        cx: &mut Scope,
    ) {
        if self.known.is_some()
            && let Some(sender) = roster.and_then(|it| it.member(sender)).cloned()
        {
            self.believe_if(|known| known.is_witness(&sender), cx);
        }
    }

    /// The whole log has shown no witness, so the user is asked, once for each tree.
    pub(in crate::group) fn ask_user(&mut self, roster: Option<&Roster>, cx: &mut Scope) {
        if let Some(known) = self.known.as_mut().filter(|known| known.asked.is_none()) {
            known.asked = Some(cx.device.rng.below(1_000_000) as u32);
            cx.touch(Part::Known);
            self.question(roster).into_iter().for_each(|it| cx.event(GroupEvent::Unconfirmed(it)));
        }
    }

    pub(in crate::group) fn is_unconfirmed(&self) -> bool {
        self.known.as_ref().is_some_and(|known| known.asked.is_some())
    }

    pub(in crate::group) fn question(&self, roster: Option<&Roster>) -> Option<UnverifiedRejoin> {
        let (known, roster) = (self.known.as_ref()?, roster?);
        let number = known.asked?;
        let strangers = roster.public().members().filter(|member| !known.has_met(member));
        let strangers = strangers.filter_map(|member| roster.peer(member.id().into()));
        Some(UnverifiedRejoin { number, strangers: strangers.collect() })
    }

    pub(in crate::group) fn confirm(
        &mut self,
        number: u32,
        cx: &mut Scope,
    ) -> Result<(), CommandError> {
        self.believe_if(|known| known.asked == Some(number), cx);
        if self.known.is_none() { Ok(()) } else { Err(CommandError::OtherRejoin) }
    }
}

fn print(member: &Member) -> Print {
    member.node().signature_key().first_chunk().copied().unwrap_or_default()
}
