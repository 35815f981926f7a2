//! Looking people up.

pub(crate) mod lost_revocations;
pub(crate) mod shelf;
pub(crate) mod submissions;

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::limits::FOUND_ACCOUNTS;
use hawser_protocol::text::{name_keys, search_key};
use hawser_protocol::wire::{Certificate, Found, Lookup, Refusal, Reservation};
use hawser_protocol::{Account, Denial, DeviceId, GroupId, handle};

use crate::base::absence::Absence;
use crate::base::event::{Event, Listing, LookupId, Peer, Person};
use crate::base::retry_timer::RetryTimer;
use crate::context::Context;
use crate::directory::lost_revocations::LostRevocations;
use crate::directory::submissions::Submissions;
use crate::trust::attested::NeverDue;
use crate::trust::lists::Suspicion;

/// The most Lookups for verdicts that are unanswered at once.
pub(crate) const VALIDATIONS: usize = 128;
/// The same with those that Claims have made, whose answers are on their way already.
const ADOPTED_VALIDATIONS: usize = 4 * VALIDATIONS;
/// How long each device in a Lookup may take to leave, which is 20 bytes at 16 kbit/s.
const UPLOAD_MS: u64 = 10;

#[derive(Debug, Default)]
pub(crate) struct Directory {
    /// Each with whether it has been sent on this connection.
    lookups: BTreeMap<LookupId, (Lookup, bool)>,
    /// Those of them that no user asked for, each with the devices that its list should have, and
    /// the latest revocation that was known then.
    checks: BTreeMap<LookupId, (BTreeSet<DeviceId>, u64)>,
    /// Those that are for [verdicts](crate::trust::attested::Verdicts), by handle. Each has the devices that
    /// were waiting when it was first sent, as its list may be too early for any other.
    validations: BTreeMap<String, (LookupId, BTreeSet<DeviceId>)>,
    /// Those that groups have [made](crate::context::Scope::inquire).
    inquiries: BTreeMap<LookupId, GroupId>,
    pub(crate) repeat: RetryTimer,
    pub(crate) submissions: Submissions,
    pub(crate) lost_revocations: LostRevocations,
}

impl Directory {
    pub(crate) fn is_waiting(&self) -> bool {
        !self.lookups.is_empty() || self.lost_revocations.is_waiting()
    }

    pub(crate) fn look_up(&mut self, handle: &str, prefix: bool, cx: &mut Context) -> LookupId {
        self.ask(Lookup { handle: handle.into(), prefix, ..Lookup::default() }, cx)
    }

    pub(crate) fn ask(&mut self, lookup: Lookup, cx: &mut Context) -> LookupId {
        let id = cx.rng.number();
        self.lookups.insert(id, (Lookup { id, ..lookup }, false));
        id
    }

    /// Takes over a Claim's Lookup, for a verdict on this device. Returns whether that is of any use.
    pub(crate) fn adopt(&mut self, id: LookupId, owner: &Certificate, cx: &Context) -> bool {
        let (device, handle) = (owner.device(), owner.handle());
        let lookup = Lookup { id, handle: handle.into(), ..Lookup::default() };
        let is_wanted = lookup.is_exact()
            && self.validations.len() < ADOPTED_VALIDATIONS
            && !self.validations.contains_key(handle)
            && !cx.verdicts.has_cleared(device, cx.now_ms);
        if is_wanted {
            self.validations.insert(handle.into(), (id, [device].into()));
            self.lookups.insert(id, (lookup, true));
        }
        is_wanted
    }

    pub(crate) fn rewind(&mut self) {
        self.lookups.values_mut().for_each(|(_, sent)| *sent = false);
        self.lost_revocations.rewind();
    }

    /// Some nodes have answered a Lookup. If it names a range of members and they dispute it, the
    /// members have changed, or the relay has lied about them. It is then repeated with their ids.
    pub(crate) fn note_partial_answer(&mut self, id: LookupId, is_disputed: bool, now_ms: u64) {
        let Some((lookup, sent)) = self.lookups.get_mut(&id).filter(|it| it.0.range.is_some())
        else {
            return;
        };
        if is_disputed {
            (lookup.range, *sent) = (None, false);
            self.repeat.progress();
        } else {
            self.repeat.postpone(now_ms);
        }
    }

    /// Ends a Lookup that has been answered, if a group made it, and returns that group.
    pub(crate) fn end_inquiry(&mut self, id: LookupId) -> Option<GroupId> {
        let group = self.inquiries.remove(&id)?;
        self.lookups.remove(&id);
        self.repeat.progress();
        Some(group)
    }

    /// Ends the groups' Lookups whose answers are no longer wanted.
    pub(crate) fn retain_inquiries(&mut self, is_wanted: impl Fn(GroupId, LookupId) -> bool) {
        for (id, _) in self.inquiries.extract_if(.., |id, group| !is_wanted(*group, *id)) {
            self.lookups.remove(&id);
        }
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) {
        self.lost_revocations.advance(cx);
        for (group, lookup) in std::mem::take(&mut cx.inquiries) {
            self.inquiries.insert(lookup.id, group);
            self.lookups.insert(lookup.id, (lookup, false));
        }
        for (handle, devices) in std::mem::take(&mut cx.revoked.lists.wanted) {
            let is_same = |(id, (asked, _)): (&LookupId, &(BTreeSet<DeviceId>, u64))| {
                *asked == devices && self.lookups[id].0.handle == handle
            };
            if !self.checks.iter().any(is_same) {
                let id = self.look_up(&handle, false, cx);
                self.checks.insert(id, (devices, cx.revoked.latest()));
            }
        }
        // A group asks again for those that are dropped here, when the next answer comes.
        for (handle, devices) in std::mem::take(&mut cx.verdicts.wanted) {
            if self.validations.len() < VALIDATIONS && !self.validations.contains_key(&handle) {
                let id = self.look_up(&handle, false, cx);
                self.validations.insert(handle, (id, devices));
            }
        }
        for (lookup, sent) in self.lookups.values_mut().filter(|(_, sent)| !sent) {
            *sent = true;
            cx.look_up(lookup.clone());
        }
        if self.is_waiting() {
            // Ranges take no time to send, but the nodes are given as long as for one of them in full.
            let lookups = self.lookups.values().map(|(it, _)| it);
            let sent = lookups.clone().filter(|it| it.range.is_none()).map(|it| it.devices.len());
            let devices = lookups.map(|it| it.devices.len()).fold(sent.sum(), usize::max);
            self.repeat.arm(&mut cx.rng, cx.now_ms + cx.link.busy_ms + devices as u64 * UPLOAD_MS);
        }
    }

    pub(crate) fn handle_found(&mut self, found: &Found, cx: &mut Context) {
        let Some((lookup, _)) = self.lookups.remove(&found.id) else { return };
        if self.end_validation(&lookup, cx) {
            return drop(read(found, &lookup.handle, false, cx));
        }
        if !lookup.names.is_empty() {
            return self.answered(found.id, Ok(read_names(found, &lookup.names, cx)), cx);
        }
        let latest = cx.revoked.latest();
        let Answer { listing, is_false, .. } = read(found, &lookup.handle, lookup.prefix, cx);
        match self.checks.get(&found.id) {
            // News of a revocation may have overtaken a true answer.
            Some((devices, known)) if is_false && *known != latest => {
                cx.revoked.lists.wanted.entry(lookup.handle).or_default().extend(devices);
            }
            // Suspicion counts only against a device that no sound list has shown.
            Some((devices, _)) => {
                let is_absent = |id: &&DeviceId| listing.devices.iter().all(|it| it.device != **id);
                for device in devices.iter().filter(is_absent) {
                    cx.revoked.lists.suspect(*device, Suspicion::Absent);
                }
            }
            None => {}
        }
        self.answered(found.id, Ok(listing), cx);
    }

    pub(crate) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Context) {
        let (id, denial) = (refusal.number, refusal.reason().because(&refusal.detail));
        if !denial.reason.is_final() || self.inquiries.contains_key(&id) {
            cx.put_off(refusal, &mut self.repeat);
        } else if let Some((lookup, _)) = self.lookups.remove(&id)
            && !self.end_validation(&lookup, cx)
        {
            self.answered(id, Err(denial), cx);
        }
    }

    /// If a Lookup was for verdicts, refuses its devices, of which [`read`] then clears those that are valid.
    fn end_validation(&mut self, lookup: &Lookup, cx: &mut Context) -> bool {
        if self.validations.get(&lookup.handle).is_none_or(|(id, _)| *id != lookup.id) {
            return false;
        }
        for device in self.validations.remove(&lookup.handle).into_iter().flat_map(|it| it.1) {
            cx.verdicts.give(device, &lookup.handle, false, cx.now_ms);
        }
        cx.verdicts.has_news = true;
        self.repeat.progress();
        true
    }

    fn answered(&mut self, id: LookupId, result: Result<Listing, Denial>, cx: &mut Context) {
        self.repeat.progress();
        if self.checks.remove(&id).is_none() {
            cx.output.event(Event::Found { id, result });
        }
    }
}

/// The display names in one relay's answer. Their owners have signed them, but the lists may be old or
/// forked, so nothing is learnt from those.
fn read_names(found: &Found, handles: &[String], cx: &Context) -> Listing {
    let lists = found.lists.iter().take(handles.len());
    let accounts = lists.filter_map(|list| Account::verify(list, &cx.trust).ok());
    let sound = accounts.filter(|it| !it.valid_devices().any(|it| cx.revoked.contains(&it.id)));
    let names = sound.map(|it| (it.handle().to_owned(), it.display_name().to_owned()));
    let names = names.filter(|(handle, _)| handles.contains(handle)).collect();
    Listing { names, ..Listing::default() }
}

/// What a Found comes to.
pub(crate) struct Answer {
    pub(crate) listing: Listing,
    /// Whether a list contradicts a revocation that this device knows of.
    pub(crate) is_false: bool,
    /// See [`Account::reservation`]. A search gives none.
    pub(crate) reservation: Option<Reservation>,
    /// See [`Account::reservation_for_newcomer`].
    pub(crate) newcomer: Option<(DeviceId, Reservation)>,
}

/// The valid devices of the accounts in an answer that were asked for, and whose lists are sound.
///
/// A list is not sound if it lacks such a revocation: its revoked device could have signed anything
/// from there on. From one that has it, whatever a dead credential has enrolled is left out.
pub(crate) fn read(found: &Found, typed: &str, prefix: bool, cx: &mut Context) -> Answer {
    let lists = found.lists.iter().take(if prefix { FOUND_ACCOUNTS } else { 1 });
    let mut accounts =
        Vec::from_iter(lists.filter_map(|list| Account::verify(list, &cx.trust).ok()));
    let start = search_key(typed);
    accounts.retain(|it| match prefix {
        true => {
            let mut keys = name_keys(it.display_name()).chain([search_key(it.handle())]);
            keys.any(|key| key.starts_with(&start))
        }
        false => handle::may_select(typed, it.handle()),
    });
    let (mut impostors, mut is_false) = (BTreeSet::new(), false);
    accounts.retain(|list| {
        let (revives, found) = weigh(list, prefix, cx);
        is_false |= revives || list.valid_devices().any(|it| found.contains(&it.id));
        impostors.extend(found);
        !revives
    });
    accounts.sort_by(|one, two| one.handle().cmp(two.handle()));
    let devices = accounts.iter().flat_map(Account::valid_devices);
    let devices = devices.filter(|device| !impostors.contains(&device.id));
    let named = accounts.iter().filter(|account| !account.display_name().is_empty());
    let devices = Vec::from_iter(devices.map(|device| Peer::from(device.certificate.clone())));
    let absence = match accounts.first() {
        Some(account) => Absence::of(account),
        None if found.lists.is_empty() => Absence::Unknown,
        None => Absence::NoDevice,
    };
    let awaited =
        accounts.iter().filter(|it| !it.is_closed() && it.valid_devices().next().is_none());
    let listing = Listing {
        awaited: awaited
            .map(|it| Person { account: it.id(), person: it.handle().into() })
            .collect(),
        absence: (devices.is_empty() && !prefix).then_some(absence),
        devices,
        display_names: named.map(|it| (it.id(), it.display_name().into())).collect(),
        names: BTreeMap::new(),
        more: found.more,
        direct_generation: found.direct_generation,
        is_direct_open: found.is_direct_open,
        has_blocked: found.has_blocked,
        administered: found.administered.clone(),
        next_place: found.next_place.clone(),
        list: accounts.first().filter(|_| !prefix).and(found.lists.first()).cloned().map(Box::new),
    };
    let account = accounts.first().filter(|_| !prefix && !is_false);
    Answer {
        listing,
        is_false,
        newcomer: account.and_then(Account::reservation_for_newcomer),
        reservation: account.and_then(|it| it.reservation(cx.log_ms())),
    }
}

/// Gives verdicts by the attested lists of these people. Whoever is left out gets none.
pub(crate) fn read_batch(found: &Found, handles: &[String], cx: &mut Context) {
    for list in found.lists.iter().take(handles.len()) {
        if let Ok(list) = Account::verify(list, &cx.trust)
            && handles.iter().any(|it| it == list.handle())
        {
            weigh(&list, false, cx);
        }
    }
    cx.verdicts.has_news = true;
}

/// Learns from a list, and gives verdicts unless it came from a search by `prefix`. Returns whether it
/// revives a device that is known to be revoked, and its impostors.
fn weigh(list: &Account, prefix: bool, cx: &mut Context) -> (bool, BTreeSet<DeviceId>) {
    if !prefix {
        cx.revoked.acquit(list, &mut cx.output);
    }
    let revived = list.valid_devices().map(|it| it.id).filter(|it| cx.revoked.contains(it));
    let revived = Vec::from_iter(revived);
    let revives = !revived.is_empty();
    cx.revoked.to_send_back.extend(revived.into_iter().filter(|_| !prefix));
    // A search shows many accounts that the user has nothing to do with.
    let fork = match prefix || revives {
        true => cx.revoked.judge(list),
        false => cx.revoked.learn_from(list, 0, true, cx.log_ms(), &mut cx.output),
    };
    for device in list.devices().iter().filter(|_| !prefix) {
        let is_dead = fork.impostors.contains(&device.id) || cx.revoked.contains(&device.id);
        match device.ended.is_none() && !is_dead {
            true => cx.verdicts.give(device.id, list.handle(), true, cx.now_ms),
            false => cx.verdicts.withdraw(device.id, list.handle()),
        }
        let (enrolled_ms, is_linked) = (device.enrolled_ms, device.sponsor.is_some());
        if device.ended.is_none() && (is_linked || list.outranking(device).next().is_some()) {
            cx.verdicts.never_due.insert(device.id, NeverDue { enrolled_ms, is_linked });
        }
    }
    (revives, fork.impostors.into_iter().collect())
}
