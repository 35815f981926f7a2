//! A certificate gets one verdict, whether it is checked alone or in a tree's batch of signatures.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_mls::rand_core::SeedableRng;
use hawser_mls::{AnyCredential, Epoch, PublicGroup, SigningKey};
use hawser_protocol::wire::{Federation, Invitation, Message, Policy};
use hawser_protocol::{AccountId, Authority, Identity, Terms};
use sha2::{Digest, Sha512};

/// An identity whose certificate is signed by hand, with a torsion point added to the commitment
/// and an error added to the response.
fn signed_by_hand(
    invitation: &Invitation,
    key: SigningKey,
    nonce: Scalar,
    torsion: EdwardsPoint,
    error: Scalar,
) -> Identity {
    let mut certificate =
        Identity::enrol_unchecked(invitation, key.clone()).unwrap().certificate().clone();
    let expanded = Sha512::digest(&invitation.secret);
    let secret = Scalar::from_bytes_mod_order(clamp_integer(expanded[..32].try_into().unwrap()));
    let sized = |it: &[u8]| [&(it.len() as u64).to_be_bytes()[..], it].concat();
    let content = [sized(&certificate.grant.signature), sized(&certificate.device_key)].concat();
    let label = b"MLS 1.0 hawser certificate";
    let message =
        [&[label.len() as u8][..], label, &[0x40, content.len() as u8], &content].concat();
    let commitment = (EdwardsPoint::mul_base(&nonce) + torsion).compress().0;
    let challenge = Sha512::digest([&commitment[..], &certificate.grant.key, &message].concat());
    let response = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret + error;
    certificate.signature = [commitment, response.to_bytes()].concat().into();
    Identity::new(key, certificate.encode_to_vec().into()).unwrap()
}

#[test]
fn batched_certificates() {
    let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
    let authority = Authority::new(SigningKey::generate(rng));
    let (trust, terms) =
        (authority.trust(), Terms::new(AccountId::from_seed("ada", &[]), "ada", 0));
    // No error, one error, and two errors that cancel in a sum.
    let (zero, one) = (Scalar::ZERO, Scalar::ONE);
    for (errors, is_sound) in [([zero, zero], true), ([zero, one], false), ([one, -one], false)] {
        for case in 0..64 {
            let members = [0, 1].map(|side| {
                let invitation =
                    authority.invite(Federation::default(), terms.clone(), rng).unwrap();
                let torsion = EIGHT_TORSION[[case % 8, case / 8][side]];
                let nonce = Scalar::from((case * 2 + side + 1) as u64);
                signed_by_hand(&invitation, SigningKey::generate(rng), nonce, torsion, errors[side])
            });
            let alone = members.iter().all(|it| trust.verify(it.encoded().clone()).is_ok());
            let order = Order {
                group_id: b"group",
                epoch: Epoch(1),
                extensions: Policy::open().to_extensions(),
                members: &members.each_ref().map(Identity::mls),
                shape: Shape::Fresh,
            };
            let deal = Deal::new(&order, &AnyCredential, rng).unwrap();
            let tree = deal.public().export_tree();
            let together = PublicGroup::new(&deal.group_info(), Some(&tree), &trust).is_ok();
            assert_eq!((alone, together), (is_sound, is_sound), "case {case}");
        }
    }
}
