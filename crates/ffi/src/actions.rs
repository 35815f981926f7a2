//! Changing messages, a group's name and rules, and whom the user has blocked.

use hawser_client::action::{GroupAction, find_block};
use hawser_client::native::{CatchUp, Error, Ticket};
use hawser_client::{CommandError, Intent, PolicyEdit};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Who};

use crate::client::Client;
use crate::error::HawserError;
use crate::group::Restart;
use crate::wakeups::call;

type Result<T> = std::result::Result<T, HawserError>;

// Each of these is checked against what the device has, and fails as `Invalid` if it is mistaken.
#[uniffi::export]
impl Client {
    /// Reacts to the message in this record, in place of the user's last reaction. An empty one takes that back.
    pub async fn react(&self, group: GroupId, record: u64, emoji: String) -> Result<Ticket> {
        call(self.0.act(group, GroupAction::Send(Payload::reaction(record, emoji)))).await
    }

    /// Changes the words of the user's message in this record.
    pub async fn edit(&self, group: GroupId, record: u64, text: String) -> Result<Ticket> {
        call(self.0.act(group, GroupAction::Send(Payload::edit(record, text)))).await
    }

    /// Deletes the message in this record for everybody. Only an admin may delete another's.
    pub async fn delete(&self, group: GroupId, record: u64) -> Result<Ticket> {
        call(self.0.act(group, GroupAction::Delete(record))).await
    }

    /// Gives a group a new name, a new topic, or both. Only an admin may, if it has any.
    #[uniffi::method(default(name = None, topic = None))]
    pub async fn rename(
        &self,
        group: GroupId,
        name: Option<String>,
        topic: Option<String>,
    ) -> Result<Ticket> {
        call(self.0.act(group, GroupAction::Relabel { name, topic })).await
    }

    /// Continues a group that the relays have lost, once their operator has restored a backup. Only an
    /// admin may, while there is one. If it must wait for other devices, it goes on by itself, as the group's `restart` shows.
    pub async fn restart_group(&self, group: GroupId) -> Result<Restart> {
        call(self.0.restart_group(group)).await.map(Restart::from)
    }

    /// Changes those of a group's rules that are given. Only an admin may.
    #[uniffi::method(default(only_admins_add = None, only_admins_remove = None, only_admins_post = None))]
    pub async fn set_rules(
        &self,
        group: GroupId,
        only_admins_add: Option<bool>,
        only_admins_remove: Option<bool>,
        only_admins_post: Option<bool>,
    ) -> Result<Ticket> {
        let [add, remove, post] = [only_admins_add, only_admins_remove, only_admins_post]
            .map(|rule| rule.map(|it| if it { Who::Admins } else { Who::Anyone }));
        let edit = PolicyEdit { add, remove, post, ..PolicyEdit::default() };
        call(self.0.act(group, GroupAction::Change(Intent::EditPolicy(edit)))).await
    }

    /// Makes some members admins, and some admins ordinary members, by their handles. One must stay.
    #[uniffi::method(default(promote = [], demote = []))]
    pub async fn set_admins(
        &self,
        group: GroupId,
        promote: Vec<String>,
        demote: Vec<String>,
    ) -> Result<Ticket> {
        let edit = PolicyEdit { promote, demote, ..PolicyEdit::default() };
        call(self.0.act(group, GroupAction::Change(Intent::EditPolicy(edit)))).await
    }

    /// Has the relays refuse this person's additions of the user, and ends their direct conversation.
    /// It waits for a relay, to look the handle up and then to save the block.
    pub async fn block(&self, person: String) -> Result<()> {
        let blocking = async {
            let found =
                self.0.lookup(&person, false).await?.person(&person).map_err(CommandError::from)?;
            self.0.block(found.account, found.person).await?;
            self.0.catch_up_on(CatchUp::Account).await
        };
        call(blocking).await
    }

    /// Lifts that, if the person is blocked, and waits until the relays have saved it.
    pub async fn unblock(&self, person: String) -> Result<()> {
        let unblocking = async {
            self.0.catch_up_on(CatchUp::Account).await?;
            if let Some(block) = self.0.inspect(move |it| find_block(it, &person)).await? {
                self.0.unblock(block.account).await?;
                self.0.catch_up_on(CatchUp::Account).await?;
            }
            Ok::<_, Error>(())
        };
        call(unblocking).await
    }

    /// The handles of the people who are blocked, the oldest first.
    pub async fn blocked(&self) -> Result<Vec<String>> {
        call(self.0.inspect(|it| it.blocks().iter().map(|it| it.handle.clone()).collect())).await
    }
}
