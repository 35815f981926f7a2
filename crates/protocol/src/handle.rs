//! Handles: the unique names by which people are found.
//!
//! Two handles are the same if they have the same *skeleton*, which folds case and look-alike
//! characters together (Unicode Technical Standard 39, section 4).

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::{canonical_combining_class, is_combining_mark};
use unicode_security::GeneralSecurityProfile;

use crate::certificate::BadCredential;
use crate::limits::HANDLE_BYTES;
use crate::text;

/// A name as it was typed, in the normal form (NFKC) that a handle must have.
pub fn normalize(typed: &str) -> String {
    typed.trim().nfkc().collect()
}

/// Whether a typed name means this handle: whether the two [fold](text::fold_handle) alike.
///
/// Handles that fold alike have one skeleton, so a name selects at most one account. The skeleton
/// itself would not do, as it takes `lan` for `Ian`.
pub fn selects(typed: &str, handle: &str) -> bool {
    typed == handle || text::fold_handle(typed) == text::fold_handle(handle)
}

/// The same, but with Turkish `İ` as the capital of `i`. Both `İpek` and `ipek` can be handles, so
/// such a name means this one only if the directory has no other that fits as well.
pub fn may_select(typed: &str, handle: &str) -> bool {
    undotted(typed) == undotted(handle)
}

/// What a handle shares with every name that [`may_select`] it.
pub fn undotted(name: &str) -> String {
    text::Undotted::of(name).text
}

/// The skeleton of the handle that a typed name [`selects`], if there is such a handle.
pub fn selected_skeleton(typed: &str) -> String {
    skeleton(&title_case(&text::fold_handle(typed)))
}

/// Checks that a handle is normalised, and has only visible characters that UTS 39 allows in
/// identifiers, with single spaces between words, and that it is written in one direction.
///
/// It must also have the skeleton of its title case, so that all its spellings that differ only in
/// case have one skeleton. That fixes the case of the few letters that [`skeleton`] cannot fold.
pub fn check(handle: &str) -> Result<(), BadCredential> {
    let is_visible = |it: char| unicode_security::skeleton(it.encode_utf8(&mut [0; 4])).count() > 0;
    let is_word = |word: &str| {
        word.starts_with(char::is_alphanumeric)
            && !has_hidden_mark(word)
            && word.chars().all(|it| it.identifier_allowed() && is_visible(it))
    };
    let is_sound = handle.len() <= HANDLE_BYTES
        && handle.split(' ').all(is_word)
        && unicode_normalization::is_nfkc(handle)
        && has_one_direction(handle);
    if !is_sound {
        return Err(BadCredential::BadHandle);
    }
    let is_folded = skeleton(handle) == skeleton(&title_case(handle));
    if is_folded { Ok(()) } else { Err(BadCredential::HandleCase) }
}

/// The same for every case of a handle: each run of letters has a capital, and then small letters.
fn title_case(handle: &str) -> String {
    let (mut titled, mut is_in_word) = (String::new(), false);
    for it in handle.to_lowercase().to_uppercase().chars() {
        match is_in_word {
            true => titled.extend(it.to_lowercase()),
            false => titled.push(it),
        }
        is_in_word = it.is_alphabetic() || (is_in_word && is_combining_mark(it));
    }
    normalize(&titled)
}

/// The blocks of Hebrew, Arabic and Thaana. Identifiers allow no other right-to-left script.
fn is_right_to_left(it: char) -> bool {
    ('\u{590}'..='\u{8ff}').contains(&it)
}

/// The Bidi Rule of RFC 5893, without which two handles can be drawn in one order. A handle that is
/// right-to-left must also not be made only of look-alikes of other letters, as it reads backwards.
fn has_one_direction(handle: &str) -> bool {
    let is_letter = |it: char| is_right_to_left(it) && it.is_alphabetic();
    let is_arabic_digit = |it: char| ('\u{660}'..='\u{669}').contains(&it);
    let mut bases = handle.chars().filter(|it| !is_combining_mark(*it));
    !handle.contains(is_right_to_left)
        || (handle.starts_with(is_letter)
            && bases
                .clone()
                .all(|it| is_right_to_left(it) || !it.is_alphanumeric() || it.is_ascii_digit())
            && !(handle.contains(is_arabic_digit)
                && handle.contains(|it: char| it.is_numeric() && !is_arabic_digit(it)))
            && bases.next_back().is_some_and(char::is_alphanumeric)
            && !has_broken_number(handle)
            && skeleton(handle).contains(is_letter))
}

/// Whether a digit has a mark, or is parted from the next by one separator. Such a number may be
/// drawn left to right as a whole, which [`in_drawn_order`] does not follow.
fn has_broken_number(handle: &str) -> bool {
    let letters = Vec::from_iter(handle.chars().chain([' ']));
    letters.windows(3).any(|it| {
        let is_parted = matches!(it[1], '.' | ':' | '-') && it[2].is_numeric();
        it[0].is_numeric() && (is_combining_mark(it[1]) || is_parted)
    })
}

/// Whether a letter has the same mark twice, or an `i` or a `j` has a dot above it. Fonts may draw
/// either just as they do without that mark, although the skeleton differs (UTS 39, section 5.4).
fn has_hidden_mark(word: &str) -> bool {
    const DOT_ABOVE: char = '\u{307}';
    let mut marks = Vec::new();
    for it in word.nfd() {
        if !is_combining_mark(it) {
            let is_dotted = unicode_security::skeleton(it.encode_utf8(&mut [0; 4]))
                .any(|it| matches!(it, 'i' | 'j'));
            marks = Vec::from_iter(is_dotted.then_some(DOT_ABOVE));
        } else if marks.contains(&it) {
            return true;
        } else if canonical_combining_class(it) != 0 {
            marks.push(it);
        }
    }
    false
}

/// What all handles that could be mistaken for this one have in common.
///
/// Look-alikes are folded before the case is, as many letters resemble others in one case only,
/// and again after each change of case.
pub fn skeleton(handle: &str) -> String {
    let fold = |text: &str| String::from_iter(unicode_security::skeleton(text));
    let folded = fold(&fold(&fold(&in_drawn_order(handle)).to_uppercase()).to_lowercase());
    CASES.iter().fold(folded, |text, (one, other)| text.replace(one, other))
}

/// The skeletons of a letter's two cases, where they would differ: the first becomes the second.
/// Some are missing, such as Greek nu, which would join the Latin letters `n` and `v`.
const CASES: [(&str, &str); 10] = [
    ("\u{299}", "b"),
    ("\u{2202}", "d"),
    ("\u{a793}", "e"),
    ("\u{29c}", "h"),
    ("n\u{329}", "h"),
    ("\u{138}", "k"),
    ("\u{28d}", "rn"),
    ("\u{283}", "o"),
    ("\u{1d1b}", "t"),
    ("b\u{304}", "6"),
];

/// Numbers run left to right in a right-to-left handle, and some digits look like its letters.
fn in_drawn_order(handle: &str) -> String {
    let mut letters = Vec::from_iter(handle.chars());
    if handle.starts_with(is_right_to_left) {
        letters.chunk_by_mut(|a, b| a.is_numeric() && b.is_numeric()).for_each(<[char]>::reverse);
    }
    String::from_iter(letters)
}

/// The [partition](crate::AccountId::partition) of the account whose handle has this skeleton.
pub fn partition(skeleton: &str) -> u16 {
    let digest = hawser_mls::hash(&[skeleton.as_bytes()]);
    u16::from_be_bytes([digest[0], digest[1]])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handles_that_look_alike_have_one_skeleton() {
        let families: [&[&str]; 6] = [
            &["ada", "Ada", "ADA", "\u{430}da", "\u{410}da", "\u{ff41}da", "a\u{200b}da"],
            &["Bram", "bram", "\u{412}ram", "Brarn"],
            &["Ian", "ian", "lan", "1an"],
            &["Mar\u{ed}a", "Mari\u{301}a", "MAR\u{cd}A"],
            &["vo", "\u{3bd}\u{3bf}", "V0"],
            &["John Smith", "john smith", "John\u{a0}Smith"],
        ];
        let of = |typed: &&str| skeleton(&normalize(typed));
        for family in families {
            assert!(family.iter().all(|it| of(it) == of(&family[0])), "{family:?}");
        }
        let distinct: std::collections::BTreeSet<_> = families.map(|it| of(&it[0])).into();
        assert_eq!(distinct.len(), families.len());
    }

    #[test]
    fn a_handle_has_nothing_invisible_and_is_normalised() {
        for sound in [
            "ada",
            "Bram de Vries",
            "O'Neill-2",
            "Mar\u{ed}a",
            "\u{674e}\u{660e}",
            "\u{639}\u{644}\u{64a}",
        ] {
            assert_eq!(check(sound), Ok(()), "{sound}");
        }
        let long = "a".repeat(HANDLE_BYTES + 1);
        let unsound = ["", " a", "a ", "a  b", "a\u{200b}", "a\u{200d}b", "a\u{202e}", "a\n", "-a"];
        for unsound in unsound.into_iter().chain(["Mari\u{301}a", "\u{ff41}", &long]) {
            assert_eq!(check(unsound), Err(BadCredential::BadHandle), "{unsound:?}");
        }
    }

    #[test]
    fn a_handle_has_no_mark_that_is_drawn_over_its_like() {
        for hidden in
            ["li\u{307}na", "l\u{131}\u{307}na", "j\u{307}o", "Mar\u{ed}\u{301}a", "\u{456}\u{307}"]
        {
            assert_eq!(check(&normalize(hidden)), Err(BadCredential::BadHandle), "{hidden:?}");
        }
        for sound in [
            "\u{130}pek",
            "Bo\u{17c}ena",
            "Nguy\u{1ec5}n",
            "Ren\u{e9}\u{e9}",
            "\u{1ecb}\u{1e45}",
            "\u{c95}\u{ccb}",
        ] {
            assert_eq!(check(sound), Ok(()), "{sound}");
        }
    }
}
