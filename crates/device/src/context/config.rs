//! What the owner of a device may choose. None of it is saved.

use std::num::NonZeroUsize;
use std::sync::Arc;

use hawser_protocol::DeviceId;

use crate::base::consent::Quota;
use crate::trust::verification_cache::Shared;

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
    /// How many groups one request names. A device with more sends further requests. The default is the
    /// most that fits a Hello, and lowering it makes the Hello smaller.
    pub cursors_at_once: NonZeroUsize,
    /// A device with a store is sent at most this much of its backlogs on a connection before it has
    /// saved their commits, which might otherwise expire unread. It takes an eighth of that once
    /// a group has gone unread for days.
    pub prefetch_after_bytes: u32,
    /// How long a connection may be silent, with nothing awaited, before it is pinged. It is
    /// pinged sooner just after a message, and later while the device is
    /// [asleep](crate::Device::set_awake) with a push subscription.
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
    // This keeps a device from being stranded when new relays take over the addresses that it
    // knows. It is off because it is safe only with that check by the driver. Turn it on in a
    // driver that makes the check; the native one and the web app turn it on. See
    // journal/bugs/m9-a-device-could-be-stranded-for-good.md.
    pub any_relay: bool,
    /// Whether the driver makes that check, as a browser cannot. If not, the device takes no relay's
    /// address from an edge, which could answer there with a true relay's Challenge.
    pub checks_names: bool,
    /// What it supports of the protocol. Only a simulator has reason to set this.
    #[doc(hidden)]
    pub versions: hawser_protocol::Versions,
    /// Whether whoever queues an intent waits for its end before writing again, as a command does.
    /// If not, every removal that fails is a [`RemovalFailed`](crate::CommandError::RemovalFailed).
    pub awaits_intents: bool,
    /// Public work that is shared with other devices in this process.
    // In a group of 2,000, sharing cut a delivery from 53 to 3.9 µs and a commit from 338 to 162
    // µs, on a heavily loaded machine. It is off because a device that is alone in its process has
    // nobody to share with. Turn it on where one process runs many devices, as a load generator
    // does. See journal/decisions/device-saves-then-speaks.md.
    pub shared: Option<Arc<Shared>>,
    /// For load generators, which cannot afford to have every device keep each epoch's secret for
    /// the others: about so many members of a group do, and any that has rejoined. `None` is all, as delivery needs.
    // This spares the other devices a seal for each member, which is 8,000 seals at each joining of
    // a group of that size. The gain for a load generator was not measured. It is off because a
    // victim of poison needs a supplier to be online. Turn it on only in a load generator. See
    // journal/bugs/x3-a-poisoned-epoch-cannot-be-read.md.
    pub suppliers: Option<usize>,
    /// What to spoil in each commit that it makes to one group.
    // This lets a test see a group recover from a spoilt commit. It is off because it cuts honest
    // members off. Turn it on only in a load generator, as `hawser-load run --poison` does. Such
    // runs are in journal/runs/checking-that-poison-loses-nothing.md.
    #[cfg(feature = "dealer")]
    pub poison: Option<(hawser_protocol::GroupId, hawser_mls::dealer::Poison)>,
    /// Whether a device with a store leaves a flood of delayed messages with the relays, as one without does.
    // This lets a test make the stores that release `414cbc76` wrote, and crash while it fetches what they
    // lack. It is off because what is left can expire. Turn it on only in such a test. See
    // journal/decisions/a-group-is-its-owners.md.
    #[cfg(feature = "dealer")]
    pub leaves_ciphertexts: bool,
    /// For load generators: a [persistent](Self::persistent) device's batches hold only the pages that
    /// it will read back. It then fetches commits first, as a real one does, but cannot be loaded.
    // This spares thousands of phones in one process from each encoding its trees. Turn it on for no
    // other device. See journal/decisions/members-are-checked-by-range.md.
    #[cfg(feature = "dealer")]
    pub saves_only_pages: bool,
    /// For load generators that alter a device's frames: it gives an edge the plain proof.
    #[cfg(feature = "dealer")]
    pub tags_nothing: bool,
}

impl Config {
    /// For a device that someone is watching, or that runs on mains power. While idle, it
    /// notices a silent relay five times sooner than the default.
    // In one run each of `failover.toml`, this cut the slowest delivery from 33.6 to 8.9 s, and
    // left p99 at 1.95 s. It is not the default because it wakes a phone's radio five times as
    // often, and cost up to 7% of a lightly loaded relay's CPU. Use it for the devices named above.
    // See journal/decisions/only-the-watched-ping-often.md.
    pub fn watchful(region: u32) -> Self {
        Self { region, idle_ping_ms: 4000, ..Self::default() }
    }

    pub(crate) fn saves_only_pages(&self) -> bool {
        #[cfg(feature = "dealer")]
        return self.saves_only_pages;
        #[cfg(not(feature = "dealer"))]
        false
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
            cursors_at_once: const { NonZeroUsize::new(6144).unwrap() },
            prefetch_after_bytes: 64 << 10,
            idle_ping_ms: 20_000,
            key_packages: Some(16),
            rotate_every_ms: Some(7 * DAY_MS),
            unaccepted: Some(Quota::default()),
            any_relay: false,
            checks_names: true,
            versions: Default::default(),
            awaits_intents: true,
            shared: None,
            suppliers: None,
            #[cfg(feature = "dealer")]
            poison: None,
            #[cfg(feature = "dealer")]
            leaves_ciphertexts: false,
            #[cfg(feature = "dealer")]
            saves_only_pages: false,
            #[cfg(feature = "dealer")]
            tags_nothing: false,
        }
    }
}
