//! Ranged reads of a group's records, against the real archive.

use hawser_protocol::wire::{Message, Range, ReadRange, Reason, Record, notice::Kind};

use crate::fleet::{FORGETFUL, Fleet};
use crate::history::await_archived;
use crate::phone::{GROUP, Phone, texts};

/// The first record that the crew's second phone may read: the creation and its addition come before.
const FIRST: u64 = 2;

fn request(first: u64, last: u64, max_bytes: u32) -> ReadRange {
    ReadRange { group: GROUP, cursor: FIRST, first, last, max_bytes, ..ReadRange::default() }
}

fn page(phone: &mut Phone, request: ReadRange) -> Range {
    phone.ask(request, |notice| match notice {
        Kind::Range(range) if range.first == request.first => Some(range.clone()),
        _ => None,
    })
}

/// Asks for page after page, until the relay says that it has no more.
fn read(phone: &mut Phone, first: u64, last: u64, max_bytes: u32) -> Vec<Record> {
    let mut records = Vec::new();
    loop {
        let range = page(phone, request(first + records.len() as u64, last, max_bytes));
        let bytes: usize = range.records.iter().map(Message::encoded_len).sum();
        assert!(bytes <= max_bytes as usize || range.records.len() == 1);
        assert!(range.first_kept == 0 && !(range.more && range.records.is_empty()));
        records.extend(range.records);
        if !range.more {
            return records;
        }
    }
}

#[test]
fn ranges_give_what_a_follow_does_from_sealed_history_and_the_tail_up_to_a_removal() {
    let tables = FORGETFUL.replace("seal_age_s = 1", "seal_age_s = 3\nseal_kib = 16");
    let mut fleet = Fleet::start(5, &tables);
    let [mut ana, mut ben] = Phone::crew(&fleet, [0, 1]);
    ben.line.socket.close(None).unwrap();
    // Over a megabyte is more than 16 runs, so the earliest lie under an index page.
    texts("sealed", 1200, 1000).chunks(40).for_each(|some| ana.say(some));
    ana.commit(Vec::new());
    await_archived(&fleet, 0..5);
    [3, 4].into_iter().for_each(|node| _ = fleet.end(node, "KILL"));
    ana.say(&texts("unsealed", 5, 10));
    ana.remove(ben.id());
    let end = ana.cursor.unwrap();
    ana.say(&["not for ben"]);

    ben.reconnect(&fleet, 0);
    let notices = std::iter::from_fn(|| ben.line.wait());
    let records = notices.filter_map(|it| if let Kind::Record(it) = it { Some(it) } else { None });
    let followed: Vec<_> = records.take((end - FIRST) as usize).collect();
    for (first, last, max_bytes) in [
        (end - 50, u64::MAX, 1 << 20),
        (end - 2, end - 2, 1 << 20),
        (end, u64::MAX, 1 << 20),
        (FIRST, u64::MAX, 100_000),
        (FIRST + 1, u64::MAX, 1 << 20),
        (500, 503, 1),
    ] {
        let due = followed.iter().filter(|it| (first..=last).contains(&it.number));
        assert!(read(&mut ben, first, last, max_bytes).iter().eq(due), "{first} to {last}");
    }
    assert_eq!(ben.refusal(request(FIRST - 1, u64::MAX, 1000)), Reason::Forbidden);
}
