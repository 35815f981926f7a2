//! Account, device and group ids: sixteen bytes, written as 32 hex digits.

use std::fmt;
use std::str::FromStr;

use hawser_mls::rand_core::CryptoRng;
use hawser_mls::{MemberId, hash};

use crate::handle;
use crate::wire::{AccountId, DeviceId, GroupId};

/// Text or bytes that are not an id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("an id is 16 bytes, written as 32 hex digits")]
pub struct BadId;

macro_rules! id {
    ($name:ident) => {
        impl $name {
            /// The id with these bytes.
            pub const fn from_bytes(bytes: [u8; 16]) -> Self {
                let number = u128::from_be_bytes(bytes);
                Self { high: (number >> 64) as u64, low: number as u64 }
            }

            /// The id's bytes.
            pub const fn to_bytes(self) -> [u8; 16] {
                ((self.high as u128) << 64 | self.low as u128).to_be_bytes()
            }
        }

        impl TryFrom<&[u8]> for $name {
            type Error = BadId;

            fn try_from(bytes: &[u8]) -> Result<Self, BadId> {
                bytes.try_into().map(Self::from_bytes).map_err(|_| BadId)
            }
        }

        impl FromStr for $name {
            type Err = BadId;

            fn from_str(text: &str) -> Result<Self, BadId> {
                if text.len() != 32 || !text.bytes().all(|digit| digit.is_ascii_hexdigit()) {
                    return Err(BadId);
                }
                let number = u128::from_str_radix(text, 16).map_err(|_| BadId)?;
                Ok(Self::from_bytes(number.to_be_bytes()))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{:016x}{:016x}", self.high, self.low)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}({:08x})", stringify!($name), self.high >> 32)
            }
        }
    };
}

id!(AccountId);
id!(DeviceId);
id!(GroupId);

impl AccountId {
    /// A new id for an account with this handle.
    pub fn random(handle: &str, rng: &mut impl CryptoRng) -> Self {
        let mut seed = [0; 16];
        rng.fill_bytes(&mut seed);
        Self::from_seed(handle, &seed)
    }

    /// The same from a seed, for those who must be able to make it again.
    pub fn from_seed(handle: &str, seed: &[u8]) -> Self {
        let parts = [b"hawser account", &hash(&[seed])[..], handle.as_bytes()];
        Self::from_bytes(in_partition(&parts, handle::partition(&handle::skeleton(handle))))
    }

    /// The number that decides which shard holds the account.
    pub const fn partition(self) -> u16 {
        self.low as u16
    }
}

impl DeviceId {
    /// The id of the device that has this public key in this account. No other key can claim it.
    pub fn of(account: AccountId, key: &[u8]) -> Self {
        let parts = [b"hawser device", &account.to_bytes()[..], key];
        Self::from_bytes(in_partition(&parts, account.partition()))
    }

    /// Its account's [partition](AccountId::partition).
    pub const fn partition(self) -> u16 {
        self.low as u16
    }
}

fn in_partition(parts: &[&[u8]], partition: u16) -> [u8; 16] {
    let (digest, mut id) = (hash(parts), [0; 16]);
    id[..14].copy_from_slice(&digest[..14]);
    id[14..].copy_from_slice(&partition.to_be_bytes());
    id
}

impl From<MemberId> for DeviceId {
    fn from(id: MemberId) -> Self {
        Self::from_bytes(id.0)
    }
}

impl From<DeviceId> for MemberId {
    fn from(id: DeviceId) -> Self {
        Self(id.to_bytes())
    }
}

const OWN_CHANNEL: &[u8; 7] = b"devices";

impl GroupId {
    /// A new id for a group that is to be ordered from this region.
    pub fn random(home: u8, rng: &mut impl CryptoRng) -> Self {
        let mut bytes = [home; 16];
        rng.fill_bytes(&mut bytes[1..]);
        Self::from_bytes(bytes)
    }

    /// The same for a group of one person's devices alone, which no app lists.
    pub fn own_channel(home: u8, rng: &mut impl CryptoRng) -> Self {
        let mut bytes = Self::random(home, rng).to_bytes();
        bytes[1..8].copy_from_slice(OWN_CHANNEL);
        Self::from_bytes(bytes)
    }

    /// Whether it has the form of [such a group's](Self::own_channel). Anybody can make one that does.
    pub fn is_own_channel(self) -> bool {
        self.to_bytes()[1..8] == *OWN_CHANNEL
    }

    /// The number by which its members are brought to one edge.
    pub fn affinity(self) -> u32 {
        u128::from_le_bytes(self.to_bytes()) as u32
    }

    /// The region that orders the group when all is well.
    pub const fn home(self) -> u8 {
        self.to_bytes()[0]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_survives_being_written_and_read() {
        let id = GroupId::from_bytes(std::array::from_fn(|i| 2 + i as u8));
        assert_eq!(id.to_string(), "02030405060708090a0b0c0d0e0f1011");
        assert_eq!(id.to_string().parse(), Ok(id));
        assert_eq!(id.home(), 2);
        assert_eq!("+2030405060708090a0b0c0d0e0f1011".parse::<GroupId>(), Err(BadId));
    }
}
