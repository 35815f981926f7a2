//! Undoes the ways in which programs print bytes.

/// Sixteen bytes take this many characters in base64, and more in the others.
const SHORTEST: usize = 22;

type Scan<'a> = &'a dyn Fn(&[u8]) -> Option<&'static str>;

/// Gives each decoding of each run of text in `bytes` to `scan`, until it finds something. Returns
/// that, and the encoding.
pub(super) fn find(bytes: &[u8], scan: Scan<'_>) -> Option<(&'static str, &'static str)> {
    texts(bytes).find_map(|text| {
        let named = |found: Option<&'static str>, encoding| found.map(|what| (what, encoding));
        named(digits(text, 4, hex_digit, scan), "in hex")
            .or_else(|| named(digits(text, 6, base64_digit, scan), "in base64"))
            .or_else(|| named(scan(&list(text)), "as a list of numbers"))
            .or_else(|| named(scan(&unescaped(text)), "as an escaped string"))
    })
}

/// The runs of printable characters that are long enough to matter. Ciphertext has almost none, and
/// looking back from the far end of each candidate skips most of it unread.
fn texts(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let binary = |byte: &u8| !matches!(byte, b' '..=b'~' | b'\n' | b'\r');
    std::iter::from_fn(move || {
        while let Some(last) = bytes.get(..SHORTEST)?.iter().rposition(binary) {
            bytes = &bytes[last + 1..];
        }
        let text;
        (text, bytes) = bytes.split_at(bytes.iter().position(binary).unwrap_or(bytes.len()));
        Some(text)
    })
}

fn hex_digit(byte: u8) -> Option<u8> {
    char::from(byte).to_digit(16).map(|digit| digit as u8)
}

/// Either alphabet: the standard one, or that for URLs.
fn base64_digit(byte: u8) -> Option<u8> {
    match byte {
        b'A'..=b'Z' => Some(byte - b'A'),
        b'a'..=b'z' => Some(byte - b'a' + 26),
        b'0'..=b'9' => Some(byte - b'0' + 52),
        b'+' | b'-' => Some(62),
        b'/' | b'_' => Some(63),
        _ => None,
    }
}

/// Decodes digits of `bits` each, from every digit at which a byte could start. Whatever is no
/// digit is passed over, which takes care of line breaks and separators.
fn digits(
    text: &[u8],
    bits: u32,
    digit: fn(u8) -> Option<u8>,
    scan: Scan<'_>,
) -> Option<&'static str> {
    let values: Vec<u8> = text.iter().filter_map(|&byte| digit(byte)).collect();
    let alignments = 8 >> bits.trailing_zeros();
    (0..alignments).find_map(|skip| {
        let (mut decoded, mut held, mut count) = (Vec::with_capacity(values.len()), 0u32, 0);
        for &value in values.iter().skip(skip) {
            (held, count) = (held << bits | u32::from(value), count + bits);
            if count >= 8 {
                count -= 8;
                decoded.push((held >> count) as u8);
            }
        }
        scan(&decoded)
    })
}

/// `[12, 255, 7]`, as `{:?}` and JSON print bytes.
fn list(text: &[u8]) -> Vec<u8> {
    let numbers = text.split(|byte| !byte.is_ascii_digit()).filter(|number| !number.is_empty());
    let append = |sum: u8, digit: &u8| sum.wrapping_mul(10).wrapping_add(digit - b'0');
    numbers.map(|number| number.iter().fold(0, append)).collect()
}

/// `b"\x0c\xffa"`, as `{:?}` prints `Bytes`.
fn unescaped(mut text: &[u8]) -> Vec<u8> {
    let mut decoded = Vec::with_capacity(text.len());
    loop {
        let (byte, length) = match *text {
            [b'\\', b'x', high, low, ..] => {
                (hex_digit(high).unwrap_or(0) << 4 | hex_digit(low).unwrap_or(0), 4)
            }
            [b'\\', b'n', ..] => (b'\n', 2),
            [b'\\', b'r', ..] => (b'\r', 2),
            [b'\\', b't', ..] => (b'\t', 2),
            [b'\\', b'0', ..] => (0, 2),
            [b'\\', byte, ..] => (byte, 2),
            [byte, ..] => (byte, 1),
            [] => return decoded,
        };
        decoded.push(byte);
        text = &text[length..];
    }
}
