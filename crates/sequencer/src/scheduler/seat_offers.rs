//! The members that are seating whoever is due, and whose messages wait until they have.
//!
//! The gate takes no message that a device which is due a seat could not read. Its sender offers to
//! seat them. The offer covers only the devices that are due, and the messages that are written, when
//! it is made. So however many more become due, those messages wait for none of them.
//!
//! Only its own failures release a sender early. Another member's wasted turns cannot make a message
//! pass somebody by, and nor can failures from an earlier connection, whose cause may have gone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use hawser_protocol::rules::Change;
use hawser_protocol::wire::OfferSeats;
use hawser_protocol::{DeviceId, PostHeader};

use super::seatings::{Ground, Seatings, Selection, TURN_SEATINGS, Ticket};
use crate::origin::Origin;
use crate::state::{Group, State};

/// A member that has failed so often to seat a device no longer waits for it.
const FAILURES: u8 = 2;
/// A message is likely to come during a seating if one has come just now, or if one has lately and so has
/// another newcomer.
const JUST_NOW: Duration = Duration::from_secs(1);
const LATELY: Duration = Duration::from_secs(10);

pub(crate) struct SeatOffers {
    /// The latest epoch that gave a device a place which its owner had already.
    seated_epoch: u64,
    /// The latest such epoch that messages must have reached, and each later one with its devices, all
    /// of which were in their grace at the last message.
    required_epoch: u64,
    in_grace: Vec<(u64, Vec<DeviceId>)>,
    last_message: Option<Instant>,
    last_newcomer: Option<Instant>,
    /// Each member's latest.
    offers: BTreeMap<DeviceId, Offer>,
    /// How many turns they have had.
    turns: u64,
    /// Whether the latest turn went ahead of the queue, which then has the next.
    pub(super) has_gone_first: bool,
}

pub(super) struct Offer {
    origin: Origin,
    is_slow: bool,
    may_add: bool,
    /// The devices that it covers. An earlier offer of this member's has dealt with those before them.
    tickets: Range<Ticket>,
    /// The last message that it covers, or 0.
    last_sequence: u64,
    /// Once it is over, the epoch from which those messages are taken.
    released: Option<u64>,
    /// Whether it has been heard from since its last turn, and the number of that turn.
    is_ready: bool,
    last_turn: u64,
    /// The devices of that turn, until it is known what came of it.
    handed: Option<Vec<Ticket>>,
    /// The most for the next turn.
    batch: usize,
    failures: BTreeMap<Ticket, u8>,
    /// How many turns with no device in them have come to nothing.
    empty_turns: u8,
}

/// How a member's turn ended.
pub(crate) enum TurnEnd {
    /// Its commit added devices and removed nobody, so it has left out only those that it refuses.
    Seated,
    /// Its commit was for something else, which may not have waited for the devices to be checked.
    Diverted,
    GivenBack,
    /// Through its own fault, or that of a device which it added.
    Refused,
}

impl TurnEnd {
    pub(super) fn of(change: &Change) -> Self {
        let is_urgent = !(change.removed.is_empty() && change.roll.struck.is_empty());
        if is_urgent || change.added.is_empty() { Self::Diverted } else { Self::Seated }
    }
}

impl Selection for Offer {
    fn awaits(&self, ticket: Ticket, ground: Ground) -> bool {
        self.tickets.contains(&ticket)
            && self.empty_turns < FAILURES
            && (self.may_add || ground == Ground::Due)
            && !self.has_given_up(ticket)
    }

    fn has_given_up(&self, ticket: Ticket) -> bool {
        self.failures.get(&ticket).is_some_and(|count| *count >= FAILURES)
    }

    fn batch(&self) -> usize {
        self.batch
    }
}

impl Offer {
    /// Whether a message may pass by the devices that this has given up on.
    fn excuses(&self, sender: Origin, may_add: bool) -> bool {
        self.origin == sender && self.last_sequence > 0 && self.may_add == may_add
    }

    /// The first device that its maker has not finished with.
    fn first_ticket(&self) -> Ticket {
        self.released.map_or(self.tickets.start, |_| self.tickets.end)
    }
}

impl SeatOffers {
    /// A new leader finds the last seating in the group itself.
    pub(super) fn new(group: &Group) -> Self {
        let seated = group.places.iter().flat_map(|place| {
            let seats = place.devices.iter().filter_map(|device| group.find_seat(*device));
            seats.map(|seat| seat.epoch).filter(|epoch| *epoch > place.since)
        });
        let seated_epoch = seated.max().unwrap_or(0);
        Self {
            seated_epoch,
            required_epoch: seated_epoch,
            in_grace: Vec::new(),
            last_message: None,
            last_newcomer: None,
            offers: BTreeMap::new(),
            turns: 0,
            has_gone_first: false,
        }
    }

    /// A commit that begins this epoch has been proposed, and fills a place.
    pub(super) fn note_seated(&mut self, epoch: u64, in_grace: Option<Vec<DeviceId>>) {
        self.seated_epoch = epoch;
        match in_grace {
            Some(devices) => self.in_grace.push((epoch, devices)),
            None => (self.required_epoch, self.in_grace) = (epoch, Vec::new()),
        }
    }

    /// A message has come to the gate, while these devices are in their grace.
    pub(crate) fn note_message(&mut self, in_grace: &BTreeSet<DeviceId>, now: Instant) {
        self.last_message = Some(now);
        let is_over =
            |(_, devices): &(u64, Vec<_>)| !devices.iter().all(|it| in_grace.contains(it));
        if let Some(last) = self.in_grace.iter().rposition(is_over) {
            self.required_epoch = self.in_grace[last].0;
            self.in_grace.drain(..=last);
        }
    }

    /// A new device is owed a seat here. Returns whether it is likely to hold up messages.
    pub(crate) fn note_newcomer(&mut self, now: Instant) -> bool {
        let is_crowd = self.last_newcomer.replace(now).is_some_and(|it| now < it + LATELY);
        self.last_message.is_some_and(|it| now < it + if is_crowd { LATELY } else { JUST_NOW })
    }

    pub(crate) fn seated_epoch(&self) -> u64 {
        self.seated_epoch
    }

    /// Whether a message may enter the log. A sender that cannot seat a `due` device must offer all the
    /// same, as only the answer tells it that the device is passed by.
    pub(super) fn admits(
        &self,
        (sender, may_add): (Origin, bool),
        header: PostHeader,
        mut due: impl Iterator<Item = Ticket>,
    ) -> bool {
        let offer = self.offers.get(&sender.device);
        let covering =
            offer.filter(|it| it.origin == sender && header.sequence <= it.last_sequence);
        if let Some(epoch) = covering.and_then(|it| it.released) {
            return epoch <= header.epoch;
        }
        let first = offer.filter(|it| it.excuses(sender, may_add)).map_or(0, Offer::first_ticket);
        self.required_epoch <= header.epoch && !due.any(|ticket| first <= ticket)
    }

    /// Takes an offer to seat the devices before this ticket, or none if its maker is not able to.
    pub(super) fn take(
        &mut self,
        origin: Origin,
        request: &OfferSeats,
        (end, may_add): (Option<Ticket>, bool),
    ) {
        let last_sequence = request.last_sequence;
        let is_repeat = |it: &&mut Offer| {
            let is_same = match it.released {
                Some(_) => (1..=it.last_sequence).contains(&last_sequence),
                None => it.last_sequence > 0 || last_sequence == 0,
            };
            it.origin == origin && is_same && end.is_some()
        };
        if let Some(offer) = self.offers.get_mut(&origin.device).filter(is_repeat) {
            return offer.is_ready = true;
        }
        let earlier = self.offers.remove(&origin.device);
        let open = earlier.as_ref().filter(|it| it.released.is_none());
        let (last_turn, batch) = open.map_or((0, TURN_SEATINGS), |it| (it.last_turn, it.batch));
        // With no message at stake, a member that has given up is not asked again.
        let earlier = earlier.filter(|it| last_sequence == 0 || it.excuses(origin, may_add));
        let (first, failures) =
            earlier.map(|it| (it.first_ticket(), it.failures)).unwrap_or_default();
        let offer = Offer {
            origin,
            is_slow: request.slow,
            may_add,
            tickets: first..end.unwrap_or(first),
            last_sequence,
            released: None,
            is_ready: true,
            last_turn,
            handed: None,
            batch,
            failures,
            empty_turns: 0,
        };
        self.offers.insert(origin.device, offer);
    }

    /// Ends a member's offer if nobody is left for it. Returns the epoch for its Seated, if it is over.
    pub(super) fn answer(&mut self, member: DeviceId, seatings: &Seatings) -> Option<u64> {
        let offer = self.offers.get_mut(&member)?;
        if !seatings.due().any(|(ticket, ground)| offer.awaits(ticket, ground)) {
            offer.released.get_or_insert(self.seated_epoch);
        }
        offer.released
    }

    /// Ends the offers that have no work left, and returns their makers.
    pub(super) fn release(&mut self, mut has_work: impl FnMut(&Offer) -> bool) -> Vec<Origin> {
        let open = self.offers.values_mut().filter(|it| it.released.is_none());
        let release = |offer: &mut Offer| {
            (offer.released, offer.failures) = (Some(self.seated_epoch), BTreeMap::new());
            offer.origin
        };
        open.filter(|it| !has_work(it)).map(release).collect()
    }

    /// Who is to have the next turn. Senders go first, then those on quick links, and they take turns.
    pub(super) fn next(&self, is_able: impl Fn(DeviceId) -> bool) -> Option<Origin> {
        let ready = self.offers.values().filter(|it| it.released.is_none() && it.is_ready);
        let able = ready.filter(|it| is_able(it.origin.device));
        able.min_by_key(|it| (it.last_sequence == 0, it.is_slow, it.last_turn)).map(|it| it.origin)
    }

    /// The first ticket after those that a member's offer covers, if it has messages.
    pub(super) fn end(&self, member: DeviceId) -> Option<Ticket> {
        self.offers.get(&member).filter(|it| it.last_sequence > 0).map(|it| it.tickets.end)
    }

    /// Whether the messages of any other member wait for a seating.
    pub(super) fn has_sender_besides(&self, member: DeviceId) -> bool {
        let mut others = self.offers.iter().filter(|(device, _)| **device != member);
        others.any(|(_, it)| it.released.is_none() && it.last_sequence > 0)
    }

    /// A member's offer, unless that is over.
    pub(super) fn open(&self, member: DeviceId) -> Option<&Offer> {
        self.offers.get(&member).filter(|it| it.released.is_none())
    }

    /// A member has been given a turn with these devices. If that lapses, it must offer again.
    pub(super) fn note_turn(&mut self, member: DeviceId, handed: Vec<Ticket>) {
        if let Some(offer) = self.offers.get_mut(&member) {
            self.turns += 1;
            (offer.is_ready, offer.last_turn, offer.handed) = (false, self.turns, Some(handed));
        }
    }

    /// A member is being given another turn, whose end says nothing of the last one's devices.
    pub(super) fn forget_turn(&mut self, member: DeviceId) {
        self.offers.entry(member).and_modify(|it| it.handed = None);
    }

    /// Counts a turn against the devices that it carried. That means nothing for those that it seated.
    pub(crate) fn end_turn(&mut self, member: DeviceId, end: TurnEnd) {
        let Some(offer) = self.offers.get_mut(&member) else { return };
        offer.is_ready = true;
        let Some(handed) = offer.handed.take() else { return };
        match end {
            TurnEnd::Diverted => return,
            TurnEnd::Seated => offer.batch = TURN_SEATINGS.min(2 * offer.batch),
            // One bad device spoils a whole commit, and must not take the others with it.
            TurnEnd::Refused if handed.len() > 1 => return offer.batch = handed.len() / 2,
            // It can make no commit, or none of the devices can be handed to it.
            TurnEnd::GivenBack | TurnEnd::Refused if handed.is_empty() => {
                offer.empty_turns = offer.empty_turns.saturating_add(1);
            }
            TurnEnd::GivenBack | TurnEnd::Refused => {}
        }
        for ticket in handed {
            let count = offer.failures.entry(ticket).or_default();
            *count = count.saturating_add(1);
        }
    }

    /// Drops a member's offer, as it has lost its keys. It will make another when it has new ones.
    pub(crate) fn withdraw(&mut self, member: DeviceId) {
        self.offers.remove(&member);
    }

    /// An epoch has begun. Forgets the offers that can no longer matter.
    pub(super) fn end_epoch(&mut self, tip: &Group, is_any_due: bool, state: &State) {
        let may_post = |device| state.person(device).is_some_and(|it| tip.policy.may_post(it));
        self.offers.retain(|device, offer| {
            offer.handed = None;
            // Its messages fail, and their numbers pass to some that are yet to be written.
            if offer.last_sequence > 0 && !may_post(*device) {
                offer.last_sequence = 0;
            }
            tip.find_seat(*device).is_some_and(|seat| {
                is_any_due || offer.released.is_none() || seat.sequence <= offer.last_sequence
            })
        });
    }
}
