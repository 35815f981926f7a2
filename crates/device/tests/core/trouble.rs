//! Trouble in one group costs a device neither its connection nor its other groups.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use hawser_device::{Event, GroupEvent, Intent, Status, Trouble};
use hawser_protocol::GroupId;
use hawser_protocol::limits::FRAME_BYTES;
use hawser_protocol::wire::{
    Notice, Policy, Reason, Record, Refusal, Request, Subject, Warrants, notice::Kind, record::Body,
};

use crate::world::World;

const MINUTE_MS: u64 = 60_000;

/// Phones 0 and 1 share several groups. Phone 1 is the one that suffers, in the group `bad`.
struct Scene {
    world: World,
    bad: GroupId,
    good: Vec<GroupId>,
    /// How many spoilt notices phone 1 has been sent.
    served: Rc<Cell<usize>>,
}

impl Scene {
    fn new() -> Self {
        let (mut world, first) = World::with_group(2);
        let mut good = vec![first];
        good.extend((0..4).map(|_| found(&mut world)));
        good.sort_unstable();
        Self { world, bad: good.remove(2), good, served: Rc::default() }
    }

    /// Has the relay alter what it sends phone 1. `spoil` says whether it did.
    fn spoil(&mut self, mut spoil: impl FnMut(&mut Kind) -> bool + 'static) {
        let served = Rc::clone(&self.served);
        self.world.tamper = Box::new(move |phone, mut notice: Notice| {
            let spoilt = phone == 1 && notice.kind.as_mut().is_some_and(&mut spoil);
            served.set(served.get() + usize::from(spoilt));
            vec![notice]
        });
    }

    /// The same for the next record of the bad group, which is a commit.
    fn spoil_next_record(&mut self, spoil: fn(&mut Record)) {
        let place = (self.bad, self.world.view(1, self.bad).cursor());
        self.spoil(move |notice| match notice {
            Kind::Record(record) if (record.group, record.number) == place => {
                spoil(record);
                true
            }
            _ => false,
        });
        self.world.request_change(0, self.bad, Intent::Rotate);
        self.world.run(1000);
    }

    fn connections(&self) -> usize {
        let shown = self.world.phones[1].shown.iter();
        shown.filter(|(_, event)| matches!(event, Event::Connected { .. })).count()
    }

    fn trouble(&self) -> Option<Trouble> {
        self.world.view(1, self.bad).trouble().cloned()
    }

    /// For an hour, every message of the other groups arrives within two seconds, either way.
    /// Returns how often phone 1 connected.
    fn suffer(&mut self) -> usize {
        let before = self.connections();
        self.world.send(0, self.bad, "to the victim");
        self.world.send(1, self.bad, "from the victim");
        self.world.run(MINUTE_MS / 4);
        for round in 0..120 {
            let (group, text) = (self.good[round % self.good.len()], round.to_string());
            (0..2).for_each(|phone| _ = self.world.send(phone, group, &text));
            self.world.run(2000);
            for phone in &self.world.phones[..2] {
                assert_eq!(phone.heard(group).last(), Some(&text));
            }
            self.world.run(MINUTE_MS / 2 - 2000);
        }
        let told = |it: &GroupEvent| matches!(it, GroupEvent::Troubled(_));
        assert!(self.world.phones[1].first_shown(told).is_some());
        assert!(self.good.iter().all(|group| self.world.view(1, *group).trouble().is_none()));
        self.connections() - before
    }

    /// Once the relay behaves, the group catches up by itself, and nothing was lost.
    fn recover(mut self) {
        self.world.tamper = Box::new(|_, notice| vec![notice]);
        self.world.intercept = Box::new(|_| None);
        self.world.run(90 * MINUTE_MS);
        assert_eq!(self.trouble(), None);
        assert!(self.world.phones[1].first_shown(|it| *it == GroupEvent::Recovered).is_some());
        assert_eq!(self.world.phones[1].heard(self.bad), ["to the victim"]);
        assert_eq!(self.world.phones[0].heard(self.bad), ["from the victim"]);
    }
}

fn found(world: &mut World) -> GroupId {
    let group = world.phones[0].device.create_group("", Policy::open(), world.now_ms).unwrap();
    world.request_change(0, group, Intent::Add(vec![world.id(1)]));
    world.run(1000);
    group
}

fn swell(record: &mut Record) {
    let Some(Body::Commit(body)) = &mut record.body else { panic!("a commit was due") };
    body.welcome = vec![0; FRAME_BYTES].into();
}

#[test]
fn a_record_that_cannot_be_applied_decoded_or_fitted_in_a_frame_sets_only_its_group_aside() {
    let invalid: fn(&mut Record) = |record| {
        let Some(Body::Commit(body)) = &mut record.body else { panic!("a commit was due") };
        body.commit = Bytes::from_static(b"junk");
    };
    let too_many_items: fn(&mut Record) = |record| {
        let removals = vec![<_>::default(); 50_000];
        record.body = Some(Body::Departure(Warrants { removals, ..Warrants::default() }));
    };
    for spoil in [invalid, too_many_items, swell] {
        let mut scene = Scene::new();
        scene.spoil_next_record(spoil);
        let handovers = scene.suffer();
        assert!(matches!(scene.trouble(), Some(Trouble::Unusable(_))));
        assert!(scene.world.view(1, scene.bad).is_set_aside());
        assert!(handovers <= 6 && scene.served.get() <= 9, "{handovers}, {:?}", scene.served);
        scene.recover();
    }
}

#[test]
fn a_record_that_breaks_the_connection_is_traced_to_its_group() {
    let mut scene = Scene::new();
    scene.world.largest_frame = FRAME_BYTES;
    // Every group has a backlog, so at first all are suspects.
    scene.world.go_offline(1);
    scene.spoil_next_record(swell);
    scene.good.clone().into_iter().for_each(|group| _ = scene.world.send(0, group, "backlog"));
    scene.world.settle();
    scene.world.go_online(1);
    let connections = scene.suffer();
    assert_eq!(scene.trouble(), Some(Trouble::Undeliverable));
    assert!(connections <= 11, "{connections}");

    // A restart remembers, so a program that runs for one command is not knocked off each time.
    let served = scene.served.get();
    scene.world.crash(1);
    scene.world.run(5000);
    assert_eq!((scene.trouble(), scene.served.get()), (Some(Trouble::Undeliverable), served));
    scene.recover();
}

#[test]
fn a_tree_that_cannot_be_used_or_received_sets_only_its_group_aside() {
    // A tree that is too large breaks the connection at each attempt.
    for (bytes, most_connections) in [(100, 6), (FRAME_BYTES, 9)] {
        let mut scene = Scene::new();
        scene.world.largest_frame = FRAME_BYTES;
        scene.spoil(move |notice| {
            let Kind::Entry(entry) = notice else { return false };
            entry.tree = vec![7; bytes].into();
            true
        });
        scene.bad = found(&mut scene.world);
        assert!(
            scene.suffer() <= most_connections && scene.served.get() <= 9,
            "{:?}",
            scene.served
        );
        scene.recover();
    }
}

#[test]
fn a_relays_reason_for_a_refusal_is_cut_short() {
    let (mut world, group) = World::with_group(2);
    world.intercept = Box::new(|request| {
        let (about, marks) = (request.about(), format!("a{}", "\u{301}".repeat(64_000)));
        (about.subject == Subject::Post).then(|| vec![about.refuse(Reason::Halted.because(marks))])
    });
    world.send(1, group, "hello");
    world.run(30 * MINUTE_MS);
    let detail = format!("a{}", "\u{301}".repeat(249));
    assert!(world.view(1, group).trouble() == Some(&Trouble::Refused(detail)));
}

#[test]
fn endless_refusals_and_silence_are_reported_and_cost_the_other_groups_nothing() {
    for (subject, reason, most_handovers) in [
        (Subject::Post, Some(Reason::Halted), 0),
        (Subject::Follow, Some(Reason::Unavailable), 0),
        (Subject::Follow, Some(Reason::TooLarge), 6),
        (Subject::Post, None, 13),
    ] {
        let mut scene = Scene::new();
        let bad = scene.bad;
        if subject == Subject::Follow {
            // A Hello's cursors are not requests, so it is their answer that is replaced.
            scene.spoil(move |notice| {
                let about = hawser_protocol::About { subject, group: bad, number: 0 };
                let is_head = matches!(notice, Kind::Head(head) if head.group == bad);
                if let Some(reason) = reason.filter(|_| is_head) {
                    *notice = Kind::Refusal(about.refusal(reason.because("no")));
                }
                is_head
            });
            scene.world.crash(1);
            scene.world.run(1000);
        } else {
            scene.world.intercept = Box::new(move |request| {
                let about = request.about();
                let refusal = reason.map(|reason| about.refuse(reason.because("no")));
                ((about.subject, about.group) == (subject, bad)).then(|| Vec::from_iter(refusal))
            });
        }
        let handovers = scene.suffer();
        let expected = reason.map_or(Trouble::Unanswered, |_| Trouble::Refused("no".into()));
        assert_eq!(scene.trouble(), Some(expected));
        assert!(scene.served.get() < 500, "{subject:?}, {reason:?}: {:?}", scene.served);
        assert!(handovers <= most_handovers, "{subject:?}, {reason:?}: {handovers}");
        scene.recover();
    }
}

/// Bug SL5. A late relay's Head for an earlier Follow comes just before it refuses the latest.
#[test]
fn a_follow_that_is_put_off_is_repeated_although_a_head_has_come() {
    let (mut world, group) = World::with_group(2);
    world.requests.clear();
    let about = hawser_protocol::About { subject: Subject::Follow, group, number: 0 };
    world.tell(1, about.refuse(Reason::Unavailable.because("this node is out of touch")));
    world.run(5000);
    assert!(world.requests.iter().any(|(_, it)| it.about() == about));
    assert!(world.view(1, group).is_caught_up());
}

#[test]
fn a_user_need_not_wait_out_the_backoff() {
    let mut scene = Scene::new();
    scene.spoil_next_record(swell);
    scene.suffer();
    scene.world.tamper = Box::new(|_, notice| vec![notice]);
    scene.world.phones[1].device.retry_group(scene.bad, scene.world.now_ms).unwrap();
    scene.world.run(1000);
    assert_eq!(scene.trouble(), None);
}

/// Phone 0 creates a group, and the relay gives this answer to its first Create.
fn create_after(answer: fn(&Request) -> Vec<Notice>) -> (World, GroupId) {
    let (mut world, _) = World::with_group(2);
    let mut is_first = true;
    world.intercept = Box::new(move |request| {
        let is_create = request.about().subject == Subject::Create;
        (is_create && std::mem::take(&mut is_first)).then(|| answer(request))
    });
    let now_ms = world.now_ms;
    let group = world.phones[0].device.create_group("new", Policy::open(), now_ms).unwrap();
    (world, group)
}

#[test]
fn a_lost_creation_is_repeated_however_often_the_device_is_woken() {
    let (mut world, group) = create_after(|_| Vec::new());
    for _ in 0..10 {
        world.run(300);
        world.phones[0].device.handle_timeout(world.now_ms);
    }
    assert_ne!(world.view(0, group).status(), Status::Creating);
}

#[test]
fn a_refused_creation_is_repeated_at_the_time_that_the_relay_names() {
    let (mut world, group) = create_after(|request| {
        let refusal = request.about().refusal(Reason::Overloaded.because("later"));
        vec![Refusal { retry_after_ms: 4000, ..refusal }.into()]
    });
    world.run(3900);
    assert_eq!(world.view(0, group).status(), Status::Creating);
    world.run(2600);
    assert_ne!(world.view(0, group).status(), Status::Creating);
}

/// Each repeat is refused, and refusals use up the credit that the group's records need.
#[test]
fn only_one_message_is_repeated_in_a_group_that_stays_halted() {
    let (mut world, group) = World::with_group(2);
    let posts = Rc::new(Cell::new(0));
    let counted = Rc::clone(&posts);
    world.intercept = Box::new(move |request| {
        (request.about().subject == Subject::Post).then(|| {
            counted.set(counted.get() + 1);
            vec![request.about().refusal(Reason::Halted.because("a departure waits")).into()]
        })
    });
    (0..90).for_each(|n| _ = world.send(0, group, &n.to_string()));
    world.run(5000);
    posts.set(0);
    world.run(5000);
    assert!((1..90).contains(&posts.get()), "{} posts in five seconds", posts.get());

    world.intercept = Box::new(|_| None);
    world.verify(group);
    assert_eq!(world.phones[1].heard(group).len(), 90);
}

/// Bug HC5.
#[test]
fn a_group_that_an_earlier_release_set_aside_is_read_as_soon_as_the_device_is_upgraded() {
    let mut scene = Scene::new();
    scene.spoil_next_record(|record| {
        if let Some(Body::Commit(commit)) = &mut record.body {
            commit.commit = Bytes::new();
        }
    });
    scene.world.send(0, scene.bad, "after");
    scene.world.run(30 * MINUTE_MS);
    assert!(scene.trouble().is_some());
    scene.spoil(|_| false);
    scene.world.upgrade(1);
    scene.world.run(2000);
    assert_eq!(scene.world.phones[1].heard(scene.bad), ["after"]);
}
