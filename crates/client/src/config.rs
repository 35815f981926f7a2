//! What the owner of a device may choose. None of it is saved.

use std::sync::Arc;

use hawser_protocol::DeviceId;

use crate::consent::Quota;
use crate::shared::Shared;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// How a [`Device`](crate::Device) behaves. The defaults suit a phone.
#[derive(Debug, Clone)]
pub struct Config {
    /// The region whose relays are tried first, as an index into the federation's regions.
    pub region: u32,
    /// Whether the device has a store. If not, it yields no [`Batch`](crate::Batch), encodes
    /// nothing, and holds nothing back.
    pub persistent: bool,
    /// How many bytes the relay may send ahead of what has been processed and saved.
    pub credit_bytes: u64,
    /// How long a connection may be silent, with nothing awaited, before it is pinged. It is
    /// pinged sooner just after a message.
    pub idle_ping_ms: u64,
    /// How many one-time key packages to keep on the relay, besides the last resort. `None`
    /// publishes nothing, so the device cannot be added to a group.
    pub key_packages: Option<u32>,
    /// The mean time between the key rotations that the device makes unbidden, in each group.
    pub rotate_every_ms: Option<u64>,
    /// What groups that the user has not accepted may cost. `None` accepts every group at once.
    pub unaccepted: Option<Quota>,
    /// Whether a dial may be answered by any relay of the federation, such as one that has taken
    /// over the address. The driver must then see to it that a Challenge names the relay at the
    /// other end, or that relay could pose as the device at another.
    pub any_relay: bool,
    /// Whether whoever makes a wish waits for its end before writing again, as a command does. If
    /// not, every removal that fails is a [`RemovalFailed`](crate::CommandError::RemovalFailed).
    pub awaits_wishes: bool,
    /// Public work that is shared with other devices in this process.
    pub shared: Option<Arc<Shared>>,
    /// For load generators, which cannot afford to have every device keep each epoch's secret for
    /// the others: about so many members of a group do, and any that has rejoined. `None` is all, as delivery needs.
    pub suppliers: Option<usize>,
    /// What to spoil in each commit that it makes to one group.
    #[cfg(feature = "dealer")]
    pub poison: Option<(hawser_protocol::GroupId, hawser_mls::dealer::Poison)>,
}

impl Config {
    /// For a device that someone is watching, or that runs on mains power. While idle, it
    /// notices a silent relay five times sooner than the default.
    pub fn watchful(region: u32) -> Self {
        Self { region, idle_ping_ms: 4000, ..Self::default() }
    }

    /// Whether a device is one of the [suppliers](Self::suppliers) of a group of this size.
    pub(crate) fn is_supplier(&self, device: DeviceId, members: usize) -> bool {
        let [high, low, ..] = device.to_bytes();
        let rank = u64::from(u16::from_be_bytes([high, low]));
        self.suppliers.is_none_or(|suppliers| (rank * members as u64) >> 16 < suppliers as u64)
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            region: 0,
            persistent: true,
            credit_bytes: 1 << 20,
            idle_ping_ms: 20_000,
            key_packages: Some(16),
            rotate_every_ms: Some(7 * DAY_MS),
            unaccepted: Some(Quota::default()),
            any_relay: false,
            awaits_wishes: true,
            shared: None,
            suppliers: None,
            #[cfg(feature = "dealer")]
            poison: None,
        }
    }
}
