//! The forms in which typed text is compared. None of them is ever shown.
//!
//! Text that *selects* something, such as a handle or a group's name, is compared by [`fold`],
//! which keeps accents. Text that only *finds* candidates is compared by [`search_key`].

mod handle_index;

use std::collections::BTreeMap;
use std::sync::OnceLock;

use caseless::Caseless;
use unicode_normalization::char::{canonical_combining_class, is_combining_mark};
use unicode_normalization::{IsNormalized, UnicodeNormalization, is_nfkc_quick};
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};
use unicode_script::{Script, UnicodeScript};

pub use self::handle_index::HandleIndex;

/// A number for a text's [folded](fold) form. Whoever can guess the text can test it.
pub fn fingerprint(text: &str) -> u64 {
    let digest = hawser_mls::hash(&[b"hawser text", fold(text).as_bytes()]);
    u64::from_be_bytes(std::array::from_fn(|at| digest[at]))
}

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

/// The [folded](fold) form of a handle. Turkish `ı` counts as `i`, since `I` is the capital of both.
pub fn fold_handle(text: &str) -> String {
    let folded = fold(text);
    if folded.is_ascii() { folded } else { folded.replace('ı', "i") }
}

/// A text [folded as a handle](fold_handle), with the dot of each Turkish `İ` set apart. That letter
/// is the capital of `i`, but handles that differ in it can be two people's.
#[derive(Debug, Default)]
pub(crate) struct Undotted {
    pub(crate) text: String,
    /// The offset of each `i` that had a dot, in order.
    dots: Vec<usize>,
}

impl Undotted {
    pub(crate) fn of(text: &str) -> Self {
        const DOTTED: &str = "i\u{307}";
        let folded = fold_handle(text);
        let dots = folded.match_indices(DOTTED).enumerate();
        let dots = Vec::from_iter(dots.map(|(earlier, (at, _))| at - earlier * (DOTTED.len() - 1)));
        Self { text: if dots.is_empty() { folded } else { folded.replace(DOTTED, "i") }, dots }
    }

    /// Whether `part`, which begins at this offset, has the same dots there.
    fn has_dots_of(&self, part: &Self, at: usize) -> bool {
        let onward = self.dots[self.dots.partition_point(|it| *it < at)..].iter().map(|it| it - at);
        onward.take_while(|it| *it < part.text.len()).eq(part.dots.iter().copied())
    }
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
    folded: Undotted,
    /// Sorted by the text that follows each, as in a suffix array, so that a handle takes a search.
    starts: Vec<usize>,
    /// Where it had an en or em dash. One of those may stand for a hyphen, but also ends a word.
    dashes: Vec<usize>,
}

impl Mentions {
    /// Finds them.
    pub fn of(text: &str) -> Self {
        if !text.contains('@') && !text.contains('\u{ff20}') {
            return Self::default();
        }
        let mut folded = Undotted::of(&text.replace(['\u{2013}', '\u{2014}'], "\0"));
        let dashes = Vec::from_iter(folded.text.match_indices('\0').map(|(at, _)| at));
        let signs = folded.text.match_indices('@').map(|(at, _)| at);
        let signs = signs.filter(|at| may_precede_mention(&folded.text[..*at]));
        let mut starts = Vec::from_iter(signs.map(|at| at + 1));
        folded.text = folded.text.replace('\0', "-");
        let text = &folded.text;
        starts.sort_unstable_by_key(|at| sort_key(&text[*at..]));
        Self { folded, starts, dashes }
    }

    /// Whether the text can mention nobody.
    pub fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    /// Whether it mentions this handle, if no other competes with that.
    pub fn contains(&self, handle: &str) -> bool {
        !self.is_empty() && self.places(&Undotted::of(handle).text).next().is_some()
    }

    /// Those of a group's handles that it [contains](Self::contains), but only where another of them
    /// fits better: a longer one, or else one whose `İ` and `i` are as typed.
    pub fn outmatched(&self, handles: impl IntoIterator<Item = String>) -> Vec<String> {
        let (mut best, mut fitting) = (BTreeMap::new(), BTreeMap::new());
        for handle in handles {
            let name = Undotted::of(&handle);
            let fit = |at| (at, (name.text.len(), self.folded.has_dots_of(&name, at)));
            let fits = Vec::from_iter(self.places(&name.text).map(fit));
            for &(at, fit) in &fits {
                best.entry(at).and_modify(|it| *it = fit.max(*it)).or_insert(fit);
            }
            fitting.extend((!fits.is_empty()).then_some((handle, fits)));
        }
        fitting.retain(|_, fits| fits.iter().all(|(at, fit)| *fit < best[at]));
        fitting.into_keys().collect()
    }

    fn places(&self, handle: &str) -> impl Iterator<Item = usize> {
        let (text, key) = (&self.folded.text, sort_key(handle));
        let first = self.starts.partition_point(|at| sort_key(&text[*at..]) < key);
        (self.starts[first..].iter().copied())
            .take_while(move |at| text.as_bytes()[*at..].starts_with(key))
            .filter(move |at| text[*at..].starts_with(handle) && self.ends_word(at + handle.len()))
    }

    /// One hyphen or full stop joins two parts of a word. Two hyphens are a dash.
    fn ends_word(&self, at: usize) -> bool {
        let rest = &self.folded.text[at..];
        self.dashes.binary_search(&at).is_ok()
            || !rest.starts_with(is_combining_mark)
                && !rest.strip_prefix(['.', '-']).unwrap_or(rest).starts_with(is_in_word)
    }
}

/// Only a text's first bytes are compared, or sorting a repetitive one would take quadratic time.
fn sort_key(text: &str) -> &[u8] {
    &text.as_bytes()[..text.len().min(64)]
}

/// Whether an `@` after this is outside any word, and begins no part of a link's path.
fn may_precede_mention(before: &str) -> bool {
    let start = before.rfind([' ', '@']).unwrap_or(0);
    let word = &before[start..];
    let is_link = word.contains("://") || (word.contains('.') && !word.starts_with('@'));
    !(word.strip_suffix('-').unwrap_or(word).ends_with(is_in_word)
        || is_link && word.ends_with('/'))
}

fn is_in_word(it: char) -> bool {
    (it.is_alphanumeric() && !is_unspaced(it)) || it == '_'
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
