//! The numbers by which a plan names things. All count from 0 without gaps.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::error::Error;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($number:ty), $noun:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $number);

        impl $name {
            /// The number, for indexing.
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{} {}", $noun, self.0)
            }
        }
    };
}

id!(
    /// A device. Those of region 0 come first, then those of 1 and of 2.
    DeviceId(u32),
    "device"
);
id!(
    /// A group. The unnamed ones come first, smallest first; then the named, in the file's order.
    GroupId(u32),
    "group"
);
id!(
    /// A request for a key change. Those of the groups' pasts come first; then the rest, by time.
    RequestId(u32),
    "request"
);
id!(
    /// Region 0, 1 or 2.
    Region(u8),
    "region"
);

/// One share of the devices, when several machines play a workload together. Written `I/N`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// Which share, from 0.
    pub index: u32,
    /// How many shares there are.
    pub count: u32,
}

impl Part {
    /// All the devices.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// The one of `count` parts that plays `device`, out of `devices`.
    pub fn of(device: DeviceId, devices: u32, count: u32) -> Self {
        let index = ((u64::from(device.0) + 1) * u64::from(count) - 1) / u64::from(devices);
        Self { index: index as u32, count }
    }

    /// This part's device numbers, out of `devices`. All but two parts lie within one region.
    pub fn range(self, devices: u32) -> Range<u32> {
        let edge = |index| (u64::from(devices) * u64::from(index) / u64::from(self.count)) as u32;
        edge(self.index)..edge(self.index + 1)
    }
}

impl FromStr for Part {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        text.split_once('/')
            .and_then(|(i, n)| Some(Self { index: i.parse().ok()?, count: n.parse().ok()? }))
            .filter(|part| part.index < part.count)
            .ok_or_else(|| Error::invalid("--part", "I/N, with I from 0 to N - 1"))
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index, self.count)
    }
}
