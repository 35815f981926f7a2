//! A roster: a list of people that also gives their names and groups.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::text::{fold, fold_handle};

use super::{BadList, PeopleList, Row, heading, is_garbled, is_heading, records};

/// A CSV table with a column headed `handle`, and perhaps `name`, `groups` and `group`.
///
/// A cell under `groups` has any number, parted by commas, semicolons or lines. One under `group`,
/// `group 2` and so on is one whole name. A person may have several rows.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RosterFile {
    /// Each person once, at her first row.
    pub rows: Vec<RosterRow>,
    /// The headings of the columns that were not read.
    pub ignored: Vec<String>,
}

/// One person in a roster.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RosterRow {
    /// Counts from 1, as a spreadsheet does.
    pub number: usize,
    /// The handle, as it was written.
    pub person: String,
    /// The display name, or nothing.
    pub name: String,
    /// The groups' names, each once.
    pub groups: Vec<String>,
    /// Why nothing is to be done for it. That says nothing against the other rows.
    pub problem: Option<BadList>,
}

#[derive(Clone, Copy, PartialEq)]
enum Column {
    Name,
    Group,
    Groups,
    Other,
}

impl Column {
    fn of(heading: &str) -> Self {
        match fold(heading)
            .replace('_', " ")
            .trim_end_matches(|it: char| it.is_numeric() || it == ' ')
        {
            "name" | "names" | "display name" | "full name" => Self::Name,
            "group" => Self::Group,
            "groups" | "group(s)" => Self::Groups,
            _ => Self::Other,
        }
    }
}

impl From<Row> for RosterRow {
    fn from(Row { number, person }: Row) -> Self {
        Self { number, person, ..Self::default() }
    }
}

/// What parts the names under `groups`: commas and semicolons, `|`, and Unicode's mandatory line breaks.
const SEPARATORS: &[char] = &[
    ',', ';', '，', '；', '、', '\u{60c}', '\u{61b}', '|', '\n', '\r', '\x0b', '\x0c', '\u{85}',
    '\u{2028}', '\u{2029}',
];

/// Whether spreadsheets save this for a formula that has failed. They translate the word, but keep its
/// shape: `#REF!`, `#NAME?`, `#N/A`, `#Н/Д`. A few languages' "not available" lacks that, and
/// LibreOffice has numbers too.
fn is_failed_formula(text: &str) -> bool {
    let text = text.trim();
    if let Some(number) = text.strip_prefix("Err:") {
        return number.len() == 3 && number.bytes().all(|it| it.is_ascii_digit());
    }
    let Some(word) = text.strip_prefix('#') else { return false };
    let is_capitals = word.contains(char::is_uppercase)
        && !word.contains(|it: char| it.is_lowercase() || it.is_whitespace());
    is_capitals
        && (word.ends_with(['!', '?'])
            || word.contains('/')
            || ["NV", "YOK", "HIÁNYZIK", "NENÍ_K_DISPOZICI", "NEDOSTUPNÝ"].contains(&word))
}

impl RosterRow {
    fn read(&mut self, column: Column, cell: &str, number: usize) -> Result<(), BadList> {
        match column {
            Column::Other => {}
            _ if cell.contains(is_garbled) => return Err(BadList::Encoding(number)),
            _ if cell.split(SEPARATORS).any(is_failed_formula) => {
                self.problem = Some(BadList::FailedFormula(number));
            }
            Column::Name if self.name.is_empty() => self.name = one_line(cell),
            Column::Name if cell.is_empty() || fold(&one_line(cell)) == fold(&self.name) => {}
            Column::Name => self.problem = Some(BadList::TwoNames(self.number, number)),
            Column::Group => self.join(cell),
            Column::Groups => cell.split(SEPARATORS).for_each(|it| self.join(it)),
        }
        Ok(())
    }

    fn join(&mut self, group: &str) {
        self.groups.extend(Some(one_line(group)).filter(|it| !fold(it).is_empty()));
    }
}

impl RosterFile {
    /// Reads a file's text, as [`PeopleList::parse`] does.
    pub fn parse(text: &str) -> Result<Self, BadList> {
        let records = records(text)?;
        let Some((at, handles)) = heading(&records)? else {
            // In a list this may be somebody's handle, but a roster would invite both it and the title.
            if records.iter().any(|it| it.cells.iter().any(|it| is_heading(it))) {
                return Err(BadList::AboveHeadings(records[0].number));
            }
            let rows = PeopleList::parse(text)?.rows.into_iter().map(Into::into).collect();
            return Ok(Self { rows, ignored: Vec::new() });
        };
        let columns = Vec::from_iter(records[at].cells.iter().map(|it| Column::of(it)));
        let (headings, body) = (&records[at], &records[at + 1..]);
        let (mut people, mut rows) = (BTreeMap::<_, RosterRow>::new(), Vec::new());
        for record in body {
            let number = record.number;
            let row = match record.row(handles, Some(headings)) {
                _ if record.has_loose_quote => return Err(BadList::SpaceBeforeQuote(number)),
                _ if record.filled().all(|it| is_heading(&record.cells[it])) => {
                    return Err(BadList::SecondHeadings(number));
                }
                Err(why @ BadList::NoHandle(_)) => {
                    rows.push(RosterRow { number, problem: Some(why), ..RosterRow::default() });
                    continue;
                }
                row => row?,
            };
            let row = people.entry(fold_handle(&row.person)).or_insert_with(|| row.into());
            for (column, cell) in columns.iter().zip(&record.cells) {
                row.read(*column, cell, number)?;
            }
        }
        rows.extend(people.into_values());
        rows.sort_by_key(|row| row.number);
        for row in &mut rows {
            let mut seen = BTreeSet::new();
            row.groups.retain(|it| seen.insert(fold(it)));
        }
        let unread =
            (0..columns.len()).filter(|it| *it != handles && columns[*it] == Column::Other);
        let ignored =
            Vec::from_iter(unread.filter_map(|column| match &headings.cells[column][..] {
                "" => {
                    let is_used = body.iter().any(|row| row.filled().any(|it| it == column));
                    is_used.then(|| format!("column {}, which has no heading", column + 1))
                }
                heading => Some(heading.into()),
            }));
        if rows.is_empty() { Err(BadList::Empty) } else { Ok(Self { rows, ignored }) }
    }
}

fn one_line(cell: &str) -> String {
    Vec::from_iter(cell.split_whitespace()).join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_roster_reads_the_same_however_it_was_laid_out() {
        for text in [
            "handle,name,groups\nana,\"Silva, Ana\",Quay; Yard\nbram,,\n",
            "\u{feff}sep=;\r\nCrew;;\r\nFull Name;Handle;Groups\r\nSilva,\u{a0}Ana;ana;Quay, Yard,\r\n;bram\r\n;;\r\n",
            "handle\tname\tgroups\nana\tSilva, Ana\t\"Quay\nYard\"\nbram",
            "Handle,Group,Name\nana,Quay,\nbram,,\nANA,Yard,\"Silva, Ana\"\nana,quay,\n",
            "handle;group 1;group 2;display_name\nana;Quay;Yard;Silva, Ana\nbram\n",
        ] {
            let rows = RosterFile::parse(text).unwrap().rows;
            let read =
                rows.iter().map(|it| format!("{}/{}/{}", it.person, it.name, it.groups.join("+")));
            assert_eq!(Vec::from_iter(read), ["ana/Silva, Ana/Quay+Yard", "bram//"], "{text:?}");
        }
    }

    #[test]
    fn a_roster_that_could_be_misread_says_so() {
        for (text, why) in [
            ("handle,groups\nana,B\u{fffd}ro\n", BadList::Encoding(2)),
            ("handle,groups\nana,Quay,Yard\n", BadList::Ragged(2)),
            ("handle,groups,\nana,Quay,Yard\nbram,Quay,\n", BadList::Ragged(2)),
            ("handle,name,groups\nana, \"Ana\", \"Quay; Yard\"\n", BadList::SpaceBeforeQuote(2)),
            ("handle,groups\nana,Quay\n\nhandle,groups\nbram,Yard\n", BadList::SecondHeadings(4)),
            ("handle,name\nana,Ana\nName,Handle\nBram,bram\n", BadList::SecondHeadings(3)),
            ("handle\nana\n\nhandle\nbram\n", BadList::SecondHeadings(4)),
            ("Crew list\nhandle\nana\n", BadList::AboveHeadings(1)),
        ] {
            assert_eq!(RosterFile::parse(text), Err(why));
        }
        assert_eq!(RosterFile::parse("handle,Team\nana,Quay").unwrap().ignored, ["Team"]);
        let ignored = RosterFile::parse("handle,,name,\nana,Quay,Ana,").unwrap().ignored;
        assert_eq!(ignored, ["column 2, which has no heading"]);
    }

    /// Bug SE7.
    #[test]
    fn arabic_commas_and_any_line_break_part_groups() {
        for mark in ['\u{60c}', '\u{61b}', '\r', '\x0b', '\u{2028}'] {
            let file = RosterFile::parse(&format!("handle,groups\nana,\"Quay{mark}Yard\"\n"));
            assert_eq!(file.unwrap().rows[0].groups, ["Quay", "Yard"], "{mark:?}");
        }
    }

    #[test]
    fn an_unfinished_row_is_a_problem_of_its_own() {
        let rows = RosterFile::parse("handle,name\njo,Jo Ng\n,Eva\njo,Jo Li\nana,\n").unwrap().rows;
        let problems = Vec::from_iter(rows.into_iter().map(|it| it.problem));
        assert_eq!(problems, [Some(BadList::TwoNames(2, 4)), Some(BadList::NoHandle(3)), None]);
    }
}
