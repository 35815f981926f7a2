//! Ids, which cross the boundary as the hexadecimal strings that the command line prints.

use hawser_client::Peer;
use hawser_protocol::{AccountId, DeviceId, GroupId};

use crate::error::HawserError;

macro_rules! id_as_string {
    ($($id:ident),*) => {$(
        uniffi::custom_type!($id, String, {
            remote,
            lower: |id| id.to_string(),
            try_lift: |text| Ok(text.parse().map_err(|_| not_an_id(&text))?),
        });
    )*};
}

id_as_string!(AccountId, DeviceId, GroupId);

fn not_an_id(text: &str) -> HawserError {
    HawserError::Invalid(format!("{text:?} is not an id"))
}

/// A device, and whose it is.
#[uniffi::remote(Record)]
pub struct Peer {
    /// The device.
    pub device: DeviceId,
    /// Its owner's account.
    pub account: AccountId,
    /// That account's handle.
    pub person: String,
}
