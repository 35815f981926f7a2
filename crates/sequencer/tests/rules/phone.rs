//! A member that does only as a test tells it, rules or no rules.

use bytes::Bytes;
use hawser_mls::rand_core::SeedableRng;
use hawser_mls::{
    BuiltCommit, CommitRequest, Group, Held, KeyPackageSecrets, Lifetime, Padding, PendingCommit,
    Proposal, SigningKey, TreeSource, UpdateSecret, Welcome,
};
use hawser_protocol::roll::Roll;
use hawser_protocol::rules::{judge_commit, unix_time};
use hawser_protocol::wire::{
    Commit, Create, Entry, Invitation, Message, Policy, Post, Propose, Record, Removal, Turn,
    Warrants, Who, record::Body,
};
use hawser_protocol::{DeviceId, GroupId, Identity, Trust, sequence_data};
use rand_chacha::ChaCha20Rng;

pub(crate) const GROUP: GroupId = GroupId::from_bytes([7; 16]);

pub(crate) struct Phone {
    pub(crate) identity: Identity,
    pub(crate) trust: Trust,
    pub(crate) rng: ChaCha20Rng,
    pub(crate) group: Option<Group>,
    pub(crate) cursor: usize,
    package: Option<KeyPackageSecrets>,
    pub(crate) commits: Vec<PendingCommit>,
    updates: Vec<UpdateSecret>,
}

impl Phone {
    pub(crate) fn new(invitation: &Invitation, seed: u64) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let identity = Identity::enrol(invitation, SigningKey::generate(&mut rng)).unwrap();
        let trust = Trust::from(&invitation.federation);
        Self {
            identity,
            trust,
            rng,
            group: None,
            cursor: 0,
            package: None,
            commits: vec![],
            updates: vec![],
        }
    }

    /// Makes a group with its owner as the admin, in place of the one that it had.
    pub(crate) fn found(&mut self, id: GroupId, who: Who) -> Create {
        let (who, admins) = (who.into(), vec![self.identity.account()]);
        self.found_under(id, &Policy { add: who, remove: who, post: who, admins })
    }

    pub(crate) fn found_under(&mut self, id: GroupId, policy: &Policy) -> Create {
        let Self { identity, trust, rng, .. } = self;
        let extensions = policy.to_extensions();
        let group = Group::create(&id.to_bytes(), extensions, &identity.mls(), trust, rng).unwrap();
        let (group_info, tree) = (group.group_info().to_bytes(), group.public().export_tree());
        self.group = Some(group);
        Create { group: id, group_info: group_info.into(), tree: tree.into(), ..<_>::default() }
    }

    pub(crate) fn id(&self) -> DeviceId {
        self.identity.device()
    }

    pub(crate) fn mls(&self) -> &Group {
        self.group.as_ref().expect("a member")
    }

    /// A new key package, which is the one that the phone will join by.
    pub(crate) fn key_package(&mut self, time_ms: u64) -> &KeyPackageSecrets {
        let lifetime = Lifetime::starting(unix_time(time_ms), 90 * 86_400);
        self.package.insert(KeyPackageSecrets::generate(
            &self.identity.mls(),
            lifetime,
            &mut self.rng,
        ))
    }

    pub(crate) fn post(&mut self, sequence: u64) -> Post {
        let group = self.group.as_mut().expect("a member");
        let data = sequence_data(sequence);
        let ciphertext = group.encrypt(b"ahoy", &data, Padding::None, &mut self.rng).unwrap();
        Post { group: GROUP, ciphertext: ciphertext.into(), ..Default::default() }
    }

    pub(crate) fn remove(&self, device: DeviceId) -> Proposal {
        Proposal::Remove(self.mls().public().member_by_id(device.into()).unwrap().leaf())
    }

    pub(crate) fn removal(&self, target: DeviceId) -> Removal {
        self.identity.removal(GROUP, self.mls().epoch().0, vec![target])
    }

    pub(crate) fn propose_update(&mut self) -> Propose {
        let group = self.group.as_ref().expect("a member");
        let (proposal, secret) = group.propose_update(None, b"", &mut self.rng);
        self.updates.push(secret);
        Propose { group: GROUP, epoch: group.epoch().0, proposals: vec![proposal.into()] }
    }

    /// A commit of its own proposals, and of all that the turn asks for.
    pub(crate) fn commit(&mut self, mut own: Vec<Proposal>, turn: &Turn, time_ms: u64) -> Commit {
        own.extend(turn.remove.iter().map(|device| self.remove(*device)));
        own.extend(self.end_of_rights(&own, &turn.warrants));
        let note = Roll::of(self.mls().public()).note(Vec::new());
        let request = CommitRequest {
            proposals: own,
            cited: turn.proposals.iter().map(AsRef::as_ref).collect(),
            authenticated_data: &[turn.warrants.encode_to_vec(), note.encode_to_vec()].concat(),
            ..CommitRequest::default()
        };
        let group = self.group.as_ref().expect("a member");
        let epoch = group.epoch().0;
        let built = group.commit(request, unix_time(time_ms), &self.trust, &mut self.rng).unwrap();
        let cited = built.used.iter().map(|at| turn.proposals[*at].clone()).collect();
        let commit = upload(&built, epoch, cited).signed(self.identity.key());
        self.commits.push(built.pending);
        commit
    }

    /// The policy that must go with these proposals, if they strike an admin from the roll.
    fn end_of_rights(&self, proposals: &[Proposal], warrants: &Warrants) -> Option<Proposal> {
        let (public, mut removed) = (self.mls().public(), Vec::new());
        for proposal in proposals {
            match proposal {
                Proposal::Remove(leaf) => removed.push(public.member(*leaf)?.id().into()),
                Proposal::GroupContextExtensions(_) => return None,
                _ => {}
            }
        }
        removed.sort_unstable();
        let struck = Roll::of(public).settle(&removed, warrants).struck;
        let due =
            Policy::of(public.extensions()).ok()?.after_removing(public, &removed, &struck)?;
        Some(Proposal::GroupContextExtensions(due.to_extensions()))
    }

    pub(crate) fn join(&mut self, entry: &Entry) {
        let welcome = Welcome::from_bytes(&entry.welcome).unwrap();
        let (package, key) = (self.package.take().unwrap(), self.identity.key().clone());
        let tree = TreeSource::Bytes(&entry.tree);
        self.group = Some(Group::join(&welcome, &package, key, tree, &[], &self.trust).unwrap().0);
        self.cursor = entry.record as usize + 1;
    }

    /// Applies the commits that it has not seen yet.
    pub(crate) fn follow(&mut self, records: &[Record]) {
        for record in records.iter().skip(self.cursor) {
            if let (Some(Body::Commit(body)), Some(group)) = (&record.body, &mut self.group) {
                let (public, time_ms) = (group.public(), record.time_ms);
                let judged =
                    judge_commit(&self.trust, public, &body.commit, &body.proposals, time_ms);
                let held = Held { commits: &self.commits, updates: &self.updates, psks: &[] };
                if !group.apply(&judged.unwrap().commit, held).unwrap() {
                    self.group = None;
                }
            }
        }
        self.cursor = records.len();
    }
}

pub(crate) fn upload(built: &BuiltCommit, epoch: u64, proposals: Vec<Bytes>) -> Commit {
    Commit {
        group: GROUP,
        epoch,
        commit: built.commit.clone().into(),
        proposals,
        welcome: built.welcome.clone().unwrap_or_default().into(),
        group_info: built.group_info.clone().into(),
        signature: Bytes::new(),
    }
}
