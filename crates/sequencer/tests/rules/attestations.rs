//! A node does not vouch for what a snapshot has brought back to life.

use hawser_protocol::wire::{Attestation, Claim, Federation, Found, Lookup};
use hawser_protocol::{AccountId, Clerk, Terms};
use hawser_sequencer::{DirectoryKeys, Snapshot};

use crate::dock::Dock;

fn attests(dock: &Dock, phone: usize) -> bool {
    let handle = dock.phones[phone].identity.handle().into();
    attest(dock, &Lookup { handle, nonce: 1, ..Lookup::default() }).is_some()
}

fn attest(dock: &Dock, lookup: &Lookup) -> Option<Attestation> {
    let unsigned = dock.node.host.sequencer.draft_attestation(lookup, None)?;
    Some(DirectoryKeys::from(&dock.authority).key.sign_attestation(unsigned))
}

fn install(dock: &mut Dock, snapshot: Snapshot) {
    let host = &mut dock.node.host;
    host.sequencer.restore(host.now, 0, snapshot);
    assert!(!attests(dock, 0), "the snapshot has yet to be compared");
    let host = &mut dock.node.host;
    host.sequencer.lead(host.now, 0);
    while host.poll().is_some() {}
}

#[test]
fn a_node_does_not_attest_a_list_that_a_snapshot_has_rewound() {
    let mut dock = Dock::open(2);
    let before = dock.node.host.sequencer.snapshot(0);
    dock.send(0, dock.revocation(1));
    let after = dock.node.host.sequencer.snapshot(0);
    install(&mut dock, after);
    assert_eq!([0, 1].map(|it| attests(&dock, it)), [true, true]);
    install(&mut dock, before);
    assert_eq!([0, 1].map(|it| attests(&dock, it)), [true, false]);
}

#[test]
fn nor_one_that_rests_on_a_clerk_whose_revocation_a_snapshot_has_undone() {
    let mut dock = Dock::open(1);
    let (host, rng) = (&mut dock.node.host, &mut dock.phones[0].rng);
    let clerk = Clerk::new(&dock.authority, "", u64::MAX, rng);
    let terms = Terms::new(AccountId::from_seed("zoe", &[]), "zoe", host.now.wall_ms);
    let federation = Federation { authority_key: dock.authority.public_key(), ..<_>::default() };
    let invitation = clerk.invite(federation, terms, None, rng).unwrap();
    let before = host.sequencer.snapshot(0);
    host.sequencer.revoke_clerk(host.now, &clerk.delegation().key);
    while host.poll().is_some() {}
    install(&mut dock, before);
    let thief = dock.unbox(&invitation);
    assert_eq!(dock.refusal(thief, dock.hello(thief)), None);
    assert_eq!([0, thief].map(|it| attests(&dock, it)), [true, false]);
}

#[test]
fn a_node_attests_which_devices_are_revoked_and_no_time_that_is_still_to_come() {
    let mut dock = Dock::open(2);
    let before = dock.node.host.sequencer.snapshot(0);
    dock.send(0, dock.revocation(1));
    let devices = Vec::from_iter(dock.phones.iter().map(|it| it.identity.device()));
    let found = Found { revoked: vec![devices[1]], ..Found::default() };
    let sequencer = &dock.node.host.sequencer;
    let lookup =
        Lookup { devices, nonce: 1, passed_ms: sequencer.logged_ms(), ..Lookup::default() };
    let attestation = attest(&dock, &lookup).unwrap();
    assert!(attestation.covers(&lookup, &found) && !attestation.covers(&lookup, &Found::default()));
    assert_eq!(attest(&dock, &Lookup { passed_ms: lookup.passed_ms + 1, ..lookup.clone() }), None);
    // A search is answered without waiting for the logs.
    assert_eq!(attest(&dock, &Lookup { prefix: true, ..lookup.clone() }), None);
    install(&mut dock, before);
    assert_eq!(attest(&dock, &lookup), None);
}

/// Bug A25. The other nodes logged the revocation while this one was down, and a captured leader
/// then catches it up. No node can tell that from a run with no revocation.
#[test]
#[should_panic(expected = "the revoked phone is attested")]
fn a_node_that_never_saw_a_revocation_does_not_attest_a_snapshot_that_lacks_it() {
    let [mut others, mut down] = [(); 2].map(|()| Dock::open(2));
    let before = others.node.host.sequencer.snapshot(0);
    others.send(0, others.revocation(1));
    install(&mut down, before);
    assert!(!attests(&down, 1), "the revoked phone is attested");
}

/// That shard's leader may be captured, and may have logged a Claim for another's account.
#[test]
fn a_node_that_has_read_one_shard_attests_only_that_shards_lists() {
    let dock = Dock::open(1);
    let (sequencer, handle) = (&dock.node.host.sequencer, dock.phones[0].identity.handle());
    for (handle, shard) in [(handle, Some(0)), ("nobody", None)] {
        let lookup = Lookup { handle: handle.into(), nonce: 1, ..Lookup::default() };
        assert_eq!(sequencer.shard_to_read(&lookup), shard);
        let drafts = [None, Some(0), Some(1)].map(|it| sequencer.draft_attestation(&lookup, it));
        assert_eq!(drafts.map(|it| it.is_some()), [true, shard.is_some(), false]);
    }
}

#[test]
fn a_claim_that_is_applied_long_after_it_was_logged_makes_no_lookup() {
    for (late_ms, lookups) in [(1000, 1), (60_000, 0)] {
        let mut dock = Dock::open(2);
        dock.node.host.stalled = true;
        dock.send(0, Claim { id: 1, device: dock.id(1), nonce: 7, node_count: None });
        let host = &mut dock.node.host;
        (host.stalled, host.now.wall_ms) = (false, host.now.wall_ms + late_ms);
        while host.poll().is_some() {}
        assert_eq!(host.claims_lookups.len(), lookups);
    }
}
