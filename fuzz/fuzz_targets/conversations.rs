//! A stored conversation: its head, a summary and that one's segment, of which the input replaces one.

#![no_main]

use hawser_chat::history::History;
use hawser_chat::samples::{ME, entry, message, text};
use hawser_fuzz::cast::NOW_MS;
use hawser_fuzz::sow;
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;

thread_local!(static PARTS: [Vec<u8>; 3] = parts());

fn parts() -> [Vec<u8>; 3] {
    let said = [text("@ada".into(), 0), text("brief".into(), 60), Payload::reaction(1, "+")];
    let mut history = History::new(ME);
    for (payload, record) in said.into_iter().zip(1..) {
        history.push(entry(GroupId::default(), NOW_MS, message("eve", record, payload)));
    }
    history.advance(NOW_MS).unwrap();
    let mut saved = history.take_changes();
    [saved.head, saved.summaries.remove(0).1, saved.segments.remove(0).1].map(Option::unwrap)
}

fn open([head, summary, segment]: &[Vec<u8>; 3]) -> bool {
    let mut history = History::new(ME);
    history.restore(head, [summary]).and_then(|()| history.supply(0, segment, NOW_MS)).is_ok()
}

fn seed() {
    assert!(open(&parts()));
    for (part, place) in parts().into_iter().zip(0u8..) {
        sow("conversations", &place.to_string(), &[vec![place], part].concat());
    }
}

libfuzzer_sys::fuzz_target!(init: seed(), |data: &[u8]| {
    let Some((place, part)) = data.split_first() else { return };
    let mut parts = PARTS.with(Clone::clone);
    parts[usize::from(place % 3)] = part.to_vec();
    open(&parts);
});
