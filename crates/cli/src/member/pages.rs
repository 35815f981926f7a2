//! Reading a group's timeline a page at a time, or those of all a conversation's groups as one.
//!
//! Positions are common to all groups, so one position says where to resume in all of them.

use std::collections::BTreeMap;

use hawser_client::native::{Client, Error};
use hawser_client::timeline::{Entry, Position};
use hawser_protocol::GroupId;

pub(super) const PAGE: usize = 256;

/// Where a reader stands.
pub(super) struct Pages {
    client: Client,
    group: GroupId,
    /// Whether it reads the other groups of that one's conversation too, including those yet to begin.
    is_whole: bool,
    /// The position that each group's next entry comes after, if that is not `start`.
    cursors: BTreeMap<GroupId, Position>,
    start: Position,
}

impl Pages {
    /// It starts after this position in every group, unless it is [told otherwise](Self::start_after).
    pub(super) fn new(client: &Client, group: GroupId, is_whole: bool, start: Position) -> Self {
        Self { client: client.clone(), group, is_whole, cursors: BTreeMap::new(), start }
    }

    pub(super) fn start_after(&mut self, group: GroupId, position: Position) {
        self.cursors.insert(group, position);
    }

    /// The group that was named.
    pub(super) fn group(&self) -> GroupId {
        self.group
    }

    /// That one, and the others that it reads at present.
    pub(super) async fn groups(&self) -> Result<Vec<GroupId>, Error> {
        let mut groups = match self.is_whole {
            true => self.client.groups_with(self.group).await?,
            false => Vec::new(),
        };
        let own = self.client.moved_to(self.group).await?;
        groups.retain(|it| *it != self.group && *it != own);
        groups.push(own);
        Ok(groups)
    }

    pub(super) fn cursor(&self, group: GroupId) -> Position {
        self.cursors.get(&group).copied().unwrap_or(self.start)
    }

    pub(super) async fn erase_expired(&self) -> Result<(), Error> {
        for group in self.groups().await? {
            self.client.erase_expired_in(group).await?;
        }
        Ok(())
    }

    /// See [`Client::caught_up_past`].
    pub(super) async fn caught_up_past(&self, after: Position) -> Result<Position, Error> {
        match self.is_whole {
            true => self.client.conversation_caught_up_past(self.group, after).await,
            false => self.client.caught_up_past(Some(self.group), after).await,
        }
    }

    /// The next entries up to a position, which are all of one group. There are none only at that end.
    pub(super) async fn next(
        &mut self,
        mut end: Position,
    ) -> Result<Vec<(Position, Entry)>, Error> {
        let groups = self.groups().await?;
        let mut group = *groups.last().expect("the named one is among them");
        if groups.len() > 1 {
            let mut firsts = BTreeMap::new();
            for group in groups {
                let first = self.client.entries_after(Some(group), self.cursor(group), 1).await?;
                firsts.extend(first.first().map(|(position, _)| (*position, group)));
            }
            let Some((_, earliest)) = firsts.pop_first() else { return Ok(Vec::new()) };
            (group, end) = (earliest, firsts.pop_first().map_or(end, |(next, _)| next.min(end)));
        }
        let mut page = self.client.entries_after(Some(group), self.cursor(group), PAGE).await?;
        // Another group's are left for the next call, if this one has just moved.
        page.retain(|(position, entry)| *position <= end && entry.group == group);
        self.cursors.extend(page.last().map(|(position, _)| (group, *position)));
        Ok(page)
    }
}
