//! What a member keeps so that another, which a commit has cut off, can read what it missed.
//!
//! Each epoch's secret is kept masked by the epoch before, or sealed to another member's leaf, so it
//! serves only a device that still has those keys. Let this device and another both be members of an
//! epoch. If this one has no mask for it, or the other was added by it, there is a seal for the
//! other. Otherwise both were in the epoch before. So, by induction, a sender alone can restore all
//! of its own messages.
//!
//! A chain of masks runs through removals. What keeps an asker within its own membership is that
//! this device has judged every commit since [`Escrow::since`], so all is wiped when the log breaks off.

mod inherited;
mod removed;
mod skipped;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hawser_mls::epoch_recovery::{self, Head};
use hawser_protocol::{AccountId, DeviceId};
use serde::{Deserialize, Serialize};

use crate::context::Scope;
use crate::group::send::want::{ANSWER_BYTES, Answer, Share, Want};
use crate::store::{LoadError, Part, decode, encode};
use crate::trust::roster::{Roster, Verdict};
use inherited::Inherited;
use removed::{Removed, Start};

/// The most epochs that are kept, and the most seals, of which each member has an equal share.
/// Beyond that the oldest go.
const EPOCHS: usize = 1 << 18;
const SEALS: usize = 1 << 18;
/// So many epochs are saved together. A large group is pruned once for each such page.
const PAGE_EPOCHS: u64 = 64;
const SMALL_GROUP: usize = 256;
/// A supplier waits a random share of so much for each member, so that few answer before they hear
/// the first. The wait is longer for each other request that is open, up to a limit.
const JITTER_PER_MEMBER_MS: u64 = 10;
const JITTER_REQUESTS: usize = 20;
/// One that has nothing to give lets the others go first by this much. An answer that does not reach
/// the log is made again after as long.
const TIMEOUT_MS: u64 = 10_000;
/// A person's requests are served so many at once, and then one in each interval. However many
/// they make, the last is served within a day.
const BURST: u64 = 32;
const INTERVAL_MS: u64 = 10_000;
const LONGEST_DELAY_MS: u64 = 24 * 60 * 60 * 1000;

#[derive(Serialize, Deserialize)]
struct Kept {
    time_ms: u64,
    masked: Option<[u8; 32]>,
}

/// What one other member may come to ask for.
#[derive(Default, Serialize, Deserialize)]
struct Debt {
    /// The first epoch of its seat that it has not shown that it entered.
    floor: u64,
    /// For each of its rejoins and reseats, the epochs from its floor until then. It is given no others.
    owed: Vec<Range<u64>>,
    /// Epochs' secrets, each sealed to the leaf that it had then.
    seals: Vec<(u64, Vec<u8>)>,
    /// The leaves that it had in those ranges.
    former: Vec<Leaf>,
}

/// A leaf's public key, and epochs in which its member had it.
#[derive(Serialize, Deserialize)]
struct Leaf {
    key: [u8; 32],
    epochs: Range<u64>,
}

/// A request that nobody has answered.
#[derive(Serialize, Deserialize)]
struct Pending {
    want: Want,
    record: u64,
    /// By the device's clock.
    due_ms: u64,
    /// Whether an answer has been made for it, which has used up its turn.
    #[serde(skip)]
    is_served: bool,
}

#[derive(Default)]
pub(in crate::group) struct Escrow {
    /// Every member's floor is at least this. `None` while nothing is being kept.
    pub(super) since: Option<u64>,
    /// The last epoch in which messages may have been [skipped].
    skipped: Option<u64>,
    epochs: BTreeMap<u64, Kept>,
    debts: BTreeMap<DeviceId, Debt>,
    pending: BTreeMap<DeviceId, Pending>,
    starts: BTreeMap<u64, Start>,
    inherited: Option<Inherited>,
    removed: BTreeMap<DeviceId, Removed>,
    /// Those of them that have a request open.
    asking: BTreeSet<DeviceId>,
}

impl Escrow {
    /// The device has entered the roster's epoch. With the link of the epoch before, it masks the
    /// secret, and seals it to the devices that were added. Without, it seals it to every leaf.
    pub(in crate::group) fn keep(
        &mut self,
        secret: &[u8],
        roster: &Roster,
        from: Option<(&[u8], &[DeviceId])>,
        time_ms: u64,
        cx: &mut Scope,
    ) {
        let (epoch, members, me) = (roster.epoch(), roster.public().member_count(), cx.device.id);
        if self.since.is_none() && !cx.device.config.is_supplier(me, members) {
            return;
        }
        let from = from.filter(|_| self.since.is_some());
        self.since.get_or_insert(epoch);
        let head = Head::of(roster.public());
        let masked = from.and_then(|(link, _)| head.mask(link, secret));
        let mut devices: Vec<DeviceId> = match from {
            Some((_, added)) => added.to_vec(),
            None => roster.public().members().map(|it| it.id().into()).collect(),
        };
        devices.retain(|device| *device != me);
        let seal = head.seal(secret);
        for member in devices.into_iter().filter_map(|device| roster.member(device)) {
            let Some(sealed) = seal(member.encryption_key(), cx.device.rng.rng()) else {
                continue;
            };
            let seals = &mut self.debt(member.id().into(), cx).seals;
            seals.push((epoch, sealed));
            seals.drain(..seals.len().saturating_sub(SEALS / members));
        }
        self.epochs.insert(epoch, Kept { time_ms, masked });
        cx.touch(Part::Epochs(epoch / PAGE_EPOCHS));
        if self.epochs.len() > EPOCHS
            && let Some(first) = self.epochs.keys().nth(EPOCHS / 64)
        {
            self.forget_before(*first, cx);
        }
        if members <= SMALL_GROUP || epoch % PAGE_EPOCHS == 0 {
            self.prune(members, cx);
        }
    }

    /// Must see every commit, whether or not the device could read it, and before [`Self::keep`].
    pub(in crate::group) fn note_commit(&mut self, verdict: &Verdict, cx: &mut Scope) {
        let (change, epoch, me) = (&verdict.change, verdict.next.epoch(), cx.device.id);
        let Some(since) = self.since else { return };
        let rejoiner = verdict.is_rejoin.then_some(&change.committer);
        let gone = verdict.commit.removed().iter().map(|it| &it.member);
        let leaves = BTreeMap::from_iter(gone.map(|it| (DeviceId::from(it.id()), it.node())));
        for device in
            change.reseated.iter().chain(rejoiner).chain(&change.removed).filter(|it| **it != me)
        {
            let floor = self.floor(*device).max(since).min(epoch);
            let is_kept = self.epochs.range(floor..epoch).next().is_some();
            let leaf = leaves.get(device).filter(|_| is_kept);
            if let Some(init_key) = leaf.filter(|_| floor == since).and_then(|it| it.init_key()) {
                self.note_earlier_welcome(*device, init_key, since, cx);
            }
            let Debt { owed, former, .. } = self.debt(*device, cx);
            if let Some(key) = leaf.and_then(|it| it.encryption_key().try_into().ok()) {
                former.push(Leaf { key, epochs: floor..epoch });
            }
            match owed.last_mut() {
                Some(last) if last.end == floor => last.end = epoch,
                _ => owed.extend(is_kept.then_some(floor..epoch)),
            }
        }
        self.note_removals(verdict, cx);
        self.inherited.iter_mut().for_each(|it| it.note_commit(verdict, cx));
        for device in [&change.added, &change.updated, &change.reseated].into_iter().flatten() {
            self.raise_floor(*device, epoch, cx);
        }
        self.raise_floor(change.committer, epoch + 1, cx);
    }

    /// A member has sent a message in this epoch, which says whether it has any unread. One that cannot
    /// be read yet counts too, as waiting. If it is false, its sender is only given less.
    pub(in crate::group) fn note_message(
        &mut self,
        sender: DeviceId,
        epoch: u64,
        is_waiting: bool,
        members: usize,
        cx: &mut Scope,
    ) {
        let mut has_changed = self.raise_floor(sender, epoch.saturating_add(1), cx);
        let is_over = |range: &Range<u64>| range.end <= epoch && !is_waiting;
        if self.debts.get(&sender).is_some_and(|debt| debt.owed.iter().any(is_over)) {
            let debt = self.debt(sender, cx);
            debt.owed.retain(|range| !is_over(range));
            debt.drop_needless_seals();
            has_changed = true;
        }
        if has_changed && members <= SMALL_GROUP {
            self.prune(members, cx);
        }
    }

    /// Whether a request of this device's could be for anything that is kept.
    pub(in crate::group) fn owes(&self, device: DeviceId) -> bool {
        self.debts.get(&device).is_some_and(|debt| !debt.owed.is_empty())
    }

    fn floor(&self, device: DeviceId) -> u64 {
        self.debts.get(&device).map_or(0, |debt| debt.floor)
    }

    pub(in crate::group) fn hear_want(
        &mut self,
        want: Want,
        asker: DeviceId,
        (record, time_ms): (u64, u64),
        roster: &Roster,
        cx: &mut Scope,
    ) {
        let (me, members) = (cx.device.id, roster.public().member_count());
        let is_stale = self.pending.get(&asker).is_some_and(|it| it.record > record);
        let Some(peer) = roster.peer(asker).filter(|_| !is_stale) else { return };
        // Any member can make a victim ask again and again, so a request keeps its turn.
        let turn_ms = self.pending.get(&asker).filter(|it| !it.is_served).map(|it| it.due_ms);
        self.end_request(asker, cx);
        let has_nothing = self.shares(asker, &want).next().is_none();
        if (self.since.is_none() && !cx.device.config.is_supplier(me, members))
            || (has_nothing && !want.awaited.contains(&me))
        {
            return;
        }
        cx.touch(Part::Want(asker));
        let due_ms = turn_ms
            .unwrap_or_else(|| self.turn_ms(peer.account, time_ms, has_nothing, members, cx));
        self.pending.insert(asker, Pending { want, record, due_ms, is_served: false });
    }

    /// When to answer a person's request, which was logged at this time.
    fn turn_ms(
        &self,
        person: AccountId,
        time_ms: u64,
        has_nothing: bool,
        members: usize,
        cx: &mut Scope,
    ) -> u64 {
        // A request that has waited in the log has had its share of jitter.
        let now_ms = cx.device.now_ms;
        let time_ms = now_ms.saturating_sub(cx.device.log_ms().saturating_sub(time_ms));
        cx.device.rations.retain(|_, full_ms| *full_ms > time_ms);
        let full_ms = cx.device.rations.entry(person).or_insert(time_ms);
        *full_ms = (*full_ms + INTERVAL_MS).min(now_ms + LONGEST_DELAY_MS);
        let earliest_ms = full_ms.saturating_sub(BURST * INTERVAL_MS).max(time_ms);
        let suppliers = members.min(cx.device.config.suppliers.unwrap_or(members));
        let requests = JITTER_REQUESTS.min(self.pending.len() + self.asking.len() + 1);
        let most_ms = JITTER_PER_MEMBER_MS * (suppliers * requests) as u64;
        let jitter_ms = cx.device.rng.number() % most_ms;
        earliest_ms + if has_nothing { most_ms + TIMEOUT_MS } else { 1 + jitter_ms }
    }

    /// Once the asker has had an answer, no other silences a sender that it waits for.
    pub(in crate::group) fn hear_answer(
        &mut self,
        answer: &Answer,
        supplier: DeviceId,
        roster: &Roster,
        cx: &mut Scope,
    ) {
        let Some(Pending { want, .. }) = self.pending.get(&answer.asker) else { return };
        let is_ended = if supplier == cx.device.id {
            answer.round == want.round
        } else {
            (want.tried.is_empty() || !want.awaited.contains(&cx.device.id))
                && want.is_ended_by(answer.round, supplier, roster)
        };
        if is_ended {
            self.end_request(answer.asker, cx);
        }
    }

    /// The asker whose answer is most overdue, if any is due.
    pub(in crate::group) fn due(&self, now_ms: u64) -> Option<DeviceId> {
        let due = self.pending.iter().filter(|(_, it)| it.due_ms <= now_ms);
        due.min_by_key(|(_, it)| it.due_ms).map(|(asker, _)| *asker)
    }

    /// The answer to a request, which stays open until the log has that.
    pub(in crate::group) fn answer(&mut self, asker: DeviceId, cx: &mut Scope) -> Option<Answer> {
        let pending = self.pending.get_mut(&asker)?;
        (pending.due_ms, pending.is_served) = (cx.device.now_ms + TIMEOUT_MS, true);
        let (want, mut bytes) = (pending.want.clone(), 0);
        let fits = |share: &Share| {
            bytes += encode(share).len();
            bytes <= ANSWER_BYTES
        };
        let shares = Vec::from_iter(self.shares(asker, &want).take_while(fits));
        let Some(sealed) =
            epoch_recovery::seal_answer(&want.key, &encode(&shares), cx.device.rng.rng())
        else {
            self.end_request(asker, cx);
            return None;
        };
        Some(Answer { asker, round: want.round, is_partial: bytes > ANSWER_BYTES, sealed })
    }

    /// What the asker is owed, has asked for, and can open if it is honest. The latest gap comes first, as
    /// a restored device may have no key for an earlier one, which would then fill every answer.
    fn shares<'a>(&'a self, asker: DeviceId, want: &'a Want) -> impl Iterator<Item = Share> + 'a {
        let debt = self.debts.get(&asker).into_iter();
        debt.flat_map(|debt| self.shares_in(debt.owed.iter().rev().cloned(), debt, want))
    }

    fn shares_in<'a>(
        &'a self,
        ranges: impl Iterator<Item = Range<u64>> + 'a,
        debt: &'a Debt,
        want: &'a Want,
    ) -> impl Iterator<Item = Share> + 'a {
        let kept = ranges.filter(|it| it.start < it.end).flat_map(|it| self.epochs.range(it));
        let mut last = None;
        kept.filter(|(epoch, _)| want.asks_for(**epoch)).filter_map(move |(&epoch, kept)| {
            let sealed = debt.seals.iter().find(|(sealed, _)| *sealed == epoch);
            let has_link = |before| !want.asks_for(before) || last == Some(before);
            let masked = kept.masked.filter(|_| epoch.checked_sub(1).is_some_and(has_link));
            let sealed = sealed.map(|(_, sealed)| Share::Sealed(epoch, sealed.clone()));
            let share = sealed.or(masked.map(|masked| Share::Masked(epoch, masked)))?;
            last = Some(epoch);
            Some(share)
        })
    }

    /// Drops what is older than twice the retention period: an asker must read the commit within
    /// one, and is given another to be answered. Returns when there is next something to do.
    pub(in crate::group) fn expire(&mut self, cx: &mut Scope) -> Option<u64> {
        let (now_ms, log_ms) = (cx.device.now_ms, cx.device.log_ms());
        let span_ms = 2 * cx.device.longest_retention().kept_ms(log_ms);
        let left_ms = |kept: &Kept| kept.time_ms.saturating_add(span_ms).saturating_sub(log_ms);
        let trusted_ms = cx.device.skew.trusted_ms();
        if trusted_ms <= now_ms && self.epochs.values().next().is_some_and(|it| left_ms(it) == 0) {
            // Taking a little more makes this rare.
            let old = self.epochs.iter().take_while(|(_, it)| left_ms(it) <= span_ms / 64);
            let next = old.last().map_or(0, |(epoch, _)| epoch + 1);
            self.forget_before(next, cx);
        }
        let expiry_ms = self
            .epochs
            .values()
            .next()
            .map(|it| now_ms.saturating_add(left_ms(it)).max(trusted_ms));
        let due =
            self.pending.values().map(|it| it.due_ms).chain(self.removed_due().map(|it| it.0));
        due.chain(expiry_ms).filter(|it| *it > now_ms).min()
    }

    pub(in crate::group) fn clear(&mut self, cx: &mut Scope) {
        self.skipped.inspect(|_| cx.touch(Part::Skipped));
        let Self { epochs, debts, pending, starts, inherited, removed, .. } = std::mem::take(self);
        inherited.inspect(|_| cx.touch(Part::Inherited));
        starts.into_keys().for_each(|epoch| cx.touch(Part::Start(epoch)));
        removed.into_keys().for_each(|device| cx.touch(Part::Removed(device)));
        epochs.into_keys().for_each(|epoch| cx.touch(Part::Epochs(epoch / PAGE_EPOCHS)));
        debts.into_keys().for_each(|device| cx.touch(page_of(device)));
        pending.into_keys().for_each(|device| cx.touch(Part::Want(device)));
    }

    fn debt(&mut self, device: DeviceId, cx: &mut Scope) -> &mut Debt {
        cx.touch(page_of(device));
        self.debts.entry(device).or_default()
    }

    /// Returns whether it was lower.
    fn raise_floor(&mut self, device: DeviceId, floor: u64, cx: &mut Scope) -> bool {
        let is_lower = self.since.is_some()
            && device != cx.device.id
            && self.debts.get(&device).is_none_or(|debt| debt.floor < floor);
        if is_lower {
            let debt = self.debt(device, cx);
            debt.floor = floor;
            debt.drop_needless_seals();
        }
        is_lower
    }

    fn end_request(&mut self, asker: DeviceId, cx: &mut Scope) {
        self.pending.remove(&asker).inspect(|_| cx.touch(Part::Want(asker)));
    }

    /// Drops the epochs that no member can come to ask for.
    fn prune(&mut self, members: usize, cx: &mut Scope) {
        if self.debts.len() + 1 < members {
            return;
        }
        let floor = self.debts.values().map(|debt| debt.floor).min().unwrap_or(u64::MAX);
        let debts = self.debts.values().chain(self.removed.values().map(|it| &it.debt));
        let owed = debts.flat_map(|debt| &debt.owed).map(|it| (it.start, it.end));
        let mut next = 0;
        for (start, end) in BTreeSet::from_iter(owed.chain([(floor, u64::MAX)])) {
            self.drop_epochs(next..start.max(next), cx);
            next = next.max(end);
        }
    }

    fn drop_epochs(&mut self, range: Range<u64>, cx: &mut Scope) {
        let has_first = self.since.is_some_and(|it| range.contains(&it));
        self.inherited.take_if(|_| has_first).inspect(|_| cx.touch(Part::Inherited));
        for (epoch, _) in self.starts.extract_if(range.clone(), |_, _| true) {
            cx.touch(Part::Start(epoch));
        }
        for (epoch, _) in self.epochs.extract_if(range, |_, _| true) {
            cx.touch(Part::Epochs(epoch / PAGE_EPOCHS));
        }
    }

    fn forget_before(&mut self, first: u64, cx: &mut Scope) {
        self.drop_epochs(0..first, cx);
        for (device, debt) in &mut self.debts {
            if debt.forget_before(first) {
                cx.touch(page_of(*device));
            }
        }
        self.removed.retain(|device, it| {
            if it.debt.forget_before(first) {
                cx.touch(Part::Removed(*device));
            }
            !it.debt.owed.is_empty()
        });
        self.asking.retain(|it| self.removed.contains_key(it));
    }

    pub(in crate::group) fn save(&self, part: &Part) -> Option<Vec<u8>> {
        fn page<T: Serialize>(items: impl Iterator<Item = T>) -> Option<Vec<u8>> {
            Some(Vec::from_iter(items)).filter(|it| !it.is_empty()).map(|it| encode(&it))
        }
        match *part {
            Part::Epochs(at) => {
                let from = self.epochs.range(at * PAGE_EPOCHS..);
                page(from.take_while(|(epoch, _)| *epoch / PAGE_EPOCHS == at))
            }
            Part::Debts(byte) => {
                let from = self
                    .debts
                    .range(DeviceId::from_bytes((u128::from(byte) << 120).to_be_bytes())..);
                page(from.take_while(|(device, _)| page_of(**device) == *part))
            }
            Part::Want(asker) => self.pending.get(&asker).map(encode),
            Part::Start(epoch) => self.starts.get(&epoch).map(encode),
            Part::Inherited => self.inherited.as_ref().map(encode),
            Part::Skipped => self.skipped.as_ref().map(encode),
            Part::Removed(device) => self.removed.get(&device).map(encode),
            _ => None,
        }
    }

    pub(in crate::group) fn load(&mut self, part: &Part, value: &[u8]) -> Result<(), LoadError> {
        match *part {
            Part::Epochs(_) => self.epochs.extend(decode::<Vec<(u64, Kept)>>(value)?),
            Part::Debts(_) => self.debts.extend(decode::<Vec<(DeviceId, Debt)>>(value)?),
            Part::Want(asker) => drop(self.pending.insert(asker, decode(value)?)),
            Part::Start(epoch) => drop(self.starts.insert(epoch, decode(value)?)),
            Part::Inherited => self.inherited = Some(decode(value)?),
            Part::Skipped => self.skipped = Some(decode(value)?),
            Part::Removed(device) => {
                let removed: Removed = decode(value)?;
                self.asking.extend(removed.is_asking().then_some(device));
                self.removed.insert(device, removed);
            }
            _ => return Err(LoadError::Damaged),
        }
        Ok(())
    }
}

impl Debt {
    /// Returns whether that has changed anything.
    fn forget_before(&mut self, first: u64) -> bool {
        let Self { owed, seals, former, .. } = self;
        let before = owed.len() + seals.len() + former.len();
        owed.retain(|range| range.end > first);
        former.retain(|leaf| leaf.epochs.end > first);
        seals.retain(|(epoch, _)| *epoch >= first);
        owed.len() + seals.len() + former.len() < before
    }

    fn drop_needless_seals(&mut self) {
        let Self { floor, owed, seals, former } = self;
        former.retain(|leaf| owed.iter().any(|it| it.contains(&leaf.epochs.start)));
        seals.retain(|(epoch, _)| epoch >= floor || owed.iter().any(|it| it.contains(epoch)));
    }
}

/// Debts are saved in pages, by the first byte of the member's id.
fn page_of(device: DeviceId) -> Part {
    Part::Debts(device.to_bytes()[0])
}
