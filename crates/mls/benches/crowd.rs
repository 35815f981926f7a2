//! What a storm, a mass removal and a message cost when one process holds a whole group of 8,000,
//! as a load generator does: once for the process, and then for each member.
//!
//! ```text
//! cargo bench -p hawser-mls --bench crowd
//! ```

use std::cell::Cell;
use std::time::Instant;

use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_mls::rand_core::{Rng, SeedableRng};
use hawser_mls::*;
use rand_chacha::ChaCha8Rng;

const MEMBERS: usize = 8_000;
const CREDENTIAL_LEN: usize = 200;
const NOW: UnixTime = UnixTime(1_800_000_000);

/// Runs `work` once, and prints its time divided by `count`.
fn timed<T>(what: &str, count: usize, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    println!("{what:<44}{:>12.1} µs", start.elapsed().as_secs_f64() * 1e6 / count as f64);
    result
}

/// Remembers the latest good signature, which is enough when all read a message in turn.
#[derive(Default)]
struct Latest(Cell<Option<Digest>>);

impl SignatureCache for Latest {
    fn verify_once(&self, digest: Digest, verify: &dyn Fn() -> bool) -> bool {
        let good = self.0.get() == Some(digest) || verify();
        self.0.set(good.then_some(digest));
        good
    }
}

/// The first member commits, and all follow. `updates` are those of the next members, in order.
fn commit(
    what: &str,
    crowd: &mut Vec<Group>,
    request: CommitRequest<'_>,
    updates: &[UpdateSecret],
    rng: &mut ChaCha8Rng,
) -> Result<(), Error> {
    let cited = request.cited.clone();
    let built =
        timed(&format!("{what}: build"), 1, || crowd[0].commit(request, NOW, &AnyCredential, rng))?;
    let valid = timed(&format!("{what}: validate"), 1, || {
        crowd[0].public().validate_commit(&built.commit, &cited, NOW, &AnyCredential)
    })?;
    crowd.retain(|member| !valid.removes(member.own_leaf()));
    let commits = &[built.pending];
    timed(&format!("{what}: each member"), crowd.len(), || {
        crowd.iter_mut().enumerate().try_for_each(|(at, member)| {
            let updates = updates.get(at.wrapping_sub(1)..at).unwrap_or_default();
            member.apply(&valid, Held { commits, updates, psks: &[] }).map(drop)
        })
    })?;
    assert!(crowd.iter().all(|member| member.agreement_hash() == crowd[0].agreement_hash()));
    let bytes = built.commit.len() + cited.iter().map(|proposal| proposal.len()).sum::<usize>();
    println!("{what}: {} encryptions, {bytes} bytes", valid.path_encryptions());
    Ok(())
}

fn main() -> Result<(), Error> {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let members: Vec<_> = (0..MEMBERS)
        .map(|number| Identity::new(SigningKey::generate(rng), format!("{number:CREDENTIAL_LEN$}")))
        .collect();
    let extensions = Extensions::default();
    let order = Order {
        group_id: b"crowd",
        epoch: Epoch(1),
        extensions,
        members: &members,
        shape: Shape::Full,
    };
    let deal = timed("deal: each member", MEMBERS, || Deal::new(&order, &AnyCredential, rng))?;
    let (info, tree) = (deal.group_info(), deal.public().export_tree());
    let public =
        timed("validate the tree", 1, || PublicGroup::new(&info, Some(&tree), &AnyCredential))?;
    let checkpoint = timed("write a checkpoint", 1, || public.to_checkpoint());
    timed("read a checkpoint", 1, || PublicGroup::from_checkpoint(&checkpoint))?;
    let mut crowd: Vec<_> = timed("seat: each member", MEMBERS, || {
        public.members().map(|member| deal.member(member.leaf())).collect()
    });
    (1..MEMBERS).for_each(|at| crowd.swap(at, rng.next_u32() as usize % (at + 1)));

    let (senders, readers) = crowd.split_at_mut(20);
    for what in ["a sender's first message: each reader", "its second: each reader"] {
        let cache = Latest::default();
        timed(what, senders.len() * readers.len(), || {
            senders.iter_mut().try_for_each(|sender| {
                let message = sender.encrypt(&[7; 200], &[0; 16], Padding::None, rng)?;
                readers
                    .iter_mut()
                    .try_for_each(|reader| reader.decrypt_with(&message, Some(&cache)).map(drop))
            })
        })?;
    }

    commit("rotation", &mut crowd, CommitRequest::default(), &[], rng)?;
    let (proposals, updates): (Vec<_>, Vec<_>) =
        crowd[1..=300].iter().map(|member| member.propose_update(None, &[], rng)).unzip();
    let cited = proposals.iter().map(Vec::as_slice).collect();
    commit(
        "300 Updates",
        &mut crowd,
        CommitRequest { cited, ..CommitRequest::default() },
        &updates,
        rng,
    )?;
    let proposals =
        crowd[1..=2000].iter().map(|member| Proposal::Remove(member.own_leaf())).collect();
    commit(
        "2,000 Removes",
        &mut crowd,
        CommitRequest { proposals, ..CommitRequest::default() },
        &[],
        rng,
    )
}
