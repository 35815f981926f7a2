//! A stand-in for the next release, with which rolling upgrades are tested.
//!
//! Its formats are this release's with every bit inverted, so this release can read none of them. All
//! of ours begin with a byte below 0x80, which tells the two apart. Without the `planted-bugs` feature
//! these functions do nothing. With it, `HAWSER_PLANT=next_release` makes a program the stand-in.

use std::borrow::Cow;

use bytes::Bytes;

use crate::version::{VERSION, Versions};

/// Whether a program with these versions is the stand-in.
#[inline]
pub fn reads(versions: Versions) -> bool {
    cfg!(feature = "planted-bugs") && versions.newest > VERSION
}

/// Whether it is, and its own formats are in force.
#[inline]
pub fn writes(versions: Versions) -> bool {
    cfg!(feature = "planted-bugs") && versions.in_force > VERSION
}

/// Turns either format into the other.
pub fn invert(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().map(|byte| !byte).collect()
}

/// Puts bytes of this release's into the format that is in force.
#[inline]
pub fn encode(versions: Versions, bytes: Bytes) -> Bytes {
    if writes(versions) { invert(&bytes).into() } else { bytes }
}

/// The same for a part of a buffer.
#[inline]
pub fn encode_in_place(versions: Versions, bytes: &mut [u8]) {
    if writes(versions) {
        bytes.iter_mut().for_each(|byte| *byte = !*byte);
    }
}

/// Undoes [`encode`], if this program can.
#[inline]
pub fn decode(versions: Versions, bytes: Bytes) -> Bytes {
    match decode_slice(versions, &bytes) {
        Cow::Owned(decoded) => decoded.into(),
        Cow::Borrowed(_) => bytes,
    }
}

/// The same for borrowed bytes.
#[inline]
pub fn decode_slice(versions: Versions, bytes: &[u8]) -> Cow<'_, [u8]> {
    if reads(versions) && bytes.first() >= Some(&0x80) {
        invert(bytes).into()
    } else {
        bytes.into()
    }
}
