//! A person's further devices: linking one, backups, exports, and the mutes that they share.

use std::time::Duration;

use hawser_client::native::{CatchUp, Preference};
use hawser_client::siblings;
use hawser_protocol::{DeviceId, GroupId};

use crate::client::Client;
use crate::error::HawserError;
use crate::ids::not_an_id;
use crate::wakeups::call;

type Result<T> = std::result::Result<T, HawserError>;

/// How earlier messages stand between this device and the user's others.
#[derive(uniffi::Record)]
pub struct Exchange {
    /// Whether this one has some that have yet to reach the relays.
    pub sending: bool,
    /// Whether it has yet to fetch some, or another has said that more is to come. Revoking that one loses those.
    pub receiving: bool,
    /// Whether some could not be sent or fetched, since this was last asked.
    pub lost: bool,
    /// Why the relays refuse what this one is sending, if they do. It goes on trying.
    #[uniffi(default = None)]
    pub refusal: Option<String>,
}

/// What became of a backup's messages. Those that the device had already are in neither count.
#[derive(uniffi::Record)]
pub struct Restored {
    /// How many are new to it.
    pub added: u64,
    /// How many it has not taken, or has not kept.
    pub left_out: u64,
    /// Which those are and why, in a sentence for each group and reason.
    #[uniffi(default = [])]
    pub omissions: Vec<String>,
}

#[uniffi::export]
impl Client {
    /// An invitation for another device of the user's, to be used within this time. Whoever has it can be
    /// the user. This device, while it is open, then gives that one its groups and their earlier messages.
    #[uniffi::method(default(within_s = 600))]
    pub async fn link(&self, within_s: u32) -> Result<String> {
        let linking = async {
            // An invitation expires by the relays' time.
            self.0.catch_up_on(CatchUp::Account).await?;
            self.0.link(Duration::from_secs(within_s.into())).await
        };
        Ok(call(linking).await?.to_code())
    }

    /// Gives the same to a device of the user's that has enrolled in another way.
    pub async fn share_with(&self, device: DeviceId) -> Result<()> {
        if device == DeviceId::default() {
            return Err(not_an_id(""));
        }
        let sharing = async {
            self.0.give_history(device).await?;
            self.0.share_with(device).await.map(drop)
        };
        call(sharing).await
    }

    /// How that stands. Earlier messages are in `history`, and are never events. Those that were unread
    /// on the device that sent them are unread here.
    pub async fn exchange(&self) -> Result<Exchange> {
        let siblings::Exchange { sending, receiving, lost } = call(self.0.exchange()).await?;
        let refusal = call(self.0.debt(None)).await?.and_then(siblings::Debt::refusal);
        Ok(Exchange { sending, receiving, lost, refusal })
    }

    /// The user's messages, encrypted under a passphrase of at least 12 characters. It holds the files
    /// that this device has fetched, but no group's keys and no disappearing messages.
    pub async fn back_up(&self, passphrase: String) -> Result<Vec<u8>> {
        Ok(call(self.0.back_up(&passphrase)).await?.0)
    }

    /// Takes in the messages of a backup that the device lacks. Call `catch_up` first. A conversation that
    /// it is not in is among `groups` as removed, until it is added there.
    pub async fn restore(&self, backup: Vec<u8>, passphrase: String) -> Result<Restored> {
        let imported = call(self.0.restore(backup, &passphrase)).await?;
        let omissions = imported.omissions.iter().map(ToString::to_string).collect();
        Ok(Restored { added: imported.added as u64, left_out: imported.left_out as u64, omissions })
    }

    /// A group's messages as plain text, but for deleted and disappearing ones.
    pub async fn transcript(&self, group: GroupId) -> Result<String> {
        Ok(call(self.0.transcript(group)).await?.0)
    }

    /// Whether the user wants to be told only of a group's mentions.
    pub async fn is_muted(&self, group: GroupId) -> Result<bool> {
        Ok(call(self.0.preferences(group)).await?.muted)
    }

    /// Changes that, on all the user's linked devices.
    pub async fn set_muted(&self, group: GroupId, muted: bool) -> Result<()> {
        let muting = async {
            self.0.inspect_group(group, |_| ()).await?;
            self.0.set_preference(group, Preference::Muted(muted)).await
        };
        call(muting).await
    }
}
