//! The RFC's presentation language (§2.1), and the hook by which a test alters what is written.

/// Concatenates byte strings of any type.
macro_rules! cat {
    ($($part:expr),* $(,)?) => { [$(&$part[..]),*].concat() };
}
pub(crate) use cat;

/// The header of a vector of `length` bytes.
pub(crate) fn header(length: usize) -> Vec<u8> {
    match length {
        0..0x40 => vec![length as u8],
        0x40..0x4000 => (length as u16 | 0x4000).to_be_bytes().to_vec(),
        _ => (length as u32 | 0x8000_0000).to_be_bytes().to_vec(),
    }
}

pub(crate) fn opaque(bytes: &[u8]) -> Vec<u8> {
    cat![header(bytes.len()), bytes]
}

pub(crate) fn list<T>(items: &[T], encode: impl Fn(&T) -> Vec<u8>) -> Vec<u8> {
    opaque(&items.iter().flat_map(encode).collect::<Vec<u8>>())
}

pub(crate) fn codes(codes: &[u16]) -> Vec<u8> {
    list(codes, |code| code.to_be_bytes().to_vec())
}

pub(crate) fn optional(value: Option<Vec<u8>>) -> Vec<u8> {
    value.map_or(vec![0], |value| cat![[1], value])
}

/// An extension's type and data.
pub(crate) type Extension = (u16, Vec<u8>);

pub(crate) fn extensions(extensions: &[Extension]) -> Vec<u8> {
    list(extensions, |(kind, data)| cat![kind.to_be_bytes(), opaque(data)])
}

/// Wraps `body` as an `MLSMessage`.
pub(crate) fn envelope(wire_format: u8, body: &[u8]) -> Vec<u8> {
    cat![[0, 1, 0, wire_format], body]
}

/// Reads input that is known to be well formed, and panics on any other.
pub(crate) struct Reader<'a>(pub(crate) &'a [u8]);

impl<'a> Reader<'a> {
    pub(crate) fn take(&mut self, length: usize) -> &'a [u8] {
        self.0.split_off(..length).expect("well-formed input")
    }

    pub(crate) fn number(&mut self, length: usize) -> u64 {
        self.take(length).iter().fold(0, |number, &byte| number << 8 | u64::from(byte))
    }

    pub(crate) fn opaque(&mut self) -> Vec<u8> {
        let width = 1 << (self.0[0] >> 6);
        let length = self.number(width) & ((1 << (8 * width - 2)) - 1);
        self.take(length as usize).to_vec()
    }

    pub(crate) fn list<T>(&mut self, read: impl Fn(&mut Reader) -> T) -> Vec<T> {
        let bytes = self.opaque();
        let mut items = Reader(&bytes);
        std::iter::from_fn(|| (!items.0.is_empty()).then(|| read(&mut items))).collect()
    }

    pub(crate) fn codes(&mut self) -> Vec<u16> {
        self.list(|item| item.number(2) as u16)
    }

    pub(crate) fn extensions(&mut self) -> Vec<Extension> {
        self.list(|item| (item.number(2) as u16, item.opaque()))
    }
}

/// A change made to one value while a message is built. All that follows is computed from the
/// changed value. The default changes nothing.
pub(crate) struct Edit<'a, T>(Box<dyn Fn(&mut T) + 'a>);

pub(crate) fn edit<'a, T>(change: impl Fn(&mut T) + 'a) -> Edit<'a, T> {
    Edit(Box::new(change))
}

/// Flips the lowest bit of the first byte.
pub(crate) fn flip() -> Edit<'static, Vec<u8>> {
    edit(|bytes: &mut Vec<u8>| bytes[0] ^= 1)
}

impl<T> Edit<'_, T> {
    pub(crate) fn apply(&self, mut value: T) -> T {
        self.0(&mut value);
        value
    }
}

impl<T> Default for Edit<'_, T> {
    fn default() -> Self {
        edit(|_| ())
    }
}
