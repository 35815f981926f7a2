//! A shard's replicated state at one point of its log, and its encoding.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    model::blob::{Blob, Register},
    model::catalog::{Catalog, Entry},
    model::format::{self, FormatError},
    model::fragment::Content,
    model::ids::{NodeId, Stream},
    model::index::Index,
    model::layout::{Layout, Manifest},
    model::tail::{NewRecord, Tail},
};

/// The version of the snapshots that are written.
pub const VERSION: u8 = 2;
/// The version that had no long-term records.
const V1: u8 = 1;

/// An index that is filled in when its segment has been built.
pub(crate) type IndexSlot = Arc<OnceLock<Arc<Index>>>;

/// A shard's catalogue of segments and index of streams. Its only records are the unsealed long-term
/// ones. It is the same on every node that captures it at the same entry. Encode and decode it on any thread.
#[derive(Clone)]
pub struct Snapshot {
    pub(crate) records: Segments,
    pub(crate) long_term: Segments,
    pub(crate) long_term_tail: Tail,
    pub(crate) annex: Annex,
    pub(crate) arrivals: BTreeMap<NodeId, u64>,
}

/// Sealed records.
#[derive(Clone)]
pub(crate) struct Segments {
    pub catalog: Catalog,
    pub index: IndexSlot,
}

impl Segments {
    fn new(catalog: Catalog, index: Arc<Index>) -> Self {
        Self { catalog, index: Arc::new(index.into()) }
    }

    pub(crate) fn built_index(&self) -> &Arc<Index> {
        self.index.get().expect("a snapshot is used only once it is safe")
    }
}

/// A shard's blobs, one for each segment of this catalogue.
#[derive(Clone, Default)]
pub(crate) struct Annex {
    pub catalog: Catalog,
    pub register: Register,
}

/// After the version byte come this, the index, the annex, the arrivals, the most fragments that
/// each catalogue has ever needed, the long-term records, and a checksum of all that precedes it.
#[derive(Serialize, Deserialize)]
struct SavedCatalog {
    floor: u64,
    manifests: u64,
    extensions: u64,
    layouts: Vec<Arc<Layout>>,
    entries: Vec<SavedEntry>,
}

#[derive(Serialize, Deserialize)]
struct SavedEntry {
    /// Since the entry before.
    elapsed_ms: u64,
    /// Generation, content, and place among the layouts.
    manifest: Option<(u32, Content, usize)>,
}

impl SavedCatalog {
    fn of(catalog: &Catalog) -> Self {
        let layouts = Vec::from_iter(BTreeSet::from_iter(catalog.layouts().cloned()));
        let mut time_ms = 0;
        let save = |entry: Entry| SavedEntry {
            elapsed_ms: entry.time_ms.wrapping_sub(std::mem::replace(&mut time_ms, entry.time_ms)),
            manifest: entry.manifest.as_ref().map(|manifest| {
                let place = layouts.binary_search(&manifest.layout).expect("it is in use");
                (manifest.generation, manifest.content, place)
            }),
        };
        let entries = catalog.retained().filter_map(|n| catalog.entry(n)).map(save).collect();
        let (floor, manifests) = (catalog.floor(), catalog.manifests());
        Self { floor, manifests, extensions: catalog.extensions(), layouts, entries }
    }

    fn load(self) -> Option<Catalog> {
        self.floor.checked_add(self.entries.len() as u64 + 1)?;
        self.layouts.iter().all(|layout| layout.is_valid()).then_some(())?;
        let mut time_ms = 0u64;
        let mut entries = Vec::with_capacity(self.entries.len());
        for entry in self.entries {
            time_ms = time_ms.wrapping_add(entry.elapsed_ms);
            let manifest = match entry.manifest {
                Some((generation, content, place)) => {
                    Some(Manifest { generation, content, layout: self.layouts.get(place)?.clone() })
                }
                None => None,
            };
            entries.push(Entry { time_ms, manifest });
        }
        Some(Catalog::rebuild(self.floor, self.manifests, self.extensions, entries))
    }
}

impl Snapshot {
    /// About 16 bytes for each segment, 65 for each blob, 20 for each stream, and 20 for each pointer to its runs.
    ///
    /// # Panics
    ///
    /// If it was captured and has not yet been found [safe](crate::Archive::is_safe).
    pub fn encode(&self) -> Vec<u8> {
        let Self { records, long_term, long_term_tail: tail, .. } = self;
        let mut out = vec![VERSION];
        format::put(&mut out, &(SavedCatalog::of(&records.catalog), records.built_index()));
        let blobs = Vec::from_iter(self.annex.register.blobs().iter());
        format::put(&mut out, &(SavedCatalog::of(&self.annex.catalog), blobs));
        format::put(&mut out, &self.arrivals);
        format::put(
            &mut out,
            &[&records.catalog, &self.annex.catalog].map(|it| it.most_ever_needed),
        );
        format::put(&mut out, &(SavedCatalog::of(&long_term.catalog), long_term.built_index()));
        format::put(&mut out, &long_term.catalog.most_ever_needed);
        for (stream, slot) in tail.in_order() {
            format::put(&mut out, &(stream, slot.number, slot.time_ms, tail.data(slot).len()));
            out.extend_from_slice(tail.data(slot));
        }
        out.extend(format::checksum(&out).to_le_bytes());
        out
    }

    /// Checks and reads what [`encode`](Self::encode) wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        if bytes.first() != Some(&V1) {
            format::expect_version(VERSION, "snapshot", &mut &*bytes)?;
        }
        Self::parse(bytes).ok_or(FormatError::Malformed("snapshot"))
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let (body, checksum) = bytes.split_last_chunk()?;
        let mut input =
            body.get(1..).filter(|_| format::checksum(body).to_le_bytes() == *checksum)?;
        let (saved, index): (SavedCatalog, Arc<Index>) = format::take(&mut input)?;
        let (saved_annex, blobs): (SavedCatalog, Vec<Blob>) = format::take(&mut input)?;
        (saved_annex.entries.len() == blobs.len()).then_some(())?;
        let (mut catalog, mut annex) = (saved.load()?, saved_annex.load()?);
        let arrivals = format::take(&mut input)?;
        [catalog.most_ever_needed, annex.most_ever_needed] = format::take(&mut input)?;
        let annex = Annex { register: Register::rebuild(annex.floor(), blobs), catalog: annex };
        let (long_term, long_term_tail) = match body[0] {
            V1 => (Segments::new(Catalog::default(), Arc::default()), Tail::default()),
            _ => parse_long_term(input)?,
        };
        let records = Segments::new(catalog, index);
        Some(Self { records, long_term, long_term_tail, annex, arrivals })
    }

    /// The same without its arrivals, which take up to 11 bytes a node whatever the shard holds.
    #[cfg(feature = "sim")]
    pub fn without_arrivals(self) -> Self {
        Self { arrivals: BTreeMap::new(), ..self }
    }
}

fn parse_long_term(mut input: &[u8]) -> Option<(Segments, Tail)> {
    let (saved, index): (SavedCatalog, Arc<Index>) = format::take(&mut input)?;
    let mut catalog = saved.load()?;
    catalog.most_ever_needed = format::take(&mut input)?;
    let mut tail = Tail::default();
    while !input.is_empty() {
        let (stream, number, time_ms, length): (Stream, _, _, usize) = format::take(&mut input)?;
        let data = input.split_off(..length)?;
        let record = [NewRecord { stream, number, time_ms, range: 0..length }];
        tail.extend(&Bytes::copy_from_slice(data), &record, None).is_empty().then_some(())?;
    }
    Some((Segments::new(catalog, index), tail))
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Snapshot").field("segments", &self.records.catalog.retained()).finish()
    }
}
