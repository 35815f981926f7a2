//! Every message once, in its sender's order, to every member at its epoch.

use hawser_device::{CommandError, Failure, GroupEvent, Intent, PAYLOAD_BYTES, Status};
use hawser_protocol::wire::{Policy, Reason, Refusal, Who, notice, request::Kind};

use crate::world::{World, account};

fn posts(world: &World, phone: usize) -> Vec<(u64, u64)> {
    let own = world.requests.iter().filter(|(sender, _)| *sender == phone);
    let header =
        |kind: &Option<Kind>| if let Some(Kind::Post(post)) = kind { post.header() } else { None };
    own.filter_map(|(_, request)| header(&request.kind)).map(|h| (h.sequence, h.epoch)).collect()
}

fn failures(world: &World, phone: usize, group: hawser_protocol::GroupId) -> Vec<(u64, Failure)> {
    let failure = |event: &GroupEvent| match event {
        GroupEvent::Failed { id, failure } => Some((*id, failure.clone())),
        _ => None,
    };
    world.phones[phone].events(group).filter_map(failure).collect()
}

#[test]
fn members_hear_each_other_and_not_themselves() {
    let (mut world, group) = World::with_group(3);
    world.send(0, group, "cast off");
    world.send(1, group, "aye");
    world.verify(group);
    assert_eq!(world.phones[0].heard(group), ["aye"]);
    assert_eq!(world.phones[2].heard(group), ["cast off", "aye"]);
}

#[test]
fn sends_are_pipelined_and_posted_once() {
    let (mut world, group) = World::with_group(2);
    for n in 0..100 {
        world.send(0, group, &n.to_string());
    }
    world.run(40);
    assert_eq!(world.phones[1].heard(group).len(), 100);
    world.verify(group);
    assert_eq!(posts(&world, 0).len(), 100);
}

#[test]
fn messages_written_offline_are_encrypted_only_after_catching_up() {
    let (mut world, group) = World::with_group(3);
    world.go_offline(1);
    for n in 0..300 {
        world.send(1, group, &n.to_string());
    }
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
    world.verify(group);
    let epoch = world.view(1, group).epoch().unwrap();
    assert_eq!(posts(&world, 1), Vec::from_iter((1..=300).map(|sequence| (sequence, epoch))));
    assert!(world.phones[2].heard(group).is_empty());
}

#[test]
fn a_removal_in_the_log_causes_reencryption_without_a_refusal_or_a_timer() {
    let (mut world, group) = World::with_group(3);
    let old = world.view(1, group).epoch().unwrap();
    world.intercept = Box::new(move |request| match &request.kind {
        Some(Kind::Post(post)) if post.header().unwrap().epoch == old => Some(vec![]),
        _ => None,
    });
    world.send(1, group, "after all");
    world.request_change(0, group, Intent::Remove(vec![world.id(2)]));
    world.run(200);
    assert_eq!(world.phones[0].heard(group), ["after all"]);
    assert_eq!(posts(&world, 1), [(1, old), (1, old + 1)]);
    world.verify(group);
}

#[test]
fn a_rotation_does_not_cost_a_message_its_place() {
    let (mut world, group) = World::with_group(3);
    let old = world.view(1, group).epoch().unwrap();
    world.request_change(0, group, Intent::Rotate);
    world.run(50);
    world.send(1, group, "crossing");
    world.verify(group);
    let last = world.relay.records(group).into_iter().map(|record| record.body.unwrap());
    assert!(matches!(last.last(), Some(hawser_protocol::wire::record::Body::Message(_))));
    assert_eq!(posts(&world, 1), [(1, old)]);
}

#[test]
fn a_lost_post_is_repeated_ahead_of_those_after_it() {
    let (mut world, group) = World::with_group(2);
    let mut lost = false;
    world.intercept = Box::new(move |request| {
        (request.about().number == 2 && !std::mem::replace(&mut lost, true)).then(Vec::new)
    });
    for text in ["a", "b", "c", "d"] {
        world.send(0, group, text);
    }
    world.run(300);
    assert_eq!(world.phones[1].heard(group), ["a", "b", "c", "d"]);
}

#[test]
fn what_a_failover_drops_is_sent_again() {
    let (mut world, group) = World::with_group(3);
    world.relay.host.stalled = true;
    world.send(0, group, "one");
    world.request_change(1, group, Intent::Rotate);
    world.send(0, group, "two");
    world.run(300);
    world.relay.fail_over();
    world.run(200);
    assert_eq!(world.phones[2].heard(group), ["one", "two"]);
    world.verify(group);
}

#[test]
fn a_message_refused_for_good_fails_and_later_ones_go_on() {
    let (mut world, group) = World::with_group(2);
    world.intercept = Box::new(|request| match &request.kind {
        Some(Kind::Post(post)) if post.ciphertext.len() > 1000 => {
            Some(vec![request.about().refusal(Reason::TooLarge.because("too long")).into()])
        }
        _ => None,
    });
    for text in ["a", &"b".repeat(2000), "c"] {
        world.send(0, group, text);
    }
    world.verify(group);
    assert_eq!(world.phones[1].heard(group), ["a", "c"]);
    assert_eq!(
        failures(&world, 0, group),
        [(2, Failure::Refused(Reason::TooLarge.because("too long")))]
    );
}

#[test]
fn the_longest_payload_fits_and_a_longer_one_is_turned_down_at_once() {
    let (mut world, group) = World::with_group(2);
    world.send(0, group, &"x".repeat(PAYLOAD_BYTES));
    let longer =
        world.phones[0].device.send(group, vec![0; PAYLOAD_BYTES + 1].into(), world.now_ms);
    assert_eq!(longer, Err(CommandError::TooLarge { limit: PAYLOAD_BYTES }));
    world.verify(group);
    assert_eq!(world.phones[1].heard(group).len(), 1);
}

#[test]
fn a_message_that_the_policy_overtakes_fails_and_its_number_is_used_again() {
    let mut world = World::new(1);
    let open = Policy { admins: vec![account("p0")], ..Policy::open() };
    let group = world.form_group(2, open.clone());
    world.request_change(
        0,
        group,
        Intent::SetPolicy(Policy { post: Who::Admins.into(), ..open.clone() }),
    );
    world.run(50);
    world.send(1, group, "too late");
    world.settle();
    world.grant(0, group, Intent::SetPolicy(open));
    world.send(1, group, "again");
    world.verify(group);
    assert!(
        matches!(&failures(&world, 1, group)[..], [(1, Failure::Refused(d))] if d.reason == Reason::Forbidden)
    );
    assert_eq!(world.phones[0].heard(group), ["again"]);
}

#[test]
fn a_removed_device_reads_up_to_its_removal_and_its_messages_are_moot() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(1);
    world.send(1, group, "never");
    world.send(0, group, "before");
    world.request_change(0, group, Intent::Remove(vec![world.id(1)]));
    world.send(0, group, "after");
    world.settle();
    world.verify(group);
    assert_eq!(world.phones[1].heard(group), ["before"]);
    assert_eq!(failures(&world, 1, group), [(1, Failure::Moot)]);
    assert_eq!(world.view(1, group).status(), Status::Removed);
    let late = world.phones[1].device.send(group, "x".into(), world.now_ms);
    assert_eq!(late, Err(CommandError::NotAMember));
}

#[test]
fn a_removed_device_keeps_nothing_of_the_group_but_its_cursor_and_whom_it_knew() {
    let (mut world, group) = World::with_group(3);
    world.send(0, group, "hello");
    world.grant(2, group, Intent::Rotate);
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
    let key = postcard::to_stdvec(&group).unwrap();
    let kept = world.phones[2].disk.iter().filter(|(other, _)| other[1..].starts_with(&key));
    let [_, (_, known)] = kept.collect::<Vec<_>>()[..] else { panic!("it keeps other things") };
    // An epoch, two lengths, a flag, and half of each member's public signature key.
    assert_eq!(known.len(), 4 + 3 * 16);
}

#[test]
fn catching_up_writes_once_for_many_records_and_reports_progress() {
    let (mut world, group) = World::with_group(3);
    world.go_offline(2);
    for n in 0..500 {
        world.request_change(n % 2, group, Intent::Rotate);
        world.send(n % 2, group, "news");
        // Each person may commit twice a second.
        world.run(250);
    }
    let (writes, shown) = (world.phones[2].writes, world.phones[2].shown.len());
    world.verify(group);
    assert_eq!(world.phones[2].heard(group).len(), 500);
    // The commits must be on disk before the backlog is read, and fill four pages.
    let (writes, pages) = (world.phones[2].writes - writes, world.phones[2].page_writes);
    assert!(pages <= 4 && writes - pages <= 12, "{writes} writes, {pages} of them of commits");
    let progress = world.phones[2].shown[shown..].iter().filter_map(|(_, event)| match event {
        hawser_device::Event::Group(_, GroupEvent::Progress { done, total }) => {
            Some((*done, *total))
        }
        _ => None,
    });
    let progress: Vec<_> = progress.collect();
    assert!(progress.len() >= 10 && progress.is_sorted());
    assert_eq!(progress.last(), Some(&(1000, 1000)));
}

#[test]
fn a_download_that_keeps_breaking_resumes_where_it_broke() {
    let mut world = World::new(1);
    world.config.credit_bytes = 8000;
    let group = world.form_group(3, Policy::open());
    world.go_offline(2);
    for n in 0..200 {
        world.request_change(n % 2, group, Intent::Rotate);
        world.send(n % 2, group, "news");
        world.run(100);
    }
    world.settle();
    let mut breaks = 0;
    while world.phones[2].heard(group).len() < 200 {
        let (cursor, asked) = (world.view(2, group).cursor(), world.requests.len());
        world.go_online(2);
        while world.view(2, group).cursor() == cursor {
            world.run(1);
        }
        world.go_offline(2);
        world.run(100);
        let hello = world.requests[asked..].iter().find_map(|(_, request)| match &request.kind {
            Some(Kind::Hello(hello)) => Some(hello),
            _ => None,
        });
        assert_eq!(hello.unwrap().cursors[0].next, cursor);
        breaks += 1;
    }
    assert!(breaks >= 10, "{breaks}");
    world.verify(group);
}

#[test]
fn credit_is_given_only_for_what_is_saved() {
    let mut world = World::new(1);
    world.config.credit_bytes = 4000;
    let group = world.form_group(2, Policy::open());
    let delivered = std::rc::Rc::new(std::cell::Cell::new(0));
    let count = delivered.clone();
    world.tamper = Box::new(move |phone, notice| {
        count.set(
            count.get()
                + usize::from(phone == 1 && matches!(notice.kind, Some(notice::Kind::Record(_)))),
        );
        vec![notice]
    });
    world.phones[1].disk_ms = 2000;
    for _ in 0..100 {
        world.send(0, group, &"x".repeat(800));
    }
    world.run(1900);
    assert!((1..=8).contains(&delivered.get()), "{}", delivered.get());
    world.verify(group);
}

#[test]
fn the_name_reaches_every_joiner_and_never_the_relay() {
    let (mut world, group) = World::with_group(2);
    assert_eq!(world.view(1, group).name(), "dock 7");
    world.phones[1].device.rename(group, "night shift", world.now_ms).unwrap();
    let late = world.enrol("late");
    world.settle();
    world.grant(0, group, Intent::AddPeople(vec!["late".into()]));
    (0..=late).for_each(|phone| assert_eq!(world.view(phone, group).name(), "night shift"));
    let said: Vec<u8> = world
        .requests
        .iter()
        .flat_map(|(_, r)| hawser_protocol::wire::Message::encode_to_vec(r))
        .collect();
    assert!(!said.windows(6).any(|bytes| bytes == b"dock 7" || bytes == b"night "));
}

#[test]
fn an_overloaded_relay_is_sent_nothing_until_the_time_that_it_names() {
    let (mut world, group) = World::with_group(2);
    let mut refused = false;
    world.intercept = Box::new(move |request| {
        let refusal = request.about().refusal(Reason::Overloaded.because("later"));
        let refusal = Refusal { retry_after_ms: 2000, ..refusal };
        (refusal.number == 2 && !std::mem::replace(&mut refused, true))
            .then(|| vec![refusal.into()])
    });
    for text in ["a", "b", "c"] {
        world.send(0, group, text);
    }
    world.run(100);
    world.send(0, group, "d");
    world.run(1900);
    assert_eq!(posts(&world, 0).len(), 3);
    world.run(1200);
    assert_eq!(world.phones[1].heard(group), ["a", "b", "c", "d"]);
}

#[test]
fn a_slow_acknowledgement_does_not_put_off_the_repeat_of_a_later_message() {
    let (mut world, group) = World::with_group(2);
    let mut lost = false;
    world.intercept = Box::new(move |request| {
        (request.about().number == 2 && !std::mem::replace(&mut lost, true)).then(Vec::new)
    });
    world.relay.host.stalled = true;
    for text in ["a", "b", "c"] {
        world.send(0, group, text);
    }
    world.run(40);
    world.relay.host.stalled = false;
    world.run(300);
    assert_eq!(world.phones[1].heard(group), ["a", "b", "c"]);
}

#[test]
fn a_message_outlives_the_encrypting_again_of_a_whole_flight_before_it() {
    let (mut world, group) = World::with_group(2);
    world.intercept =
        Box::new(|request| matches!(request.kind, Some(Kind::Post(_))).then(Vec::new));
    (0..255).for_each(|n| _ = world.send(1, group, &format!("stale {n}")));
    world.request_change(0, group, Intent::Rotate);
    world.run(400);
    assert_eq!(world.view(1, group).epoch(), Some(2));
    world.send(1, group, "first with the new keys");
    world.run(100);
    world.intercept = Box::new(|_| None);
    world.verify(group);
    assert_eq!(world.phones[0].heard(group).len(), 256);
}

/// That is 1,000 messages a second, with acknowledgements that take a quarter of a second.
#[test]
fn a_fast_sender_posts_256_messages_before_it_waits() {
    let (mut world, group) = World::with_group(2);
    world.intercept =
        Box::new(|request| matches!(request.kind, Some(Kind::Post(_))).then(Vec::new));
    (0..300).for_each(|n| _ = world.send(1, group, &format!("line {n}")));
    world.run(100);
    assert_eq!(posts(&world, 1).iter().map(|(sequence, _)| *sequence).max(), Some(256));
    world.intercept = Box::new(|_| None);
    world.verify(group);
}

/// The first of the flight is refused last, so its blank comes after every other key that was used.
#[test]
fn a_flight_grows_to_896_and_with_its_blanks_skips_no_more_keys_than_readers_allow() {
    let (mut world, group) = World::with_group(2);
    (0..640).for_each(|n| _ = world.send(1, group, &format!("early {n}")));
    world.settle();
    let refuse = |world: &mut World, numbers: std::ops::Range<u64>| {
        world.intercept = Box::new(move |request| {
            let Some(Kind::Post(post)) = &request.kind else { return None };
            let refusal = request.about().refusal(Reason::TooLarge.because("too long"));
            let is_refused = numbers.contains(&refusal.number) && post.ciphertext.len() > 350;
            Some(Vec::from_iter(is_refused.then(|| refusal.into())))
        });
    };
    refuse(&mut world, 0..0);
    (0..900).for_each(|n| _ = world.send(1, group, &format!("{n:220}")));
    world.run(100);
    assert_eq!(posts(&world, 1).iter().map(|(sequence, _)| *sequence).max(), Some(640 + 896));
    for numbers in [642..752, 641..642] {
        refuse(&mut world, numbers);
        world.run(8000);
    }
    world.intercept = Box::new(|_| None);
    world.verify(group);
}

#[test]
fn a_backlog_comes_back_to_an_overloaded_relay_a_little_at_a_time() {
    let (mut world, group) = World::with_group(2);
    world.intercept = Box::new(|request| {
        let refusal = request.about().refusal(Reason::Overloaded.because("later"));
        (refusal.number > 0).then(|| vec![Refusal { retry_after_ms: 2000, ..refusal }.into()])
    });
    (0..300).for_each(|_| _ = world.send(0, group, "more"));
    world.run(1000);
    let before = posts(&world, 0).len();
    world.run(2500);
    assert_eq!(posts(&world, 0).len() - before, 16);
    world.intercept = Box::new(|_| None);
    world.run(4000);
    assert_eq!(world.phones[1].heard(group).len(), 300);
}

#[test]
fn a_relay_that_is_too_busy_to_answer_is_sent_only_a_few_messages_again() {
    let (mut world, group) = World::with_group(2);
    world.intercept =
        Box::new(|request| matches!(request.kind, Some(Kind::Post(_))).then(Vec::new));
    (0..100).for_each(|_| _ = world.send(1, group, "more"));
    world.run(2000);
    assert_eq!(posts(&world, 1).len(), 108);
    world.intercept = Box::new(|_| None);
    world.verify(group);
}

/// The leader holds the first eight, and drops the rest.
#[test]
fn queued_messages_are_not_repeated_and_the_rest_follow_as_soon_as_they_are_logged() {
    let (mut world, group) = World::with_group(2);
    let queued = hawser_protocol::wire::Queued { group, sequence: 8, repeat_after_ms: 6000 };
    world.intercept = Box::new(move |it| (it.about().number > 8).then(|| vec![queued.into()]));
    world.relay.host.stalled = true;
    (0..20).for_each(|_| _ = world.send(0, group, "more"));
    world.run(100);
    world.send(0, group, "late");
    world.run(5000);
    assert_eq!(posts(&world, 0).len(), 20);
    world.run(3000);
    assert_eq!(posts(&world, 0).len(), 28, "a few are repeated, in case the leader has failed");
    world.intercept = Box::new(|_| None);
    world.relay.host.stalled = false;
    world.run(500);
    assert_eq!(world.phones[1].heard(group).len(), 21);
}

#[test]
fn a_backlog_that_is_refused_again_and_again_comes_down_to_one_message_a_try() {
    let (mut world, group) = World::with_group(2);
    world.intercept = Box::new(|request| {
        let refusal = request.about().refusal(Reason::Overloaded.because("later"));
        (refusal.number > 0).then(|| vec![Refusal { retry_after_ms: 2000, ..refusal }.into()])
    });
    (0..300).for_each(|_| _ = world.send(0, group, "more"));
    world.run(16_000);
    let before = posts(&world, 0).len();
    world.run(10_000);
    assert!((3..=5).contains(&(posts(&world, 0).len() - before)));
    world.intercept = Box::new(|_| None);
    world.run(6000);
    assert_eq!(world.phones[1].heard(group).len(), 300);
}

/// Bug N141. Two messages are held up on their way while a member is added, and are sealed again. The
/// relay is given the first one's new ciphertext, and then the second one's old.
#[test]
fn a_newcomer_that_reads_a_senders_message_can_read_its_next() {
    let (mut world, group) = World::with_group(2);
    let newcomer = world.enrol("newcomer");
    world.settle();
    let (old_epoch, mut old) = (world.view(0, group).epoch().unwrap(), Vec::new());
    world.intercept = Box::new(move |request| {
        let header = match &request.kind {
            Some(Kind::Post(post)) => post.header()?,
            _ => return None,
        };
        if header.epoch == old_epoch {
            old.push((header.sequence, request.clone()));
            return Some(Vec::new());
        }
        if let Some((_, second)) = old.get(1).filter(|it| it.0 == header.sequence) {
            *request = second.clone();
            old.clear();
        }
        None
    });
    ["one", "two", "three"].into_iter().for_each(|text| _ = world.send(0, group, text));
    world.run(100);
    world.grant(1, group, Intent::Add(vec![world.id(newcomer)]));
    world.run(30_000);
    assert_eq!(world.phones[1].heard(group), ["one", "two", "three"]);
    let heard = world.phones[newcomer].heard(group);
    assert_eq!(heard[0], "one");
    assert!(heard == ["one", "two", "three"], "the newcomer has a hole: {heard:?}");
}
