//! Pre-shared keys (§8.4).

use crate::codec::Encode;
use crate::error::{Error, Malformed, Missing};
use crate::suite::{Secret, SecretBytes};
use crate::wire::{Psk, PskId};

/// A key that the members came to share outside MLS.
#[derive(Clone, Debug)]
pub struct ExternalPsk {
    /// The name by which proposals refer to it.
    pub id: Vec<u8>,
    /// The key.
    pub secret: SecretBytes,
}

pub(crate) fn find_external_psk<'a>(held: &'a [ExternalPsk], psk: &Psk) -> Option<&'a [u8]> {
    let Psk::External(id) = psk else { return None };
    held.iter().find(|held| held.id == *id).map(|held| &*held.secret)
}

/// Chains the keys that `ids` name, in order.
pub(crate) fn psk_secret<'a>(
    ids: &[PskId],
    find: impl Fn(&Psk) -> Option<&'a [u8]>,
) -> Result<Secret, Error> {
    let count = u16::try_from(ids.len()).map_err(|_| Malformed::TooLarge)?;
    let mut secret = Secret::zero();
    for (index, id) in (0..count).zip(ids) {
        let extracted = Secret::zero().extract(find(&id.psk).ok_or(Missing::Psk)?);
        let input = extracted.expand(b"derived psk", &(id, (index, count)).encoded());
        secret = input.extract(secret.expose());
    }
    Ok(secret)
}
