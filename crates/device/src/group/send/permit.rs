//! The one answer to "may this be encrypted now?"
//!
//! [`permit`] is a pure function of a group's [`SendFacts`] and a message's [`Class`]. Encrypting
//! consumes the [`SendPermit`] that only it can make. How fast permitted messages go is the
//! [outbox](crate::group::send::outbox)'s business.

#[cfg(test)]
mod tests;

use bytes::Bytes;
use hawser_mls::Padding;
use hawser_protocol::Denial;
use hawser_protocol::wire::Reason;

use crate::base::event::MessageId;
use crate::base::intent::IntentId;
use crate::base::rng::DeviceRng;
use crate::base::wait::Wait;

/// Hides the exact length of short messages, at 16 bytes each on average.
const PADDING: Padding = Padding::Block(32);

/// All of a group's state that bears on encrypting. By default nothing is in the way.
#[derive(Debug, Clone, Copy, Default)]
pub(in crate::group) struct SendFacts {
    pub(in crate::group) is_offline: bool,
    pub(in crate::group) is_paused: bool,
    pub(in crate::group) is_rolled_back: bool,
    pub(in crate::group) is_unconfirmed: bool,
    pub(in crate::group) is_creating: bool,
    pub(in crate::group) is_starting_direct: bool,
    /// It has none for the current epoch, or does not believe the tree.
    pub(in crate::group) lacks_keys: bool,
    pub(in crate::group) has_backlog: bool,
    /// The next record that the device will read.
    pub(in crate::group) cursor: u64,
    /// Another copy of the device may have used its message keys.
    pub(in crate::group) may_be_copy: bool,
    pub(in crate::group) has_revoked_member: bool,
    /// The log says that a member is to be removed.
    pub(in crate::group) has_departing_member: bool,
    /// The earliest of the user's removals that has not ended.
    pub(in crate::group) first_removal: Option<IntentId>,
    /// The same of the additions, with the last message that it waits for.
    pub(in crate::group) first_addition: Option<(IntentId, MessageId)>,
    pub(in crate::group) is_checking_members: bool,
    /// Devices that are due a seat have yet to be given one.
    pub(in crate::group) is_seating: bool,
    /// In a direct conversation: the other person has no device there, or another device has made it.
    pub(in crate::group) lacks_peer: bool,
    pub(in crate::group) awaits_seat: bool,
    pub(in crate::group) right: Right,
    /// It has that right only because a succession was deferred, and is about to complete that.
    pub(in crate::group) may_lose_right: bool,
}

/// What the group's policy lets this device send.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::group) enum Right {
    None,
    /// None yet, but the last admin is departing, and the commit of that may give it one.
    Undecided,
    #[default]
    Post,
    /// It may also delete others' messages.
    Moderate,
}

/// What a message is, as far as its permit goes.
#[derive(Debug, Clone, Copy)]
pub(in crate::group) enum Class {
    /// One of the user's, or the blank in its place.
    User(UserMessage),
    /// A repeat of the name and topic. It is not written while members are in doubt. Once queued it
    /// holds only what every member was entitled to, and it must not keep evidence from the front.
    Label { is_queued: bool },
    /// Proof that a member is revoked. It passes holds, as it is what tells the others to hold.
    Evidence,
    /// A request for missed epochs' secrets, or an aside. It passes holds, as it has nothing that a
    /// member could not ask for.
    Want,
    /// Such secrets, for a member who asked. It waits for every change of members, earlier or later.
    Answer,
    /// The blank in an Answer's place.
    WithdrawnAnswer,
}

#[derive(Debug, Clone, Copy, Default)]
pub(in crate::group) struct UserMessage {
    pub(in crate::group) id: MessageId,
    /// The last intent that was asked for before it was written, or last revised.
    pub(in crate::group) after: IntentId,
    pub(in crate::group) is_being_edited: bool,
    pub(in crate::group) awaits_file: bool,
    pub(in crate::group) needs_admin: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::group) enum Blocked {
    Wait(Wait),
    Never(Forbidden),
}

/// The right that a message needs, and the device lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::group) enum Forbidden {
    /// Not even a blank can go in its place.
    Posting,
    Moderating,
}

/// Leave to encrypt one message, in the state of the group that it was given for.
#[derive(Debug)]
pub(in crate::group) struct SendPermit(());

/// Whether a message may be encrypted and posted now.
pub(in crate::group) fn permit(facts: &SendFacts, class: Class) -> Result<SendPermit, Blocked> {
    let user = if let Class::User(user) = class { Some(user) } else { None };
    let is_confidential =
        matches!(class, Class::User(_) | Class::Label { is_queued: false } | Class::Answer);
    let needs_right = !matches!(class, Class::Want | Class::Answer | Class::WithdrawnAnswer);

    // Until the device is up to date, even the policy that it knows may be wrong.
    let unready = first_of([
        (facts.is_unconfirmed, Wait::Unconfirmed),
        (facts.is_rolled_back, Wait::RolledBack),
        (facts.is_paused, Wait::Paused),
        (facts.is_offline, Wait::Offline),
        (facts.is_creating, Wait::Creation),
        (facts.lacks_keys, Wait::NoKeys),
        (facts.has_backlog, Wait::Backlog),
        (facts.may_be_copy, Wait::KeyUpdate),
    ]);
    if unready.is_none() && needs_right && facts.right == Right::None {
        return Err(Blocked::Never(Forbidden::Posting));
    }
    let follows = |intent: IntentId| user.is_none_or(|it| intent <= it.after);
    // A message that has been revised may be one that the addition is waiting for.
    let awaits_addition =
        |(intent, awaited)| follows(intent) && user.is_none_or(|it| it.id > awaited);
    // The user has not asked for the addition with which a direct conversation starts.
    let addition = if facts.is_starting_direct { Wait::Creation } else { Wait::Addition };
    let members = first_of([
        (facts.has_revoked_member, Wait::Revocation),
        (facts.has_departing_member || facts.first_removal.is_some_and(follows), Wait::Removal),
        (facts.first_addition.is_some_and(awaits_addition), addition),
        (facts.awaits_seat, Wait::Seat),
        (user.is_some() && facts.lacks_peer, Wait::Peer),
        (facts.is_checking_members, Wait::MemberCheck),
        (needs_right && facts.is_seating, Wait::Seating),
        (needs_right && facts.may_lose_right, Wait::Succession),
    ]);
    let own = first_of([
        (user.is_some_and(|it| it.is_being_edited), Wait::Editing),
        (needs_right && facts.right == Right::Undecided, Wait::Succession),
        (user.is_some_and(|it| it.awaits_file), Wait::Upload),
    ]);
    if let Some(wait) =
        members.filter(|_| is_confidential).into_iter().chain(unready).chain(own).min()
    {
        return Err(Blocked::Wait(wait));
    }
    if user.is_some_and(|it| it.needs_admin) && facts.right < Right::Moderate {
        return Err(Blocked::Never(Forbidden::Moderating));
    }
    Ok(SendPermit(()))
}

/// Whether a message of the device's own may take the front of the outbox, where all others would wait
/// for it. A key update is no obstacle, as it is a queued message that brings one about.
pub(in crate::group) fn may_queue(facts: &SendFacts, class: Class) -> bool {
    permit(facts, class).err().and_then(Blocked::wait).is_none_or(|it| it == Wait::KeyUpdate)
}

fn first_of<const N: usize>(reasons: [(bool, Wait); N]) -> Option<Wait> {
    reasons.into_iter().filter_map(|(holds, wait)| holds.then_some(wait)).min()
}

impl SendPermit {
    /// Makes the ciphertext, with this authenticated data. No other code in the crate does.
    pub(in crate::group) fn encrypt(
        self,
        keys: &mut hawser_mls::Group,
        plaintext: &[u8],
        data: &[u8],
        rng: &mut DeviceRng,
    ) -> Option<Bytes> {
        keys.encrypt(plaintext, data, PADDING, rng.rng()).ok().map(Into::into)
    }
}

impl Blocked {
    pub(in crate::group) fn wait(self) -> Option<Wait> {
        if let Self::Wait(wait) = self { Some(wait) } else { None }
    }
}

impl Forbidden {
    pub(in crate::group) fn denial(self) -> Denial {
        Reason::Forbidden.because(match self {
            Self::Posting => "only admins may post",
            Self::Moderating => "only admins may delete others' messages",
        })
    }
}
