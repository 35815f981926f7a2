//! Reading, searching and limiting the stored messages.

use std::ops::RangeInclusive;

use hawser_chat::Storage;
use hawser_chat::conversation::{Body, Clock, Conversation, Item};
use hawser_chat::preferences::Unread;
use hawser_chat::timeline::Position;
use hawser_device::CommandError;
use hawser_protocol::GroupId;
use hawser_protocol::wire::Reason;

use super::client::PAGE;
use super::clock::BootClock;
use super::store::{Store, is_damage};
use super::wall_clock::wall_ms;
use super::{Client, Error};

/// A search of one group, from its newest message back. It holds about a thousand at a time.
pub struct Search {
    client: Client,
    group: GroupId,
    words: Option<String>,
    /// The messages from here on have been searched. It is 0 once all have.
    before: Position,
    /// Oldest first.
    hits: Vec<Item>,
    has_met_damage: bool,
}

impl Search {
    /// Leaves out the messages at this position and later, to go on from an earlier search.
    pub fn before(mut self, position: Position) -> Self {
        self.before = self.before.min(position);
        self.hits.retain(|item| item.position < position);
        self
    }

    /// Whether it has passed an entry that is damaged on the disk, and might have matched.
    pub fn has_met_damage(&self) -> bool {
        self.has_met_damage
    }

    /// The next message that matches, as it now reads. Dropping the future loses none.
    pub async fn next(&mut self) -> Result<Option<Item>, Error> {
        while self.hits.is_empty() && self.before > 0 {
            let (group, before, words) = (self.group, self.before, self.words.clone());
            let clock = self.client.clock(wall_ms());
            let step = move |store: &Store, group| {
                let found = store.messages(|it| it.before(group, before, clock))?;
                let Some((first, messages)) = found else { return Ok((0, Vec::new(), false)) };
                let is_lost = |it: &Item| matches!(&it.body, Body::Notice(kind) if is_damage(kind));
                let is_damaged = messages.items().iter().any(is_lost);
                let Some(words) = words else {
                    return Ok((first, messages.into_items(), is_damaged));
                };
                let mut hits = Vec::from_iter(messages.search(&words).cloned());
                hits.reverse();
                Ok((first, hits, is_damaged))
            };
            let is_damaged;
            (self.before, self.hits, is_damaged) = self.client.handle.read_in(group, step).await?;
            self.has_met_damage |= is_damaged;
            self.hits.retain(|item| item.said().is_some());
        }
        Ok(self.hits.pop())
    }
}

impl Client {
    /// The message in this record as it now reads, unless the device does not have it or its time is up.
    pub async fn message(&self, group: GroupId, record: u64) -> Result<Option<Item>, Error> {
        let clock = self.clock(wall_ms());
        self.handle
            .read_in(group, move |store, group| store.messages(|it| it.get(group, record, clock)))
            .await
    }

    /// A group's messages, newest first: those that [hold these words](Conversation::search), or all.
    pub fn search(&self, group: GroupId, words: Option<&str>) -> Search {
        let (client, words) = (self.clone(), words.map(String::from));
        Search {
            client,
            group,
            words,
            before: Position::MAX,
            hits: Vec::new(),
            has_met_damage: false,
        }
    }

    /// A group's whole timeline as it now reads, after [erasing](Self::erase_expired_in) what has
    /// disappeared. Unlike [`Self::search`], this takes time and memory in proportion to its length.
    pub async fn conversation(&self, group: GroupId) -> Result<Conversation, Error> {
        self.conversation_at(group, wall_ms()).await
    }

    /// The same, but it keeps the messages whose time runs out later than `time_ms`.
    pub async fn conversation_at(
        &self,
        group: GroupId,
        time_ms: u64,
    ) -> Result<Conversation, Error> {
        let group = self.moved_to(group).await?;
        let (mut conversation, mut after, clock) =
            (Conversation::new(group), 0, self.clock(time_ms));
        self.handle.read_in(group, move |store, group| store.erase_expired(group, clock)).await?;
        // Otherwise this would follow a backlog to its end.
        let end = self.newest().await?;
        while after < end {
            let page = self.entries_after(Some(group), after, PAGE).await?;
            let Some((last, _)) = page.last() else { break };
            after = *last;
            for (position, entry) in page {
                conversation.push(position, entry);
            }
        }
        for (position, timer) in self
            .handle
            .read_in(group, move |store, group| store.messages(|it| it.timers(group)))
            .await?
        {
            conversation.set_timer(position, timer);
        }
        conversation.take_erasures();
        Ok(conversation)
    }

    /// Starts the lifetime of each disappearing message of a group at these positions, unless it has
    /// started. Call it when their words are shown. One whose file has yet to be fetched is passed over.
    pub async fn mark_shown(
        &self,
        group: GroupId,
        positions: impl IntoIterator<Item = RangeInclusive<Position>>,
    ) -> Result<(), Error> {
        let positions = Vec::from_iter(positions);
        self.handle
            .read_in(group, move |store, group| store.mark_shown(group, positions, wall_ms()))
            .await
    }

    /// The same for a message whose file the user has had.
    pub async fn mark_opened(&self, group: GroupId, position: Position) -> Result<(), Error> {
        self.handle
            .read_in(group, move |store, group| store.mark_opened(group, position, wall_ms()))
            .await
    }

    /// The same for a message whose words went to something that may not show them, such as a pipe.
    /// It leaves a gap when it goes.
    pub async fn mark_passed_on(&self, group: GroupId, position: Position) -> Result<(), Error> {
        self.handle
            .read_in(group, move |store, group| store.mark_passed_on(group, position, wall_ms()))
            .await
    }

    /// Erases the messages whose time is up, in every group. Deleted ones are erased at once.
    pub async fn erase_expired(&self) -> Result<(), Error> {
        let clock = self.clock(wall_ms());
        let erase = move |store: &Store| {
            store.groups()?.into_iter().try_for_each(|group| store.erase_expired(group, clock))
        };
        self.handle.read(erase).await
    }

    /// The same, in one group.
    pub async fn erase_expired_in(&self, group: GroupId) -> Result<(), Error> {
        let clock = self.clock(wall_ms());
        self.handle.read_in(group, move |store, group| store.erase_expired(group, clock)).await
    }

    /// What waits to be read in a group.
    pub async fn unread(&self, group: GroupId) -> Result<Unread, Error> {
        self.unread_in(group, self.preferences(group).await?.read + 1..=Position::MAX).await
    }

    /// Other people's messages at these positions, wherever the read mark is.
    pub async fn unread_in(
        &self,
        group: GroupId,
        range: RangeInclusive<Position>,
    ) -> Result<Unread, Error> {
        let clock = self.clock(wall_ms());
        self.handle
            .read_in(group, move |store, group| {
                store.messages(|it| it.unread(group, range.clone(), clock))
            })
            .await
    }

    /// How much the history takes, and its limit.
    pub async fn storage(&self) -> Result<Storage, Error> {
        self.handle.read(Store::storage).await
    }

    /// Sets or lifts that limit, and deletes what is over it. A group that loses entries begins with a
    /// [gap](hawser_chat::timeline::Kind::Gap), at the position of the last of them.
    pub async fn set_storage_limit(&self, limit_bytes: Option<u64>) -> Result<(), Error> {
        if limit_bytes.is_some_and(|it| it < Storage::LEAST_LIMIT_BYTES) {
            return Err(
                CommandError::from(Reason::Invalid.because("the least limit is 1 MB")).into()
            );
        }
        self.handle.read(move |store| store.set_limit(limit_bytes)).await
    }

    pub(super) fn clock(&self, now_ms: u64) -> Clock {
        Clock { now_ms, skew_ms: self.handle.state.borrow().relay_clock.map(BootClock::lead_ms) }
    }
}
