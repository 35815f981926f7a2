//! What an app shows outside any group: the connection, and news of the user's account.

use std::collections::HashMap;

use hawser_client::Announcement;
use hawser_client::native::State;
use hawser_protocol::{DeviceId, GroupId};

/// How a client stands with the relays, for a status line.
#[derive(PartialEq, uniffi::Record)]
pub struct Connection {
    /// The name of the relay that serves it. There is none while it is offline.
    pub relay: Option<String>,
    /// Why it is offline, if that is known.
    pub why_offline: Option<String>,
    /// Why nothing more will come from the relays, if nothing will.
    pub failure: Option<String>,
    /// Whether something is waiting for room on the relays' disks.
    pub relays_full: bool,
    /// The groups that are catching up.
    pub backlogs: HashMap<GroupId, Progress>,
}

/// How far a group has caught up.
#[derive(PartialEq, uniffi::Record)]
pub struct Progress {
    /// The records that have been read.
    pub done: u64,
    /// How many there were.
    pub total: u64,
}

/// News of the user's account, which they must be shown.
#[uniffi::remote(Enum)]
pub enum Announcement {
    /// A device has joined the account, linked by a sponsor or else invited by the operator. If it
    /// is not the user's, they should revoke it.
    NewDevice { device: DeviceId, sponsor: Option<DeviceId>, time_ms: u64 },
    /// The relays have changed the past of the account's device list.
    ListRewritten,
}

impl From<&State> for Connection {
    fn from(state: &State) -> Self {
        let backlogs = state.backlogs.iter();
        Self {
            relay: state.relay.clone(),
            why_offline: state.why_offline(),
            failure: state.failure.as_ref().map(ToString::to_string),
            relays_full: state.relays_full,
            backlogs: backlogs
                .map(|(id, &(done, total))| (*id, Progress { done, total }))
                .collect(),
        }
    }
}
