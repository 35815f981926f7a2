//! How a relay's other threads reach the one that feeds its edges.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, PoisonError};

use super::mailbox::Mailbox;
use super::pipe::Pipe;
use crate::admin::EdgeStatus;
use crate::federation;
use crate::link::Update;

pub(super) enum Mail {
    Update(Update),
    /// The edge of this name has finished its handshake.
    Link(Box<Pipe>, Credential),
    Members(Vec<federation::Member>),
}

/// What an edge's certificate says.
pub(super) struct Credential {
    /// Without the suffix.
    pub(super) name: String,
    pub(super) expires_s: u64,
}

/// How to reach the thread, and what it says of itself.
pub(super) struct Post {
    pub(super) mailbox: Mailbox<Mail>,
    /// Set before any edge's command reaches the node.
    pub(super) has_edges: AtomicBool,
    pub(super) edges: Mutex<Vec<EdgeStatus>>,
}

impl Post {
    pub(super) fn new(mailbox: Mailbox<Mail>) -> Self {
        Self { mailbox, has_edges: false.into(), edges: Mutex::default() }
    }

    /// With no edge, nobody follows any record, and the rest can wait until the thread next wakes.
    pub(super) fn update(&self, updates: impl IntoIterator<Item = Update>) {
        let has_edges = self.has_edges.load(Relaxed);
        let is_wanted =
            |it: &_| has_edges || !matches!(it, Update::Messages(_) | Update::Publish(_));
        let mut updates = updates.into_iter().filter(is_wanted).peekable();
        if updates.peek().is_some() {
            self.mailbox.post_with(|mail| {
                mail.extend(updates.map(Mail::Update));
                has_edges
            });
        }
    }

    pub(super) fn edges(&self) -> Vec<EdgeStatus> {
        self.edges.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}
