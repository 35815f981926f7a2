//! What a device tells its owner.
//!
//! Events come in the order in which things happened, and only once their cause is saved.

mod misbehaviour;
mod transfer;
mod trouble;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::wire::{Certificate, Policy, Reason};
use hawser_protocol::{AccountId, Denial, DeviceId, GroupId};

pub use self::misbehaviour::RelayMisbehaviour;
pub use self::transfer::{FetchError, Task, Transfer};
pub use self::trouble::Trouble;
use crate::base::absence::Absence;
use crate::base::consent::GroupRequest;
use crate::base::intent::{Hold, IntentId, Outcome};
pub use crate::base::peer::{Peer, Person};

/// Counts a device's messages to one group from 1, across all its seats there.
pub type MessageId = u64;

/// Names a directory lookup.
pub type LookupId = u64;

/// Names the fetching of a file.
pub type FetchId = u64;

/// Something that happened to a device.
#[derive(Debug, Clone, PartialEq)]
pub enum Event {
    /// Something happened in a group.
    Group(GroupId, GroupEvent),
    /// A relay accepted the device. The first time, this means that it is enrolled.
    Connected {
        /// An index into the federation's relays.
        relay: usize,
    },
    /// The connection is gone. Unless it was told to go offline, the device is making another.
    Disconnected,
    /// Its relay has lost touch with the others or fallen silent, or that has ended. See [`Device::serving_relay`].
    ///
    /// [`Device::serving_relay`]: crate::Device::serving_relay
    Stalled(bool),
    /// The relays' disks are full, or have room again. Meanwhile what the user sends is kept on the
    /// device, and goes by itself later. Reading, removing and revoking still work.
    RelaysFull(bool),
    /// A relay will not have this device, which has therefore gone offline.
    Rejected(Denial),
    /// The relay holds this device's key packages, so others can add it.
    Stocked,
    /// The relays have saved or dropped the push subscription. See [`Device::push_status`].
    ///
    /// [`Device::push_status`]: crate::Device::push_status
    PushStatusChanged,
    /// The answer to a lookup.
    Found {
        /// Which.
        id: LookupId,
        /// What the directory holds, or why it would not say.
        result: Result<Listing, Denial>,
    },
    /// The end of an attempt to revoke a device.
    Revoked {
        /// Which.
        device: DeviceId,
        /// `Ok` once the revocation is saved.
        result: Result<(), Denial>,
    },
    /// The end of an attempt to set the account's display name.
    Named {
        /// The name.
        name: String,
        /// `Ok` once it is saved.
        result: Result<(), Denial>,
    },
    /// A file has come further.
    Transfer(Transfer),
    /// The end of a fetch.
    Fetched {
        /// Which.
        id: FetchId,
        /// The file, or the parts that were asked for, exactly as sent.
        result: Result<Bytes, FetchError>,
    },
}

/// Something that happened in one group.
#[derive(Debug, Clone, PartialEq)]
pub enum GroupEvent {
    /// Another member's message.
    Received(Received),
    /// What another member's app has [said aside](crate::Device::send_aside). It is not for the user.
    Aside {
        /// Whose device said it.
        author: hawser_protocol::AccountId,
        /// Whether she was an admin then.
        is_by_admin: bool,
        /// The app's own bytes.
        bytes: Bytes,
    },
    /// A message of this device has been queued behind an earlier intent, and waits for its end.
    /// [`GroupView::hold`](crate::GroupView::hold) says whether it still does.
    Held {
        /// The message.
        id: MessageId,
        /// What it waits for.
        hold: Hold,
    },
    /// A message of this device is in the log.
    Saved {
        /// Which.
        id: MessageId,
        /// The epoch that it was logged for. `None` if it has no `record` and was encrypted more
        /// than once, as nothing is left to say which copy was taken.
        epoch: Option<u64>,
        /// Its place in the log. `None` if that lies in a [`GroupEvent::Gap`].
        record: Option<u64>,
        /// The log's time.
        time_ms: u64,
    },
    /// A message of this device will never be sent.
    Failed {
        /// Which.
        id: MessageId,
        /// Why.
        failure: Failure,
    },
    /// The device has entered an epoch as a member. This includes the first of each seat.
    Entered(Entered),
    /// The device has lost its seat.
    Removed {
        /// The first epoch that it is no part of.
        epoch: u64,
        /// Who committed the removal. `None` if every member left at once, or if the removal has
        /// expired, in which case `epoch` is only the first that the device knows nothing of.
        by: Option<DeviceId>,
        /// Who asked for it, if that is known and was another person.
        asker: Option<Peer>,
        /// Whether the removal has expired.
        is_forgotten: bool,
    },
    /// An intent has ended.
    Ended {
        /// Which.
        intent: IntentId,
        /// How.
        outcome: Outcome,
    },
    /// A removal has gone ahead of messages that were queued before it, as it waits for nothing.
    /// Those whom it removed will not get them.
    Overtaken {
        /// The removal.
        intent: IntentId,
        /// The messages, which still go to everyone else.
        messages: Vec<MessageId>,
    },
    /// A member has given the group a new name.
    Renamed {
        /// Who.
        by: DeviceId,
        /// The name.
        name: String,
    },
    /// How far the device has come through what it missed. One comes after each frame of a
    /// backlog, and on every connection the last has `done == total`, even with no backlog.
    Progress {
        /// Records processed.
        done: u64,
        /// Records that were waiting.
        total: u64,
    },
    /// A message could not be decrypted, and was skipped.
    Undecryptable {
        /// Its place in the log.
        record: u64,
        /// Who sent it, according to the relay.
        sender: DeviceId,
        /// Whose that device is, if the message was delayed. It may have left since.
        author: Option<Peer>,
    },
    /// The device is rejoining, and may miss messages from this record until the next
    /// [`GroupEvent::Entered`]. It still reads those that are kept and that it has the keys for.
    ///
    /// If the cause is [`GapCause::Unreadable`], the others are only delayed. Each comes later as
    /// [`GroupEvent::Received`], in its sender's order, or is given up as [`GroupEvent::Undecryptable`].
    Gap {
        /// The first record missed.
        from: u64,
        /// Why.
        cause: GapCause,
        /// For a commit that could not be read, the member that signed it. A rejoin is followed by
        /// the member whose GroupInfo it used, if that is known, as either may be at fault.
        authors: Vec<Peer>,
    },
    /// The group is now [`Unconfirmed`](crate::Status::Unconfirmed). The user should be asked.
    Unconfirmed(UnverifiedRejoin),
    /// The relay served what no honest relay would. The user should be told.
    Alarm {
        /// The place in the log.
        record: u64,
        /// What was wrong.
        misbehaviour: RelayMisbehaviour,
    },
    /// A stranger has added the device, or that request has paused or resumed. It comes again after
    /// each restart, until the user answers.
    Requested(GroupRequest),
    /// The user has declined a request. What was fetched for it should be erased.
    Declined {
        /// The epoch of the [`GroupEvent::Removed`] that ended an earlier membership, if the user
        /// had one that was not a request. All until then is to be kept.
        kept: Option<u64>,
    },
    /// The device is making no progress in this group. The user should be told.
    Troubled(Trouble),
    /// It is a direct conversation that never began, and its messages and intents go on in this other
    /// generation, under the same ids. Rename whatever is kept about them: see
    /// [`Device::moved_to`](crate::Device::moved_to). If this names the group itself, that has begun after all.
    Moved(hawser_protocol::GroupId),
    /// There is news of its [restart](crate::GroupView::restart). Once, that is the group which has
    /// taken its place, and which should be given the user's preferences.
    RestartChanged(Option<hawser_protocol::GroupId>),
    /// That has passed.
    Recovered,
    /// The device sent a commit or proposals, whether for the first time or again.
    Uploaded(Upload),
    /// The relay refused a commit for good.
    CommitRefused {
        /// The epoch that it would have begun.
        epoch: u64,
        /// Its hash, unless the device had offered several and cannot tell which is meant.
        commit: Option<[u8; 32]>,
        /// Why.
        denial: Denial,
    },
    /// The relay would not create the group, so the device is no longer in it.
    NotCreated(Denial),
}

/// A message, decrypted and authenticated.
#[derive(Debug, Clone, PartialEq)]
pub struct Received {
    /// Its place in the log.
    pub record: u64,
    /// The log's time.
    pub time_ms: u64,
    /// Who sent it.
    pub sender: DeviceId,
    /// Whose that device is, by the certificate in the leaf that signed the message.
    pub author: Peer,
    /// Counts the messages of the sender's seat from 1.
    pub sequence: u64,
    /// The epoch that it was encrypted for.
    pub epoch: u64,
    /// What it says.
    pub payload: Bytes,
    /// If it was delayed: the edits, deletions and reactions that are about it, and have already been
    /// received. They should be applied again.
    pub overtaken_by: Vec<Received>,
}

/// A group that may not be the one that the device was in before a gap, or before it was removed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct UnverifiedRejoin {
    /// For [`Device::confirm`](crate::Device::confirm). It changes if the relay offers another group.
    pub number: u32,
    /// The members that the device did not know there. They would read what it sends.
    pub strangers: Vec<Peer>,
}

/// The start of an epoch.
#[derive(Debug, Clone, PartialEq)]
pub struct Entered {
    /// The epoch.
    pub epoch: u64,
    /// The record that began it.
    pub record: u64,
    /// The log's time.
    pub time_ms: u64,
    /// Names the commit that began it, and all before: a hash of the group's context and its
    /// transcript, which joiners and founders know too.
    pub commit: [u8; 32],
    /// Exported from the epoch's secret. Members agree on the keys just when they agree on this.
    pub agreement: [u8; 32],
    /// How the device got here.
    pub via: Via,
}

/// The ways into an epoch.
#[derive(Debug, Clone, PartialEq)]
pub enum Via {
    /// It created the group, or adopted it.
    Founding,
    /// It was added, at this other person's request unless its owner had a place already.
    Welcome(Option<Peer>),
    /// By a commit, its own or another's.
    Commit(Arc<Change>),
    /// By its own external commit, after a [`GroupEvent::Gap`].
    Rejoining(Arc<Change>),
}

/// What a commit did.
#[derive(Debug, Clone, PartialEq)]
pub struct Change {
    /// Who made it.
    pub committer: DeviceId,
    /// Who asked for it.
    pub askers: crate::base::askers::Askers,
    /// Devices that it gave a seat.
    pub added: Vec<DeviceId>,
    /// The same devices, with whose they are.
    pub newcomers: Vec<Peer>,
    /// Those of them that came by a new invitation of somebody who was on the roll already. The
    /// committer need have had no say in that.
    pub seated: Vec<DeviceId>,
    /// Those of the seated whose owners had never had a device in their places.
    pub first_seated: Vec<DeviceId>,
    /// People whom it put on the roll with no device.
    pub reserved: Vec<Person>,
    /// People whose last device it removed as revoked or expired. They stay on the roll.
    pub vacated: Vec<Person>,
    /// People whom it struck from the roll, whether or not they had a device in the group.
    pub struck: Vec<Person>,
    /// Devices whose seat it ended.
    pub removed: Vec<DeviceId>,
    /// Members that it gave new leaves, to recover from a commit that some could not read.
    pub reseated: Vec<DeviceId>,
    /// Members whose leaf key it replaced, the committer included.
    pub updated: Vec<DeviceId>,
    /// The new policy, if it set one.
    pub policy: Option<Policy>,
    /// How many members the group has after it.
    pub members: usize,
    /// How many path secrets it encrypts.
    pub encryptions: usize,
    /// Its size, with the proposals that it cites.
    pub bytes: usize,
    /// Whether the relay invited it only to repair the tree.
    pub repair: bool,
}

/// One upload of a commit or of proposals.
#[derive(Debug, Clone, PartialEq)]
pub struct Upload {
    /// The epoch that it would begin.
    pub epoch: u64,
    /// The commit's hash, as in [`Entered::commit`]. `None` for proposals.
    pub commit: Option<[u8; 32]>,
    /// The device's own intents that it carries.
    pub intents: Vec<IntentId>,
    /// Whether it answers an invitation to repair the tree.
    pub repair: bool,
}

/// Why a message will never be sent.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The device lost its seat first.
    #[error("this device is no longer in the group")]
    Moot,
    /// The group's policy or the relay will not have it.
    #[error(transparent)]
    Refused(Denial),
    /// The message may or may not be in a [`GroupEvent::Gap`], inside which the seat ended or
    /// another copy of this device spoke. Or the device was revoked before it could find out.
    #[error("this device was away too long to tell whether the message was sent")]
    Unknown,
}

impl Failure {
    /// That of a message in whose place a blank was sent, for this reason.
    pub(crate) fn of_withdrawal(denial: Denial) -> Self {
        if denial.reason == Reason::NotAMember { Self::Moot } else { Self::Refused(denial) }
    }
}

/// Why a device has to rejoin.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum GapCause {
    /// It was away for longer than records are kept.
    #[error("the messages have expired")]
    Expired,
    /// The log holds something from this device that it has no memory of.
    #[error("this device was restored from an old backup")]
    Restored,
    /// The secret parts of a commit or Welcome were unsound.
    #[error("a member's key change could not be read")]
    Unreadable,
    /// Like [`Self::Expired`], but a longer period that relays presented earlier would have kept the records.
    #[error(
        "the messages have expired sooner than the relays once promised; ask the operator whether \
         retention was shortened"
    )]
    ExpiredEarly,
}

impl From<Certificate> for Peer {
    fn from(certificate: Certificate) -> Self {
        let (device, account) = (certificate.device(), certificate.account());
        Self { device, account, person: certificate.grant.handle }
    }
}

/// What the directory holds for a search.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Listing {
    /// The valid devices, in order of handle.
    pub devices: Vec<Peer>,
    /// The people who have no valid device and have not been off-boarded, in order of handle.
    pub awaited: Vec<Person>,
    /// What their owners call themselves, if they have said. Anyone may take any such name.
    pub display_names: BTreeMap<AccountId, String>,
    /// The answer to [`Device::lookup_names`](crate::Device::lookup_names), by handle. A name is empty
    /// for one who has none.
    pub names: BTreeMap<String, String>,
    /// Whether there were too many to list.
    pub more: bool,
    /// Why there is no device, if a whole handle was asked for.
    pub absence: Option<Absence>,
    /// The verified device list, if a whole handle was asked for and has an account.
    pub list: Option<Box<hawser_protocol::wire::DeviceList>>,
    /// The answer to [`Device::lookup_administered`](crate::Device::lookup_administered).
    pub administered: Vec<GroupId>,
    /// Where the next page of that begins, if there is one.
    pub next_place: Option<Box<hawser_protocol::wire::PlaceCursor>>,
    /// For [`Device::open_direct`](crate::Device::open_direct), if a whole handle was asked for.
    pub direct_generation: u32,
    /// Whether that generation has begun, and so is a conversation that goes on.
    pub is_direct_open: bool,
    /// Whether the person with that whole handle has blocked the user, by the relay's word.
    pub has_blocked: bool,
}

impl Listing {
    /// The person whom a lookup of this whole handle has found, with or without a device.
    pub fn person(&self, handle: &str) -> Result<Person, Denial> {
        let absence = || self.absence.unwrap_or(Absence::Unknown).denial(handle);
        self.people().pop().map(|(person, _)| person).ok_or_else(absence)
    }

    /// The same, unless the user may not write to her.
    pub fn addressee(&self, handle: &str) -> Result<Person, Denial> {
        if self.has_blocked { Err(Denial::blocked_in_direct()) } else { self.person(handle) }
    }

    /// Each person with their devices, if any, in order of handle.
    pub fn people(&self) -> Vec<(Person, &[Peer])> {
        let owner = |it: &Peer| Person { account: it.account, person: it.person.clone() };
        let enrolled = self.devices.chunk_by(|one, two| one.account == two.account);
        let mut people = Vec::from_iter(enrolled.map(|devices| (owner(&devices[0]), devices)));
        people.extend(self.awaited.iter().map(|it| (it.clone(), &[][..])));
        people.sort_by(|one, two| one.0.person.cmp(&two.0.person));
        people
    }
}
