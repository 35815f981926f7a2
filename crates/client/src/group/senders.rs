//! Each sender's last sequence number, by which a relay that replays or drops messages is caught.

use std::collections::HashMap;

use foldhash::fast::RandomState;
use hawser_protocol::DeviceId;

use crate::context::Scope;
use crate::event::{Change, Lie};
use crate::store::Part;

/// A device that sat in the group before this one is listed only once it has been heard.
#[derive(Debug, Default)]
pub(super) struct Senders(pub(super) HashMap<DeviceId, u64, RandomState>);

impl Senders {
    /// Whether this number has been heard, or passed.
    pub(super) fn replay(&self, sender: DeviceId, sequence: u64) -> Option<Lie> {
        let last = self.0.get(&sender).copied().unwrap_or_default();
        (sequence <= last).then_some(Lie::Replayed { sender, sequence })
    }

    /// Notes an authentic message that is no replay.
    pub(super) fn hear(&mut self, sender: DeviceId, sequence: u64, cx: &mut Scope) -> Option<Lie> {
        let missing = self.0.insert(sender, sequence).map_or(0, |last| sequence - last - 1);
        cx.touch(Part::Sender(sender));
        (missing > 0).then_some(Lie::SkippedMessages { sender, missing })
    }

    /// Notes a message that could not be read, and so rests on the relay's word alone.
    pub(super) fn pass_over(&mut self, sender: DeviceId, sequence: u64, cx: &mut Scope) {
        if let Some(last) =
            self.0.get_mut(&sender).filter(|last| last.checked_add(1) == Some(sequence))
        {
            *last = sequence;
            cx.touch(Part::Sender(sender));
        }
    }

    /// A seat's numbers begin and end with it.
    pub(super) fn note(&mut self, change: &Change, cx: &mut Scope) {
        for device in &change.removed {
            if self.0.remove(device).is_some() {
                cx.touch(Part::Sender(*device));
            }
        }
        for device in &change.added {
            self.0.insert(*device, 0);
            cx.touch(Part::Sender(*device));
        }
    }

    pub(super) fn clear(&mut self, cx: &mut Scope) {
        std::mem::take(&mut self.0).into_keys().for_each(|device| cx.touch(Part::Sender(device)));
    }
}
