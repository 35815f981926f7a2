//! Which posts need not wake the node, because it will run on the pulse, and they would wait for that anyway.

use std::time::{Duration, Instant};

use hawser_protocol::wire::request::Kind;
use hawser_sequencer::{Layout, Route};

use super::Node;
use crate::link::Command;

/// The shards that a node will append to by its [deadline](Node::deadline).
#[derive(Clone, Copy)]
pub(crate) struct OpenBatches {
    layout: Layout,
    /// A bit for each. Shards beyond its width are left out.
    shards: u128,
}

impl OpenBatches {
    /// Whether this is a post to one of those shards.
    pub(crate) fn takes(&self, command: &Command) -> bool {
        let Command::Request(caller, request) = command else { return false };
        let Route::Leader(shard) = self.layout.route(request, caller.device) else { return false };
        matches!(request.kind, Some(Kind::Post(_) | Kind::DatedPost(_)))
            && self.shards & bit(shard.into()) != 0
    }
}

impl Node {
    /// `None` unless entries are waiting for the pulse.
    pub(crate) fn open_batches(&self) -> Option<OpenBatches> {
        self.next_append()?;
        let led = self.shards.iter().zip(0..).filter(|(state, _)| state.leading);
        Some(OpenBatches {
            layout: self.settings.layout,
            shards: led.map(|(_, shard)| bit(shard)).sum(),
        })
    }

    /// The shards that neighbours lead, and when posts must leave for their next pulse.
    pub(crate) fn neighbours_batches(&self) -> Option<(OpenBatches, Instant)> {
        let due = self.batch_timer.next - Duration::from_micros(1300);
        let led = self.shards.iter().zip(0..).filter(|(state, _)| {
            !state.leading && state.leader.is_some_and(|it| self.neighbours.contains(&it))
        });
        let shards = led.map(|(_, shard)| bit(shard)).sum();
        (shards != 0 && self.now.instant < due)
            .then_some((OpenBatches { layout: self.settings.layout, shards }, due))
    }
}

fn bit(shard: u32) -> u128 {
    1_u128.unbounded_shl(shard)
}
