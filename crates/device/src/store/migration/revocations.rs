//! A revocation used to be kept without the time at which it was learnt.

use std::collections::BTreeMap;

use zeroize::Zeroizing;

use crate::store::{Key, LoadError, encode};

pub(super) fn add_times(pairs: &mut BTreeMap<Key, Zeroizing<Vec<u8>>>) -> Result<(), LoadError> {
    let unknown = encode(&(0u64, 0u64, false));
    let known = pairs.iter_mut().filter(|(key, _)| matches!(key, Key::Revocation(_)));
    known.for_each(|(_, value)| value.extend(&unknown));
    Ok(())
}
