//! Where in a text its mentions stand, so that an app can mark exactly those.

use std::ops::Range;

use super::{Mentions, Undotted, is_invisible};
use crate::limits::TYPED_HANDLE_BYTES;

/// The characters that [fold](super::fold) to `@`.
const SIGNS: [char; 3] = ['@', '\u{fe6b}', '\u{ff20}'];

/// A group's handles, sorted so that a text is matched against all of them in a few searches.
#[derive(Debug, Default)]
pub struct HandleIndex(Vec<(Undotted, String)>);

impl FromIterator<String> for HandleIndex {
    fn from_iter<I: IntoIterator<Item = String>>(handles: I) -> Self {
        let mut all = Vec::from_iter(handles.into_iter().map(|it| (Undotted::of(&it), it)));
        all.sort_unstable_by(|one, two| one.0.text.cmp(&two.0.text));
        Self(all)
    }
}

impl HandleIndex {
    /// The bytes of each of a text's first `limit` [mentions](super::mentions) of these handles, from
    /// its `@` on, in order. Those that are `not_mentioned` are passed over.
    pub fn spans(&self, text: &str, not_mentioned: &[String], limit: usize) -> Vec<Range<usize>> {
        let mentions = Mentions::of(text);
        let mut starts = mentions.starts.clone();
        starts.sort_unstable();
        // Folding keeps the signs, so they pair off in order.
        let signs = mentions.folded.text.match_indices('@').zip(text.match_indices(SIGNS));
        let span = |((folded_at, _), (at, sign)): ((usize, &str), (usize, &str))| {
            starts.binary_search(&(folded_at + 1)).ok()?;
            let name = self.longest_at(&mentions, folded_at + 1, not_mentioned)?;
            let start = at + sign.len();
            Some(at..start + typed_length(&text[start..], name)?)
        };
        signs.filter_map(span).take(limit).collect()
    }

    /// The folded form of the longest handle that is a whole word from this offset on.
    fn longest_at(&self, text: &Mentions, at: usize, not_mentioned: &[String]) -> Option<&str> {
        let (mut candidates, mut longest) = (&self.0[..], None);
        for (index, byte) in text.folded.text[at..].bytes().enumerate() {
            let next = |it: &(Undotted, String)| it.0.text.as_bytes().get(index).copied();
            candidates = &candidates[candidates.partition_point(|it| next(it) < Some(byte))..];
            candidates = &candidates[..candidates.partition_point(|it| next(it) == Some(byte))];
            if candidates.is_empty() {
                break;
            }
            let mut whole = candidates.iter().take_while(|it| it.0.text.len() == index + 1);
            if let Some((name, _)) = whole.find(|it| !not_mentioned.contains(&it.1))
                && text.ends_word(at + index + 1)
            {
                longest = Some(name.text.as_str());
            }
        }
        longest
    }
}

/// How many of a text's first bytes it takes to spell a folded handle, which has no sign in it.
fn typed_length(text: &str, name: &str) -> Option<usize> {
    let word = text.char_indices().take_while(|(_, it)| !SIGNS.contains(it));
    let letters = word.filter(|(_, it)| !it.is_whitespace() && !is_invisible(*it));
    let mut ends = letters.take(TYPED_HANDLE_BYTES).map(|(at, it)| at + it.len_utf8());
    ends.find(|end| Undotted::of(&text[..*end]).text.starts_with(name))
}
