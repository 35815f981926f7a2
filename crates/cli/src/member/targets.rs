//! The people whom a command is about, as they are typed or listed in a file.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use hawser_client::people_list::{BadList, PeopleList};

use super::naming::Which;
use crate::exit::{Stop, usage};

#[derive(clap::Args)]
pub(crate) struct Targets {
    #[command(flatten)]
    which: Which,
    /// Their handles, in any case
    #[arg(required_unless_present = "from")]
    people: Vec<String>,
    /// A file of more: one handle a line, or CSV with a column headed "handle"
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
}

impl Targets {
    /// Makes a change to them. If it fails for people in the file, the error gives their rows.
    pub(super) async fn apply(
        self,
        change: impl AsyncFnOnce(Which, Vec<String>) -> Result<()>,
    ) -> Result<()> {
        let Self { which, mut people, from } = self;
        let Some(path) = from else { return change(which, people).await };
        let parse = |text: &str| match PeopleList::parse(text) {
            Err(BadList::Empty) if !people.is_empty() => Ok(PeopleList::default()),
            parsed => parsed,
        };
        let list = read(&path, parse)?;
        if list.rows.is_empty() {
            change(which, people).await?;
            // It may be a failed export.
            return Err(Stop::Partial).context(format!("{} names nobody", path.display()));
        }
        people.extend(list.rows.iter().map(|row| row.person.clone()));
        change(which, people).await.map_err(|error| {
            let reason = error.to_string();
            let rows =
                list.named_in(&reason).map(|it| format!("row {} ({})", it.number, it.person));
            match Vec::from_iter(rows).join(", ") {
                rows if rows.is_empty() => error,
                rows => error.context(format!("{}, {rows}", path.display())),
            }
        })
    }
}

pub(super) fn read<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T, BadList>) -> Result<T> {
    let bytes = std::fs::read(path).with_context(|| path.display().to_string())?;
    // This obeys a byte-order mark, so it reads UTF-16 too.
    let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
    let refuse = |why| usage(format!("nothing was done: {}: {why}", path.display()));
    let parsed = parse(&text).map_err(refuse)?;
    for row in PeopleList::title_rows(&text).map_err(refuse)? {
        eprintln!("hawser: {}: row {row} is taken for a title, and is not read", path.display());
    }
    Ok(parsed)
}

/// The handles in a line that was typed. One that has spaces is in quotation marks.
pub(super) fn split(line: &str) -> Vec<String> {
    let pieces = line.split(['"', '\u{201c}', '\u{201d}']).enumerate();
    let people = pieces.flat_map(|(index, piece)| {
        piece.split(move |it: char| index % 2 == 0 && (it.is_whitespace() || ",，、".contains(it)))
    });
    people.filter(|it| !it.is_empty()).map(Into::into).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_handle_in_quotation_marks_keeps_its_spaces() {
        let people = super::split("ana  \"Bram de Vries\", O'Neil 李明、王芳");
        assert_eq!(people, ["ana", "Bram de Vries", "O'Neil", "李明", "王芳"]);
    }
}
