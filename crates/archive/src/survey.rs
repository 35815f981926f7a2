//! How a leader learns who really holds what.
//!
//! A manifest says only who *should*: a node may have been slow at the time, or wiped since. So each
//! round a shard's leader calls on every node to report its audit, repairs what is lacking, and
//! gives its verdict with the next call. None of this is durable; a new leader hears it all again.
//!
//! A verdict is dated. Every report that it counts echoes a later call, and every manifest that it
//! does not cover rests on later answers. So it allows for any disk that was lost before that date.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use crate::{
    audit::Audit,
    context::Context,
    holder::Holder,
    ids::{NodeId, SegmentId, ShardId},
    message::{Message, Report, Verdict},
    stamp::Stamp,
    stats::Health,
};

const ROUND: Duration = Duration::from_secs(1);

/// A report or a verdict is kept for this many rounds.
const FRESH_ROUNDS: u32 = 3;

/// Lacking segments in one report.
const MAX_LACKING: usize = 256;

pub(crate) struct Survey {
    next_round: Duration,
    shards: Vec<ShardSurvey>,
}

#[derive(Default)]
struct ShardSurvey {
    heard: Option<Heard>,
    /// Where the next report starts, if this node lacks more than fits in one.
    lacking_from: u64,
    /// The rest is a leader's.
    findings: BTreeMap<NodeId, Finding>,
    rounds: VecDeque<Round>,
}

/// The leader's last verdict, when it came, and its date by this node's clock.
struct Heard {
    verdict: Verdict,
    at: Duration,
    as_of: Duration,
}

/// How things stood when a call was made.
struct Round {
    called: Duration,
    roster: u64,
    manifests: u64,
    /// Any later manifest rests on answers given after this.
    horizon: Duration,
}

/// A node's latest report.
struct Finding {
    called: Duration,
    made: Stamp,
    came: Duration,
    whole: Option<u64>,
    lacking: BTreeSet<u64>,
}

impl Survey {
    pub(crate) fn new(shards: u16) -> Self {
        let shards = (0..shards).map(|_| ShardSurvey::default()).collect();
        Self { next_round: Duration::ZERO, shards }
    }

    /// `horizon` gives the time before which no manifest that is still to come has any answers.
    pub(crate) fn tick(
        &mut self,
        horizon: impl Fn(ShardId, &Context) -> Duration,
        context: &mut Context,
    ) {
        if context.now < self.next_round {
            return;
        }
        self.next_round = context.now + ROUND;
        for shard in context.shard_ids() {
            let survey = &mut self.shards[shard.index()];
            if context.leads(shard) {
                survey.call(shard, horizon(shard, context), context);
            } else {
                (survey.findings, survey.rounds) = Default::default();
            }
        }
    }

    pub(crate) fn answer(
        &mut self,
        shard: ShardId,
        called: Stamp,
        audit: &Audit,
        holder: &Holder,
        context: &Context,
    ) -> Report {
        let lacking = self.shards[shard.index()].next_lacking(shard, audit, holder, context);
        Report { shard, called, made: context.stamp(), whole: audit.whole(shard), lacking }
    }

    pub(crate) fn report(&mut self, from: NodeId, report: Report, context: &Context) {
        let Report { shard, called, made, whole, lacking } = report;
        let findings = &mut self.shards[shard.index()].findings;
        if let Some(called) = context.made_at(called)
            && findings.get(&from).is_none_or(|last| last.called < called)
        {
            let lacking = lacking.into_iter().collect();
            findings.insert(from, Finding { called, made, came: context.now, whole, lacking });
        }
    }

    pub(crate) fn verdict(&mut self, shard: ShardId, verdict: Verdict, context: &Context) {
        // The report was made before it came, so this errs on the old side.
        let (made, came) = verdict.report;
        let date = |made: Duration| made.checked_add(verdict.as_of)?.checked_sub(came);
        if let Some(as_of) = context.made_at(made).and_then(date) {
            self.shards[shard.index()].heard = Some(Heard { verdict, at: context.now, as_of });
        }
    }

    /// The latest verdict and its date, unless this node knows that it may no longer be true.
    pub(crate) fn health(&self, shard: ShardId, context: &Context) -> Option<(Health, Duration)> {
        let Heard { verdict, at, as_of } = self.shards[shard.index()].heard.as_ref()?;
        let stands = context.now <= *at + ROUND * FRESH_ROUNDS
            && verdict.roster == context.roster.fingerprint()
            && !verdict.holders.iter().any(|node| context.has_lapsed(*node, *as_of));
        stands.then_some((verdict.health, *as_of))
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
            audit.repairable(shard, 0, context).filter(unattended).take(MAX_LACKING).collect();
        // A few more take turns: the oldest may be stuck, and the lost may turn up.
        let (first, oldest) = (self.lacking_from, lacking.len());
        let others = audit.lacking(shard).skip_while(|&n| n < first).filter(unattended);
        let others = others.filter(|number| lacking.binary_search(number).is_err());
        lacking.extend(Vec::from_iter(others.take(MAX_LACKING / 8)));
        self.lacking_from = lacking[oldest..].last().map_or(0, |last| last + 1);
        lacking
    }

    fn call(&mut self, shard: ShardId, horizon: Duration, context: &mut Context) {
        let (now, roster) = (context.now, context.roster.fingerprint());
        self.findings.retain(|_, finding| now <= finding.came + ROUND * FRESH_ROUNDS);
        self.rounds.retain(|round| round.roster == roster);
        // Audits trail the log a little, so an earlier round may have the better to say.
        let reckonings = self.rounds.iter().map(|it| (self.reckon(shard, it, context), it.horizon));
        let best = reckonings.max_by_key(|((health, _), _)| (health.settled, health.spare_nodes));
        let called = context.stamp();
        for node in context.roster.nodes().iter().filter(|node| node.live) {
            let verdict = best.clone().zip(self.findings.get(&node.id)).map(
                |(((health, holders), as_of), finding)| Verdict {
                    roster,
                    health,
                    holders,
                    as_of,
                    report: (finding.made, finding.came),
                },
            );
            context.outbox.send(node.id, &Message::Call { shard, called, verdict });
        }
        if self.rounds.len() == FRESH_ROUNDS as usize {
            self.rounds.pop_front();
        }
        let manifests = context.catalog(shard).manifests();
        self.rounds.push_back(Round { called: now, roster, manifests, horizon });
    }

    /// The shard's health by the reports made since a round, and the nodes that it counts on.
    fn reckon(&self, shard: ShardId, round: &Round, context: &Context) -> (Health, Vec<NodeId>) {
        let whole = self.findings.iter().filter(|(node, finding)| {
            finding.called >= round.called
                && finding.whole >= Some(round.manifests)
                && context.is_steady(**node, round.horizon)
        });
        let (holders, roster): (Vec<_>, _) = (whole.map(|(id, _)| *id).collect(), &context.roster);
        // Without a majority's word, this node may not be the leader that it thinks it is.
        let settled = roster.survivors(|id| holders.contains(&id)) > 0;
        let mut health = Health { spare_nodes: holders.len().saturating_sub(1) as u32, settled };
        for layout in context.catalog(shard).layouts() {
            let holds = |id: NodeId| layout.nodes.contains(&id) && holders.contains(&id);
            let count = holders.iter().filter(|id| layout.nodes.contains(id)).count();
            let spare = count.saturating_sub(layout.needed.into()) as u32;
            health.spare_nodes = health.spare_nodes.min(spare);
            health.settled &= roster.survivors(holds) >= layout.needed.into();
        }
        (health, holders)
    }
}
