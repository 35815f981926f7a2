//! Format 27 adds to each revocation who linked its revoker, which is not known of earlier ones.

use super::Pairs;
use crate::store::{Key, LoadError, encode};

pub(super) fn add_links(pairs: &mut Pairs) -> Result<(), LoadError> {
    let revocations = pairs.iter_mut().filter(|(key, _)| matches!(key, Key::Revocation(_)));
    revocations.for_each(|(_, value)| value.extend(encode(&None::<()>)));
    Ok(())
}
