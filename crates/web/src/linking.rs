//! Waiting for a person's new device to enrol, and then adding it to their groups.

use hawser_client::timeline::Operations;
use hawser_client::{Device, GroupView, Intent};
use hawser_protocol::DeviceId;
use serde::{Deserialize, Serialize};

const RETRY_MS: u64 = 1500;
/// A device is listed a moment before its key packages arrive, so an addition may fail at first.
const TRIES: u8 = 5;
/// How many unused invitations are remembered. Their expiry is no reason to forget them, as this
/// device may have slept while one was used.
const INVITATIONS: usize = 64;

/// The invitations that this device has made, whose devices are not yet in its groups.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Links(Vec<Link>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Link {
    /// The invitation's key.
    pub(crate) invitation: Vec<u8>,
    tries: u8,
    #[serde(skip)]
    wake_ms: u64,
}

impl Links {
    pub(crate) fn expect(&mut self, invitation: &[u8]) {
        self.0.insert(0, Link { invitation: invitation.into(), tries: 0, wake_ms: 0 });
        self.0.truncate(INVITATIONS);
    }

    /// When [`Self::advance`] next has something to do.
    pub(crate) fn poll_timeout(&self, me: &Device) -> Option<u64> {
        self.0.iter().filter(|link| link.device(me).is_some()).map(|link| link.wake_ms).min()
    }

    pub(crate) fn advance(&mut self, me: &mut Device, operations: &mut Operations, now_ms: u64) {
        self.0.retain_mut(|link| link.advance(me, operations, now_ms));
    }
}

impl Link {
    fn device(&self, me: &Device) -> Option<DeviceId> {
        me.device_list().invited_by(&self.invitation).map(|it| it.id)
    }

    /// Takes the next step, if it is due. Returns whether there may be more.
    fn advance(&mut self, me: &mut Device, operations: &mut Operations, now_ms: u64) -> bool {
        let Some(device) = self.device(me).filter(|_| self.wake_ms <= now_ms) else { return true };
        if me.device_list().valid_devices().all(|it| it.id != device) {
            return false;
        }
        self.wake_ms = now_ms + RETRY_MS;
        let lacking: Vec<_> = me.groups_without(device).collect();
        let idle = lacking.iter().filter(|group| group.intents().next().is_none());
        let (idle, done) = (idle.map(GroupView::id).collect::<Vec<_>>(), lacking.is_empty());
        for group in &idle {
            // If this is turned down, the list of devices still offers to add it.
            drop(operations.request_change(me, *group, Intent::Add(vec![device]), now_ms));
        }
        self.tries += u8::from(!idle.is_empty());
        !done && self.tries < TRIES
    }
}
