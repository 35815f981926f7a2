//! What a group does differently if it is a direct conversation.
//!
//! Both people may start one at once, under the same id. The device whose Create loses repeats it
//! until it is offered a seat, and then gives up its own keys. It has encrypted nothing with those, so
//! its outbox goes on as it is.

use hawser_protocol::AccountId;
use hawser_protocol::wire::{Ask, CreationBody, Need, Reason, Removal, Seat, Warrants};

use super::{Group, Membership};
use crate::consent::Consent;
use crate::context::Scope;
use crate::event::Failure;
use crate::intent::Intent;
use crate::peer::Person;
use crate::roster::{Roster, Verdict};
use crate::store::Part;

/// How a direct conversation stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DirectState {
    /// Messages go as in any group.
    Open,
    /// The other person has no device in it. Messages wait on this one, as she could never read them.
    AwaitingPeer,
    /// Another device made it, and has yet to add this one. Messages wait for that.
    AwaitingSeat,
    /// One of the two has left. [Opening it again](crate::Device::open_direct) makes a new group.
    Ended,
}

impl DirectState {
    /// The word for it in what programs read.
    pub fn name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::AwaitingPeer => "awaiting_peer",
            Self::AwaitingSeat => "awaiting_seat",
            Self::Ended => "ended",
        }
    }
}

/// A direct conversation's own state.
#[derive(Debug, Default)]
pub(crate) struct Direct {
    /// The other person, as a device list or a checked tree has shown her. Only this is saved.
    pub(super) peer: Option<Person>,
    /// Whether the relay has said that another device's Create came first.
    pub(super) is_taken: bool,
    /// Whether the device has offered to seat her, on this connection.
    pub(super) has_volunteered: bool,
}

impl Direct {
    /// How many devices the other person has here. `None` if she has no place.
    fn peer_devices(&self, roster: &Roster) -> Option<usize> {
        Some(roster.roll().place(self.peer.as_ref()?.account)?.devices.len())
    }
}

impl Group {
    /// Notes who the other person is, as soon as the roll shows that.
    pub(crate) fn learn_peer(&mut self, cx: &mut Scope) {
        if !cx.group.is_direct() || self.direct.get_or_insert_default().peer.is_some() {
            return;
        }
        let is_other = |it: &&AccountId| **it != cx.device.identity.account();
        let place = |it: &Roster| it.roll().place(*it.policy().admins.iter().find(is_other)?);
        if let Some(place) = self.roster().and_then(place) {
            self.set_peer(place.into(), cx);
        }
    }

    pub(crate) fn set_peer(&mut self, peer: Person, cx: &mut Scope) {
        self.direct.get_or_insert_default().peer = Some(peer);
        cx.touch(Part::Header);
        cx.touch(Part::DirectPeer);
    }

    pub(super) fn direct_state(&self) -> Option<DirectState> {
        let (direct, roster) = (self.direct.as_ref()?, self.roster());
        let is_departing = matches!(&self.membership, Membership::Member(it) if self.departing.contains(&it.keys.own_member().id().into()));
        Some(match roster {
            _ if self.is_over() || self.intents.has_leave() || is_departing => DirectState::Ended,
            Some(it) if it.policy().pair().is_none() => DirectState::Ended,
            Some(it) if direct.peer_devices(it) == Some(0) => DirectState::AwaitingPeer,
            _ if direct.is_taken && self.is_starting_direct() => DirectState::AwaitingSeat,
            _ => DirectState::Open,
        })
    }

    /// Whether it is a direct conversation that waits for another device, perhaps for days.
    pub(super) fn awaits_other_device(&self) -> bool {
        matches!(self.direct_state(), Some(DirectState::AwaitingPeer | DirectState::AwaitingSeat))
    }

    /// Whether it is one in which the other person could not read a message.
    pub(super) fn lacks_peer(&self) -> bool {
        let both = self.direct.as_ref().zip(self.roster());
        both.is_some_and(|(direct, roster)| direct.peer_devices(roster).unwrap_or(0) == 0)
    }

    pub(super) fn is_starting_direct(&self) -> bool {
        self.direct.is_some()
            && matches!(&self.membership, Membership::Member(it) if it.metadata.creating)
    }

    /// Gives up making a direct conversation if this offer shows that another device has.
    pub(crate) fn yield_creation(&mut self, seat: &Seat, cx: &mut Scope) {
        if self.is_starting_direct() && seat.record > 0 {
            self.yield_to_seat(seat.record, seat.epoch, cx);
        }
    }

    /// Whether the conversation that it is making was made before, as by another copy of this device.
    pub(super) fn is_of_other_keys(&self, creation: &CreationBody) -> bool {
        self.is_starting_direct()
            && matches!(&self.membership, Membership::Member(it) if it.keys.own_member().encryption_key()[..] != creation.leaf_key[..])
    }

    pub(super) fn yield_to_seat(&mut self, record: u64, epoch: u64, cx: &mut Scope) {
        self.feed.unfollow(cx);
        self.stand(Membership::Invited, cx);
        self.restart_at(0);
        self.seats.insert(record, epoch);
        self.escrow.since = None;
        self.retry();
    }

    /// A leave names all its asker's devices, but spares one that was added meanwhile. That one follows.
    pub(super) fn leave_with_sibling(&mut self, verdict: &Verdict, cx: &mut Scope) {
        let Some(roster) = self.roster().filter(|_| self.direct.is_some()) else { return };
        let is_own =
            |it| roster.peer(it).is_some_and(|it| it.account == cx.device.identity.account());
        let is_leave = |it: &Removal| {
            it.targets.contains(&it.asker)
                && verdict.change.removed.contains(&it.asker)
                && is_own(it.asker)
                && it.signer_in(roster.public()).is_some()
        };
        if verdict.next.contains(cx.device.id)
            && Warrants::carried_by(&verdict.commit).removals.iter().any(is_leave)
        {
            drop(self.request_change(Intent::Leave, cx));
        }
    }

    /// A device that waits for a seat has none to leave, so its leave ends at once.
    pub(super) fn end_if_unwanted(&mut self, cx: &mut Scope) {
        let is_taken = self.direct.as_ref().is_some_and(|it| it.is_taken);
        if is_taken && self.is_starting_direct() && self.intents.has_leave() {
            self.decline(cx);
        }
    }

    /// Leaves a conversation that the other person has left, or could not be added to. Returns whether
    /// it has. A request stays, so that it still counts against its sender's quota.
    pub(super) fn end_if_alone(&mut self, cx: &mut Scope) -> bool {
        let (Some(direct), Membership::Member(member)) = (&self.direct, &self.membership) else {
            return false;
        };
        let has_failed = member.metadata.since == 0
            && direct.peer_devices(&member.roster).is_none()
            && self.intents.pending.is_empty();
        let is_alone = has_failed || member.roster.policy().pair().is_none();
        let ends = is_alone && !matches!(self.consent, Consent::Pending(_));
        if ends {
            let ended = Failure::Refused(Reason::NotAMember.because("the conversation has ended"));
            self.outbox.fail_all(&ended, &ended, cx);
            self.decline(cx);
        }
        ends
    }

    /// A Post would tell the leader who can seat the other person's new device, but none is made.
    pub(super) fn volunteer_to_seat_peer(&mut self, cx: &mut Scope) {
        if self.awaits_other_device()
            && self.outbox.first().is_some()
            && let Some(direct) = &mut self.direct
            && !std::mem::replace(&mut direct.has_volunteered, true)
        {
            let (need, slow) = (Need::Departure.into(), cx.device.has_slow_link);
            cx.device.output.request(Ask { group: cx.group, need, slow, ..Ask::default() }.into());
            self.turns.rewind();
        }
    }
}
