//! Asking a majority of the nodes whether a block still stands, before it ends a direct conversation.
//!
//! A block's signature outlasts its lifting, so one relay could show it again and withhold the lift.

use hawser_protocol::DeviceId;
use hawser_protocol::wire::{Found, Lookup};

use crate::base::event::LookupId;
use crate::context::Scope;

/// None of this is saved.
#[derive(Default)]
pub(in crate::group) struct BlockCheck(Option<Box<Question>>);

struct Question {
    /// The version of the list that has these blocks, and their fingerprints.
    about: (u64, Vec<DeviceId>),
    lookup: LookupId,
    stands: Option<bool>,
}

impl BlockCheck {
    /// Whether the nodes have just upheld one of these blocks. They are asked once for each version of the list.
    pub(in crate::group) fn is_upheld(
        &mut self,
        version: u64,
        blocks: Vec<DeviceId>,
        cx: &mut Scope,
    ) -> bool {
        let about = (version, blocks);
        self.0.take_if(|it| it.about != about);
        if self.0.is_none() && !about.1.is_empty() {
            let (handle, devices) = (cx.device.identity.handle().into(), about.1.clone());
            let lookup = cx.inquire(Lookup { handle, devices, ..Lookup::default() });
            self.0 = Some(Question { about, lookup, stands: None }.into());
        }
        self.0.take_if(|it| it.stands == Some(true)).is_some()
    }

    pub(super) fn is_inquiring(&self, id: LookupId) -> bool {
        self.0.as_ref().is_some_and(|it| it.lookup == id && it.stands.is_none())
    }

    pub(super) fn handle_attested(&mut self, found: &Found) {
        if let Some(question) = self.0.as_mut().filter(|it| it.lookup == found.id) {
            question.stands = Some(question.about.1.iter().any(|it| !found.revoked.contains(it)));
        }
    }
}
