//! Following a conversation's timeline, without the words that were gone before they could be shown.
//!
//! A backlog is held back until all of it has come, since its end may delete what its start says.

use std::collections::VecDeque;
use std::pin::Pin;

use hawser_client::native::{CatchUp, Error};
use hawser_client::timeline::{Entry, Position};
use tokio::time::timeout;

use super::pages::Pages;
use super::session::{SHORT_TIMEOUT, Session};

type Page = VecDeque<(Position, Entry)>;
type Fetch = Pin<Box<dyn Future<Output = (Cursor, Result<Page, Error>)>>>;

/// Yields each entry once and in order.
pub(super) struct Follower {
    page: Page,
    /// It is kept between calls, so that a busy `select!` cannot make it start again and again.
    fetch: Fetch,
}

struct Cursor {
    pages: Pages,
    /// Until the first page, entries may have been on the device long enough to have expired.
    may_be_old: bool,
    /// The last entry that no backlog holds back, and whether all up to there have been fetched.
    end: Position,
    is_at_end: bool,
}

impl Follower {
    pub(super) fn new(session: &Session, pages: Pages) -> Self {
        let connecting = connect(session, CatchUp::Group(pages.group()));
        let cursor = Cursor { pages, may_be_old: true, end: 0, is_at_end: true };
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

    /// Whether [`Self::next`] has an entry at hand. All that it has at hand are of one group.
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
        if self.is_at_end {
            self.end = self.pages.caught_up_past(self.end).await?;
            if std::mem::take(&mut self.may_be_old) {
                self.pages.erase_expired().await?;
            }
        }
        let page = self.pages.next(self.end).await?;
        self.is_at_end = page.last().is_none_or(|(position, _)| *position == self.end);
        Ok(page.into())
    }
}
