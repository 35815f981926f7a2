//! Handing over what is unread, with a group's history.
//!
//! The giver says where her unread messages begin, and in which [spans](super::spans) the parcels had
//! every one. The taker puts its read mark back to there, and claims those spans as the mark passes them.
//! It could not make spans of its own, as it cannot tell where a message has stayed behind.

use hawser_device::Device;
use hawser_protocol::GroupId;
use serde::{Deserialize, Serialize};

use super::spans::{Reading, Spans};
use crate::earlier::Store;
use crate::preferences::{Line, Nature};
use crate::timeline::{EARLIER, Position};

/// What the user has yet to read of the history that a sibling has been sent.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Unread {
    /// The record of the first such message.
    pub(super) first: u64,
    /// The epoch of the sibling's seat, from which it reads for itself, or the greatest if it has none.
    pub(super) seat: u64,
    pub(super) spans: Spans,
}

/// A pass over a group's unread lines, a page at a time.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Survey {
    /// `None` before the first page.
    reading: Option<Reading>,
    first: Option<u64>,
    spans: Spans,
}

impl Survey {
    /// Takes the next page, for a sibling that was seated in this epoch. Returns whether there may be more.
    pub(super) fn advance<S: Store>(
        &mut self,
        device: &Device,
        store: &mut S,
        group: GroupId,
        seat: u64,
    ) -> Result<bool, S::Error> {
        let reading = match &mut self.reading {
            Some(reading) => reading,
            none => none.insert(Reading::after(store.preferences(group)?.read)),
        };
        let lines = store.lines(group, reading.position, Position::MAX)?;
        for (position, line) in &lines {
            reading.position = *position;
            if let Line::Message { sender, record, epoch, is_deleted, nature } = line {
                if epoch.is_some_and(|it| it >= seat) {
                    continue;
                } else if *nature == Nature::Local {
                    reading.interrupt();
                    continue;
                } else if *nature == Nature::Lasting
                    && !is_deleted
                    && sender.account != device.account()
                {
                    self.first = self.first.into_iter().chain(*record).min();
                }
            }
            if !EARLIER.contains(position) {
                reading.take(line, device).into_iter().for_each(|it| _ = self.spans.insert(it));
            }
        }
        Ok(!lines.is_empty())
    }

    /// What it has found, if anything. `inherited` are the spans of what was handed over to this device.
    pub(super) fn unread(&self, seat: u64, inherited: Spans) -> Option<Unread> {
        let (first, mut spans) = (self.first?, self.spans.clone());
        spans.merge(inherited);
        Some(Unread { first, seat, spans })
    }
}
