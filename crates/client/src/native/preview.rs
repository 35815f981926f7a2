//! What is known of a group's newest messages while the timeline still lacks a long backlog.

use hawser_protocol::GroupId;

use super::{Client, Error, Ticket};
use crate::Device;
use crate::timeline::{Entry, Kind, Message, Operation};

impl Client {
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
