//! A shard's retained segments, and where each is stored.
//!
//! This is the only state that grows with the bytes retained: 32 bytes a segment. It is held in
//! shared chunks, so a snapshot takes a copy for the price of a pointer a chunk.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use crate::{
    model::fragment::Content,
    model::ids::NodeId,
    model::layout::{Layout, Manifest},
};

const CHUNK: usize = 256;

pub(crate) struct Entry {
    /// The time of the segment's latest record.
    pub time_ms: u64,
    /// None from the seal until the first manifest.
    pub manifest: Option<Manifest>,
}

/// An entry as it is kept. It names its layout by a key, so that extending one touches no entry.
#[derive(Clone)]
struct Packed {
    time_ms: u64,
    manifest: Option<(u32, Content, LayoutKey)>,
}

type LayoutKey = u32;

/// A layout, and how much has it.
#[derive(Clone)]
struct Usage {
    layout: Arc<Layout>,
    segments: u64,
    bytes: u64,
}

#[derive(Clone, Default)]
pub(crate) struct Catalog {
    chunks: VecDeque<Arc<Vec<Packed>>>,
    /// The segment at the start of the first chunk.
    base: u64,
    retained: Range<u64>,
    unstored: BTreeSet<u64>,
    /// The layouts of the retained segments. The keys differ from node to node.
    layouts: BTreeMap<LayoutKey, Usage>,
    /// How many manifests the shard has ever accepted. An extension counts as one.
    manifests: u64,
    extensions: u64,
    /// The most fragments that any manifest has ever needed.
    pub most_ever_needed: u16,
}

impl Catalog {
    pub(crate) fn rebuild(
        floor: u64,
        manifests: u64,
        extensions: u64,
        entries: Vec<Entry>,
    ) -> Self {
        let mut catalog = Self { base: floor, retained: floor..floor, ..Self::default() };
        for entry in entries {
            let number = catalog.push(entry.time_ms);
            if let Some(manifest) = entry.manifest {
                catalog.store(number, manifest);
            }
        }
        Self { manifests, extensions, ..catalog }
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

    pub(crate) fn extensions(&self) -> u64 {
        self.extensions
    }

    pub(crate) fn stored_bytes(&self) -> u64 {
        self.layouts.values().map(|usage| usage.bytes).sum()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.capacity() * size_of::<Packed>()).sum()
    }

    pub(crate) fn layouts(&self) -> impl Iterator<Item = &Arc<Layout>> {
        self.layouts.values().map(|usage| &usage.layout)
    }

    /// Each layout, with the size before coding of the segments that have it.
    pub(crate) fn usage(&self) -> impl Iterator<Item = (&Layout, u64)> {
        self.layouts.values().map(|usage| (&*usage.layout, usage.bytes))
    }

    pub(crate) fn entry(&self, number: u64) -> Option<Entry> {
        Some(Entry { time_ms: self.packed(number)?.time_ms, manifest: self.manifest(number) })
    }

    pub(crate) fn time_ms(&self, number: u64) -> Option<u64> {
        Some(self.packed(number)?.time_ms)
    }

    pub(crate) fn manifest(&self, number: u64) -> Option<Manifest> {
        let (generation, content, key) = self.packed(number)?.manifest?;
        Some(Manifest { generation, content, layout: self.layouts[&key].layout.clone() })
    }

    /// The generation of a retained segment's manifest, or zero before its first.
    pub(crate) fn generation(&self, number: u64) -> Option<u32> {
        Some(self.packed(number)?.manifest.map_or(0, |(generation, ..)| generation))
    }

    /// Adds a sealed segment, and returns its number.
    pub(crate) fn push(&mut self, time_ms: u64) -> u64 {
        let entry = Packed { time_ms, manifest: None };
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
    pub(crate) fn store(&mut self, number: u64, manifest: Manifest) {
        let Some((chunk, place)) = self.locate(number) else { return };
        let Manifest { generation, content, layout } = manifest;
        self.release(number);
        self.most_ever_needed = self.most_ever_needed.max(layout.needed);
        let known = self.layouts.iter().find(|(_, usage)| usage.layout == layout);
        let unused = || self.layouts.last_key_value().map_or(0, |(last, _)| last + 1);
        let key = known.map_or_else(unused, |(key, _)| *key);
        let usage = self.layouts.entry(key).or_insert(Usage { layout, segments: 0, bytes: 0 });
        usage.segments += 1;
        usage.bytes += u64::from(content.length);
        self.manifests += 1;
        Arc::make_mut(&mut self.chunks[chunk])[place].manifest = Some((generation, content, key));
    }

    /// [Extends](Layout::extended) every layout.
    pub(crate) fn extend(&mut self, newcomers: &[NodeId], staying: &[NodeId]) {
        let mut changed = false;
        for usage in self.layouts.values_mut() {
            let extended = usage.layout.extended(newcomers, staying);
            changed |= extended != *usage.layout;
            usage.layout = Arc::new(extended);
        }
        self.manifests += u64::from(changed);
        self.extensions += u64::from(changed);
    }

    /// Drops the oldest segments while they are older than this. Returns whether any was.
    pub(crate) fn expire(&mut self, before_time_ms: u64) -> bool {
        let floor = self.floor();
        while self.packed(self.floor()).is_some_and(|entry| entry.time_ms < before_time_ms) {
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
        let Some((_, content, key)) = self.packed(number).and_then(|it| it.manifest) else {
            return;
        };
        let usage = self.layouts.get_mut(&key).expect("every layout in use is counted");
        usage.segments -= 1;
        usage.bytes -= u64::from(content.length);
        if usage.segments == 0 {
            self.layouts.remove(&key);
        }
    }

    fn packed(&self, number: u64) -> Option<&Packed> {
        let (chunk, place) = self.locate(number)?;
        Some(&self.chunks[chunk][place])
    }

    fn locate(&self, number: u64) -> Option<(usize, usize)> {
        let offset = self.retained.contains(&number).then(|| (number - self.base) as usize)?;
        Some((offset / CHUNK, offset % CHUNK))
    }
}
