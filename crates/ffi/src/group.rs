//! A group, as this device knows it.

use hawser_client::earlier::Title;
use hawser_client::{
    GroupView, Peer, Status as GroupStatus, UnverifiedRejoin, agreement_code, view,
};
use hawser_protocol::GroupId;

/// A group, as this device knew it when asked.
#[derive(uniffi::Record)]
pub struct Group {
    /// Its id.
    pub id: GroupId,
    /// Its name, which need not be unique. Empty while the device cannot vouch for one.
    pub name: String,
    /// Whether it is a direct conversation, whose name is the other person's handle. Any group can be
    /// given that name too, so show which kind it is.
    #[uniffi(default = false)]
    pub is_direct: bool,
    /// What it is for. It may be empty.
    pub topic: String,
    /// Where the device stands.
    pub status: GroupStatus,
    /// How many devices are members.
    pub devices: u64,
    /// How many of this device's messages the relays have yet to save.
    pub unsent: u64,
    /// Who added the device, if that was a stranger and the user has yet to accept or decline.
    pub requested_by: Option<Peer>,
    /// What the user is to confirm, while the group is unconfirmed.
    pub unverified_rejoin: Option<UnverifiedRejoin>,
    /// The current epoch.
    pub epoch: Option<u64>,
    /// The digits that members compare to see that they hold the same keys in that epoch.
    pub verification_code: Option<String>,
    /// Why the first unsent message may not go yet, unless only the relays' answer is awaited.
    #[uniffi(default = None)]
    pub wait: Option<Wait>,
    /// Who may do what, while the device follows the group. A direct conversation has none.
    #[uniffi(default = None)]
    pub rules: Option<Rules>,
    /// Whether the relays have lost it, and the user may restart it.
    #[uniffi(default = false)]
    pub may_restart: bool,
    /// What the restart that the user has asked for would do without the witnesses that it lacks.
    #[uniffi(default = None)]
    pub restart_plan: Option<RestartPlan>,
    /// If a restart has made it unconfirmed: who may not belong there, and why.
    #[uniffi(default = None)]
    pub restart_warning: Option<String>,
    /// How its restart stands, if the device knows of one.
    #[uniffi(default = None)]
    pub restart: Option<Restart>,
    /// How many of the members' new devices could not be seated before this one last wrote, as in a full
    /// group. They will never get those messages. Look once a message is saved.
    #[uniffi(default = 0)]
    pub passed_by: u64,
}

/// A group's rules.
#[derive(uniffi::Record)]
pub struct Rules {
    /// Whether only admins may add people.
    pub only_admins_add: bool,
    /// Whether only they may remove people.
    pub only_admins_remove: bool,
    /// Whether only they may send messages.
    pub only_admins_post: bool,
    /// Their handles.
    pub admins: Vec<String>,
}

impl From<view::Rules> for Rules {
    fn from(view::Rules { admins_only: only, admins, .. }: view::Rules) -> Self {
        Self {
            only_admins_add: only.add,
            only_admins_remove: only.remove,
            only_admins_post: only.post,
            admins,
        }
    }
}

/// What a queued message waits for.
#[derive(uniffi::Record)]
pub struct Wait {
    /// For programs: `offline`, `removal`, `member_check` and so on. Later releases may add to these.
    pub name: String,
    /// For people, such as "Waiting for a connection".
    pub text: String,
}

impl From<hawser_client::Wait> for Wait {
    fn from(wait: hawser_client::Wait) -> Self {
        Self { name: wait.name().into(), text: format!("Waiting {wait}") }
    }
}

/// Where a device stands in a group.
#[uniffi::remote(Enum)]
pub enum GroupStatus {
    /// It has made the group, and the relays have not saved that yet.
    Creating,
    /// It has been added, and is fetching its keys.
    Joining,
    /// It holds the keys.
    Member,
    /// It is getting new keys.
    Rejoining,
    /// It sends nothing until a member that it knew has vouched for the group, or the user confirms.
    Unconfirmed,
    /// It has left or been removed, or has only the group's earlier messages.
    Removed,
}

/// A group to which the device has come back, and for which nobody that it knew has vouched.
#[uniffi::remote(Record)]
pub struct UnverifiedRejoin {
    /// What to confirm it with.
    pub number: u32,
    /// The members that the device did not know there. They would read what it sends.
    pub strangers: Vec<Peer>,
}

impl From<(GroupId, Title)> for Group {
    fn from((id, Title { name, .. }): (GroupId, Title)) -> Self {
        Self {
            id,
            name,
            is_direct: id.is_direct(),
            topic: String::new(),
            status: GroupStatus::Removed,
            devices: 0,
            unsent: 0,
            requested_by: None,
            unverified_rejoin: None,
            epoch: None,
            verification_code: None,
            wait: None,
            rules: None,
            may_restart: false,
            restart_plan: None,
            restart_warning: None,
            restart: None,
            passed_by: 0,
        }
    }
}

impl From<GroupView<'_>> for Group {
    fn from(group: GroupView) -> Self {
        let policy = group.policy().filter(|_| !group.id().is_direct());
        Self {
            id: group.id(),
            name: group.name().into(),
            is_direct: group.id().is_direct(),
            topic: group.topic().into(),
            status: group.status(),
            devices: group.member_count() as u64,
            unsent: group.unsent().count() as u64,
            requested_by: group.request().map(|it| it.adder),
            unverified_rejoin: group.unverified_rejoin(),
            epoch: group.epoch(),
            verification_code: group.agreement().as_ref().map(agreement_code),
            wait: group.next_wait().map(Wait::from),
            may_restart: group.may_restart(),
            restart_plan: (group.restart_plan().cloned())
                .map(|it| RestartPlan { number: it.number, people: it.people }),
            restart_warning: group.restart_warning(),
            restart: group.restart().map(Restart::from),
            passed_by: group.passed_by() as u64,
            rules: policy.map(|it| view::Rules::of(it, &group.admins()).into()),
        }
    }
}

/// What a restart that lacks a witness would do.
#[derive(Debug, uniffi::Record)]
pub struct RestartPlan {
    /// Give it to `confirm` once the user has seen the people, and agreed.
    pub number: u32,
    /// All who would be in the new group. Some may have been removed, or have left.
    pub people: Vec<String>,
}

/// How the restart of a frozen group stands.
#[derive(Debug, uniffi::Record)]
pub struct Restart {
    /// `asked`, `awaiting`, `refused`, `without_seat` or `done`.
    pub state: String,
    /// The same for the user, with whom it waits for or has left out.
    pub text: String,
    /// The new group, once the device is in it.
    pub successor: Option<GroupId>,
}

impl From<hawser_client::RestartState> for Restart {
    fn from(it: hawser_client::RestartState) -> Self {
        Self { state: it.name().into(), text: it.to_string(), successor: it.successor() }
    }
}
