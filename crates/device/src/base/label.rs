//! A group's name and topic, written as one text.

use std::fmt;

use hawser_protocol::Denial;
use hawser_protocol::text::fold;
use hawser_protocol::wire::Reason;

/// The first line is the name, and the rest the topic.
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

    /// Refuses a text for [`rename`](crate::Device::rename) that would set a name with nothing in it
    /// to see. One that begins with its topic sets no name.
    pub fn check_edit(text: &str) -> Result<(), Denial> {
        let is_blank = fold(Label::parse(text).name).chars().all(|it| it == ' ' || it.is_control());
        match is_blank && !text.starts_with('\n') {
            true => Err(Reason::Invalid.because("a group's name cannot be blank")),
            false => Ok(()),
        }
    }

    /// The text by which [`rename`](crate::Device::rename) sets these halves, and leaves any other
    /// as it then is. It must fit in [`NAME_BYTES`](crate::NAME_BYTES).
    pub fn edit(name: Option<&str>, topic: Option<&str>) -> String {
        let name = name.unwrap_or_default().replace('\n', " ");
        topic.map_or(name.clone(), |topic| format!("{name}\n{topic}"))
    }
}

impl fmt::Display for Label<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name.replace('\n', " "))?;
        if self.topic.is_empty() { Ok(()) } else { write!(f, "\n{}", self.topic) }
    }
}
