//! What devices and relays share in restarting a frozen group.
//!
//! A group's roll and rules are reduced to a set of *facts*. A restart keeps only those that the
//! restarting device knows, and that nobody with as late an epoch lacks. So another's word can keep
//! somebody out, and can never let anybody in.

use bytes::Bytes;
use hawser_mls::hash;
use hawser_mls::rand_core::CryptoRng;

use crate::handle;
use crate::wire::last_known::Roll;
use crate::wire::{AccountId, DeviceId, GroupId, Policy, Who};

/// Something that is true of a group in one epoch.
#[derive(Debug, Clone, Copy)]
pub enum Fact<'a> {
    /// This device is a member, and is not departing.
    Seat(DeviceId),
    /// This person has a place that no device has filled yet.
    Reserved(AccountId),
    /// This person is an admin.
    Admin(AccountId),
    /// The person with this handle. It is only ever among those who are going.
    Person(&'a str),
    /// Nobody is, so anyone may restart the group.
    NoAdmins,
    /// Anyone may add people.
    AnyoneAdds,
    /// Anyone may remove some of the others.
    AnyoneRemoves,
    /// Anyone may post.
    AnyonePosts,
}

impl Fact<'_> {
    /// Its number on the wire. An id's high half is part of a hash already.
    pub fn code(self) -> u64 {
        match self {
            Self::Seat(device) => device.high,
            Self::Reserved(account) => account.high,
            Self::Admin(account) => !account.high,
            Self::Person(name) => number(&[handle::selected_skeleton(name).as_bytes()]),
            Self::AnyoneAdds => 1,
            Self::AnyoneRemoves => 2,
            Self::AnyonePosts => 3,
            Self::NoAdmins => 4,
        }
    }
}

impl Roll {
    /// That of a group with these members, each with its owner, and these reserved places.
    pub fn new(
        policy: &Policy,
        members: impl Iterator<Item = (DeviceId, AccountId)>,
        reserved: impl Iterator<Item = AccountId>,
    ) -> Self {
        let rules = [
            (policy.add(), Fact::AnyoneAdds),
            (policy.remove(), Fact::AnyoneRemoves),
            (policy.post(), Fact::AnyonePosts),
        ];
        let rules = rules.into_iter().filter(|(who, _)| *who != Who::Admins).map(|it| it.1);
        let rights = policy.admins.iter().copied().map(Fact::Admin);
        let rights = rights.chain(policy.admins.is_empty().then_some(Fact::NoAdmins));
        let mut facts = Vec::from_iter(rules.chain(rights).chain(reserved.map(Fact::Reserved)));
        let (mut admins, mut removers) = (Vec::new(), Vec::new());
        for (device, owner) in members {
            facts.push(Fact::Seat(device));
            if policy.may_restart(owner) {
                admins.extend(device.to_bytes());
            } else if policy.remove() != Who::Admins {
                removers.extend(device.to_bytes());
            }
        }
        let facts = facts.into_iter().map(Fact::code).collect();
        Self { facts, admins: admins.into(), removers: removers.into() }
    }

    /// The devices that may remove others, each with whether it may restart the group.
    pub fn witnesses(&self) -> impl Iterator<Item = (DeviceId, bool)> {
        fn ids(bytes: &Bytes) -> impl Iterator<Item = DeviceId> {
            bytes.as_chunks().0.iter().copied().map(DeviceId::from_bytes)
        }
        ids(&self.admins).map(|it| (it, true)).chain(ids(&self.removers).map(|it| (it, false)))
    }
}

impl Policy {
    /// Admins restart a group, or anyone if it has none.
    pub fn may_restart(&self, person: AccountId) -> bool {
        self.admins.is_empty() || self.is_admin(person)
    }
}

impl GroupId {
    /// An id for the group with which this person continues this one from this epoch. It is the home
    /// region, a salt, the epoch, and a hash that binds those to the old id and the person.
    pub fn successor(self, founder: AccountId, epoch: u64, rng: &mut impl CryptoRng) -> Self {
        let salt = u64::from(rng.next_u32() >> 8);
        let high = u64::from(self.home()) << 56 | salt << 32 | u64::from(epoch as u32);
        Self { high, low: self.binding(founder, high) }
    }

    /// The epoch from which this person has continued `old`, if this is such an id.
    pub fn continues(self, old: Self, founder: AccountId) -> Option<u64> {
        (self.low == old.binding(founder, self.high)).then_some(self.continued_epoch())
    }

    /// The same epoch, for an id that is taken on trust to be a successor's.
    pub fn continued_epoch(self) -> u64 {
        u64::from(self.high as u32)
    }

    fn binding(self, founder: AccountId, high: u64) -> u64 {
        number(&[b"hawser successor", &self.to_bytes(), &founder.to_bytes(), &high.to_be_bytes()])
    }
}

fn number(parts: &[&[u8]]) -> u64 {
    u64::from_be_bytes(*hash(parts).first_chunk().expect("a digest is 32 bytes"))
}
