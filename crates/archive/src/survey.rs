//! How a leader learns who really holds what.
//!
//! A manifest says only who *should*: a node may have been slow at the time, or wiped since. So each
//! round every node reports its audit to each shard's leader, which repairs what is lacking and
//! answers with the shard's health. None of this is durable; a new leader hears it all again.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use crate::{
    audit::Audit,
    context::Context,
    holder::Holder,
    ids::{NodeId, SegmentId, ShardId},
    message::{Message, Report},
    stats::Health,
};

const ROUND: Duration = Duration::from_secs(1);

/// A report or a verdict is believed for this many rounds.
const FRESH_ROUNDS: u32 = 3;

/// Lacking segments in one report.
const MAX_LACKING: usize = 256;

pub(crate) struct Survey {
    next_round: Duration,
    shards: Vec<ShardSurvey>,
}

#[derive(Default)]
struct ShardSurvey {
    /// The leader's last verdict: when it came, and for which node list.
    heard: Option<(Duration, u64, Health)>,
    /// Where the next report starts, if this node lacks more than fits in one.
    lacking_from: u64,
    /// The rest is a leader's.
    findings: BTreeMap<NodeId, Finding>,
    /// The node list and the count of manifests at each recent round.
    rounds: VecDeque<(u64, u64)>,
    health: Option<Health>,
}

struct Finding {
    at: Duration,
    audited: Option<u64>,
    complete: bool,
    lacking: BTreeSet<u64>,
}

impl Survey {
    pub(crate) fn new(shards: u16) -> Self {
        let shards = (0..shards).map(|_| ShardSurvey::default()).collect();
        Self { next_round: Duration::ZERO, shards }
    }

    pub(crate) fn tick(&mut self, audit: &Audit, holder: &Holder, context: &mut Context) {
        if context.now < self.next_round {
            return;
        }
        self.next_round = context.now + ROUND;
        for shard in context.shard_ids() {
            let survey = &mut self.shards[shard.index()];
            survey.reckon(shard, context);
            if let Some(leader) = context.leaders[shard.index()] {
                let lacking = survey.next_lacking(shard, audit, holder, context);
                let report = Report { shard, audited: audit.audited(shard), lacking };
                context.outbox.send(leader, &Message::Report(report));
            }
        }
    }

    pub(crate) fn report(&mut self, from: NodeId, report: Report, context: &mut Context) {
        let Report { shard, audited, lacking } = report;
        if !context.leads(shard) {
            return;
        }
        let survey = &mut self.shards[shard.index()];
        let (at, complete) = (context.now, lacking.is_empty());
        let lacking = lacking.into_iter().collect();
        survey.findings.insert(from, Finding { at, audited, complete, lacking });
        if let (Some(health), Some(&(roster, _))) = (survey.health, survey.rounds.back()) {
            context.outbox.send(from, &Message::Verdict { shard, roster, health });
        }
    }

    pub(crate) fn verdict(
        &mut self,
        shard: ShardId,
        roster: u64,
        health: Health,
        context: &Context,
    ) {
        self.shards[shard.index()].heard = Some((context.now, roster, health));
    }

    pub(crate) fn health(&self, shard: ShardId, context: &Context) -> Option<Health> {
        let (at, roster, health) = self.shards[shard.index()].heard?;
        let fresh = context.now <= at + ROUND * FRESH_ROUNDS;
        (fresh && roster == context.roster.fingerprint()).then_some(health)
    }

    /// Notes that a node has synced a fragment of this segment since it reported.
    pub(crate) fn repaired(&mut self, node: NodeId, segment: SegmentId) {
        if let Some(finding) = self.shards[segment.shard.index()].findings.get_mut(&node) {
            finding.lacking.remove(&segment.number);
        }
    }

    /// The first segment from `first` on that some node lacks.
    pub(crate) fn next_lacked(&self, shard: ShardId, first: u64) -> Option<u64> {
        let findings = self.shards[shard.index()].findings.values();
        findings.filter_map(|finding| finding.lacking.range(first..).next().copied()).min()
    }

    pub(crate) fn lackers(&self, segment: SegmentId) -> BTreeSet<NodeId> {
        let findings = self.shards[segment.shard.index()].findings.iter();
        findings.filter(|(_, it)| it.lacking.contains(&segment.number)).map(|(id, _)| *id).collect()
    }
}

impl ShardSurvey {
    /// The oldest segments that this node lacks and is not already seeing to. Every node starts
    /// from the oldest, so that one rebuild serves all who lack a segment.
    fn next_lacking(
        &mut self,
        shard: ShardId,
        audit: &Audit,
        holder: &Holder,
        context: &Context,
    ) -> Vec<u64> {
        let unbuilt = context.shards[shard.index()].first_unbuilt();
        let unattended = |&number: &u64| {
            let fragment = context.own_fragment(SegmentId { shard, number });
            number < unbuilt && fragment.is_some_and(|it| !holder.is_busy_with(&it))
        };
        let mut lacking: Vec<_> =
            audit.lacking(shard).filter(unattended).take(MAX_LACKING).collect();
        // A few more take turns, in case the oldest cannot be rebuilt.
        if lacking.len() == MAX_LACKING {
            let first = self.lacking_from.max(lacking[MAX_LACKING - 1] + 1);
            lacking.extend(audit.lacking(shard).skip_while(|&n| n < first).take(MAX_LACKING / 8));
            self.lacking_from = lacking[MAX_LACKING..].last().map_or(0, |last| last + 1);
        }
        lacking
    }

    fn reckon(&mut self, shard: ShardId, context: &Context) {
        if !context.leads(shard) {
            (self.findings, self.rounds, self.health) = Default::default();
            return;
        }
        self.findings.retain(|_, finding| context.now <= finding.at + ROUND * FRESH_ROUNDS);
        let (catalog, roster) = (context.catalog(shard), &context.roster);
        self.rounds.retain(|&(fingerprint, _)| fingerprint == roster.fingerprint());
        self.rounds.push_back((roster.fingerprint(), catalog.manifests()));
        self.health = None;
        if self.rounds.len() <= FRESH_ROUNDS as usize {
            return;
        }
        // Reports always trail the leader a little. Manifests since then were proposed only
        // because enough nodes of this same list had just synced.
        let manifests = self.rounds.pop_front().map(|(_, manifests)| manifests);
        let holds_all = |id: NodeId| {
            let complete = |finding: &Finding| finding.complete && finding.audited >= manifests;
            roster.is_live(id) && self.findings.get(&id).is_some_and(complete)
        };
        let live = roster.nodes().iter().filter(|node| node.live).count();
        let mut health = Health { spare_nodes: live.saturating_sub(1) as u32, settled: true };
        for layout in catalog.layouts() {
            let holds = |id: NodeId| layout.nodes.contains(&id) && holds_all(id);
            let holders = layout.nodes.iter().filter(|&&id| holds_all(id)).count();
            let spare = holders.saturating_sub(layout.needed.into()) as u32;
            health.spare_nodes = health.spare_nodes.min(spare);
            health.settled &= roster.survivors(holds) >= layout.needed.into();
        }
        self.health = Some(health);
    }
}
