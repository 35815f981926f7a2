//! Working out from the index alone which runs a page needs, and which would come after it.

use bytes::Bytes;

use crate::{
    model::ids::Extent,
    model::index::{self, Pointer},
    read::walk::{Query, Span},
    shard::Shard,
};

/// What a record is taken to weigh where the index does not say.
pub(crate) const RECORD_BYTES: u64 = 256;

/// However small a run is, it counts as this much. That bounds the number of fetches.
const LEAST_RUN_BYTES: u64 = 1024;

/// What an extent is to a read.
#[derive(Clone, Copy)]
pub(crate) struct Use {
    /// Whether this page needs it. A page ends with a whole run, unless its first is too large.
    pub is_needed: bool,
    /// Whether later pages may.
    pub is_ahead: bool,
}

/// Calls `visit` for each run and index page of the query's page, and of the next `ahead_bytes`.
/// It goes below an index page only if `visit` gives its bytes. Returns about how many bytes of records those have.
pub(crate) fn plan(
    query: &Query,
    shard: &Shard,
    ahead_bytes: usize,
    visit: &mut dyn FnMut(Extent, Use) -> Option<Bytes>,
) -> u64 {
    let Span::From { number: from, through, max_bytes } = query.span else { return 0 };
    let page_bytes = max_bytes.max(1) as u64;
    let (floor, limit_bytes) = (shard.catalog().floor(), page_bytes + ahead_bytes as u64);
    let mut plan = Plan { query, from, through, floor, bytes: 0, page_bytes, limit_bytes, visit };
    plan.descend(shard.index().spine(&query.stream));
    plan.bytes
}

struct Plan<'a> {
    query: &'a Query,
    from: u64,
    through: u64,
    floor: u64,
    /// About how much lies between `from` and the next pointer.
    bytes: u64,
    page_bytes: u64,
    limit_bytes: u64,
    visit: &'a mut dyn FnMut(Extent, Use) -> Option<Bytes>,
}

impl Plan<'_> {
    fn descend(&mut self, pointers: &[u8]) {
        for pointer in index::pointers(pointers) {
            if self.bytes >= self.limit_bytes || pointer.first > self.through {
                return;
            }
            if pointer.last < self.from || pointer.segment < self.floor {
                continue;
            }
            let end = self.bytes.saturating_add(self.wanted_bytes(&pointer));
            let is_ahead = end > self.page_bytes;
            let is_begun = self.bytes == 0 || (pointer.height > 0 && self.bytes < self.page_bytes);
            let purpose =
                Use { is_needed: is_begun || !is_ahead, is_ahead: is_ahead || pointer.height > 0 };
            match (self.visit)(pointer.extent(self.query.shard), purpose) {
                Some(page) if pointer.height > 0 => self.descend(&page),
                _ => self.bytes = end,
            }
        }
    }

    fn wanted_bytes(&self, pointer: &Pointer) -> u64 {
        let count = |first: u64| pointer.last.saturating_sub(first).saturating_add(1);
        let record_bytes = match pointer.height {
            0 => u64::from(pointer.length) / count(pointer.first),
            _ => RECORD_BYTES,
        };
        count(pointer.first.max(self.from)).saturating_mul(record_bytes).max(LEAST_RUN_BYTES)
    }
}
