//! The TLS presentation language, with the RFC's variable-length vectors (§2.1).
//!
//! Decoding accepts only what encoding would produce, so a value has one encoding and can be
//! hashed from either form. It allocates in proportion to the input, never to a claimed length.

use crate::error::Malformed;

/// The most bytes that a vector can hold.
pub const MAX_LENGTH: usize = (1 << 30) - 1;

/// The most items that a decoded list can hold: one for each leaf of the widest tree. An item may
/// take a hundred times more memory than wire, so this bounds what a list of tiny ones can cost.
pub const MAX_ITEMS: usize = 1 << 16;

/// A value with an encoding.
pub trait Encode {
    /// Appends the encoding. Panics on a vector of more than [`MAX_LENGTH`] bytes.
    fn encode(&self, out: &mut Vec<u8>);

    /// The encoding alone.
    fn encoded(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.encode(&mut out);
        out
    }
}

/// A value that can be read from untrusted bytes.
pub trait Decode: Sized {
    /// Reads one value.
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed>;

    /// Reads one value that must fill `bytes`.
    fn decode_all(bytes: &[u8]) -> Result<Self, Malformed> {
        Reader::whole(bytes, Self::decode)
    }
}

/// The unread part of an input.
#[derive(Clone, Copy, Debug)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    pub(crate) fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Runs `read`, which must use up `bytes`.
    pub(crate) fn whole<T, E: From<Malformed>>(
        bytes: &'a [u8],
        read: impl FnOnce(&mut Self) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut reader = Self(bytes);
        let value = read(&mut reader)?;
        if reader.is_empty() { Ok(value) } else { Err(Malformed::TrailingBytes.into()) }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn rest(&self) -> &'a [u8] {
        self.0
    }

    pub(crate) fn read<T: Decode>(&mut self) -> Result<T, Malformed> {
        T::decode(self)
    }

    pub(crate) fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let (array, rest) = self.0.split_first_chunk().ok_or(Malformed::Truncated)?;
        self.0 = rest;
        Ok(*array)
    }

    pub(crate) fn byte(&mut self) -> Result<u8, Malformed> {
        self.array().map(|[byte]| byte)
    }

    /// The presence byte of an `optional`.
    pub(crate) fn flag(&mut self) -> Result<bool, Malformed> {
        match self.byte()? {
            byte @ (0 | 1) => Ok(byte == 1),
            _ => Err(Malformed::Discriminant),
        }
    }

    /// A vector's header.
    pub(crate) fn length(&mut self) -> Result<usize, Malformed> {
        let first = self.byte()?;
        let (more, least) = match first >> 6 {
            0 => return Ok(first.into()),
            1 => (1, 1 << 6),
            2 => (3, 1 << 14),
            _ => return Err(Malformed::Length),
        };
        let mut length = usize::from(first & 0x3f);
        for _ in 0..more {
            length = length << 8 | usize::from(self.byte()?);
        }
        if length >= least { Ok(length) } else { Err(Malformed::Length) }
    }

    /// A vector's bytes.
    pub(crate) fn opaque(&mut self) -> Result<&'a [u8], Malformed> {
        let length = self.length()?;
        self.0.split_off(..length).ok_or(Malformed::Truncated)
    }

    /// A vector that must have `N` bytes.
    pub(crate) fn opaque_array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        self.opaque()?.try_into().map_err(|_| Malformed::Length)
    }
}

/// A vector's header.
pub(crate) struct Length([u8; 4], usize);

impl Length {
    pub(crate) fn of(length: usize) -> Self {
        assert!(length <= MAX_LENGTH, "a vector of {length} bytes cannot be encoded");
        let (prefix, start) = match length {
            ..0x40 => (0, 3),
            0x40..0x4000 => (0x4000, 2),
            _ => (0x8000_0000, 0),
        };
        Self((length as u32 | prefix).to_be_bytes(), start)
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0[self.1..]
    }
}

/// Appends a vector of whatever `body` appends.
pub(crate) fn encode_vector(out: &mut Vec<u8>, body: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    body(out);
    let header = Length::of(out.len() - start);
    out.splice(start..start, header.as_bytes().iter().copied());
}

macro_rules! integers {
    ($($int:ty),*) => {$(
        impl Encode for $int {
            fn encode(&self, out: &mut Vec<u8>) {
                out.extend(self.to_be_bytes());
            }
        }

        impl Decode for $int {
            fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
                reader.array().map(Self::from_be_bytes)
            }
        }
    )*};
}

integers!(u16, u32, u64);

/// An array has no header. A slice or a `Vec` has one.
impl<const N: usize> Encode for [u8; N] {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }
}

impl<const N: usize> Decode for [u8; N] {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        reader.array()
    }
}

impl Encode for [u8] {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(Length::of(self.len()).as_bytes());
        out.extend_from_slice(self);
    }
}

impl Encode for Vec<u8> {
    fn encode(&self, out: &mut Vec<u8>) {
        self[..].encode(out);
    }
}

impl Decode for Vec<u8> {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        reader.opaque().map(Vec::from)
    }
}

impl<T: Encode> Encode for Vec<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        encode_vector(out, |out| self.iter().for_each(|item| item.encode(out)));
    }
}

impl<T: Decode> Decode for Vec<T> {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (mut body, mut items) = (Reader(reader.opaque()?), Vec::new());
        while !body.is_empty() {
            if items.len() == MAX_ITEMS {
                return Err(Malformed::TooLarge);
            }
            items.push(body.read()?);
        }
        Ok(items)
    }
}

impl<T: Encode> Encode for Option<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.is_some().into());
        self.iter().for_each(|value| value.encode(out));
    }
}

impl<T: Decode> Decode for Option<T> {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        reader.flag()?.then(|| reader.read()).transpose()
    }
}

impl<T: Encode + ?Sized> Encode for &T {
    fn encode(&self, out: &mut Vec<u8>) {
        (**self).encode(out);
    }
}

impl<A: Decode, B: Decode> Decode for (A, B) {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok((reader.read()?, reader.read()?))
    }
}

impl<A: Encode, B: Encode> Encode for (A, B) {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
        self.1.encode(out);
    }
}

/// Declares a struct whose encoding is that of its fields, in order.
macro_rules! wire_struct {
    ($(#[$meta:meta])* $vis:vis struct $name:ident($inner_vis:vis $inner:ty);) => {
        $(#[$meta])*
        $vis struct $name($inner_vis $inner);
        $crate::codec::wire_struct!(@codec $name 0);
    };
    ($(#[$meta:meta])* $vis:vis struct $name:ident {
        $($(#[$field_meta:meta])* $field_vis:vis $field:ident: $type:ty,)*
    }) => {
        $(#[$meta])*
        $vis struct $name {
            $($(#[$field_meta])* $field_vis $field: $type,)*
        }
        $crate::codec::wire_struct!(@codec $name $($field)*);
    };
    (@codec $name:ident $($field:tt)*) => {
        impl $crate::codec::Encode for $name {
            fn encode(&self, out: &mut Vec<u8>) {
                $($crate::codec::Encode::encode(&self.$field, out);)*
            }
        }

        impl $crate::codec::Decode for $name {
            fn decode(
                reader: &mut $crate::codec::Reader<'_>,
            ) -> Result<Self, $crate::error::Malformed> {
                Ok(Self { $($field: reader.read()?,)* })
            }
        }
    };
}

/// Declares an enum that is encoded as one of the given tags, followed by its variant's value.
macro_rules! wire_enum {
    ($(#[$meta:meta])* $vis:vis enum $name:ident: $tag_type:ty {
        $($(#[$variant_meta:meta])* $variant:ident $(($value:ident: $type:ty))? = $tag:literal,)*
    }) => {
        $(#[$meta])*
        $vis enum $name {
            $($(#[$variant_meta])* $variant $(($type))?,)*
        }

        impl $crate::codec::Encode for $name {
            fn encode(&self, out: &mut Vec<u8>) {
                match self {
                    $(Self::$variant $(($value))? => {
                        out.extend(<$tag_type>::to_be_bytes($tag));
                        $($crate::codec::Encode::encode($value, out);)?
                    })*
                }
            }
        }

        impl $crate::codec::Decode for $name {
            fn decode(
                reader: &mut $crate::codec::Reader<'_>,
            ) -> Result<Self, $crate::error::Malformed> {
                match <$tag_type>::from_be_bytes(reader.array()?) {
                    $($tag => Ok(Self::$variant $((reader.read::<$type>()?))?),)*
                    _ => Err($crate::error::Malformed::Discriminant),
                }
            }
        }
    };
}

pub(crate) use {wire_enum, wire_struct};

impl<T: Encode> Encode for Box<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        (**self).encode(out);
    }
}

impl<T: Decode> Decode for Box<T> {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        reader.read().map(Box::new)
    }
}
