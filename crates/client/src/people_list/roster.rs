//! A roster: a list of people that also gives their names and groups.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::text::{fold, fold_handle};

use super::{BadList, PeopleList, Row, heading, is_garbled, records};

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

impl RosterRow {
    fn read(&mut self, column: Column, cell: &str, number: usize) -> Result<(), BadList> {
        match column {
            Column::Other => {}
            _ if cell.contains(is_garbled) => return Err(BadList::Encoding(number)),
            Column::Name if self.name.is_empty() => self.name = one_line(cell),
            Column::Name if cell.is_empty() || fold(&one_line(cell)) == fold(&self.name) => {}
            Column::Name => return Err(BadList::TwoNames(self.number, number)),
            Column::Group => self.join(cell),
            Column::Groups => {
                cell.split([',', ';', '|', '\n', '，', '；', '、']).for_each(|it| self.join(it))
            }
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
            let rows = PeopleList::parse(text)?.rows.into_iter().map(Into::into).collect();
            return Ok(Self { rows, ignored: Vec::new() });
        };
        let columns = Vec::from_iter(records[at].cells.iter().map(|it| Column::of(it)));
        let mut people = BTreeMap::<_, RosterRow>::new();
        for record in &records[at + 1..] {
            let row = record.row(handles, Some(columns.len()))?;
            let row = people.entry(fold_handle(&row.person)).or_insert_with(|| row.into());
            for (column, cell) in columns.iter().zip(&record.cells) {
                row.read(*column, cell, record.number)?;
            }
        }
        let mut rows = Vec::from_iter(people.into_values());
        rows.sort_by_key(|row| row.number);
        for row in &mut rows {
            let mut seen = BTreeSet::new();
            row.groups.retain(|it| seen.insert(fold(it)));
        }
        let ignored =
            records[at].filled().filter(|it| *it != handles && columns[*it] == Column::Other);
        let ignored = ignored.map(|it| records[at].cells[it].clone()).collect();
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
            ("handle,name\njo,Jo Ng\njo,Jo Li\n", BadList::TwoNames(2, 3)),
        ] {
            assert_eq!(RosterFile::parse(text), Err(why));
        }
        assert_eq!(RosterFile::parse("handle,Team\nana,Quay").unwrap().ignored, ["Team"]);
    }
}
