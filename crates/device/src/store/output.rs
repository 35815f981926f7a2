//! Save first, then speak.
//!
//! Requests and events wait here until every change made before them is durable. So nothing
//! that the relay or the user has seen can be forgotten in a crash, and no key is used twice.

use std::collections::{BTreeSet, VecDeque};

use hawser_protocol::wire::Request;

use crate::base::event::Event;
use crate::store::{Changes, Key};

/// A queue that has grown beyond this gives its memory back when it empties.
const SPARE_EVENTS: usize = 4;

#[derive(Default)]
struct Held {
    requests: Vec<Request>,
    events: Vec<Event>,
}

#[derive(Default)]
pub(crate) struct DurableOutput {
    persistent: bool,
    saves_only_pages: bool,
    /// What has changed since the last batch, and what waits for the next.
    changed: BTreeSet<Key>,
    staged: Held,
    /// What a migration changed, which leads the first batch.
    migrated: Changes,
    /// What waits for the batch that is being saved.
    saving: Option<Held>,
    requests: Vec<Request>,
    events: VecDeque<Event>,
}

impl DurableOutput {
    pub(crate) fn new(persistent: bool, saves_only_pages: bool) -> Self {
        Self { persistent, saves_only_pages, ..Self::default() }
    }

    /// Notes that the value under this key has changed, or gone.
    pub(crate) fn touch(&mut self, key: Key) {
        if self.persistent && (!self.saves_only_pages || matches!(key, Key::Page(..))) {
            self.changed.insert(key);
        }
    }

    /// Has the next batch begin with these changes, and holds everything back until it is saved.
    pub(crate) fn stage_migration(&mut self, changes: Changes) {
        if self.persistent && !changes.is_empty() {
            self.migrated = changes;
            self.touch(Key::Format);
        }
    }

    pub(crate) fn take_migration(&mut self) -> Changes {
        std::mem::take(&mut self.migrated)
    }

    pub(crate) fn request(&mut self, request: Request) {
        if self.persistent { &mut self.staged.requests } else { &mut self.requests }.push(request);
    }

    pub(crate) fn event(&mut self, event: Event) {
        if self.persistent {
            self.staged.events.push(event);
        } else {
            self.events.push_back(event);
        }
    }

    /// Whether there is going to be another batch.
    pub(crate) fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    pub(crate) fn is_saved(&self) -> bool {
        self.changed.is_empty() && self.saving.is_none()
    }

    /// Starts a batch, if there is need and none is being saved.
    pub(crate) fn begin_batch(&mut self) -> Option<(BTreeSet<Key>, Vec<Event>)> {
        if self.changed.is_empty() || self.saving.is_some() {
            return None;
        }
        let held = self.saving.insert(std::mem::take(&mut self.staged));
        Some((std::mem::take(&mut self.changed), held.events.clone()))
    }

    /// Returns whether a batch was being saved.
    pub(crate) fn end_batch(&mut self) -> bool {
        self.saving.take().map(|held| self.release(held)).is_some()
    }

    /// Takes the requests that may leave. Call this between steps, never inside one.
    pub(crate) fn take_requests(&mut self) -> Vec<Request> {
        if self.persistent && self.is_saved() {
            let held = std::mem::take(&mut self.staged);
            self.release(held);
        }
        std::mem::take(&mut self.requests)
    }

    /// The connection that the waiting requests were meant for is gone.
    pub(crate) fn drop_requests(&mut self) {
        self.requests.clear();
        self.staged.requests.clear();
        self.saving.iter_mut().for_each(|held| held.requests.clear());
    }

    pub(crate) fn poll_event(&mut self) -> Option<Event> {
        let event = self.events.pop_front();
        if event.is_none() {
            self.events.shrink_to(SPARE_EVENTS);
        }
        event
    }

    fn release(&mut self, held: Held) {
        self.requests.extend(held.requests);
        self.events.extend(held.events);
    }
}
