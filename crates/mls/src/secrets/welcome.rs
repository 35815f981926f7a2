//! Sealing and opening a Welcome (§12.4.3.1).

use rand_core::CryptoRng;

use super::key_package::KeyPackageSecrets;
use super::key_schedule::welcome_secret;
use super::psk::{ExternalPsk, find_external_psk, psk_secret};
use crate::codec::{Decode, Encode, wire_struct};
use crate::error::{Error, Unreadable, Violation};
use crate::suite::{AeadKey, CIPHER_SUITE, HpkePublicKey, Secret, SecretBytes};
use crate::wire::{
    EncryptedGroupSecrets, GroupInfo, HpkeCiphertext, KeyPackageRef, PskId, Welcome,
};

const LABEL: &str = "Welcome";

wire_struct! {
    /// What a Welcome holds for one joiner.
    pub(crate) struct GroupSecrets {
        pub(crate) joiner_secret: Secret,
        pub(crate) path_secret: Option<Secret>,
        pub(crate) psks: Vec<PskId>,
    }
}

fn group_info_key(joiner_secret: &Secret, psk_secret: &Secret) -> AeadKey {
    AeadKey::derive(&welcome_secret(joiner_secret, psk_secret).expander(), &[])
}

/// Each joiner comes with the name of its key package, and that package's init key.
pub(crate) fn seal_welcome<'a>(
    info: &GroupInfo,
    joiner_secret: &Secret,
    psk_secret: &Secret,
    joiners: impl Iterator<Item = (KeyPackageRef, &'a [u8], GroupSecrets)>,
    rng: &mut dyn CryptoRng,
) -> Result<Welcome, Violation> {
    let encrypted_group_info = group_info_key(joiner_secret, psk_secret).seal(&[], info.encoded());
    let seal = |(name, init_key, secrets): (KeyPackageRef, &[u8], GroupSecrets)| {
        let length = 2 * Secret::ENCODED_LEN + 1 + secrets.psks.encoded().len();
        let plaintext = SecretBytes::written(length, |out| secrets.encode(out));
        let (kem_output, ciphertext) =
            HpkePublicKey::parse(init_key)?.seal(LABEL, &encrypted_group_info, &plaintext, rng)?;
        let encrypted_group_secrets = HpkeCiphertext { kem_output, ciphertext };
        Some(EncryptedGroupSecrets { new_member: name.0.to_vec(), encrypted_group_secrets })
    };
    let secrets = joiners.map(seal).collect::<Option<_>>().ok_or(Violation::PublicKey)?;
    Ok(Welcome { cipher_suite: CIPHER_SUITE, secrets, encrypted_group_info })
}

/// Returns the group info, which is not yet verified, the joiner's secrets and the PSK secret.
pub(crate) fn open_welcome(
    welcome: &Welcome,
    package: &KeyPackageSecrets,
    psks: &[ExternalPsk],
) -> Result<(GroupInfo, GroupSecrets, Secret), Error> {
    if welcome.cipher_suite != CIPHER_SUITE {
        return Err(Violation::CipherSuite.into());
    }
    let entry = welcome.entry(&package.reference()).ok_or(Unreadable::NotWelcomed)?;
    let HpkeCiphertext { kem_output, ciphertext } = &entry.encrypted_group_secrets;
    let secrets =
        package.init_key().open(LABEL, &welcome.encrypted_group_info, kem_output, ciphertext);
    let secrets = GroupSecrets::decode_all(&secrets.ok_or(Unreadable::Welcome)?)?;
    let psk_secret = psk_secret(&secrets.psks, |psk| find_external_psk(psks, psk))?;
    let key = group_info_key(&secrets.joiner_secret, &psk_secret);
    let info = key.open(&[], &welcome.encrypted_group_info).ok_or(Unreadable::Welcome)?;
    Ok((GroupInfo::decode_all(&info)?, secrets, psk_secret))
}
