//! Rosters and lists of people, as spreadsheets save them, and the handles and words that people type.

#![no_main]

use hawser_client::people_list::{PeopleList, RosterFile};
use hawser_protocol::{handle, text};

fn seed() {
    let roster = "\u{feff}handle,name,groups\r\nana,\"Ana \"\"A\"\" Ruiz\",crane\r\nbø,,\r\n";
    for (at, separator) in [",", ";", "\t"].into_iter().enumerate() {
        let roster = roster.replace(',', separator);
        assert!(RosterFile::parse(&roster).is_ok() && PeopleList::parse(&roster).is_ok());
        hawser_fuzz::sow("lists", &at.to_string(), roster.as_bytes());
    }
}

libfuzzer_sys::fuzz_target!(init: seed(), |data: &[u8]| {
    let typed = String::from_utf8_lossy(data);
    drop(RosterFile::parse(&typed).map_err(|it| it.to_string()));
    drop(PeopleList::parse(&typed).map_err(|it| it.to_string()));

    let (first, rest) = typed.split_once('\n').unwrap_or((&typed, ""));
    let handle = handle::normalize(first);
    drop((handle::check(&handle), handle::skeleton(&handle), handle::selects(rest, &handle)));
    drop((text::search_key(first), text::name_keys(first).count(), text::mentions(rest, &handle)));
});
