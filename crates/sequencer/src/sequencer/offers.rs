//! Which of a device's memberships it is told of, when there are too many to tell.
//!
//! Anyone can add a device to thousands of groups. So each account that has added it gets a bounded
//! share of one answer, in round-robin order, and strangers share a bound of their own. An addition
//! by someone whom the device knows is then never behind those of any number of strangers.

use std::collections::BTreeMap;

use hawser_protocol::limits::{
    OFFERS, OFFERS_FROM_STRANGERS, OFFERS_PER_CONTACT, OFFERS_PER_STRANGER,
};
use hawser_protocol::wire::{Offers, Seat};
use hawser_protocol::{AccountId, DeviceId, GroupId};

use super::Sequencer;
use crate::state::Span;

/// Whose share an offer counts against.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    /// The device was added again to a group that its user has accepted.
    AcceptedGroup(GroupId),
    OwnAccount,
    /// The adder is in a group that the user has accepted.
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

impl Sequencer {
    /// The Seats to send a device that has these cursors. Those of one group are in order, and none
    /// is sent without those before it.
    pub fn offers(&self, device: DeviceId, asked: &Offers) -> Vec<Seat> {
        let accepted = asked.cursors.iter().take(asked.accepted as usize).map(|it| it.group);
        let mut accepted: Vec<GroupId> = accepted.collect();
        accepted.sort_unstable();
        let cursors: BTreeMap<_, _> = asked.cursors.iter().map(|it| (it.group, it.next)).collect();
        let is_covered = |span: &Span| {
            cursors.get(&span.group).is_some_and(|next| *next > span.record || span.record == 0)
        };

        let (mut sources, mut counts) = (BTreeMap::new(), BTreeMap::<Source, usize>::new());
        let (mut known, mut unknown, mut more) = (Vec::new(), Vec::new(), false);
        for span in self.state.spans(device).filter(|span| !is_covered(span)) {
            let adder = self.adder(device, span.group);
            let source = match accepted.binary_search(&span.group) {
                Ok(_) => Source::AcceptedGroup(span.group),
                Err(_) => {
                    *sources.entry(adder).or_insert_with(|| self.source(device, adder, &accepted))
                }
            };
            let count = counts.entry(source).or_default();
            let list =
                if matches!(source, Source::Stranger(_)) { &mut unknown } else { &mut known };
            if *count < source.share() {
                list.push((*count, span));
                *count += 1;
            } else {
                more = true;
            }
        }
        for (list, most) in [(&mut known, OFFERS), (&mut unknown, OFFERS_FROM_STRANGERS)] {
            list.sort_by_key(|(rank, span)| (*rank, span.group));
            more |= list.len() > most;
            list.truncate(most);
        }
        let offer = |(_, Span { group, record, epoch, .. })| {
            let current = self.state.group(group).filter(|it| it.seat(device).is_ok());
            let ended = current.is_none_or(|group| group.is_departing(device));
            Seat { more, ended, ..self.offer_by(self.adder(device, group), group, record, epoch) }
        };
        known.into_iter().chain(unknown).map(offer).collect()
    }

    /// The Seat for the devices that this one added by this record.
    pub fn offer_by(&self, adder: DeviceId, group: GroupId, record: u64, epoch: u64) -> Seat {
        let certificate = self.state.device(adder).map(|it| self.state.certificate(it));
        let certificate = certificate.unwrap_or_default();
        let (account, handle) = (certificate.account(), certificate.handle().into());
        Seat { group, record, epoch, adder, account, handle, ..Seat::default() }
    }

    /// The record that began a device's last membership of a group before this record, if it is kept.
    pub fn previous_seat(&self, device: DeviceId, group: GroupId, record: u64) -> Option<u64> {
        self.state.spans_in(device, group).map(|span| span.record).filter(|it| *it < record).max()
    }

    /// Who committed a device's addition. That is not kept once it has been removed again, so the
    /// group's creator then stands in.
    fn adder(&self, device: DeviceId, group: GroupId) -> DeviceId {
        let adder = |group: &crate::state::Group| {
            group.seat(device).map_or(group.creator, |seat| seat.adder)
        };
        self.state.group(group).map(|group| adder(group)).unwrap_or_default()
    }

    fn source(&self, device: DeviceId, adder: DeviceId, accepted: &[GroupId]) -> Source {
        let account = self.state.person(adder).unwrap_or_default();
        let is_in =
            |group: &GroupId| self.state.group(*group).is_some_and(|it| it.seat(adder).is_ok());
        if self.state.person(device) == Some(account) {
            Source::OwnAccount
        } else if accepted.iter().any(is_in) {
            Source::Contact(account)
        } else {
            Source::Stranger(account)
        }
    }
}
