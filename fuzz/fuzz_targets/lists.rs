//! Lists of people and rosters, which must read the same however a spreadsheet saves them.

#![no_main]

use hawser_client::people_list::{PeopleList, RosterFile};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let read = |text: &str| {
        (PeopleList::parse(text), PeopleList::title_rows(text), RosterFile::parse(text))
    };
    let text = String::from_utf8_lossy(data);
    let clean = read(&text);
    // A line's end inside a quoted cell is part of the cell.
    if !text.contains(['\r', '"', '\u{feff}']) {
        assert_eq!(read(&format!("\u{feff}{}\r\n", text.replace('\n', "\r\n"))), clean);
    }
});
