//! What is known of a group's newest messages while the timeline still lacks a long backlog,
//! and fetching what has been left for too long.

use hawser_protocol::GroupId;

use super::catch_up::overdue;
use super::{Client, Error, Ticket};
use crate::Device;
use crate::timeline::{Entry, Kind, Message, Operation};

impl Client {
    /// The groups that the device has yet to join, or in which it may lack a record over an hour old.
    pub async fn overdue(&self) -> Result<Vec<GroupId>, Error> {
        self.inspect(|device| overdue(device).map(|it| it.id()).collect()).await
    }

    /// Waits until no group is [overdue](Self::overdue), or nothing has come for five seconds.
    /// A client that is connected does so as it [closes](Self::close).
    pub async fn catch_up_on_overdue(&self) -> Result<(), Error> {
        self.handle.catch_up_on_overdue().await
    }

    /// [Closes](Self::close) without that wait.
    pub async fn close_at_once(self) {
        self.handle.stop_at_once().await;
    }

    /// The newest messages of a group, if they have been read ahead of the timeline on this connection.
    /// [`CatchUp::Newest`](super::CatchUp::Newest) waits for that. They begin after the last
    /// disappearing message, as only the timeline can time one.
    pub async fn preview(&self, group: GroupId) -> Result<Option<Vec<Entry>>, Error> {
        let look = move |device: &Device| {
            let preview = device.group(group)?.preview().filter(|it| it.is_current())?;
            let mut entries = preview.entries(group, device.id());
            let shown = entries.split_off(&preview.disappearing().max().map_or(0, |it| it + 1));
            Some(shown.into_values().collect())
        };
        self.inspect(look).await
    }

    /// Waits for a message to be acknowledged ahead of a backlog, and returns the entry that it will
    /// have. `None` if it can only end in the timeline.
    pub(super) async fn acknowledgement(&self, ticket: Ticket) -> Option<Entry> {
        let Ticket { group, operation: operation @ Operation::Message(id) } = ticket else {
            return None;
        };
        self.state().wait_for(|it| it.acknowledged.get(&group) >= Some(&id)).await.ok()?;
        let look = move |device: &Device| {
            let (at, payload) = device.group(group)?.acknowledgement(id)?;
            let kind = Kind::Message(Message {
                sender: device.identity().certificate().clone().into(),
                record: Some(at.record),
                epoch: Some(at.epoch),
                payload: payload.clone(),
            });
            Some(Entry { group, time_ms: at.time_ms, ends: Some(operation), kind })
        };
        self.inspect(look).await.ok()?
    }
}
