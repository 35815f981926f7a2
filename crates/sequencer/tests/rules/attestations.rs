//! A node does not vouch for what a snapshot has brought back to life.

use hawser_protocol::wire::{Federation, Lookup};
use hawser_protocol::{AccountId, Clerk, Terms};
use hawser_sequencer::Snapshot;

use crate::dock::Dock;

fn attests(dock: &Dock, phone: usize) -> bool {
    let handle = dock.phones[phone].identity.handle().into();
    dock.node.host.sequencer.attest(&Lookup { handle, nonce: 1, ..Lookup::default() }).is_some()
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
