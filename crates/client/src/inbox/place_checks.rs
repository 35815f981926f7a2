//! Asking a group's leader about the user's place, before a seat is left on an earlier answer of hers.
//!
//! A device that sleeps keeps its seat, so adding her again seats only those that had left. Only the
//! relays can tell it of that. Their word is enough, as it can at most make the device stay, or take
//! back an acceptance, which they could as well withhold.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::GroupId;
use hawser_protocol::wire::{Ask, SeatList, SeatQuery};

use crate::context::Context;
use crate::peer::Peer;
use crate::retry_timer::RetryTimer;

/// A check's id is its seat's epoch with this bit, which no removal's query has.
const ID_BIT: u64 = 1 << 63;
/// Catching up waits for checks until they have been repeated this often, as a shard may be down.
const AWAITED_REPEATS: u8 = 3;

/// The latest seat that was given back to another of the user's devices during one of this device's.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Readdition {
    pub(crate) epoch: u64,
    /// The relays forget this when that seat ends.
    pub(crate) adder: Option<Peer>,
}

#[derive(Debug)]
struct Question {
    epoch: u64,
    is_sent: bool,
}

/// None of this is saved.
#[derive(Debug, Default)]
pub(crate) struct PlaceChecks {
    questions: BTreeMap<GroupId, Question>,
    /// The epoch of the seat that was last checked, and what that showed.
    answers: BTreeMap<GroupId, (u64, Option<Readdition>)>,
    /// The groups that she has accepted, and is no longer in.
    pub(crate) former_groups: BTreeSet<GroupId>,
    pub(crate) repeat: RetryTimer,
}

impl PlaceChecks {
    /// Asks about the seat that began at this epoch, unless that is being done.
    pub(crate) fn ask(&mut self, group: GroupId, epoch: u64) {
        if self.asked_epoch(group) != Some(epoch) {
            self.questions.insert(group, Question { epoch, is_sent: false });
        }
    }

    pub(crate) fn asked_epoch(&self, group: GroupId) -> Option<u64> {
        self.questions.get(&group).map(|it| it.epoch)
    }

    /// Whether it answers any check, even one that has ended.
    pub(crate) fn is_answer(list: &SeatList) -> bool {
        list.id & ID_BIT != 0
    }

    pub(crate) fn is_answered_by(&self, list: &SeatList) -> bool {
        self.asked_epoch(list.group).is_some_and(|epoch| list.id == ID_BIT | epoch)
    }

    pub(crate) fn note_answer(&mut self, group: GroupId, readdition: Option<Readdition>) {
        let Some(Question { epoch, .. }) = self.questions.remove(&group) else { return };
        self.answers.insert(group, (epoch, readdition));
        self.repeat.progress();
    }

    pub(crate) fn is_checked(&self, group: GroupId, epoch: u64) -> bool {
        self.answers.get(&group).is_some_and(|it| it.0 == epoch)
    }

    pub(crate) fn readdition(&self, group: GroupId, epoch: u64) -> Option<&Readdition> {
        let (first, readdition) = self.answers.get(&group)?;
        readdition.as_ref().filter(|it| *first == epoch || (*first..it.epoch).contains(&epoch))
    }

    /// The epoch of the last readdition that was reported, if its adder is not known.
    pub(crate) fn unattributed_epoch(&self, group: GroupId) -> Option<u64> {
        self.answers.get(&group)?.1.as_ref().filter(|it| it.adder.is_none()).map(|it| it.epoch)
    }

    pub(crate) fn forget(&mut self, group: GroupId) {
        self.questions.remove(&group);
        self.answers.remove(&group);
    }

    pub(crate) fn is_awaited(&self) -> bool {
        !self.questions.is_empty() && self.repeat.tries() < AWAITED_REPEATS
    }

    pub(crate) fn rewind(&mut self) {
        self.questions.values_mut().for_each(|it| it.is_sent = false);
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) {
        if self.questions.is_empty() {
            return self.repeat.reset();
        }
        for (&group, Question { epoch, is_sent }) in &mut self.questions {
            if !std::mem::replace(is_sent, true) {
                let query = SeatQuery::new(ID_BIT | *epoch, *epoch, &BTreeSet::new());
                let query = Some(SeatQuery { is_about_own_place: true, ..query }.into());
                cx.output.request(Ask { group, query, ..Ask::default() }.into());
            }
        }
        cx.arm(&mut self.repeat);
    }
}
