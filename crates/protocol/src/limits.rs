//! Sizes and times that are part of the protocol: a client may rely on them.

/// A day.
pub const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// How long a record is kept, from its time in the log, unless the authority has signed another
/// [`Retention`](crate::wire::Retention).
pub const DEFAULT_RETENTION_MS: u64 = 30 * DAY_MS;

/// No group reaches this epoch, so an Enter that names it rejoins at the current one. So would 0,
/// but a founder also asks for its seat by that, and could not tell the two answers apart.
pub const CURRENT_EPOCH: u64 = u64::MAX - 1;

/// The largest frame, either way. A tree of [`TREE_BYTES`] fits in one.
pub const FRAME_BYTES: usize = TREE_BYTES + (1 << 20);

/// The largest record. The gate takes none that would not fit in a frame.
pub const RECORD_BYTES: usize = FRAME_BYTES - (1 << 10);

/// The most bytes of records in a Range, unless it has only one.
pub const RANGE_BYTES: usize = 1 << 20;

/// The largest ciphertext of one message.
pub const MESSAGE_BYTES: usize = 128 << 10;
/// The longest payload. The rest of the relay's limit is for the envelope.
pub const PAYLOAD_BYTES: usize = MESSAGE_BYTES - 512;

/// The largest ciphertext that counts as a request for missed epochs' secrets, or as an answer.
pub const EPOCH_RECOVERY_BYTES: usize = 12 << 10;
/// The content of a GapNote.
pub const GAP_NOTE_BYTES: usize = 64 << 10;

/// The largest Commit. Its record, which also lists whom it adds and removes, fits in a frame.
pub const COMMIT_BYTES: usize = 768 * GROUP_MEMBERS;

/// The most authenticated data in a commit, besides the warrants for its removals.
pub const COMMIT_DATA_BYTES: usize = 1 << 10;

/// The most warrants, by size, in one Turn or departure. Any one Removal fits, as an Ask is smaller.
pub const WARRANT_BYTES: usize = 64 * GROUP_MEMBERS;
const _: () = assert!(ASK_BYTES < WARRANT_BYTES);

/// A Removal may name twice as many devices as it adds to those that are going, and this many more.
/// That leaves room for those that others have removed while it was on its way.
pub const SPARE_TARGETS: usize = PERSON_DEVICES;

/// The most bytes in a group context's extensions. Every member's GroupInfo has room for them.
pub const CONTEXT_BYTES: usize = GROUP_INFO_BYTES / 2;

/// The largest GroupInfo.
pub const GROUP_INFO_BYTES: usize = 64 << 10;

/// The most devices in one group: 8,000 people with four each. Every size that grows with a group
/// derives from it. Members judge commits by it too, so raising it changes the protocol's version.
pub const GROUP_MEMBERS: usize = 32_768;
const _: () = assert!(GROUP_MEMBERS.is_power_of_two(), "the rules also bound a tree by its depth");
const _: () = assert!(GROUP_MEMBERS < hawser_mls::MAX_LEAVES as usize);

/// How many entries a group's roll may store without counting against [`GROUP_MEMBERS`].
pub const SPARE_ROLL_ENTRIES: usize = 2048;

/// How many further entries count as one device.
pub const ROLL_ENTRIES_PER_LEAF: usize = 6;

/// No roll has more entries, so any roll that a commit leads to can be decoded.
pub const ROLL_ENTRIES: usize = SPARE_ROLL_ENTRIES + ROLL_ENTRIES_PER_LEAF * GROUP_MEMBERS;
const _: () = assert!(ROLL_ENTRIES <= hawser_mls::AppData::ENTRIES);

/// The longest reaction. Members ignore a longer one. Unicode's longest emoji take 35 bytes.
pub const EMOJI_BYTES: usize = 64;

/// The most bytes in a leaf besides its certificate. Hawser's own have about 200.
pub const LEAF_OVERHEAD_BYTES: usize = 384;

/// No MLS credential is longer, but for the delegation and the inviter in a clerk's grant.
pub const CREDENTIAL_BYTES: usize = 320;

/// The largest tree. [`GROUP_MEMBERS`] devices always fit.
pub const TREE_BYTES: usize = 896 * GROUP_MEMBERS;

/// How long after its invitation's expiry a device may still wait for a member to come online and seat it.
pub const SEATING_GRACE_MS: u64 = 30 * DAY_MS;

/// A recovery code's serial is this far ahead of all others, so that later invitations fit below it
/// and do not spend it.
pub const RECOVERY_SERIAL_GAP: u64 = 1024;

/// The most valid devices in an account.
pub const PERSON_DEVICES: usize = 64;

/// An account's devices may link devices and change its display name this many times in all, and
/// once more for each day of the account's age. So its list grows slowly, up to [`LINKING_LIST_BYTES`].
pub const FREE_LIST_ENTRIES: u64 = 256;

/// The most bytes in a request to change a device list. A linked device's enrolment has about 700.
pub const LIST_EVENT_BYTES: usize = 2048;

/// The most bytes of device lists in one notice.
pub const LIST_BYTES: usize = 4 << 20;

/// Once a list is this long, its devices can only revoke. The rest is room for their endings and for
/// the authority's entries, as others write nothing to a device whose list they cannot fetch.
pub const OPEN_LIST_BYTES: usize = LIST_BYTES - (256 << 10);

/// Links and display names stop sooner. A thief can use years of their allowance at once, and must
/// leave the owner room to renew.
pub const LINKING_LIST_BYTES: usize = OPEN_LIST_BYTES - (256 << 10);

/// A person who is in this many groups of their own making, or was within retention, can make no more.
pub const PERSON_GROUPS: usize = 4096;

/// The most groups that a Hello follows. Any others need a Follow each.
pub const HELLO_GROUPS: usize = 4096;

/// The most Seats in the answer to a Hello or an Offers, those from strangers apart.
pub const OFFERS: usize = 4096;

/// The most of those that are by one other person, or in one group.
pub const OFFERS_PER_CONTACT: usize = 256;

/// The most Seats in such an answer by people who share no accepted group with the device.
pub const OFFERS_FROM_STRANGERS: usize = 256;

/// The most of those that are by one person.
pub const OFFERS_PER_STRANGER: usize = 16;

/// The largest Ask. It has room to remove [`GROUP_MEMBERS`] devices, and their owners.
pub const ASK_BYTES: usize = 48 * GROUP_MEMBERS;

/// The most fields in one request, each item of a list counting as one.
pub const REQUEST_FIELDS: usize = 2 * GROUP_MEMBERS + 1024;

/// How many of its keys a sender may pass over between two messages of one epoch.
pub const GENERATION_GAP: u32 = 1000;

/// How many it may pass over in one epoch, as a token bucket that each of its messages refills by
/// [`MESSAGE_GENERATIONS`].
pub const EPOCH_GENERATIONS: u32 = 2 * GENERATION_GAP;

/// An honest sender passes over at most two keys of an epoch for each message: those of a copy that
/// was not logged, and of a blank for it.
pub const MESSAGE_GENERATIONS: u32 = 4;

/// The most entries in a block list.
pub const BLOCKS: usize = 512;

/// The most places that a block list records as kept.
pub const KEPT_PLACES: usize = 5120;

/// The most that it records as declined, and the most as unanswered.
pub const OTHER_PLACES: usize = 256;

/// The most admins in a policy.
pub const ADMINS: usize = 256;

/// The longest name or topic of a group.
pub const NAME_BYTES: usize = 256;

/// The longest handle.
pub const HANDLE_BYTES: usize = 64;

/// The longest that a handle can be as it is typed, with full-width letters or separate accents.
pub const TYPED_HANDLE_BYTES: usize = 4 * HANDLE_BYTES;

/// The longest display name.
pub const DISPLAY_NAME_BYTES: usize = 128;

/// The largest key package.
pub const KEY_PACKAGE_BYTES: usize = 4 << 10;

/// How much longer than messages the relays keep a group's key history: its commits, Welcomes and
/// trees. It is a device's default term, after which one that has not connected has expired.
pub const KEY_HISTORY_MS: u64 = 730 * DAY_MS;
/// How much older than a Welcome the tree may be from which it is entered. Relays keep key history
/// for this much longer again.
pub const LASTING_TREE_MS: u64 = 7 * DAY_MS;

/// The longest lifetime of a key package, in seconds.
pub const KEY_PACKAGE_LIFETIME_S: u64 = 730 * DAY_MS / 1000;

/// The most one-time key packages in a Stock.
pub const STOCK_PACKAGES: usize = 100;

/// The highest number that a Stock may have at this time. Relays refuse a higher one, and devices do not
/// believe it. Whatever is sent in a device's name, there is thus always a next number.
pub fn last_batch(time_ms: u64) -> u64 {
    time_ms.saturating_add(1 << 32)
}

/// A key package is used within this long of its Claim, or else another is claimed. Its owner
/// relies on that in deciding when to erase the secret.
pub const CLAIM_USE_MS: u64 = 60 * 60 * 1000;

/// The most proposals in a Propose.
pub const DEVICE_PROPOSALS: usize = 256;

/// The largest proposal. It has room for the largest key package.
pub const PROPOSAL_BYTES: usize = KEY_PACKAGE_BYTES + 256;

/// The most removals in an Ask.
pub const ASK_REMOVALS: usize = 64;

/// The most additions in an Ask, and that a relay keeps for one member of a group.
pub const ASK_ADDITIONS: usize = 16;

/// The most accounts in a Found.
pub const FOUND_ACCOUNTS: usize = 200;

/// The most people whose display names one Lookup asks for.
pub const LOOKUP_NAMES: usize = 32;
/// The most devices that one Lookup asks about.
pub const LOOKUP_DEVICES: usize = 512;
/// The most blocks that one Lookup asks about.
pub const LOOKUP_BLOCKS: usize = 8;

/// The most relays that a device remembers, the retired ones included.
pub const RELAYS: usize = 256;
/// The longest that a full relay may ask an idle device to stay away. The device adds up to as much.
pub const RETURN_MS: u64 = 60_000;

/// The largest file.
pub const FILE_BYTES: usize = 25 << 20;

/// The largest sealed part of a file. All but the last are this large.
pub const PART_BYTES: usize = 1 << 20;

/// The most of a part in one Upload or Slice.
pub const SLICE_BYTES: usize = 16 << 10;

/// The most parts that one person may be uploading to one node.
pub const PERSON_UPLOADS: usize = 8;

/// The largest thumbnail.
pub const THUMBNAIL_BYTES: usize = 16 << 10;
/// No record is smaller than this, so their number alone can show that a backlog is long.
pub const LEAST_RECORD_BYTES: u64 = 128;

/// The most groups in an Awaited.
pub const AWAITED_GROUPS: usize = 1024;

/// The most groups that a Credit calls open. A relay ignores the rest.
pub const OPEN_GROUPS: usize = 4;
