//! Merging a backup's device list with the shard's own. No event of the shard's is ever dropped, so
//! a restore revives nothing, and can be repeated.

use bytes::Bytes;
use hawser_protocol::Account;
use hawser_protocol::wire::list_entry::Event;
use hawser_protocol::wire::{DeviceList, ListEntry, Message};

use super::{Appended, Directory, superseded};
use crate::entry::RestoredAccount;

pub(crate) enum Merge {
    /// The shard's list begins with the backup's.
    Present,
    /// This should take the place of the shard's list.
    Take(Box<Account>),
    /// The two have diverged, or another account has the handle. The shard keeps what it has.
    Conflict,
}

impl Directory {
    pub(crate) fn merge(&self, saved: &RestoredAccount) -> Merge {
        let ours = self.entries(saved.id);
        if ours.starts_with(&saved.entries) {
            return Merge::Present;
        }
        let account = self.check_handle(saved.id, &saved.skeleton);
        let account = account.and_then(|()| Account::replay(saved.id, &saved.entries)).ok();
        let account = match saved.entries.starts_with(ours) {
            true => account,
            false => account.and_then(|it| rebase(ours, it)),
        };
        let revives = |it: &Account| it.valid_devices().any(|device| self.has_ended(device.id));
        account.filter(|it| !revives(it)).map_or(Merge::Conflict, |it| Merge::Take(it.into()))
    }

    pub(in crate::state) fn restore(
        &mut self,
        saved: &RestoredAccount,
        time_ms: u64,
    ) -> Option<Appended> {
        let Merge::Take(account) = self.merge(saved) else { return None };
        let old = self.account(saved.id);
        let is_valid = |id: &_| account.device(*id).is_some_and(|it| it.ended.is_none());
        let (audience, ended): (Vec<_>, Vec<_>) =
            old.valid_devices().map(|it| it.id).partition(is_valid);
        if !ended.is_empty() {
            self.last_ending = self.last_ending.next(time_ms);
        }
        self.store(&account, old.display_name(), &saved.skeleton, time_ms);
        account.devices().iter().for_each(|device| self.index(saved.id, device));
        // A device that this last entry does not fit asks for the whole list.
        let from = account.entries().len() - 1;
        let entries = account.entries()[from..].into();
        Some(Appended {
            news: DeviceList { account: saved.id, from: from as u64, entries },
            audience,
            ended,
            superseded: superseded(&account),
            is_closed: account.is_closed(),
        })
    }
}

/// An empty cluster lets a device enrol again by itself if its invitation has not expired, which
/// begins a second list. This puts all its events after the backup's, if the rules allow them there.
fn rebase(ours: &[Bytes], mut saved: Account) -> Option<Account> {
    let entries = ours.iter().map(|entry| ListEntry::decode(entry.clone()).ok());
    let entries: Vec<_> = entries.collect::<Option<_>>()?;
    let is_second = matches!(entries.first()?.event, Some(Event::Enrolled(_)))
        && ours.first() != saved.entries().first();
    let mut append = |entry: &ListEntry| saved.append(entry.clone(), entry.time_ms).is_ok();
    (is_second && entries.iter().all(&mut append)).then_some(saved)
}
