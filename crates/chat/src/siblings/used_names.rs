//! The names that a person's own groups have had: those that she has accepted, and administers.
//!
//! A group keeps no note of its earlier names, and a new device none of the groups that she is out of.
//! So this is all that keeps a roster from making a twin, with everybody who was removed from the first.

use std::collections::BTreeSet;

use hawser_device::{Device, GroupView};
use hawser_protocol::text::fingerprint;
use serde::{Deserialize, Serialize};

use super::Turn;
use super::channel::{self, Note};

/// How many fit in a message with room to spare.
const AT_ONCE: usize = 4096;
/// It keeps no more than this.
const MOST: usize = 16 * AT_ONCE;

/// Their fingerprints. The set only grows.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct UsedNames {
    all: BTreeSet<u64>,
    untold: BTreeSet<u64>,
    /// Whether all the groups have been looked at since the device was loaded.
    #[serde(skip)]
    has_looked: bool,
}

impl UsedNames {
    /// Notes a name that a group has had, if that is the user's own. Returns whether it is news.
    pub(super) fn note(&mut self, device: &Device, group: GroupView, name: &str) -> bool {
        let is_wanted = is_own(device, group) && !name.is_empty() && self.all.len() < MOST;
        is_wanted && self.all.insert(fingerprint(name))
    }

    /// The same for a new name. Returns whether her other devices are to be told of all the names.
    pub(super) fn note_renaming(&mut self, device: &Device, group: GroupView, name: &str) -> bool {
        self.note(device, group, name);
        is_own(device, group).then(|| self.tell_all()).is_some()
    }

    pub(super) fn contains(&self, name: &str) -> bool {
        self.all.contains(&fingerprint(name))
    }

    pub(super) fn fingerprints(&self) -> Vec<u64> {
        self.all.iter().copied().collect()
    }

    /// Those that are news are passed on, as no one channel need hold all her devices.
    pub(super) fn extend(&mut self, fingerprints: impl IntoIterator<Item = u64>) {
        for it in fingerprints {
            if self.all.len() < MOST && self.all.insert(it) {
                self.untold.insert(it);
            }
        }
    }

    pub(super) fn tell(&mut self, name: &str) {
        self.extend([fingerprint(name)]);
        self.untold.insert(fingerprint(name));
    }

    pub(super) fn tell_all(&mut self) {
        self.untold.clone_from(&self.all);
    }

    pub(super) fn advance(&mut self, device: &mut Device, turn: &mut Turn) {
        if !std::mem::replace(&mut self.has_looked, true) {
            device.groups().for_each(|it| turn.is_changed |= self.note(device, it, it.name()));
        }
        if self.untold.is_empty() {
            return;
        }
        let shared = channel::usable(device).filter(|it| it.member_count() > 1);
        let channels = Vec::from_iter(shared.map(|it| (it.id(), it.pending().next().is_none())));
        // Until a channel's last message has gone, names gather here and not in its outbox.
        if channels.iter().any(|(_, is_idle)| *is_idle) {
            for names in Vec::from_iter(std::mem::take(&mut self.untold)).chunks(AT_ONCE) {
                let payload = Note::UsedNames(names.into()).to_payload();
                for (channel, _) in &channels {
                    drop(device.send(*channel, payload.clone(), turn.now_ms));
                }
            }
            turn.note_step();
        }
    }
}

fn is_own(device: &Device, group: GroupView) -> bool {
    let is_admin = || group.policy().is_some_and(|it| it.is_admin(device.account()));
    group.is_accepted() && !group.id().is_direct() && is_admin()
}
