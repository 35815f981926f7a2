//! Runs that are fetched before a read needs them, and held until one does.
//!
//! They are kept apart from the cache. There, fast readers would evict a slow one's runs before it
//! came to them, and those would be fetched again for every page.

use std::time::Duration;

use bytes::Bytes;
use lru::LruCache;

use crate::model::ids::Extent;

/// A run is dropped once it has been in no reader's window for this long.
const LIFETIME: Duration = Duration::from_secs(5);

/// A reader's window is this fraction of the free room, so many readers come to share it evenly.
const WINDOW_DIVISOR: usize = 8;

/// Roughly what an entry costs beyond its bytes.
const ENTRY_OVERHEAD: usize = 128;

pub(crate) struct ReadAhead {
    /// When each was last in a window, and its bytes unless they are on their way.
    runs: LruCache<Extent, (Duration, Option<Bytes>)>,
    bytes: usize,
    limit: usize,
}

impl ReadAhead {
    pub(crate) fn new(limit: usize) -> Self {
        Self { runs: LruCache::unbounded(), bytes: 0, limit }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn window_bytes(&self) -> usize {
        (self.limit - self.bytes) / WINDOW_DIVISOR
    }

    /// `None` unless the run has been reserved.
    pub(crate) fn touch(&mut self, extent: &Extent, now: Duration) -> Option<Option<Bytes>> {
        let (touched, bytes) = self.runs.get_mut(extent)?;
        *touched = now;
        Some(bytes.clone())
    }

    /// Makes room for a run that has none yet. Returns whether there was any.
    pub(crate) fn reserve(&mut self, extent: Extent, now: Duration) -> bool {
        let fits = self.bytes + weight(&extent) <= self.limit;
        if fits && self.runs.put(extent, (now, None)).is_none() {
            self.bytes += weight(&extent);
        }
        fits
    }

    /// Takes the bytes of any fetch. After a failure the room stays reserved, so that only a read
    /// which needs the run tries again.
    pub(crate) fn fetched(&mut self, extent: &Extent, fetched: &Option<Bytes>) {
        if let Some((_, bytes)) = self.runs.peek_mut(extent) {
            bytes.clone_from(fetched);
        }
    }

    /// Gives up a run's room, and its bytes if they have come.
    pub(crate) fn take(&mut self, extent: &Extent) -> Option<Bytes> {
        let (_, bytes) = self.runs.pop(extent)?;
        self.bytes -= weight(extent);
        bytes
    }

    /// Drops a run that has outlived its readers, if there is one.
    pub(crate) fn expire(&mut self, now: Duration) -> Option<Extent> {
        let (&extent, _) = self.runs.peek_lru().filter(|(_, (at, _))| *at + LIFETIME <= now)?;
        self.take(&extent);
        Some(extent)
    }
}

fn weight(extent: &Extent) -> usize {
    extent.length as usize + ENTRY_OVERHEAD
}
