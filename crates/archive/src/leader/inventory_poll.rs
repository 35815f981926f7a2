//! How a leader learns who really holds what.
//!
//! A manifest says only who *should*: a node may have been slow at the time, or wiped since. So each
//! round a shard's leader calls on every node to report its audit, and gives its verdict with the
//! next call. None of this is durable; a new leader hears it all again. By the reports it also names
//! the helpers for [repairs](crate::leader::repair), and gives new nodes their slots in the
//! layouts.
//!
//! A verdict is dated. Every report that it counts echoes a later call, and every manifest that it
//! does not cover rests on later answers. So it allows for any disk that was lost before that date.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use crate::{
    context::Context,
    model::control::Control,
    model::ids::{NodeId, ShardId},
    model::layout::Layout,
    model::message::{MAX_REPORTED, Message, Report, Verdict},
    model::stamp::Stamp,
    model::stats::{Health, Readability},
    planning::redundancy::{self, Redundancy},
};

const ROUND: Duration = Duration::from_secs(1);

/// A report or a verdict is kept for this many rounds.
const FRESH_ROUNDS: u32 = 3;

pub(crate) struct InventoryPoll {
    next_round: Duration,
    shards: Vec<ShardPoll>,
}

#[derive(Default)]
struct ShardPoll {
    heard: Option<Heard>,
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
    node_list: u64,
    extensions: u64,
    manifests: u64,
    /// Any later manifest rests on answers given after this.
    horizon: Duration,
}

/// A node's latest report.
struct Finding {
    called: Duration,
    made: Stamp,
    came: Duration,
    audited: Option<u64>,
    lacking: Vec<u64>,
    holds_share: bool,
    lacks_only_lost: bool,
}

impl Finding {
    /// How many manifests the node's audit covers, if it has found nothing lacking.
    fn whole(&self) -> Option<u64> {
        self.audited.filter(|_| self.lacking.is_empty())
    }

    fn lacks(&self, segment: u64) -> bool {
        self.lacking.binary_search(&segment).is_ok()
    }
}

impl InventoryPoll {
    pub(crate) fn new(shards: u16) -> Self {
        let shards = (0..shards).map(|_| ShardPoll::default()).collect();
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
            let inventory_poll = &mut self.shards[shard.index()];
            if context.leads(shard) {
                inventory_poll.call(shard, horizon(shard, context), context);
            } else {
                (inventory_poll.findings, inventory_poll.rounds) = Default::default();
            }
        }
    }

    pub(crate) fn report(&mut self, from: NodeId, report: Report, context: &Context) {
        let Report { shard, called, made, audited, lacking, holds_share, lacks_only_lost } = report;
        let findings = &mut self.shards[shard.index()].findings;
        if let Some(called) = context.made_at(called)
            && findings.get(&from).is_none_or(|last| last.called < called)
        {
            let came = context.now;
            findings.insert(
                from,
                Finding { called, made, came, audited, lacking, holds_share, lacks_only_lost },
            );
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
            && verdict.node_list == context.node_list.fingerprint()
            && !verdict.holders.iter().any(|node| context.has_lapsed(*node, *as_of));
        stands.then_some((verdict.health, *as_of))
    }

    /// The nodes that the latest verdict counts on.
    pub(crate) fn holders(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        self.shards[shard.index()].heard.iter().flat_map(|it| &it.verdict.holders).copied()
    }

    /// The size of the segments that are [exposed](Redundancy::is_exposed). Nobody counts as a holder
    /// unless the verdict allows a change, since only then does it name none that lacks what could be repaired.
    pub(crate) fn exposed_bytes(
        &self,
        shard: ShardId,
        rule: &Redundancy,
        context: &Context,
    ) -> u64 {
        let is_firm = self.health(shard, context).is_some_and(|(it, _)| it.allows_change);
        let holders = BTreeSet::from_iter(self.holders(shard).filter(|_| is_firm));
        let usage = context.catalog(shard).usage();
        usage.filter(|(it, _)| rule.is_exposed(it, |id| holders.contains(&id))).map(|it| it.1).sum()
    }

    /// Whether the nodes that are up hold too few fragments of some segment. If too few of them even
    /// have a slot, that takes no verdict. A node that sees no majority may only be cut off itself.
    pub(crate) fn is_unreadable(&self, shard: ShardId, context: &Context) -> bool {
        let is_live = |id| context.node_list.is_live(id);
        let verdict = self.health(shard, context).map(|(health, _)| health.readability);
        verdict == Some(Readability::Unreadable)
            || context.node_list.present().is_majority(is_live)
                && !context.catalog(shard).layouts().all(|layout| suffices(layout, is_live))
    }
}

fn suffices(layout: &Layout, holds: impl Fn(NodeId) -> bool) -> bool {
    layout.rows_of(holds) >= layout.needed.into()
}

impl ShardPoll {
    fn call(&mut self, shard: ShardId, horizon: Duration, context: &mut Context) {
        let (now, node_list) = (context.now, context.node_list.fingerprint());
        self.findings.retain(|_, finding| now <= finding.came + ROUND * FRESH_ROUNDS);
        // A node that lacked nothing before an extension may lack everything after it.
        let extensions = context.catalog(shard).extensions();
        self.rounds.retain(|round| (round.node_list, round.extensions) == (node_list, extensions));
        // Audits trail the log a little, so an earlier round may have the better to say.
        let reckonings = self.rounds.iter().map(|it| (self.reckon(shard, it, context), it.horizon));
        let best = reckonings.max_by_key(|((health, _), _)| {
            (health.settled, health.allows_change, health.readability, health.spare_nodes)
        });
        let (called, helpers) = (context.stamp(), self.helpers(context));
        for node in context.node_list.nodes().iter().filter(|node| node.live) {
            let verdict = best.clone().zip(self.findings.get(&node.id)).map(
                |(((health, holders), as_of), finding)| Verdict {
                    node_list,
                    health,
                    holders,
                    as_of,
                    report: (finding.made, finding.came),
                },
            );
            let helpers = helpers.clone();
            context.outbox.send(node.id, &Message::Call { shard, called, verdict, helpers });
        }
        self.extend_layouts(shard, context);
        if self.rounds.len() == FRESH_ROUNDS as usize {
            self.rounds.pop_front();
        }
        let manifests = context.catalog(shard).manifests();
        self.rounds.push_back(Round { called: now, node_list, extensions, manifests, horizon });
    }

    /// The nodes that have lately lacked nothing, and so know of all but the latest manifests.
    fn helpers(&self, context: &Context) -> Vec<NodeId> {
        let manifests = self.rounds.front().map_or(u64::MAX, |round| round.manifests);
        let whole = self.findings.iter().filter(|(_, it)| it.whole() >= Some(manifests));
        let helpers: Vec<_> =
            whole.map(|(id, _)| *id).filter(|id| context.node_list.is_live(*id)).collect();
        if helpers.is_empty() { vec![context.me] } else { helpers }
    }

    /// Proposes slots for the nodes of the next list that some layout leaves out.
    fn extend_layouts(&self, shard: ShardId, context: &mut Context) {
        // A replacement is two changes of the list, and the newcomer should get the slot that the
        // second frees. And a node that is still starting would not be ready until it had rebuilt all.
        let is_list_stable = self.rounds.len() >= 2;
        let has_started = |id: &NodeId| self.findings.get(id).is_some_and(|it| it.holds_share);
        let is_left_out =
            |id: &NodeId| context.catalog(shard).layouts().any(|it| !it.includes(*id));
        let staying: Vec<_> = context.node_list.next().ids().collect();
        let newcomers: Vec<_> =
            staying.iter().copied().filter(has_started).filter(is_left_out).collect();
        if is_list_stable && !newcomers.is_empty() {
            context.outbox.propose(shard, &Control::Extend { newcomers, staying });
        }
    }

    /// The shard's health by the reports made since a round, and the nodes that it counts on.
    fn reckon(&self, shard: ShardId, round: &Round, context: &Context) -> (Health, Vec<NodeId>) {
        let audited = self.findings.iter().filter(|(node, finding)| {
            finding.called >= round.called
                && finding.audited >= Some(round.manifests)
                && context.is_steady(**node, round.horizon)
        });
        let audited: BTreeMap<_, _> = audited.map(|(id, finding)| (*id, finding)).collect();
        let whole = audited.iter().filter(|(_, finding)| finding.lacking.is_empty());
        let holders: BTreeSet<_> = whole.map(|(id, _)| *id).collect();
        let (node_list, holds) = (&context.node_list, |id| holders.contains(&id));
        // Without a majority's word, this node may not be the leader that it thinks it is.
        let is_leader = node_list.survivors(holds) > 0;
        let spare_nodes = holders.len().saturating_sub(1) as u32;
        let (allows_change, counted) = judge_change(shard, &audited, context);
        let (readability, witnesses) = readability(shard, &audited, &holders, context);
        let mut health = Health { spare_nodes, settled: is_leader, allows_change, readability };
        for layout in context.catalog(shard).layouts() {
            let spare = layout.rows_of(holds).saturating_sub(layout.needed.into()) as u32;
            health.spare_nodes = health.spare_nodes.min(spare);
            health.settled &=
                node_list.lists().all(|list| redundancy::outlasts(layout, list, holds));
        }
        let counted = if allows_change { counted } else { holders };
        (health, counted.union(&witnesses).copied().collect())
    }
}

/// Whether the next list may take over, and the holders that this counts on.
///
/// No wait brings back a segment that is beyond repair, so those are left out, unless the change
/// takes a node away while some node that could have their fragments has not been heard.
fn judge_change(
    shard: ShardId,
    audited: &BTreeMap<NodeId, &Finding>,
    context: &Context,
) -> (bool, BTreeSet<NodeId>) {
    let (node_list, next) = (&context.node_list, context.node_list.next());
    let ids = || node_list.nodes().iter().map(|node| node.id);
    let excuses_losses =
        ids().all(|id| next.contains(id)) || ids().all(|id| audited.contains_key(&id));
    let holders = audited
        .iter()
        .filter(|(_, it)| it.lacking.is_empty() || excuses_losses && it.lacks_only_lost);
    let holders: BTreeSet<_> = holders.map(|(id, _)| *id).collect();
    let holds = |id| holders.contains(&id);
    // A node that stays full will never hold all, and nothing is recoded for it.
    let is_lost = |id| {
        context.is_presumed_lost(id)
            || context.has_long_been_full(id) && next.contains(id) && !holds(id)
    };
    let allows = |layout: &Layout| {
        excuses_losses && !suffices(layout, |id| node_list.present().contains(id))
            || redundancy::allows_change(layout, node_list, holds, is_lost)
    };
    let is_allowed = node_list.survivors(holds) > 0
        && next.is_majority(|id| node_list.is_live(id))
        && context.catalog(shard).layouts().all(|layout| allows(layout));
    (is_allowed, holders)
}

/// Judges by what each `audited` node lacks, segment by segment. If the `whole` ones are not enough,
/// this also gives the others that a verdict of [`Readability::Readable`] counts on.
///
/// A node names only the oldest segments that it lacks. Repair takes away all but those that cannot
/// be read, so one of those is named in the end.
fn readability(
    shard: ShardId,
    audited: &BTreeMap<NodeId, &Finding>,
    whole: &BTreeSet<NodeId>,
    context: &Context,
) -> (Readability, BTreeSet<NodeId>) {
    let (node_list, catalog) = (&context.node_list, context.catalog(shard));
    let named: BTreeSet<_> = audited.values().flat_map(|it| &it.lacking).copied().collect();
    let are_enough = |counts: &dyn Fn(NodeId) -> bool| {
        let holds = |id, number| counts(id) && !audited.get(&id).is_some_and(|it| it.lacks(number));
        catalog.layouts().all(|layout| suffices(layout, counts))
            && named.iter().all(|&number| {
                let manifest = catalog.manifest(number);
                manifest.is_none_or(|it| suffices(&it.layout, |id| holds(id, number)))
            })
    };
    // A node that is joining may yet be called off, so it is not counted on.
    let votes = |id| node_list.present().contains(id);
    let told_all = |id| audited.get(&id).is_some_and(|it| it.lacking.len() < MAX_REPORTED);
    if catalog.layouts().all(|layout| suffices(layout, |id| votes(id) && whole.contains(&id))) {
        (Readability::Readable, BTreeSet::new())
    } else if are_enough(&|id| votes(id) && told_all(id)) {
        (Readability::Readable, audited.keys().copied().collect())
    } else if are_enough(&|id| node_list.is_live(id)) {
        (Readability::Unknown, BTreeSet::new())
    } else {
        (Readability::Unreadable, BTreeSet::new())
    }
}
