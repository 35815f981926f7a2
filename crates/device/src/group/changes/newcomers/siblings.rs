//! Adding the person's other devices, on an order that is not about this group alone.

use hawser_protocol::DeviceId;
use hawser_protocol::wire::Grant;

use crate::base::intent::{Intent, IntentId};
use crate::context::Scope;
use crate::group::{Asked, Group};

impl Group {
    /// Whether the device can tell who is a member, and may spend anything on the group.
    pub(crate) fn can_add_sibling(&self) -> bool {
        self.roster().is_some() && !self.consent.blocks()
    }

    pub(crate) fn is_founded_by(&self, device: DeviceId) -> bool {
        self.roster().and_then(|it| it.member(device)).is_some_and(|it| it.since().0 == 0)
    }

    pub(crate) fn is_due(&self, grant: &Grant, time_ms: u64) -> bool {
        self.roster().is_some_and(|it| it.roll().is_due(grant, time_ms))
    }

    /// Queues the addition, unless this device is leaving. It yields to every removal that is unread.
    pub(crate) fn add_sibling(&mut self, other: DeviceId, cx: &mut Scope) -> Option<IntentId> {
        let (aim, asked) = (Intent::Add(vec![other]).into(), Asked::at(self.feed.cursor()));
        let is_staying = !self.is_leaving(cx.device.id);
        is_staying.then(|| self.intents.push(aim, asked, self.outbox.last_id(), cx))
    }
}
