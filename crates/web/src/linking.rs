//! Waiting for a person's new device to enrol, and then adding it to their groups.

use hawser_client::timeline::Errands;
use hawser_client::{Device, GroupView, Status, Wish};
use hawser_protocol::DeviceId;
use serde::{Deserialize, Serialize};

const GLANCE_MS: u64 = 1500;
/// A device is listed a moment before its key packages arrive, so an addition may fail at first.
const TRIES: u8 = 5;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Linking {
    /// The invitation's key, and when it runs out.
    pub(crate) invitation: Vec<u8>,
    until_ms: u64,
    tries: u8,
    #[serde(skip)]
    pub(crate) wake_ms: u64,
}

impl Linking {
    pub(crate) fn new(invitation: &[u8], until_ms: u64) -> Self {
        Self { invitation: invitation.into(), until_ms, tries: 0, wake_ms: 0 }
    }

    /// Takes the next step, if it is due. Returns whether there may be more.
    pub(crate) fn advance(&mut self, me: &mut Device, errands: &mut Errands, now_ms: u64) -> bool {
        if now_ms < self.wake_ms {
            return true;
        }
        self.wake_ms = now_ms + GLANCE_MS;
        let Some(device) = me.device_list().invited_by(&self.invitation).map(|it| it.id) else {
            // The list is up to date only while the device is connected.
            return now_ms <= self.until_ms || me.serving_relay().is_none();
        };
        let lacking: Vec<_> = lacking(me, device).collect();
        let idle = lacking.iter().filter(|group| group.wishes().next().is_none());
        let (idle, done) = (idle.map(GroupView::id).collect::<Vec<_>>(), lacking.is_empty());
        for group in &idle {
            // If this is turned down, the list of devices still offers to add it.
            drop(errands.wish(me, *group, Wish::Add(vec![device]), now_ms));
        }
        self.tries += u8::from(!idle.is_empty());
        !done && self.tries < TRIES
    }
}

/// This device's groups that the other is not in.
pub(crate) fn lacking(me: &Device, other: DeviceId) -> impl Iterator<Item = GroupView<'_>> {
    me.groups().filter(move |it| {
        it.status() == Status::Member
            && !it.is_set_aside()
            && !it.is_leaving(me.id())
            && !it.is_staying(other)
    })
}
