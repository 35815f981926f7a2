//! Asking members for a group's public tree, when history can no longer supply it.

use std::time::{Duration, Instant};

use foldhash::HashSet;
use hawser_protocol::DeviceId;

use crate::origin::Origin;

/// Loads must have failed for this long first, so that a brief outage causes no uploads.
const FAILING_FOR: Duration = Duration::from_secs(10);
/// How long a member has to upload the tree before another is asked, and more for each leaf.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(2);
const UPLOAD_TIMEOUT_PER_MEMBER: Duration = Duration::from_millis(2);
/// Presence queries back off to this interval, for a group whose members all stay away.
const MAX_INTERVAL: Duration = Duration::from_secs(30);

/// It lasts from the first failure to load the current tree until the leader has it again.
pub(crate) struct TreeSearch {
    failing_since: Instant,
    /// When the nodes may next be asked who is online. `None` until they first have been.
    next_presence_query: Option<Instant>,
    /// Whether the latest presence query has yet to yield a member to ask.
    querying: bool,
    /// Nobody is asked again until everyone who is online has been, as some may never answer.
    asked: HashSet<DeviceId>,
}

impl TreeSearch {
    pub(crate) fn new(now: Instant) -> Self {
        let (next_presence_query, querying, asked) = Default::default();
        Self { failing_since: now, next_presence_query, querying, asked }
    }

    /// Whether members are being asked yet.
    pub(crate) fn has_begun(&self) -> bool {
        self.next_presence_query.is_some()
    }

    pub(crate) fn next_presence_query(&self) -> Option<Instant> {
        self.next_presence_query
    }

    /// Takes note of another failure, and returns whether to query the nodes now.
    pub(crate) fn note_failure(&mut self, members: usize, now: Instant) -> bool {
        if now < self.next_presence_query.unwrap_or(self.failing_since + FAILING_FOR) {
            return false;
        }
        if self.querying {
            self.asked.clear();
        }
        let timeout = UPLOAD_TIMEOUT + UPLOAD_TIMEOUT_PER_MEMBER * members as u32;
        let backoff = ((now - self.failing_since) / 4).min(MAX_INTERVAL);
        self.next_presence_query = Some(now + timeout.max(backoff));
        self.querying = true;
        true
    }

    /// Takes one node's sample of online members, and returns the one to ask, if any.
    pub(crate) fn choose(&mut self, present: &[Origin]) -> Option<Origin> {
        let mut candidates = present.iter().filter(|_| self.querying);
        let chosen = *candidates.find(|origin| !self.asked.contains(&origin.device))?;
        self.asked.insert(chosen.device);
        self.querying = false;
        Some(chosen)
    }
}
