//! A group's name and topic, which travel as one text so that a Welcome brings both.

use std::fmt;

/// The first line is the name, and the rest the topic. Together they fit in
/// [`NAME_BYTES`](crate::NAME_BYTES).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Label<'a> {
    /// What the group is called.
    pub name: &'a str,
    /// What it is for. It may be empty.
    pub topic: &'a str,
}

impl<'a> Label<'a> {
    /// The label that was written so.
    pub fn parse(text: &'a str) -> Self {
        let (name, topic) = text.split_once('\n').unwrap_or((text, ""));
        Self { name, topic }
    }
}

impl fmt::Display for Label<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name.replace('\n', " "))?;
        if self.topic.is_empty() { Ok(()) } else { write!(f, "\n{}", self.topic) }
    }
}
