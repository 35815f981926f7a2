//! A backup or a link carries all that is shown, and a phone takes all that it lacks.

use hawser_chat::backup::BackupError;
use hawser_chat::earlier::Obstacle;
use hawser_chat::siblings::{Exchange, Siblings};
use hawser_device::{Intent, Person, Quota};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Policy};

use super::apps::Apps;
use super::pair;
use crate::world::{World, account};

const STRANGER: usize = 2;
const WORDS: [&str; 4] = ["Berth 4", "private", "notice", "locker 1234"];

/// Phone 1 shows four conversations, each with one of [`WORDS`]: a group that has removed it, a direct one
/// that the other person has ended, a request, and a group of one.
fn ended() -> (Apps, [GroupId; 4]) {
    let mut world = World::new(1);
    world.config.unaccepted = Some(Quota::default());
    let group = world.form_group(2, Policy::default());
    assert_eq!(world.enrol("stranger"), STRANGER);
    world.settle();
    let now_ms = world.now_ms;
    let [request, alone] = [(STRANGER, "news"), (1, "notes")].map(|(phone, name)| {
        world.phones[phone].device.create_group(name, Policy::default(), now_ms).unwrap()
    });
    world.grant(STRANGER, request, Intent::AddPeople(vec!["p1".into()]));
    let peer = Person { account: account("p1"), person: "p1".into() };
    let direct = world.phones[0].device.open_direct(peer, None, world.now_ms).unwrap();
    world.settle();
    let (mut apps, groups) = (Apps::new(world), [group, direct, request, alone]);
    for ((phone, group), words) in [0, 0, STRANGER, 1].into_iter().zip(groups).zip(WORDS) {
        apps.say(phone, group, Payload::text(words));
    }
    apps.world.grant(0, direct, Intent::Leave);
    apps.world.grant(0, group, Intent::RemovePeople(vec!["p1".into()]));
    apps.run(5000);
    (apps, groups)
}

/// A phone of the same person that is given no group.
fn enrol_alone(apps: &mut Apps, sponsor: usize) -> usize {
    let now_ms = apps.world.now_ms;
    let invitation = apps.world.phones[sponsor].device.sponsor(3_600_000, now_ms);
    let new = apps.world.unbox(invitation);
    apps.world.go_online(new);
    apps.run(3000);
    new
}

fn reads(apps: &mut Apps, phone: usize, groups: [GroupId; 4]) -> Vec<String> {
    groups.iter().flat_map(|it| apps.reads(phone, *it)).collect()
}

/// Bugs XF1, KA2 and XF2.
#[test]
fn a_backup_brings_back_every_conversation_and_accepts_no_request() {
    let (mut apps, groups @ [_, direct, request, alone]) = ended();
    let (file, count) = apps.back_up_and_count(1);
    let new = enrol_alone(&mut apps, 1);
    let imported = apps.restore(new, &file).unwrap();
    assert_eq!((count, imported.added, imported.left_out), (4, 4, 0));
    apps.crash(new);
    assert_eq!(reads(&mut apps, new, groups), WORDS);
    let titles = apps.apps[new].siblings.seatless(apps.device(new));
    assert_eq!([direct, request, alone].map(|it| &*titles[&it].name), ["p0", "news", "notes"]);
    assert_eq!(apps.device(new).groups().count(), 0);
    assert!(apps.transcript(new, alone).starts_with("# notes\n"));

    // The phone after that gets them too.
    let (file, next) = (apps.back_up(new), apps.link(new, true));
    apps.run(20_000);
    assert_eq!(reads(&mut apps, next, groups), WORDS);
    assert_eq!(apps.apps[next].siblings.seatless(apps.device(next)), titles);
    assert_eq!(apps.restore(next, &file).unwrap().added, 0);
    assert!(apps.world.view(1, request).request().is_some());
}

/// Bugs XF1 and KA2.
#[test]
fn a_link_brings_every_conversation() {
    let (mut apps, groups) = ended();
    let new = apps.link(1, true);
    apps.run(20_000);
    assert_eq!(reads(&mut apps, new, groups), WORDS);
    for phone in [1, new] {
        assert_eq!(apps.apps[phone].siblings.exchange(apps.device(phone)), Exchange::default());
    }
}

/// Bug RP2.
#[test]
fn what_was_declined_or_erased_here_is_counted_and_bars_nothing_later() {
    let (mut apps, [group, _, request, alone]) = ended();
    let (file, now_ms) = (apps.back_up(1), apps.world.now_ms);
    let new = apps.link(1, true);
    apps.run(20_000);
    apps.world.phones[1].device.decline(request, now_ms).unwrap();
    for erased in [group, alone] {
        apps.apps[1].history.clear(erased);
        apps.apps[1].siblings.handle_cleared(&apps.world.phones[1].device, erased);
    }
    apps.run(10_000);
    let imported = apps.restore(1, &file).unwrap();
    let mut reasons = Vec::from_iter(imported.omissions.iter().map(|it| (it.reason, it.count)));
    reasons.sort();
    assert_eq!(reasons, [(Obstacle::Erased, 1), (Obstacle::Erased, 1), (Obstacle::Declined, 1)]);
    assert_eq!((imported.added, imported.left_out), (0, 3));
    assert!(imported.omissions.iter().any(|it| it.to_string().contains("1 message of \"notes\"")));
    assert!(["Berth 4", "notice", "locker"].iter().all(|it| !apps.apps[1].holds(it)));

    apps.world.grant(STRANGER, request, Intent::AddPeople(vec!["p1".into()]));
    apps.world.grant(1, alone, Intent::Leave);
    apps.run(10_000);
    apps.say(new, alone, Payload::text("later"));
    let file = apps.back_up(new);
    assert_eq!(apps.restore(1, &file).unwrap().added, 2);
    assert_eq!([request, alone].map(|it| apps.reads(1, it)), [["notice"], ["later"]]);
}

/// Bugs XD11 and XR11.
#[test]
fn sharing_again_fills_the_time_for_which_a_phone_was_out() {
    let (mut apps, group) = pair(1);
    let laptop = apps.link(0, true);
    apps.run(10_000);
    let [deleted, edited] = ["regretted", "stale"].map(|it| apps.say(1, group, Payload::text(it)));
    apps.world.grant(laptop, group, Intent::Leave);
    apps.say(1, group, Payload::text("meanwhile"));
    apps.say(1, group, Payload::deletion(deleted));
    apps.say(1, group, Payload::edit(edited, "fresh"));
    let (to, now_ms) = (apps.world.id(laptop), apps.world.now_ms);
    apps.world.phones[0].device.share_with(to, now_ms).unwrap();
    apps.apps[0].siblings.give_history(&apps.world.phones[0].device, to, now_ms);
    apps.run(10_000);
    apps.say(1, group, Payload::text("later"));
    assert_eq!(apps.reads(laptop, group), ["meanwhile", "-", "fresh", "later"]);
}

#[test]
fn history_that_comes_after_an_order_was_carried_out_is_passed_on() {
    let (mut apps, group) = pair(1);
    apps.say(1, group, Payload::text("Berth 4"));
    let (file, phone) = (apps.back_up(0), apps.link(0, false));
    apps.run(5000);
    let laptop = apps.link(phone, true);
    apps.run(10_000);
    apps.restore(phone, &file).unwrap();
    apps.run(10_000);
    assert_eq!(apps.reads(laptop, group), ["Berth 4"]);
}

/// Bug KA13.
#[test]
fn any_new_phone_takes_a_backup_and_an_old_store_says_what_to_do() {
    let (mut apps, group) = pair(1);
    assert_eq!(apps.device(0).device_list().devices().len(), 1);
    let laptop = apps.link(0, false);
    apps.run(5000);
    apps.world.grant(0, group, Intent::Leave);
    apps.say(1, group, Payload::text("Berth 4"));
    let file = apps.back_up(laptop);
    assert_eq!(apps.restore(0, &file).unwrap().added, 1);

    apps.apps[0].siblings = Siblings::load(None).unwrap();
    let refusal = apps.restore(0, &file).unwrap_err();
    assert!(matches!(refusal, BackupError::NoRoom) && refusal.to_string().contains("Link a new"));
}
