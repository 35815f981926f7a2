//! Reading a message's log entry where it lies, with no copy and no allocation.
//!
//! Nearly every entry is a message. This reads one only as a leader writes it: with the record's
//! fields in order, once each, and no others. Anything else is left to the general decoders, which
//! define what an entry means. The fuzzer holds the two to the same result.

use hawser_protocol::{DeviceId, GroupId, MessageView};

use crate::entry::Alert;
use crate::format;

/// The places of `Record` and `AlertingMessage` among the variants of [`Action`](crate::entry::Action).
pub(crate) const RECORD: u8 = 0;
pub(crate) const ALERTING_MESSAGE: u8 = 14;

/// What the gate needs of a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct MessageHeader {
    pub(crate) sender: DeviceId,
    pub(crate) sequence: u64,
    pub(crate) epoch: u64,
    /// The time in its record.
    pub(crate) time_ms: u64,
}

/// A [`LogEntry`](crate::entry::LogEntry) that holds a message.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct MessageEntry<'a> {
    pub(crate) time_ms: u64,
    pub(crate) delayed_ms: Option<u64>,
    pub(crate) group: GroupId,
    pub(crate) number: u64,
    pub(crate) header: MessageHeader,
    /// The encoded `Record`.
    pub(crate) record: &'a [u8],
    pub(crate) alert: Option<Alert>,
}

impl<'a> MessageEntry<'a> {
    #[inline]
    pub(crate) fn parse(entry: &'a [u8]) -> Option<Self> {
        let ((time_ms, delayed_ms, action, record), rest) =
            postcard::take_from_bytes(format::body(entry).ok()?).ok()?;
        let alert = match (action, rest) {
            // It has no transition.
            (RECORD, [0]) => None,
            (ALERTING_MESSAGE, alert) => Some(postcard::from_bytes(alert).ok()?),
            _ => return None,
        };

        let view = MessageView::parse(record)?;
        let MessageView { group, number, sender, sequence, epoch, .. } = view;
        let header = MessageHeader { sender, sequence, epoch, time_ms: view.stamp.time_ms };
        Some(Self { time_ms, delayed_ms, group, number, header, record, alert })
    }
}
