//! What a person can do in a group, and what is checked first, for every app alike.
//!
//! Members pass over an amendment that does not count, and a misspelt name would pass for a removal.
//! So an app [plans](GroupAction::plan) each action, and has its device carry out the [`Plan`].
//! A payload is judged by its [`Traits`](hawser_protocol::traits::Traits), so a new kind needs nothing here.

use hawser_device::{
    CommandError, Device, GroupView, Intent, Label, NAME_BYTES, NotMembers, PolicyEdit,
};
use hawser_protocol::GroupId;
use hawser_protocol::handle::selects;
use hawser_protocol::traits::Sender;
use hawser_protocol::wire::{Block, Payload};

use crate::conversation::MessageView;

/// Something that the user asks for in a group.
#[derive(Debug, Clone, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "one is made at a time, and most are messages")]
pub enum GroupAction {
    /// A message, or an amendment such as an edit or a reaction.
    Send(Payload),
    /// Deleting the message in this record for everybody: as its author, or else as an admin.
    Delete(u64),
    /// A change of members, keys or rules.
    Change(Intent),
    /// A new name, a new topic, or both.
    Relabel {
        /// It may not be empty.
        name: Option<String>,
        /// An empty one takes the topic away.
        topic: Option<String>,
    },
}

/// The command that carries an action out.
#[derive(Debug, Clone, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "one is made at a time, and most are messages")]
pub enum Plan {
    /// For [`Device::send`].
    Send(Payload),
    /// For [`Device::request_change`].
    Change(Intent),
    /// For [`Device::rename`].
    Rename(String),
}

/// Why an action is turned down before anything is queued.
#[derive(Debug, Clone, thiserror::Error)]
#[non_exhaustive]
pub enum ActionError {
    /// The device would turn it down.
    #[error(transparent)]
    Command(#[from] CommandError),
    /// The message in this record has been deleted, has disappeared, or never came.
    #[error("there is no message #{0} on this device")]
    NoMessage(u64),
    /// Only the author of the message in this record may.
    #[error("message #{0} is not yours")]
    NotAuthor(u64),
    /// Only an admin may do that to another's message.
    #[error("message #{0} is not yours, and you are not an admin")]
    NotAdmin(u64),
    /// It is beyond its kind's limits, which are these.
    #[error("{0}")]
    DoesNotFit(&'static str),
    /// The name and the topic are too long by so many characters.
    #[error("this is too long, so take out {0} or more of its characters")]
    LabelTooLong(usize),
    /// A device never removes itself, so its owner would stay in the group.
    #[error("nobody was removed, as you are among those chosen; to go yourself, leave the group")]
    OwnHandle,
    /// Some of those to be removed or promoted are not in the group.
    #[error(transparent)]
    NotMembers(#[from] NotMembers),
    /// The device does not know these people, and has yet to read whether they have been added.
    #[error("this device has yet to catch up, so it cannot tell whether the group has {}", .0.join(", "))]
    UnknownYet(Vec<String>),
    /// This person was to be demoted.
    #[error("nothing was done: {0} is not an admin")]
    NotAnAdmin(String),
    /// Every admin was to be demoted.
    #[error("with no admin the rules could never change again; make someone else an admin first")]
    LastAdmin,
}

impl GroupAction {
    /// The record of the message that it is about, which [`Self::plan`] needs.
    pub fn target(&self) -> Option<u64> {
        match self {
            Self::Send(payload) => payload.traits().target.map(|it| it.record),
            Self::Delete(record) => Some(*record),
            Self::Change(_) | Self::Relabel { .. } => None,
        }
    }

    /// Checks it against what the device knows. `target` is the message in [`Self::target`], if there is one.
    pub fn plan(
        self,
        device: &Device,
        group: GroupId,
        target: Option<&MessageView>,
    ) -> Result<Plan, ActionError> {
        let group = device.group(group).filter(|_| !group.is_own_channel());
        let group = group.ok_or(CommandError::UnknownGroup)?;
        let is_own = target.is_some_and(|it| it.sender.account == device.account());
        let payload = match self {
            Self::Send(payload) => payload,
            Self::Delete(record) if is_own => Payload::deletion(record),
            Self::Delete(record) => Payload::admin_deletion(record),
            Self::Change(intent) => {
                return check_change(&intent, device, group).map(|()| Plan::Change(intent));
            }
            Self::Relabel { name, topic } => {
                return label(name.as_deref(), topic.as_deref()).map(Plan::Rename);
            }
        };
        let traits = payload.traits();
        // The last admin's successor is named by the next commit, which the message would wait for.
        let may_be_admin = || group.is_admin(device.account()) || group.awaits_succession();
        match (traits.target.map(|it| it.record), traits.sender) {
            _ if !traits.fits => Err(ActionError::DoesNotFit(traits.limits)),
            (Some(record), _) if !target.is_some_and(MessageView::is_amendable) => {
                Err(ActionError::NoMessage(record))
            }
            (Some(record), Sender::Author) if !is_own => Err(ActionError::NotAuthor(record)),
            (Some(record), Sender::Admin) if !may_be_admin() => Err(ActionError::NotAdmin(record)),
            _ => Ok(Plan::Send(payload)),
        }
    }
}

/// Whether any of these names selects the user.
pub fn names_user(people: &[String], device: &Device) -> bool {
    people.iter().any(|it| selects(it, device.person()))
}

/// Those of these people whom neither the device's roster has, nor the relay has
/// [found](GroupView::has_found) in its backlog.
pub fn non_members<'a>(
    group: GroupView,
    people: impl IntoIterator<Item = &'a String>,
) -> Vec<String> {
    let members = group.handles();
    let is_found = |it: &str| !group.is_caught_up() && group.has_found(it) == Some(true);
    people.into_iter().filter(|it| !members.contains(it) && !is_found(it)).cloned().collect()
}

/// The user's block of the person whom this name selects. The very handle comes first.
pub fn find_block(device: &Device, name: &str) -> Option<Block> {
    let exact = device.blocks().iter().find(|it| it.handle == name);
    exact.or_else(|| device.blocks().iter().find(|it| selects(name, &it.handle))).cloned()
}

fn check_change(intent: &Intent, device: &Device, group: GroupView) -> Result<(), ActionError> {
    let absent = match intent {
        Intent::RemovePeople(people) if names_user(people, device) => {
            return Err(ActionError::OwnHandle);
        }
        // A removal calls off an addition that is still queued.
        Intent::RemovePeople(people) => {
            non_members(group, people.iter().filter(|it| !group.is_adding(it)))
        }
        Intent::EditPolicy(edit) if !group.id().is_direct() => {
            check_demotions(edit, &group.admins())?;
            non_members(group, &edit.promote)
        }
        _ => Vec::new(),
    };
    check_absent(group, absent, group.is_caught_up())
}

/// Fails if there are any [`non_members`]. Only the relay's whole answer makes one a stranger, unless
/// the device `has_read_all` of the log.
pub fn check_absent(
    group: GroupView,
    absent: Vec<String>,
    has_read_all: bool,
) -> Result<(), ActionError> {
    let (strangers, unknown): (Vec<_>, Vec<_>) =
        absent.into_iter().partition(|it| has_read_all || group.has_found(it) == Some(false));
    match (strangers.is_empty(), unknown.is_empty()) {
        (true, true) => Ok(()),
        (true, false) => Err(ActionError::UnknownYet(unknown)),
        (false, _) => Err(NotMembers(strangers).into()),
    }
}

fn check_demotions(edit: &PolicyEdit, admins: &[String]) -> Result<(), ActionError> {
    let PolicyEdit { promote, demote, .. } = edit;
    if let Some(person) = demote.iter().find(|person| !admins.iter().any(|it| selects(person, it)))
    {
        return Err(ActionError::NotAnAdmin(person.clone()));
    }
    let is_demoted = |person: &String| demote.iter().any(|it| selects(it, person));
    match !demote.is_empty() && admins.iter().chain(promote).all(is_demoted) {
        true => Err(ActionError::LastAdmin),
        false => Ok(()),
    }
}

fn label(name: Option<&str>, topic: Option<&str>) -> Result<String, ActionError> {
    // Beside a topic, an empty name would be taken to mean that the name stays.
    name.map_or(Ok(()), Label::check_edit).map_err(CommandError::from)?;
    let label = Label::edit(name, topic);
    match label[label.floor_char_boundary(NAME_BYTES)..].chars().count() {
        0 => Ok(label),
        excess => Err(ActionError::LabelTooLong(excess)),
    }
}
