//! A device, and whose it is.

use hawser_protocol::limits::HANDLE_BYTES;
use hawser_protocol::roll::Place;
use hawser_protocol::wire::Seat;
use hawser_protocol::{AccountId, DeviceId};

/// A device whose certificate has been checked.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Peer {
    /// The device.
    pub device: DeviceId,
    /// Whose it is. Every right goes by this.
    pub account: AccountId,
    /// That account's handle.
    pub person: String,
}

/// Somebody on a group's roll.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Person {
    /// The account.
    pub account: AccountId,
    /// Its handle.
    pub person: String,
}

impl From<Place> for Person {
    fn from(Place { account, handle, .. }: Place) -> Self {
        Self { account, person: handle }
    }
}

impl Peer {
    /// Stands for somebody who has no device in a group. No device has its id.
    pub(crate) fn absent(person: impl Into<Person>) -> Self {
        let Person { account, person } = person.into();
        Self { device: DeviceId::default(), account, person }
    }

    pub(crate) fn is_absent(&self) -> bool {
        self.device == DeviceId::default()
    }

    /// The adder that a Seat names. Nothing proves that, so the handle is cut to a real one's length.
    pub(crate) fn adder(seat: &Seat) -> Self {
        let person = seat.handle[..seat.handle.floor_char_boundary(HANDLE_BYTES)].into();
        Self { device: seat.adder, account: seat.account, person }
    }
}
