//! What waits for a device that nobody is looking at, and what does not.

use std::time::Duration;

use hawser_protocol::DeviceId;
use hawser_protocol::wire::{CommitBody, Credit, Message, MessageBody, Ping, Record, record::Body};
use hawser_relay::gateway::Limits;
use hawser_relay::link::{Publication, SessionId, Update};

use crate::rig::{GROUP, PLENTY, Rig};

const OTHER: DeviceId = DeviceId::from_bytes([9; 16]);

struct Pocket {
    rig: Rig,
    id: SessionId,
    device: DeviceId,
    next: u64,
}

impl Pocket {
    /// Two messages have gathered for its device.
    fn new() -> Self {
        let mut rig = Rig::new(Limits::default(), 1);
        let ana = rig.identity();
        rig.publish(GROUP, 10, &[ana.device()], &[]);
        let id = rig.follow(&ana, 1, PLENTY);
        rig.send(id, Credit { is_unwatched: true, ..Credit::default() });
        let mut pocket = Self { rig, id, device: ana.device(), next: 1 };
        (0..2).for_each(|_| pocket.publish(message(OTHER, 100)));
        assert_eq!(pocket.after(0), [0; 0]);
        pocket
    }

    fn publish(&mut self, body: Body) {
        let (group, number) = (GROUP, self.next);
        let record = Record { group, number, body: Some(body), ..Record::default() };
        let record = record.encode_to_vec().into();
        let update = Update::Publish(Publication { group, number, record, seating: None });
        self.rig.gateway.handle_update(self.rig.now, update);
        self.next += 1;
    }

    fn after(&mut self, time_ms: u64) -> Vec<u64> {
        self.rig.wait(Duration::from_millis(time_ms));
        self.rig.settle();
        self.rig.numbers(self.id)
    }
}

fn message(sender: DeviceId, len: usize) -> Body {
    Body::Message(MessageBody { sender, ciphertext: vec![0; len].into(), ..<_>::default() })
}

#[test]
fn messages_come_together_within_a_second_of_the_first() {
    let mut pocket = Pocket::new();
    assert_eq!(pocket.after(500), [0; 0]);
    pocket.publish(message(OTHER, 100));
    assert_eq!(pocket.after(500), [1, 2, 3]);
    pocket.publish(message(OTHER, 100));
    assert_eq!([pocket.after(500), pocket.after(600)], [vec![], vec![4]]);
}

#[test]
fn anything_else_takes_them_along_at_once() {
    let causes: [fn(&mut Pocket); 5] = [
        |it| it.publish(Body::Commit(CommitBody::default())),
        |it| it.publish(message(it.device, 100)),
        |it| it.publish(message(OTHER, 12_000)),
        |it| it.rig.send(it.id, Ping {}),
        |it| it.rig.send(it.id, Credit::default()),
    ];
    for cause in causes {
        let mut pocket = Pocket::new();
        cause(&mut pocket);
        pocket.publish(message(OTHER, 100));
        assert_eq!(pocket.after(0), Vec::from_iter(1..pocket.next));
    }
}
