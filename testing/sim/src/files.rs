//! People sending files, and fetching those that they have been told of.

use bytes::Bytes;
use hawser_client::{Event, GroupEvent};
use hawser_protocol::GroupId;
use hawser_protocol::limits::{PART_BYTES, SLICE_BYTES};
use hawser_protocol::wire::{Attachment, Payload, Text};

use crate::check::{Command, Fetch, Order, file_content};
use crate::world::World;

/// `name` must be new, and fixes the content.
pub(crate) fn attach(world: &mut World, phone: usize, group: GroupId, name: String) {
    // A siege times each message, and that must not include a long upload.
    let most = match world.dice.one_in(20) && !world.shape.hostile {
        true => 5 * PART_BYTES / 2,
        false => world.dice.of([20, 3 * SLICE_BYTES, 10 * SLICE_BYTES]),
    };
    let file = file_content(&name, world.dice.between(0, most));
    world.narrate(format_args!("phone {phone} sends {name}, of {} bytes, to {group}", file.len()));
    let text = Text { file: Some(Attachment { name, ..Attachment::default() }), ..Text::default() };
    world.with_device(phone, |phone, now_ms| {
        if let Ok((id, payload)) = phone.device.send_file(group, text, &file, now_ms) {
            phone.diary.commands.push(Command { group, id, order: Order::Send(payload) });
        }
    });
}

pub(crate) fn fetch_one(world: &mut World, phone: usize) {
    if let Some(known) = world.dice.pick(known(world, phone)) {
        fetch(world, phone, known);
    }
}

/// Has every file in a log fetched, by some phone that knows of it.
pub(crate) fn fetch_all(world: &mut World) {
    let phones = (0..world.phones.len()).filter(|phone| !world.phones[*phone].diary.revoked);
    let mut all: Vec<_> = phones
        .flat_map(|phone| known(world, phone).into_iter().map(move |it| (phone, it)))
        .collect();
    world.dice.shuffle(&mut all);
    all.sort_by(|(_, one), (_, two)| one.file.name.cmp(&two.file.name));
    all.dedup_by(|(_, one), (_, two)| one.file.name == two.file.name);
    all.into_iter().for_each(|(phone, known)| fetch(world, phone, known));
}

struct Known {
    group: GroupId,
    file: Attachment,
    logged_ms: u64,
}

fn fetch(world: &mut World, phone: usize, Known { group, file, logged_ms }: Known) {
    world.narrate(format_args!("phone {phone} fetches {}", file.name));
    world.with_device(phone, |phone, now_ms| {
        let id = phone.device.fetch(group, file.clone(), now_ms).expect("it read of the file");
        phone.diary.fetches.push(Fetch { id, file, logged_ms });
    });
}

/// The files that a phone has received, and those of its own that it saw in the log.
fn known(world: &World, phone: usize) -> Vec<Known> {
    let diary = &world.phones[phone].diary;
    let own = |group, id| {
        diary.commands.iter().find_map(|it| match &it.order {
            Order::Send(payload) if (it.group, it.id) == (group, id) => Some(payload),
            _ => None,
        })
    };
    let known = diary.events.iter().filter_map(|(_, event)| {
        let (group, payload, logged_ms): (_, &Bytes, _) = match *event {
            Event::Group(group, GroupEvent::Received(ref it)) => (group, &it.payload, it.time_ms),
            Event::Group(group, GroupEvent::Saved { id, record: Some(_), time_ms, .. }) => {
                (group, own(group, id)?, time_ms)
            }
            _ => return None,
        };
        Some(Known { group, file: Payload::parse(payload)?.as_file()?.clone(), logged_ms })
    });
    known.collect()
}
