//! Waiting for a person's new device to enrol, and then adding it to their groups.

use hawser_client::{Device, GroupView, Listing, LookupId, Status, Wish};
use hawser_protocol::DeviceId;
use serde::{Deserialize, Serialize};

const GLANCE_MS: u64 = 1500;
/// A device is listed a moment before its key packages arrive, so an addition may fail at first.
const TRIES: u8 = 5;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Linking {
    pub(crate) device: DeviceId,
    /// When the invitation runs out.
    until_ms: u64,
    listed: bool,
    /// The directory, asked after the invitation ran out, did not list it.
    lapsed: bool,
    tries: u8,
    #[serde(skip)]
    pub(crate) wake_ms: u64,
    #[serde(skip)]
    lookup: Option<(LookupId, u64)>,
}

impl Linking {
    pub(crate) fn new(device: DeviceId, until_ms: u64) -> Self {
        Self { device, until_ms, listed: false, lapsed: false, tries: 0, wake_ms: 0, lookup: None }
    }

    /// Takes the next step, if it is due. Returns whether there may be more.
    pub(crate) fn advance(&mut self, me: &mut Device, now_ms: u64) -> bool {
        if now_ms < self.wake_ms {
            return true;
        }
        self.wake_ms = now_ms + GLANCE_MS;
        if !self.listed {
            if self.lookup.is_none() && !self.lapsed {
                let person = me.person().to_owned();
                self.lookup = Some((me.lookup(&person, false, now_ms), now_ms));
            }
            return !self.lapsed;
        }
        let lacking: Vec<_> = lacking(me, self.device).collect();
        let idle = lacking.iter().filter(|group| group.wishes().next().is_none());
        let (idle, done) = (idle.map(GroupView::id).collect::<Vec<_>>(), lacking.is_empty());
        for group in &idle {
            // If this is turned down, the list of devices still offers to add it.
            drop(me.wish(*group, Wish::Add(vec![self.device]), now_ms));
        }
        self.tries += u8::from(!idle.is_empty());
        !done && self.tries < TRIES
    }

    pub(crate) fn handle_found(&mut self, id: LookupId, listing: Option<&Listing>) {
        let asked = self.lookup.take_if(|(asked, _)| *asked == id);
        if let Some(((_, asked_ms), listing)) = asked.zip(listing) {
            self.listed = listing.devices.iter().any(|peer| peer.device == self.device);
            self.lapsed = asked_ms > self.until_ms;
        }
    }
}

/// This device's groups that the other is not in.
pub(crate) fn lacking(me: &Device, other: DeviceId) -> impl Iterator<Item = GroupView<'_>> {
    me.groups().filter(move |it| it.status() == Status::Member && it.member(other).is_none())
}
