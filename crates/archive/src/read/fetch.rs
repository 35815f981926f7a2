//! Getting an extent that is not in memory.
//!
//! A try asks the region's keepers; or the holders of the plain rows, and if one fails, as many others
//! as decoding needs. Only bytes that match the extent's checksum leave here. Everyone who wants
//! the same extent shares one fetch, and the bytes in flight are bounded. Fetches that must wait do so
//! in two queues, which take turns, so that a Welcome is not behind everybody's month of messages.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;

use crate::{
    context::Context,
    job::Work,
    model::fragment::Fragment,
    model::gather::{Band, Gathered},
    model::ids::{Extent, NodeId},
    read::keeper,
    transfer::{Miss, Request},
};

/// Tries at the fragments before a fetch fails.
const TRIES: u32 = 4;

/// The wait after the first failed try. It doubles.
const BACKOFF: Duration = Duration::from_millis(250);

/// The most fetches in flight, however small.
const AT_ONCE: usize = 4096;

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
    /// By [`Operation`], and which of them gave the last fetch.
    queued: [VecDeque<Extent>; 3],
    turn: usize,
    admitted: usize,
    admitted_bytes: usize,
    /// Those, and the queued ones'.
    wanted_bytes: usize,
    /// For each transfer: its fetch, band and position.
    transfers: BTreeMap<u64, (Extent, usize, u16)>,
    resting: BTreeMap<Extent, Duration>,
    ended: VecDeque<(Extent, Result<Bytes, Failure>)>,
}

/// What a fetch is part of.
#[derive(Clone, Copy)]
pub(crate) enum Operation {
    /// A read that is urgent, or needs only a few.
    Short,
    Long,
    /// A rebuild or a refill. Those bound their own bytes, and take no room from reads.
    Background,
}

#[derive(Default)]
struct Fetch {
    background: bool,
    asked_keepers: bool,
    failures: u32,
    /// How many of those were [`Failure::Lost`].
    losses: u32,
    attempt: Option<Attempt>,
}

struct Attempt {
    gathered: Gathered,
    /// One for each band.
    searches: Vec<Search>,
}

/// The hunt for one band's rows.
struct Search {
    /// Positions and their holders, best first.
    untried: VecDeque<(u16, NodeId)>,
    transfers: Vec<u64>,
    /// How many rows to have or await: the band's own at first, then enough to decode.
    target: usize,
    /// How many holders never answered, or could not look.
    silent: usize,
}

impl Fetches {
    /// Makes sure that [`Self::poll`] will give this extent.
    pub(crate) fn want(&mut self, extent: Extent, operation: Operation) {
        self.fetches.entry(extent).or_insert_with(|| {
            self.queued[operation as usize].push_back(extent);
            self.wanted_bytes += extent.length as usize;
            Fetch { background: matches!(operation, Operation::Background), ..Fetch::default() }
        });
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
        while self.admitted_bytes < context.config.fetch_bytes.max(1)
            && self.admitted < AT_ONCE
            && let Some(extent) = self.dequeue()
        {
            self.admitted += 1;
            self.admitted_bytes += extent.length as usize;
            self.begin(extent, context);
        }
        while let Some(extent) = self.queued[Operation::Background as usize].pop_front() {
            self.begin(extent, context);
        }
        let (extent, bytes) = self.ended.pop_front()?;
        self.wanted_bytes -= extent.length as usize;
        if self.fetches.remove(&extent).is_some_and(|it| !it.background) {
            self.admitted -= 1;
            self.admitted_bytes -= extent.length as usize;
        }
        Some((extent, bytes))
    }

    fn dequeue(&mut self) -> Option<Extent> {
        (0..2).find_map(|_| {
            self.turn ^= 1;
            self.queued[self.turn].pop_front()
        })
    }

    pub(crate) fn tick(&mut self, context: &mut Context) {
        let now = context.now;
        let rested: Vec<_> = self.resting.extract_if(.., |_, until| *until <= now).collect();
        rested.into_iter().for_each(|(extent, _)| self.begin(extent, context));
    }

    pub(crate) fn transferred(
        &mut self,
        id: u64,
        pieces: Result<Vec<Bytes>, Miss>,
        context: &mut Context,
    ) {
        let Some((extent, band, position)) = self.transfers.remove(&id) else { return };
        let attempt = self.fetch(&extent).attempt.as_mut().expect("it has a transfer");
        let search = &mut attempt.searches[band];
        search.transfers.retain(|&other| other != id);
        match pieces {
            Ok(pieces) => drop(attempt.gathered.bands[band].rows.insert(position, pieces)),
            Err(miss) => {
                search.target = attempt.gathered.template.needed.into();
                search.silent += usize::from(miss == Miss::Unknown);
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
            self.fail(extent, Failure::Lost, context);
        }
    }

    fn fetch(&mut self, extent: &Extent) -> &mut Fetch {
        self.fetches.get_mut(extent).expect("a fetch is removed only after it has ended")
    }

    fn begin(&mut self, extent: Extent, context: &mut Context) {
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
        let fetch = self.fetch(&extent);
        let is_first = !std::mem::replace(&mut fetch.asked_keepers, true);
        let keepers = if is_first { keeper::keepers_of(segment, context) } else { Vec::new() };
        let template = match keepers.is_empty() {
            true => manifest.template(segment),
            false => Fragment::kept(segment, manifest.content),
        };
        let bands = Band::cover(&extent, &template);
        let searches = if keepers.is_empty() {
            let holders = Vec::from_iter(manifest.layout.holders(segment));
            bands.iter().map(|it| Search::new(it, &template, &holders, context)).collect()
        } else {
            vec![Search::among_keepers(keepers)]
        };
        let gathered = Gathered { extent, template, bands };
        fetch.attempt = Some(Attempt { gathered, searches });
        self.advance(extent, context);
    }

    /// Asks for what each band still needs, and ends the try if it has succeeded or cannot.
    fn advance(&mut self, extent: Extent, context: &mut Context) {
        let fetch = self.fetches.get_mut(&extent).expect("it has an attempt");
        let Some(Attempt { gathered, searches }) = &mut fetch.attempt else { return };
        let (mut complete, mut hopeless, mut failure) = (true, false, Failure::Unavailable);
        for (index, (band, search)) in gathered.bands.iter().zip(searches).enumerate() {
            if band.is_complete(gathered.template.needed) {
                continue;
            }
            while band.rows.len() + search.transfers.len() < search.target
                && let Some((position, node)) = search.next_holder(context)
            {
                // A node that is down is not waited for as a full link is.
                let background = fetch.background && context.node_list.is_live(node);
                let request = Request {
                    node,
                    fragment: gathered.template.at(position),
                    range: band.columns.clone(),
                    bulk: background,
                    background,
                    time_limit: 2 + fetch.failures / 2,
                };
                let id = context.transfers.start(request, &mut context.outbox);
                search.transfers.push(id);
                self.transfers.insert(id, (extent, index, position));
            }
            complete = false;
            hopeless |= search.transfers.is_empty();
            if search.transfers.is_empty()
                && band.rows.len() + search.silent < gathered.template.needed.into()
            {
                failure = Failure::Lost;
            }
        }
        if let Some(attempt) = fetch.attempt.take_if(|_| complete || hopeless) {
            for id in attempt.searches.iter().flat_map(|search| &search.transfers) {
                self.transfers.remove(id);
                context.transfers.cancel(*id);
            }
            match (complete, attempt.gathered.template.is_kept()) {
                (true, _) => self.assemble(attempt.gathered, context),
                (false, true) => self.begin(extent, context),
                (false, false) => self.fail(extent, failure, context),
            }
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

impl Search {
    /// Those that have been lost since the search began come last too, as each costs a timeout.
    fn next_holder(&mut self, context: &Context) -> Option<(u16, NodeId)> {
        let live = self.untried.iter().position(|(_, node)| context.node_list.is_live(*node));
        self.untried.remove(live.unwrap_or(0))
    }

    fn among_keepers(keepers: Vec<NodeId>) -> Self {
        let untried = keepers.into_iter().map(|node| (0, node)).collect();
        Self { untried, transfers: Vec::new(), target: 1, silent: 0 }
    }

    /// The band's own rows if all their holders are up. Otherwise any rows, nearest first.
    fn new(band: &Band, template: &Fragment, holders: &[(u16, NodeId)], context: &Context) -> Self {
        let needed = usize::from(template.needed);
        let mut ranked: Vec<_> = (holders.iter())
            .filter_map(|&(position, node)| {
                Some((context.node_list.distance(context.me, node)?, position, node))
            })
            .collect();
        ranked.sort_unstable();
        let is_up = |position| {
            holders.iter().any(|&(held, node)| held == position && context.node_list.is_live(node))
        };
        let direct = needed > 1 && band.positions.clone().all(is_up);
        // While a node is being replaced its rows have two holders, and the second is asked last.
        let mut seen = BTreeSet::new();
        let mut ranked: Vec<_> = (ranked.into_iter())
            .map(|(_, position, node)| (!seen.insert(position), position, node))
            .collect();
        ranked.sort_by_key(|(second, position, _)| {
            (*second, !(direct && band.positions.contains(position)))
        });
        Self {
            untried: ranked.into_iter().map(|(_, position, node)| (position, node)).collect(),
            transfers: Vec::new(),
            target: if direct { band.positions.len() } else { needed },
            silent: 0,
        }
    }
}
