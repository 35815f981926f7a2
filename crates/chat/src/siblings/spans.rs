//! What a person has read of a group, in terms that all her devices share.
//!
//! A device's read mark is a position in its own timeline, which lacks whatever came before its seat,
//! during a gap, or under keys that it did not have. So it tells its siblings *spans*: stretches of the
//! log in which it had every message. A sibling's mark passes only messages that a span covers.

use hawser_device::Device;
use serde::{Deserialize, Serialize};

use crate::preferences::Line;
use crate::timeline::{Cause, Kind, Position};

/// So many are kept for a group. If one is dropped before a sibling has heard of it, that sibling only
/// leaves its messages unread.
const MOST_SPANS: usize = 32;

/// The messages that lie in these records and were encrypted for these epochs. Both are needed, as a
/// message can be logged after commits that its sender had yet to see.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Span {
    records: Bounds,
    epochs: Bounds,
}

/// The least and the greatest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Bounds(u64, u64);

/// In order of their last records. None lies within another.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Spans(Vec<Span>);

/// Makes spans of the lines that a device's read mark has passed.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Reading {
    /// The last line that it has taken.
    pub(super) position: Position,
    /// The epoch in which the device last got keys afresh. A message of an earlier one was delayed.
    seat: u64,
    /// The span that the next message continues, unless something has broken it.
    open: Option<Span>,
}

/// What a sibling's spans make of a line that is unread here.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// She has read it.
    Read,
    /// The mark may pass it on the way to one that she has read.
    Harmless,
    /// She has yet to see it.
    Stop,
}

impl Bounds {
    fn contains(self, other: Self) -> bool {
        self.0 <= other.0 && other.1 <= self.1
    }

    fn touches(self, other: Self) -> bool {
        self.0 <= other.1.saturating_add(1) && other.0 <= self.1.saturating_add(1)
    }

    fn union(self, other: Self) -> Self {
        Self(self.0.min(other.0), self.1.max(other.1))
    }
}

impl Span {
    /// All up to a record, from an epoch on.
    pub(super) fn since(epoch: u64, record: u64) -> Self {
        Self { records: Bounds(0, record), epochs: Bounds(epoch, u64::MAX) }
    }

    fn of_message(record: u64, epoch: u64) -> Self {
        Self { records: Bounds(record, record), epochs: Bounds(epoch, epoch) }
    }

    fn contains(self, other: Self) -> bool {
        self.records.contains(other.records) && self.epochs.contains(other.epochs)
    }
}

impl Spans {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    /// Returns whether it covers anything new.
    pub(super) fn insert(&mut self, mut span: Span) -> bool {
        if self.0.iter().any(|it| it.contains(span)) {
            return false;
        }
        for it in self.0.iter().filter(|it| it.epochs == span.epochs) {
            if it.records.touches(span.records) {
                span.records = span.records.union(it.records);
            }
        }
        self.0.retain(|it| !span.contains(*it));
        self.0.insert(self.0.partition_point(|it| it.records.1 <= span.records.1), span);
        self.0.drain(..self.0.len().saturating_sub(MOST_SPANS));
        true
    }

    /// Returns whether they cover anything new.
    pub(super) fn merge(&mut self, others: Self) -> bool {
        others.0.into_iter().fold(false, |is_new, it| self.insert(it) | is_new)
    }

    /// The last record of each.
    pub(super) fn ends(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(|it| it.records.1)
    }

    /// Those that end before a record. One that ends later could cover messages not yet written.
    pub(super) fn before(&self, record: u64) -> Self {
        Self(self.0.iter().copied().filter(|it| it.records.1 < record).collect())
    }

    /// What they cover up to a record.
    pub(super) fn up_to(&self, record: u64) -> Self {
        let begun = self.0.iter().filter(|it| it.records.0 <= record);
        let cut =
            |it: &Span| Span { records: Bounds(it.records.0, it.records.1.min(record)), ..*it };
        Self(begun.map(cut).collect())
    }

    pub(super) fn covers(&self, line: &Line) -> bool {
        place(line).is_some_and(|place| self.0.iter().any(|it| it.contains(place)))
    }

    pub(super) fn step(&self, line: &Line, device: &Device) -> Step {
        match line {
            _ if self.covers(line) => Step::Read,
            Line::Message { sender, is_deleted, .. }
                if *is_deleted || sender.account == device.account() =>
            {
                Step::Harmless
            }
            Line::Notice(kind) if is_harmless(kind) => Step::Harmless,
            Line::Message { .. } | Line::Notice(_) => Step::Stop,
        }
    }
}

impl Reading {
    /// One that goes on from a position, and knows nothing of what came before.
    pub(super) fn after(position: Position) -> Self {
        Self { position, ..Self::default() }
    }

    /// The same, if the line there is a message that has been read.
    pub(super) fn from_message(position: Position, line: &Line) -> Self {
        Self { position, seat: 0, open: place(line) }
    }

    /// Some lines are gone unread.
    pub(super) fn interrupt(&mut self) {
        self.open = None;
    }

    /// Takes the next line. If that is a message, it returns a span that covers it.
    pub(super) fn take(&mut self, line: &Line, device: &Device) -> Option<Span> {
        let sender = match line {
            Line::Message { sender, .. } => sender,
            Line::Notice(kind) => {
                self.take_notice(kind);
                return None;
            }
        };
        let message = place(line)?;
        let (record, epoch) = (message.records.0, message.epochs.0);
        match &mut self.open {
            Some(open) if record > open.records.1 && epoch >= open.epochs.0 => {
                (open.records.1, open.epochs.1) = (record, epoch.max(open.epochs.1));
                self.open
            }
            // The device learns of its own messages even in the middle of a gap.
            None if epoch >= self.seat && sender.device != device.id() => {
                Some(*self.open.insert(message))
            }
            Some(_) | None => Some(message),
        }
    }

    fn take_notice(&mut self, kind: &Kind) {
        match kind {
            Kind::Epoch { cause: Cause::Commit { .. }, .. } => {}
            &Kind::Epoch { epoch, .. } => {
                (self.seat, self.open) = (epoch, Some(Span::of_message(0, epoch)));
            }
            Kind::Gap { .. }
            | Kind::Delayed { .. }
            | Kind::Undecryptable { .. }
            | Kind::Alarm { .. }
            | Kind::Removed { .. }
            | Kind::Forgotten { .. }
            | Kind::Declined { .. } => self.interrupt(),
            Kind::Message(_)
            | Kind::Reapplied(_)
            | Kind::Outdated { .. }
            | Kind::Corrected { .. }
            | Kind::Renamed { .. }
            | Kind::Done { .. }
            | Kind::Disappeared { .. }
            | Kind::Failed { .. }
            | Kind::Partial { .. }
            | Kind::Unknown { .. }
            | Kind::Overtaken { .. }
            | Kind::Unconfirmed { .. } => {}
        }
    }
}

fn place(line: &Line) -> Option<Span> {
    match *line {
        Line::Message { record, epoch, .. } => Some(Span::of_message(record?, epoch?)),
        Line::Notice(_) => None,
    }
}

/// Whether a notice tells only of the group, and of nothing that went wrong on this device.
fn is_harmless(kind: &Kind) -> bool {
    matches!(
        kind,
        Kind::Epoch { .. }
            | Kind::Renamed { .. }
            | Kind::Removed { .. }
            | Kind::Declined { .. }
            | Kind::Done { .. }
            | Kind::Disappeared { .. }
            | Kind::Reapplied(_)
            | Kind::Corrected { .. }
    )
}
