//! A read whose unsealed part has been done, so that another thread can do the rest.

use crate::{
    model::index,
    model::page::Page,
    read::plan::RECORD_BYTES,
    read::walk::{self, Query, Span},
    shard::Shard,
};

/// A read for a [`Reader`](crate::Reader) to finish. It gives no record that was applied after it
/// was [prepared](crate::Archive::prepare_read), so an access check made then still holds.
pub struct PreparedRead {
    pub(crate) query: Query,
    /// The number of the stream's last record, unless the read needs nothing that is sealed.
    last: Option<u64>,
    /// Those of the unsealed records that may fit in the page.
    unsealed: Page,
}

impl PreparedRead {
    pub(crate) fn new(query: Query, shard: &Shard) -> Self {
        let Span::From { number: from, through, max_bytes } = query.span else {
            unreachable!("only a forward read is prepared")
        };
        let in_memory = |span| walk::walk(&Query { span, ..query }, shard, &mut |_| None);
        let sealed = index::pointers(shard.index().spine(&query.stream)).last().map(|it| it.last);
        let Some(sealed) = sealed.filter(|sealed| *sealed >= from) else {
            return Self { query, last: None, unsealed: in_memory(query.span).unwrap_or_default() };
        };
        let sealed_bytes = (sealed - from).saturating_mul(RECORD_BYTES);
        let max_bytes = (max_bytes as u64).saturating_sub(sealed_bytes) as usize;
        let rest = sealed.checked_add(1).map(|number| Span::From { number, through, max_bytes });
        let unsealed = rest.and_then(|span| in_memory(span).ok()).unwrap_or_default();
        let end = in_memory(Span::Last { at_most: u64::MAX }).unwrap_or_default();
        let last = end.records.last().map(|it| it.number).or(end.expired_through);
        Self { query, last: last.or(Some(sealed)), unsealed }
    }

    pub(crate) fn is_unsealed(&self) -> bool {
        self.last.is_none()
    }

    /// The page, if none of it is sealed. Ask only once.
    pub fn take_unsealed(&mut self) -> Option<Page> {
        self.is_unsealed().then(|| std::mem::take(&mut self.unsealed))
    }

    /// Joins the two parts. The sealed one may be from a later index, and overlap the other.
    pub(crate) fn finish(self, mut page: Page) -> Page {
        let (Some(last), Span::From { max_bytes, .. }) = (self.last, self.query.span) else {
            return self.unsealed;
        };
        page.expired_through =
            page.expired_through.max(self.unsealed.expired_through).min(Some(last));
        page.records.truncate(page.records.partition_point(|it| it.number <= last));
        let reached =
            |page: &Page| page.records.last().map(|it| it.number).or(page.expired_through);
        if !page.more {
            let reached = reached(&page);
            let mut bytes: usize = page.records.iter().map(|it| it.data.len()).sum();
            for record in self.unsealed.records.into_iter().filter(|it| Some(it.number) > reached) {
                bytes += record.data.len();
                if bytes > max_bytes && !page.records.is_empty() {
                    break;
                }
                page.records.push(record);
            }
        }
        page.more = reached(&page) < Some(last);
        page
    }
}
