//! Backups and exports.

use hawser_chat::backup::{Backup, BackupError, MAGIC, Restore};
use hawser_chat::earlier::{Imported, Obstacle};
use hawser_device::{Intent, Person, Quota};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Policy};

use super::app::PASSPHRASE;
use super::apps::Apps;
use super::{fleeting, pair};
use crate::world::{World, account};

const STRANGER: usize = 2;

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
    assert_eq!(apps.restore(new, &file).unwrap(), Imported { added: 2, ..Imported::default() });
    assert_eq!(apps.reads(new, group), ["-", "between", "-", "kept", "own"]);
    apps.run(5000);
    apps.crash(new);
    apps.world.go_online(0);
    apps.run(10_000);
    for _ in 0..2 {
        assert_eq!(apps.reads(new, group), ["-", "-", "-", "kept", "own"]);
        assert!(!apps.apps[new].holds("between") && !apps.apps[new].holds("gate code"));
        assert!(!apps.apps[new].holds("queued"));
        assert_eq!(apps.restore(new, &file).unwrap(), Imported::default());
    }
    assert_eq!(apps.apps[new].history.unread(group).count, 1);
}

/// Bug EH1. The new phone has no key for the epoch of the deletion.
#[test]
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

/// Bug RP5.
#[test]
fn a_backup_is_written_and_read_a_parcel_at_a_time() {
    let (mut apps, group) = pair(1);
    (0..150).for_each(|_| apps.queue(1, group, Payload::text("x".repeat(20_000))));
    apps.run(20_000);
    let (device, app) = (&apps.world.phones[0].device, &mut apps.apps[0]);
    let (mut backup, mut parts) =
        (Backup::new(device, &app.siblings, PASSPHRASE, [0; 32]).unwrap(), vec![]);
    loop {
        let count = app.with(|siblings, store| backup.advance(device, siblings, store));
        parts.push(backup.take_output());
        if count.inspect(|it| assert_eq!(*it, 150)).is_some() {
            break;
        }
    }
    assert!(parts.iter().all(|it| it.len() < 600_000));

    // It is read as the start of a file of 4 GiB.
    let (file, mut end) = (parts.concat(), 0);
    let mut restore = Restore::new(device, &app.siblings, 4 << 30, PASSPHRASE).unwrap();
    while let Some(range) = restore.poll_read().filter(|it| it.end <= file.len() as u64) {
        assert!(range.end - range.start < 600_000);
        restore.handle_read(&file[range.start as usize..range.end as usize]).unwrap();
        end = range.end;
    }
    assert!(end > 3_000_000);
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
    let wrong = apps.apps[new].restore(
        &apps.world.phones[new].device,
        &file,
        &PASSPHRASE.to_uppercase(),
        0,
    );
    assert!(matches!(wrong, Err(BackupError::WrongPassphrase)));
    let short = Backup::new(apps.device(0), &apps.apps[0].siblings, "short", [0; 32]);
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

/// Phone 0 has a stranger's request, a direct conversation with phone 1 and a group, each with a message.
fn unwanted() -> (Apps, [GroupId; 3]) {
    let mut world = World::new(1);
    world.config.unaccepted = Some(Quota::default());
    let group = world.form_group(2, Policy::default());
    assert_eq!(world.enrol("stranger"), STRANGER);
    world.settle();
    let now_ms = world.now_ms;
    let request =
        world.phones[STRANGER].device.create_group("spam", Policy::default(), now_ms).unwrap();
    world.grant(STRANGER, request, Intent::AddPeople(vec!["p0".into()]));
    let peer = Person { account: account("p1"), person: "p1".into() };
    let direct = world.phones[0].device.open_direct(peer, None, world.now_ms).unwrap();
    world.settle();
    let mut apps = Apps::new(world);
    apps.say(STRANGER, request, Payload::text("spam"));
    apps.say(0, direct, Payload::text("private"));
    apps.say(0, group, Payload::text("erased"));
    (apps, [request, direct, group])
}

/// Bug ZD9.
#[test]
fn what_has_been_declined_or_blocked_or_erased_does_not_come_back() {
    for has_request_ended in [false, true] {
        let (mut apps, [request, direct, group]) = unwanted();
        if has_request_ended {
            apps.world.grant(STRANGER, request, Intent::RemovePeople(vec!["p0".into()]));
            apps.run(5000);
        }
        let (file, now_ms) = (apps.back_up(0), apps.world.now_ms);
        apps.world.phones[0].device.decline(request, now_ms).unwrap();
        apps.world.phones[0].device.block(account("p1"), "p1", now_ms).unwrap();
        apps.run(10_000);
        let new = apps.link(0, false);
        apps.run(10_000);
        apps.apps[new].siblings.handle_cleared(&apps.world.phones[new].device, group);
        let imported = apps.restore(new, &file).unwrap();
        assert_eq!((imported.added, imported.left_out), (0, 3));
        let reason = |id| imported.omissions.iter().find(|it| it.group == id).unwrap().reason;
        assert_eq!(
            [request, direct, group].map(reason),
            [Obstacle::Declined, Obstacle::Blocked, Obstacle::Erased]
        );
        apps.run(10_000);
        assert_eq!(Vec::from_iter(apps.device(new).groups().map(|it| it.id())), [group]);
        assert!(apps.apps[new].siblings.seatless(apps.device(new)).is_empty());
        assert!(["spam", "private", "erased"].iter().all(|it| !apps.apps[new].holds(it)));
    }
}

#[test]
fn a_blocked_persons_messages_come_if_they_were_kept_after_the_block_or_it_is_lifted() {
    let (mut apps, [_, direct, _]) = unwanted();
    let (before, now_ms) = (apps.back_up(0), apps.world.now_ms);
    apps.world.phones[0].device.block(account("p1"), "p1", now_ms).unwrap();
    apps.run(10_000);
    let after = apps.back_up(0);
    let phones @ [_, restored, unblocked] = [true, false, false].map(|it| apps.link(0, it));
    apps.run(20_000);
    apps.restore(restored, &after).unwrap();
    apps.world.phones[unblocked].device.unblock(account("p1"), apps.world.now_ms).unwrap();
    apps.restore(unblocked, &before).unwrap();
    assert_eq!(phones.map(|it| apps.reads(it, direct)), [["private"]; 3]);
}

/// Bug ZD8.
#[test]
fn a_request_of_which_a_phone_has_only_the_history_stays_one_and_can_be_declined() {
    let (mut apps, [request, direct, _]) = unwanted();
    let (file, now_ms) = (apps.back_up(0), apps.world.now_ms);
    let invitation = apps.world.phones[0].device.sponsor(3_600_000, now_ms);
    let new = apps.world.unbox(invitation);
    apps.world.go_online(new);
    apps.run(3000);
    apps.restore(new, &file).unwrap();
    let (device, app) = (&apps.world.phones[new].device, &mut apps.apps[new]);
    let titles = app.siblings.seatless(device);
    let adder = |id| titles[&id].request.as_ref().map(|it| &*it.adder.person);
    assert_eq!([request, direct].map(adder), [Some("stranger"), None]);
    let declined = [request, direct].map(|it| app.siblings.decline_seatless(device, it, now_ms));
    assert_eq!(declined, [true, false]);
    app.siblings.take_erasures().into_iter().for_each(|it| _ = app.history.push(it));
    apps.run(1000);
    assert_eq!(apps.restore(new, &file).unwrap().added, 0);
    assert!(!apps.apps[new].siblings.seatless(apps.device(new)).contains_key(&request));
    assert_eq!([request, direct].map(|it| apps.reads(new, it).len()), [0, 1]);
}
