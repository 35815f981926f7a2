//! Which records hold answers for a device that missed some epochs, so that it can be served those alone.

use hawser_protocol::wire::GapNote;
use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use crate::paged_map::PagedMap;

/// A removed device may log so many requests at once, and then one in each interval.
const BURST: u64 = 16;
const INTERVAL_MS: u64 = 60 * 60 * 1000;
/// After this long, a request that still stands is logged again.
const REQUEST_MS: u64 = 7 * 24 * INTERVAL_MS;
/// The most answers that are listed for a device: by any one other, by itself, and in all.
const BY_ANOTHER: usize = 2;
const BY_ITSELF: usize = 32;
const ANSWERS: usize = 128;
/// Each note has so many mailboxes checked for expiry, which outpaces their growth.
const CHECKS: usize = 4;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct GapNotes {
    mailboxes: PagedMap<(GroupId, DeviceId), Mailbox>,
    next_checked: (GroupId, DeviceId),
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Mailbox {
    /// Of the latest request.
    round: u64,
    asked_ms: u64,
    /// When the whole burst of requests will have come back.
    rested_ms: u64,
    /// The time of the latest note.
    time_ms: u64,
    /// How many answers there have been.
    count: u64,
    answers: Vec<Listed>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Listed {
    /// How many came before it.
    pub(crate) serial: u64,
    pub(crate) record: u64,
    supplier: DeviceId,
}

impl GapNotes {
    pub(crate) fn mailbox(&self, group: GroupId, asker: DeviceId) -> Option<&Mailbox> {
        self.mailboxes.get(&(group, asker))
    }

    /// Takes the note in this record. Records are kept for `kept_ms`.
    pub(super) fn apply(
        &mut self,
        (group, record): (GroupId, u64),
        note: &GapNote,
        time_ms: u64,
        kept_ms: u64,
    ) {
        let mut mailbox = self.mailboxes.remove(&(group, note.asker)).unwrap_or_default();
        mailbox.time_ms = time_ms;
        if note.supplier == DeviceId::default() {
            (mailbox.round, mailbox.asked_ms) = (note.round, time_ms);
            mailbox.rested_ms = mailbox.rested_ms.max(time_ms).saturating_add(INTERVAL_MS);
        } else {
            mailbox.list(record, note);
        }
        self.mailboxes.insert((group, note.asker), mailbox);

        let next = self.mailboxes.iter_from(&self.next_checked).take(CHECKS + 1);
        let next = Vec::from_iter(next.map(|(key, it)| (*key, it.time_ms)));
        self.next_checked = next.get(CHECKS).map(|it| it.0).unwrap_or_default();
        for (key, _) in next.iter().filter(|(_, last_ms)| last_ms.saturating_add(kept_ms) < time_ms)
        {
            self.mailboxes.remove(key);
        }
    }
}

impl Mailbox {
    /// The round of the request that stands, or 0.
    pub(crate) fn round(&self, time_ms: u64) -> u64 {
        if time_ms.saturating_sub(self.asked_ms) < REQUEST_MS { self.round } else { 0 }
    }

    pub(crate) fn has_asked(&self) -> bool {
        self.round != 0
    }

    pub(crate) fn may_ask(&self, time_ms: u64) -> bool {
        self.rested_ms.saturating_sub(time_ms) <= (BURST - 1) * INTERVAL_MS
    }

    /// The first answer from this serial on. One that lies ahead is from a mailbox that has expired.
    pub(crate) fn answer(&self, next: u64) -> Option<Listed> {
        self.answers.iter().copied().find(|it| it.serial >= next || next > self.count)
    }

    /// Where there is no room, the person who has listed most loses their oldest.
    fn list(&mut self, record: u64, note: &GapNote) {
        let (supplier, answers) = (note.supplier, &mut self.answers);
        answers.push(Listed { serial: self.count, record, supplier });
        self.count += 1;
        let most = if supplier == note.asker { BY_ITSELF } else { BY_ANOTHER };
        let surplus = if answers.iter().filter(|it| it.supplier == supplier).count() > most {
            answers.iter().position(|it| it.supplier == supplier)
        } else if answers.len() > ANSWERS {
            // A person's devices share a partition.
            let partition = |at: usize| answers[at].supplier.partition();
            let others =
                |at: &usize| (0..=ANSWERS).filter(|it| partition(*it) != partition(*at)).count();
            (0..=ANSWERS).min_by_key(others)
        } else {
            None
        };
        surplus.into_iter().for_each(|at| _ = answers.remove(at));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn device(person: u16, number: u64) -> DeviceId {
        DeviceId::from_bytes((u128::from(number) << 64 | u128::from(person)).to_be_bytes())
    }

    #[test]
    fn one_persons_devices_cannot_push_out_anothers_answer() {
        let (mut notes, group, asker) = (GapNotes::default(), GroupId::default(), device(1, 1));
        let suppliers = [device(2, 1)].into_iter().chain((0..1000).map(|it| device(3, it / 5)));
        for (record, supplier) in (0..).zip(suppliers) {
            notes.apply((group, record), &GapNote { asker, supplier, ..<_>::default() }, 0, 1);
        }
        let mailbox = notes.mailbox(group, asker).unwrap();
        assert_eq!((mailbox.answers.len(), mailbox.answer(0).unwrap().record), (ANSWERS, 0));
    }

    #[test]
    fn expired_mailboxes_do_not_pile_up() {
        let mut notes = GapNotes::default();
        for time_ms in 0..10_000u64 {
            let asker = device(1, time_ms.wrapping_mul(0x9e37_79b9_7f4a_7c15));
            notes.apply(<_>::default(), &GapNote { asker, ..<_>::default() }, time_ms, 100);
        }
        assert!((100..200).contains(&notes.mailboxes.len()));
    }
}
