//! Choosing which node passes this node's payloads on to each region.
//!
//! A region's nodes take turns, and leaders miss some, so that all send alike. One whose heartbeats have
//! lately been much later than its neighbours' is passed over, and so is one that says that its link to
//! them is full. That adds to the others' load, so no more than a quarter are, unless they are silent.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::ids::NodeId;
use crate::node_list::NodeList;
use crate::payload::Sources;

/// Forwarding costs packets, so it must save the leader at least this much.
const MIN_SAVED_BYTES: usize = 8 << 10;
/// Far less will do for a leader whose link is full. Otherwise admission control would make its entries
/// smaller, and so dearer. See journal/bugs/n613-overload-misses-its-goals-with-some-seeds.md.
const MIN_SAVED_BYTES_IF_FULL: usize = 512;
/// Whatever is proposed within this time has one forwarder, and so shares frames.
const TURN: Duration = Duration::from_millis(2);
/// A forwarder sends its bytes many times over, so a burst is shared out in turns of this size.
const TURN_BYTES: usize = 96 << 10;
/// A node is passed over if it is later than twice its region's median by this much.
const LATENESS_MARGIN: Duration = Duration::from_millis(5);

/// Whether an entry of this size reaches a region of this many nodes through one of them.
pub fn forwarding_pays(nodes: usize, entry_bytes: usize, is_link_full: bool) -> bool {
    let least = if is_link_full { MIN_SAVED_BYTES_IF_FULL } else { MIN_SAVED_BYTES };
    nodes.saturating_sub(1).saturating_mul(entry_bytes) >= least
}

/// One region, as this node feeds it.
pub(crate) struct Region {
    /// In order of id.
    pub(crate) nodes: Vec<NodeId>,
    /// This node, if it is one of them.
    own: Option<NodeId>,
    turn: Option<Turn>,
    /// Where the turns begin, so that leaders do not all choose alike.
    first_turn: usize,
    /// For each node that leads, the part of its turns that it misses, and how near it is to the next.
    excused: BTreeMap<NodeId, (f32, f32)>,
}

#[derive(Clone, Copy)]
struct Turn {
    node: NodeId,
    until: Instant,
    bytes_left: usize,
}

impl Region {
    pub(crate) fn all(node_list: &NodeList, own: NodeId) -> Vec<Self> {
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        node_list.members().for_each(|node| regions.entry(&node.region).or_default().push(node.id));
        let region = |nodes: Vec<NodeId>| Self {
            own: nodes.contains(&own).then_some(own),
            nodes,
            turn: None,
            first_turn: own.0.into(),
            excused: BTreeMap::new(),
        };
        regions.into_values().map(region).collect()
    }

    /// Chooses among two or more `recipients`, which come in order of id, each with its
    /// [lateness](crate::peer::Peer::lateness). Gives none when it is this node's own turn.
    pub(crate) fn choose(
        &mut self,
        recipients: &[(NodeId, Option<Duration>)],
        bytes: usize,
        now: Instant,
    ) -> Option<Sources> {
        let mut prompt = prompt_nodes(recipients);
        prompt.extend(self.own);
        prompt.sort_unstable();
        let (at, until, left) = match self.turn {
            Some(Turn { node, until, bytes_left }) if now < until && bytes <= bytes_left => {
                (prompt.partition_point(|it| *it < node), until, bytes_left)
            }
            last => {
                let next = last
                    .map_or(self.first_turn, |last| prompt.partition_point(|it| *it <= last.node));
                let mut turns = next..next + prompt.len();
                let at = turns.find(|at| !self.misses_turn(prompt[at % prompt.len()]));
                (at.unwrap_or(next), now + TURN, TURN_BYTES)
            }
        };
        let forwarder = prompt[at % prompt.len()];
        self.turn = Some(Turn { node: forwarder, until, bytes_left: left.saturating_sub(bytes) });
        let next = [prompt[(at + 1) % prompt.len()], recipients[0].0, recipients[1].0];
        let standby = self.own.or(next.into_iter().find(|node| *node != forwarder))?;
        (forwarder != standby).then_some(Sources { forwarder, standby })
    }

    /// The same for one or more `recipients` of a small offer. These take no turns: whoever leads,
    /// they go to the same node while it is prompt, and so share frames.
    pub(crate) fn choose_steadily(
        recipients: &[(NodeId, Option<Duration>)],
        leader: NodeId,
    ) -> Option<Sources> {
        let forwarder = prompt_nodes(recipients).into_iter().min()?;
        let standby = recipients.iter().map(|it| it.0).find(|node| *node != forwarder);
        Some(Sources { forwarder, standby: standby.unwrap_or(leader) })
    }

    /// A leader sends each of its shards once to every region, which counts against its share.
    pub(crate) fn set_leaders(&mut self, leaders: &[Option<NodeId>], regions: usize) {
        for &node in &self.nodes {
            let led = leaders.iter().filter(|leader| **leader == Some(node)).count();
            self.excused.entry(node).or_default().0 =
                ((led * regions) as f32 / leaders.len() as f32).min(1.0);
        }
    }

    fn misses_turn(&mut self, node: NodeId) -> bool {
        self.excused.get_mut(&node).is_some_and(|(part, sum)| {
            *sum = sum.fract() + *part;
            *sum >= 1.0
        })
    }

    pub(crate) fn is_own(&self) -> bool {
        self.own.is_some()
    }
}

fn prompt_nodes(nodes: &[(NodeId, Option<Duration>)]) -> Vec<NodeId> {
    let mut heard = Vec::from_iter(nodes.iter().filter_map(|&(node, it)| Some((it?, node))));
    heard.sort_unstable();
    // If all are silent, this node's own link has probably stalled, and can least afford a copy for each.
    let Some(&(least, _)) = heard.first() else { return nodes.iter().map(|it| it.0).collect() };
    let (median, _) = heard[(heard.len() - 1) / 2];
    let limit = median + (median - least) + LATENESS_MARGIN;
    let fewest = heard.len() - (heard.len() / 4).max(1);
    heard.truncate(heard.partition_point(|(lateness, _)| *lateness <= limit).max(fewest));
    heard.into_iter().map(|(_, node)| node).collect()
}
