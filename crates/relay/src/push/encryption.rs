//! Message encryption for Web Push (RFC 8291), as one `aes128gcm` record (RFC 8188).

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::agreement::{ECDH_P256, PrivateKey, UnparsedPublicKey, agree};
use aws_lc_rs::error::Unspecified;
use aws_lc_rs::hkdf::{HKDF_SHA256, KeyType, Salt};
use hawser_protocol::wire::PushSubscription;

const RECORD_BYTES: u32 = 4096;
/// Every payload is padded to this, plus the app's URL, so that its length tells the service nothing.
const PADDED_BYTES: usize = 384;

/// A push's body, or `None` if the subscription's key is not a point on the curve.
pub(crate) fn encrypt(to: &PushSubscription, plaintext: Vec<u8>) -> Option<Vec<u8>> {
    let key = PrivateKey::generate(&ECDH_P256).ok()?;
    encrypt_with(to, plaintext, PADDED_BYTES + to.app_url.len(), &key, rand::random()).ok()
}

fn encrypt_with(
    to: &PushSubscription,
    mut record: Vec<u8>,
    padded_bytes: usize,
    key: &PrivateKey,
    salt: [u8; 16],
) -> Result<Vec<u8>, Unspecified> {
    let public = key.compute_public_key()?;
    let info = [b"WebPush: info\0", &to.p256dh[..], public.as_ref()];
    let theirs = UnparsedPublicKey::new(&ECDH_P256, &to.p256dh);
    let secret: [u8; 32] = agree(key, theirs, Unspecified, |shared| hkdf(&to.auth, shared, &info))?;
    let content_key: [u8; 16] = hkdf(&salt, &secret, &[b"Content-Encoding: aes128gcm\0"])?;
    let nonce =
        Nonce::assume_unique_for_key(hkdf(&salt, &secret, &[b"Content-Encoding: nonce\0"])?);

    // This delimiter marks the last record.
    record.push(2);
    record.resize(record.len().max(padded_bytes), 0);
    let cipher = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &content_key)?);
    cipher.seal_in_place_append_tag(nonce, Aad::empty(), &mut record)?;
    let key_id = public.as_ref();
    Ok([&salt[..], &RECORD_BYTES.to_be_bytes(), &[key_id.len() as u8], key_id, &record].concat())
}

fn hkdf<const N: usize>(
    salt: &[u8],
    secret: &[u8],
    info: &[&[u8]],
) -> Result<[u8; N], Unspecified> {
    struct Length(usize);
    impl KeyType for Length {
        fn len(&self) -> usize {
            self.0
        }
    }
    let mut output = [0; N];
    Salt::new(HKDF_SHA256, salt).extract(secret).expand(info, Length(N))?.fill(&mut output)?;
    Ok(output)
}

#[cfg(test)]
mod tests {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};

    use super::*;

    fn bytes(text: &str) -> Vec<u8> {
        BASE64_URL_SAFE_NO_PAD.decode(text).unwrap()
    }

    #[test]
    fn the_example_in_rfc_8291_section_5_is_reproduced_and_a_point_off_the_curve_is_refused() {
        let mut p256dh = bytes(
            "BCVxsr7N_eNgVRqvHtD0zTZsEc6-VV-JvLexhqUzORcxaOzi6-AYWXvTBHm4bjyPjs7Vd8pZGH6SRpkNtoIAiw4",
        );
        let auth = bytes("BTBZMqHH6r4Tts7J_aSIgg").into();
        let to = PushSubscription { p256dh: p256dh.clone().into(), auth, ..Default::default() };
        let key = bytes("yfWPiYE-n46HLnH0KqZOF1fJJU3MYrct3AELtAQ-oRw");
        let key = PrivateKey::from_private_key(&ECDH_P256, &key).unwrap();
        let salt = bytes("DGv6ra1nlYgDCS1FRnbzlw").try_into().unwrap();
        let plaintext = b"When I grow up, I want to be a watermelon".to_vec();
        let expected = bytes(
            "DGv6ra1nlYgDCS1FRnbzlwAAEABBBP4z9KsN6nGRTbVYI_c7VJSPQTBtkgcy27mlmlMoZIIgDll6e3vCYLocInmYWAmS6T\
             lzAC8wEqKK6PBru3jl7A_yl95bQpu6cVPTpK4Mqgkf1CXztLVBSt2Ks3oZwbuwXPXLWyouBWLVWGNWQexSgSxsj_Qulcy4a-fN",
        );
        assert_eq!(encrypt_with(&to, plaintext, 0, &key, salt), Ok(expected));

        p256dh[64] ^= 1;
        assert_eq!(encrypt(&PushSubscription { p256dh: p256dh.into(), ..to }, Vec::new()), None);
    }
}
