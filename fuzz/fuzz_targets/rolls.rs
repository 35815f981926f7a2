//! A group's roll: the notes and warrants that a hostile member signs into a commit, and the entries
//! that a hostile relay puts after a tree. An input's first byte says which it is.

#![no_main]

use hawser_fuzz::cast::{self, NOW_MS};
use hawser_mls::{
    CommitRequest, Group, Held, KeyPackageSecrets, LeafIndex, Lifetime, NO_PROPOSALS, Proposal,
    PublicGroup,
};
use hawser_protocol::roll::Roll;
use hawser_protocol::rules::{Judged, judge_commit, unix_time};
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::{Close, Message, Policy, Reservation, Revocation, Warrants};
use hawser_protocol::{GroupId, Trust};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

/// How much of the end of a tree or a checkpoint an input replaces. The roll's entries are there.
const TAIL_BYTES: usize = 150;

thread_local!(static SCENE: Scene = Scene::new());

/// Ana's keys to a group that has Bo, and places for two people with no device.
struct Scene {
    keys: Group,
    trust: Trust,
}

impl Scene {
    fn new() -> Self {
        let (trust, rng) = (cast::authority().trust(), &mut ChaCha20Rng::seed_from_u64(1));
        let (id, policy) = (GroupId::default().to_bytes(), Policy::open().to_extensions());
        let keys = Group::create(&id, policy, &cast::device().0.mls(), &trust, rng).unwrap();
        let mut scene = Self { keys, trust };
        let lifetime = Lifetime::starting(unix_time(NOW_MS), 86_400);
        let package = KeyPackageSecrets::generate(&cast::stranger().mls(), lifetime, rng);
        let addition = vec![Proposal::Add(package.key_package().clone())];
        scene.keys = scene.commit(addition, &scene.note(&["cy", "di"])).unwrap().0;
        scene
    }

    fn note(&self, reserved: &[&str]) -> Vec<u8> {
        let rng = &mut ChaCha20Rng::seed_from_u64(3);
        let reservations = reserved.iter().map(|handle| {
            let invitation = cast::authority().invite(cast::device().1, cast::terms(handle), rng);
            Reservation { grant: invitation.unwrap().grant, is_spent: false }
        });
        Roll::of(self.keys.public()).note(reservations.collect()).encode_to_vec()
    }

    /// The keys after a commit, if the group accepts it.
    fn commit(&self, proposals: Vec<Proposal>, data: &[u8]) -> Option<(Group, Judged)> {
        let (mut keys, rng) =
            (self.keys.clone(), &mut ChaCha20Rng::seed_from_u64(4 + self.keys.epoch().0));
        let request = CommitRequest { proposals, authenticated_data: data, ..<_>::default() };
        let built = keys.commit(request, unix_time(NOW_MS), &self.trust, rng).ok()?;
        let judged =
            judge_commit(&self.trust, keys.public(), &built.commit, NO_PROPOSALS, NOW_MS).ok()?;
        keys.apply(&judged.commit, Held { commits: &[built.pending], ..Held::default() }).unwrap();
        Some((keys, judged))
    }

    /// Says whether the input was accepted.
    fn feed(&self, choice: u8, input: &[u8]) -> bool {
        let with_tail = |whole: Vec<u8>| [&whole[..whole.len() - TAIL_BYTES], input].concat();
        let public = self.keys.public();
        let group = match choice % 4 {
            0 => self.check_commit(Vec::new(), input),
            1 => self.check_commit(vec![Proposal::Remove(LeafIndex(1))], input),
            2 => {
                let tree = with_tail(public.export_tree());
                let group = PublicGroup::new(&self.keys.group_info(), Some(&tree), &self.trust);
                group.ok().inspect(|it| assert!(it.app_data().iter().eq(public.app_data().iter())))
            }
            _ => PublicGroup::from_checkpoint(&with_tail(public.to_checkpoint())).ok(),
        };
        group.inspect(|it| _ = Roll::of(it).vacancies().count()).is_some()
    }

    /// The verdict must tell what became of the roll, and a newcomer must find the same one.
    fn check_commit(&self, proposals: Vec<Proposal>, data: &[u8]) -> Option<PublicGroup> {
        let (keys, Judged { change, .. }) = self.commit(proposals, data)?;
        let tree = keys.public().export_tree();
        let joined = PublicGroup::new(&keys.group_info(), Some(&tree), &self.trust).unwrap();
        let (before, after) = (Roll::of(self.keys.public()), Roll::of(&joined));
        assert!(after.vacancies().eq(Roll::of(keys.public()).vacancies()));
        let known = ["ana", "bo", "cy", "di", "ed"].map(|it| cast::terms(it).account);
        for account in known.into_iter().chain(after.vacancies().map(|it| it.account)) {
            let stays = before.contains(account) && !change.roll.struck.contains(&account);
            assert_eq!(after.contains(account), stays || change.roll.reserved.contains(&account));
        }
        Some(joined)
    }

    fn seed(&self) {
        let (ana, bo, cy) = (cast::device().0, cast::stranger(), cast::terms("cy").account);
        let ending = |device, account, action| {
            let amendment = Some(cast::authority().amend(account, action));
            let revocations = vec![Revocation { device, amendment, ..<_>::default() }];
            Warrants { revocations, ..<_>::default() }
        };
        let removal = ana.removal_of_people(GroupId::default(), 1, vec![bo.device()], vec![cy]);
        let warrants = [
            Warrants { removals: vec![removal], ..<_>::default() },
            ending(bo.device(), bo.account(), Action::Revoke(bo.device())),
            ending(
                bo.device(),
                bo.account(),
                Action::CloseWithSuccessors(cy.to_bytes().to_vec().into()),
            ),
            ending(Default::default(), cy, Action::Close(Close {})),
        ];
        let tail = |whole: Vec<u8>| whole[whole.len() - TAIL_BYTES..].to_vec();
        let (public, note) = (self.keys.public(), self.note(&["ed"]));
        let removals = warrants.map(|it| (1, [it.encode_to_vec(), note.clone()].concat()));
        let others =
            [(0, note), (2, tail(public.export_tree())), (3, tail(public.to_checkpoint()))];
        for (at, (choice, input)) in removals.into_iter().chain(others).enumerate() {
            assert!(self.feed(choice, &input), "honest input {at} is refused");
            hawser_fuzz::sow("rolls", &at.to_string(), &[vec![choice], input].concat());
        }
    }
}

libfuzzer_sys::fuzz_target!(init: SCENE.with(Scene::seed), |data: &[u8]| {
    if let Some((&choice, input)) = data.split_first() {
        SCENE.with(|scene| scene.feed(choice, input));
    }
});
