//! Access control for a device's ranged read of a group's history.
//!
//! A device may read exactly the records that a Follow would give it: those of one membership,
//! up to the commit that ended it.

use bytes::Bytes;
use hawser_protocol::limits::RANGE_BYTES;
use hawser_protocol::wire::{Follow, Message, Range, ReadRange, Reason, Record};
use hawser_protocol::{Denial, DeviceId};

use crate::continuity::StampVerdict;
use crate::format;
use crate::history::{EpochStart, Stream};
use crate::sequencer::Sequencer;
use crate::state::Span;

/// A [`ReadRange`] that its sender is entitled to.
///
/// The device may be removed while history is being read, so [answer](Self::answer) only from
/// records that had been applied when the request was [checked](Self::check).
#[derive(Debug)]
pub struct RangeRead {
    request: ReadRange,
    membership: Span,
    /// The group's epoch. A page of the commits from before key history was kept ends with those.
    epoch: u64,
}

impl RangeRead {
    /// Checks a request against what this node has applied.
    pub fn check(
        sequencer: &Sequencer,
        device: DeviceId,
        request: ReadRange,
    ) -> Result<Self, Denial> {
        let ReadRange { group, cursor, .. } = request;
        let verdict = sequencer.judge_cursor(&Self::cursor_of(request));
        if matches!(verdict, StampVerdict::Lost | StampVerdict::ProvesRollback) {
            return Err(Reason::RolledBack.because("the log has lost records that were read"));
        }
        if verdict == StampVerdict::Undecided || sequencer.is_behind(device, group, cursor) {
            return Err(Reason::Unavailable.because("this node has not come so far in that group"));
        }
        let membership = sequencer.seat_as_of(device, group, cursor.saturating_sub(1));
        let stranger = || Reason::NotAMember.because("this device was not a member at that record");
        let epoch = sequencer.epoch(group).unwrap_or(0);
        Ok(Self { epoch, ..Self::within(membership.ok_or_else(stranger)?, request)? })
    }

    /// Where a request says that its device stands.
    pub fn cursor_of(ReadRange { group, cursor, stamp, .. }: ReadRange) -> Follow {
        Follow { group, next: cursor, last: stamp, ..Follow::default() }
    }

    pub(crate) fn within(membership: Span, request: ReadRange) -> Result<Self, Denial> {
        if request.first > request.last {
            return Err(Reason::Invalid.because("the range ends before it begins"));
        }
        // The commit that adds a device reaches it as a Welcome. A founder also reads the creation.
        let is_after_joining = if request.commits {
            request.first > membership.epoch
        } else {
            request.first > membership.record || membership.record == 0
        };
        if !is_after_joining {
            return Err(Reason::Forbidden.because("the range begins before this device joined"));
        }
        Ok(Self { request, membership, epoch: 0 })
    }

    /// The stream to read.
    pub fn stream(&self) -> Stream {
        let stream = if self.request.commits { Stream::Epochs } else { Stream::Records };
        stream(self.request.group)
    }

    /// How much of it to read.
    pub fn max_bytes(&self) -> usize {
        (self.request.max_bytes as usize).clamp(1, RANGE_BYTES)
    }

    /// The answer, from a page of the stream's numbered items. `more` says whether the stream goes
    /// on after them, and `expired_through` is the last number that was asked for and has expired.
    pub fn answer(
        self,
        items: impl IntoIterator<Item = (u64, Bytes)>,
        more: bool,
        expired_through: Option<u64>,
    ) -> Result<Range, Denial> {
        let ReadRange { group, commits, first, last, .. } = self.request;
        let mut range = Range { group, commits, first, ..Range::default() };
        if let Some(expired) = expired_through {
            return Ok(Range { first_kept: expired + 1, ..range });
        }
        let (removal, mut bytes) = (self.membership.last_record.unwrap_or(u64::MAX), 0);
        for (wanted, (number, item)) in (first..=last).zip(items) {
            let unreadable = || Reason::Unavailable.because("this node cannot read that history");
            let record = self.decode(item).filter(|_| number == wanted).ok_or_else(unreadable)?;
            if record.number > removal {
                return Ok(range);
            }
            bytes += record.encoded_len();
            if bytes > self.max_bytes() && number > first {
                return Ok(Range { more: true, ..range });
            }
            let is_last = record.number == removal || number == last;
            range.records.push(record);
            if is_last {
                return Ok(range);
            }
        }
        let next = first.saturating_add(range.records.len() as u64);
        Ok(Range { more: more || (commits && first < next && next <= self.epoch), ..range })
    }

    fn decode(&self, item: Bytes) -> Option<Record> {
        if self.request.commits {
            Record::decode(format::decode::<EpochStart>(&item).ok()?.record).ok()
        } else {
            // This copies, so that the answer does not keep a whole segment in memory.
            Record::decode(&item[..]).ok()
        }
    }
}
