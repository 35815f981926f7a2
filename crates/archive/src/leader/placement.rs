//! Getting one segment's fragments onto the nodes' disks.
//!
//! It asks each node until it answers. Any node may do so for a repair. A new generation is the
//! leader's to place: it proposes the manifest once those that have answered are enough for its
//! [`Plan`]. Until that is applied, the generation before it (or the log) is untouched, so a
//! placement may be dropped at any point.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;

use crate::{
    context::Context,
    job::Work,
    model::control::Control,
    model::fragment::{Content, Fragment},
    model::ids::{NodeId, SegmentId},
    model::layout::Manifest,
    model::message::{Message, Piece},
    planning::redundancy::Plan,
    transfer::is_large,
};

/// The wait before a request or a proposal is repeated.
pub(crate) const RETRY: Duration = Duration::from_secs(2);

/// With enough answers, the wait for the rest, which are slack.
const GRACE: Duration = Duration::from_secs(1);

/// A placement that has taken this long begins again, with the nodes that answer. Unless it is a
/// seal it may be in a long queue, so it has this long from when its nodes last made progress.
const TIME_LIMIT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// The first generation, which every node computes from its own memory.
    Seal,
    /// The first generation of a blob, which only the leader has.
    Deposit,
    /// A later generation.
    Recode,
    /// The present generation, for the nodes that lack their fragments.
    Repair(BTreeSet<NodeId>),
}

impl Purpose {
    pub(crate) fn is_first(&self) -> bool {
        matches!(self, Self::Seal | Self::Deposit)
    }
}

enum Stage {
    Fetching {
        /// When it began, or the nodes that await a repair were last told that it goes on.
        told: Option<Duration>,
    },
    Encoding,
    /// With every fragment to supply, except for a seal.
    Asking {
        supply: Vec<Bytes>,
        since: Duration,
        asked: Duration,
    },
}

pub(crate) enum Progress {
    Going,
    Over,
    /// The nodes that it relies on are down, or have not answered in time.
    Stalled {
        silent: Vec<NodeId>,
    },
}

/// A manifest that is not in the log yet.
#[derive(Clone, Copy)]
pub(crate) struct Prospect {
    pub segment: SegmentId,
    pub generation: u32,
    /// The answers that it rests on were all given after this.
    pub since: Duration,
}

pub(crate) struct Placement {
    segment: SegmentId,
    purpose: Purpose,
    manifest: Manifest,
    /// None for a repair.
    plan: Option<Plan>,
    stage: Stage,
    /// The nodes that have answered, and when each was asked.
    held: BTreeMap<NodeId, Duration>,
    proposed: Option<Duration>,
    /// The furthest offset that has been asked for in each position.
    pulled: BTreeMap<u16, u32>,
    /// When a node that it waits for last got further with a fragment from this one.
    progressed: Duration,
}

impl Placement {
    /// For a new generation.
    pub(crate) fn planned(
        segment: SegmentId,
        purpose: Purpose,
        generation: u32,
        content: Content,
        plan: Plan,
    ) -> Self {
        let manifest = Manifest { generation, content, layout: plan.layout.clone() };
        Self::new(segment, purpose, manifest, Some(plan))
    }

    pub(crate) fn repair(segment: SegmentId, nodes: BTreeSet<NodeId>, manifest: Manifest) -> Self {
        Self::new(segment, Purpose::Repair(nodes), manifest, None)
    }

    fn new(segment: SegmentId, purpose: Purpose, manifest: Manifest, plan: Option<Plan>) -> Self {
        let (stage, held) = (Stage::Fetching { told: None }, BTreeMap::new());
        let (pulled, progressed) = Default::default();
        Self { segment, purpose, manifest, plan, stage, held, proposed: None, pulled, progressed }
    }

    pub(crate) fn purpose(&self) -> &Purpose {
        &self.purpose
    }

    /// The fragment at position zero.
    pub(crate) fn template(&self) -> Fragment {
        self.manifest.template(self.segment)
    }

    pub(crate) fn is_fetching(&self) -> bool {
        matches!(self.stage, Stage::Fetching { .. })
    }

    pub(crate) fn fetched(&mut self, bytes: Bytes, context: &mut Context) {
        self.stage = Stage::Encoding;
        let template = self.template();
        context.outbox.run(Work::Encode {
            template,
            rows: self.manifest.layout.rows(),
            segment: bytes,
        });
    }

    pub(crate) fn encoded(
        &mut self,
        template: &Fragment,
        supply: Vec<Bytes>,
        context: &mut Context,
    ) {
        if matches!(self.stage, Stage::Encoding) && *template == self.template() {
            self.begin_asking(supply, context);
        }
    }

    pub(crate) fn begin_asking(&mut self, supply: Vec<Bytes>, context: &mut Context) {
        self.stage = Stage::Asking { supply, since: context.now, asked: context.now };
        self.ask(context);
    }

    pub(crate) fn supply(&self, piece: &Piece) -> Option<&[u8]> {
        let Stage::Asking { supply, .. } = &self.stage else { return None };
        let ours = piece.fragment.at(0) == self.template();
        supply.get(usize::from(piece.fragment.position)).filter(|_| ours)?.get(piece.range())
    }

    /// Returns whether this piece is further into its fragment than any asked for before.
    pub(crate) fn note_pull(&mut self, piece: &Piece) -> bool {
        let furthest = self.pulled.entry(piece.fragment.position).or_default();
        piece.offset > std::mem::replace(furthest, piece.offset.max(*furthest))
    }

    /// Files keep coming, so those that a node takes must not keep a recoding from being replanned.
    pub(crate) fn note_progress(&mut self, node: NodeId, of_file: bool, now: Duration) {
        let counts = match &self.purpose {
            Purpose::Repair(nodes) => nodes.contains(&node),
            Purpose::Recode => !of_file,
            Purpose::Seal | Purpose::Deposit => false,
        };
        if counts && !self.held.contains_key(&node) {
            self.progressed = now;
        }
    }

    /// When it began to ask, if it is a deposit.
    pub(crate) fn deposit_since(&self) -> Option<Duration> {
        self.prospect().filter(|_| self.purpose == Purpose::Deposit).map(|it| it.since)
    }

    /// A node has got further with a deposit that began at `since`. Those that began no sooner are queued
    /// behind it. Later ones do not count, so files that keep coming cannot put off a replan for ever.
    pub(crate) fn note_deposit(&mut self, node: NodeId, since: Duration, now: Duration) {
        if self.deposit_since() >= Some(since) && !self.held.contains_key(&node) {
            self.progressed = now;
        }
    }

    /// Takes the answer to a request that was made at this time. Returns whether it is news.
    pub(crate) fn held(&mut self, node: NodeId, fragment: &Fragment, asked: Duration) -> bool {
        matches!(self.stage, Stage::Asking { since, .. } if since <= asked)
            && self.manifest.fragment_of(self.segment, node) == Some(*fragment)
            && self.held.insert(node, asked).is_none()
    }

    /// The manifest that this may yet put in the log, if it has begun to ask for answers.
    pub(crate) fn prospect(&self) -> Option<Prospect> {
        let Stage::Asking { since, .. } = self.stage else { return None };
        let (segment, generation) = (self.segment, self.manifest.generation);
        (!matches!(self.purpose, Purpose::Repair(_))).then_some(Prospect {
            segment,
            generation,
            since,
        })
    }

    pub(crate) fn has_proposed(&self) -> bool {
        self.proposed.is_some()
    }

    /// Does whatever is due. `usable` tells the nodes that are worth waiting for.
    pub(crate) fn advance(&mut self, usable: &BTreeSet<NodeId>, context: &mut Context) -> Progress {
        let repair = matches!(self.purpose, Purpose::Repair(_));
        let builds_on = self.manifest.generation - u32::from(!repair);
        let generation = context.catalog(self.segment.shard).generation(self.segment.number);
        if generation != Some(builds_on) || !repair && !context.leads(self.segment.shard) {
            return Progress::Over;
        }
        let now = context.now;
        if is_large(&self.template())
            && let (Stage::Fetching { told }, Purpose::Repair(nodes)) =
                (&mut self.stage, &self.purpose)
            && now >= *told.get_or_insert(now) + RETRY
        {
            *told = Some(now);
            let message = Message::Rebuilding(self.segment);
            nodes.iter().for_each(|node| context.outbox.send(*node, &message));
        }
        // A node that has been down since it answered may have lost its disk, so it is asked again.
        self.held.retain(|node, asked| context.is_steady(*node, *asked));
        let Stage::Asking { since, asked, .. } = &mut self.stage else { return Progress::Going };
        let (age, waited) = (now - *since, now - self.progressed.max(*since));
        if now >= *asked + RETRY {
            *asked = now;
            self.ask(context);
        }
        let silent: Vec<_> =
            self.awaited().map(|(_, node)| node).filter(|node| usable.contains(node)).collect();
        let is_enough = |counts: &dyn Fn(NodeId) -> bool| {
            self.plan.as_ref().is_some_and(|plan| plan.is_met(&context.node_list, counts))
        };
        let holds = |node: NodeId| self.held.contains_key(&node);
        if repair && silent.is_empty() {
            Progress::Over
        } else if is_enough(&holds) && waited < TIME_LIMIT {
            let due =
                self.proposed.map_or(silent.is_empty() || age >= GRACE, |at| now >= at + RETRY);
            if due {
                self.proposed = Some(now);
                let control = Control::manifest(self.segment, self.manifest.clone());
                context.outbox.propose(self.segment.shard, &control);
            }
            Progress::Going
        } else if waited >= TIME_LIMIT {
            Progress::Stalled { silent }
        } else if repair || is_enough(&|node| holds(node) || silent.contains(&node)) {
            Progress::Going
        } else {
            Progress::Stalled { silent: Vec::new() }
        }
    }

    /// The nodes that have yet to answer, with their positions.
    fn awaited(&self) -> impl Iterator<Item = (u16, NodeId)> {
        self.manifest.layout.holders(self.segment).filter(|(_, node)| {
            let asked = !matches!(&self.purpose, Purpose::Repair(nodes) if !nodes.contains(node));
            asked && !self.held.contains_key(node)
        })
    }

    fn ask(&self, context: &mut Context) {
        let (template, supplied) = (self.template(), self.purpose != Purpose::Seal);
        for (position, node) in self.awaited().filter(|(_, node)| context.node_list.is_live(*node))
        {
            let (fragment, asked) = (template.at(position), context.stamp());
            context.outbox.send(node, &Message::Hold { fragment, supplied, asked });
        }
    }
}
