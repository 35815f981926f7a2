//! A shard's retained segments, and where each is stored.
//!
//! This is the only state that grows with the bytes retained: 32 bytes a segment. It is held in
//! shared chunks, so a snapshot takes a copy for the price of a pointer a chunk.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use crate::layout::{Layout, Manifest};

const CHUNK: usize = 256;

#[derive(Clone)]
pub(crate) struct Entry {
    /// The time of the segment's latest record.
    pub time_ms: u64,
    /// None from the seal until the first manifest.
    pub manifest: Option<Manifest>,
}

#[derive(Clone, Default)]
pub(crate) struct Catalog {
    chunks: VecDeque<Arc<Vec<Entry>>>,
    /// The segment at the start of the first chunk.
    base: u64,
    retained: Range<u64>,
    unstored: BTreeSet<u64>,
    /// How many retained segments have each layout.
    layouts: BTreeMap<Arc<Layout>, u64>,
    stored_bytes: u64,
    /// How many manifests the shard has ever accepted.
    manifests: u64,
}

impl Catalog {
    pub(crate) fn rebuild(floor: u64, manifests: u64, entries: Vec<Entry>) -> Self {
        let mut catalog = Self { base: floor, retained: floor..floor, ..Self::default() };
        for entry in entries {
            let number = catalog.push(entry.time_ms);
            if let Some(manifest) = entry.manifest {
                catalog.store(number, manifest);
            }
        }
        Self { manifests, ..catalog }
    }

    /// From the first segment that has not expired to the next that will be sealed.
    pub(crate) fn retained(&self) -> Range<u64> {
        self.retained.clone()
    }

    pub(crate) fn floor(&self) -> u64 {
        self.retained.start
    }

    pub(crate) fn first_unstored(&self) -> u64 {
        self.unstored.first().copied().unwrap_or(self.retained.end)
    }

    pub(crate) fn is_unstored(&self, number: u64) -> bool {
        self.unstored.contains(&number)
    }

    pub(crate) fn manifests(&self) -> u64 {
        self.manifests
    }

    pub(crate) fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    pub(crate) fn bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.capacity() * size_of::<Entry>()).sum()
    }

    pub(crate) fn layouts(&self) -> impl Iterator<Item = &Arc<Layout>> {
        self.layouts.keys()
    }

    pub(crate) fn entry(&self, number: u64) -> Option<&Entry> {
        let (chunk, place) = self.locate(number)?;
        Some(&self.chunks[chunk][place])
    }

    pub(crate) fn manifest(&self, number: u64) -> Option<&Manifest> {
        self.entry(number)?.manifest.as_ref()
    }

    /// The generation of a retained segment's manifest, or zero before its first.
    pub(crate) fn generation(&self, number: u64) -> Option<u32> {
        Some(self.entry(number)?.manifest.as_ref().map_or(0, |manifest| manifest.generation))
    }

    /// Adds a sealed segment, and returns its number.
    pub(crate) fn push(&mut self, time_ms: u64) -> u64 {
        let entry = Entry { time_ms, manifest: None };
        match self.chunks.back_mut() {
            Some(chunk) if chunk.len() < CHUNK => Arc::make_mut(chunk).push(entry),
            _ => self.chunks.push_back(Arc::new(vec![entry])),
        }
        let number = self.retained.end;
        self.retained.end += 1;
        self.unstored.insert(number);
        number
    }

    /// Accepts a later manifest for a retained segment. The caller checks its generation.
    pub(crate) fn store(&mut self, number: u64, mut manifest: Manifest) {
        let Some((chunk, place)) = self.locate(number) else { return };
        let shared = self.layouts.entry(manifest.layout);
        manifest.layout = shared.key().clone();
        *shared.or_default() += 1;
        self.stored_bytes += u64::from(manifest.content.length);
        self.manifests += 1;
        self.release(number);
        Arc::make_mut(&mut self.chunks[chunk])[place].manifest = Some(manifest);
    }

    /// Drops the oldest segments while they are older than this. Returns whether any was.
    pub(crate) fn expire(&mut self, before_time_ms: u64) -> bool {
        let floor = self.floor();
        while self.entry(self.floor()).is_some_and(|entry| entry.time_ms < before_time_ms) {
            self.release(self.floor());
            self.retained.start += 1;
            if self.floor() - self.base == CHUNK as u64 {
                self.chunks.pop_front();
                self.base = self.floor();
            }
        }
        self.floor() > floor
    }

    /// Takes a segment's present manifest out of the totals.
    fn release(&mut self, number: u64) {
        self.unstored.remove(&number);
        let Some(Manifest { content, layout, .. }) = self.manifest(number).cloned() else { return };
        self.stored_bytes -= u64::from(content.length);
        let users = self.layouts.get_mut(&layout).expect("every layout in use is counted");
        *users -= 1;
        if *users == 0 {
            self.layouts.remove(&layout);
        }
    }

    fn locate(&self, number: u64) -> Option<(usize, usize)> {
        let offset = self.retained.contains(&number).then(|| (number - self.base) as usize)?;
        Some((offset / CHUNK, offset % CHUNK))
    }
}
