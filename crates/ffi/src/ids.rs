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

id_as_string!(AccountId, GroupId);

// No device has the default id, which stands for none.
uniffi::custom_type!(DeviceId, String, {
    remote,
    lower: |id| if id == DeviceId::default() { String::new() } else { id.to_string() },
    try_lift: |text| match text.as_str() {
        "" => Ok(DeviceId::default()),
        text => Ok(text.parse().map_err(|_| not_an_id(text))?),
    },
});

pub(crate) fn not_an_id(text: &str) -> HawserError {
    HawserError::Invalid(format!("{text:?} is not an id"))
}

/// A device, and whose it is.
#[uniffi::remote(Record)]
pub struct Peer {
    /// The device. Among the `members` of a group, it is empty for a person who has none there.
    pub device: DeviceId,
    /// Its owner's account.
    pub account: AccountId,
    /// That account's handle.
    pub person: String,
}
