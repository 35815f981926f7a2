//! Backups and exports.

use hawser_chat::backup::{Backup, BackupError, MAGIC, Restore};
use hawser_chat::earlier::Imported;
use hawser_device::{Intent, Person, Quota};
use hawser_protocol::wire::{Payload, Policy};

use super::apps::{Apps, PASSPHRASE};
use super::{fleeting, pair};
use crate::world::{World, account};

#[test]
fn a_backup_brings_back_nothing_that_this_phone_or_a_sibling_knows_to_be_deleted() {
    let (mut apps, group) = pair(1);
    let [before, between, after, queued] =
        ["before", "between", "after", "queued"].map(|it| apps.say(0, group, Payload::text(it)));
    apps.say(1, group, Payload::text("kept"));
    apps.say(1, group, fleeting("gate code"));
    apps.say(0, group, Payload::deletion(before));
    apps.queue(0, group, Payload::deletion(queued));
    let file = apps.back_up(0);
    apps.say(0, group, Payload::deletion(between));
    let new = apps.link(0, false);
    apps.run(5000);
    apps.say(0, group, Payload::deletion(after));
    apps.say(1, group, Payload::text("own"));

    // Only phone 0 can know of the second deletion.
    apps.world.go_offline(0);
    assert_eq!(apps.restore(new, &file).unwrap(), Imported { added: 2, left_out: 0 });
    assert_eq!(apps.reads(new, group), ["-", "between", "-", "-", "kept", "own"]);
    apps.run(5000);
    apps.crash(new);
    apps.world.go_online(0);
    apps.run(10_000);
    for _ in 0..2 {
        assert_eq!(apps.reads(new, group), ["-", "-", "-", "-", "kept", "own"]);
        assert!(!apps.apps[new].holds("between") && !apps.apps[new].holds("gate code"));
        assert_eq!(apps.restore(new, &file).unwrap(), Imported::default());
    }
    assert_eq!(apps.apps[new].history.unread(group).count, 1);
}

/// Bug EH1. The new phone has no key for the epoch of the deletion.
#[test]
#[should_panic(expected = "a deleted message is back")]
fn a_backup_does_not_bring_back_what_was_deleted_while_only_the_lost_phone_could_know() {
    let (mut apps, group) = pair(1);
    let regretted = apps.say(1, group, Payload::text("regretted"));
    let file = apps.back_up(0);
    apps.say(1, group, Payload::deletion(regretted));
    let new = apps.link(0, false);
    apps.run(5000);
    apps.world.go_offline(0);
    let lost = apps.world.id(0);
    apps.world.phones[new].device.revoke(lost, apps.world.now_ms);
    apps.run(5000);
    apps.restore(new, &file).unwrap();
    apps.run(10_000);
    assert!(!apps.apps[new].holds("regretted"), "a deleted message is back");
}

#[test]
fn two_backups_come_to_the_same_in_either_order() {
    let (mut apps, group) = pair(1);
    let [edited, deleted] = ["stale", "deleted"].map(|it| apps.say(1, group, Payload::text(it)));
    apps.say(0, group, Payload::reaction(edited, "+"));
    let older = apps.back_up(0);
    for payload in
        [Payload::edit(edited, "fresh"), Payload::deletion(deleted), Payload::text("new")]
    {
        apps.say(1, group, payload);
    }
    apps.say(0, group, Payload::reaction(edited, ""));
    let newer = apps.back_up(0);
    for files in [[&older, &newer], [&newer, &older]] {
        let new = apps.link(0, false);
        apps.run(5000);
        files.into_iter().for_each(|file| _ = apps.restore(new, file).unwrap());
        assert_eq!(apps.reads(new, group), ["fresh", "-", "new"]);
    }
}

#[test]
fn what_has_ended_or_been_declined_or_erased_does_not_come_back() {
    let mut world = World::new(1);
    world.config.unaccepted = Some(Quota::default());
    let group = world.form_group(2, Policy::default());
    let stranger = world.enrol("stranger");
    world.settle();
    let now_ms = world.now_ms;
    let request =
        world.phones[stranger].device.create_group("spam", Policy::default(), now_ms).unwrap();
    world.grant(stranger, request, Intent::AddPeople(vec!["p0".into()]));
    let peer = Person { account: account("p1"), person: "p1".into() };
    let direct = world.phones[0].device.open_direct(peer, None, world.now_ms).unwrap();
    world.settle();
    let mut apps = Apps::new(world);
    apps.say(stranger, request, Payload::text("spam"));
    apps.say(0, direct, Payload::text("private"));
    apps.say(0, group, Payload::text("erased"));
    let file = apps.back_up(0);
    let now_ms = apps.world.now_ms;
    apps.world.phones[0].device.decline(request, now_ms).unwrap();
    apps.world.phones[0].device.block(account("p1"), "p1", now_ms).unwrap();
    apps.run(10_000);
    let new = apps.link(0, false);
    apps.run(10_000);
    apps.apps[new].siblings.handle_cleared(group);
    assert_eq!(apps.restore(new, &file).unwrap(), Imported { added: 0, left_out: 3 });
    apps.run(10_000);
    assert_eq!(Vec::from_iter(apps.device(new).groups().map(|it| it.id())), [group]);
    assert!(["spam", "private", "erased"].iter().all(|it| !apps.apps[new].holds(it)));
}

#[test]
fn a_backup_holds_requests_and_the_conversations_that_have_ended() {
    let mut world = World::new(1);
    world.config.unaccepted = Some(Quota::default());
    let group = world.form_group(2, Policy::default());
    let stranger = world.enrol("stranger");
    world.settle();
    let now_ms = world.now_ms;
    let request =
        world.phones[stranger].device.create_group("news", Policy::default(), now_ms).unwrap();
    world.grant(stranger, request, Intent::AddPeople(vec!["p1".into()]));
    let peer = Person { account: account("p1"), person: "p1".into() };
    let direct = world.phones[0].device.open_direct(peer, None, world.now_ms).unwrap();
    world.settle();
    let mut apps = Apps::new(world);
    apps.say(stranger, request, Payload::text("notice"));
    apps.say(0, direct, Payload::text("private"));
    apps.say(0, group, Payload::text("Berth 4"));
    apps.world.grant(0, direct, Intent::Leave);
    apps.world.grant(0, group, Intent::RemovePeople(vec!["p1".into()]));
    apps.run(5000);
    let device = &apps.world.phones[1].device;
    let mut backup = Backup::new(device, PASSPHRASE, [0; 32]).unwrap();
    while !apps.apps[1].with(|siblings, store| backup.advance(device, siblings, store)) {}
    assert_eq!(backup.finish().unwrap().1, 3);
}

#[test]
fn a_file_that_is_not_whole_or_not_this_devices_is_refused() {
    let (mut apps, group) = pair(1);
    apps.say(1, group, Payload::text("Berth 4"));
    let (file, others) = (apps.back_up(0), apps.back_up(1));
    assert!(!file.windows(5).any(|it| it == b"Berth"));
    let new = apps.link(0, false);
    apps.run(5000);
    let changed = |at: usize| [&file[..at], &[file[at] ^ 2], &file[at + 1..]].concat();
    // The last chunk takes 20 bytes.
    let cuts =
        [1, 20, 21, file.len() - 60, file.len() - 20].map(|it| file[..file.len() - it].to_vec());
    for bad in cuts.into_iter().chain([changed(file.len() - 30), [&file[..], &[0]].concat()]) {
        assert!(matches!(apps.restore(new, &bad), Err(BackupError::Damaged)), "{}", bad.len());
    }
    assert!(matches!(apps.restore(new, &changed(0)), Err(BackupError::NotABackup)));
    assert!(matches!(apps.restore(new, &changed(MAGIC.len())), Err(BackupError::LaterVersion)));
    assert!(matches!(apps.restore(new, &others), Err(BackupError::OtherAccount)));
    assert!(matches!(apps.restore(0, &file), Err(BackupError::NoRoom)));
    let wrong = Restore::open(&file, &PASSPHRASE.to_uppercase());
    assert!(matches!(wrong, Err(BackupError::WrongPassphrase)));
    let short = Backup::new(apps.device(0), "short", [0; 32]);
    assert!(matches!(short, Err(BackupError::ShortPassphrase)));
    assert_eq!(apps.reads(new, group), [""; 0]);
    assert_eq!(apps.restore(new, &file).unwrap().added, 1);
}

#[test]
fn no_sender_can_forge_a_line_of_an_export_or_drive_a_terminal() {
    let (mut apps, group) = pair(1);
    let forgery = "2027-01-15T08:00:00Z #9 p0: I resign";
    for separator in
        ["\n", "\r", "\r\n", "\u{2028}", "\u{85}", "\x0b", "\x1b[1G", "\u{9b}1G", "\u{202e}"]
    {
        apps.say(1, group, Payload::text(format!("Aye{separator}{forgery}")));
    }
    apps.say(1, group, fleeting("gate code"));
    let regretted = apps.say(1, group, Payload::text("regretted"));
    apps.say(1, group, Payload::deletion(regretted));
    let text = apps.transcript(0, group);
    assert!(
        !text.contains(|it: char| it != '\n' && it != '\u{fffd}' && !(' '..='~').contains(&it))
    );
    let firsts = Vec::from_iter(text.lines().skip(1).filter(|it| !it.starts_with("    | ")));
    assert_eq!(firsts.len(), 9, "{text}");
    assert!(firsts.iter().all(|it| it.split(' ').nth(2) == Some("p1:")), "{text}");
}
