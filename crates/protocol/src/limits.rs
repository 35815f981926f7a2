//! Sizes and times that are part of the protocol: a client may rely on them.

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// How long a record is kept, from its time in the log.
pub const RETENTION_MS: u64 = 30 * DAY_MS;

/// The largest frame, either way. A tree of [`GROUP_MEMBERS`] fits in one.
pub const FRAME_BYTES: usize = 15 << 20;

/// The largest ciphertext of one message.
pub const MESSAGE_BYTES: usize = 128 << 10;

/// The largest Commit. Its record, which also lists whom it adds and removes, fits in a frame.
pub const COMMIT_BYTES: usize = 12 << 20;

/// The largest GroupInfo.
pub const GROUP_INFO_BYTES: usize = 64 << 10;

/// The most devices in one group.
pub const GROUP_MEMBERS: usize = 16_384;

/// The most admins in a policy.
pub const ADMINS: usize = 256;

/// The longest name of a person.
pub const PERSON_BYTES: usize = 64;

/// The most sponsors between a device and the authority.
pub const SPONSORS: usize = 3;

/// The largest key package.
pub const KEY_PACKAGE_BYTES: usize = 4 << 10;

/// The longest lifetime of a key package, in seconds.
pub const KEY_PACKAGE_LIFETIME_S: u64 = 730 * DAY_MS / 1000;

/// The most one-time key packages in a Stock.
pub const STOCK_PACKAGES: usize = 100;

/// The most proposals in a Propose.
pub const DEVICE_PROPOSALS: usize = 256;

/// The most removals in an Ask.
pub const ASK_REMOVALS: usize = 64;

/// The most certificates in a Found.
pub const FOUND_DEVICES: usize = 200;

/// The most relays that a device remembers, the retired ones included.
pub const RELAYS: usize = 256;
