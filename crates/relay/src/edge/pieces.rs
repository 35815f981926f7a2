//! Trees and Welcomes cross to an edge once, and all who are sent one there share its memory.
//!
//! The relay numbers each such *piece* as it sends it, and an Entry then names its pieces. The relay
//! also says when the edge may forget them. All of that goes in one lane, so the two ends agree.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::wire::{Entry, Notice, notice::Kind};

use super::stream::Fault;
use super::wire::Down;
use crate::link::{Caller, Update};

/// A smaller one stays in its Entry.
const LEAST_BYTES: usize = 16 << 10;
/// The oldest are forgotten beyond this, or at this age.
const KEPT_BYTES: usize = 64 << 20;
const KEPT_TIME: Duration = Duration::from_secs(60);

/// What the edge holds, as its relay knows it.
#[derive(Debug, Default)]
pub(super) struct SentPieces {
    kept: VecDeque<(Bytes, Instant)>,
    /// The number of the first.
    first: u64,
    bytes: usize,
}

impl SentPieces {
    /// How much of a notice need not be sent.
    pub(super) fn saved_bytes(&self, notice: &Notice) -> usize {
        let Some(Kind::Entry(entry)) = &notice.kind else { return 0 };
        [&entry.tree, &entry.welcome]
            .into_iter()
            .filter_map(|it| self.find(it).map(|_| it.len()))
            .sum()
    }

    /// The items that carry an Entry. None of them may be left out.
    pub(super) fn split(&mut self, now: Instant, caller: Caller, mut entry: Entry) -> Vec<Down> {
        let mut items = Vec::new();
        let pieces = [&mut entry.tree, &mut entry.welcome].map(|field| {
            let piece = (field.len() >= LEAST_BYTES).then(|| std::mem::take(field))?;
            self.find(&piece).or_else(|| {
                items.push(Down::Piece(piece.clone()));
                self.bytes += piece.len();
                self.kept.push_back((piece, now));
                Some(self.first + self.kept.len() as u64 - 1)
            })
        });
        items.push(match pieces {
            [None, None] => Down::Update(Update::Notify(caller, Box::new(entry.into()))),
            _ => Down::Entry(caller, pieces, entry.into()),
        });
        items.extend(self.expire(now));
        items
    }

    /// Forgets what is too old or too much, and returns the item that tells the edge so.
    pub(super) fn expire(&mut self, now: Instant) -> Option<Down> {
        let mut count = 0;
        while let Some((piece, _)) =
            self.kept.pop_front_if(|(_, sent)| self.bytes > KEPT_BYTES || *sent + KEPT_TIME <= now)
        {
            (self.bytes, count) = (self.bytes - piece.len(), count + 1);
        }
        self.first += count;
        (count > 0).then_some(Down::ForgetPieces(self.first))
    }

    fn find(&self, piece: &Bytes) -> Option<u64> {
        let is_same = |it: &Bytes| std::ptr::eq(&it[..], &piece[..]) || it == piece;
        let kept = (piece.len() >= LEAST_BYTES).then_some(&self.kept)?;
        kept.iter().rposition(|(it, _)| is_same(it)).map(|place| self.first + place as u64)
    }
}

/// The edge's end. It lasts as long as one link.
#[derive(Debug, Default)]
pub(super) struct HeldPieces {
    kept: VecDeque<Bytes>,
    first: u64,
}

impl HeldPieces {
    /// Takes any item, and returns what is left to act on.
    pub(super) fn join(&mut self, item: Down) -> Result<Option<Down>, Fault> {
        match item {
            Down::Piece(piece) => self.kept.push_back(piece),
            Down::ForgetPieces(first) => {
                self.kept.drain(..self.place(first).ok_or(Fault::Unreadable)?);
                self.first = first;
            }
            Down::Entry(caller, pieces, mut entry) => {
                for (field, number) in [&mut entry.tree, &mut entry.welcome].into_iter().zip(pieces)
                {
                    let Some(number) = number else { continue };
                    let piece = self.place(number).and_then(|it| self.kept.get(it));
                    *field = piece.ok_or(Fault::Unreadable)?.clone();
                }
                return Ok(Some(Down::Update(Update::Notify(caller, Box::new((*entry).into())))));
            }
            other => return Ok(Some(other)),
        }
        Ok(None)
    }

    fn place(&self, number: u64) -> Option<usize> {
        let place = usize::try_from(number.checked_sub(self.first)?).ok()?;
        (place <= self.kept.len()).then_some(place)
    }
}
