//! A list of people, as a text editor or a spreadsheet saves it.

mod roster;

use std::collections::BTreeSet;

use hawser_protocol::limits::TYPED_HANDLE_BYTES;
use hawser_protocol::text::{fold, fold_handle};
use hawser_protocol::{BadCredential, handle};

pub use self::roster::{RosterFile, RosterRow};

/// No handle has any of these in it.
const DELIMITERS: [u8; 4] = *b",;\t|";

/// The people in a file: one handle a row, or a CSV table with a column headed `handle`.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PeopleList {
    /// Each person once, in the file's order.
    pub rows: Vec<Row>,
}

/// One person in a list.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Row {
    /// Counts from 1, as a spreadsheet does.
    pub number: usize,
    /// The handle, as it was written.
    pub person: String,
}

/// Why a file is not a list of people. Each number is that of a row.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadList {
    /// A failed export must not pass for a list.
    #[error("it names nobody")]
    Empty,
    /// It is in a legacy encoding, or is a workbook.
    #[error("row {0} is not UTF-8 text; save the file as \"CSV UTF-8\"")]
    Encoding(usize),
    /// Any column might hold somebody's handle, so none is guessed.
    #[error("row {0} has a second column; put the heading \"handle\" above the column of handles")]
    Columns(usize),
    /// Its cells may have shifted.
    #[error("row {0} has a cell beyond the last heading")]
    Ragged(usize),
    /// The rows after it would be lost.
    #[error(
        "row {0} opens a quotation mark that is never closed, or only in what looks like a later row"
    )]
    Quote(usize),
    /// It may be a person's, in a table that was sorted along with its headings.
    #[error(
        "row {0} is above the headings; move it below them, or put a blank row under it if it is a title"
    )]
    AboveHeadings(usize),
    /// The next table's columns may differ, and its title would pass for a person.
    #[error("row {0} has headings again; keep one table in a file")]
    SecondHeadings(usize),
    /// The people in one of them would be passed over.
    #[error(
        "row {0} has \"handle\" in two headings; put all the people in one column, and remove or rename the other"
    )]
    TwoColumns(usize),
    /// The marks would be taken for a part of a name.
    #[error("row {0} has a space before an opening quotation mark; take the space out")]
    SpaceBeforeQuote(usize),
    /// The row has other cells, or its cell is far too long or has several lines.
    #[error("row {0} has no handle")]
    NoHandle(usize),
    /// Two people would share one account.
    #[error("rows {0} and {1} give one handle two names")]
    TwoNames(usize, usize),
    /// A failed formula would become a group's name, or a person's.
    #[error("row {0} has a spreadsheet's error, such as #N/A, in place of a name")]
    FailedFormula(usize),
}

/// A row that is not blank.
struct Record {
    number: usize,
    cells: Vec<String>,
    /// Whether a stray quotation mark may have made later rows part of one of its cells.
    may_hide_rows: bool,
    /// Whether a cell is not quoted only because its mark follows a space.
    has_loose_quote: bool,
}

impl PeopleList {
    /// Reads a file's text, in which U+FFFD stands for bytes that could not be decoded.
    pub fn parse(text: &str) -> Result<Self, BadList> {
        let records = records(text)?;
        let heading = heading(&records)?;
        let (body, column) = match heading {
            Some((at, column)) => (&records[at + 1..], column),
            None => (&records[..], records.iter().flat_map(Record::filled).next().unwrap_or(0)),
        };
        let rows = body.iter().map(|record| record.row(column, heading.map(|it| &records[it.0])));
        let (mut rows, mut seen) = (rows.collect::<Result<Vec<_>, _>>()?, BTreeSet::new());
        rows.retain(|row| seen.insert(fold_handle(&row.person)));
        if rows.is_empty() { Err(BadList::Empty) } else { Ok(Self { rows }) }
    }

    /// The numbers of the rows that are taken for a title, and so are not read, in a list or a roster.
    pub fn title_rows(text: &str) -> Result<Vec<usize>, BadList> {
        let records = records(text)?;
        let (at, _) = heading(&records)?.unwrap_or_default();
        Ok(records[..at].iter().map(|it| it.number).collect())
    }

    /// The rows of the people whom the reason for a failure names, in quotation marks.
    pub fn named_in<'a>(&'a self, reason: &'a str) -> impl Iterator<Item = &'a Row> {
        let quoted = BTreeSet::from_iter(reason.split('"'));
        self.rows.iter().filter(move |row| quoted.contains(row.person.as_str()))
    }
}

impl Record {
    /// The columns in which it has something.
    fn filled(&self) -> impl Iterator<Item = usize> {
        (0..self.cells.len()).filter(|column| !self.cells[*column].is_empty())
    }

    /// Whether it has the word for handles, and another of these headings.
    fn repeats(&self, headings: &Self) -> bool {
        let is_other = |cell: &String| {
            !cell.is_empty()
                && !is_heading(cell)
                && headings.cells.iter().any(|it| fold(it) == fold(cell))
        };
        self.cells.iter().any(|it| is_heading(it)) && self.cells.iter().any(is_other)
    }

    fn row(&self, column: usize, headings: Option<&Self>) -> Result<Row, BadList> {
        let (number, person) = (self.number, self.cells.get(column).cloned().unwrap_or_default());
        if person.contains(is_garbled) {
            Err(BadList::Encoding(number))
        } else if headings.is_none() && self.filled().any(|it| it != column) {
            Err(BadList::Columns(number))
        } else if headings.is_some_and(|it| self.repeats(it)) {
            Err(BadList::SecondHeadings(number))
        } else if headings.is_some_and(|it| self.filled().last() > it.filled().last()) {
            Err(BadList::Ragged(number))
        } else if !(1..=TYPED_HANDLE_BYTES).contains(&person.len()) || person.contains(['\n', '"'])
        {
            Err(BadList::NoHandle(number))
        } else {
            Ok(Row { number, person })
        }
    }
}

fn is_garbled(it: char) -> bool {
    it == '\u{fffd}' || (it.is_control() && !it.is_whitespace())
}

fn is_heading(cell: &str) -> bool {
    matches!(fold(cell).trim_matches(['"', ' ']), "handle" | "handles")
}

/// The commonest in the line of headings, or if there is none, in the whole text.
fn delimiter(text: &str) -> u8 {
    let headings = text.lines().find(|it| it.split(DELIMITERS.map(char::from)).any(is_heading));
    let count = |of: &u8| headings.unwrap_or(text).bytes().filter(|it| it == of).count();
    DELIMITERS.into_iter().rev().max_by_key(count).unwrap_or(b',')
}

/// Which record has the headings, and which column the handles.
///
/// What is above is a title only if a blank row sets it apart, or if it is narrower and has nothing
/// that could be a handle in their column. Otherwise a person called Handle, or headings that were
/// sorted with the rest, would hide everyone who is listed earlier.
fn heading(records: &[Record]) -> Result<Option<(usize, usize)>, BadList> {
    let column = |record: &Record| record.cells.iter().position(|it| is_heading(it));
    let found = records.iter().enumerate().find_map(|(at, it)| Some((at, column(it)?)));
    let Some((at, column)) = found else { return Ok(None) };
    let adjoining = records[..=at].chunk_by(|one, two| one.number + 1 == two.number).next_back();
    let Some((headings, above)) = adjoining.and_then(<[_]>::split_last) else { return Ok(None) };
    if !above.is_empty() && headings.filled().count() == 1 {
        return Ok(None);
    }
    // A repeated heading is numbered or qualified, as in `Handle2`, `HandleB` or `nighthandle`.
    let has_word = |cell: &&String| {
        let letters = Vec::from_iter(cell.chars());
        let words = letters.chunk_by(|one, two| {
            one.is_alphabetic()
                && two.is_alphabetic()
                && !(one.is_lowercase() && two.is_uppercase())
        });
        words
            .map(String::from_iter)
            .any(|it| is_heading(&it) || fold_handle(&it).ends_with("handle"))
    };
    if headings.cells.iter().filter(|it| is_heading(it) || has_word(it)).count() > 1 {
        return Err(BadList::TwoColumns(headings.number));
    }
    let is_handle = |it: &String| handle::check(&fold_handle(it)) != Err(BadCredential::BadHandle);
    let is_persons = |it: &&Record| {
        it.cells.get(column).is_some_and(is_handle)
            || it.filled().count() >= headings.filled().count()
    };
    above.iter().find(is_persons).map_or(Ok(found), |it| Err(BadList::AboveHeadings(it.number)))
}

fn records(text: &str) -> Result<Vec<Record>, BadList> {
    let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
    let (mut builder, delimiter) = (csv::ReaderBuilder::new(), delimiter(&text));
    builder.has_headers(false).flexible(true).delimiter(delimiter);
    let mut reader = builder.from_reader(text.as_bytes());
    let (mut records, mut read) = (Vec::new(), csv::StringRecord::new());
    let (mut number, mut start) = (0, 0);
    while reader.read_record(&mut read).expect("text in memory is CSV, if rows may be any length") {
        let end = reader.position().byte() as usize;
        let source = &text[std::mem::replace(&mut start, end)..end];
        // The reader skips empty lines, which are rows too.
        number += 1 + source.bytes().take_while(|it| *it == b'\n').count();
        let may_hide_rows = read
            .iter()
            .enumerate()
            .any(|(column, it)| may_hide_rows(it, column, source, delimiter));
        let cell = |it: &str| if fold(it).is_empty() { String::new() } else { it.trim().into() };
        let has_loose_quote = read.iter().any(|it| {
            it.starts_with(char::is_whitespace) && it.trim().starts_with('"') && source.contains(it)
        });
        let cells = read.iter().map(cell).collect();
        let record = Record { number, cells, may_hide_rows, has_loose_quote };
        // Excel takes a first line such as `sep=;` for the delimiter.
        if record.filled().next().is_some() && !(number == 1 && source.starts_with("sep=")) {
            records.push(record);
        }
    }
    // A workbook or a legacy encoding is full of stray marks, and that is the better reason to give.
    let Some(at) = records.iter().position(|it| it.may_hide_rows) else { return Ok(records) };
    let garbled =
        records[..=at].iter().find(|it| it.cells.iter().any(|it| it.contains(is_garbled)));
    Err(garbled.map_or(BadList::Quote(records[at].number), |it| BadList::Encoding(it.number)))
}

/// Whether a cell has several lines, and either is not quoted in `source` as RFC 4180 requires, or
/// begins as a ditto mark would, or has a later line with enough delimiters to reach its own column.
/// A comma or semicolon before a space is prose: the cell's own opening mark has no space before it.
fn may_hide_rows(cell: &str, column: usize, source: &str, delimiter: u8) -> bool {
    let Some((_, later)) = cell.split_once('\n') else { return false };
    let is_boundary = |next: &&str| !(b",;".contains(&delimiter) && next.starts_with(' '));
    let is_like_row = |line: &str| {
        line.split(char::from(delimiter)).skip(1).filter(is_boundary).count() >= column.max(1)
    };
    !source.contains(&format!("\"{}\"", cell.replace('"', "\"\"")))
        || cell.starts_with(char::from(delimiter))
        || later.lines().any(is_like_row)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_reads_the_same_however_it_was_saved() {
        for (text, numbers) in [
            ("ana\nBram de Vries\n", [1, 2]),
            ("\u{feff}ana\r\nBram de Vries", [1, 2]),
            ("\r ana\u{a0}\r\rBram de Vries\rANA\r", [2, 4]),
            ("\"ana\",\n,\n\"Bram de Vries\",\n", [1, 3]),
            ("sep=;\n;ana\n;Bram de Vries\n", [2, 3]),
            ("Crew, May\n\nHandle\nana\nBram de Vries\n", [4, 5]),
            ("Crew;\nName;Handle\nSilva, A, B, C;ana\n\"de\nVries\";Bram de Vries\n", [3, 4]),
            ("handle,name,home\nana,,\"1 Quay\nHull, \"\"UK\"\"\"\nBram de Vries\n", [2, 3]),
            ("handle,home\nana,\"1 Quay\nHull, UK\"\nBram de Vries\n", [2, 3]),
            ("handle\tnote\nana\tcaf\u{fffd}\nBram de Vries\n", [2, 3]),
        ] {
            let people = numbers.into_iter().zip(["ana", "Bram de Vries"]);
            let rows = people.map(|(number, it)| Row { number, person: it.into() }).collect();
            assert_eq!(PeopleList::parse(text), Ok(PeopleList { rows }), "{text:?}");
        }
    }

    #[test]
    fn a_list_that_could_be_misread_is_refused_with_its_row() {
        for (text, why) in [
            ("", BadList::Empty),
            ("\u{feff}handle\r\n,\r\n", BadList::Empty),
            ("ana\n\nM\u{fffd}ller\n", BadList::Encoding(3)),
            ("PK\u{3}\u{4},x", BadList::Encoding(1)),
            ("Handle,Shift,Handle,Shift\nbram,day,cho,night\n", BadList::TwoColumns(1)),
            ("Handle,Shift,Handle2\nbram,day,cho\n", BadList::TwoColumns(1)),
            ("Handle,Shift,Handle.1\nbram,day,cho\n", BadList::TwoColumns(1)),
            ("Handle,Handle B\nbram,cho\n", BadList::TwoColumns(1)),
            ("handle,nightHandle\nbram,cho\n", BadList::TwoColumns(1)),
            ("handle,NIGHTHANDLE\nbram,cho\n", BadList::TwoColumns(1)),
            ("Handle,Handle (night)\nbram,cho\n", BadList::TwoColumns(1)),
            ("Night handles,Handle\nbram,cho\n", BadList::TwoColumns(1)),
            ("ana\nbram,cho\n", BadList::Columns(2)),
            ("name,handle\nSilva, Ana,ana2\n", BadList::Ragged(2)),
            ("handle,note\nana,\"tall\nbram,short\n", BadList::Quote(2)),
            ("name,handle\nAna,ana\nBram,\n", BadList::NoHandle(3)),
            ("bram,dismissed\ndan,\nhandle,note\nzoe,\n", BadList::AboveHeadings(1)),
            ("handle,note\nbram,\"gone\ncho\ndan,has a 12\" wrench\nzoe,\n", BadList::Quote(2)),
            ("handle,note\nbram,\"gone\ndan,needs 12\"\nzoe,\n", BadList::Quote(2)),
            ("handle\tnote\nbram\tgone\ncho\t\"\ndan\t\"\nzoe\t\n", BadList::Quote(3)),
            ("note\thandle\ngone\tbram\n\"\tcho\n\"\tdan\n", BadList::Quote(3)),
            ("handle,\"note\nbram,12\"\nzoe,\n", BadList::Quote(1)),
        ] {
            assert_eq!(PeopleList::parse(text), Err(why), "{text:?}");
        }
    }

    #[test]
    fn a_person_called_handle_hides_nobody() {
        assert_eq!(PeopleList::parse("ana\nHandle\nbram").unwrap().rows.len(), 3);
    }
}
