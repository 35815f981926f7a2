//! A member of the engine among members played by the model, to be sent things that it must refuse.
//!
//! ```text
//!               7
//!       3               11
//!   1       5       9       (13)
//! 0   1   2   3   4  ME   6   (7)      nodes above, leaves below, blanks in brackets
//! ```

use hawser_mls::{Error, GroupInfo, PublicGroup, UnixTime};

use crate::model::Model;
use crate::model::commit::{Draft, Forged};
use crate::model::leaf::KeyPackage;
use crate::model::proposal::Proposal;
use crate::model::welcome::Invitation;
use crate::peer::{EXPORT, Hawser, Outcome, Peer, Received, Registry};

pub(crate) const NOW: u64 = 1_800_000_000;
pub(crate) const ME: u32 = 5;
pub(crate) const BLANK: u32 = 7;

/// The engine's error in a result that must be one.
#[track_caller]
pub(crate) fn refusal<T>(result: Outcome<T>) -> Error {
    *result.err().expect("accepted").downcast().expect("the engine's error")
}

/// A client with a key package, and the group that has room for it at [`ME`].
pub(crate) struct Doorstep {
    pub(crate) model: Model,
    pub(crate) member: Hawser,
    pub(crate) add: Proposal,
}

impl Doorstep {
    pub(crate) fn new() -> Self {
        let mut model = Model::new(0, 7, NOW);
        model.tree.leaves[ME as usize] = None;
        model.tree.rekey_all(&model.context.group_id);
        model.context.tree_hash = model.tree.hash();
        let mut member = Hawser::new(b"me", NOW);
        let add = Proposal::Add(KeyPackage::from_message(&member.key_package().unwrap()));
        Self { model, member, add }
    }

    /// An honest commit by leaf 0 that adds the client, which is left unmerged at node 11.
    pub(crate) fn admission(&self) -> Forged {
        self.model.commit(&Draft::of([self.add.clone()]))
    }

    pub(crate) fn join(&mut self, forged: &Forged, invitation: &Invitation) -> Outcome<()> {
        self.member.join(&forged.welcome(invitation), &forged.next.tree.encode())
    }
}

#[derive(Clone)]
pub(crate) struct Scene {
    pub(crate) model: Model,
    pub(crate) member: Hawser,
    /// What a relay knows.
    pub(crate) view: PublicGroup,
}

impl Scene {
    pub(crate) fn new() -> Self {
        let mut doorstep = Doorstep::new();
        let admission = doorstep.admission();
        doorstep.join(&admission, &Invitation::default()).unwrap();
        let mut scene = Self::around(admission.next, doorstep.member);
        scene.accepts(Draft::by(4));
        scene
    }

    pub(crate) fn around(model: Model, member: Hawser) -> Self {
        let info = GroupInfo::from_bytes(&model.group_info(0).to_message()).unwrap();
        let view = PublicGroup::new(&info, Some(&model.tree.encode()), &Registry).unwrap();
        Self { model, member, view }
    }

    pub(crate) fn validate(&self, forged: &Forged) -> Result<PublicGroup, Error> {
        let (commit, now) = (&forged.message, UnixTime(NOW));
        Ok(self.view.validate_commit(commit, &forged.proposals, now, &Registry)?.next().clone())
    }

    pub(crate) fn deliver(&mut self, forged: &Forged) -> Outcome<Received> {
        self.member.proposals = forged.proposals.clone();
        self.member.receive(&forged.message)
    }

    /// Relay and member follow the commit, and arrive where the model does.
    #[track_caller]
    pub(crate) fn accepts(&mut self, draft: Draft) -> Forged {
        let forged = self.model.commit(&draft);
        self.view = self.validate(&forged).expect("the relay accepts");
        assert_eq!(self.deliver(&forged).expect("the member accepts"), Received::Commit);
        self.model = forged.next.clone();
        assert_eq!(self.view.export_tree(), self.model.tree.encode());
        assert_eq!(self.member.export().unwrap(), self.model.export(EXPORT.0, EXPORT.1, EXPORT.2));
        forged
    }

    #[track_caller]
    pub(crate) fn refuses(&mut self, draft: Draft, expected: impl Into<Error>) {
        self.refuses_forged(&self.model.commit(&draft), expected);
    }

    /// The member refuses the commit and is unchanged. So does a relay, unless it takes secrets.
    #[track_caller]
    pub(crate) fn refuses_forged(&mut self, forged: &Forged, expected: impl Into<Error>) {
        let expected = expected.into();
        let is_public = !matches!(expected, Error::Unreadable(_) | Error::Missing(_));
        assert_eq!(self.validate(forged).err(), is_public.then_some(expected), "at the relay");
        self.member.save().unwrap();
        assert_eq!(refusal(self.deliver(forged)), expected, "at the member");
        self.assert_untouched();
    }

    /// The member refuses a proposal or a private message, and is unchanged.
    #[track_caller]
    pub(crate) fn refuses_message(&mut self, message: &[u8], expected: impl Into<Error>) {
        self.member.save().unwrap();
        assert_eq!(refusal(self.member.receive(message)), expected.into());
        self.assert_untouched();
    }

    #[track_caller]
    pub(crate) fn reads(&mut self, message: &[u8], sender: u32, text: &[u8]) {
        let expected = Received::Text { sender, text: text.to_vec(), aad: vec![] };
        assert_eq!(self.member.receive(message).unwrap(), expected);
    }

    /// There is nothing to save, and a copy of the member still follows an honest commit.
    #[track_caller]
    pub(crate) fn assert_untouched(&mut self) {
        assert_eq!(self.member.save().unwrap(), 0, "the refusal left something to save");
        let before = (self.model.clone(), self.view.clone(), self.member.group().clone());
        let store = self.member.store.clone();
        self.accepts(Draft::by(0));
        (self.model, self.view, self.member.store) = (before.0, before.1, store);
        self.member.group = Some(before.2);
    }
}
