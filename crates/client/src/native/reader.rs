//! Following the timeline.

use std::collections::VecDeque;

use hawser_protocol::GroupId;

use super::Error;
use super::handle::Handle;
use super::store::{End, Store};
use crate::timeline::{Entry, Position};

const PAGE: usize = 256;

/// Yields each entry once and in order: first those that are saved, and then new ones as they
/// come. It reads from the database, so a slow reader holds nothing up and misses nothing.
pub struct Reader {
    handle: Handle,
    group: Option<GroupId>,
    after: Position,
    page: VecDeque<(Position, Entry)>,
}

impl Reader {
    pub(super) fn new(handle: Handle, group: Option<GroupId>, after: Position) -> Self {
        Self { handle, group, after, page: VecDeque::new() }
    }

    /// The next entry. Dropping the future loses none, so it can be used in `select!`.
    pub async fn next(&mut self) -> Result<(Position, Entry), Error> {
        loop {
            if let Some((position, entry)) = self.page.pop_front() {
                self.after = position;
                return Ok((position, entry));
            }
            let (group, from) = (self.group, self.after.saturating_add(1));
            let read = move |store: &Store| {
                let page = store.entries(group, from..Position::MAX, End::Oldest, PAGE)?;
                Ok((!page.is_empty()).then_some(page))
            };
            self.page = self.handle.read_until(read).await?.into();
        }
    }

    /// Whether [`Self::next`] has an entry at hand. A good time to save a bookmark is when not.
    pub fn has_more(&self) -> bool {
        !self.page.is_empty()
    }
}
