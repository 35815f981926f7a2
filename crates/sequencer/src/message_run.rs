//! Committed messages, as the archive and the gateways are given them.

use std::ops::Range;

use bytes::Bytes;
use hawser_protocol::GroupId;

use crate::message_entry::MessageEntry;

/// Messages that follow one another in a shard's log.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct MessageRun {
    /// Their encoded `Record`s, end to end. The buffer holds nothing else, so it can be kept for long.
    pub records: Bytes,
    /// Each message, in order.
    pub messages: Vec<LoggedMessage>,
}

/// One message of a [`MessageRun`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LoggedMessage {
    /// Its group.
    pub group: GroupId,
    /// Its place in the group's log.
    pub number: u64,
    /// The log's time when it was applied.
    pub time_ms: u64,
    range: Range<u32>,
}

impl LoggedMessage {
    /// One that has been passed on without its time, and whose record is in this range.
    pub fn undated(group: GroupId, number: u64, range: Range<u32>) -> Self {
        Self { group, number, time_ms: 0, range }
    }

    /// Where its record is in [`MessageRun::records`].
    #[inline]
    pub fn range(&self) -> Range<usize> {
        self.range.start as usize..self.range.end as usize
    }
}

impl MessageRun {
    pub(crate) fn new(entries: &[MessageEntry<'_>]) -> Self {
        let mut records = Vec::with_capacity(entries.iter().map(|it| it.record.len()).sum());
        let messages = Vec::from_iter(entries.iter().map(|entry| {
            let MessageEntry { group, number, time_ms, .. } = *entry;
            let start = records.len() as u32;
            records.extend_from_slice(entry.record);
            let range = start..records.len() as u32;
            LoggedMessage { group, number, time_ms, range }
        }));
        Self { records: records.into(), messages }
    }
}
