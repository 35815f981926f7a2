//! Answers that are sealed to what the device held just before a gap: its *anchor*.
//!
//! They serve a device that cannot read the group's later messages. One that has been removed
//! [asks](crate::group::recovery::escrow) the members for them. One that gets a gap's keys in the usual way
//! *deposits* such an answer itself, for a copy of it that is later put back from a backup.

use std::collections::VecDeque;

use hawser_mls::epoch_recovery::{KeyPair, open_answer};
use hawser_protocol::limits::GAP_NOTE_BYTES;
use hawser_protocol::wire::GapNote;
use serde::{Deserialize, Serialize};

use super::{Delayed, Key, Opened};
use crate::context::Scope;
use crate::group::send::want::{
    AnchoredAnswer, AnchoredWant, GAPS, RANGES, Share, Want, seal_to_all,
};
use crate::store::{Part, decode, encode};

/// The relays list no more deposits than this, so no more wait for them.
const DEPOSITS: usize = 32;

#[derive(Serialize, Deserialize)]
pub(super) struct Anchor {
    /// The first epoch after the gap, or in which the device had another leaf.
    end: u64,
    /// In the order of sealing. The last is that of the device's leaf in the gap.
    keys: Vec<([u8; 32], Key)>,
    /// Shows which keys of the tree it held. It is empty if the gap began with a Welcome.
    proof: Vec<u8>,
}

/// What the device has for the log.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct OwnNotes {
    /// For the gaps of seats that have ended, which all lie before this epoch.
    request: Option<(Want, u64)>,
    /// Each has a round and a content.
    deposits: VecDeque<(u64, Vec<u8>)>,
}

impl OwnNotes {
    pub(super) fn is_empty(&self) -> bool {
        self.request.is_none() && self.deposits.is_empty()
    }
}

impl Delayed {
    /// A gap has begun with this epoch, which these keys should have led into.
    pub(in crate::group) fn anchor(
        &mut self,
        first: u64,
        (keys, proof): (Vec<KeyPair>, Vec<u8>),
        cx: &mut Scope,
    ) {
        let Some(leaf) = self.leaf_in(first).filter(|_| self.anchors.len() < RANGES) else {
            return;
        };
        let keys = keys.into_iter().map(|(private, public)| (public, Key(private))).chain([leaf]);
        self.anchors.insert(first, Anchor { end: first + 1, keys: keys.collect(), proof });
        cx.touch(Part::Anchor(first));
    }

    pub(super) fn extend_anchor(&mut self, epoch: u64, cx: &mut Scope) {
        let leaf = self.leaf_in(epoch).map(|it| it.0);
        if let Some((first, anchor)) = self.anchors.iter_mut().next_back()
            && anchor.end == epoch
            && anchor.keys.last().map(|it| it.0) == leaf
        {
            anchor.end += 1;
            cx.touch(Part::Anchor(*first));
        }
    }

    fn leaf_in(&self, epoch: u64) -> Option<([u8; 32], Key)> {
        let (public, private) = self.missed.get(&epoch)?.leaf.as_ref()?;
        Some((public[..].try_into().ok()?, private.clone()))
    }

    pub(super) fn forget_needless_anchors(&mut self, cx: &mut Scope) {
        let is_filled = |first: &u64, it: &mut Anchor| {
            self.missed.range(first..).next().is_none_or(|(epoch, _)| *epoch >= it.end)
        };
        self.anchors.extract_if(.., is_filled).for_each(|(first, _)| cx.touch(Part::Anchor(first)));
        let is_met = |(_, end): &mut (Want, u64)| self.anchors.range(..*end).next().is_none();
        self.notes.request.take_if(is_met).inspect(|_| cx.touch(Part::GapNotes));
    }

    /// The seat has ended. What no anchor leads to becomes undecryptable, and the rest is asked for.
    pub(in crate::group) fn end_seat(&mut self, cx: &mut Scope) {
        self.drop_deposits(cx);
        if !self.is_active() {
            return;
        }
        (self.window, self.request) = (None, None);
        let lost = self.held.values().filter(|it| {
            let may_open =
                self.is_anchored(it.at.epoch) || self.unlocked.contains_key(&it.at.epoch);
            it.is_unread() && (it.is_want() || !may_open)
        });
        for record in Vec::from_iter(lost.map(|it| it.at.record)) {
            self.settle(record, None, cx);
        }
        self.limit_runs(Self::is_anchored, cx);
        // A sender may be unable to check an anchor, so in a later seat it does not speak for all.
        self.lapsed.extend(self.queues.keys());
        self.forget_needless(cx);
        if let Some(last) = self.anchors.values().next_back() {
            self.notes.request = Some((Want::default(), last.end));
            self.ask_again(cx);
        }
    }

    fn is_anchored(&self, epoch: u64) -> bool {
        self.anchors.range(..=epoch).next_back().is_some_and(|(_, it)| epoch < it.end)
    }

    fn ask_again(&mut self, cx: &mut Scope) {
        let epochs = self.wanted();
        if let Some((want, _)) = &mut self.notes.request {
            (want.round, want.epochs) = (cx.device.rng.number() | 1, epochs);
            cx.touch(Part::GapNotes);
        }
    }

    /// Whether an answer could open anything now. While the device is cut off, more messages can come.
    pub(in crate::group) fn awaits_anchored(&self) -> bool {
        self.window.is_none() && !self.anchors.is_empty()
    }

    /// The round of the request for the gaps of seats that have ended, if there are any.
    pub(in crate::group) fn anchored_round(&self) -> Option<u64> {
        self.notes.request.as_ref().map(|(want, _)| want.round)
    }

    /// That request. If not all gaps fit, it starts at a random one, so that none blocks the rest.
    pub(in crate::group) fn anchored_want(&self, cx: &mut Scope) -> Option<GapNote> {
        let (want, end) = self.notes.request.clone()?;
        let mut all = Vec::from_iter(self.anchors.range(..end));
        let start = cx.device.rng.number().checked_rem(all.len() as u64)?;
        all.rotate_left(start as usize);
        let mut request = AnchoredWant { want, gaps: Vec::new() };
        for (first, anchor) in all.into_iter().take(GAPS) {
            request.gaps.push((*first, anchor.proof.clone()));
            if encode(&request).len() > GAP_NOTE_BYTES {
                request.gaps.pop();
            }
        }
        let (round, content) = (request.want.round, encode(&request).into());
        Some(GapNote { asker: cx.device.id, round, content, ..GapNote::default() })
    }

    /// Opens what an answer allows, as [`Self::take`] does.
    pub(in crate::group) fn take_anchored(
        &mut self,
        note: &GapNote,
        cx: &mut Scope,
    ) -> Vec<Opened> {
        let answer: AnchoredAnswer = decode(&note.content).unwrap_or_default();
        let open = |(first, sealed): (u64, Vec<u8>)| {
            let mut keys = self.anchors.get(&first)?.keys.iter().rev();
            let sealed = hawser_mls::SecretBytes::from(sealed);
            let opened = keys.try_fold(sealed, |it, (_, key)| open_answer(&key.0, &it))?;
            decode::<Vec<Share>>(&opened).ok()
        };
        let gaps = Vec::from_iter(answer.into_iter().take(GAPS).filter_map(open));
        let epochs = Vec::from_iter(gaps.iter().flat_map(|it| self.open_shares(it, cx)));
        let mut asks_again = !epochs.is_empty();
        // It may have silenced the other members, which a supplier can do only once.
        if let Some((want, _)) = &mut self.notes.request
            && want.round == note.round
            && !want.tried.contains(&note.supplier)
        {
            want.note_tried(note.supplier);
            asks_again = true;
        }
        let opened = self.open_messages(epochs.into_iter().collect(), cx);
        if asks_again {
            self.ask_again(cx);
        }
        opened
    }

    /// Seals shares that have just opened to their gaps' anchors, before those are wiped.
    pub(super) fn deposit(&mut self, shares: Vec<&Share>, cx: &mut Scope) {
        for (first, anchor) in &self.anchors {
            let own =
                shares.iter().copied().filter(|it| (*first..anchor.end).contains(&it.epoch()));
            let (own, keys) = (Vec::from_iter(own), anchor.keys.iter().map(|it| it.0));
            if !own.is_empty()
                && cx.device.config.persistent
                && self.notes.deposits.len() < DEPOSITS
                && let Some(sealed) = seal_to_all(keys, &own, cx)
            {
                let answer: AnchoredAnswer = vec![(*first, sealed)];
                self.notes.deposits.push_back((cx.device.rng.number() | 1, encode(&answer)));
                cx.touch(Part::GapNotes);
            }
        }
    }

    pub(in crate::group) fn has_deposit(&self) -> bool {
        !self.notes.deposits.is_empty()
    }

    /// The first deposit that the log lacks.
    pub(in crate::group) fn next_deposit(&self, cx: &Scope) -> Option<GapNote> {
        let ((round, content), me) = (self.notes.deposits.front()?.clone(), cx.device.id);
        Some(GapNote { asker: me, supplier: me, round, content: content.into() })
    }

    /// The log has a note with this round. Returns whether it was that deposit.
    pub(in crate::group) fn note_deposited(&mut self, round: u64, cx: &mut Scope) -> bool {
        let is_next = self.notes.deposits.front().is_some_and(|it| it.0 == round);
        if is_next {
            self.notes.deposits.pop_front();
            cx.touch(Part::GapNotes);
        }
        is_next
    }

    pub(super) fn drop_deposits(&mut self, cx: &mut Scope) {
        if !std::mem::take(&mut self.notes.deposits).is_empty() {
            cx.touch(Part::GapNotes);
        }
    }
}
