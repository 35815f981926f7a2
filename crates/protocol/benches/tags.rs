//! What proofs and tags cost a device, its edge and its relay.
//!
//! Run with `cargo bench -p hawser-protocol --bench tags`. Each figure is the least and the greatest mean
//! of five rounds, in microseconds. Proofs are of 10,000 different devices.

use std::time::Instant;

use hawser_mls::rand_core::{Rng, SeedableRng};
use hawser_mls::{AgreementKey, SigningKey};
use hawser_protocol::tags::{Proved, Tags};
use hawser_protocol::wire::{Challenge, Post, Request};
use hawser_protocol::{AccountId, Authority, Identity, Terms, VERSION};
use rand_chacha::ChaCha20Rng;

const DEVICES: usize = 10_000;
const ROUNDS: usize = 5;

/// Does the work for each index of each round, and returns all that it gave.
fn time<T>(what: &str, count: usize, mut work: impl FnMut(usize) -> T) -> Vec<T> {
    let (mut results, mut means) = (Vec::with_capacity(ROUNDS * count), Vec::new());
    for round in 0..ROUNDS {
        let began = Instant::now();
        results.extend((round * count..).take(count).map(&mut work));
        means.push(began.elapsed().as_secs_f64() * 1e6 / count as f64);
    }
    means.sort_by(f64::total_cmp);
    println!("{what:50} {:9.2} to {:9.2}", means[0], means[ROUNDS - 1]);
    results
}

fn main() {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let (authority, link) =
        (Authority::new(SigningKey::generate(rng)), AgreementKey::generate(rng));
    let sessions = Vec::from_iter((0..DEVICES).map(|number| {
        let handle = format!("docker{number}");
        let terms = Terms::new(AccountId::from_seed(&handle, &[]), &handle, 0);
        let invitation = authority.invite(<_>::default(), terms, rng).unwrap();
        let mut nonce = [[0; 32], link.public_key()];
        rng.fill_bytes(&mut nonce[0]);
        let (node, nonce) = ("quay.edge.invalid".into(), nonce.concat().into());
        let who = Identity::enrol_unchecked(&invitation, SigningKey::generate(rng)).unwrap();
        (who, Challenge { version: VERSION, node, nonce })
    }));
    let each = DEVICES / ROUNDS;
    let check = |at: usize, proof: &[u8]| {
        sessions[at].0.certificate().prove_to(&link, &sessions[at].1, proof).unwrap()
    };
    let plain =
        time("a device makes a plain proof", each, |at| sessions[at].0.prove(&sessions[at].1));
    let mut keyed =
        time("a device makes a keyed proof", each, |at| sessions[at].0.greet(&sessions[at].1));
    time("a relay checks a plain proof", each, |at| check(at, &plain[at]));
    let mut proved = time("a relay checks a keyed proof", each, |at| check(at, &keyed[at].0.proof));

    for bytes in [250, 4 << 10, 128 << 10] {
        let post = Request::from(Post { ciphertext: vec![7; bytes].into(), ..Post::default() });
        let count = each.min((16 << 20) / bytes);
        let length = Tags::frame(None, vec![post.clone()]).len();
        let frames = time(&format!("a device frames and tags {bytes} bytes"), count, |at| {
            Tags::frame(keyed[at].1.as_mut(), vec![post.clone()])
        });
        time(
            &format!("a relay checks that tag, of {} bytes", frames[0].len() - length),
            count,
            |at| {
                let (Proved::Tagging(tags), (request, mut rest)) =
                    (&mut proved[at], frames[at].split_at(length))
                else {
                    unreachable!("the proof was keyed")
                };
                assert!(tags.accept(request, Tags::take(&mut rest).unwrap()));
            },
        );
    }
}
