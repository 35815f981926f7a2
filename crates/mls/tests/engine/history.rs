//! Seeded random histories, in which every member saves, restarts and must agree at every epoch.

use hawser_mls::rand_core::Rng;
use hawser_mls::*;
use rand_chacha::ChaCha8Rng;

use crate::crew::{NOW, POLICY, Store, identity, key_package, rng};

const CHECK: &AnyCredential = &AnyCredential;

struct Device {
    identity: Identity,
    group: Group,
    store: Store,
    updates: Vec<UpdateSecret>,
}

impl Device {
    fn new(identity: Identity, mut group: Group) -> Self {
        group.set_limits(Limits { past_epochs: 3, ..Limits::default() });
        Self { identity, group, store: Store::default(), updates: Vec::new() }
    }
}

struct History {
    rng: ChaCha8Rng,
    relay: PublicGroup,
    devices: Vec<Device>,
    identities_used: usize,
}

impl History {
    fn new(seed: u64) -> Self {
        let (mut rng, founder) = (rng(seed), identity(0));
        let extensions = Extensions::default().with(POLICY, []);
        let group = Group::create(b"dock", extensions, &founder, CHECK, &mut rng).unwrap();
        let relay = group.public().clone();
        Self { rng, relay, devices: vec![Device::new(founder, group)], identities_used: 1 }
    }

    fn below(&mut self, bound: usize) -> usize {
        self.rng.next_u32() as usize % bound
    }

    fn stranger(&mut self) -> Identity {
        self.identities_used += 1;
        identity(self.identities_used)
    }

    /// Anyone proposes anything, so the list is full of conflicts for the author to resolve.
    fn member_commit(&mut self, growing: bool) {
        let count = self.devices.len();
        let (author, mut proposals, mut cited) = (self.below(count), Vec::new(), Vec::new());
        let mut invited = Vec::new();
        for _ in 0..self.below(7) {
            let (proposer, target) = (self.below(count), self.below(count));
            let proposal = match self.below(10) {
                0..=2 => {
                    let device = &mut self.devices[proposer];
                    let (update, secret) = device.group.propose_update(None, b"", &mut self.rng);
                    device.updates.push(UpdateSecret::from_bytes(&secret.to_bytes()).unwrap());
                    cited.push(update);
                    continue;
                }
                3 => Proposal::GroupContextExtensions(
                    Extensions::default().with(POLICY, [target as u8]),
                ),
                roll if (roll < 9) == growing => {
                    let identity = self.stranger();
                    let saved = key_package(&identity, &mut self.rng).to_bytes();
                    let package = KeyPackageSecrets::from_bytes(&saved).unwrap();
                    invited.push((identity, package.clone()));
                    Proposal::Add(package.key_package().clone())
                }
                _ => Proposal::Remove(self.devices[target].group.own_leaf()),
            };
            match self.below(2) {
                0 => proposals.push(proposal),
                _ => cited.push(self.devices[proposer].group.propose(proposal, b"why")),
            }
        }
        let request = CommitRequest {
            proposals,
            cited: cited.iter().map(Vec::as_slice).collect(),
            skip_invalid_proposals: true,
            omit_path: self.below(2) == 0,
            ..CommitRequest::default()
        };
        let built = self.devices[author].group.commit(request, NOW, CHECK, &mut self.rng).unwrap();
        let valid = self.deliver(&built, &cited);
        assert_eq!(valid.added().len(), invited.len());
        for (identity, package) in invited {
            let welcome = Welcome::from_bytes(built.welcome.as_ref().unwrap()).unwrap();
            let welcome = welcome.for_joiner(&package.reference()).unwrap();
            let (key, tree) = (identity.signing_key.clone(), TreeSource::Shared(valid.next()));
            let (group, info) = Group::join(&welcome, &package, key, tree, &[], CHECK).unwrap();
            assert_eq!(info.signer, valid.committer().leaf());
            self.devices.push(Device::new(identity, group));
        }
    }

    fn external_commit(&mut self) {
        let (resync, known) = (self.below(2) == 0, self.below(self.devices.len()));
        let identity = if resync { self.devices[known].identity.clone() } else { self.stranger() };
        let info = self.devices[0].group.group_info();
        let built =
            Group::external_commit(&self.relay, &info, &identity, b"", NOW, CHECK, &mut self.rng)
                .unwrap();
        let valid = self.deliver(&built, &[]);
        assert_eq!((valid.is_external(), valid.removed().len()), (true, resync.into()));
        let pending = PendingCommit::from_bytes(&built.pending.to_bytes()).unwrap();
        let group = Group::join_by_commit(&valid, &pending, identity.signing_key.clone()).unwrap();
        self.devices.push(Device::new(identity, group));
    }

    /// Takes everyone through the commit, with a message from before it that arrives after it.
    fn deliver(&mut self, built: &BuiltCommit, cited: &[Vec<u8>]) -> ValidatedCommit {
        let valid = self.relay.validate_commit(&built.commit, cited, NOW, CHECK).unwrap();
        assert_eq!(
            (valid.cited(), valid.path_encryptions()),
            (&built.used[..], built.path_encryptions)
        );
        let speaker = self.below(self.devices.len());
        let speaker = &mut self.devices[speaker].group;
        let late = speaker.encrypt(b"late", b"aad", Padding::Block(64), &mut self.rng).unwrap();
        let speaker = speaker.own_member().clone();

        let commits = &[PendingCommit::from_bytes(&built.pending.to_bytes()).unwrap()];
        for mut device in std::mem::take(&mut self.devices) {
            let updates = &std::mem::take(&mut device.updates);
            let stays = device.group.apply(&valid, Held { commits, updates, psks: &[] }).unwrap();
            if self.below(3) == 0 {
                device.store.apply(device.group.drain_writes());
                if self.below(2) == 0 {
                    device.group = device.store.load(&device.identity).unwrap();
                }
            }
            if device.group.own_leaf() != speaker.leaf() {
                let read = device.group.decrypt(&late).unwrap();
                assert_eq!((&read.sender, &read.plaintext[..]), (&speaker, &b"late"[..]));
            }
            if stays {
                self.devices.push(device);
            } else {
                device.store.apply(device.group.erase());
                assert_eq!(device.store, Store::default());
            }
        }
        let (info, tree) =
            (GroupInfo::from_bytes(&built.group_info).unwrap(), valid.next().export_tree());
        let joiners_view = PublicGroup::new(&info, Some(&tree), CHECK).unwrap();
        assert_eq!(joiners_view.to_checkpoint(), valid.next().to_checkpoint());
        self.relay = match self.below(4) {
            0 => PublicGroup::from_checkpoint(&joiners_view.to_checkpoint()).unwrap(),
            _ => valid.next().clone(),
        };
        valid
    }

    fn check(&self) {
        assert_eq!(self.relay.member_count(), self.devices.len());
        let mut total_cost = 0;
        for Device { group, identity, .. } in &self.devices {
            assert_eq!(group.agreement_hash(), self.devices[0].group.agreement_hash());
            let own = Some(group.own_member());
            assert_eq!(self.relay.member_by_id(group.own_member().id()), own);
            assert_eq!(self.relay.member_by_signature_key(&identity.signing_key.public_key()), own);
            total_cost += self.relay.path_cost(group.own_leaf());
        }
        assert_eq!(self.relay.mean_path_cost(), f64::from(total_cost) / self.devices.len() as f64);
    }

    /// An empty commit must cost and heal just what the tree's cached sums predict.
    fn rotation(&mut self) {
        let author = self.below(self.devices.len());
        let (author, before) = (&self.devices[author].group, self.relay.clone());
        let leaf = author.own_leaf();
        let built = author.commit(CommitRequest::default(), NOW, CHECK, &mut self.rng).unwrap();
        self.deliver(&built, &[]);
        let total = |group: &PublicGroup| -> u64 {
            group.members().map(|member| u64::from(group.path_cost(member.leaf()))).sum()
        };
        assert_eq!(built.path_encryptions, before.path_cost(leaf) as usize);
        assert_eq!(total(&before) - total(&self.relay), before.healing_gain(leaf));
    }
}

fn run(seed: u64) {
    let (mut history, mut growing) = (History::new(seed), true);
    for _ in 0..200 {
        growing = history.devices.len() < if growing { 40 } else { 2 };
        match history.below(8) {
            0 => history.external_commit(),
            1 => history.rotation(),
            _ => history.member_commit(growing),
        }
        history.check();
    }
}

#[test]
fn members_agree_while_a_group_grows_and_shrinks() {
    std::thread::scope(|scope| (1..=4).for_each(|seed| _ = scope.spawn(move || run(seed))));
}
