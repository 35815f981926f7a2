//! A restored phone asks its groups what has become of the backup's messages. Bugs EH1 and XF4.

use hawser_device::internal::encode;
use hawser_device::{GroupEvent, Intent};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Policy, Who};

use super::apps::Apps;
use crate::world::{World, account};

const ADMIN: usize = 0;
const OWNER: usize = 1;
const AUTHOR: usize = 2;
const OTHER: usize = 3;

fn crew() -> (Apps, GroupId) {
    let mut world = World::new(1);
    let group = world.form_group(4, Policy::default());
    (Apps::new(world), group)
}

/// Gives the owner a new phone, and loses her old one.
fn replace(apps: &mut Apps) -> usize {
    let new = apps.link(OWNER, false);
    apps.run(5000);
    apps.world.go_offline(OWNER);
    let lost = apps.world.id(OWNER);
    apps.world.phones[new].device.revoke(lost, apps.world.now_ms);
    apps.run(5000);
    new
}

fn logged(apps: &Apps, group: GroupId) -> usize {
    apps.world.relay.records(group).len()
}

#[test]
fn an_author_or_an_admin_has_old_words_hidden_and_nobody_else_speaks() {
    for witness in [AUTHOR, ADMIN] {
        let (mut apps, group) = crew();
        let [deleted, edited, _] =
            ["regretted", "code 4411", "kept"].map(|it| apps.say(AUTHOR, group, Payload::text(it)));
        let early = apps.say(OTHER, group, Payload::text("berth 4"));
        apps.say(OTHER, group, Payload::edit(early, "berth 5"));
        let file = apps.back_up(OWNER);
        apps.say(AUTHOR, group, Payload::deletion(deleted));
        apps.say(AUTHOR, group, Payload::edit(edited, "code 9035"));
        let later = apps.say(OTHER, group, Payload::text("later"));
        apps.say(OTHER, group, Payload::deletion(later));
        let new = replace(&mut apps);
        [AUTHOR, ADMIN].into_iter().for_each(|it| apps.world.go_offline(it));
        let before = logged(&apps, group);
        apps.restore(new, &file).unwrap();
        apps.run(5000);
        assert_eq!(logged(&apps, group), before + 1, "only the question");
        apps.crash(new);
        apps.world.go_online(witness);
        apps.run(10_000);
        for _ in 0..2 {
            assert_eq!(apps.reads(new, group), ["-", "-", "kept", "berth 5"]);
            assert!(
                ["regretted", "code 4411", "code 9035"].iter().all(|it| !apps.apps[new].holds(it))
            );
            apps.restore(new, &file).unwrap();
        }
        assert!(apps.transcript(new, group).contains("one from p2 was edited after your backup"));

        // A copy that has the new words takes the notice's place.
        let view = apps.world.view(new, group);
        assert!(view.unsent().next().is_none());
        let file = apps.back_up(OWNER);
        apps.restore(new, &file).unwrap();
        assert_eq!(apps.reads(new, group), ["-", "code 9035", "kept", "berth 5", "-"]);
    }
}

#[test]
fn a_member_who_may_not_post_asks_all_the_same() {
    let (mut apps, group) = crew();
    let spam = apps.say(AUTHOR, group, Payload::text("spam"));
    let admins = vec![account("p0")];
    let policy = Policy { post: Who::Admins.into(), admins, ..Policy::default() };
    apps.world.grant(ADMIN, group, Intent::SetPolicy(policy));
    let file = apps.back_up(OWNER);
    apps.say(ADMIN, group, Payload::admin_deletion(spam));
    let new = replace(&mut apps);
    apps.restore(new, &file).unwrap();
    apps.run(10_000);
    let words = apps.items(new, group)[0].said().unwrap().words.clone();
    assert_eq!(words, hawser_chat::conversation::Words::DeletedByAdmin);
    let mut events = apps.world.phones.iter().flat_map(|it| it.events(group));
    assert!(!events.any(|it| matches!(it, GroupEvent::Alarm { .. } | GroupEvent::Failed { .. })));
}

#[test]
fn a_member_hides_only_her_own_and_only_what_a_backup_brought() {
    let (mut apps, group) = crew();
    let mut records =
        Vec::from([AUTHOR, OTHER].map(|it| apps.say(it, group, Payload::text("old"))));
    let file = apps.back_up(OWNER);
    let new = replace(&mut apps);
    records.push(apps.say(OTHER, group, Payload::text("read here")));
    apps.restore(new, &file).unwrap();
    apps.run(5000);
    // An answer which says that an admin has deleted each.
    let answer = encode(&(1_u8, Vec::from_iter(records.iter().map(|it| (*it, 1_u8, "", 0_u8)))));
    assert!(apps.world.phones[OTHER].device.send_aside(group, answer.into(), apps.world.now_ms));
    apps.run(5000);
    assert_eq!(apps.reads(new, group), ["old", "-", "read here"]);
    let words = apps.items(new, group)[1].said().unwrap().words.clone();
    assert_eq!(words, hawser_chat::conversation::Words::Deleted);
    assert_eq!(apps.reads(AUTHOR, group), ["old", "old", "read here"]);
}

#[test]
fn many_changes_take_several_answers_and_many_questions_take_few() {
    let (mut apps, group) = crew();
    (0..700).for_each(|_| apps.queue(AUTHOR, group, Payload::text("regretted")));
    apps.run(10_000);
    let file = apps.back_up(OWNER);
    for item in apps.items(AUTHOR, group) {
        apps.queue(AUTHOR, group, Payload::deletion(item.said().unwrap().record.unwrap()));
    }
    apps.run(10_000);
    let new = replace(&mut apps);
    apps.world.go_offline(ADMIN);
    let before = logged(&apps, group);
    apps.restore(new, &file).unwrap();
    apps.run(10_000);
    assert_eq!(apps.reads(new, group), ["-"; 700]);
    assert_eq!(logged(&apps, group), before + 3);
    for _ in 0..20 {
        let question = encode(&(0_u8, 700_u64)).into();
        assert!(apps.world.phones[OTHER].device.send_aside(group, question, apps.world.now_ms));
        apps.run(2000);
    }
    assert_eq!(logged(&apps, group), before + 3 + 20 + 2);
}

/// Bug VP1.
#[test]
fn any_member_proves_to_her_what_she_changed_herself_and_can_make_nothing_up() {
    let (mut apps, group) = crew();
    let [deleted, edited, kept] =
        ["regretted", "code 4411", "berth 4"].map(|it| apps.say(OWNER, group, Payload::text(it)));
    apps.say(OWNER, group, Payload::edit(kept, "berth 5"));
    let file = apps.back_up(OWNER);
    apps.say(OWNER, group, Payload::deletion(deleted));
    apps.say(OWNER, group, Payload::edit(edited, "code 9035"));
    let new = replace(&mut apps);
    [ADMIN, AUTHOR].into_iter().for_each(|it| apps.world.go_offline(it));
    apps.restore(new, &file).unwrap();
    apps.run(10_000);
    assert_eq!(apps.reads(new, group), ["-", "-", "berth 5"]);
    assert!(["regretted", "code 4411"].iter().all(|it| !apps.apps[new].holds(it)));

    // He tries each proof that he has seen, and one of his own, for each fate of her last message.
    let heard = apps.world.phones[OTHER].events(group).filter_map(|it| match it {
        GroupEvent::Received(it) => Some(Payload::parse(&it.payload)?.proof.to_vec()),
        _ => None,
    });
    let mut proofs = Vec::from_iter(heard.filter(|it| !it.is_empty()));
    assert_eq!(proofs.len(), 3);
    proofs.extend(Payload::deletion(kept).prove(apps.device(OTHER).identity(), group, 99));
    for proof in &proofs {
        for fate in [vec![0], vec![1], vec![2, 99]] {
            let answer = [encode(&(1_u8, 1_u8, kept)), fate, encode(proof), vec![0]].concat();
            let now_ms = apps.world.now_ms;
            assert!(apps.world.phones[OTHER].device.send_aside(group, answer.into(), now_ms));
            apps.run(1000);
        }
    }
    assert_eq!(apps.reads(new, group), ["-", "-", "berth 5"]);
}

/// Bugs VP4 and VP8.
#[test]
fn a_device_that_is_linked_before_the_answer_is_corrected_too() {
    for is_phone_lost in [false, true] {
        let (mut apps, group) = crew();
        let [deleted, edited, _] =
            ["regretted", "code 4411", "kept"].map(|it| apps.say(AUTHOR, group, Payload::text(it)));
        let file = apps.back_up(OWNER);
        apps.say(AUTHOR, group, Payload::deletion(deleted));
        apps.say(AUTHOR, group, Payload::edit(edited, "code 9035"));
        let new = replace(&mut apps);
        [AUTHOR, ADMIN].into_iter().for_each(|it| apps.world.go_offline(it));
        apps.restore(new, &file).unwrap();
        let tablet = apps.link(new, true);
        apps.run(10_000);
        assert_eq!(apps.reads(tablet, group), ["regretted", "code 4411", "kept"]);
        if is_phone_lost {
            apps.world.go_offline(new);
        }
        apps.world.go_online(AUTHOR);
        apps.run(10_000);
        assert_eq!(apps.reads(tablet, group), ["-", "-", "kept"]);
        let last = apps.link(tablet, true);
        apps.run(10_000);
        assert!(apps.transcript(last, group).contains("one from p2 was edited after your backup"));
    }
}

#[test]
fn a_backup_that_is_made_before_the_answer_has_the_question_asked_again() {
    let (mut apps, group) = crew();
    let deleted = apps.say(AUTHOR, group, Payload::text("regretted"));
    let file = apps.back_up(OWNER);
    apps.say(AUTHOR, group, Payload::deletion(deleted));
    let new = replace(&mut apps);
    apps.say(OTHER, group, Payload::text("later"));
    [AUTHOR, ADMIN].into_iter().for_each(|it| apps.world.go_offline(it));
    apps.restore(new, &file).unwrap();
    let file = apps.back_up(new);
    apps.world.go_online(AUTHOR);
    apps.run(10_000);
    let next = apps.link(new, false);
    apps.run(5000);
    apps.world.go_offline(new);
    apps.restore(next, &file).unwrap();
    apps.run(10_000);
    assert_eq!(apps.reads(next, group), ["-", "later"]);
}

/// Bug UW5.
#[test]
fn an_author_tells_that_an_admin_has_deleted_her_message() {
    let (mut apps, group) = crew();
    let [abuse, _] = ["abuse", "kept"].map(|it| apps.say(AUTHOR, group, Payload::text(it)));
    let file = apps.back_up(OWNER);
    apps.say(ADMIN, group, Payload::admin_deletion(abuse));
    let new = replace(&mut apps);
    apps.world.go_offline(ADMIN);
    apps.restore(new, &file).unwrap();
    apps.run(10_000);
    assert_eq!(apps.reads(new, group), ["-", "kept"]);
}

/// Bug SP8.
#[test]
fn her_edit_that_waited_offline_is_proved_to_be_the_later() {
    let (mut apps, group) = crew();
    let laptop = apps.link(OWNER, false);
    apps.run(5000);
    let code = apps.say(OWNER, group, Payload::text("code 1"));
    apps.world.go_offline(laptop);
    apps.say(OWNER, group, Payload::edit(code, "code 2"));
    let file = apps.back_up(OWNER);
    apps.queue(laptop, group, Payload::edit(code, "code 3"));
    apps.world.go_online(laptop);
    apps.run(5000);
    assert_eq!(apps.reads(OTHER, group), ["code 3"]);
    apps.world.go_offline(laptop);
    let new = replace(&mut apps);
    apps.world.go_offline(ADMIN);
    apps.restore(new, &file).unwrap();
    apps.run(10_000);
    assert_eq!(apps.reads(new, group), ["-"]);
}

/// What her new phone reads of one message, once a member has shown it a deletion that the thief of her
/// revoked phone has signed.
fn after_a_forged_deletion(author: usize, deletion: fn(u64) -> Payload, fate: u8) -> Vec<String> {
    let (mut apps, group) = crew();
    let record = apps.say(author, group, Payload::text("kept"));
    let file = apps.back_up(OWNER);
    let new = replace(&mut apps);
    apps.restore(new, &file).unwrap();
    apps.run(5000);
    let proof = deletion(record).prove(apps.device(OWNER).identity(), group, record + 1);
    let answer = encode(&(1_u8, 1_u8, record, fate, proof.unwrap(), 0_u8));
    assert!(apps.world.phones[OTHER].device.send_aside(group, answer.into(), apps.world.now_ms));
    apps.run(5000);
    apps.reads(new, group)
}

#[test]
fn a_revoked_phones_proof_erases_nobody_elses_message() {
    assert_eq!(after_a_forged_deletion(AUTHOR, Payload::deletion, 0), ["kept"]);
    assert_eq!(after_a_forged_deletion(AUTHOR, Payload::admin_deletion, 1), ["kept"]);
}

/// Bug TH2.
#[test]
#[should_panic(expected = "her message is erased")]
fn a_revoked_phones_proof_erases_no_message_of_her_own() {
    let left = after_a_forged_deletion(OWNER, Payload::deletion, 0);
    assert_eq!(left, ["kept"], "her message is erased");
}
