//! Keeping an account's block list, passing it between the account's devices, and refusing additions by it.
//!
//! A Claim is refused in the account's own shard, so by every block that has been acknowledged. A
//! group's leader also refuses a commit or a Create, as an adder may have kept a key package, and a
//! Reservation needs none. Its node may lag behind the account's shard, and the addition then arrives.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hawser_protocol::limits::BLOCKS;
use hawser_protocol::wire::{BlockList, Message, Reason};
use hawser_protocol::{AccountId, Denial, DeviceId};

use super::Sequencer;
use crate::entry::Action;
use crate::job::Verdict;
use crate::origin::Origin;
use crate::output::Output;
use crate::turn_terms::TurnTerms;

/// What a request takes from its person's token bucket; what is added for each of its bytes, each fact that
/// is already kept, and each byte of a whole list in answer; and the bucket's size.
const REQUEST: Duration = Duration::from_millis(20);
const OFFERED_BYTE: Duration = Duration::from_micros(40);
const KEPT_FACT: Duration = Duration::from_micros(20);
const ANSWERED_BYTE: Duration = Duration::from_micros(5);
const BURST: Duration = Duration::from_secs(14);

impl Sequencer {
    pub(super) fn take_block_list(
        &mut self,
        origin: Origin,
        list: BlockList,
    ) -> Result<(), Denial> {
        let (account, now) = (self.state.vouched(origin.device)?.account, self.now);
        if !list.fits() || list.len() > BLOCKS {
            return Err(Reason::TooLarge.because("the block list is too large"));
        }
        let shard = self.state.layout.account_shard(account);
        let buckets = &mut self.leadership(shard)?.block_lists;
        if buckets.wait(account.into(), BURST, now.instant).is_some() {
            return Err(Reason::Unavailable.because("the block list is changing too often"));
        }

        let empty = BlockList::default();
        let kept = self.state.block_list(account).unwrap_or(&empty);
        let mut cost =
            REQUEST + OFFERED_BYTE * list.encoded_len() as u32 + KEPT_FACT * kept.len() as u32;
        match Some(kept.news_in(&list)).filter(|it| !it.is_empty()) {
            Some(news) => self.propose(shard, Action::MergeBlocks(account, Arc::new(news))),
            None => {
                cost += ANSWERED_BYTE * kept.encoded_len() as u32;
                self.notify(origin, kept.clone());
            }
        }
        self.leadership(shard)?.block_lists.charge(account.into(), cost, BURST + cost, now.instant);
        Ok(())
    }

    /// Refuses to let a device add any of these people, if one has blocked its owner.
    pub(super) fn check_unblocked(
        &self,
        people: impl IntoIterator<Item = AccountId>,
        adder: DeviceId,
    ) -> Result<(), Denial> {
        let is_blocked = people.into_iter().any(|it| self.state.has_blocked(it, adder));
        if is_blocked { Err(Denial::blocked()) } else { Ok(()) }
    }

    /// Those whom a commit adds or reserves places for, although they have blocked its author. It
    /// passes over the seats that the roll makes due, and those that the turn handed to him.
    pub(super) fn blockers_in(&self, verdict: &Verdict, terms: &TurnTerms) -> Vec<AccountId> {
        let Verdict { change, certificates, .. } = verdict;
        let handed = BTreeSet::from_iter(terms.foreign_adds.iter().map(|it| it.device));
        let is_own_addition = |device: &DeviceId| {
            change.added.binary_search(device).is_ok()
                && change.roll.seated.binary_search(device).is_err()
                && !handed.contains(device)
        };
        let added = certificates.iter().filter(|it| is_own_addition(&it.0));
        let people = added.map(|it| it.1.account()).chain(change.roll.reserved.iter().copied());
        let blockers = people.filter(|it| self.state.has_blocked(*it, change.committer));
        BTreeSet::from_iter(blockers).into_iter().collect()
    }

    pub(super) fn announce_block_list(&mut self, account: AccountId, list: &BlockList) {
        for device in self.state.account(account).valid_devices() {
            let notice = Box::new(list.clone().into());
            self.out.push_back(Output::Push { to: device.id, notice });
            self.push.check_device_soon(device.id, self.now.instant);
        }
    }
}
