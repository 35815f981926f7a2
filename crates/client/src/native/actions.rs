//! Carrying out what the user asks for in a group, once it has been checked.

use hawser_chat::action::{ActionError, GroupAction, Plan};
use hawser_chat::conversation::Item;
use hawser_chat::timeline::Operation;
use hawser_protocol::GroupId;

use super::wall_clock::wall_ms;
use super::{Client, Error, Ticket};

impl Client {
    /// [Checks](GroupAction::plan) an action against what the device has, online or not, and queues it.
    /// It comes after those of calls that began earlier.
    pub async fn act(&self, group: GroupId, action: GroupAction) -> Result<Ticket, Error> {
        let clock = self.clock(wall_ms());
        // A later call could pass between two commands.
        let acting = self.handle.command(move |session, store| {
            let group = session.device.moved_to(group);
            let target = match action.target() {
                Some(record) => store.messages(|it| it.get(group, record, clock))?,
                None => None,
            };
            let intent =
                match action.plan(&session.device, group, target.as_ref().and_then(Item::said)) {
                    Ok(Plan::Send(payload)) => {
                        return session
                            .send(store, group, None, payload.into())
                            .map(Ticket::of_message);
                    }
                    Ok(Plan::Change(intent)) => session.request_change(group, intent)?,
                    Ok(Plan::Rename(edit)) => session.rename(store, group, &edit)?,
                    Err(ActionError::Command(error)) => return Err(error.into()),
                    Err(error) => return Err(Error::Action(error)),
                };
            Ok(Ticket { group, operation: Operation::Intent(intent) })
        });
        acting.await
    }
}
