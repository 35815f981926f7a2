//! The forms in which typed text is compared. None of them is ever shown.
//!
//! Text that *selects* something, such as a handle or a group's name, is compared by [`fold`],
//! which keeps accents. Text that only *finds* candidates is compared by [`search_key`].

use std::sync::OnceLock;

use caseless::Caseless;
use unicode_normalization::char::{canonical_combining_class, is_combining_mark};
use unicode_normalization::{IsNormalized, UnicodeNormalization, is_nfkc_quick};
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};
use unicode_script::{Script, UnicodeScript};

/// What is the same in a text whichever keyboard typed it, and in whichever case.
///
/// This is Unicode's compatibility caseless match (section 3.13 of the standard). It also drops
/// invisible characters, straightens apostrophes and hyphens, and leaves one space between words.
pub fn fold(text: &str) -> String {
    let straighten = |it| match it {
        '\u{2018}' | '\u{2019}' => '\'',
        '\u{2010}'..='\u{2014}' => '-',
        _ => it,
    };
    let folded = if text.is_ascii() {
        text.to_ascii_lowercase()
    } else {
        let visible = text.chars().filter(|it| !is_invisible(*it));
        let caseless = visible.nfd().default_case_fold().nfkd().default_case_fold();
        caseless.nfkc().map(straighten).collect()
    };
    let is_spaced_plainly = folded.trim().len() == folded.len()
        && !folded.contains("  ")
        && !folded.contains(|it: char| it != ' ' && it.is_whitespace());
    if is_spaced_plainly { folded } else { Vec::from_iter(folded.split_whitespace()).join(" ") }
}

/// A text [folded](fold), and without the accents that people leave out when they search.
/// Marks that spell a word, as in Devanagari, Thai or kana, stay.
pub fn search_key(text: &str) -> String {
    if text.is_ascii() {
        return fold(text);
    }
    let mut key = String::with_capacity(text.len() + 1);
    for word in text.split_whitespace() {
        let start = key.len();
        if word.chars().try_for_each(|it| simple_key(it).map(|it| key.push(it))).is_none() {
            key.replace_range(start.., &word_key(word));
        }
        if key.len() > start {
            key.push(' ');
        }
    }
    key.pop();
    key
}

/// The [search keys](search_key) by whose beginnings a display name is found: that of the whole, and
/// that of its last word.
pub fn name_keys(name: &str) -> impl Iterator<Item = String> + use<> {
    let whole = search_key(name);
    let last = whole.rsplit_once(' ').map(|(_, last)| last.to_owned());
    last.into_iter().chain([whole]).filter(|it| !it.is_empty())
}

/// A character's search key, if that is one character whatever stands beside it.
///
/// A search takes the key of every message, so these are memoised, a block at a time.
fn simple_key(it: char) -> Option<char> {
    const BLOCK: usize = 128;
    static BLOCKS: [OnceLock<Box<[Option<char>; BLOCK]>>; 1024] = [const { OnceLock::new() }; _];
    let work_out = |code: usize| {
        let it = char::from_u32(code as u32)?;
        let stands_alone = it.nfkc().all(|it| canonical_combining_class(it) == 0)
            && is_nfkc_quick(it.nfkc()) == IsNormalized::Yes;
        word_key(it.encode_utf8(&mut [0; 4])).parse().ok().filter(|_| stands_alone)
    };
    let (block, place) = (it as usize / BLOCK, it as usize % BLOCK);
    let fill = || Box::new(std::array::from_fn(|place| work_out(block * BLOCK + place)));
    BLOCKS.get(block)?.get_or_init(fill)[place]
}

fn word_key(word: &str) -> String {
    // The general diacritics, and the vowel points of Hebrew and Arabic, come before Syriac.
    let is_accent = |it: &char| *it < '\u{700}' && is_combining_mark(*it);
    // Unicode does not decompose these.
    let base = |it| match it {
        'ø' => 'o',
        'ł' => 'l',
        'đ' => 'd',
        'ħ' => 'h',
        'ı' => 'i',
        '\u{2bb}' | '\u{2bc}' => '\'',
        _ => it,
    };
    fold(word).nfd().filter(|it| !is_accent(it)).map(base).nfc().collect()
}

/// The letters and digits of a code that was copied by hand, in lower case and with ASCII digits.
pub fn code(typed: &str) -> String {
    let is_digit = |it: &char| it.general_category() == GeneralCategory::DecimalNumber;
    // Unicode encodes each script's digits as a run from 0 to 9.
    let ascii = |it: char| match ('\0'..=it).rev().take_while(is_digit).count() {
        0 => it,
        place => char::from(b'0' + ((place - 1) % 10) as u8),
    };
    fold(typed).chars().filter(|it| it.is_alphanumeric()).map(ascii).collect()
}

/// Whether a text has `@` and this handle in it, [folded](fold), and not inside a longer word.
///
/// In scripts that put no space after a name, any letter may begin the next word.
pub fn mentions(text: &str, handle: &str) -> bool {
    Mentions::of(text).contains(handle)
}

/// The places in a text where a [mention](mentions) may begin, for trying many handles.
#[derive(Debug, Default)]
pub struct Mentions {
    folded: String,
    /// Sorted by the text that follows each, as in a suffix array, so that a handle takes a search.
    starts: Vec<usize>,
}

impl Mentions {
    /// Finds them.
    pub fn of(text: &str) -> Self {
        if !text.contains('@') && !text.contains('\u{ff20}') {
            return Self::default();
        }
        let folded = fold(text);
        let signs =
            folded.match_indices('@').filter(|(at, _)| !folded[..*at].ends_with(is_in_word));
        let mut starts = Vec::from_iter(signs.map(|(at, _)| at + 1));
        starts.sort_unstable_by_key(|at| sort_key(&folded[*at..]));
        Self { folded, starts }
    }

    /// Whether the text can mention nobody.
    pub fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    /// Whether it mentions this handle.
    pub fn contains(&self, handle: &str) -> bool {
        if self.is_empty() {
            return false;
        }
        let handle = fold(handle);
        let key = sort_key(&handle);
        let first = self.starts.partition_point(|at| sort_key(&self.folded[*at..]) < key);
        let ends_word = |rest: &str| {
            !rest.starts_with(is_combining_mark)
                && !rest.strip_prefix('.').unwrap_or(rest).starts_with(is_in_word)
        };
        (self.starts[first..].iter().map(|at| &self.folded[*at..]))
            .take_while(|text| text.as_bytes().starts_with(key))
            .any(|text| text.strip_prefix(&handle).is_some_and(ends_word))
    }
}

/// Only a text's first bytes are compared, or sorting a repetitive one would take quadratic time.
fn sort_key(text: &str) -> &[u8] {
    &text.as_bytes()[..text.len().min(64)]
}

fn is_in_word(it: char) -> bool {
    (it.is_alphanumeric() && !is_unspaced(it)) || matches!(it, '-' | '_')
}

/// Korean has spaces, but joins its particles and titles to a name.
fn is_unspaced(it: char) -> bool {
    use Script::{Han, Hangul, Hiragana, Katakana, Khmer, Lao, Myanmar, Thai, Tibetan};
    matches!(
        it.script(),
        Han | Hangul | Hiragana | Katakana | Khmer | Lao | Myanmar | Thai | Tibetan
    )
}

/// Format characters, such as a byte-order mark or a joiner, and variation selectors.
fn is_invisible(it: char) -> bool {
    !it.is_ascii()
        && (it.general_category() == GeneralCategory::Format
            || ('\u{fe00}'..='\u{fe0f}').contains(&it))
}
