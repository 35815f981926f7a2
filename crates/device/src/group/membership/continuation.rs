//! What a restarted group keeps of the frozen one that it continues.

use hawser_protocol::{AccountId, GroupId};
use serde::{Deserialize, Serialize};

use super::unadded::Unadded;
use crate::base::peer::Person;
use crate::context::Scope;
use crate::store::Part;

/// It has an origin if another device made the group, and otherwise may have people to add.
#[derive(Default)]
pub(crate) struct Continuation {
    pub(in crate::group) origin: Option<Box<Origin>>,
    pub(in crate::group) unadded: Option<Box<Unadded>>,
    /// The frozen one's people of longest standing, in order, as one commit has seated them all here.
    pub(in crate::group) elders: Option<Vec<AccountId>>,
}

/// What a device keeps of a group that another has restarted.
#[derive(Serialize, Deserialize)]
pub(crate) struct Origin {
    /// Whether the frozen one had epochs that this device never read.
    pub(crate) has_unread_past: bool,
    /// A frozen one whose settings hold here, although nothing proves that this is its successor.
    pub(crate) settings_of: Option<GroupId>,
}

impl Continuation {
    pub(crate) fn set_origin(&mut self, origin: Origin, cx: &mut Scope) {
        self.origin = Some(Box::new(origin));
        cx.touch(Part::Origin);
    }

    pub(crate) fn set_elders(&mut self, elders: Vec<AccountId>, cx: &mut Scope) {
        self.elders = Some(elders);
        cx.touch(Part::Elders);
    }

    /// This device has just founded the group, and is adding these people, some of them by name.
    pub(in crate::group) fn expect(
        &mut self,
        people: Vec<Person>,
        by_name: &[String],
        cx: &mut Scope,
    ) {
        self.unadded = Some(Box::new(Unadded::new(people, by_name.iter().cloned().collect())));
        cx.touch(Part::Unadded);
    }

    /// Whether it may yet add somebody for that.
    pub(in crate::group) fn is_pending(&self) -> bool {
        self.unadded.as_ref().is_some_and(|it| it.is_pending)
    }

    /// The restart's additions have ended.
    pub(in crate::group) fn finish(&mut self, cx: &mut Scope) {
        self.unadded.iter_mut().for_each(|it| it.is_pending = false);
        self.unadded.take_if(|it| it.is_empty());
        cx.touch(Part::Unadded);
    }

    /// Forgets whom it could not add, once it has stopped trying.
    pub(crate) fn dismiss_unadded(&mut self, cx: &mut Scope) {
        self.unadded.take_if(|it| !it.is_pending).inspect(|_| cx.touch(Part::Unadded));
    }
}
