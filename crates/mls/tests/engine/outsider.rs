//! Seeded random histories, checked from outside the engine.
//!
//! After every commit, the tree that was built step by step must import from scratch, all members
//! must agree, and no private key that a removed member ever held may match a key in the tree.

use std::collections::HashSet;

use curve25519_dalek::MontgomeryPoint;
use hawser_mls::rand_core::Rng;
use hawser_mls::*;
use rand_chacha::ChaCha8Rng;

use crate::crew::{NOW, identity, key_package, rng};

const CHECK: &AnyCredential = &AnyCredential;

/// The X25519 public half of every secret that somebody has held.
type PublicKeys = HashSet<[u8; 32]>;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Rejoin,
    Reseat,
    Pathless,
    Mixed,
}

struct Device {
    identity: Identity,
    keys: Group,
    held: PublicKeys,
}

/// What one commit is to do.
#[derive(Default)]
struct Plan {
    proposals: Vec<Proposal>,
    cited: Vec<Vec<u8>>,
    updates: Vec<UpdateSecret>,
    joining: Vec<(Identity, KeyPackageSecrets, PublicKeys)>,
    /// The places of the members that are removed only to be added again.
    reseated: HashSet<usize>,
}

impl Plan {
    fn add(&mut self, identity: Identity, held: PublicKeys, rng: &mut ChaCha8Rng) {
        let secrets = key_package(&identity, rng);
        self.proposals.push(Proposal::Add(secrets.key_package().clone()));
        self.joining.push((identity, secrets, held));
    }
}

struct History {
    rng: ChaCha8Rng,
    members: Vec<Device>,
    held_by_removed: PublicKeys,
    identities_used: usize,
}

impl History {
    fn new(seed: u64) -> Self {
        let (mut rng, identity) = (rng(seed), identity(0));
        let keys = Group::create(b"dock", Extensions::default(), &identity, CHECK, &mut rng);
        let members = vec![Device { identity, keys: keys.unwrap(), held: PublicKeys::new() }];
        Self { rng, members, held_by_removed: PublicKeys::new(), identities_used: 0 }
    }

    fn plan(&mut self, kind: Kind, author: usize, growing: bool) -> Plan {
        let (mut plan, rng) = (Plan::default(), &mut self.rng);
        for (at, member) in self.members.iter().enumerate().filter(|(at, _)| *at != author) {
            let remove = Proposal::Remove(member.keys.own_leaf());
            match (kind, rng.next_u32() % if growing { 24 } else { 8 }) {
                (Kind::Reseat, roll) if roll % 3 > 0 => {
                    plan.proposals.push(remove);
                    plan.add(member.identity.clone(), member.held.clone(), rng);
                    plan.reseated.insert(at);
                }
                (Kind::Mixed, 0 | 1) => plan.proposals.push(remove),
                (Kind::Mixed, 2 | 3) => {
                    let (update, secret) = member.keys.propose_update(None, &[], rng);
                    plan.cited.push(update);
                    plan.updates.push(secret);
                }
                _ => {}
            }
        }
        if matches!(kind, Kind::Pathless | Kind::Mixed) {
            for _ in 0..rng.next_u32() % if growing { 6 } else { 2 } {
                self.identities_used += 1;
                plan.add(identity(self.identities_used), PublicKeys::new(), rng);
            }
        }
        plan
    }

    /// Makes one random commit, has everyone follow it, and returns the exported tree.
    fn step(&mut self, growing: bool) -> Vec<u8> {
        use Kind::{Mixed, Pathless, Rejoin, Reseat};
        let author = self.rng.next_u32() as usize % self.members.len();
        let kind =
            [Rejoin, Reseat, Pathless, Mixed, Mixed, Mixed][self.rng.next_u32() as usize % 6];
        let Plan { proposals, cited, updates, joining, reseated } =
            self.plan(kind, author, growing);
        let (Device { identity, keys, .. }, rng) = (&self.members[author], &mut self.rng);
        let built = if kind == Rejoin {
            let info = keys.group_info();
            Group::external_commit(keys.public(), &info, identity, &[], NOW, CHECK, rng)
        } else {
            let (cited, omit_path) = (cited.iter().map(Vec::as_slice).collect(), kind == Pathless);
            let request = CommitRequest { proposals, cited, omit_path, ..CommitRequest::default() };
            keys.commit(request, NOW, CHECK, rng)
        };
        let built = built.unwrap();
        let commit = keys.public().validate_commit(&built.commit, &cited, NOW, CHECK).unwrap();

        let (tree, info) = (commit.next().export_tree(), GroupInfo::from_bytes(&built.group_info));
        let imported = PublicGroup::new(&info.unwrap(), Some(&tree), CHECK).unwrap();
        let summary = |it: &PublicGroup| (it.state_hash(), it.depth(), it.mean_path_cost());
        assert_eq!(summary(&imported), summary(commit.next()));

        let commits = std::slice::from_ref(&built.pending);
        let held = Held { commits, updates: &updates, psks: &[] };
        for (at, mut member) in std::mem::take(&mut self.members).into_iter().enumerate() {
            if kind == Rejoin && at == author {
                let key = member.identity.signing_key.clone();
                member.keys = Group::join_by_commit(&commit, &built.pending, key).unwrap();
            } else if !member.keys.apply(&commit, held).unwrap() {
                if !reseated.contains(&at) {
                    self.held_by_removed.extend(member.held);
                }
                continue;
            }
            self.members.push(member);
        }
        for (identity, secrets, held) in joining {
            let welcome = Welcome::from_bytes(built.welcome.as_ref().unwrap()).unwrap();
            let (key, tree) = (identity.signing_key.clone(), TreeSource::Shared(&imported));
            let (keys, _) = Group::join(&welcome, &secrets, key, tree, &[], CHECK).unwrap();
            self.members.push(Device { identity, keys, held });
        }
        tree
    }
}

fn public_half(secret: &[u8]) -> [u8; 32] {
    MontgomeryPoint::mul_base_clamped(secret.try_into().unwrap()).0
}

#[test]
fn engine_histories_import_agree_and_keep_no_key_of_a_removed_member() {
    for seed in 0..std::env::var("SEEDS").map_or(20, |seeds| seeds.parse().unwrap()) {
        let mut history = History::new(seed);
        for step in 0..150 {
            let tree = history.step(step / 25 % 2 == 0);
            let agreement = history.members[0].keys.agreement_hash();
            for Device { keys, held, .. } in &mut history.members {
                assert_eq!(keys.agreement_hash(), agreement);
                keys.forget_epochs_before(keys.epoch());
                held.extend(keys.raw_secrets().iter().map(|secret| public_half(secret)));
            }
            let in_tree = |keys: &PublicKeys| tree.windows(32).any(|bytes| keys.contains(bytes));
            assert!(in_tree(&history.members[0].held), "the search must find a member's keys");
            assert!(!in_tree(&history.held_by_removed), "seed {seed}, step {step}");
        }
        assert!(!history.held_by_removed.is_empty());
    }
}
