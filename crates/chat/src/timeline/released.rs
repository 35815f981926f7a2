//! Timeline entries as release 0.1.0 stored them.
//!
//! To change the layout of a [`Kind`], copy the released enum here and convert it.

use hawser_device::LoadError;
use hawser_device::internal::decode;

use crate::timeline::{Entry, Kind};

pub(crate) fn read(bytes: &[u8]) -> Result<Entry, LoadError> {
    let (group, time_ms, ends, kind): (_, _, _, Kind) = decode(bytes)?;
    Ok(Entry { group, time_ms, ends, kind })
}
