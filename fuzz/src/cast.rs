//! One device of a federation of one node, the same every time.

use hawser_client::{Config, Device};
use hawser_mls::{Group, SigningKey};
use hawser_protocol::wire::{Federation, Invitation, Policy, Relay};
use hawser_protocol::{AccountId, Authority, GroupId, Identity, Terms, Trust};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

pub const NODE: &str = "node";
pub const NOW_MS: u64 = 1_800_000_000_000;

thread_local!(static CAST: (Identity, Federation, Group) = cast());

fn cast() -> (Identity, Federation, Group) {
    let rng = &mut ChaCha20Rng::seed_from_u64(0);
    let authority = Authority::new(SigningKey::generate(rng));
    let relays = vec![Relay { name: NODE.into(), ..Relay::default() }];
    let federation = Federation { authority_key: authority.public_key(), relays, ..<_>::default() };
    let terms = Terms::new(AccountId::from_seed("ana", &[]), "ana", NOW_MS);
    let invitation = authority.invite(federation.clone(), terms, rng).unwrap();
    let identity = Identity::enrol(&invitation, SigningKey::generate(rng)).unwrap();
    let (id, policy) = (GroupId::default().to_bytes(), Policy::open().to_extensions());
    let keys = Group::create(&id, policy, &identity.mls(), &Trust::from(&federation), rng).unwrap();
    (identity, federation, keys)
}

pub fn device() -> (Identity, Federation) {
    CAST.with(|(identity, federation, _)| (identity.clone(), federation.clone()))
}

/// The device's one group.
pub fn group() -> Group {
    CAST.with(|(.., keys)| keys.clone())
}

/// The authority's invitation, if it will sign these terms.
pub fn invite(terms: Terms) -> Option<Invitation> {
    let authority = Authority::new(SigningKey::generate(&mut ChaCha20Rng::seed_from_u64(0)));
    authority.invite(device().1, terms, &mut ChaCha20Rng::seed_from_u64(2)).ok()
}

/// Another person's device.
pub fn stranger() -> Identity {
    let invitation = invite(Terms::new(AccountId::from_seed("bo", &[]), "bo", NOW_MS)).unwrap();
    Identity::enrol(&invitation, SigningKey::generate(&mut ChaCha20Rng::seed_from_u64(3))).unwrap()
}

/// It has a message to send to its one group, which is the one that a notice names by default.
pub fn member(config: Config) -> Device {
    let (identity, federation, keys) = CAST.with(Clone::clone);
    let mut device = Device::new(identity, federation.into(), config, [0; 32]);
    let group = device.adopt(keys, NOW_MS).unwrap();
    device.send(group, "ahoy".into(), NOW_MS).unwrap();
    device
}
