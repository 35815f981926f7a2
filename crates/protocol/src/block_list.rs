//! Reading and merging block lists. Relays and devices merge alike, and merging twice changes nothing.

mod stored;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::limits::{BLOCKS, HANDLE_BYTES, KEPT_PLACES, LOOKUP_BLOCKS, OTHER_PLACES};
use crate::statement::Statement;
use crate::wire::{AccountId, Answer, Block, BlockList, Certificate, DeviceId, GroupId, Standing};

const SIGNATURE_BYTES: usize = 64;
const STANDINGS: [Standing; 5] = [
    Standing::Accepted,
    Standing::Kept,
    Standing::Declined,
    Standing::Unanswered,
    Standing::Skipped,
];

impl Standing {
    /// How many Answers of this kind a list holds.
    pub fn limit(self) -> usize {
        if self.is_kept() { KEPT_PLACES } else { OTHER_PLACES }
    }

    /// Whether the place is an ordinary group on one of the person's devices.
    pub fn is_kept(self) -> bool {
        matches!(self, Self::Kept | Self::Accepted)
    }
}

impl Block {
    /// New entries have higher ids. One with exactly this id restates one that had none, and is lifted
    /// with that.
    pub const FIRST_ID: u64 = 1 << 32;

    /// The person whom it blocks. Earlier releases also made entries for declined requests.
    pub fn blocked(&self) -> Option<AccountId> {
        self.group.is_none().then_some(self.account)
    }

    /// Whether this device made it, for its own account's list.
    pub fn is_signed_by(&self, device: &Certificate) -> bool {
        Statement::block(device.account(), self).is_signed_by(&device.device_key, &self.signature)
    }

    /// What a Lookup calls it, in this person's list. Only those who have seen its signature can tell.
    /// It has the form of a device's id, so that every release's attestation covers it.
    pub fn fingerprint(&self, owner: AccountId) -> DeviceId {
        let (owner, account) = (owner.to_bytes(), self.account.to_bytes());
        let group = Vec::from_iter(self.group.iter().flat_map(|it| it.to_bytes()));
        let digest = hawser_mls::hash(&[
            b"hawser block's fingerprint",
            &owner,
            &account,
            &self.signature,
            &group,
        ]);
        DeviceId { high: self.id, low: u64::from_be_bytes(std::array::from_fn(|at| digest[at])) }
    }

    /// What lifts it.
    pub fn lift(&self) -> Self {
        Self { signature: <_>::default(), ..self.clone() }
    }

    fn key(&self) -> (AccountId, u64, Option<GroupId>) {
        (self.account, self.id, self.group)
    }
}

impl Answer {
    /// Says no more than how a place stands.
    pub fn new(group: GroupId, epoch: u64, standing: Standing) -> Self {
        Self { group, epoch, standing: standing.into(), ..Self::default() }
    }

    /// Whether this device gave it, for its own account's list.
    pub fn is_signed_by(&self, device: &Certificate) -> bool {
        Statement::answer(device.account(), self).is_signed_by(&device.device_key, &self.signature)
    }

    fn key(&self) -> (GroupId, Standing) {
        (self.group, self.standing())
    }
}

/// What some groups' answers cover.
#[derive(Default)]
struct Epochs {
    latest: BTreeMap<(GroupId, Standing), u64>,
    skipped: BTreeSet<(GroupId, u64)>,
}

impl Epochs {
    fn insert(&mut self, answer: &Answer) {
        if answer.standing() == Standing::Skipped {
            self.skipped.insert((answer.group, answer.epoch));
        } else {
            let epoch = self.latest.entry(answer.key()).or_default();
            *epoch = answer.epoch.max(*epoch);
        }
    }

    /// Whether this would add nothing.
    fn cover(&self, answer: &Answer) -> bool {
        let (group, own) = answer.key();
        let covers = |it| self.latest.get(&(group, it)).is_some_and(|epoch| *epoch >= answer.epoch);
        covers(own)
            || (own == Standing::Skipped && self.skipped.contains(&(group, answer.epoch)))
            || (own == Standing::Kept && covers(Standing::Accepted))
            || (own == Standing::Unanswered && STANDINGS.into_iter().any(covers))
    }
}

impl BlockList {
    /// Whether it is within the limits.
    pub fn fits(&self) -> bool {
        let blocks = self.entries.iter().chain(&self.lifted).map(|it| (&it.handle, &it.signature));
        let mut facts = blocks.chain(self.answers.iter().map(|it| (&it.handle, &it.signature)));
        self.entries.len().max(self.lifted.len()) <= BLOCKS
            && STANDINGS.into_iter().all(|it| self.count(it) <= it.limit())
            && facts.all(|(handle, signature)| {
                handle.len() <= HANDLE_BYTES && signature.len() <= SIGNATURE_BYTES
            })
    }

    /// How many entries, lifts and answers it has.
    pub fn len(&self) -> usize {
        self.entries.len() + self.lifted.len() + self.answers.len()
    }

    /// Whether it has none of those.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// How many of its answers are of this kind.
    pub fn count(&self, standing: Standing) -> usize {
        self.answers.iter().filter(|it| it.standing() == standing).count()
    }

    /// Whether this person is blocked.
    pub fn blocks(&self, person: AccountId) -> bool {
        self.entries.iter().any(|it| it.blocked() == Some(person))
    }

    /// Whether it has every lift that was ever merged in. Otherwise a lifted block could be added again.
    pub fn has_every_lift(&self) -> bool {
        self.lifted.len() < BLOCKS
    }

    /// Whether this list of `owner`'s has the block with this fingerprint, which was then never lifted.
    pub fn upholds(&self, owner: AccountId, fingerprint: DeviceId) -> bool {
        let alike = self.entries.iter().filter(|it| it.id == fingerprint.high);
        self.has_every_lift()
            && alike.take(LOOKUP_BLOCKS).any(|it| it.fingerprint(owner) == fingerprint)
    }

    /// The answer of this kind that covers a place which began at this epoch.
    pub fn answer(&self, group: GroupId, since: u64, standing: Standing) -> Option<&Answer> {
        self.answers.iter().find(|it| it.key() == (group, standing) && it.epoch >= since)
    }

    /// Whether the person keeps a place that began at this epoch.
    pub fn keeps(&self, group: GroupId, since: u64) -> bool {
        self.answers
            .iter()
            .any(|it| it.group == group && it.epoch >= since && it.standing().is_kept())
    }

    /// What another list would add to this one.
    pub fn news_in(&self, other: &Self) -> Self {
        let mut lifts = BTreeSet::from_iter(self.lifted.iter().map(Block::key));
        let lifted =
            other.lifted.iter().filter(|it| lifts.insert(it.key())).map(Block::lift).collect();
        let mut known = BTreeSet::from_iter(self.entries.iter().map(Block::key));
        let is_new = |it: &&Block| !is_lifted(it, &lifts) && known.insert(it.key());
        let entries = other.entries.iter().filter(is_new);
        let entries =
            entries.map(|it| Block { signature: detached(&it.signature), ..it.clone() }).collect();

        let groups = BTreeSet::from_iter(other.answers.iter().map(|it| it.group));
        let mut epochs = Epochs::default();
        let own = self.answers.iter().filter(|it| groups.contains(&it.group));
        own.for_each(|it| epochs.insert(it));
        let mut answers = Vec::new();
        for answer in &other.answers {
            if !epochs.cover(answer) {
                epochs.insert(answer);
                answers.push(Answer { signature: detached(&answer.signature), ..answer.clone() });
            }
        }
        Self { entries, lifted, answers, ..Self::default() }
    }

    /// Adds all that another list says. The oldest of each kind make room, but a blocked person never
    /// does for a declined request.
    pub fn merge(&mut self, other: &Self) {
        let news = self.news_in(other);
        let lifts = BTreeSet::from_iter(news.lifted.iter().map(Block::key));
        self.entries.retain(|it| !is_lifted(it, &lifts));
        self.entries.extend(news.entries);
        drop_oldest(&mut self.entries, BLOCKS, |it| it.group.is_some());
        drop_oldest(&mut self.entries, BLOCKS, |_| true);
        self.lifted.extend(news.lifted);
        drop_oldest(&mut self.lifted, BLOCKS, |_| true);

        let groups = BTreeSet::from_iter(news.answers.iter().map(|it| it.group));
        let mut later = Epochs::default();
        self.answers.extend(news.answers);
        self.answers.reverse();
        self.answers.retain(|it| {
            let is_outdated = later.cover(it);
            if groups.contains(&it.group) {
                later.insert(it);
            }
            !is_outdated
        });
        self.answers.reverse();
        for standing in STANDINGS {
            let most = self.answers.len() - self.count(standing).saturating_sub(standing.limit());
            drop_oldest(&mut self.answers, most, |it| it.standing() == standing);
        }
    }

    /// What this list has lost of an earlier one, apart from what may have made room.
    pub fn losses_since(&self, earlier: &Self) -> Self {
        let mut lost = self.news_in(earlier);
        if self.entries.len().max(self.lifted.len()) >= BLOCKS {
            (lost.entries, lost.lifted) = Default::default();
        }
        // Such an entry may have been taken off the list before lifts were recorded.
        lost.entries.retain(|it| it.id > 0 || self.version < earlier.version);
        for full in STANDINGS.into_iter().filter(|it| self.count(*it) >= it.limit()) {
            lost.answers.retain(|it| it.standing() != full);
        }
        lost
    }
}

/// A copy that does not keep the whole frame in which it came in memory.
fn detached(signature: &[u8]) -> Bytes {
    Bytes::copy_from_slice(signature)
}

fn is_lifted(entry: &Block, lifts: &BTreeSet<(AccountId, u64, Option<GroupId>)>) -> bool {
    let has = |id| [entry.group, None].iter().any(|it| lifts.contains(&(entry.account, id, *it)));
    has(entry.id) || (entry.id == Block::FIRST_ID && has(0))
}

fn drop_oldest<T>(items: &mut Vec<T>, most: usize, may_go: impl Fn(&T) -> bool) {
    let mut surplus = items.len().saturating_sub(most);
    items.retain(|it| {
        let goes = surplus > 0 && may_go(it);
        surplus -= usize::from(goes);
        !goes
    });
}
