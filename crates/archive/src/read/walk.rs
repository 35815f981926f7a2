//! Answering a read from whatever is at hand, or saying which extents it needs.
//!
//! A walk keeps no state: a read that waited is simply walked again, against the shard as it is by
//! then. So seals, expiry and restores in between cannot leave a gap in an answer.

use bytes::Bytes;

use crate::{
    model::ids::{Extent, ShardId, Stream},
    model::index::{self, FANOUT, Pointer},
    model::page::{Page, Record},
    model::run,
    shard::Shard,
};

/// One walk asks for about this many runs at most, which are then fetched side by side.
const MAX_RUNS: usize = 128;

#[derive(Clone, Copy)]
pub(crate) struct Query {
    pub shard: ShardId,
    pub stream: Stream,
    pub span: Span,
}

#[derive(Clone, Copy)]
pub(crate) enum Span {
    From { number: u64, through: u64, max_bytes: usize },
    Last { at_most: u64 },
}

/// The page, or the extents that `load` lacked, most pressing first.
pub(crate) fn walk(
    query: &Query,
    shard: &Shard,
    load: &mut dyn FnMut(&Extent) -> Option<Bytes>,
) -> Result<Page, Vec<Extent>> {
    let floor = shard.catalog().floor();
    let mut walk = Walk { query, shard, floor, load, page: Page::default(), needs: Vec::new() };
    match query.span {
        Span::From { number, through, max_bytes } => {
            walk.forward(&mut Budget { from: number, through, bytes: max_bytes, runs: MAX_RUNS });
        }
        Span::Last { at_most } => walk.last(at_most),
    }
    // Records at hand go out at once. The caller comes back for the rest.
    if walk.needs.is_empty() || !walk.page.records.is_empty() {
        Ok(walk.page)
    } else {
        Err(walk.needs)
    }
}

struct Walk<'a> {
    query: &'a Query,
    shard: &'a Shard,
    floor: u64,
    load: &'a mut dyn FnMut(&Extent) -> Option<Bytes>,
    page: Page,
    needs: Vec<Extent>,
}

/// Where a forward walk starts and may end, and how much more it may take.
struct Budget {
    from: u64,
    through: u64,
    bytes: usize,
    runs: usize,
}

/// The walk has stopped short of the stream's end.
struct Full;

impl Walk<'_> {
    fn load(&mut self, pointer: &Pointer) -> Option<Bytes> {
        let extent = pointer.extent(self.query.shard);
        let bytes = (self.load)(&extent);
        if bytes.is_none() {
            self.needs.push(extent);
        }
        bytes
    }

    fn forward(&mut self, budget: &mut Budget) {
        let spine = self.shard.index().spine(&self.query.stream);
        self.page.more = self.descend(spine, budget).and_then(|()| self.tails(budget)).is_err();
    }

    fn descend(&mut self, pointers: &[u8], budget: &mut Budget) -> Result<(), Full> {
        let from = budget.from;
        for pointer in index::pointers(pointers).filter(|pointer| pointer.last >= from) {
            if pointer.segment < self.floor {
                self.page.expired_through = Some(pointer.last);
                continue;
            }
            let begun = !(self.page.records.is_empty() && self.needs.is_empty());
            if begun && (budget.bytes == 0 || budget.runs == 0 || pointer.first > budget.through) {
                return Err(Full);
            }
            match self.load(&pointer) {
                None if !self.page.records.is_empty() => return Err(Full),
                Some(page) if pointer.height > 0 => self.descend(&page, budget)?,
                Some(bytes) if self.needs.is_empty() => {
                    self.take(run::read(&bytes).skip_while(|record| record.number < from), budget)?;
                }
                // Past something that is missing, the walk only works out what else to fetch.
                _ => {
                    let runs = FANOUT.saturating_pow(pointer.height.into());
                    budget.runs = budget.runs.saturating_sub(runs);
                    budget.bytes = budget.bytes.saturating_sub(pointer.length as usize);
                }
            }
        }
        Ok(())
    }

    fn tails(&mut self, budget: &mut Budget) -> Result<(), Full> {
        if !self.needs.is_empty() {
            return Err(Full);
        }
        for (segment, tail) in self.shard.tails() {
            let slots = tail.find(&self.query.stream, budget.from, u64::MAX);
            match slots.clone().next_back() {
                Some(last) if segment < self.floor => self.page.expired_through = Some(last.number),
                _ => self.take(slots.map(|slot| tail.record(slot)), budget)?,
            }
        }
        Ok(())
    }

    fn take(
        &mut self,
        records: impl Iterator<Item = Record>,
        budget: &mut Budget,
    ) -> Result<(), Full> {
        for record in records {
            if record.data.len().max(1) > budget.bytes && !self.page.records.is_empty() {
                return Err(Full);
            }
            budget.bytes = budget.bytes.saturating_sub(record.data.len());
            self.page.records.push(record);
        }
        Ok(())
    }

    fn last(&mut self, at_most: u64) {
        for (segment, tail) in self.shard.tails().rev() {
            let last = |at_most| tail.find(&self.query.stream, 0, at_most).next_back();
            match last(at_most) {
                Some(_) if segment < self.floor => {
                    return self.page.expired_through = last(u64::MAX).map(|last| last.number);
                }
                Some(slot) => return self.page.records.push(tail.record(slot)),
                None => {}
            }
        }
        self.descend_to_last(self.shard.index().spine(&self.query.stream), at_most);
    }

    fn descend_to_last(&mut self, pointers: &[u8], at_most: u64) {
        // Expired pointers may have been pruned, so one that remains stands for all before it.
        let floor = self.floor;
        let reached = |pointer: &Pointer| pointer.first <= at_most || pointer.segment < floor;
        let Some(pointer) = index::pointers(pointers).take_while(reached).last() else { return };
        if pointer.segment < floor {
            self.page.expired_through = Some(pointer.last);
        } else if let Some(bytes) = self.load(&pointer) {
            if pointer.height > 0 {
                return self.descend_to_last(&bytes, at_most);
            }
            let records = run::read(&bytes).take_while(|record| record.number <= at_most);
            self.page.records.extend(records.last());
        }
    }
}
