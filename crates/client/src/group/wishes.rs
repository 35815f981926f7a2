//! A group's wishes, from being made to their end.
//!
//! A wish *begins* once the device is up to date and no earlier wish stands in its way. It is
//! then judged against the roster, and from there on only the log moves it: each commit strikes
//! out what it did, whoever made it.

use std::collections::BTreeSet;

use hawser_protocol::wire::{Policy, Reason};
use hawser_protocol::{AccountId, Denial, DeviceId};
use serde::{Deserialize, Serialize};

use crate::context::Scope;
use crate::event::{Change, GroupEvent, MessageId, Peer};
use crate::roster::Roster;
use crate::store::Part;
use crate::wish::{Hold, Outcome, Wish, WishId};

/// The most wishes that wait in one group.
const WISHES: usize = 4096;
/// A wish is refused once this many commits that carried it were. An addition must first take back
/// what it has signed, and goes on trying to for as long as that takes.
const STRIKES: u8 = 3;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Aim {
    Add(Targets),
    Remove(Targets),
    Leave,
    Rotate,
    Policy(Policy),
}

/// Those who are still to be added or removed.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Targets {
    pub(super) devices: BTreeSet<DeviceId>,
    /// People whose devices are not known yet.
    pub(super) people: BTreeSet<String>,
    /// The accounts of people who are being removed. A device of theirs that is added before the
    /// last has gone becomes a target too.
    pub(super) accounts: BTreeSet<AccountId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Pending {
    pub(super) id: WishId,
    pub(super) aim: Aim,
    /// The newest letter when it was made.
    after: MessageId,
    /// Set when it begins. A rotation counts only if it leads to a later epoch than this.
    begun: Option<u64>,
    /// Once some of it is done, an epoch by which all that has been struck out was.
    done: Option<u64>,
    /// Why some of it cannot be done.
    #[serde(with = "crate::store::denial")]
    snag: Option<Denial>,
    #[serde(skip)]
    strikes: u8,
}

#[derive(Debug, Default)]
pub(super) struct Wishes {
    pub(super) last_id: WishId,
    pub(super) pending: Vec<Pending>,
}

impl Wishes {
    pub(super) fn is_full(&self) -> bool {
        self.pending.len() >= WISHES
    }

    pub(super) fn push(&mut self, wish: Wish, after: MessageId, cx: &mut Scope) -> WishId {
        let devices =
            |list: Vec<_>| Targets { devices: list.into_iter().collect(), ..Targets::default() };
        let people =
            |list: Vec<_>| Targets { people: list.into_iter().collect(), ..Targets::default() };
        let aim = match wish {
            Wish::Add(list) => Aim::Add(devices(list)),
            Wish::AddPeople(list) => Aim::Add(people(list)),
            Wish::Remove(list) => Aim::Remove(devices(list)),
            Wish::RemovePeople(list) => Aim::Remove(people(list)),
            Wish::Leave => Aim::Leave,
            Wish::Rotate => Aim::Rotate,
            Wish::SetPolicy(policy) => Aim::Policy(policy),
        };
        self.last_id += 1;
        let (id, (begun, done, snag, strikes)) = (self.last_id, Default::default());
        self.pending.push(Pending { id, aim, after, begun, done, snag, strikes });
        cx.touch(Part::Header);
        cx.touch(Part::Wish(id));
        id
    }

    pub(super) fn begun(&self) -> impl Iterator<Item = &Pending> {
        self.pending.iter().filter(|wish| wish.begun.is_some())
    }

    /// The targets of the additions that have begun.
    pub(super) fn additions(&self) -> impl Iterator<Item = &Targets> {
        self.begun().filter_map(|wish| if let Aim::Add(to) = &wish.aim { Some(to) } else { None })
    }

    /// The earliest addition or removal that has not ended. Later messages wait for it.
    pub(super) fn first_hold(&self) -> Option<(WishId, Hold)> {
        self.pending.iter().find_map(|wish| Some((wish.id, wish.hold()?)))
    }

    /// Begins the wishes that can begin, and ends those that cannot go on. `keyed_epoch` is the
    /// last epoch for which this device has already made a key.
    pub(super) fn review(
        &mut self,
        roster: &Roster,
        first_letter: Option<MessageId>,
        keyed_epoch: u64,
        cx: &mut Scope,
    ) {
        let mut index = 0;
        while index < self.pending.len() {
            let (earlier, rest) = self.pending.split_at_mut(index);
            let wish = &mut rest[0];
            if wish.begun.is_none() && !wish.must_wait(earlier, first_letter) {
                wish.begin(roster, keyed_epoch, cx);
            }
            match wish.begun.and_then(|_| wish.outcome(roster, cx)) {
                Some(outcome) => self.pending.remove(index).end(outcome, cx),
                None => index += 1,
            }
        }
    }

    /// Begins the rotations of a device that is about to rejoin, as that replaces its key too.
    /// Otherwise each would need a second commit, which repeated poison could put off again and again.
    pub(super) fn begin_rotations(&mut self, roster: &Roster, keyed_epoch: u64, cx: &mut Scope) {
        for index in 0..self.pending.len() {
            let (earlier, rest) = self.pending.split_at_mut(index);
            let wish = &mut rest[0];
            let is_new = matches!(wish.aim, Aim::Rotate) && wish.begun.is_none();
            if is_new && !wish.must_wait(earlier, None) {
                wish.begin(roster, keyed_epoch, cx);
            }
        }
    }

    /// Strikes out what the commit that began `epoch` did.
    pub(super) fn note(&mut self, change: &Change, epoch: u64, cx: &mut Scope) {
        let me = cx.device.id;
        let mut is_over = |wish: &mut Pending| {
            let Some(begun) = wish.begun else { return false };
            let (acted, over) = match &mut wish.aim {
                Aim::Add(targets) => targets.strike_out(&change.added),
                Aim::Remove(targets) => {
                    let theirs = |peer: &&Peer| targets.accounts.contains(&peer.account);
                    for peer in change.newcomers.iter().filter(theirs) {
                        targets.devices.insert(peer.device);
                        cx.touch(Part::Wish(wish.id));
                    }
                    targets.strike_out(&change.removed)
                }
                Aim::Leave => [change.removed.contains(&me); 2].into(),
                Aim::Rotate => [epoch > begun && change.updated.contains(&me); 2].into(),
                Aim::Policy(policy) => [change.policy.as_ref() == Some(policy); 2].into(),
            };
            if acted {
                wish.done = Some(epoch);
                cx.touch(Part::Wish(wish.id));
            }
            acted && over
        };
        let over: Vec<Pending> = self.pending.extract_if(.., &mut is_over).collect();
        for wish in over {
            let outcome = wish.conclusion();
            wish.end(outcome, cx);
        }
    }

    /// Commits have been missed, so each wish must be judged against the roster again.
    pub(super) fn suspend(&mut self, cx: &mut Scope) {
        for wish in &mut self.pending {
            wish.begun = None;
            cx.touch(Part::Wish(wish.id));
        }
    }

    /// The device lost its seat in `epoch`.
    pub(super) fn end_all(&mut self, epoch: u64, cx: &mut Scope) {
        for wish in std::mem::take(&mut self.pending) {
            let left = matches!(wish.aim, Aim::Leave);
            wish.end(if left { Outcome::Done { epoch } } else { Outcome::Moot }, cx);
        }
    }

    /// The directory has said which devices a person has.
    pub(super) fn resolve(
        &mut self,
        person: &str,
        found: &Result<Vec<Peer>, Denial>,
        roster: &Roster,
        cx: &mut Scope,
    ) {
        for wish in self.pending.iter_mut().filter(|wish| wish.begun.is_some()) {
            let Aim::Add(targets) = &mut wish.aim else { continue };
            if targets.people.remove(person) {
                let devices = found.iter().flatten().map(|peer| peer.device);
                targets.devices.extend(devices.filter(|device| !roster.contains(*device)));
                // Others may have added these while the answer was on its way.
                wish.done = wish.done.and(Some(roster.epoch()));
                wish.snag = wish.snag.take().or(found.as_ref().err().cloned());
                cx.touch(Part::Wish(wish.id));
            }
        }
    }

    /// Gives up adding one device.
    pub(super) fn give_up(&mut self, device: DeviceId, denial: &Denial, cx: &mut Scope) {
        for wish in self.pending.iter_mut().filter(|wish| wish.begun.is_some()) {
            if let Aim::Add(targets) = &mut wish.aim
                && targets.devices.remove(&device)
            {
                wish.snag
                    .get_or_insert_with(|| denial.reason.because(format!("{device}: {denial}")));
                cx.touch(Part::Wish(wish.id));
            }
        }
    }

    /// Something that carried these wishes was refused for good. Returns the devices to give up.
    pub(super) fn strike(
        &mut self,
        carried: &[WishId],
        denial: &Denial,
        cx: &mut Scope,
    ) -> Vec<DeviceId> {
        let mut hopeless = Vec::new();
        let is_out = |wish: &mut Pending| {
            wish.strikes = wish.strikes.saturating_add(carried.contains(&wish.id).into());
            match &wish.aim {
                Aim::Add(targets) if wish.strikes >= STRIKES => {
                    hopeless.extend(&targets.devices);
                    false
                }
                _ => wish.strikes >= STRIKES,
            }
        };
        for wish in self.pending.extract_if(.., is_out) {
            wish.end(Outcome::Refused(denial.clone()), cx);
        }
        hopeless
    }
}

impl Pending {
    /// Whether it may be why a commit was refused. One that is past its strikes adds nobody.
    pub(super) fn is_suspect(&self) -> bool {
        (1..STRIKES).contains(&self.strikes)
    }

    fn hold(&self) -> Option<Hold> {
        match self.aim {
            Aim::Add(_) => Some(Hold::Addition),
            Aim::Remove(_) => Some(Hold::Removal),
            Aim::Leave | Aim::Rotate | Aim::Policy(_) => None,
        }
    }

    fn must_wait(&self, earlier: &[Pending], first_letter: Option<MessageId>) -> bool {
        let in_the_way = |other: &Pending| match (&other.aim, &self.aim) {
            (Aim::Leave | Aim::Policy(_), _) | (_, Aim::Leave | Aim::Policy(_)) => true,
            // A message between the two waits for the other. If both went into one commit, this
            // wish's devices would read what was written before they were asked for.
            (Aim::Add(_) | Aim::Remove(_), Aim::Add(_)) if other.after < self.after => true,
            (Aim::Add(one), Aim::Remove(two)) | (Aim::Remove(one), Aim::Add(two)) => {
                one.may_meet(two)
            }
            _ => false,
        };
        let unsent = first_letter.is_some_and(|letter| letter <= self.after);
        (unsent && matches!(self.aim, Aim::Leave)) || earlier.iter().any(in_the_way)
    }

    fn begin(&mut self, roster: &Roster, keyed_epoch: u64, cx: &mut Scope) {
        self.begun = Some(keyed_epoch);
        cx.touch(Part::Wish(self.id));
        // What it did before a gap may not be all, and the rest may have been done inside it.
        self.done = self.done.and(Some(roster.epoch()));
        match &mut self.aim {
            Aim::Add(targets) => targets.devices.retain(|device| !roster.contains(*device)),
            Aim::Remove(targets) => {
                let people = std::mem::take(&mut targets.people);
                if !(people.is_empty() && targets.accounts.is_empty()) {
                    for peer in roster.peers() {
                        if people.contains(&peer.person) || targets.accounts.contains(&peer.account)
                        {
                            targets.accounts.insert(peer.account);
                            targets.devices.insert(peer.device);
                        }
                    }
                }
                targets
                    .devices
                    .retain(|device| *device != cx.device.id && roster.contains(*device));
            }
            Aim::Leave | Aim::Rotate | Aim::Policy(_) => {}
        }
    }

    /// How a wish that has begun ends without a further commit, if it does.
    fn outcome(&self, roster: &Roster, cx: &Scope) -> Option<Outcome> {
        let (me, policy) = (cx.device.identity.account(), roster.policy());
        let refused = |reason: Reason, why| Some(Outcome::Refused(reason.because(why)));
        let is_protected = |device: &DeviceId| {
            roster.peer(*device).is_some_and(|peer| !policy.may_remove(me, peer.account))
        };
        match &self.aim {
            Aim::Add(targets) | Aim::Remove(targets) if targets.is_empty() => {
                Some(self.conclusion())
            }
            Aim::Add(targets)
                if !policy.may_add_others(me)
                    && targets.people.iter().any(|them| them != cx.device.identity.handle()) =>
            {
                refused(Reason::Forbidden, "only admins may add other people")
            }
            Aim::Remove(targets)
                if !policy.may_remove_others(me) && targets.devices.iter().any(is_protected) =>
            {
                refused(Reason::Forbidden, "only admins may remove other people")
            }
            Aim::Policy(wished) if wished == policy => Some(Outcome::Moot),
            Aim::Policy(_) if !policy.is_admin(me) => {
                refused(Reason::Forbidden, "only admins may change the policy")
            }
            _ => None,
        }
    }

    fn conclusion(&self) -> Outcome {
        match (&self.snag, self.done) {
            (Some(denial), _) => Outcome::Refused(denial.clone()),
            (None, Some(epoch)) => Outcome::Done { epoch },
            (None, None) => Outcome::Moot,
        }
    }

    fn end(self, outcome: Outcome, cx: &mut Scope) {
        cx.touch(Part::Wish(self.id));
        cx.event(GroupEvent::Ended { wish: self.id, outcome });
    }
}

impl Targets {
    fn is_empty(&self) -> bool {
        self.devices.is_empty() && self.people.is_empty()
    }

    fn may_meet(&self, other: &Self) -> bool {
        [self, other].iter().any(|it| !(it.people.is_empty() && it.accounts.is_empty()))
            || !self.devices.is_disjoint(&other.devices)
    }

    /// Returns whether any was struck out, and whether none is left.
    fn strike_out(&mut self, devices: &[DeviceId]) -> (bool, bool) {
        let struck = devices.iter().filter(|device| self.devices.remove(device)).count();
        (struck > 0, self.is_empty())
    }
}
