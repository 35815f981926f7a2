//! Carrying out what the user asks for in a group, once it has been checked.

use hawser_chat::action::{ActionError, GroupAction, Plan};
use hawser_chat::conversation::Item;
use hawser_protocol::GroupId;

use super::{Client, Error, Ticket};

impl Client {
    /// [Checks](GroupAction::plan) an action against what the device has, online or not, and queues it.
    pub async fn act(&self, group: GroupId, action: GroupAction) -> Result<Ticket, Error> {
        let target = match action.target() {
            Some(record) => self.message(group, record).await?,
            None => None,
        };
        let plan =
            self.inspect(move |it| action.plan(it, group, target.as_ref().and_then(Item::said)));
        match plan.await? {
            Ok(Plan::Send(payload)) => self.send(group, &payload).await,
            Ok(Plan::Change(intent)) => self.request_change(group, intent).await,
            Ok(Plan::Rename(edit)) => self.rename(group, &edit).await,
            Err(ActionError::Command(error)) => Err(error.into()),
            Err(error) => Err(Error::Action(error)),
        }
    }
}
