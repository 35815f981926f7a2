//! Following the timeline.

use std::collections::VecDeque;

use hawser_chat::timeline::{Entry, Position};
use hawser_protocol::GroupId;

use super::handle::Handle;
use super::store::{End, Store};
use super::{Error, catch_up};

pub(super) const PAGE: usize = 256;

/// Yields each entry once and in order: first those that are saved, and then new ones as they
/// come. It reads from the database, so a slow reader holds nothing up and misses nothing.
///
/// A backlog is held back until all of it has come, or it has stalled, so whatever it deletes can
/// be known before any of it is shown.
pub struct Reader {
    handle: Handle,
    group: Option<GroupId>,
    after: Position,
    /// No backlog is partly before this position and partly after.
    end: Position,
    /// Whether nothing lies between the two. That can change, if the group moves to one that has entries.
    is_at_end: bool,
    page: VecDeque<(Position, Entry)>,
}

impl Reader {
    pub(super) fn new(handle: Handle, group: Option<GroupId>, after: Position) -> Self {
        Self { handle, group, after, end: after, is_at_end: true, page: VecDeque::new() }
    }

    /// The next entry. Dropping the future loses none, so it can be used in `select!`.
    pub async fn next(&mut self) -> Result<(Position, Entry), Error> {
        loop {
            if let Some((position, entry)) = self.page.pop_front() {
                self.after = position;
                return Ok((position, entry));
            }
            if self.after == self.end || self.is_at_end {
                self.end = caught_up_past(&self.handle, self.group, self.end).await?;
            }
            self.page = page(&self.handle, self.group, self.after, self.end).await?.into();
            self.is_at_end = self.page.is_empty();
        }
    }

    /// Whether [`Self::next`] has an entry at hand. A good time to save a bookmark is when not.
    pub fn has_more(&self) -> bool {
        !self.page.is_empty()
    }
}

/// See [`Client::caught_up_past`](super::Client::caught_up_past).
pub(super) async fn caught_up_past(
    handle: &Handle,
    group: Option<GroupId>,
    after: Position,
) -> Result<Position, Error> {
    let read =
        move |store: &Store| Ok(catch_up::caught_up_to(store, group)?.filter(|end| *end > after));
    handle.read_until(read).await
}

/// The first entries after one position, and up to another.
pub(super) async fn page(
    handle: &Handle,
    group: Option<GroupId>,
    after: Position,
    end: Position,
) -> Result<Vec<(Position, Entry)>, Error> {
    handle.read(move |store| store.entries(group, after + 1..end + 1, End::Oldest, PAGE)).await
}
