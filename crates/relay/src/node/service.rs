//! Whether the gateways take devices, and how they give them up.
//!
//! A node that has fallen behind sheds its devices at once. One that is going by choice first tells
//! them of a list without it, and serves them while they connect elsewhere.

use std::time::Duration;

use super::Node;
use crate::link::Update;

/// How long devices have to move.
pub const PARTING: Duration = Duration::from_secs(3);

impl Node {
    pub(super) fn review_service(&mut self) {
        let (wanted, now) = (self.cluster.serving(), self.now.instant);
        if self.serving && !wanted && self.cluster.is_current() {
            if self.parting_until.is_none() {
                tracing::info!("sending devices elsewhere");
                self.parting_until = Some(now + PARTING);
                self.updates.push_back(Update::Parting);
                self.list_nodes();
            }
            if self.parting_until > Some(now) && !self.relays.is_empty() {
                return;
            }
        }
        if self.parting_until.take().is_some() || self.serving != wanted {
            self.serving = wanted;
            tracing::info!(serving = wanted, "readiness changed");
            self.updates.push_back(Update::Serving(wanted));
            self.list_nodes();
        }
    }
}
