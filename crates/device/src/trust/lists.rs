//! What this device has seen of its own device list, and of those that it has looked up.
//!
//! A revoked phone keeps its keys. With a captured relay, it can sign another continuation of its
//! account's list, in which it enrols a new device or revokes its owner's. Such a fork is known by
//! what the dead credential does in it. It is not known by its head, since a list may also fork
//! because the relays were restored from a backup, and the account must stay usable after that.
//!
//! A used invitation is such a credential too, so a list is remembered even if nobody in it is revoked.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hawser_protocol::wire::Certificate;
use hawser_protocol::{Account, AccountId, DeviceId, Ending, ListedDevice};
use serde::{Deserialize, Serialize};

use crate::base::event::Peer;
use crate::store::output::DurableOutput;
use crate::store::{Key, LoadError, decode, encode};

/// Beyond this many accounts, the one that changed longest ago is forgotten. Those that have had
/// a revocation go last.
const KEPT: usize = 1024;

#[derive(Debug, Default, Serialize, Deserialize)]
struct Seen {
    /// Counts the accounts in the order in which they last changed.
    number: u64,
    devices: BTreeMap<DeviceId, SeenDevice>,
}

#[derive(Debug, Serialize, Deserialize)]
struct SeenDevice {
    invitation: Bytes,
    fate: Fate,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Fate {
    NotRevoked,
    /// Its revoker signed the list's head, so a relay could cut nothing from what the revoker knew.
    RevokedByDevice,
    /// The authority signs no head, so a relay could cut any entries from before the revocation.
    RevokedByAuthority,
    /// The list with the account's first revocation lacked it. Only its invitation is remembered.
    Missing,
}

/// What dead credentials have done in a list.
#[derive(Debug, Default)]
pub(crate) struct Fork {
    /// The devices that they have enrolled, and those that these have.
    pub(crate) impostors: BTreeSet<DeviceId>,
    /// Those of them that a relay alone could not have made to look so. Only these are evicted.
    pub(crate) proved: BTreeSet<DeviceId>,
    /// The devices that they have revoked.
    pub(crate) victims: BTreeSet<DeviceId>,
}

/// Why a device that has been looked up is not believed to be its account's.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Suspicion {
    /// The list lacks it, or an earlier list did, which is only the relay's word.
    Absent,
    /// A dead credential enrolled it.
    Impostor,
}

#[derive(Debug, Default)]
pub(crate) struct SeenLists {
    accounts: BTreeMap<AccountId, Seen>,
    /// The highest number of any account.
    numbered: u64,
    /// It grows with each change to `suspects`, or to an account that has had a revocation.
    latest: u64,
    /// These are not saved, as they can be found out again.
    suspects: BTreeMap<DeviceId, Suspicion>,
    /// The accounts of which a revocation is known, and may have been lost. This is not saved either.
    doubted: BTreeSet<AccountId>,
    /// Handles to look up, each with the devices that its list should have.
    pub(crate) wanted: BTreeMap<String, BTreeSet<DeviceId>>,
}

impl SeenLists {
    pub(crate) fn latest(&self) -> u64 {
        self.latest
    }

    /// The partitions of the accounts that have had a revocation.
    pub(crate) fn partitions(&self) -> BTreeSet<u16> {
        let accounts = self.accounts.iter().filter(|(_, it)| it.has_revocation());
        accounts.map(|it| it.0).chain(&self.doubted).map(|it| it.partition()).collect()
    }

    /// Takes an account to have had a revocation, though no list may have shown that.
    pub(crate) fn doubt(&mut self, account: AccountId) {
        self.latest += u64::from(self.doubted.insert(account));
    }

    /// Whether its account has had a revocation, and no sound list has shown this device.
    pub(crate) fn is_unlisted(&self, peer: &Peer) -> bool {
        let seen = self.accounts.get(&peer.account);
        !seen.is_some_and(|it| it.knows(peer.device))
            && (seen.is_some_and(Seen::has_revocation) || self.doubted.contains(&peer.account))
    }

    /// Whether a list has shown this device as revoked.
    pub(crate) fn has_revoked(&self, account: AccountId, device: DeviceId) -> bool {
        self.accounts.get(&account).is_some_and(|it| it.has_revoked(device))
    }

    /// Whether a list has a revocation that no list which is remembered has.
    pub(crate) fn has_new_revocation(&self, list: &Account) -> bool {
        let mut revoked =
            list.devices().iter().filter(|it| matches!(it.ended, Some((Ending::Revoked, _))));
        revoked.any(|it| !self.has_revoked(list.id(), it.id))
    }

    pub(crate) fn remembers(&self, account: AccountId) -> bool {
        self.accounts.contains_key(&account)
    }

    /// Whether lists have shown this device as revoked or an impostor.
    pub(crate) fn is_dead(&self, certificate: &Certificate) -> bool {
        let device = certificate.device();
        self.has_revoked(certificate.account(), device)
            || self.suspicion(device) == Some(Suspicion::Impostor)
    }

    pub(crate) fn suspicion(&self, device: DeviceId) -> Option<Suspicion> {
        self.suspects.get(&device).copied()
    }

    pub(crate) fn suspect(&mut self, device: DeviceId, suspicion: Suspicion) {
        if self.suspects.len() >= KEPT {
            self.suspects.clear();
        }
        if ![Some(suspicion), Some(Suspicion::Impostor)].contains(&self.suspicion(device)) {
            self.suspects.insert(device, suspicion);
            self.latest += 1;
        }
    }

    /// Holds a list, whose signatures have been checked, against those that were seen before. `late` are
    /// known otherwise to have been linked by a dead credential.
    pub(crate) fn judge(&mut self, list: &Account, late: &BTreeSet<DeviceId>) -> Fork {
        let (mut fork, unseen) = (Fork::default(), Seen::default());
        let seen = self.accounts.get(&list.id()).or((!late.is_empty()).then_some(&unseen));
        let Some(seen) = seen else { return fork };
        let users = BTreeMap::from_iter(seen.devices.iter().map(|(id, it)| (&it.invitation, *id)));
        let is_dead = |id, fork: &Fork| seen.has_revoked(id) || fork.impostors.contains(&id);
        for device in list.devices().iter().filter(|it| !seen.knows(it.id)) {
            let is_reuse = users.get(&device.invitation).is_some_and(|user| *user != device.id);
            let is_posthumous = device.sponsor.is_some_and(|sponsor| is_dead(sponsor, &fork));
            if is_reuse || is_posthumous || late.contains(&device.id) {
                fork.impostors.insert(device.id);
            }
            let is_disowned = |id| seen.fate(id) == Fate::RevokedByDevice;
            let is_proof = |sponsor| is_disowned(sponsor) || fork.proved.contains(&sponsor);
            if is_reuse || device.sponsor.is_some_and(is_proof) {
                fork.proved.insert(device.id);
            }
        }
        // An impostor's revoking its own sponsor does not make that a victim.
        let sponsors = BTreeSet::from_iter(late.iter().filter_map(|it| list.device(*it)?.sponsor));
        let was_revoked = |id: &DeviceId| seen.has_revoked(*id) || sponsors.contains(id);
        for id in list.devices().iter().map(|it| it.id).filter(|id| !was_revoked(id)) {
            let revoker = list.revocation(id).and_then(|it| it.amendment?.signer());
            if revoker.is_some_and(|revoker| is_dead(revoker, &fork)) {
                fork.victims.insert(id);
            }
        }
        fork.proved.iter().for_each(|device| self.suspect(*device, Suspicion::Impostor));
        fork.impostors.iter().for_each(|device| self.suspect(*device, Suspicion::Absent));
        fork
    }

    /// The same, and remembers all of the list that is not a dead credential's doing.
    pub(crate) fn take(
        &mut self,
        list: &Account,
        late: &BTreeSet<DeviceId>,
        output: &mut DurableOutput,
    ) -> Fork {
        let (id, fork) = (list.id(), self.judge(list, late));
        let is_revoked = |it: &ListedDevice| {
            matches!(it.ended, Some((Ending::Revoked, _))) && !fork.victims.contains(&it.id)
        };
        if list.devices().is_empty() {
            return fork;
        }
        let seen = self.accounts.entry(id).or_default();
        let (before, had_revocation) = (seen.number, seen.has_revocation());
        for device in list.devices().iter().filter(|it| !fork.impostors.contains(&it.id)) {
            if !seen.knows(device.id) || (is_revoked(device) && !seen.has_revoked(device.id)) {
                // A copy, so that keeping it does not keep the whole notice.
                let invitation = Bytes::copy_from_slice(&device.invitation);
                let fate = match list.revocation(device.id).and_then(|it| it.amendment?.signer()) {
                    _ if !is_revoked(device) => Fate::NotRevoked,
                    Some(_) => Fate::RevokedByDevice,
                    None => Fate::RevokedByAuthority,
                };
                seen.devices.insert(device.id, SeenDevice { invitation, fate });
                self.numbered += 1;
                seen.number = self.numbered;
                output.touch(Key::SeenList(id));
            }
        }
        // The earlier lists may have been forks, in which the phone that is now revoked linked others.
        if !had_revocation && seen.has_revocation() {
            let missing = seen.devices.iter_mut().filter(|(id, _)| list.device(**id).is_none());
            missing.for_each(|(_, it)| it.fate = Fate::Missing);
        }
        self.latest += u64::from(
            seen.number != before && (seen.has_revocation() || self.doubted.contains(&id)),
        );
        if self.accounts.len() > KEPT
            && let Some((&oldest, _)) =
                self.accounts.iter().min_by_key(|(_, it)| (it.has_revocation(), it.number))
        {
            self.accounts.remove(&oldest);
            output.touch(Key::SeenList(oldest));
        }
        fork
    }

    pub(crate) fn save(&self, account: AccountId) -> Option<Vec<u8>> {
        self.accounts.get(&account).map(encode)
    }

    pub(crate) fn load(&mut self, account: AccountId, bytes: &[u8]) -> Result<(), LoadError> {
        let seen: Seen = decode(bytes)?;
        self.numbered = self.numbered.max(seen.number);
        self.latest += u64::from(seen.has_revocation());
        self.accounts.insert(account, seen);
        Ok(())
    }
}

impl Seen {
    fn has_revocation(&self) -> bool {
        self.devices.values().any(|it| it.fate.is_revoked())
    }

    fn knows(&self, device: DeviceId) -> bool {
        self.fate(device) != Fate::Missing
    }

    fn fate(&self, device: DeviceId) -> Fate {
        self.devices.get(&device).map_or(Fate::Missing, |it| it.fate)
    }

    fn has_revoked(&self, device: DeviceId) -> bool {
        self.fate(device).is_revoked()
    }
}

impl Fate {
    fn is_revoked(self) -> bool {
        matches!(self, Self::RevokedByDevice | Self::RevokedByAuthority)
    }
}
