//! Showing what others have written where only plain text can be shown.

/// Untrusted text, made safe for one line.
pub fn line(text: &str) -> String {
    let turns = |it| matches!(it, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    text.replace('\t', " ").replace(|it: char| it.is_control() || turns(it), "\u{fffd}")
}
