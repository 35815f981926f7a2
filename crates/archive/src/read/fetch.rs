//! Getting an extent that is not in memory.
//!
//! A try asks the keepers, and then [the fragments' holders](super::search). Only bytes that match
//! the extent's checksum leave here. Everyone who wants the same extent shares one fetch. Fetches
//! wait here until the [window](crate::transfer) has room, in queues that take turns, so that a
//! Welcome is not behind everybody's month of messages.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;

use crate::{
    context::Context,
    job::Work,
    model::fragment::Fragment,
    model::gather::{Band, Gathered},
    model::ids::Extent,
    read::keeper::{self, Horizon},
    read::search::{Holder, Search, has_plain_rows},
    transfer::{Miss, Priority, Request},
};

/// Tries before a fetch fails.
const TRIES: u32 = 4;

/// The wait after the first failed try. It doubles.
const BACKOFF: Duration = Duration::from_millis(250);

/// The most fetches in flight, however small. With runs of 1 KiB, that is 100 MB/s over 150 ms.
const AT_ONCE: usize = 16_384;

/// A fetch that busy holders have refused this often pays more, though the window has other uses.
const REFUSALS: u32 = 8;

/// Copying and checking this much takes less time than handing it to a worker.
const INLINE_BYTES: u32 = 64 << 10;

/// Why a fetch, or one try at it, failed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Failure {
    /// It would have failed even if every holder that was silent had a good fragment.
    Lost,
    /// It may yet succeed, or it has expired.
    Unavailable,
}

#[derive(Default)]
pub(crate) struct Fetches {
    fetches: BTreeMap<Extent, Fetch>,
    /// Those that have not begun, by [`Operation`] and then by arrival.
    queued: [BTreeMap<u64, Extent>; 6],
    arrivals: u64,
    turn: usize,
    /// Those that have begun, and have become more pressing since the last poll.
    hastened: Vec<Extent>,
    admitted: usize,
    admitted_bytes: usize,
    /// Those, and the queued ones'.
    wanted_bytes: usize,
    /// For each transfer: its fetch, band and holder.
    transfers: BTreeMap<u64, (Extent, usize, Holder)>,
    horizon: Horizon,
    resting: BTreeMap<Extent, Duration>,
    ended: VecDeque<(Extent, Result<Bytes, Failure>)>,
}

/// What a fetch is part of, from the most pressing to the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Operation {
    /// An urgent read that lacks only a few bytes.
    Pressing,
    /// A read that somebody is watching, or that a send waits for.
    Urgent,
    /// A read that needs only a few.
    Short,
    Long,
    /// A read that has yet to be made.
    Ahead,
    /// A rebuild or a refill. Those bound their own bytes, and begin at once.
    Background,
}

impl Operation {
    const TURNS: [Self; 6] =
        [Self::Pressing, Self::Urgent, Self::Short, Self::Pressing, Self::Urgent, Self::Long];

    fn priority(self) -> Priority {
        match self {
            Self::Pressing => Priority::Pressing,
            Self::Urgent => Priority::Urgent,
            Self::Short | Self::Long | Self::Ahead => Priority::Normal,
            Self::Background => Priority::Background,
        }
    }
}

struct Fetch {
    operation: Operation,
    /// Its place in its queue, until it begins.
    arrival: Option<u64>,
    is_admitted: bool,
    /// Whether a keeper has given bytes that were wrong.
    shuns_keepers: bool,
    refusals: u32,
    failures: u32,
    /// How many of those were [`Failure::Lost`].
    losses: u32,
    attempt: Option<Attempt>,
}

struct Attempt {
    gathered: Gathered,
    /// One for each band.
    searches: Vec<Search>,
    transfers: Vec<u64>,
}

impl Fetches {
    /// Makes sure that [`Self::poll`] will give this extent, no later than such an operation's turn.
    pub(crate) fn want(&mut self, extent: Extent, operation: Operation) {
        let fetch = self.fetches.entry(extent).or_insert_with(|| {
            self.arrivals += 1;
            self.queued[operation as usize].insert(self.arrivals, extent);
            self.wanted_bytes += extent.length as usize;
            Fetch::new(operation, self.arrivals)
        });
        if operation < fetch.operation {
            if let Some(arrival) = fetch.arrival {
                self.queued[fetch.operation as usize].remove(&arrival);
                self.queued[operation as usize].insert(arrival, extent);
            } else if operation.priority() < Priority::Normal {
                self.hastened.push(extent);
            }
            fetch.operation = operation;
        }
    }

    /// Drops a fetch that nobody wants any more, unless its bytes have all come.
    pub(crate) fn withdraw(&mut self, extent: &Extent, context: &mut Context) {
        let Some(fetch) = self.fetches.get_mut(extent) else { return };
        if let Some(arrival) = fetch.arrival {
            self.queued[fetch.operation as usize].remove(&arrival);
        } else if let Some(attempt) = fetch.attempt.take() {
            self.cancel(&attempt, context);
        } else if self.resting.remove(extent).is_none() {
            return;
        }
        self.remove(extent);
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.fetches.is_empty()
    }

    /// Whether a fetch that nobody waits for would leave half the room to those that somebody does.
    pub(crate) fn has_spare_room(&self, context: &Context) -> bool {
        self.fetches.len() < AT_ONCE / 2 && self.wanted_bytes < context.config.fetch_bytes / 2
    }

    /// A fetch that has ended, with its bytes if it succeeded. Also starts those that may.
    pub(crate) fn poll(
        &mut self,
        context: &mut Context,
    ) -> Option<(Extent, Result<Bytes, Failure>)> {
        for fetch in self.hastened.drain(..).filter_map(|extent| self.fetches.get(&extent)) {
            let ids = fetch.attempt.iter().flat_map(|it| &it.transfers);
            ids.for_each(|id| context.transfers.hasten(*id, fetch.operation.priority()));
        }
        while let Some(extent) = self.dequeue(context) {
            let fetch = self.fetch(&extent);
            (fetch.arrival, fetch.is_admitted) = (None, fetch.operation != Operation::Background);
            if fetch.is_admitted {
                self.admitted += 1;
                self.admitted_bytes += extent.length as usize;
            }
            self.begin(extent, true, context);
        }
        let (extent, bytes) = self.ended.pop_front()?;
        self.remove(&extent);
        Some((extent, bytes))
    }

    fn dequeue(&mut self, context: &Context) -> Option<Extent> {
        let mut take = |operation: Operation| Some(self.queued[operation as usize].pop_first()?.1);
        let has_room = |operation: &Operation| {
            let most_bytes = context.config.fetch_bytes.max(1);
            self.admitted_bytes < most_bytes
                && self.admitted < AT_ONCE
                && context.transfers.has_room(operation.priority())
        };
        let turns = std::iter::repeat_with(|| {
            self.turn += 1;
            Operation::TURNS[self.turn % Operation::TURNS.len()]
        });
        let operations = turns.take(Operation::TURNS.len()).chain([Operation::Ahead]);
        operations.filter(has_room).chain([Operation::Background]).find_map(&mut take)
    }

    fn remove(&mut self, extent: &Extent) {
        self.wanted_bytes -= extent.length as usize;
        if self.fetches.remove(extent).is_some_and(|it| it.is_admitted) {
            self.admitted -= 1;
            self.admitted_bytes -= extent.length as usize;
        }
    }

    pub(crate) fn tick(&mut self, context: &mut Context) {
        let now = context.now;
        let rested: Vec<_> = self.resting.extract_if(.., |_, until| *until <= now).collect();
        rested.into_iter().for_each(|(extent, _)| self.begin(extent, true, context));
        if std::mem::take(&mut context.transfers.has_recovery) {
            self.replan(context);
        }
    }

    /// Begins again those that went to the fragments and are still waiting. Their keepers may only have
    /// seemed to be down, because this node's own link was full.
    fn replan(&mut self, context: &mut Context) {
        let is_waiting = |it: &mut Attempt| {
            !it.gathered.template.is_kept()
                && it.gathered.bands.iter().all(|band| band.rows.is_empty())
                && it.searches.iter().all(|search| search.silent == 0)
                && !it.transfers.iter().any(|id| context.transfers.has_begun(*id))
        };
        let attempts = self.fetches.values_mut().filter_map(|it| it.attempt.take_if(is_waiting));
        for attempt in Vec::from_iter(attempts) {
            self.cancel(&attempt, context);
            self.begin(attempt.gathered.extent, true, context);
        }
    }

    pub(crate) fn transferred(
        &mut self,
        id: u64,
        pieces: Result<Vec<Bytes>, Miss>,
        context: &mut Context,
    ) {
        let Some((extent, band, holder)) = self.transfers.remove(&id) else { return };
        let fetch = self.fetch(&extent);
        let attempt = fetch.attempt.as_mut().expect("it has a transfer");
        attempt.transfers.retain(|&other| other != id);
        let search = &mut attempt.searches[band];
        search.awaited -= 1;
        match pieces {
            Ok(pieces) => {
                let is_far = !context.node_list.is_near(context.me, holder.1);
                context.stats.fetches_kept_far +=
                    u64::from(is_far && attempt.gathered.template.is_kept());
                attempt.gathered.bands[band].rows.insert(holder.0, pieces);
            }
            Err(miss) => {
                fetch.refusals += u32::from(miss == Miss::Busy);
                search.missed(holder, miss, may_pay_more(fetch.refusals, context));
            }
        }
        self.advance(extent, context);
    }

    pub(crate) fn assembled(
        &mut self,
        extent: Extent,
        bytes: Option<Bytes>,
        context: &mut Context,
    ) {
        if let Some(bytes) = bytes {
            self.ended.push_back((extent, Ok(bytes)));
        } else {
            tracing::error!(?extent, "fetched bytes do not match their checksum");
            self.fetch(&extent).shuns_keepers = true;
            self.fail(extent, Failure::Lost, context);
        }
    }

    fn fetch(&mut self, extent: &Extent) -> &mut Fetch {
        self.fetches.get_mut(extent).expect("a fetch is removed only when nothing refers to it")
    }

    fn begin(&mut self, extent: Extent, asks_keepers: bool, context: &mut Context) {
        let segment = extent.segment;
        if context.is_expired(segment) {
            return self.ended.push_back((extent, Err(Failure::Unavailable)));
        }
        // After a restore, the last segments have no manifest until the log has been replayed.
        let covers = |length: u32| extent.range().end <= length as usize;
        let Some(manifest) = context.manifest(segment).filter(|it| covers(it.content.length))
        else {
            return self.fail(extent, Failure::Unavailable, context);
        };
        let holders = || Vec::from_iter(manifest.layout.holders(segment));
        let is_better_from_rows = self.horizon.excludes(segment, context) && {
            let (bands, holders) = (Band::cover(&extent, &manifest.template(segment)), holders());
            bands.iter().all(|band| has_plain_rows(band, &holders, context))
        };
        let fetch = self.fetch(&extent);
        let asks_keepers =
            asks_keepers && !fetch.shuns_keepers && keeper::is_worth_keeping(segment, context);
        let template = match asks_keepers {
            true => Fragment::kept(segment, manifest.content),
            false => manifest.template(segment),
        };
        let bands = Band::cover(&extent, &template);
        let searches = if asks_keepers {
            vec![Search::among_keepers(segment, !is_better_from_rows, context)]
        } else {
            let holders = holders();
            bands.iter().map(|it| Search::among_rows(it, &template, &holders, context)).collect()
        };
        let gathered = Gathered { extent, template, bands };
        fetch.attempt = Some(Attempt { gathered, searches, transfers: Vec::new() });
        self.advance(extent, context);
    }

    /// Asks for what each band still needs, and ends the try if it has succeeded or cannot.
    fn advance(&mut self, extent: Extent, context: &mut Context) {
        let fetch = self.fetches.get_mut(&extent).expect("it has an attempt");
        let Some(Attempt { gathered, searches, transfers }) = &mut fetch.attempt else { return };
        let (needed, priority) = (gathered.template.needed, fetch.operation.priority());
        let (mut complete, mut hopeless, mut failure) = (true, false, Failure::Unavailable);
        for (index, (band, search)) in gathered.bands.iter().zip(searches).enumerate() {
            if band.is_complete(needed) {
                continue;
            }
            while let Some(holder @ (position, node)) = search.next_holder(band, needed, context) {
                let (fragment, range) = (gathered.template.at(position), band.columns.clone());
                let is_bulk = priority == Priority::Background;
                let id =
                    context.transfers.start(Request { node, fragment, range, priority, is_bulk });
                transfers.push(id);
                self.transfers.insert(id, (extent, index, holder));
            }
            complete = false;
            hopeless |= search.awaited == 0;
            if search.awaited == 0 && band.rows.len() + search.silent < needed.into() {
                failure = Failure::Lost;
            }
        }
        let refusals = fetch.refusals;
        if let Some(attempt) = fetch.attempt.take_if(|_| complete || hopeless) {
            self.cancel(&attempt, context);
            match (complete, attempt.gathered.template.is_kept()) {
                (true, _) => self.assemble(attempt.gathered, context),
                (false, true) => {
                    if failure == Failure::Lost && refusals == 0 {
                        self.horizon.note_unkept(extent.segment, context);
                    }
                    self.begin(extent, false, context);
                }
                (false, false) => self.fail(extent, failure, context),
            }
        }
    }

    fn cancel(&mut self, attempt: &Attempt, context: &mut Context) {
        for id in &attempt.transfers {
            self.transfers.remove(id);
            context.transfers.cancel(*id);
        }
    }

    fn assemble(&mut self, gathered: Gathered, context: &mut Context) {
        let decode = gathered.needs_decoding();
        *match (gathered.template.is_kept(), decode) {
            (true, _) => &mut context.stats.fetches_kept,
            (false, false) => &mut context.stats.fetches_direct,
            (false, true) => &mut context.stats.fetches_decoded,
        } += 1;
        if decode || gathered.extent.length > INLINE_BYTES {
            context.outbox.run(Work::Assemble(gathered));
        } else {
            self.assembled(gathered.extent, gathered.assemble(), context);
        }
    }

    fn fail(&mut self, extent: Extent, failure: Failure, context: &Context) {
        let fetch = self.fetch(&extent);
        fetch.failures += 1;
        fetch.losses += u32::from(failure == Failure::Lost);
        match fetch.failures {
            TRIES.. if fetch.losses == TRIES => self.ended.push_back((extent, Err(Failure::Lost))),
            TRIES.. => self.ended.push_back((extent, Err(Failure::Unavailable))),
            failures => {
                self.resting.insert(extent, context.now + BACKOFF * (1 << (failures - 1)));
            }
        }
    }
}

impl Fetch {
    fn new(operation: Operation, arrival: u64) -> Self {
        Self {
            operation,
            arrival: Some(arrival),
            is_admitted: false,
            shuns_keepers: false,
            refusals: 0,
            failures: 0,
            losses: 0,
            attempt: None,
        }
    }
}

/// Whether to go round a busy holder by a dearer way. That takes only room which would be idle, and
/// none at all while many holders are slow, when it would make every read dearer.
fn may_pay_more(refusals: u32, context: &Context) -> bool {
    let Context { transfers, pace, .. } = context;
    let has_spare_room = transfers.is_slack() && !pace.is_limited();
    (has_spare_room || refusals >= REFUSALS) && !transfers.is_congested()
}
