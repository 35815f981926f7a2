//! Which push services this node may not contact, so that their devices can be told before a push is missed.
//!
//! That depends on the node's settings and resolver, which only the sender of pushes has.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use hawser_protocol::wire::PushSubscription;

use super::{Push, PushOutcome};

/// A service is checked again at the first report after this long.
const FRESH: Duration = Duration::from_mins(1);
const SERVICES: usize = 1024;

#[derive(Default)]
pub(crate) struct Services {
    /// By origin: when it was last asked about, and the latest answer.
    known: BTreeMap<String, (Instant, Option<bool>)>,
    pub(crate) checks: VecDeque<Push>,
}

impl Services {
    pub(super) fn check(&mut self, check: Push, now: Instant) {
        let origin = origin(&check.subscription);
        if self.known.get(origin).is_some_and(|(asked_at, _)| now < *asked_at + FRESH) {
            return;
        }
        self.known.entry(origin.into()).or_insert((now, None)).0 = now;
        if self.known.len() > SERVICES {
            let oldest = self.known.iter().min_by_key(|(_, it)| it.0).map(|(key, _)| key.clone());
            oldest.map(|it| self.known.remove(&it));
        }
        self.checks.push_back(check);
    }

    pub(super) fn note(&mut self, check: &Push, outcome: PushOutcome) {
        if let Some((_, is_forbidden)) = self.known.get_mut(origin(&check.subscription))
            && !matches!(outcome, PushOutcome::Failed(_))
        {
            *is_forbidden = Some(outcome == PushOutcome::Forbidden);
        }
    }

    pub(crate) fn is_forbidden(&self, subscription: &PushSubscription) -> Option<bool> {
        self.known.get(origin(subscription))?.1
    }
}

/// An endpoint up to its path.
fn origin(PushSubscription { endpoint, .. }: &PushSubscription) -> &str {
    endpoint.match_indices('/').nth(2).map_or(endpoint, |(at, _)| &endpoint[..at])
}
