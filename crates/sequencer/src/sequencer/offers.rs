//! Which of a device's memberships it is told of, when there are too many to tell.
//!
//! Anyone can add a device to thousands of groups. So each account that has added it gets a bounded
//! share of one answer, in round-robin order, and strangers share a bound of their own. An addition
//! by someone whom the device knows is then never behind those of any number of strangers.
//! Each share has the oldest, as those are the first that a device must open to lose nothing.
//!
//! Choosing must look at every membership, so it is done in slices, between the node's other work.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds};

use hawser_protocol::limits::{
    OFFERS, OFFERS_FROM_STRANGERS, OFFERS_PER_CONTACT, OFFERS_PER_STRANGER,
};
use hawser_protocol::wire::{Offered, Offers, Seat};
use hawser_protocol::{AccountId, DeviceId, GroupId};

use super::Sequencer;
use crate::places::Place;
use crate::state::Span;

/// A slice ends once it has looked up this many memberships and groups.
const SLICE_LOOKUPS: usize = 256;
/// For so long after it enrols, a device may be a replacement. Without this limit, a stranger could
/// always get past a device's quota by first adding another of its owner's. So it does not
/// apply to a device whose owner has no other.
const REPLACING_MS: u64 = 30 * 24 * 60 * 60 * 1000;

/// Whose share an offer counts against.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    /// The device was added again to a group that its user has accepted.
    AcceptedGroup(GroupId),
    OwnAccount,
    /// The adder is in a group that the user has accepted, or invited the device.
    Contact(AccountId),
    Stranger(AccountId),
}

impl Source {
    fn share(self) -> usize {
        match self {
            Self::OwnAccount => OFFERS,
            Self::AcceptedGroup(_) | Self::Contact(_) => OFFERS_PER_CONTACT,
            Self::Stranger(_) => OFFERS_PER_STRANGER,
        }
    }
}

/// A choice of offers that is under way. See [`Sequencer::continue_offers`].
pub struct OfferScan {
    device: DeviceId,
    id: u64,
    /// The groups that it is about.
    groups: (Bound<GroupId>, Bound<GroupId>),
    /// In order.
    accepted: Vec<GroupId>,
    cursors: BTreeMap<GroupId, u64>,
    /// The membership to continue from, after the first slice.
    next: Option<Span>,
    sources: BTreeMap<DeviceId, Source>,
    /// Each source's oldest so far, in order.
    shares: BTreeMap<Source, Vec<Dated>>,
    known: Shortlist,
    unknown: Shortlist,
    /// Whether any offer has been left out.
    more: bool,
}

/// The best offers so far, by rank within their source's share, then by age.
type Shortlist = BTreeSet<(usize, Dated)>;

/// A membership. Those of one group are in the order of their records.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Dated {
    earliest_ms: u64,
    group: GroupId,
    record: u64,
    epoch: u64,
}

impl OfferScan {
    /// Begins the choice for a device that has these cursors.
    pub fn new(device: DeviceId, asked: &Offers) -> Self {
        let accepted = asked.cursors.iter().take(asked.accepted as usize).map(|it| it.group);
        let mut accepted: Vec<GroupId> = accepted.collect();
        accepted.sort_unstable();
        let cursors = asked.cursors.iter().map(|it| (it.group, it.next)).collect();
        let (next, sources, shares, known, unknown, more) = Default::default();
        let has_end = asked.end != GroupId::default();
        let end = if has_end { Bound::Excluded(asked.end) } else { Bound::Unbounded };
        Self {
            device,
            id: asked.id,
            groups: (Bound::Included(asked.first), end),
            accepted,
            cursors,
            next,
            sources,
            shares,
            known,
            unknown,
            more,
        }
    }

    /// What to send after the Seats, if the device wants to know where they end.
    pub fn ending(&self) -> Option<Offered> {
        (self.id != 0).then_some(Offered { id: self.id })
    }

    fn is_covered(&self, span: Span) -> bool {
        self.cursors.get(&span.group).is_some_and(|next| *next > span.record || span.record == 0)
    }

    fn consider(&mut self, mut offer: Dated, source: Source) {
        let share = self.shares.entry(source).or_default();
        let (list, most) = match source {
            Source::Stranger(_) => (&mut self.unknown, OFFERS_FROM_STRANGERS),
            _ => (&mut self.known, OFFERS),
        };
        // The own account's share is too long to reorder, and no quota delays its groups.
        let first = match source {
            Source::OwnAccount => share.len(),
            _ => share.partition_point(|it| *it < offer),
        };
        for (rank, place) in share.iter_mut().enumerate().skip(first) {
            list.remove(&(rank, *place));
            list.insert((rank, offer));
            std::mem::swap(place, &mut offer);
        }
        if share.len() < source.share() {
            list.insert((share.len(), offer));
            share.push(offer);
        } else {
            self.more = true;
        }
        while list.len() > most {
            list.pop_last();
            self.more = true;
        }
    }
}

impl Sequencer {
    /// Does one slice of a choice of offers. If that was the last, returns the Seats to send. Those
    /// of one group are in order, and none is sent without those before it.
    ///
    /// Entries may be applied between slices. A membership that begins meanwhile may be left out,
    /// as the device is told of that one when it happens.
    pub fn continue_offers(&self, scan: &mut OfferScan) -> Option<Vec<Seat>> {
        let (device, mut lookups) = (scan.device, 0);
        for span in self.state.spans_from(device, scan.next) {
            if lookups >= SLICE_LOOKUPS {
                scan.next = Some(span);
                return None;
            }
            lookups += 1;
            if scan.is_covered(span) || !scan.groups.contains(&span.group) {
                continue;
            }
            let source = if scan.accepted.binary_search(&span.group).is_ok() {
                Source::AcceptedGroup(span.group)
            } else if self.is_replacement(device, span.group) {
                Source::OwnAccount
            } else {
                let adder = self.adder(device, span.group);
                *scan
                    .sources
                    .entry(adder)
                    .or_insert_with(|| self.source(device, adder, &scan.accepted, &mut lookups))
            };
            let Span { group, record, epoch, .. } = span;
            let checkpoints = self.state.group(group).map(|it| &it.checkpoints);
            let earliest_ms = checkpoints.map_or(0, |it| it.earliest_start_ms(epoch));
            scan.consider(Dated { earliest_ms, group, record, epoch }, source);
        }
        let more = scan.more;
        let offer = |&(_, Dated { earliest_ms, group, record, epoch })| {
            let current = self.state.group(group).filter(|it| it.seat(device).is_ok());
            let ended = current.is_none_or(|group| group.is_departing(device));
            let earliest_ms = Some(earliest_ms);
            Seat { more, ended, earliest_ms, ..self.offer_to(device, group, record, epoch) }
        };
        Some(scan.known.iter().chain(&scan.unknown).map(offer).collect())
    }

    /// The Seat for the devices that this one added by this record.
    pub fn offer_by(&self, adder: DeviceId, group: GroupId, record: u64, epoch: u64) -> Seat {
        let certificate = self.state.device(adder).map(|it| self.state.certificate(it));
        let certificate = certificate.unwrap_or_default();
        let (account, handle) = (certificate.account(), certificate.handle().into());
        Seat { group, record, epoch, adder, account, handle, is_origin: true, ..Seat::default() }
    }

    /// The Seat for one of them instead, if another member asked for it, or it takes a place that was
    /// on the roll already.
    pub fn own_offer(&self, device: DeviceId, offer: &Seat) -> Option<Seat> {
        let Seat { group, record, epoch, .. } = *offer;
        let seat = self.state.group(group)?.find_seat(device)?;
        (seat.adder != offer.adder || self.place_of(device, group).is_some())
            .then(|| self.offer_to(device, group, record, epoch))
    }

    fn offer_to(&self, device: DeviceId, group: GroupId, record: u64, epoch: u64) -> Seat {
        let seat = self.state.group(group).and_then(|it| it.find_seat(device));
        let is_present = seat.is_some_and(|it| it.record <= record);
        let place = self.place_of(device, group).filter(|_| is_present);
        Seat {
            is_replacement: self.is_replacement(device, group),
            since: place.map(|it| it.since),
            is_origin: is_present && (place.is_none() || self.place_adder(device, group).is_some()),
            ..self.offer_by(self.adder(device, group), group, record, epoch)
        }
    }

    /// A member's place, if that is older than its seat.
    fn place_of(&self, device: DeviceId, group: GroupId) -> Option<&Place> {
        let group = self.state.group(group).filter(|group| group.places.len() > 0)?;
        group
            .places
            .as_of(self.state.person(device)?, group.find_seat(device)?.epoch.checked_sub(1)?)
    }

    fn is_replacement(&self, id: DeviceId, group: GroupId) -> bool {
        let place = self.place_of(id, group).filter(|place| !place.adder.is_reserver());
        let Some((place, device)) = place.zip(self.state.device(id)) else { return false };
        let enrolled_ms = self.state.directory(device.account).enrolled_ms(device);
        let is_new = self.now.wall_ms < enrolled_ms.saturating_add(REPLACING_MS);
        let is_replaced =
            |it| self.state.has_ended(it) || self.state.superseded_owner(it).is_some();
        let is_alone = || self.state.account(device.account).valid_devices().all(|it| it.id == id);
        // A device that came with this one, or after it, is no sign of how the place began.
        let seated = |it| Some(self.state.group(group)?.find_seat(it)?.epoch);
        // One that has had a seat in this place before has been added again, and replaces nobody.
        let earlier = self.state.last_span_in(id, group, |it| Some(it.epoch) < seated(id));
        (is_new || is_alone())
            && earlier.is_none_or(|it| it.last_record.is_none() || it.epoch < place.since)
            && place.devices.iter().all(|it| seated(*it) >= seated(id) || is_replaced(*it))
    }

    /// The record that began a device's last membership of a group before this record, if it is kept.
    pub fn previous_seat(&self, device: DeviceId, group: GroupId, record: u64) -> Option<u64> {
        Some(self.state.last_span_in(device, group, |span| span.record < record)?.record)
    }

    /// Who began the place that a device has taken as its first, or as a replacement.
    fn place_adder(&self, device: DeviceId, group: GroupId) -> Option<DeviceId> {
        let adder = self.place_of(device, group)?.adder;
        adder.device().filter(|_| adder.is_reserver() || self.is_replacement(device, group))
    }

    /// That device, or else the one that asked for its addition. That is not kept once it has been
    /// removed again, so the group's creator then stands in.
    fn adder(&self, device: DeviceId, group: GroupId) -> DeviceId {
        let adder = |group: &crate::state::Group| {
            group.seat(device).map_or(group.creator, |seat| seat.adder)
        };
        self.place_adder(device, group)
            .or_else(|| self.state.group(group).map(|group| adder(group)))
            .unwrap_or_default()
    }

    fn source(
        &self,
        device: DeviceId,
        adder: DeviceId,
        accepted: &[GroupId],
        lookups: &mut usize,
    ) -> Source {
        let account = self.state.person(adder).unwrap_or_default();
        if self.state.person(device) == Some(account) {
            Source::OwnAccount
        } else if self.state.is_owner_in_any(adder, accepted, lookups)
            || self.state.inviter(device) == Some(account)
        {
            Source::Contact(account)
        } else {
            Source::Stranger(account)
        }
    }
}
