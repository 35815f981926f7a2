//! The size of a full tree of 8,000, and how long a newcomer takes to check all of it, on one thread.
//!
//! Run with `cargo bench -p hawser-device --bench tree`.

use std::time::Instant;

use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_mls::rand_core::SeedableRng;
use hawser_mls::{Epoch, PublicGroup, SigningKey};
use hawser_protocol::wire::{Federation, Policy};
use hawser_protocol::{Authority, Identity, Terms};
use rand_chacha::ChaCha20Rng;

const MEMBERS: u32 = 8000;
const NOW_MS: u64 = 1_800_000_000_000;

fn main() {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let authority = Authority::new(SigningKey::generate(rng));
    let trust = authority.trust();
    for handle_bytes in [5, 24, 14] {
        let mut enrol = |n| {
            let handle = format!("{n:p>handle_bytes$}");
            let account = hawser_protocol::AccountId::from_seed(&handle, &[]);
            let terms = Terms::new(account, &handle, NOW_MS);
            let federation = Federation { authority_key: authority.public_key(), ..<_>::default() };
            let invitation = authority.invite(federation, terms, rng).unwrap();
            Identity::enrol(&invitation, SigningKey::generate(rng)).unwrap().mls()
        };
        let order = Order {
            group_id: &[7; 16],
            epoch: Epoch(1),
            extensions: Policy::open().to_extensions(),
            members: &Vec::from_iter((0..MEMBERS).map(&mut enrol)),
            shape: Shape::Full,
        };
        let deal = Deal::new(&order, &trust, rng).unwrap();
        let (info, tree) = (deal.group_info(), deal.public().export_tree());
        let mut times = [(); 9].map(|()| {
            let began = Instant::now();
            let group = PublicGroup::new(&info, Some(&tree), &trust).unwrap();
            assert_eq!(group.member_count(), MEMBERS as usize);
            began.elapsed()
        });
        times.sort();
        let (bytes, median_ms) = (tree.len(), times[4].as_secs_f64() * 1000.0);
        println!("handles of {handle_bytes} bytes: {bytes} bytes, checked in {median_ms:.1} ms");
    }
}
