//! Checking Ed25519 signatures, which is most of the cost of reading a message or joining a group.
//!
//! A relay and every device must reach the same verdict on a signature, and libraries differ on
//! those that their own signers have bent by a point of small order. So there is one rule: a key
//! that is neither weak nor unreduced, and ZIP 215's cofactored equation, by `ed25519-zebra`. Some
//! faster checks may accept a signature first, since they accept nothing that the rule refuses.
//! Neither may refuse one.

use std::sync::LazyLock;

use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::{Signature, VerifyingKey};
use rand_core::CryptoRng;

use super::field::is_reduced;
use super::hash::labelled;

/// The points of small order, for which anyone can sign, without their sign bits.
static WEAK_KEYS: LazyLock<[[u8; 32]; 8]> =
    LazyLock::new(|| EIGHT_TORSION.map(|point| without_sign(point.compress().0)));

fn without_sign(mut point: [u8; 32]) -> [u8; 32] {
    point[31] &= 0x7f;
    point
}

/// That a key signed a message, which is still to be checked.
#[derive(Clone)]
pub(crate) struct Claim {
    key: [u8; 32],
    message: Vec<u8>,
    signature: Signature,
}

impl Claim {
    /// `None` if the key is weak or has another encoding, or the signature's length is wrong.
    pub(crate) fn new(
        key: &[u8; 32],
        label: &str,
        content: &[u8],
        signature: &[u8],
    ) -> Option<Self> {
        let (coordinate, signature) = (without_sign(*key), Signature::from_slice(signature).ok()?);
        (is_reduced(&coordinate) && !WEAK_KEYS.contains(&coordinate)).then(|| Self {
            key: *key,
            message: labelled(label, content),
            signature,
        })
    }

    pub(crate) fn holds(&self) -> bool {
        #[cfg(not(target_family = "wasm"))]
        if self.passes_fast_check() {
            return true;
        }
        self.meets_the_rule()
    }

    fn meets_the_rule(&self) -> bool {
        let key = ed25519_zebra::VerificationKey::try_from(self.key);
        key.and_then(|key| key.verify(&self.signature, &self.message)).is_ok()
    }

    /// AWS-LC is faster, but does not build for browsers.
    #[cfg(not(target_family = "wasm"))]
    fn passes_fast_check(&self) -> bool {
        use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
        let key = UnparsedPublicKey::new(&ED25519, &self.key);
        key.verify(&self.message, &self.signature.to_bytes()).is_ok()
    }

    /// Whether each of `claims` [holds](Self::holds), in half the time if they do.
    pub(crate) fn all_hold(claims: &[Self]) -> bool {
        (claims.len() > 1 && Self::pass_together(claims)) || claims.iter().all(Self::holds)
    }

    /// Which of `claims` [hold](Self::holds). If all do, that takes one multiplication by the rule's
    /// own equation, with one term for each signature and one for each distinct key.
    pub(crate) fn which_hold(claims: &[Option<Self>], rng: &mut dyn CryptoRng) -> Vec<bool> {
        let mut batch = ed25519_zebra::batch::Verifier::new();
        claims
            .iter()
            .flatten()
            .for_each(|it| batch.queue((it.key.into(), it.signature, &it.message)));
        let all_hold = batch.verify(rng).is_ok();
        claims.iter().map(|claim| claim.as_ref().is_some_and(|it| all_hold || it.holds())).collect()
    }

    fn pass_together(claims: &[Self]) -> bool {
        let messages: Vec<_> = claims.iter().map(|claim| &claim.message[..]).collect();
        let signatures: Vec<_> = claims.iter().map(|claim| claim.signature).collect();
        let keys = claims.iter().map(|claim| VerifyingKey::from_bytes(&claim.key));
        keys.collect::<Result<Vec<_>, _>>()
            .is_ok_and(|keys| ed25519_dalek::verify_batch(&messages, &signatures, &keys).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng;
    use sha2::{Digest, Sha512};

    use super::*;

    fn which_hold(claims: &[Claim]) -> Vec<bool> {
        let claims = Vec::from_iter(claims.iter().cloned().map(Some));
        Claim::which_hold(&claims, &mut ChaCha8Rng::seed_from_u64(claims.len() as u64))
    }

    /// A signature with points of small order added to its key and to its commitment.
    fn bent(key_by: usize, commitment_by: usize, content: u8) -> Claim {
        let point = |scalar: &Scalar, by: usize| {
            (EdwardsPoint::mul_base(scalar) + EIGHT_TORSION[by]).compress().0
        };
        let (secret, nonce) = (Scalar::from(9420u64), Scalar::from(u64::from(content) + 1));
        let (key, commitment) = (point(&secret, key_by), point(&nonce, commitment_by));
        let challenge =
            Sha512::digest([&commitment[..], &key, &labelled("test", &[content])].concat());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
        Claim::new(&key, "test", &[content], &[commitment, response.to_bytes()].concat()).unwrap()
    }

    #[test]
    fn a_bent_signature_gets_one_verdict_in_a_browser_on_a_relay_and_in_any_batch() {
        let every = (0..8).flat_map(|key| (0..8).map(move |commitment| (key, commitment)));
        let claims: Vec<_> =
            every.zip(0..).map(|((key, commitment), n)| bent(key, commitment, n)).collect();
        assert!(!claims.iter().all(Claim::passes_fast_check), "the libraries do differ");
        assert!(claims.iter().all(|claim| claim.meets_the_rule() && claim.holds()));
        assert!((1..6).all(|size| claims.chunks(size).all(Claim::all_hold)));
        assert!((1..6).all(|size| claims.chunks(size).flat_map(which_hold).all(|holds| holds)));
    }

    #[test]
    fn every_check_refuses_a_wrong_or_unreduced_response() {
        // Adding the group's order leaves the equation true. The extra one is the first carry.
        let (order_less_one, mut carry) = ((-Scalar::ONE).to_bytes(), 1);
        let mut unreduced = *bent(0, 0, 0).signature.s_bytes();
        for (byte, addend) in unreduced.iter_mut().zip(order_less_one) {
            [carry, *byte] =
                (u16::from(*byte) + u16::from(addend) + u16::from(carry)).to_be_bytes();
        }
        for response in [unreduced, Scalar::ONE.to_bytes()] {
            let mut claim = bent(0, 0, 0);
            claim.signature = Signature::from_components(*claim.signature.r_bytes(), response);
            assert!(!claim.holds() && !claim.meets_the_rule());
            let batch = [bent(0, 0, 1), claim];
            assert!(!Claim::all_hold(&batch));
            assert_eq!(which_hold(&batch), [true, false]);
        }
    }

    /// The batch's and the fast check's own verdicts are taken, before the rule can overrule them.
    #[test]
    fn no_faster_check_accepts_an_odd_commitment_that_the_rule_refuses() {
        let secret = Scalar::from(9420u64);
        let key = EdwardsPoint::mul_base(&secret).compress().0;
        // Every unreduced coordinate, and the lowest and highest reduced ones, with either sign.
        let high = (0xe0..=0xff).map(|lowest| (lowest, 0xff, 0x7f));
        let mut verdicts = Vec::new();
        for (lowest, middle, highest) in high.chain((0..0x20).map(|lowest| (lowest, 0, 0))) {
            for sign in [0, 0x80] {
                let mut commitment = [middle; 32];
                (commitment[0], commitment[31]) = (lowest, highest | sign);
                // This response is right if the commitment is of small order.
                let challenge =
                    Sha512::digest([&commitment[..], &key, &labelled("test", &[])].concat());
                let response = Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
                let signature = [commitment, response.to_bytes()].concat();
                let claim = Claim::new(&key, "test", &[], &signature).unwrap();
                let (rule, fast) = (claim.meets_the_rule(), claim.passes_fast_check());
                let batch = [bent(0, 0, 1), claim];
                assert!(rule || !(fast || Claim::pass_together(&batch)), "{commitment:?}");
                assert_eq!([batch[1].holds(), Claim::all_hold(&batch)], [rule; 2]);
                assert_eq!(which_hold(&batch), [true, rule]);
                verdicts.push(rule);
            }
        }
        assert!(verdicts.contains(&true) && verdicts.contains(&false));
    }

    #[test]
    fn weak_and_unreduced_keys_are_refused_outright() {
        for key in EIGHT_TORSION.map(|point| point.compress().0).into_iter().chain([[0xff; 32]]) {
            let mut other_sign = key;
            other_sign[31] ^= 0x80;
            assert!(
                [key, other_sign].iter().all(|key| Claim::new(key, "", &[], &[0; 64]).is_none())
            );
        }
    }
}
