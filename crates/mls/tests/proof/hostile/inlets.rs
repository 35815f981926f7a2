//! Every way in which bytes reach the engine, each with an honest input to start from.
//!
//! Mutating a message seldom gets past its signature or its encryption. So some inlets take what
//! lies inside, and sign or encrypt it as a hostile member would.

use hawser_mls::{
    Error, Group, GroupInfo, Held, KeyPackage, PublicGroup, TreeSource, UnixTime, Welcome,
};

use crate::model::commit::{Draft, Forged};
use crate::model::leaf::TOPIC;
use crate::model::message::{Frame, PROPOSAL, Sealing, Sender};
use crate::model::proposal::{Proposal, Psk, external_sender, required};
use crate::model::welcome::Invitation;
use crate::model::wire::{Edit, cat, edit, opaque};
use crate::peer::{PSKS, Peer, Registry};
use crate::scene::{Doorstep, NOW, Scene};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Inlet {
    KeyPackage,
    GroupInfo,
    Tree,
    Welcome,
    Commit,
    Message,
    Checkpoint,
    SavedRecord,
    InsideCommit,
    InsideExternalCommit,
    InsideProposal,
    InsideMessage,
    InsideSenderData,
    InsideGroupSecrets,
    InsideGroupInfo,
}

impl Inlet {
    /// Bytes from the wire. They are authenticated, so no altered input may be accepted.
    pub(crate) const WIRE: [Self; 6] =
        [Self::KeyPackage, Self::GroupInfo, Self::Tree, Self::Welcome, Self::Commit, Self::Message];
    pub(crate) const DISK: [Self; 2] = [Self::Checkpoint, Self::SavedRecord];
    pub(crate) const INSIDE: [Self; 7] = [
        Self::InsideCommit,
        Self::InsideExternalCommit,
        Self::InsideProposal,
        Self::InsideMessage,
        Self::InsideSenderData,
        Self::InsideGroupSecrets,
        Self::InsideGroupInfo,
    ];
}

/// A member and a joiner to feed. Feeding them changes neither.
pub(crate) struct Target {
    scene: Scene,
    doorstep: Doorstep,
    admission: Forged,
    welcome: Vec<u8>,
    tree: Vec<u8>,
    info: GroupInfo,
    /// A commit with every kind of proposal, and an external one, each with its frame.
    commits: [(Forged, Frame); 2],
    proposals: Vec<Proposal>,
}

impl Target {
    pub(crate) fn new() -> Self {
        let (doorstep, mut scene) = (Doorstep::new(), Scene::new());
        scene.reads(&scene.model.say(2, 3, b"skipping"), 2, b"skipping");
        scene.member.save().unwrap();
        let model = &scene.model;
        let extensions = vec![required(&[TOPIC], &[], &[1]), external_sender(&model.stranger())];
        let mut proposals = vec![
            Proposal::Add(model.package(|_| ())),
            Proposal::Remove(3),
            Proposal::Psk(Psk::external(PSKS[0])),
            Proposal::Psk(model.resumption(1)),
            Proposal::Extensions(extensions),
        ];
        let update = model.propose(1, Proposal::Update(model.updated(1, |_| ())));
        let full = Draft { by_value: proposals.clone(), ..Draft::citing([update.clone()]) };
        proposals.push(update.proposal);
        let resync = Draft::of([model.external_init(), Proposal::Remove(2)]);
        let resync = Draft { outsider: Some(model.tree.leaf(2).clone()), ..resync };
        let commits = [full, resync].map(|draft| {
            let mut forged = None;
            let frame = seen(|frame| forged = Some(model.commit(&Draft { frame, ..draft })));
            (forged.unwrap(), frame)
        });
        let admission = doorstep.admission();
        let welcome = admission.welcome(&Invitation::default());
        let info = GroupInfo::from_bytes(&admission.next.group_info(0).to_message()).unwrap();
        let tree = admission.next.tree.encode();
        Self { scene, doorstep, admission, welcome, tree, info, commits, proposals }
    }

    /// Inputs that `inlet` accepts.
    pub(crate) fn honest(&self, inlet: Inlet) -> Vec<Vec<u8>> {
        let (model, none) = (&self.scene.model, Invitation::default);
        let text = model.text(0, b"hello");
        vec![match inlet {
            Inlet::KeyPackage => model.package(|_| ()).to_message(),
            Inlet::GroupInfo => self.info.to_bytes(),
            Inlet::Tree => self.tree.clone(),
            Inlet::Welcome => self.welcome.clone(),
            Inlet::Commit => return self.commits.iter().map(|c| c.0.message.clone()).collect(),
            Inlet::Message => model.say(0, 0, b"hello"),
            Inlet::Checkpoint => self.scene.view.to_checkpoint(),
            Inlet::SavedRecord => {
                let records = self.scene.member.store.iter();
                return records.map(|(key, value)| cat![[key.len() as u8], key, value]).collect();
            }
            Inlet::InsideCommit => self.commits[0].1.content.clone(),
            Inlet::InsideExternalCommit => self.commits[1].1.content.clone(),
            Inlet::InsideProposal => return self.proposals.iter().map(Proposal::encode).collect(),
            Inlet::InsideMessage => cat![text.content, text.signature(), [0; 5]],
            Inlet::InsideSenderData => vec![0; 8],
            Inlet::InsideGroupSecrets => {
                seen(|secrets| drop(self.admission.welcome(&Invitation { secrets, ..none() })))
            }
            Inlet::InsideGroupInfo => self.admission.next.group_info(0).to_be_signed(),
        }]
    }

    pub(crate) fn feed(&self, inlet: Inlet, input: &[u8]) -> Result<(), Error> {
        let (model, view, now) = (&self.scene.model, &self.scene.view, UnixTime(NOW));
        let replace = || edit(|bytes: &mut Vec<u8>| *bytes = input.to_vec());
        let sealed = |sealing| {
            let frame = model.text(0, b"hello");
            self.feed(Inlet::Message, &model.seal(&frame, &frame.signature(), &sealing))
        };
        let invited = |invitation| self.feed(Inlet::Welcome, &self.admission.welcome(&invitation));
        match inlet {
            Inlet::KeyPackage => KeyPackage::from_bytes(input)?.validate(now, &Registry).map(drop),
            Inlet::GroupInfo => {
                PublicGroup::new(&GroupInfo::from_bytes(input)?, Some(&self.tree), &Registry)
                    .map(drop)
            }
            Inlet::Tree => PublicGroup::new(&self.info, Some(input), &Registry).map(drop),
            Inlet::Welcome => {
                let (welcome, joiner) = (Welcome::from_bytes(input)?, &self.doorstep.member);
                let (package, tree) =
                    (joiner.package.as_ref().unwrap(), TreeSource::Bytes(&self.tree));
                let key = joiner.identity.signing_key.clone();
                Group::join(&welcome, package, key, tree, &joiner.psks, &Registry).map(drop)
            }
            Inlet::Commit => self.follow(self.scene.member.group(), input),
            Inlet::Message => self.scene.member.group().clone().decrypt(input).map(drop),
            Inlet::Checkpoint => PublicGroup::from_checkpoint(input).map(drop),
            Inlet::SavedRecord => self.load(input),
            Inlet::InsideCommit | Inlet::InsideExternalCommit => {
                let (forged, frame) = &self.commits[usize::from(inlet != Inlet::InsideCommit)];
                let frame = Frame { content: input.to_vec(), ..frame.clone() };
                let auth = cat![frame.signature(), opaque(&forged.next.tag)];
                self.feed(Inlet::Commit, &model.protect(&frame, &auth))
            }
            Inlet::InsideProposal => {
                let frame = model.frame(Sender::Member(1), PROPOSAL, input.to_vec());
                let message = model.protect(&frame, &frame.signature());
                view.validate_proposal(&message, now, &Registry).map(drop)
            }
            Inlet::InsideMessage => sealed(Sealing { plaintext: replace(), ..Sealing::default() }),
            Inlet::InsideSenderData => {
                // The input stands for the leaf and the generation. The reuse guard stays.
                let sender_data = edit(|data: &mut Vec<u8>| *data = cat![input, data[8..]]);
                sealed(Sealing { sender_data, ..Sealing::default() })
            }
            Inlet::InsideGroupSecrets => {
                invited(Invitation { secrets: replace(), ..Invitation::default() })
            }
            Inlet::InsideGroupInfo => {
                let signed = self.admission.next.group_info(0).sign(input);
                let encoded_info = edit(move |bytes: &mut Vec<u8>| bytes.clone_from(&signed));
                self.feed(
                    Inlet::Welcome,
                    &self.admission.welcome(&Invitation { encoded_info, ..Invitation::default() }),
                )
            }
        }
    }

    fn follow(&self, member: &Group, commit: &[u8]) -> Result<(), Error> {
        let (cited, now) = (&self.commits[0].0.proposals, UnixTime(NOW));
        let commit = member.public().validate_commit(commit, cited, now, &Registry)?;
        member.stage(&commit, Held { psks: &self.scene.member.psks, ..Held::default() }).map(drop)
    }

    /// Loads the member with one record replaced or added and, if that is allowed, puts it to work.
    fn load(&self, input: &[u8]) -> Result<(), Error> {
        let record =
            input.split_first().and_then(|(&length, rest)| rest.split_at_checked(length.into()));
        let (key, value) = record.ok_or(Error::DamagedState)?;
        let mut store = self.scene.member.store.clone();
        store.insert(key.to_vec(), value.to_vec());
        let mut group = Group::load(self.scene.member.identity.signing_key.clone(), store)?;
        for sender in [0, 2, 6] {
            group.decrypt(&self.scene.model.say(sender, 1, b"hello")).ok();
        }
        self.follow(&group, &self.commits[0].0.message)
    }
}

/// The value that an edit is shown while `build` runs.
fn seen<T: Clone + 'static>(build: impl FnOnce(Edit<'static, T>)) -> T {
    let value = std::rc::Rc::new(std::cell::Cell::new(None));
    let slot = value.clone();
    build(edit(move |shown: &mut T| slot.set(Some(shown.clone()))));
    value.take().expect("the edit was applied")
}
