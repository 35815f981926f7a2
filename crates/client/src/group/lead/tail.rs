//! Polling the end of a log with ranged reads, since the group's one Follow is the reader's.

use hawser_protocol::wire::{Range, ReadRange, Record, Refusal, Stamp};

use super::Stop;
use crate::context::Scope;
use crate::retry_timer::RetryTimer;

const PAGE_BYTES: u32 = 256 << 10;
/// The wait between polls doubles from the first to the last of these after each request of the
/// device's own that should make a record.
const SHORTEST_WAIT_MS: u64 = 20;
const LONGEST_WAIT_MS: u64 = 1000;
/// So many full pages in a row are a flood, whose end is not waited for.
const FLOOD_PAGES: u32 = 8;
/// After so many repeats of one request, the reader is left to get there.
const TRIES: u8 = 6;

#[derive(Default)]
pub(super) struct Tail {
    /// The next record to read, and the stamp of the last.
    pub(super) cursor: u64,
    stamp: Stamp,
    state: State,
    wait_ms: u64,
    full_pages: u32,
    pub(super) repeat: RetryTimer,
}

#[derive(Default)]
enum State {
    #[default]
    Due,
    Asked,
    Answered(Range),
    Refused,
    WaitingUntil(u64),
}

impl Tail {
    pub(super) fn at(cursor: u64) -> Self {
        Self { cursor, wait_ms: LONGEST_WAIT_MS, ..Self::default() }
    }

    pub(super) fn reconnect(&mut self) {
        *self = Self { stamp: self.stamp, ..Self::at(self.cursor) };
    }

    /// Whether it has read up to this record, and whatever has come since.
    pub(super) fn has_reached(&self, next: u64) -> bool {
        self.cursor >= next && !(1..FLOOD_PAGES).contains(&self.full_pages)
    }

    /// The device has sent something that should soon be in the log.
    pub(super) fn expect_record(&mut self, cx: &Scope) {
        self.wait_ms = SHORTEST_WAIT_MS;
        if let State::WaitingUntil(time_ms) = &mut self.state {
            *time_ms = (cx.device.now_ms + SHORTEST_WAIT_MS).min(*time_ms);
        }
    }

    /// Polls if it is time. The reader's cursor tells the relay which membership is meant.
    pub(super) fn advance(
        &mut self,
        is_current: bool,
        reader_cursor: u64,
        cx: &mut Scope,
    ) -> Result<(), Stop> {
        let is_due = match self.state {
            State::Due => true,
            State::Asked => self.repeat.expire(cx.device.now_ms),
            State::Answered(_) => false,
            State::Refused => return Err(Stop(self.cursor)),
            State::WaitingUntil(time_ms) if is_current => time_ms <= cx.device.now_ms,
            // The relay has less than its Head said.
            State::WaitingUntil(_) if self.full_pages == 0 => return Err(Stop(self.cursor)),
            State::WaitingUntil(_) => true,
        };
        if self.repeat.tries() >= TRIES {
            return Err(Stop(self.cursor));
        }
        if is_due {
            self.state = State::Asked;
            let request = ReadRange {
                group: cx.group,
                cursor: reader_cursor,
                stamp: self.stamp,
                commits: false,
                first: self.cursor,
                last: u64::MAX,
                max_bytes: PAGE_BYTES,
            };
            cx.device.request(request, &mut self.repeat);
        }
        Ok(())
    }

    pub(super) fn handle_range(&mut self, range: Range) {
        if self.has_asked_for(range.first) {
            self.repeat.reset();
            self.state = State::Answered(range);
        }
    }

    /// Returns whether the refusal is of this poll.
    pub(super) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Scope) -> bool {
        let is_own = self.has_asked_for(refusal.number);
        if is_own && refusal.reason().is_final() {
            self.state = State::Refused;
        } else if is_own {
            cx.device.put_off(refusal, &mut self.repeat);
        }
        is_own
    }

    /// The answer's records, if one has come. The cursor moves past them.
    pub(super) fn take_records(&mut self, cx: &Scope) -> Result<Option<Vec<Record>>, Stop> {
        let State::Answered(range) = &mut self.state else { return Ok(None) };
        let Range { records, more, first_kept, .. } = std::mem::take(range);
        self.state = State::WaitingUntil(cx.device.now_ms + self.wait_ms);
        self.wait_ms = (2 * self.wait_ms).min(LONGEST_WAIT_MS);
        self.full_pages = if more && !records.is_empty() { self.full_pages + 1 } else { 0 };
        for record in &records {
            let next = record.number.checked_add(1).filter(|_| record.number == self.cursor);
            self.cursor = next.ok_or(Stop(self.cursor))?;
            self.stamp = Stamp { time_ms: record.time_ms, tag: record.time_tag };
        }
        if first_kept == 0 { Ok(Some(records)) } else { Err(Stop(self.cursor)) }
    }

    pub(super) fn deadline(&self) -> Option<u64> {
        match self.state {
            State::WaitingUntil(time_ms) => Some(time_ms),
            _ => None,
        }
    }

    fn has_asked_for(&self, first: u64) -> bool {
        matches!(self.state, State::Asked) && first == self.cursor
    }
}
