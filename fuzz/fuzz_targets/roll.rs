//! Commits that change a group's roll. Whatever the rules accept must outlast a save and a load.

#![no_main]

use std::collections::BTreeMap;

use hawser_fuzz::cast::{self, NOW_MS};
use hawser_mls::{CommitRequest, Group, Held, Write};
use hawser_protocol::roll::Roll;
use hawser_protocol::rules::{judge_commit, unix_time};
use hawser_protocol::wire::{Message, Reservation};
use hawser_protocol::{AccountId, Terms, Trust};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

/// An account, its handle, an invitation's serial, and whether that is spent.
type Place<'a> = (u8, &'a str, u64, bool);

/// A fuzzer cannot forge the authority's signature, so the authority signs what it chooses.
fn reserve((account, handle, serial, is_spent): Place<'_>) -> Option<Reservation> {
    let account = AccountId::from_seed("ana", &vec![0; usize::from(account % 4)]);
    let terms = Terms { serial, ..Terms::new(account, handle, NOW_MS) };
    Some(Reservation { grant: cast::invite(terms)?.grant, is_spent })
}

fn saved_and_loaded(mut group: Group) -> Group {
    let mut store = BTreeMap::new();
    for write in group.drain_writes() {
        match write {
            Write::Put(key, value) => store.insert(key, value.to_vec()),
            Write::Delete(key) => store.remove(&key),
        };
    }
    Group::load(cast::device().0.key().clone(), store).unwrap()
}

libfuzzer_sys::fuzz_target!(|commits: Vec<(Vec<Place<'_>>, &[u8])>| {
    let (mut group, trust) = (cast::group(), Trust::from(&cast::device().1));
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    for (places, more) in commits.into_iter().take(3) {
        let reservations = places.into_iter().take(4).filter_map(reserve).collect();
        let data = [&Roll::of(group.public()).note(reservations).encode_to_vec(), more].concat();
        let request = CommitRequest { authenticated_data: &data, ..<_>::default() };
        let Ok(built) = group.commit(request, unix_time(NOW_MS), &trust, rng) else { continue };
        let judged = judge_commit(&trust, group.public(), &built.commit, &[b""; 0], NOW_MS);
        let Ok(judged) = judged else { continue };
        group.apply(&judged.commit, Held { commits: &[built.pending], ..<_>::default() }).unwrap();
        let roll = Roll::of(group.public());
        assert!(judged.change.roll.reserved.iter().all(|it| roll.place(*it).is_some()));
    }
    let loaded = saved_and_loaded(group.clone());
    assert_eq!(loaded.agreement_hash(), group.agreement_hash());
    assert!(Roll::of(loaded.public()).vacancies().eq(Roll::of(group.public()).vacancies()));
});
