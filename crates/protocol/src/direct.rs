//! Direct conversations: groups whose id fixes the two people who may be in them.
//!
//! The id is a hash of both accounts, a marker, and a *generation*. Both people are the admins, so the
//! policy shows who they are, and that one of them has left. That ends the conversation, and their
//! next one has a later generation.

use std::ops::RangeInclusive;

use hawser_mls::{PublicGroup, hash};

use crate::refusal::Denial;
use crate::roll::Roll;
use crate::wire::{AccountId, Certificate, GroupId, Policy, Reason, Who};

const MARKER: [u8; 4] = *b"pair";
/// No region's number has this bit, so no other group's id begins with it.
const DIRECT_BIT: u8 = 0x80;

impl GroupId {
    /// A direct conversation's id ends in its generation's complement, so that the latest sorts first.
    pub const LAST_GENERATION: u32 = 0xFF_FFFF;

    /// The id of these two people's direct conversation of this generation.
    pub fn direct(mut people: [AccountId; 2], generation: u32) -> Self {
        people.sort_unstable();
        let digest = hash(&[b"hawser direct", people.map(AccountId::to_bytes).as_flattened()]);
        let mut bytes = [0; 16];
        bytes[..9].copy_from_slice(&digest[..9]);
        bytes[9..13].copy_from_slice(&MARKER);
        bytes[0] |= DIRECT_BIT;
        Self::from_bytes(bytes).with_generation(generation)
    }

    /// Whether it is a direct conversation's.
    pub fn is_direct(self) -> bool {
        self.home() & DIRECT_BIT != 0 && self.to_bytes()[9..13] == MARKER
    }

    /// A direct conversation's generation.
    pub fn generation(self) -> u32 {
        !self.low as u32 & Self::LAST_GENERATION
    }

    /// The ids of all generations of a direct conversation, the latest first. Another group has just its own.
    pub fn generations(self) -> RangeInclusive<Self> {
        match self.is_direct() {
            true => self.with_generation(Self::LAST_GENERATION)..=self.with_generation(0),
            false => self..=self,
        }
    }

    /// The id of this generation of the same direct conversation.
    pub fn with_generation(self, generation: u32) -> Self {
        let first = self.low | u64::from(Self::LAST_GENERATION);
        Self { low: first - u64::from(generation.min(Self::LAST_GENERATION)), ..self }
    }
}

impl Policy {
    /// That of a direct conversation between these people.
    pub fn direct(people: &[AccountId]) -> Self {
        let (admins, anyone) = (Who::Admins.into(), Who::Anyone.into());
        Self { add: admins, remove: admins, post: anyone, admins: people.into() }
    }

    /// In a direct conversation, its two people. `None` once either has left.
    pub fn pair(&self) -> Option<[AccountId; 2]> {
        self.admins[..].try_into().ok()
    }
}

/// Checks that a direct conversation has no name, no other rules and nobody else in it.
pub(crate) fn judge(id: GroupId, group: &PublicGroup, policy: &Policy) -> Result<(), Denial> {
    let has_its_id = match policy.pair() {
        Some(pair) => pair[0] != pair[1] && GroupId::direct(pair, id.generation()) == id,
        None => policy.admins.len() == 1,
    };
    if !has_its_id || *group.extensions() != Policy::direct(&policy.admins).to_extensions() {
        return Err(Denial::fixed_in_direct());
    }
    let owners = group.members().map(|member| Certificate::of(member).account());
    let mut people = owners.chain(Roll::of(group).vacancies().map(|place| place.account));
    if people.all(|it| policy.is_admin(it)) { Ok(()) } else { Err(Denial::third_in_direct()) }
}

impl Denial {
    /// Why a direct conversation cannot be renamed, or given another policy.
    pub fn fixed_in_direct() -> Self {
        Reason::Forbidden.because("a direct conversation's name and rules are fixed")
    }

    /// Why neither person can be taken out of one.
    pub fn no_removal_in_direct() -> Self {
        Reason::Forbidden
            .because("nobody is removed from a direct conversation; leave it to end it")
    }

    /// Why somebody cannot start one.
    pub fn blocked_in_direct() -> Self {
        Reason::Blocked.because("this person has blocked you")
    }

    /// The "not now" for a message in one that the blocker's devices have yet to end. A relay's word
    /// alone must neither end it nor fail the message.
    pub fn blocked_for_now() -> Self {
        Reason::Halted.because("this person has blocked you")
    }

    /// Why nothing more can be written in one.
    pub fn ended_direct() -> Self {
        Reason::NotAMember.because("the conversation has ended")
    }

    /// Why nobody can be added to one.
    pub fn third_in_direct() -> Self {
        Reason::Forbidden.because("a direct conversation is for its two people only")
    }
}
