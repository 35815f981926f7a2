//! Carrying out what the user asks for in a group, once it has been checked.

use hawser_client::action::{GroupAction, Plan};
use hawser_client::conversation::Item;
use hawser_client::timeline::{Operation, Position};
use hawser_protocol::GroupId;
use serde_json::Value;

use super::Phone;
use crate::error::Error;

impl Phone {
    /// Queues an action, and notes its purpose. A payload goes in place of the failed one at `replaces`.
    pub(crate) fn act(
        &mut self,
        group: GroupId,
        action: GroupAction,
        replaces: Option<Position>,
        now_ms: u64,
    ) -> Result<Value, Error> {
        let target = action.target().map(|it| self.history.message(group, it)).transpose()?;
        let plan = action.plan(&self.device, group, target.flatten().and_then(Item::said))?;
        let Self { device, notes, .. } = self;
        Ok(match plan {
            Plan::Change(intent) => {
                notes.operations.request_change(device, group, intent, now_ms)?.into()
            }
            Plan::Rename(edit) => notes.operations.rename(device, group, &edit, now_ms)?.into(),
            Plan::Send(payload) => {
                let id = self.replacing(group, replaces, |it| it.send(group, &payload, now_ms))?;
                if let Some(target) = payload.traits().target {
                    self.notes.operations.note(
                        group,
                        Operation::Message(id),
                        target.aspect.purpose(),
                    );
                }
                Value::Null
            }
        })
    }
}
