//! Reading ahead changes nothing that a device decides, shows or saves.

use hawser_device::{GroupEvent, Intent};
use hawser_mls::{Padding, SigningKey};
use hawser_protocol::wire::{MessageBody, Policy, Record, notice::Kind, record::Body};
use hawser_protocol::{GroupId, sequence_data};

use crate::world::World;

/// Phone 1 returns to a backlog of four epochs, in which some messages are forged, damaged, repeated,
/// withheld or given to another sender.
fn backlog(jobs: Option<usize>) -> (World, GroupId) {
    let mut world = World::new(1);
    (world.witness, world.config.prefetch_after_bytes) = (0, u32::MAX);
    let group = world.form_group(4, Policy::default());
    world.go_offline(1);
    world.jobs = jobs;
    let mut forger = world.first_keys();
    forger.set_signing_key(SigningKey::generate(&mut world.rng));
    let forged = forger.encrypt(b"\x01forged", &sequence_data(1), Padding::None, &mut world.rng);
    world.send(0, group, "replaced");
    world.settle();
    for round in 0..4 {
        for n in 0..90 {
            world.send([0, 0, 0, 2, 3][n % 5], group, &format!("{round} {n}"));
        }
        world.settle();
        world.grant(2, group, Intent::Rotate);
    }
    let (mut forged, mut previous, other) = (forged.ok(), MessageBody::default(), world.id(3));
    world.tamper = Box::new(move |phone, mut notice| {
        if let (1, Some(Kind::Record(record))) = (phone, &mut notice.kind)
            && let Record { number, body: Some(Body::Message(message)), .. } = record
        {
            let before = std::mem::replace(&mut previous, message.clone());
            match (forged.take(), *number % 67) {
                (Some(forged), _) => message.ciphertext = forged.into(),
                (_, 10) => message.ciphertext.truncate(100),
                (_, 20) => message.ciphertext = before.ciphertext,
                (_, 30) => message.sender = other,
                (_, 40) => record.body = None,
                _ => {}
            }
        }
        vec![notice]
    });
    world.go_online(1);
    world.settle();
    (world, group)
}

#[test]
fn a_hostile_backlog_ends_the_same_whether_or_not_it_is_read_ahead() {
    let [(plain, group), (ahead, _)] = [None, Some(0)].map(backlog);
    assert!(ahead.jobs >= Some(3));
    let [plain, ahead] = [&plain, &ahead].map(|it| &it.phones[1]);
    assert!(plain.history == ahead.history && plain.disk == ahead.disk);
    let heard = ahead.heard(group);
    assert!(heard.len() > 200 && !heard.contains(&"forged".into()), "{}", heard.len());
    assert!(ahead.events(group).any(|it| matches!(it, GroupEvent::Undecryptable { .. })));
}
