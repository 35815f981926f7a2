//! What a member keeps for a device that has been removed, and how it answers that device.
//!
//! Nobody can tell a victim of poison from the thief of a phone that read everything and erased its
//! keys. So an answer is sealed to the gap's *anchor*: every key that the device held just before, which
//! is enough to have read those epochs from the log had there been no poison. A victim has kept its
//! anchor. Anybody else gains nothing, whoever made the request, so requests need no signature.

use std::ops::Range;

use hawser_mls::epoch_recovery::{link_key_pair, verify_path};
use hawser_protocol::wire::{Certificate, GapNote};
use hawser_protocol::{AccountId, DeviceId};
use serde::{Deserialize, Serialize};

use super::{Debt, Escrow, TIMEOUT_MS, page_of};
use crate::context::Scope;
use crate::group::send::want::{
    ANSWER_BYTES, AnchoredAnswer, AnchoredWant, GAPS, Want, seal_to_all,
};
use crate::store::{Part, decode, encode};
use crate::trust::roster::{Roster, Verdict};

/// An answer that the relays do not take is tried so often, at intervals that double.
const TRIES: u32 = 14;

/// A gap's epochs, and the public keys of its anchor.
pub(super) type Anchor = (Range<u64>, Vec<[u8; 32]>);

/// The public side of the anchors of gaps that begin with one epoch.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Start {
    /// The epoch before, if this device was in it: the key of its link, and its tree hash.
    pub(super) before: Option<([u8; 32], Vec<u8>)>,
    /// The keys to which the commit's Welcome had to be sealed. The first epoch in escrow also has those
    /// of earlier Welcomes, whose leaves were still there.
    init_keys: Vec<(DeviceId, [u8; 32])>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Removed {
    person: AccountId,
    pub(super) debt: Debt,
    request: Option<Request>,
}

#[derive(Serialize, Deserialize)]
struct Request {
    want: Want,
    gaps: Vec<Anchor>,
    /// By the device's clock.
    due_ms: u64,
    /// How often this process has answered, and when it may again.
    #[serde(skip)]
    tries: u32,
    #[serde(skip)]
    retry_ms: u64,
}

impl Removed {
    pub(super) fn is_asking(&self) -> bool {
        self.request.is_some()
    }
}

impl Escrow {
    /// Notes a commit, with the link and the tree hash of the epoch that it ends, if the device has those.
    pub(in crate::group) fn note_start(
        &mut self,
        verdict: &Verdict,
        before: Option<(&[u8], &[u8])>,
        cx: &mut Scope,
    ) {
        if self.since.is_none() {
            return;
        }
        let before = before.and_then(|(link, tree)| Some((link_key_pair(link)?.1, tree.to_vec())));
        let added = verdict.commit.added().iter();
        let init_keys =
            added.filter_map(|it| Some((it.member.id().into(), it.init_key[..].try_into().ok()?)));
        self.starts.insert(verdict.next.epoch(), Start { before, init_keys: init_keys.collect() });
        cx.touch(Part::Start(verdict.next.epoch()));
    }

    /// A device has had a key package's leaf since before this one's escrow began. No commit that this
    /// one has judged shows that package, but the tree that it joined vouches for the leaf's init key.
    pub(super) fn note_earlier_welcome(
        &mut self,
        device: DeviceId,
        init_key: [u8; 32],
        since: u64,
        cx: &mut Scope,
    ) {
        let start = self.starts.entry(since).or_default();
        if start.before.is_none() {
            start.init_keys.push((device, init_key));
            cx.touch(Part::Start(since));
        }
    }

    /// Sets aside the debts to those whom a commit removes. A device that has ended can never ask.
    pub(super) fn note_removals(&mut self, verdict: &Verdict, cx: &mut Scope) {
        for member in verdict.commit.removed().iter().map(|it| &it.member) {
            let device = DeviceId::from(member.id());
            if verdict.change.removed.binary_search(&device).is_err() {
                continue;
            }
            self.end_request(device, cx);
            let Some(Debt { owed, seals, former, .. }) = self.debts.remove(&device) else {
                continue;
            };
            cx.touch(page_of(device));
            let has_ended =
                is_revoked(device, cx) || verdict.expired.binary_search(&device).is_ok();
            if !(owed.is_empty() || has_ended) {
                let person = Certificate::of(member).account();
                let new = Removed { person, debt: Debt::default(), request: None };
                let debt = &mut self.removed.entry(device).or_insert(new).debt;
                debt.owed.extend(owed);
                debt.seals.extend(seals);
                debt.former.extend(former);
                cx.touch(Part::Removed(device));
            }
        }
    }

    /// Takes a removed device's request, or anybody's answer to one, which was logged at this time.
    pub(in crate::group) fn hear_gap_note(
        &mut self,
        note: &GapNote,
        time_ms: u64,
        roster: &Roster,
        cx: &mut Scope,
    ) {
        let GapNote { asker, supplier, round, .. } = *note;
        let Some(Removed { person, debt, request }) = self.removed.get(&asker) else { return };
        if supplier != DeviceId::default() {
            let is_ended = request.as_ref().is_some_and(|Request { want, .. }| {
                (supplier, round) == (cx.device.id, want.round)
                    || want.is_ended_by(round, supplier, roster)
            });
            if is_ended {
                self.set_request(asker, None, cx);
            }
            return;
        }
        let is_valid = |it: &AnchoredWant| it.want.is_valid() && it.want.round == round;
        let Some(AnchoredWant { want, gaps }) = decode(&note.content).ok().filter(is_valid) else {
            return;
        };
        let gaps = gaps.iter().take(GAPS).filter_map(|it| self.anchor(asker, debt, it.0, &it.1));
        let gaps = Vec::from_iter(gaps.filter(|(epochs, _)| {
            self.shares_in(std::iter::once(epochs.clone()), debt, &want).next().is_some()
        }));
        // Any member can make a victim ask again and again, so a request keeps its turn.
        let turn_ms = request.as_ref().filter(|it| it.tries == 0).map(|it| it.due_ms);
        let request = (!gaps.is_empty()).then(|| {
            let members = roster.public().member_count();
            let due_ms =
                turn_ms.unwrap_or_else(|| self.turn_ms(*person, time_ms, false, members, cx));
            Request { want, gaps, due_ms, tries: 0, retry_ms: 0 }
        });
        self.set_request(asker, request, cx);
    }

    /// If the device may have been cut off by this epoch: the epochs from there to the end of the leaf
    /// that it had, and the keys that it would have needed to enter them.
    fn anchor(&self, device: DeviceId, debt: &Debt, first: u64, proof: &[u8]) -> Option<Anchor> {
        // Nothing is kept from before the escrow began.
        let first_kept = first.max(self.since?);
        let leaf = debt.former.iter().find(|it| it.epochs.contains(&first_kept))?;
        let inherited = self.inherited.as_ref().filter(|_| Some(first) <= self.since);
        if let Some(anchor) = inherited.and_then(|it| it.anchor(leaf, first, proof)) {
            return Some(anchor);
        }
        let start = self.starts.get(&first_kept)?;
        let mut keys = match start.init_keys.iter().find(|it| it.0 == device) {
            Some((_, init_key)) => vec![*init_key],
            None => {
                let (link_key, tree_hash) = start.before.as_ref()?;
                let (node, path) = verify_path(proof, tree_hash)?;
                let is_own = Certificate::in_leaf(&node).device() == device;
                is_own.then(|| [vec![*link_key], path].concat())?
            }
        };
        keys.push(leaf.key);
        Some((first..leaf.epochs.end, keys))
    }

    /// When each removed device's answer is due.
    pub(super) fn removed_due(&self) -> impl Iterator<Item = (u64, DeviceId)> {
        self.asking.iter().filter_map(|asker| {
            let request = self.removed.get(asker)?.request.as_ref()?;
            Some((request.due_ms.max(request.retry_ms), *asker))
        })
    }

    /// The answers that are due. Each request stays open until the log has its answer.
    pub(in crate::group) fn answer_removed(&mut self, cx: &mut Scope) -> Vec<GapNote> {
        let due = Vec::from_iter(self.removed_due().filter(|it| it.0 <= cx.device.now_ms));
        due.into_iter().filter_map(|(_, asker)| self.answer_one(asker, cx)).collect()
    }

    fn answer_one(&mut self, asker: DeviceId, cx: &mut Scope) -> Option<GapNote> {
        let request = self.removed.get_mut(&asker)?.request.as_mut()?;
        if request.tries == TRIES || is_revoked(asker, cx) {
            self.set_request(asker, None, cx);
            return None;
        }
        request.retry_ms = cx.device.now_ms + (TIMEOUT_MS << request.tries);
        request.tries += 1;
        let Removed { debt, request, .. } = self.removed.get(&asker)?;
        let Request { want, gaps, .. } = request.as_ref()?;
        let (mut answer, mut bytes) = (AnchoredAnswer::new(), 0);
        for (epochs, keys) in gaps {
            let shares = self.shares_in(std::iter::once(epochs.clone()), debt, want);
            let shares = Vec::from_iter(shares.take_while(|share| {
                bytes += encode(share).len();
                bytes <= ANSWER_BYTES
            }));
            let sealed = seal_to_all(keys.iter().copied(), &Vec::from_iter(&shares), cx);
            answer.extend(sealed.map(|it| (epochs.start, it)));
        }
        let (supplier, content) = (cx.device.id, encode(&answer).into());
        Some(GapNote { asker, supplier, round: want.round, content })
    }

    fn set_request(&mut self, asker: DeviceId, request: Option<Request>, cx: &mut Scope) {
        let Some(removed) = self.removed.get_mut(&asker) else { return };
        self.asking.remove(&asker);
        self.asking.extend(request.as_ref().map(|_| asker));
        removed.request = request;
        cx.touch(Part::Removed(asker));
    }
}

fn is_revoked(device: DeviceId, cx: &Scope) -> bool {
    cx.device.revoked.contains(&device) || cx.device.revoked.asked.contains(&device)
}
