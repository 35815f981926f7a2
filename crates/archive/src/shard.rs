//! One shard's replicated state, and the segments on their way from its tail to the disks.
//!
//! The catalogue and the tail change only as the log is applied. Sealed tails are built into
//! segments one at a time, on a worker, because each extends the index of the one before. A built
//! segment stays here until it has a manifest.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
};

use bytes::Bytes;

use crate::{
    job::Work,
    model::blob::{Blob, Register},
    model::catalog::Catalog,
    model::ids::{NodeId, SegmentId, ShardId, Stream},
    model::index::{self, Index},
    model::layout::Manifest,
    model::segment::{Build, Built, Segment},
    model::snapshot::{Annex, IndexSlot, Segments, Snapshot},
    model::stats::Stats,
    model::tail::{NewRecord, Packer, Tail},
    output::{Fault, Outbox, Output},
};

/// A tail that has been sealed and not yet built.
struct Sealed {
    number: u64,
    floor: u64,
    tail: Arc<Tail>,
    index: IndexSlot,
}

pub(crate) struct Shard {
    id: ShardId,
    incarnation: u64,
    catalog: Catalog,
    /// Empty unless this is an annex, which has nothing else but its catalogue.
    register: Register,
    tail: Tail,
    /// The first is being built.
    sealed: VecDeque<Sealed>,
    /// Covers every segment before those in `sealed`.
    index: Arc<Index>,
    built: BTreeMap<u64, Segment>,
    /// The process of each node whose [arrival](crate::replica::arrival) was logged last.
    arrivals: BTreeMap<NodeId, u64>,
}

impl Shard {
    pub(crate) fn new(id: ShardId) -> Self {
        Self {
            id,
            incarnation: 0,
            catalog: Catalog::default(),
            register: Register::default(),
            tail: Tail::default(),
            sealed: VecDeque::new(),
            index: Arc::default(),
            built: BTreeMap::new(),
            arrivals: BTreeMap::new(),
        }
    }

    pub(crate) fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub(crate) fn register(&self) -> &Register {
        &self.register
    }

    pub(crate) fn tail(&self) -> &Tail {
        &self.tail
    }

    pub(crate) fn index(&self) -> &Index {
        &self.index
    }

    /// The tails that the index does not cover, oldest first, with the segments that they will be.
    pub(crate) fn tails(&self) -> impl DoubleEndedIterator<Item = (u64, &Tail)> {
        let sealed = self.sealed.iter().map(|sealed| (sealed.number, &*sealed.tail));
        sealed.chain([(self.catalog.retained().end, &self.tail)])
    }

    /// The number of a stream's first record, or of one that has expired.
    pub(crate) fn first_number(&self, stream: &Stream) -> Option<u64> {
        let unbuilt = || self.tails().find_map(|(_, tail)| tail.find(stream, 0, u64::MAX).next());
        let built = index::pointers(self.index.spine(stream)).next();
        built.map(|it| it.first).or_else(|| Some(unbuilt()?.number))
    }

    /// The segments that are built and wait for a manifest.
    pub(crate) fn unstored(&self) -> &BTreeMap<u64, Segment> {
        &self.built
    }

    /// A copy without the tails, which shares all that is large.
    pub(crate) fn sealed_part(&self) -> Self {
        let (catalog, index) = (self.catalog.clone(), self.index.clone());
        Self { catalog, index, built: self.built.clone(), ..Self::new(self.id) }
    }

    pub(crate) fn first_unbuilt(&self) -> u64 {
        self.sealed.front().map_or(self.catalog.retained().end, |sealed| sealed.number)
    }

    pub(crate) fn append(
        &mut self,
        data: &Bytes,
        mut records: &[NewRecord],
        packer: Option<Packer>,
        outbox: &mut Outbox,
    ) {
        loop {
            records = self.tail.extend(data, records, packer);
            if records.is_empty() {
                return;
            }
            self.cut(outbox);
        }
    }

    pub(crate) fn seal(&mut self, number: u64, outbox: &mut Outbox) {
        if number == self.catalog.retained().end && !self.tail.is_empty() {
            self.cut(outbox);
        }
    }

    pub(crate) fn reserve(&mut self, blob: Blob, since_ms: u64) {
        if self.register.since(blob.name, since_ms).is_none() {
            self.catalog.push(blob.time_ms);
            self.register.push(blob);
        }
    }

    /// Accepts a manifest if it is the segment's next. Nodes delete a generation's rivals only
    /// after this, so the fragments that a manifest was proposed for are still there.
    pub(crate) fn store(&mut self, number: u64, manifest: Manifest) -> bool {
        let next = self.catalog.generation(number).and_then(|now| now.checked_add(1));
        let accepted = next == Some(manifest.generation);
        if accepted {
            self.catalog.store(number, manifest);
        }
        accepted
    }

    pub(crate) fn note_arrival(&mut self, node: NodeId, process: u64) {
        self.arrivals.insert(node, process);
    }

    pub(crate) fn extend(&mut self, newcomers: &[NodeId], staying: &[NodeId]) {
        self.catalog.extend(newcomers, staying);
    }

    /// Returns whether any segment expired.
    pub(crate) fn expire(&mut self, before_time_ms: u64, outbox: &mut Outbox) -> bool {
        if !self.tail.is_empty() && self.tail.latest_time_ms() < before_time_ms {
            self.cut(outbox);
        }
        let expired = self.catalog.expire(before_time_ms);
        self.register.raise_floor(self.catalog.floor());
        expired
    }

    pub(crate) fn built(&mut self, built: Built, outbox: &mut Outbox) {
        if built.incarnation != self.incarnation {
            return outbox.discard(built);
        }
        let sealed = self.sealed.pop_front().expect("it was being built");
        sealed.index.get_or_init(|| built.index.clone());
        self.built.insert(sealed.number, built.segment);
        outbox.discard((sealed, mem::replace(&mut self.index, built.index)));
        self.build_next(outbox);
    }

    /// Gives up the built segments that have a manifest, and drops those that have expired.
    pub(crate) fn take_stored(&mut self, outbox: &mut Outbox) -> Vec<(SegmentId, Bytes)> {
        let (shard, catalog) = (self.id, &self.catalog);
        let mut stored = Vec::new();
        for (number, segment) in self.built.extract_if(.., |&n, _| !catalog.is_unstored(n)) {
            match catalog.manifest(number) {
                Some(manifest) if manifest.content == segment.content => {
                    stored.push((SegmentId { shard, number }, segment.bytes));
                }
                Some(_) => outbox.push(Output::Fault(Fault::Diverged { shard, segment: number })),
                None => outbox.discard(segment),
            }
        }
        stored
    }

    pub(crate) fn capture(&self, annex: &Self, long_term: &Self) -> Option<Snapshot> {
        self.tail.is_empty().then(|| Snapshot {
            records: self.segments(),
            long_term: long_term.segments(),
            long_term_tail: long_term.tail.clone(),
            arrivals: self.arrivals.clone(),
            annex: Annex { catalog: annex.catalog.clone(), register: annex.register.capture() },
        })
    }

    fn segments(&self) -> Segments {
        let index = match self.sealed.back() {
            Some(sealed) => sealed.index.clone(),
            None => Arc::new(self.index.clone().into()),
        };
        Segments { catalog: self.catalog.clone(), index }
    }

    pub(crate) fn has_stored(&self, segments: &Segments) -> bool {
        segments.index.get().is_some()
            && self.catalog.first_unstored() >= segments.catalog.retained().end
    }

    pub(crate) fn restore(&mut self, segments: Segments, tail: Tail, outbox: &mut Outbox) {
        let restored = Self {
            incarnation: self.incarnation + 1,
            index: segments.built_index().clone(),
            catalog: segments.catalog,
            tail,
            ..Self::new(self.id)
        };
        outbox.discard(mem::replace(self, restored));
    }

    pub(crate) fn restore_annex(
        &mut self,
        Annex { catalog, register }: Annex,
        outbox: &mut Outbox,
    ) {
        outbox.discard(mem::replace(self, Self { catalog, register, ..Self::new(self.id) }));
    }

    pub(crate) fn unbuilt_bytes(&self) -> usize {
        self.sealed.iter().map(|sealed| sealed.tail.bytes()).sum()
    }

    /// What the log cannot be trimmed of. That leaves out a long-term tail, which snapshots carry.
    pub(crate) fn unstored_bytes(&self) -> usize {
        let tail = if self.id.is_long_term() { 0 } else { self.tail.bytes() };
        tail + self.unbuilt_bytes()
            + self.built.values().map(|segment| segment.bytes.len()).sum::<usize>()
    }

    pub(crate) fn add_to(&self, stats: &mut Stats) {
        let retained = self.catalog.retained();
        if self.id.is_annex() {
            stats.index_bytes += (self.register.bytes() + self.catalog.bytes()) as u64;
            stats.blobs += retained.end - retained.start;
            stats.blob_bytes += self.catalog.stored_bytes();
            return;
        }
        stats.unstored_bytes += self.unstored_bytes() as u64;
        stats.index_bytes += (self.index.bytes() + self.catalog.bytes()) as u64;
        stats.segments += retained.end - retained.start;
        stats.stored_bytes += self.catalog.stored_bytes();
    }

    fn cut(&mut self, outbox: &mut Outbox) {
        let next = self.tail.successor();
        let tail = Arc::new(mem::replace(&mut self.tail, next));
        let number = self.catalog.push(tail.latest_time_ms());
        let floor = self.catalog.floor();
        self.sealed.push_back(Sealed { number, floor, tail, index: IndexSlot::default() });
        if self.sealed.len() == 1 {
            self.build_next(outbox);
        }
    }

    fn build_next(&self, outbox: &mut Outbox) {
        if let Some(&Sealed { number, floor, ref tail, .. }) = self.sealed.front() {
            let (incarnation, index) = (self.incarnation, self.index.clone());
            let build = Build { incarnation, number, floor, tail: tail.clone(), index };
            outbox.run(Work::Build { shard: self.id, build });
        }
    }
}
