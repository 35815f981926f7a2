//! What counts as the same passphrase, for a backup and for a device's store.
//!
//! One may come from a file, a variable or a field of a form, and must later be typed. So what cannot be
//! seen at its ends is no part of it, and a new one holds nothing that a keyboard cannot give.

use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

const BYTE_ORDER_MARK: char = '\u{feff}';
/// What a file may have put before and after a passphrase, which releases up to 0.2.0 took as part of it.
const FRAMES: [(&str, &str); 5] =
    [("", "\n"), ("", "\r"), ("", "\r\n"), ("\u{feff}", ""), ("\u{feff}", "\r")];

/// Why nothing is locked with a passphrase.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadPassphrase {
    /// No prompt or field would take it.
    #[error("a passphrase cannot hold a tab, a line break or another control character")]
    Untypable,
    /// It has U+FFFD, which stands for bytes that were not UTF-8.
    #[error("that passphrase has a character that was not understood; give it in UTF-8")]
    Garbled,
    /// Nothing is left of it.
    #[error("a passphrase cannot be only spaces")]
    Blank,
}

/// The form from which a new key is made.
pub fn choose(given: &str) -> Result<Zeroizing<String>, BadPassphrase> {
    let words = canonical(given);
    if words.chars().any(|it| it.is_control() || matches!(it, '\u{2028}' | '\u{2029}')) {
        Err(BadPassphrase::Untypable)
    } else if words.contains(char::REPLACEMENT_CHARACTER) {
        Err(BadPassphrase::Garbled)
    } else if words.is_empty() && !given.is_empty() {
        Err(BadPassphrase::Blank)
    } else {
        Ok(words)
    }
}

/// The forms that a key may have been made from by any release since 0.2.0, the likeliest first.
pub fn forms(given: &str) -> Vec<Zeroizing<String>> {
    let words = canonical(given);
    let framed =
        FRAMES.map(|(start, end)| spell(start.chars().chain(words.chars()).chain(end.chars())));
    let mut forms = vec![words];
    for form in [spell(given.nfkc())].into_iter().chain(framed) {
        if !forms.contains(&form) {
            forms.push(form);
        }
    }
    forms
}

/// In NFKC, and trimmed.
pub fn canonical(given: &str) -> Zeroizing<String> {
    let is_unseen = |it: char| it.is_whitespace() || it == BYTE_ORDER_MARK;
    spell(spell(given.nfkc()).trim_matches(is_unseen).chars())
}

/// Collects a passphrase in one allocation, as growing would leave copies of it behind.
pub fn spell(letters: impl Iterator<Item = char> + Clone) -> Zeroizing<String> {
    let mut words =
        Zeroizing::new(String::with_capacity(letters.clone().map(char::len_utf8).sum()));
    words.extend(letters);
    words
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug XU2.
    #[test]
    fn a_new_one_is_what_would_be_typed_or_is_refused() {
        for given in ["café au lait", "cafe\u{301} au lait\r\n", "\u{feff} café\u{a0}au lait\t"] {
            assert_eq!(*choose(given).unwrap(), "café au lait");
        }
        assert_eq!(choose("café\tau lait"), Err(BadPassphrase::Untypable));
        assert_eq!(choose("café\nau lait"), Err(BadPassphrase::Untypable));
        assert_eq!(choose("caf\u{fffd} au lait"), Err(BadPassphrase::Garbled));
        assert_eq!(choose("            "), Err(BadPassphrase::Blank));
    }

    #[test]
    fn an_old_one_is_found_from_the_same_bytes_or_from_what_is_typed() {
        let has = |given, old: &str| forms(given).iter().any(|it| **it == old);
        assert!(has(" high\ttide ", " high\ttide "));
        assert!(
            ["high tide\r", "high tide\n", "\u{feff}high tide\r"]
                .iter()
                .all(|it| has("high tide", it))
        );
    }
}
