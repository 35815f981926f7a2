//! Format 27 adds to each revocation who linked its revoker, which is not known of earlier ones.

use super::Pairs;
use crate::store::{Key, LoadError, encode};

pub(super) fn add_links(pairs: &mut Pairs) -> Result<(), LoadError> {
    let revocations = pairs.iter_mut().filter(|(key, _)| matches!(key, Key::Revocation(_)));
    revocations.for_each(|(_, value)| value.extend(encode(&None::<()>)));
    Ok(())
}

#[cfg(test)]
mod tests {
    use hawser_protocol::DeviceId;
    use hawser_protocol::wire::Revocation;

    use super::*;
    use crate::revocations::Revocations;

    #[test]
    fn an_earlier_releases_revocation_is_still_known() {
        let (device, evidence) = (DeviceId::default(), Revocation::default());
        let key = Key::Revocation(device);
        let mut pairs = Pairs::from([(key.clone(), encode(&(7u64, Some(&evidence), true)).into())]);
        add_links(&mut pairs).unwrap();
        let mut known = Revocations::default();
        known.load(device, &pairs[&key]).unwrap();
        assert_eq!((known.evidence(device), known.was_asked_for(device)), (Some(&evidence), true));
    }
}
