//! What a roster says of a direct conversation. Its two people are its policy's admins.

use hawser_protocol::{AccountId, GroupId};

use super::Roster;
use crate::base::peer::Person;

impl Roster {
    pub(crate) fn is_direct(&self) -> bool {
        GroupId::try_from(self.public.group_id()).is_ok_and(GroupId::is_direct)
    }

    /// Whether this person is an admin, other than as one of a direct conversation's two.
    pub(crate) fn may_moderate(&self, person: AccountId) -> bool {
        self.policy.is_admin(person) && !self.is_direct()
    }

    /// In a direct conversation, the other person, once she has a place.
    pub(crate) fn peer_of(&self, me: AccountId) -> Option<Person> {
        self.roll().place(*self.policy.admins.iter().find(|it| **it != me)?).map(Person::from)
    }

    /// Whether it is one in which one of the two has no device, and so could not read a message.
    pub(crate) fn lacks_peer(&self) -> bool {
        let is_seated = |it: &_| self.roll().place(*it).is_some_and(|it| !it.devices.is_empty());
        self.is_direct() && !self.policy.pair().is_some_and(|pair| pair.iter().all(is_seated))
    }
}
