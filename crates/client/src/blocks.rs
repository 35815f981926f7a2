//! The user's answers: the people whom she has blocked, and the groups that she keeps or declined.
//!
//! The relays keep one list for all of an account's devices, and merge into it whatever a device adds.
//! A device goes on offering what their list lacks, which also restores it after a rollback.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::limits::BLOCKS;
use hawser_protocol::wire::{Answer, Block, BlockList, Refusal, Standing};
use hawser_protocol::{AccountId, GroupId};
use serde::{Deserialize, Serialize};

use crate::consent::Limit;
use crate::context::Context;
use crate::peer::{Peer, Person};
use crate::retry_timer::RetryTimer;
use crate::store::{Key, LoadError, decode, encode};

#[derive(Debug, Default, Serialize, Deserialize)]
struct Saved {
    /// The relays' latest list.
    logged: BlockList,
    /// What that lacks.
    pending: BlockList,
    /// The ids of this device's new blocks that the relays have never had.
    unconfirmed: Vec<u64>,
    /// Its answers are the places that were left unseen. They are offered only with an unblock, with a
    /// later place, or if another device shows one, as otherwise the block says as much. So a blocked
    /// person causes no change to the list.
    /// Its entries are those that an earlier release stored here, which have yet to be signed.
    unsent: BlockList,
    /// The bytes of the trees that were fetched only to judge offers, by whose allowance they took.
    examined: BTreeMap<Option<AccountId>, usize>,
    /// Those whom a later block kept from being unblocked, until the user has been told.
    still_blocked: Vec<Person>,
}

#[derive(Debug, Default)]
pub(crate) struct Blocks {
    saved: Saved,
    /// The logged list with what is pending.
    list: BlockList,
    /// Its entries, less those that say the same as an earlier one.
    shown: Vec<Block>,
    /// The epoch of each answer that has been given since loading, even if it has since made room.
    noted: BTreeMap<(GroupId, Standing), u64>,
    /// Whether a change to the relays' list has been missed.
    is_behind: bool,
    is_sent: bool,
    is_put_off: bool,
    pub(crate) repeat: RetryTimer,
}

impl Blocks {
    pub(crate) fn list(&self) -> &BlockList {
        &self.list
    }

    pub(crate) fn shown(&self) -> &[Block] {
        &self.shown
    }

    fn refresh_shown(&mut self) {
        let mut seen = BTreeSet::new();
        let entries = self.list.entries.iter().filter(|it| seen.insert((it.account, it.group)));
        self.shown = entries.cloned().collect();
    }

    /// The entries that the relays have had. They come with all that was kept before they were made.
    pub(crate) fn confirmed(&self) -> impl Iterator<Item = &Block> {
        self.list.entries.iter().filter(|it| !self.saved.unconfirmed.contains(&it.id))
    }

    /// Whether a block, an unblock or a decline is waiting for the relays.
    pub(crate) fn has_edits(&self) -> bool {
        !(self.saved.pending.entries.is_empty() && self.saved.pending.lifted.is_empty())
    }

    /// Answers alone are not waited for while the relays refuse them.
    pub(crate) fn is_settled(&self) -> bool {
        !self.has_edits() && (!self.has_news() || self.is_put_off)
    }

    /// Whether there is anything to offer, or will be once the relays have shown what is to be signed.
    fn has_news(&self) -> bool {
        !(self.saved.pending.is_empty() && self.saved.unsent.entries.is_empty())
    }

    /// Blocks a person, or declines their request. It has a new id, so no earlier unblock lifts it.
    pub(crate) fn add(
        &mut self,
        person: Person,
        group: Option<GroupId>,
        time_ms: u64,
        cx: &mut Context,
    ) {
        let Person { account, person: handle } = person;
        let mut id = time_ms.max(Block::FIRST_ID + 1);
        while self.list.entries.iter().chain(&self.list.lifted).any(|it| it.id == id) {
            id += 1;
        }
        if group.is_none() && !self.confirmed().any(|it| (it.account, it.group) == (account, None))
        {
            self.saved.unconfirmed.push(id);
        }
        let is_same = |it: &&Block| (it.account, it.group) == (account, group);
        let lifted = self.list.entries.iter().filter(is_same).filter(|it| it.id > 0);
        let lifted = lifted.map(Block::lift).collect();
        let entry = Block { account, handle, group, id, ..Block::default() };
        let entries = vec![cx.identity.sign_block(entry)];
        self.edit(&BlockList { entries, lifted, ..BlockList::default() }, cx);
    }

    /// Lifts the entries about a person that this device has seen.
    pub(crate) fn lift(&mut self, person: AccountId, cx: &mut Context) {
        let lifted =
            self.list.entries.iter().filter(|it| it.account == person).map(Block::lift).collect();
        let is_decline = |it: &mut Answer| it.standing() == Standing::Declined;
        let answers = self.saved.unsent.answers.extract_if(.., is_decline).collect();
        self.saved.examined.retain(|payer, _| payer.is_some_and(|it| it != person));
        self.saved.still_blocked.retain(|it| it.account != person);
        self.edit(&BlockList { lifted, answers, ..BlockList::default() }, cx);
    }

    /// Lifts the declines of a group that the user has now accepted.
    pub(crate) fn lift_declines(&mut self, group: GroupId, cx: &mut Context) {
        let declines = self.list.entries.iter().filter(|it| it.group == Some(group));
        let lifted = declines.map(Block::lift).collect();
        self.edit(&BlockList { lifted, ..BlockList::default() }, cx);
    }

    /// Records how a place stands. Unanswered requests make no room for more, or strangers could
    /// cause changes without end.
    pub(crate) fn note(&mut self, answer: Answer, cx: &mut Context) {
        let (standing, epoch) = (answer.standing(), answer.epoch);
        if self.noted.get(&(answer.group, standing)).is_some_and(|noted| *noted >= epoch)
            || (standing == Standing::Unanswered && self.list.count(standing) >= standing.limit())
        {
            return;
        }
        self.noted.insert((answer.group, standing), epoch);
        if !self.list.news_in(&only(answer.clone())).is_empty() {
            // A forged keep costs nobody a group, and makes nobody a contact.
            let is_kept = standing == Standing::Kept;
            self.edit(&only(if is_kept { answer } else { cx.identity.sign_answer(answer) }), cx);
        }
    }

    /// A place that began at `since` has been left because of the list.
    pub(crate) fn note_left(
        &mut self,
        group: GroupId,
        (since, epoch): (u64, u64),
        cx: &mut Context,
    ) {
        self.saved.unsent.merge(&only(Answer::new(group, since, Standing::Skipped)));
        cx.output.touch(Key::Blocks);
        let answer = Answer::new(group, epoch, Standing::Declined);
        if self.asker(group, 0).is_some() {
            return self.note(answer, cx);
        }
        self.saved.unsent.merge(&only(cx.identity.sign_answer(answer)));
    }

    /// Whether this device has done so, and can have been given another seat there only by an addition.
    pub(crate) fn has_left(&self, group: GroupId, since: u64) -> bool {
        self.saved.unsent.answers.contains(&Answer::new(group, since, Standing::Skipped))
    }

    /// The device has entered a place that began at `since`. An answer that keeps it would cover the
    /// earlier ones too, so it first names those that it left, and that no other device has kept.
    pub(crate) fn offer_skipped(&mut self, group: GroupId, since: u64, cx: &mut Context) {
        let is_earlier = |it: &mut Answer| {
            (it.group, it.standing()) == (group, Standing::Skipped) && it.epoch < since
        };
        let mut answers = Vec::from_iter(self.saved.unsent.answers.extract_if(.., is_earlier));
        if !answers.is_empty() {
            answers.retain(|it| !self.list.keeps(group, it.epoch));
            self.edit(&BlockList { answers, ..BlockList::default() }, cx);
        }
    }

    /// Whose request a place is, if one of the user's devices has shown it as one.
    pub(crate) fn asker(&self, group: GroupId, since: u64) -> Option<Peer> {
        let it = self.list.answer(group, since, Standing::Unanswered)?;
        Some(Peer { device: it.adder, account: it.account, person: it.handle.clone() })
    }

    /// Counts a tree that was fetched for an offer in this person's name, and was of no use.
    pub(crate) fn charge(&mut self, person: AccountId, bytes: usize, cx: &mut Context) {
        *self.saved.examined.entry(self.payer(person)).or_default() += bytes;
        cx.output.touch(Key::Blocks);
    }

    /// Whether another such tree may be fetched.
    pub(crate) fn may_examine(&self, person: AccountId, bytes: Limit) -> bool {
        let examined = &self.saved.examined;
        let own = examined.get(&self.payer(person)).copied().unwrap_or(0);
        !bytes.is_reached(own, examined.values().sum())
    }

    /// All who are not blocked share one allowance, for repeats of declined requests.
    fn payer(&self, person: AccountId) -> Option<AccountId> {
        self.list.blocks(person).then_some(person)
    }

    pub(crate) fn take_still_blocked(&mut self, cx: &mut Context) -> Vec<Person> {
        if !self.saved.still_blocked.is_empty() {
            cx.output.touch(Key::Blocks);
        }
        std::mem::take(&mut self.saved.still_blocked)
    }

    fn edit(&mut self, news: &BlockList, cx: &mut Context) {
        self.list.merge(news);
        self.saved.pending.merge(news);
        self.refresh_shown();
        cx.output.touch(Key::Blocks);
    }

    pub(crate) fn rewind(&mut self) {
        self.is_sent = false;
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) {
        let has_need = self.is_behind || self.has_news();
        if has_need && !std::mem::replace(&mut self.is_sent, true) {
            // Answers go first, as a block must not be logged before what was kept.
            let mut news = self.saved.pending.clone();
            news.answers.truncate(BLOCKS);
            news.entries.truncate(BLOCKS - news.answers.len());
            news.lifted.truncate(BLOCKS - news.answers.len() - news.entries.len());
            cx.request(news, &mut self.repeat);
        }
    }

    pub(crate) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Context) {
        self.is_put_off = true;
        cx.put_off(refusal, &mut self.repeat);
    }

    /// Takes the relays' list, or a change to it. Returns whether it did.
    pub(crate) fn handle_list(&mut self, list: BlockList, cx: &mut Context) -> bool {
        let logged = &self.saved.logged;
        let list = match list.base {
            _ if !list.fits() => return false,
            None => list,
            Some(base) if base == logged.version => {
                let mut whole = logged.clone();
                whole.merge(&list);
                (whole.version, whole.entries) = (list.version, list.entries);
                whole
            }
            Some(_) => {
                if list.version > logged.version {
                    (self.is_behind, self.is_sent) = (true, false);
                }
                return false;
            }
        };
        self.adopt(list);
        self.offer_unsent(cx);
        self.refresh_shown();
        (self.is_behind, self.is_sent, self.is_put_off) = (false, false, false);
        self.repeat.reset();
        cx.output.touch(Key::Blocks);
        true
    }

    /// Signs an earlier release's entries that still stand, and declines what another device shows
    /// although this one has left it.
    fn offer_unsent(&mut self, cx: &mut Context) {
        for stored in std::mem::take(&mut self.saved.unsent.entries) {
            let is_same = |it: &&Block| (it.account, it.group) == (stored.account, stored.group);
            match self.list.entries.iter().filter(is_same).map(|it| it.id).max() {
                None | Some(Block::FIRST_ID..) => {}
                // Another device may have queued an unblock, which must lift this too.
                Some(0) => {
                    let entries =
                        vec![cx.identity.sign_block(Block { id: Block::FIRST_ID, ..stored })];
                    self.edit(&BlockList { entries, ..BlockList::default() }, cx);
                }
                Some(_) => {
                    let person = Person { account: stored.account, person: stored.handle };
                    self.add(person, stored.group, cx.log_ms(), cx);
                }
            }
        }
        let is_shown = |it: &mut Answer| {
            it.standing() == Standing::Declined
                && self.list.answer(it.group, 0, Standing::Unanswered).is_some()
        };
        let answers = self.saved.unsent.answers.extract_if(.., is_shown).collect();
        self.edit(&BlockList { answers, ..BlockList::default() }, cx);
    }

    fn adopt(&mut self, list: BlockList) {
        let Saved { logged, pending, unconfirmed, examined, still_blocked, .. } = &mut self.saved;
        let was_blocked = |account| self.list.blocks(account);
        let unblocked = pending.lifted.iter().filter(|it| it.group.is_none());
        let unblocked =
            Vec::from_iter(unblocked.map(|it| it.account).filter(|it| !was_blocked(*it)));
        if logged.version < list.version && list.version < Block::FIRST_ID {
            // With no ids, nothing tells the block that was meant from a later one.
            pending.lifted.retain(|it| it.id > 0);
        }
        let mut own = list.losses_since(logged);
        own.merge(pending);
        self.list = list.clone();
        self.list.merge(&own);
        *pending = list.news_in(&self.list);
        *logged = list;
        unconfirmed.retain(|id| pending.entries.iter().any(|it| it.id == *id));
        examined.retain(|payer, _| payer.is_none_or(|it| self.list.blocks(it)));
        for it in self.list.entries.iter().filter(|it| it.group.is_none()) {
            let person = Person { account: it.account, person: it.handle.clone() };
            if unblocked.contains(&it.account) && !still_blocked.contains(&person) {
                still_blocked.push(person);
            }
        }
    }

    pub(crate) fn save(&self) -> Vec<u8> {
        encode(&self.saved)
    }

    pub(crate) fn load(&mut self, bytes: &[u8]) -> Result<(), LoadError> {
        self.saved = decode(bytes)?;
        self.list = self.saved.logged.clone();
        self.list.merge(&self.saved.pending);
        self.refresh_shown();
        Ok(())
    }
}

fn only(answer: Answer) -> BlockList {
    BlockList { answers: vec![answer], ..BlockList::default() }
}
