//! What goes by a conversation and not by one of its groups, and the read marks beside that.

use hawser_chat::preferences::GroupPreferences;
use hawser_chat::timeline::Position;
use hawser_protocol::GroupId;

use super::store::{EarlierStore, Store, preferences};
use super::wall_clock::wall_ms;
use super::{Client, Error, Preference, catch_up};

impl Client {
    /// How a group is used on this device.
    pub async fn preferences(&self, group: GroupId) -> Result<GroupPreferences, Error> {
        self.handle.read_in(group, preferences::load).await
    }

    /// Changes that.
    pub async fn set_preference(
        &self,
        group: GroupId,
        preference: Preference,
    ) -> Result<(), Error> {
        match preference {
            Preference::Read(position) => {
                let read = move |store: &Store, group| {
                    preferences::show_and_read(store, group, position, wall_ms())
                };
                self.handle.read_in(group, read).await
            }
            Preference::LifetimeS(seconds) => {
                self.handle
                    .read_in(group, move |store, group| {
                        preferences::set_lifetime_s(store, group, seconds)
                    })
                    .await
            }
            Preference::Muted(muted) => {
                let muting = self.handle.command(move |session, store| {
                    let (store, now_ms) =
                        (&mut EarlierStore::new(store, session.device.person()), session.now_ms());
                    session.siblings.set_muted(&mut session.device, store, (group, muted), now_ms)
                });
                muting.await
            }
        }
    }

    /// Only moves a group's read mark, for a caller that says itself what it has [shown](Self::mark_shown).
    /// It gives the mark that it went by. If unread history has since come in before that, the mark stays.
    pub async fn move_read_mark(
        &self,
        group: GroupId,
        known: Position,
        position: Position,
    ) -> Result<(), Error> {
        self.handle
            .read_in(group, move |store, group| preferences::read_on(store, group, known, position))
            .await
    }

    /// Whether messages hold all these [keys](Self::send_once) in this group's conversation, so that
    /// repeating them would send nothing.
    pub async fn has_sent(&self, group: GroupId, keys: Vec<String>) -> Result<bool, Error> {
        let looking = self.handle.command(move |session, store| {
            keys.iter().try_fold(true, |all, key| {
                Ok(all && session.key_holder(store, group, key, |_| true)?.is_some())
            })
        });
        looking.await
    }

    /// The id that a direct conversation which was begun offline has now. Every call takes either, and
    /// entries have the new one.
    pub async fn moved_to(&self, group: GroupId) -> Result<GroupId, Error> {
        self.handle.read_in(group, |_, group| Ok(group)).await
    }

    /// The groups of this one's conversation that may have entries, in no order. Unlike
    /// [`Device::groups_of`](hawser_device::Device::groups_of), it takes the device from no other process.
    pub async fn groups_with(&self, group: GroupId) -> Result<Vec<GroupId>, Error> {
        self.handle.read_in(group, preferences::groups_with).await
    }

    /// [`Self::caught_up_past`], for all the groups of this one's conversation.
    pub async fn conversation_caught_up_past(
        &self,
        group: GroupId,
        after: Position,
    ) -> Result<Position, Error> {
        let read = move |store: &Store| {
            // A group that has entries up to that end is known by the time that it has been read.
            let ((end, behind), groups) =
                (catch_up::newest(store)?, preferences::groups_with(store, group)?);
            Ok((end > after && !groups.iter().any(|it| behind.contains(it))).then_some(end))
        };
        self.handle.read_until(read).await
    }
}
