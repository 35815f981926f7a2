//! A device noted when it last had each group's records, and not whether its clock was then fast.
//! Until it next has them, the check of a gap must assume that it was.

use std::collections::BTreeMap;

use zeroize::Zeroizing;

use crate::store::{Key, LoadError, Part, encode};

pub(super) fn distrust(pairs: &mut BTreeMap<Key, Zeroizing<Vec<u8>>>) -> Result<(), LoadError> {
    let check = |key: &Key| match key {
        Key::Group(group, Part::Header) => Some(Key::Group(*group, Part::GapCheck)),
        _ => None,
    };
    let value = encode(&(Some(0u64), None::<()>));
    let keys = Vec::from_iter(pairs.keys().filter_map(check));
    pairs.extend(keys.into_iter().map(|key| (key, value.clone().into())));
    Ok(())
}
