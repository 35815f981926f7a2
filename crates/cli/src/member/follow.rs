//! Following a group's timeline, without the words that were gone before they could be shown.
//!
//! A backlog is held back until all of it has come, since its end may delete what its start says.

use std::collections::VecDeque;
use std::pin::Pin;

use hawser_client::native::{CatchUp, Client, Error};
use hawser_client::timeline::{Entry, Position};
use hawser_protocol::GroupId;
use tokio::time::timeout;

use super::session::{SHORT_TIMEOUT, Session};

const PAGE: usize = 256;

type Page = VecDeque<(Position, Entry)>;
type Fetch = Pin<Box<dyn Future<Output = (Cursor, Result<Page, Error>)>>>;

/// Yields each entry once and in order.
pub(super) struct Follower {
    page: Page,
    /// It is kept between calls, so that a busy `select!` cannot make it start again and again.
    fetch: Fetch,
}

struct Cursor {
    client: Client,
    group: GroupId,
    /// Until the first page, entries may have been on the device long enough to have expired.
    may_be_old: bool,
    /// The last entry that has been fetched, and the last that no backlog holds back.
    fetched: Position,
    end: Position,
}

impl Follower {
    pub(super) fn new(session: &Session, group: GroupId, after: Position) -> Self {
        let client = session.client.clone();
        let cursor = Cursor { client, group, may_be_old: true, fetched: after, end: after };
        let connecting = connect(session, CatchUp::Group(group));
        let first = async move {
            connecting.await;
            cursor.fetch().await
        };
        Self { page: Page::new(), fetch: Box::pin(first) }
    }

    /// The next entry. Dropping the future loses none, so it can be used in `select!`.
    pub(super) async fn next(&mut self) -> Result<(Position, Entry), Error> {
        loop {
            if let Some(next) = self.page.pop_front() {
                return Ok(next);
            }
            let (cursor, page) = self.fetch.as_mut().await;
            self.fetch = Box::pin(cursor.fetch());
            self.page = page?;
        }
    }

    /// Whether [`Self::next`] has an entry at hand.
    pub(super) fn has_more(&self) -> bool {
        !self.page.is_empty()
    }
}

/// Gives a relay time to begin a backlog, which may delete what the device already has. With no relay,
/// that is shown. A lasting failure is met again by whatever reads next.
pub(super) fn connect(session: &Session, on: CatchUp) -> impl Future<Output = ()> + use<> {
    let (client, time_limit) = (session.client.clone(), session.options.timeout);
    async move { drop(timeout(time_limit.unwrap_or(SHORT_TIMEOUT), client.catch_up_on(on)).await) }
}

impl Cursor {
    async fn fetch(mut self) -> (Self, Result<Page, Error>) {
        let page = self.next_page().await;
        (self, page)
    }

    async fn next_page(&mut self) -> Result<Page, Error> {
        if self.fetched == self.end {
            let end = self.client.caught_up_past(Some(self.group), self.end).await?;
            if std::mem::take(&mut self.may_be_old) {
                self.client.erase_expired_in(self.group).await?;
            }
            self.end = end;
        }
        let mut page = self.client.entries_after(Some(self.group), self.fetched, PAGE).await?;
        page.retain(|(position, _)| *position <= self.end);
        self.fetched = page.last().map_or(self.end, |(position, _)| *position);
        Ok(page.into())
    }
}
