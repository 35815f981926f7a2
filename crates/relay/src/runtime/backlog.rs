//! Requests that the node's thread had no time for in their round.
//!
//! A round that took them all could outlast an election timeout, and the node's peers would give it
//! up just when it is needed most. So rounds are bounded, and only what shuts a device out, or
//! lets one read, is never kept waiting.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::shared::Shared;
use crate::latency::Stage;
use crate::link::Command;
use crate::node::Node;
use crate::overload::is_removal;

/// The time in each round for requests that can wait.
const SHARE: Duration = Duration::from_millis(20);
/// While requests wait longer than this, gateways refuse new ones.
const PATIENCE: Duration = Duration::from_millis(300);
/// How many requests are taken between looks at the clock, and so the fewest in a round.
const RUN: usize = 64;

#[derive(Default)]
pub(super) struct Backlog {
    waiting: VecDeque<(Instant, Command)>,
}

impl Backlog {
    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn push(
        &mut self,
        now: Instant,
        command: Command,
        node: &mut Node,
        shared: &Shared,
    ) {
        if matches!(&command, Command::Request(from, request) if !is_removal(request, from.device))
        {
            return self.waiting.push_back((now, command));
        }
        // Unless there is a crowd, it keeps its place.
        if self.waiting.len() <= RUN {
            self.run(node, shared);
        }
        shared.obey(&command);
        node.handle_command(command);
    }

    /// Gives the node one round's share.
    pub(super) fn serve(&mut self, began: Instant, node: &mut Node, shared: &Shared) {
        if let Some((since, _)) = self.waiting.front() {
            node.record_latency(Stage::Request, began - *since);
        }
        self.run(node, shared);
        while !self.is_empty() && began.elapsed() < SHARE {
            self.run(node, shared);
        }
    }

    /// Tells gateways, at the end of a round, whether the node has fallen behind.
    pub(super) fn judge(&self, began: Instant, shared: &Shared) {
        shared.set_late(self.waiting.front().is_some_and(|(since, _)| began - *since > PATIENCE));
    }

    fn run(&mut self, node: &mut Node, shared: &Shared) {
        for (_, command) in self.waiting.drain(..self.waiting.len().min(RUN)) {
            shared.obey(&command);
            node.handle_command(command);
        }
    }
}
