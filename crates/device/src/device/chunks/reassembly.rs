//! Putting chunks together, and keeping what an interrupted download had brought.

use bytes::Bytes;
use hawser_protocol::GroupId;
use hawser_protocol::chunks::SLOTS;
use hawser_protocol::limits::FRAME_BYTES;
use hawser_protocol::wire::{Chunk, Resume};

use crate::base::event::{Task, Transfer};

/// How many interrupted downloads are kept, besides those in progress.
const INTERRUPTED: usize = SLOTS;

struct Partial {
    group: GroupId,
    /// `None` once it has been interrupted.
    slot: Option<u32>,
    size: u32,
    bytes: Vec<u8>,
}

impl Partial {
    fn transfer(&self) -> Transfer {
        let (done, total) = (self.bytes.len() as u64, self.size.into());
        Transfer { group: self.group, task: Task::Keys, done, total }
    }

    /// Whether it has the same bytes as a chunk, as far as they overlap.
    fn agrees_with(&self, chunk: &Chunk) -> bool {
        self.bytes[chunk.offset as usize..].iter().zip(&chunk.bytes).all(|(a, b)| a == b)
    }
}

/// What a chunk has led to.
pub(super) enum Step {
    Nothing,
    Progress(Transfer),
    /// The device has more of this download already.
    Resume(Resume),
    Finished(Bytes),
}

#[derive(Default)]
pub(super) struct Reassembly {
    /// Oldest first.
    partials: Vec<Partial>,
}

impl Reassembly {
    pub(super) fn transfers(&self) -> impl Iterator<Item = Transfer> {
        self.partials.iter().rev().map(Partial::transfer)
    }

    pub(super) fn is_downloading(&self) -> bool {
        self.partials.iter().any(|it| it.slot.is_some())
    }

    /// The connection has ended.
    pub(super) fn interrupt(&mut self) {
        self.partials.iter_mut().for_each(|it| it.slot = None);
    }

    /// Drops the interrupted downloads of groups that have done without them.
    pub(super) fn retain(&mut self, is_waiting: impl Fn(GroupId) -> bool) {
        self.partials.retain(|it| it.slot.is_some() || is_waiting(it.group));
    }

    /// `None` if no relay should have sent it.
    pub(super) fn take(&mut self, chunk: &Chunk) -> Option<Step> {
        let Chunk { group, slot, size, offset, .. } = *chunk;
        let end = u64::from(offset) + chunk.bytes.len() as u64;
        if slot as usize >= SLOTS || size as usize > FRAME_BYTES || end > size.into() {
            return None;
        }
        if offset == 0 {
            self.partials.iter_mut().for_each(|it| _ = it.slot.take_if(|it| *it == slot));
            if size == 0 {
                return Some(Step::Nothing);
            }
            self.begin(chunk);
        }
        let is_meant = |it: &Partial| (it.group, it.slot, it.size) == (group, Some(slot), size);
        let index = self.partials.iter().position(is_meant)?;
        let partial = &mut self.partials[index];
        let (before, mut known) =
            (partial.transfer(), partial.bytes.len().checked_sub(offset as usize)?);
        if !partial.agrees_with(chunk) {
            partial.bytes.truncate(offset as usize);
            known = 0;
        }
        partial.bytes.extend_from_slice(chunk.bytes.get(known..).unwrap_or_default());
        Some(if end == size.into() {
            Step::Finished(self.partials.remove(index).bytes.into())
        } else if offset == 0 && known > chunk.bytes.len() {
            let digest = hawser_mls::hash(&[&partial.bytes]).to_vec().into();
            Step::Resume(Resume { group, slot, size, offset: known as u32, digest })
        } else if offset == 0 || partial.transfer().is_news_after(&before) {
            Step::Progress(partial.transfer())
        } else {
            Step::Nothing
        })
    }

    /// Gives a download its slot, and the bytes of an interrupted one that began in the same way.
    fn begin(&mut self, first: &Chunk) {
        let Chunk { group, slot, size, .. } = *first;
        let is_same = |it: &mut Partial| {
            (it.group, it.slot, it.size) == (group, None, size) && it.agrees_with(first)
        };
        let bytes = self.partials.extract_if(.., is_same).next().map(|it| it.bytes);
        let mut interrupted = self.partials.iter().filter(|it| it.slot.is_none()).count();
        self.partials.retain(|it| {
            let is_surplus = it.slot.is_none() && interrupted > INTERRUPTED;
            interrupted -= usize::from(is_surplus);
            !is_surplus
        });
        self.partials.push(Partial {
            group,
            slot: Some(slot),
            size,
            bytes: bytes.unwrap_or_default(),
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(
        reassembly: &mut Reassembly,
        whole: &'static str,
        from: u32,
        to: usize,
    ) -> Option<Step> {
        let (size, bytes) = (whole.len() as u32, whole[from as usize..to].into());
        reassembly.take(&Chunk { size, offset: from, bytes, ..Chunk::default() })
    }

    /// It has had six bytes of "abcdefgh", and then the first two on a new connection.
    fn resumed() -> Reassembly {
        let mut reassembly = Reassembly::default();
        take(&mut reassembly, "abcdefgh", 0, 6);
        reassembly.interrupt();
        let Some(Step::Resume(resume)) = take(&mut reassembly, "abcdefgh", 0, 2) else {
            panic!("it does not ask to resume");
        };
        assert_eq!((resume.offset, &resume.digest[..]), (6, &hawser_mls::hash(&[b"abcdef"])[..]));
        reassembly
    }

    #[test]
    fn an_interrupted_download_goes_on_from_where_it_stopped() {
        let end = take(&mut resumed(), "abcdefgh", 6, 8);
        assert!(matches!(end, Some(Step::Finished(bytes)) if bytes == "abcdefgh"));
    }

    #[test]
    fn bytes_that_differ_from_the_new_relays_are_replaced() {
        let mut reassembly = resumed();
        take(&mut reassembly, "abXdeYgh", 2, 5);
        let end = take(&mut reassembly, "abXdeYgh", 5, 8);
        assert!(matches!(end, Some(Step::Finished(bytes)) if bytes == "abXdeYgh"));
    }

    #[test]
    fn a_gap_is_refused_and_unfinished_downloads_do_not_pile_up() {
        let mut reassembly = resumed();
        assert!(take(&mut reassembly, "abcdefgh", 7, 8).is_none());
        for size in 2..100 {
            reassembly.take(&Chunk { size, slot: size % 9, bytes: "a".into(), ..Chunk::default() });
        }
        assert_eq!(reassembly.transfers().count(), SLOTS + INTERRUPTED);
    }
}
