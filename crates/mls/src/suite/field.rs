//! The encoding of the coordinates that both kinds of public key consist of.

/// Whether these little-endian bytes are less than 2^255 - 19, and so are their value's one encoding.
pub(super) fn is_reduced(coordinate: &[u8; 32]) -> bool {
    let [lowest, middle @ .., highest] = *coordinate;
    highest < 0x7f || (highest == 0x7f && (middle != [0xff; 30] || lowest < 0xed))
}
