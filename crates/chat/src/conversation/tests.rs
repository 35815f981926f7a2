//! What each kind of entry does to a conversation.

use hawser_device::Peer;
use hawser_protocol::wire::Text;
use hawser_protocol::{AccountId, DeviceId};

use super::*;

const GROUP: GroupId = GroupId::from_bytes([1; 16]);

/// The nth message is at position n, in record n, and n seconds into the log's time.
fn timeline<const N: usize>(messages: [(&str, Payload); N]) -> Vec<Entry> {
    let entry = |(record, (person, payload)): (u64, (&str, Payload))| {
        let account = AccountId::from_seed(person, &[]);
        let sender = Peer { device: DeviceId::default(), account, person: person.into() };
        let message =
            Message { sender, record: Some(record), epoch: Some(0), payload: payload.to_bytes() };
        Entry { group: GROUP, time_ms: 1000 * record, ends: None, kind: Kind::Message(message) }
    };
    (1..).zip(messages).map(entry).collect()
}

/// Also stores the erasures, and checks that what is left reads the same.
fn read(entries: &mut [Entry], now_ms: u64) -> Conversation {
    read_up_to(entries, Position::MAX, now_ms)
}

fn read_up_to(entries: &mut [Entry], read: Position, now_ms: u64) -> Conversation {
    let fold = |entries: &[Entry]| {
        let mut conversation = Conversation::new(GROUP);
        for (position, entry) in (1..).zip(entries) {
            conversation.push(position, entry.clone());
        }
        conversation.mark_read(read);
        conversation.expire(now_ms);
        conversation
    };
    let mut first = fold(entries);
    first.take_erasures().into_iter().for_each(|(at, entry)| entries[at as usize - 1] = entry);
    let mut second = fold(entries);
    assert_eq!(first.items(), second.items());
    assert_eq!(second.take_erasures(), []);
    second
}

fn words(conversation: &Conversation) -> Vec<Option<&str>> {
    conversation.items().iter().filter_map(Item::said).map(MessageView::text).collect()
}

fn holds(entries: &[Entry], word: &str) -> bool {
    entries.iter().any(|it| String::from_utf8_lossy(&it.to_bytes()).contains(word))
}

#[test]
fn only_its_sender_edits_or_deletes_a_message() {
    let mut entries = timeline([
        ("ada", Payload::text("berth 4")),
        ("ada", Payload::edit(1, "berth 5")),
        ("bram", Payload::edit(1, "go home")),
        ("bram", Payload::deletion(1)),
    ]);
    let conversation = read(&mut entries, 0);
    assert_eq!(words(&conversation), [Some("berth 5")]);
    assert!(conversation.message(1).and_then(Item::said).unwrap().is_edited());
}

#[test]
fn senders_whose_accounts_are_unknown_do_not_count_as_one() {
    let mut entries = timeline([
        ("ada", Payload::text("berth 4")),
        ("bram", Payload::edit(1, "go home")),
        ("bram", Payload::deletion(1)),
    ]);
    for entry in &mut entries {
        let Kind::Message(message) = &mut entry.kind else { unreachable!() };
        message.sender.account = AccountId::default();
    }
    assert_eq!(words(&read(&mut entries, 0)), [Some("berth 4")]);
}

#[test]
fn a_deleted_message_leaves_none_of_its_words() {
    let mut entries = timeline([
        ("ada", Text { body: "secret one".into(), reply_to: 0, lifetime_s: 1, file: None }.into()),
        ("ada", Payload::edit(1, "secret two")),
        ("bram", Payload::reaction(1, "👍")),
        ("ada", Payload::deletion(1)),
        ("ada", Payload::edit(1, "secret three")),
    ]);
    assert_eq!(words(&read(&mut entries, 9000)), [None]);
    assert!(!holds(&entries, "secret"));
}

#[test]
fn a_message_disappears_on_time_with_its_edits() {
    let mut entries = timeline([
        ("ada", Text { body: "secret one".into(), reply_to: 0, lifetime_s: 60, file: None }.into()),
        ("ada", Payload::edit(1, "secret two")),
        ("bram", Text { body: "Noted".into(), reply_to: 1, lifetime_s: 0, file: None }.into()),
    ]);
    assert_eq!(words(&read(&mut entries, 60_999)), [Some("secret two"), Some("Noted")]);
    assert!(holds(&entries, "secret"));
    assert_eq!(words(&read(&mut entries, 61_000)), [Some("Noted")]);
    assert!(!holds(&entries, "secret"));
}

#[test]
fn only_anothers_message_that_disappears_unread_leaves_a_gap_and_that_has_none_of_its_words() {
    let text = || Text { body: "secret".into(), lifetime_s: 60, ..Text::default() }.into();
    let mut entries = timeline([
        ("ada", text()),
        ("ada", text()),
        ("ada", Payload::edit(2, "secret two")),
        ("bram", text()),
    ]);
    entries[3].ends = Some(crate::timeline::Operation::Message(1));
    let due_ms = 62_000 + 30 * 24 * 3_600_000;
    assert_eq!(words(&read_up_to(&mut entries, 1, due_ms - 1)), [Some("secret two")]);
    let conversation = read_up_to(&mut entries, 1, due_ms);
    let gap = Kind::Gap { from: 2, reason: "one from ada disappeared before it was read".into() };
    assert_eq!(
        conversation.items(),
        [Item { position: 2, time_ms: 2000, body: Body::Notice(gap) }]
    );
    assert!(conversation.message(2).is_none() && !holds(&entries, "secret"));
    assert_eq!(read(&mut entries, due_ms).items(), conversation.items());
}

#[test]
fn a_disappearing_message_that_was_not_sent_leaves_only_its_failure() {
    let text = Text { body: "secret".into(), reply_to: 0, lifetime_s: 60, file: None };
    let failed = |payload| Kind::Failed { reason: "refused".into(), payload };
    let (ends, kind) = (
        Some(crate::timeline::Operation::Message(1)),
        failed(Some(Payload::from(text).to_bytes())),
    );
    let mut entries = [Entry { group: GROUP, time_ms: 1000, ends, kind }];
    read(&mut entries, 60_999);
    assert!(holds(&entries, "secret"));
    assert_eq!(read(&mut entries, 61_000).items()[0].body, Body::Notice(failed(None)));
    assert_eq!((entries[0].ends, &entries[0].kind), (ends, &failed(None)));
}

#[test]
fn an_edit_that_failed_does_not_outlast_its_message() {
    let (reason, payload) = (String::new, || Some(Payload::edit(1, "secret two").to_bytes()));
    for kind in [
        Kind::Failed { reason: reason(), payload: payload() },
        Kind::Unknown { reason: reason(), payload: payload() },
    ] {
        let text = Text { body: "secret one".into(), reply_to: 0, lifetime_s: 60, file: None };
        let mut entries = timeline([("ada", text.into())]);
        let ends = Some(crate::timeline::Operation::Message(2));
        entries.push(Entry { group: GROUP, time_ms: 2000, ends, kind });
        let items = read(&mut entries, 61_000).into_items();
        assert_eq!((items.len(), entries[1].ends), (1, ends));
        assert!(!holds(&entries, "secret"));
        assert!(
            !String::from_utf8_lossy(&hawser_device::internal::encode(&items)).contains("secret")
        );
    }
}

#[test]
fn the_longest_emoji_is_a_reaction() {
    let kiss = "👩🏻\u{200d}❤\u{fe0f}\u{200d}💋\u{200d}👨🏿";
    assert_eq!(kiss.len(), 35);
    let mut entries =
        timeline([("ada", Payload::text("Done")), ("bram", Payload::reaction(1, kiss))]);
    let conversation = read(&mut entries, 0);
    assert_eq!(conversation.items()[0].said().unwrap().reactions["bram"], kiss);
}

#[test]
fn a_person_has_one_reaction_to_a_message() {
    let mut entries = timeline([
        ("ada", Payload::text("Done")),
        ("bram", Payload::reaction(1, "👍")),
        ("bram", Payload::reaction(1, "🎉")),
        ("chidi", Payload::reaction(1, "👍")),
        ("chidi", Payload::reaction(1, "")),
        ("dana", Payload::reaction(1, "x".repeat(EMOJI_BYTES + 1))),
        ("dana", Payload::reaction(99, "👍")),
    ]);
    let conversation = read(&mut entries, 0);
    assert_eq!(conversation.items().len(), 1);
    let reactions = &conversation.items()[0].said().unwrap().reactions;
    assert_eq!(*reactions, [("bram".into(), "🎉".into())].into());
}

#[test]
fn search_and_unread_go_by_the_present_words() {
    let mut entries = timeline([
        ("ada", Payload::text("Crane two is free")),
        ("bram", Payload::text("Taking crane two")),
        ("ada", Payload::edit(1, "CRANE three is free")),
    ]);
    let conversation = read(&mut entries, 0);
    let found = |words| conversation.search(words).map(|it| it.position).collect::<Vec<_>>();
    assert_eq!((found("crane"), found("two crane"), found(" ")), (vec![2, 1], vec![2], vec![]));
    assert_eq!(conversation.unread(0, "bram").count(), 1);
    assert_eq!(conversation.unread(1, "bram").count(), 0);
}

#[test]
fn a_search_needs_neither_accents_nor_spaces() {
    let mut entries = timeline([("ada", Payload::text("Müller的起重机, Hafenstraße"))]);
    let conversation = read(&mut entries, 0);
    for words in ["muller", "MU\u{308}LLER", "起重机\u{3000}ｍｕｌ", "strasse"] {
        assert_eq!(conversation.search(words).count(), 1, "{words}");
    }
}

#[test]
fn a_mention_is_a_whole_name() {
    assert!(["@ada", "ask @ada.", "(@ada) now"].iter().all(|text| mentions(text, "ada")));
    let others = ["ada", "@adam", "x@ada", "@ada.king", "@ada-2"];
    assert!(!others.iter().any(|text| mentions(text, "ada")));
}

#[test]
fn a_quotation_has_no_words_of_a_message_whose_lifetime_has_not_started() {
    let text = Text { body: "7291".into(), lifetime_s: 60, ..Text::default() };
    let mut conversation = read_up_to(&mut timeline([("ada", text.into())]), 0, 2000);
    let excerpt = |it: &Conversation| it.items()[0].said().unwrap().excerpt().unwrap();
    assert_eq!(excerpt(&conversation), DISAPPEARING);
    conversation.mark_shown(1, 2000);
    assert_eq!(excerpt(&conversation), "7291");
}
