//! The person behind a device. Penalties and rate limits apply to the person, who may have many.

use hawser_protocol::{AccountId, DeviceId};

use crate::origin::Origin;
use crate::state::State;

/// Equal for all the devices of one person.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Owner([u8; 16]);

impl Owner {
    /// A device that this node's directory does not have yet counts as a person of its own.
    pub(crate) fn of(state: &State, device: DeviceId) -> Self {
        Self(state.person(device).map_or(device.to_bytes(), AccountId::to_bytes))
    }
}

impl From<AccountId> for Owner {
    fn from(person: AccountId) -> Self {
        Self(person.to_bytes())
    }
}

/// A connected member that could be given a turn.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Candidate {
    pub(crate) origin: Origin,
    pub(crate) owner: Owner,
}

impl Candidate {
    pub(crate) fn new(state: &State, origin: Origin) -> Self {
        Self { origin, owner: Owner::of(state, origin.device) }
    }

    pub(crate) fn device(self) -> DeviceId {
        self.origin.device
    }
}

#[cfg(test)]
impl Candidate {
    /// The only device of a person.
    pub(crate) fn numbered(low: u64) -> Self {
        let device = DeviceId { high: 0, low };
        let origin = Origin { node: 0, session: low, device, near: true };
        Self { origin, owner: Owner(device.to_bytes()) }
    }
}
