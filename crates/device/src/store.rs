//! What a device keeps, as keys and values.
//!
//! The store is the driver's, and needs only to apply a [`Batch`] atomically and to list its
//! pairs. Each part of the state has its own key, so a batch costs what changed, and a part that
//! changed many times between batches is written once.

pub(crate) mod migration;
pub(crate) mod output;

use hawser_protocol::{AccountId, DeviceId, GroupId};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::base::event::{Event, MessageId};
use crate::base::intent::IntentId;

/// Rises once in each release that changes the layout or meaning of a stored value, with a
/// [migration](crate::store::migration).
pub(crate) const FORMAT: u32 = 29;

/// Changes to save in one transaction.
#[derive(Default)]
pub struct Batch {
    /// Keys with their new values, to apply in order. `None` deletes. Values hold secrets, and
    /// one that is replaced or deleted should really leave the disk.
    pub changes: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// The events that saving will release. A message's key is gone once this batch is saved, so
    /// whatever is to be kept of them belongs in the same transaction.
    pub events: Vec<Event>,
}

/// What a migration did to the pairs. `None` deletes.
pub(crate) type Changes = Vec<(Key, Option<Zeroizing<Vec<u8>>>)>;

/// Why stored pairs are not a device.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LoadError {
    /// There are no pairs at all.
    #[error("no device has been enrolled here")]
    Empty,
    /// Another version wrote them.
    #[error("another version saved this device, in format {0}, which this one does not read")]
    Format(u32),
    /// A pair is missing or unreadable.
    #[error("the device's saved state is damaged")]
    Damaged,
}

impl From<hawser_mls::Error> for LoadError {
    fn from(_: hawser_mls::Error) -> Self {
        Self::Damaged
    }
}

/// Names a part of a device's state. New variants go last.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Key {
    Format,
    Identity,
    Shelf,
    Package(u64),
    /// What is known of one revoked device.
    Revocation(DeviceId),
    Group(GroupId, Part),
    /// A sealed part of a queued message's file.
    FilePart(GroupId, MessageId, usize),
    /// The account's device list, and the changes to it that are wanted.
    Account,
    Retention,
    /// What has been seen of the device list of an account that has had a revocation.
    SeenList(AccountId),
    /// The leaf key of a package that has been erased.
    Leaf(u64),
    /// What a relay said of a device that is revoked or has expired.
    Rejection,
    /// What is read only when it is needed.
    Page(GroupId, PageId),
    /// The retention periods that relays presented before the latest.
    RetentionHistory,
    /// The push subscription, and the groups that are muted.
    Push,
    /// The block list, and the edits to it that the relays lack.
    Blocks,
    /// The orders to add the person's other devices to this one's groups.
    Shares,
    /// Since when strangers' requests have waited for a place.
    Waiting,
    /// Not used since format 28.
    Left(GroupId),
    /// The declined requests that the relays have yet to confirm.
    Declines,
    /// The other person in a direct conversation.
    DirectPeer(GroupId),
    /// The orders to decline all of a person's requests.
    Sweeps,
    /// The generation in which what was queued in this one has gone on.
    Moved(GroupId),
    /// The direct conversation that this one continues, as its handle has a new account.
    Reinvited(crate::base::conversation::ConversationId),
}

/// Names one of a group's pages. It is stored as one number, whose low half is the variant's own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub(crate) enum PageId {
    /// Prefetched commits, by the epoch that the first begins.
    Commits(u64),
    /// One sender's delayed messages, by the first one's record.
    Held(u64),
}

impl From<u128> for PageId {
    fn from(number: u128) -> Self {
        u64::try_from(number).map_or(Self::Held(number as u64), Self::Commits)
    }
}

impl From<PageId> for u128 {
    fn from(id: PageId) -> Self {
        match id {
            PageId::Commits(first_epoch) => first_epoch.into(),
            PageId::Held(record) => 1 << 64 | Self::from(record),
        }
    }
}

/// Names a part of one group's state. New variants go last.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Part {
    /// The cursor and other small things.
    Header,
    /// Under a key of the MLS engine's own.
    Keys(Vec<u8>),
    /// The public state of a group that is being rejoined.
    Watched,
    /// Commits and proposals whose fate is not known yet.
    PendingCommits,
    PendingMessage(MessageId),
    Intent(IntentId),
    /// The last sequence number from this device.
    Sender(DeviceId),
    /// Who was in the group before a break in its log.
    Known,
    /// In escrow for other members: a page of epochs, a page of members, and one member's request.
    Epochs(u64),
    Debts(u8),
    Want(DeviceId),
    /// After a poisoned commit: the device's own request, an epoch that it missed, and the message
    /// in this record.
    Delayed,
    Missed(u64),
    Held(u64),
    /// The index of the group's [pages of commits](PageId::Commits).
    SavedCommits,
    /// The keys that have been used ahead of the cursor, and a pending message that is logged there.
    SentAhead,
    Logged(MessageId),
    /// The accounts whose vacant places are to end.
    Striking,
    /// Who added the device, until the nodes have attested that one or every member.
    Provenance,
    /// In escrow for removed devices: the keys that led into an epoch, and what one device is owed.
    Start(u64),
    Removed(DeviceId),
    /// What the device held before the gap that began with this epoch, and its own GapNotes.
    Anchor(u64),
    GapNotes,
    /// The members that a newcomer has had attested so far, by the first byte of their ids.
    Attested(u8),
    /// When the nodes were last asked whether any member is revoked, and how far that has come.
    Recheck,
    /// Only in what earlier releases stored, and ignored.
    EarlyGap,
    /// The valid devices that have been removed while their owners stayed.
    Ousted,
    /// In escrow for removed devices: the keys that led into the epochs before this one joined.
    Inherited,
    /// Says that the last admin's successor has yet to be named.
    Succession,
    /// In escrow: the last epoch in which expired records were skipped.
    Skipped,
    /// The committers whose being attested would end a newcomer's check.
    Vouchers,
    /// The restart that the user has asked for, or the group that it led to.
    Restart,
    /// An admin's evidence for a restart, once its seat has ended.
    LastRoll,
    /// In a restarted group, those whom the user has yet to answer for.
    Suspects,
    /// What tells whether a gap has come too early.
    GapCheck,
    /// There, what the relays said of its past, or else those whom this device has yet to carry into it.
    Origin,
    Unadded,
    /// And who had been in the frozen one for longest.
    Elders,
}

/// The first byte of every key that a driver may
/// leave out when it loads a device, and of no other. The device [asks](crate::Device::poll_read) for those.
pub fn page_key_prefix() -> u8 {
    encode(&Key::Page(GroupId::default(), PageId::Commits(0)))[0]
}

/// A value as it is stored.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("stored types have no sequence of unknown length")
}

/// The value that is stored as exactly these bytes.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, LoadError> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(LoadError::Damaged),
    }
}

/// Stores an optional denial by its reason's number on the wire, which never changes.
pub(crate) mod denial {
    use hawser_protocol::Denial;
    use hawser_protocol::wire::Reason;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub(crate) fn serialize<S: Serializer>(
        denial: &Option<Denial>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        denial.as_ref().map(|denial| (i32::from(denial.reason), &denial.detail)).serialize(to)
    }

    pub(crate) fn deserialize<'a, D: Deserializer<'a>>(
        from: D,
    ) -> Result<Option<Denial>, D::Error> {
        let denial = |(reason, detail): (i32, String)| {
            Reason::try_from(reason).unwrap_or(Reason::Invalid).because(detail)
        };
        Ok(Option::deserialize(from)?.map(denial))
    }
}
