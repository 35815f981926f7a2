//! Both ends of an edge's link, each given whatever the other might send after a session's greeting.

#![no_main]

use std::iter::from_fn;
use std::time::Instant;

use hawser_fuzz::cast;
use hawser_protocol::wire::{Challenge, Follow, Hello, Ready};
use hawser_protocol::{GroupId, VERSION};
use hawser_relay::edge::{Feeder, GATEWAY, Identity, Uplink};
use hawser_relay::link::{Access, Caller, Command, Position, SessionId, Update};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let (now, name, (who, _)) = (Instant::now(), String::from("edge"), cast::device());
    let mut feeder = Feeder::new(now, [0; 32]);
    feeder.handle_update(now, &Update::Serving(true));
    let edge = feeder.open(now, &name, VERSION);
    let identity = Identity { name: name.clone(), region: 0, address: String::new(), gateways: 1 };
    let mut uplink = Uplink::new(now, identity, vec![cast::NODE.into()]);
    uplink.handle_timeout(now);
    uplink.poll_action();
    from_fn(|| feeder.poll_frame(edge)).for_each(|frame| uplink.handle_frame(now, &frame));

    let near = Caller { session: SessionId(0), device: who.certificate().device() };
    let keys = from_fn(|| uplink.poll_update()).filter_map(|it| match it {
        Update::LinkKey(key) => Some(key),
        _ => None,
    });
    let nonce = [&[0; 32], &keys.last().unwrap()[..]].concat().into();
    let challenge = Challenge { version: VERSION, node: name, nonce };
    // Only a device that tags nothing lets the rest through.
    let is_plain = data.len() % 4 < 3;
    let hello = if is_plain { who.hello(&challenge) } else { who.greet(&challenge).0 };
    let hello = Hello { proof: [&challenge.nonce[..], &hello.proof].concat().into(), ..hello };
    uplink.handle_command(Command::Request(near, hello.into()), None);
    from_fn(|| uplink.poll_frame()).for_each(|frame| feeder.handle_frame(now, edge, &frame));
    feeder.handle_timeout(now);
    let Some((Command::Request(far, _), _)) = feeder.poll_command() else { unreachable!() };
    feeder.handle_update(now, &Update::Notify(far, Box::new(Ready::default().into())));
    let (cursor, access) = (Follow::default(), Access::Open);
    let position = Position { cursor, head: 1, epoch: 0, sequence: None, access };
    feeder.handle_update(now, &Update::Position(far.session, position));

    // As one item, as one item of each kind that is addressed from that session, and as a frame.
    let item = |parts: &[&[u8]]| {
        let item = parts.concat();
        [&[0], &(item.len() as u32).to_be_bytes()[..], &item].concat()
    };
    let addressed = |kind| item(&[&[kind], &[0; 8], &near.device.to_bytes(), data]);
    let frames = [addressed(1 + data.len() as u8 % 2), item(&[data]), data.to_vec()];
    frames.iter().for_each(|frame| feeder.handle_frame(now, edge, frame));
    for (command, _) in from_fn(|| feeder.poll_command()) {
        let callers = match command {
            Command::Request(caller, _) | Command::Offers(caller, _) => vec![caller],
            Command::Locate { caller, .. } => vec![caller],
            Command::Present { callers, .. } => callers,
            Command::Read { gateway, group, .. } => {
                assert_eq!((gateway, group), (GATEWAY, GroupId::default()));
                continue;
            }
            _ => continue,
        };
        assert!(callers.iter().all(|it| it.session.gateway() == GATEWAY));
    }

    frames[1..].iter().for_each(|frame| uplink.handle_frame(now, frame));
    for update in from_fn(|| uplink.poll_update()) {
        match update {
            Update::Messages(runs) => runs.iter().for_each(|run| {
                run.messages.iter().for_each(|it| assert!(run.records.get(it.range()).is_some()));
            }),
            Update::Stale(layout, _) => _ = layout.device_shard(near.device),
            _ => {}
        }
    }
});
