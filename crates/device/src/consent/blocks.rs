//! The user's answers: the people whom she has blocked, and the groups that she keeps.
//!
//! The relays keep one list for all of an account's devices, and merge into it whatever a device adds.
//! A device goes on offering what their list lacks, which also restores it after a rollback.
//!
//! What an edge shows of that list is acted on, but kept apart and never offered. Otherwise a lying edge
//! could have the device itself write whatever the edge liked. An answer that only an edge has shown
//! counts only with a signature of the user's, since a group's consent outlasts the list.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::limits::BLOCKS;
use hawser_protocol::wire::{Answer, Block, BlockList, Refusal, Standing};
use hawser_protocol::{AccountId, GroupId};
use serde::{Deserialize, Serialize};

use crate::base::peer::Person;
use crate::base::retry_timer::RetryTimer;
use crate::context::Context;
use crate::store::{Key, LoadError, decode, encode};

#[derive(Debug, Default, Serialize, Deserialize)]
struct Saved {
    /// The latest list that a relay has shown. Once an edge has shown another, it
    /// also has what the device has added since.
    logged: BlockList,
    /// What the latest list lacks, whoever showed it.
    pending: BlockList,
    /// Those whom a later block kept from being unblocked, until the user has been told.
    still_blocked: Vec<Person>,
}

/// What edges have shown since a relay last showed the list. If there is any, it is stored after [`Saved`].
#[derive(Debug, Default, Serialize, Deserialize)]
struct Hearsay {
    latest: BlockList,
    /// Every lift among it, so that no edge can bring a signed block back.
    lifts: BlockList,
}

#[derive(Debug, Default)]
pub(crate) struct Blocks {
    saved: Saved,
    hearsay: Option<Hearsay>,
    /// Whether the device is connected through an edge.
    pub(crate) is_on_edge: bool,
    /// The latest list with what is pending.
    list: BlockList,
    /// One entry for each person who is blocked.
    shown: Vec<Block>,
    /// The epoch of each answer that has been given since loading, even if it has since made room.
    noted: BTreeMap<(GroupId, Standing), u64>,
    /// Whether a change to the relays' list may have been missed.
    is_behind: bool,
    is_sent: bool,
    is_put_off: bool,
    pub(crate) repeat: RetryTimer,
}

impl Blocks {
    pub(crate) fn list(&self) -> &BlockList {
        &self.list
    }

    /// The version for a Hello. After an edge's list it is one that no list has, so that a whole one comes.
    pub(crate) fn version(&self) -> u64 {
        if self.hearsay.is_some() { u64::MAX } else { self.saved.logged.version }
    }

    fn latest(&self) -> &BlockList {
        self.hearsay.as_ref().map_or(&self.saved.logged, |it| &it.latest)
    }

    /// The list that a relay last showed and what the device has added, if an edge has shown another.
    pub(crate) fn without_hearsay(&self) -> Option<[&BlockList; 2]> {
        self.hearsay.as_ref().map(|_| [&self.saved.logged, &self.saved.pending])
    }

    /// Whether an edge has shown this entry as lifted, whatever it shows now.
    pub(crate) fn was_lifted(&self, entry: &Block) -> bool {
        let mut lifts = self.hearsay.iter().flat_map(|it| &it.lifts.lifted);
        lifts.any(|it| (it.account, it.id) == (entry.account, entry.id))
    }

    pub(crate) fn shown(&self) -> &[Block] {
        &self.shown
    }

    fn refresh_shown(&mut self) {
        let mut seen = BTreeSet::new();
        let entries =
            self.list.entries.iter().filter(|it| it.blocked().is_some_and(|it| seen.insert(it)));
        self.shown = entries.cloned().collect();
    }

    /// Whether a block or an unblock is waiting for the relays.
    pub(crate) fn has_edits(&self) -> bool {
        !(self.saved.pending.entries.is_empty() && self.saved.pending.lifted.is_empty())
    }

    /// Answers alone are not waited for while the relays refuse them.
    pub(crate) fn is_settled(&self) -> bool {
        !self.has_edits() && (self.saved.pending.is_empty() || self.is_put_off)
    }

    /// Whether an answer of this kind is on its way to the relays.
    pub(crate) fn is_telling(&self, standing: Standing) -> bool {
        !self.is_put_off && self.has_untold(standing)
    }

    /// Whether they lack one.
    pub(crate) fn has_untold(&self, standing: Standing) -> bool {
        self.saved.pending.count(standing) > 0
    }

    /// Has the relays' list read again.
    pub(crate) fn refresh(&mut self) {
        (self.is_behind, self.is_sent) = (true, false);
    }

    /// Whether that has been done, or the relays have put it off.
    pub(crate) fn is_fresh(&self) -> bool {
        !self.is_behind || self.is_put_off
    }

    /// Blocks a person. The entry has a new id, so no earlier unblock lifts it.
    pub(crate) fn add(&mut self, Person { account, person: handle }: Person, cx: &mut Context) {
        let mut id = cx.log_ms().max(Block::FIRST_ID + 1);
        while self.list.entries.iter().chain(&self.list.lifted).any(|it| it.id == id) {
            id += 1;
        }
        let is_hers = |it: &&Block| it.account == account || is_named(it, &handle);
        let earlier = self.list.entries.iter().filter(is_hers).filter(|it| it.id > 0);
        let lifted = earlier.map(Block::lift).collect();
        let entries =
            vec![cx.identity.sign_block(Block { account, handle, id, ..Block::default() })];
        self.edit(&BlockList { entries, lifted, ..BlockList::default() }, cx);
    }

    /// Lifts the entries about a person that this device has seen.
    pub(crate) fn lift(&mut self, person: AccountId, cx: &mut Context) {
        let lifted =
            self.list.entries.iter().filter(|it| it.account == person).map(Block::lift).collect();
        self.saved.still_blocked.retain(|it| it.account != person);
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
            self.edit(&only(cx.identity.sign_answer(answer)), cx);
        }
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
        let has_need = self.is_behind || !self.saved.pending.is_empty();
        if has_need && !std::mem::replace(&mut self.is_sent, true) {
            // Answers go first, or the block would make requests of groups that were kept.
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
        let logged = self.latest();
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
                    self.refresh();
                }
                return false;
            }
        };
        self.adopt(list);
        self.refresh_shown();
        (self.is_behind, self.is_sent, self.is_put_off) = (false, false, false);
        self.repeat.reset();
        cx.output.touch(Key::Blocks);
        true
    }

    fn adopt(&mut self, list: BlockList) {
        let Saved { logged, pending, still_blocked } = &mut self.saved;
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
        let offered = std::mem::replace(pending, list.news_in(&self.list));
        if self.is_on_edge {
            logged.merge(&offered);
            let Hearsay { latest, lifts } = self.hearsay.get_or_insert_default();
            lifts.merge(&BlockList { lifted: list.lifted.clone(), ..BlockList::default() });
            *latest = list;
        } else {
            (*logged, self.hearsay) = (list, None);
        }
        for it in self.list.entries.iter().filter(|it| it.group.is_none()) {
            let person = Person { account: it.account, person: it.handle.clone() };
            if unblocked.contains(&it.account) && !still_blocked.contains(&person) {
                still_blocked.push(person);
            }
        }
    }

    pub(crate) fn save(&self) -> Vec<u8> {
        match &self.hearsay {
            Some(hearsay) => encode(&(&self.saved, hearsay)),
            None => encode(&self.saved),
        }
    }

    pub(crate) fn load(&mut self, bytes: &[u8]) -> Result<(), LoadError> {
        (self.saved, self.hearsay) = match decode(bytes) {
            Ok((saved, hearsay)) => (saved, Some(hearsay)),
            Err(_) => (decode(bytes)?, None),
        };
        self.list = self.latest().clone();
        self.list.merge(&self.saved.pending);
        self.refresh_shown();
        Ok(())
    }
}

/// Whether this blocks a person with this handle. A restore may have given that to another account.
fn is_named(entry: &Block, handle: &str) -> bool {
    entry.blocked().is_some() && !handle.is_empty() && entry.handle == handle
}

fn only(answer: Answer) -> BlockList {
    BlockList { answers: vec![answer], ..BlockList::default() }
}
