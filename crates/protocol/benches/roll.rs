//! What each change to a roll costs a member or a relay, as the group grows.
//!
//! Run with `cargo bench -p hawser-protocol --bench roll`. Each group also has as many reserved places
//! as members, and each figure is the median of 31 commits.

use std::time::Instant;

use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_mls::rand_core::SeedableRng;
use hawser_mls::{
    CommitRequest, Epoch, Group, Held, KeyPackageSecrets, LeafIndex, Lifetime, Proposal,
    SigningKey, Write,
};
use hawser_protocol::roll::Roll;
use hawser_protocol::rules::{RollChange, judge_commit, unix_time};
use hawser_protocol::wire::{
    Federation, Message, Policy, Reservation, Revocation, Warrants, amendment::Action,
};
use hawser_protocol::{AccountId, Authority, GroupId, Identity, Terms};
use rand_chacha::ChaCha20Rng;

const NOW_MS: u64 = 1_800_000_000_000;
const GROUP: GroupId = GroupId { high: 0, low: 1 };
const ROUNDS: usize = 31;

struct Stage {
    authority: Authority,
    rng: ChaCha20Rng,
}

/// The microseconds that judging a commit took, its size, and the bytes that a member then saved.
type Cost = [usize; 3];

fn main() {
    for size in [500, 2000, 8000] {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let mut stage = Stage { authority: Authority::new(SigningKey::generate(&mut rng)), rng };
        let people = Vec::from_iter((0..2 * size).map(|n| stage.enrol(n, 1)));
        let order = Order {
            group_id: &GROUP.to_bytes(),
            epoch: Epoch(1),
            extensions: Policy::open().to_extensions(),
            members: &Vec::from_iter(people[..size].iter().map(Identity::mls)),
            shape: Shape::Full,
        };
        let deal = Deal::new(&order, &stage.authority.trust(), &mut stage.rng).unwrap();
        let (mut base, plain) = (deal.member(LeafIndex(0)), deal.public().export_tree().len());
        let reserve =
            |it: &Identity| Reservation { grant: it.certificate().grant.clone(), is_spent: false };
        let reservations = people[size..].iter().map(reserve).collect();
        let (_, [micros, bytes, _]) =
            stage.commit(&mut base, vec![], Warrants::default(), reservations);
        let tree = base.public().export_tree().len();
        println!(
            "{size} members: reserving as many takes {micros} µs and {bytes} bytes; tree {plain} -> {tree}"
        );

        let costs = Vec::from_iter((1..=ROUNDS).map(|round| {
            let n = round * (size - 1) / ROUNDS;
            stage.round(&mut base.clone(), (n, &people[n]), &people[0], people[size + n].account())
        }));
        for (step, name) in ["lose a phone", "seat the next", "strike a vacancy"].iter().enumerate()
        {
            let [micros, bytes, saved] = [0, 1, 2].map(|figure| {
                let mut all = Vec::from_iter(costs.iter().map(|it| it[step][figure]));
                *all.select_nth_unstable(ROUNDS / 2).1
            });
            println!("  {name:16} {micros:5} µs to judge, {bytes:5} bytes sent, {saved:5} saved");
        }
    }
}

impl Stage {
    fn enrol(&mut self, person: usize, serial: u64) -> Identity {
        let handle = format!("person-{person}");
        let terms =
            Terms { serial, ..Terms::new(AccountId::from_seed(&handle, &[]), &handle, NOW_MS) };
        let invitation =
            self.authority.invite(Federation::default(), terms, &mut self.rng).unwrap();
        Identity::enrol_unchecked(&invitation, SigningKey::generate(&mut self.rng)).unwrap()
    }

    fn round(
        &mut self,
        group: &mut Group,
        (n, lost): (usize, &Identity),
        me: &Identity,
        absent: AccountId,
    ) -> [Cost; 3] {
        let amendment = Some(self.authority.amend(lost.account(), Action::Revoke(lost.device())));
        let revocations = vec![Revocation { device: lost.device(), amendment, ..<_>::default() }];
        let remove = vec![Proposal::Remove(LeafIndex(n as u32))];
        let (change, losing) =
            self.commit(group, remove, Warrants { revocations, removals: vec![] }, vec![]);
        assert_eq!(change.vacating, [lost.device()]);

        let (next, lifetime) = (self.enrol(n, 2), Lifetime::starting(unix_time(NOW_MS), 3600));
        let package = KeyPackageSecrets::generate(&next.mls(), lifetime, &mut self.rng);
        let add = vec![Proposal::Add(package.key_package().clone())];
        let (change, seating) = self.commit(group, add, Warrants::default(), vec![]);
        assert_eq!(change.seated, [next.device()]);

        let removals = vec![me.removal_of_people(GROUP, group.epoch().0, vec![], vec![absent])];
        let (change, striking) =
            self.commit(group, vec![], Warrants { removals, revocations: vec![] }, vec![]);
        assert_eq!(change.struck, [absent]);
        [losing, seating, striking]
    }

    fn commit(
        &mut self,
        group: &mut Group,
        proposals: Vec<Proposal>,
        warrants: Warrants,
        reservations: Vec<Reservation>,
    ) -> (RollChange, Cost) {
        let (trust, note) = (self.authority.trust(), Roll::of(group.public()).note(reservations));
        let data = [warrants.encode_to_vec(), note.encode_to_vec()].concat();
        let request = CommitRequest { proposals, authenticated_data: &data, ..<_>::default() };
        let built = group.commit(request, unix_time(NOW_MS), &trust, &mut self.rng).unwrap();
        let began = Instant::now();
        let judged =
            judge_commit(&trust, group.public(), &built.commit, hawser_mls::NO_PROPOSALS, NOW_MS)
                .unwrap();
        std::hint::black_box(judged.commit.next().state_hash());
        let micros = began.elapsed().as_micros() as usize;
        let held = Held { commits: &[built.pending], ..Held::default() };
        assert_eq!(group.apply(&judged.commit, held), Ok(true));
        let size = |write| match write {
            Write::Put(key, value) => key.len() + value.len(),
            Write::Delete(key) => key.len(),
        };
        let saved = group.drain_writes().into_iter().map(size).sum();
        (judged.change.roll, [micros, built.commit.len(), saved])
    }
}
