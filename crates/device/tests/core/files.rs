//! Files, against a store of parts that can be made to dawdle, forget and lie.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use hawser_device::{Event, FetchError, GroupEvent};
use hawser_protocol::BadPart;
use hawser_protocol::limits::{PART_BYTES, SLICE_BYTES};
use hawser_protocol::wire::{request::Kind, *};

use crate::world::World;

const HOUR_MS: u64 = 3_600_000;

#[derive(Default)]
pub(crate) struct Depot {
    pub(crate) parts: BTreeMap<Bytes, Vec<u8>>,
    /// What a whole part's receipt says.
    until_ms: u64,
    /// Rewrites what is served, given how many times the first slice of a part has been.
    misbehaviour: Option<fn(usize, &mut Vec<u8>)>,
    served: usize,
}

impl Depot {
    pub(crate) fn keeping_until(until_ms: u64) -> Self {
        Self { until_ms, ..Self::default() }
    }

    pub(crate) fn answer(&mut self, request: &Request) -> Option<Notice> {
        Some(match request.kind.clone()? {
            Kind::Upload(Upload { group, digest, size, offset, slice }) => {
                let part = self.parts.entry(digest.clone()).or_default();
                if part.len() == offset as usize {
                    part.extend(slice);
                }
                let received = part.len() as u32;
                let until_ms = if received == size { self.until_ms } else { 0 };
                Receipt { group, digest, received, until_ms }.into()
            }
            Kind::Fetch(Fetch { group, digest, offset, .. }) => {
                let mut bytes =
                    self.parts[&digest][offset as usize..].chunks(SLICE_BYTES).next()?.to_vec();
                self.served += usize::from(offset == 0);
                self.misbehaviour.inspect(|misbehaviour| misbehaviour(self.served, &mut bytes));
                Slice { group, digest, offset, bytes: bytes.into() }.into()
            }
            _ => return None,
        })
    }
}

/// Phone 0 has queued a file, and the depot confirms nothing yet.
fn sending(file: &[u8]) -> (World, GroupId, Rc<RefCell<Depot>>, Attachment) {
    let ((mut world, group), depot) = (World::with_group(2), Rc::<RefCell<Depot>>::default());
    let answerer = depot.clone();
    world.intercept = Box::new(move |request| Some(vec![answerer.borrow_mut().answer(request)?]));
    let (_, payload) =
        world.phones[0].device.send_file(group, Text::default(), file, world.now_ms).unwrap();
    let attachment = Payload::parse(&payload).unwrap().as_file().unwrap().clone();
    (world, group, depot, attachment)
}

fn heard(world: &World, group: GroupId) -> Vec<bool> {
    let has_file = |event: &GroupEvent| match event {
        GroupEvent::Received(it) => {
            Some(Payload::parse(&it.payload).is_some_and(|it| it.as_file().is_some()))
        }
        _ => None,
    };
    world.phones[1].events(group).filter_map(has_file).collect()
}

fn fetch(world: &mut World, group: GroupId, file: &Attachment) -> Result<Bytes, FetchError> {
    let wanted = world.phones[1].device.fetch(group, file.clone(), world.now_ms).unwrap();
    world.run(60_000);
    let ending = world.phones[1].shown.iter().find_map(|(_, event)| match event {
        Event::Fetched { id, result } if *id == wanted => Some(result.clone()),
        _ => None,
    });
    ending.expect("a fetch ends")
}

#[test]
fn a_message_and_those_behind_it_wait_until_its_file_is_stored_and_no_longer() {
    let file = vec![7; PART_BYTES + 5];
    let (mut world, group, depot, attachment) = sending(&file);
    world.send(0, group, "later");
    world.run(5000);
    assert_eq!((heard(&world, group), depot.borrow().parts.len()), (vec![], 2));

    depot.borrow_mut().until_ms = world.now_ms + HOUR_MS;
    world.settle();
    assert_eq!(heard(&world, group), [true, false]);
    assert_eq!(world.phones[0].device.transfers().count(), 0);
    assert!(fetch(&mut world, group, &attachment).unwrap() == file);
}

#[test]
fn a_file_that_was_stored_too_long_ago_is_stored_again_before_its_message() {
    let (mut world, group, depot, attachment) = sending(b"tide table");
    depot.borrow_mut().until_ms = world.now_ms - 1;
    world.run(5000);
    assert_eq!(heard(&world, group), []);

    *depot.borrow_mut() = Depot { until_ms: world.now_ms + HOUR_MS, ..Depot::default() };
    world.settle();
    assert_eq!(heard(&world, group), [true]);
    assert_eq!(fetch(&mut world, group, &attachment).unwrap(), "tide table");
}

/// Bug WC1. The relays are rolled back between the receipt and the message.
#[test]
fn a_file_that_the_relays_have_lost_is_stored_again_before_its_message() {
    let (mut world, group, depot, attachment) = sending(b"tide table");
    let until_ms = world.now_ms + HOUR_MS;
    depot.borrow_mut().until_ms = until_ms;
    let answerer = depot.clone();
    let storing = std::mem::replace(
        &mut world.intercept,
        Box::new(move |request| Some(answerer.borrow_mut().answer(request).into_iter().collect())),
    );
    world.run(1000);
    assert_eq!((heard(&world, group), depot.borrow().parts.len()), (vec![], 1));

    world.go_offline(0);
    (*depot.borrow_mut(), world.intercept) = (Depot { until_ms, ..Depot::default() }, storing);
    world.go_online(0);
    world.settle();
    assert_eq!((heard(&world, group), depot.borrow().parts.len()), (vec![true], 1));
    assert_eq!(fetch(&mut world, group, &attachment).unwrap(), "tide table");
}

/// Bug EG6.
#[test]
fn an_upload_keeps_its_pace_while_its_edge_keeps_changing_relay() {
    let (mut world, group) = crate::edges::pair(1);
    let mut depot = Depot { until_ms: world.now_ms + HOUR_MS, ..Depot::default() };
    world.intercept = Box::new(move |request| Some(vec![depot.answer(request)?]));
    world.lag_ms = 260;
    world.refer_to_edge(0, 0);
    world.run(5000);
    let file = vec![7; 6 * PART_BYTES];
    world.phones[0].device.send_file(group, Text::default(), &file, world.now_ms).unwrap();
    let sessions = (1..100).find(|_| {
        world.run(2000);
        assert!(world.phones[0].device.edge().is_some());
        world.challenge_again(0);
        heard(&world, group) == [true]
    });
    println!("{sessions:?} sessions");
    assert!(matches!(sessions, Some(..=6)), "{sessions:?}");
}

#[test]
fn altered_bytes_are_never_shown_and_another_relay_is_asked() {
    let file = vec![7; 3 * SLICE_BYTES];
    let (mut world, group, depot, attachment) = sending(&file);
    depot.borrow_mut().until_ms = world.now_ms + HOUR_MS;
    world.settle();
    let lies: [fn(usize, &mut Vec<u8>); 3] =
        [|_, bytes| bytes[3] ^= 1, |_, bytes| bytes.truncate(9), |_, bytes| bytes.push(0)];
    for misbehaviour in lies {
        depot.borrow_mut().misbehaviour = Some(misbehaviour);
        assert_eq!(fetch(&mut world, group, &attachment), Err(BadPart::Altered.into()));
    }

    let first = world.phones[1].device.relay();
    depot.borrow_mut().served = 0;
    depot.borrow_mut().misbehaviour = Some(|served, bytes| bytes[0] ^= u8::from(served == 1));
    assert!(fetch(&mut world, group, &attachment).unwrap() == file);
    assert_ne!(world.phones[1].device.relay(), first);
}

#[test]
fn a_file_is_not_said_to_be_given_up_once_its_message_is_posted() {
    for is_stored in [false, true] {
        let (mut world, group, depot, _) = sending(b"payroll");
        depot.borrow_mut().until_ms = if is_stored { world.now_ms + HOUR_MS } else { 0 };
        let mut store = std::mem::replace(&mut world.intercept, Box::new(|_| None));
        world.intercept = Box::new(move |request| store(request).or(Some(Vec::new())));
        world.run(1000);
        let (id, _) = world.view(0, group).unsent().next().unwrap();
        assert_eq!(world.phones[0].device.cancel_file(group, id, world.now_ms), !is_stored);
        // The relay takes posts again, and still has the part, of which a new session asks.
        world.intercept = Box::new(move |request| Some(vec![depot.borrow_mut().answer(request)?]));
        world.settle();
        assert_eq!(heard(&world, group).contains(&true), is_stored);
    }
}

#[test]
fn a_restored_device_does_not_say_that_it_has_given_up_a_file_which_its_original_sent() {
    for is_sent in [true, false] {
        let (mut world, group, depot, _) = sending(b"payroll");
        world.run(1000);
        let (id, _) = world.view(0, group).unsent().next().unwrap();
        let backup = world.phones[0].disk.clone();
        depot.borrow_mut().until_ms = if is_sent { world.now_ms + HOUR_MS } else { 0 };
        world.run(30_000);
        world.restore(0, backup);
        // Once it has caught up, it can tell.
        world.run(if is_sent { 0 } else { 5000 });
        assert_eq!(world.phones[0].device.cancel_file(group, id, world.now_ms), !is_sent);
        world.settle();
        assert_eq!(heard(&world, group).contains(&true), is_sent);
    }
}
