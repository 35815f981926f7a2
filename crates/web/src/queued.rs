//! The user's own edits, deletions and reactions that the log does not have yet.
//!
//! They are laid over the history whenever it is shown, and never saved in it. So the user's next
//! change starts from their last, and one that fails leaves nothing to undo.

use std::borrow::Cow;
use std::collections::BTreeMap;

use hawser_client::conversation::{Body, Item};
use hawser_client::{Device, GroupView};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;

/// One group's queued changes.
pub(crate) struct Queued<'a> {
    pub(crate) group: GroupId,
    pub(crate) view: Option<GroupView<'a>>,
    me: &'a str,
    /// In order, by the record of the message that they change.
    changes: BTreeMap<u64, Vec<Payload>>,
}

impl<'a> Queued<'a> {
    pub(crate) fn of(device: &'a Device, group: GroupId) -> Self {
        let view = device.group(group);
        let mut queued = Self { group, view, me: device.person(), changes: BTreeMap::new() };
        let Some(group) = view else { return queued };
        let unsent = group.pending().filter(|(id, _)| group.means_to_send(*id));
        for change in unsent.filter_map(|(_, bytes)| Payload::parse(bytes)) {
            if let Some(target) = change.traits().target {
                queued.changes.entry(target.record).or_default().push(change);
            }
        }
        queued
    }

    /// The records of the messages that they change.
    pub(crate) fn records(&self) -> impl Iterator<Item = u64> {
        self.changes.keys().copied()
    }

    /// The item as it will read. It is borrowed if nothing is queued for it.
    pub(crate) fn apply<'b>(&self, item: &'b Item) -> Cow<'b, Item> {
        let changes = item.said().and_then(|said| self.changes.get(&said.record?));
        let mut item = Cow::Borrowed(item);
        for change in changes.into_iter().flatten() {
            let Body::MessageView(said) = &mut item.to_mut().body else { break };
            if said.text().is_none() {
                break;
            }
            said.apply(self.me, change.clone());
        }
        item
    }
}
