//! What a device reads from a relay, and from other members and people.

#![no_main]

use std::cell::RefCell;

use hawser_client::{Action, Config, Device, LinkId};
use hawser_fuzz::cast::{self, NOW_MS};
use hawser_protocol::VERSION;
use hawser_protocol::wire::{
    Challenge, Invitation, Message, Notice, Payload, Policy, Ready, RelayFrame, Warrants,
};

/// Making a device is slow, so each takes this many inputs, unless one costs it its link.
const INPUTS: usize = 2000;

thread_local!(static PHONE: RefCell<Option<(Device, LinkId, usize)>> = const { RefCell::new(None) });

fn connected() -> (Device, LinkId, usize) {
    let mut device =
        cast::member(Config { persistent: false, key_packages: None, ..<_>::default() });
    device.go_online(NOW_MS);
    let Some(Action::Dial { link, .. }) = device.poll_action() else { unreachable!() };
    let challenge = Challenge { version: VERSION, node: cast::NODE.into(), ..<_>::default() };
    let ready = Ready { time_ms: NOW_MS, ..Ready::default() };
    let notices: Vec<Notice> = vec![challenge.into(), ready.into()];
    device.handle_frame(link, RelayFrame { notices }.encode_to_vec().into(), NOW_MS);
    assert!(device.relay().is_some());
    (device, link, INPUTS)
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    drop((Payload::parse(data), Policy::decode(data), Warrants::decode(data)));
    drop((Invitation::decode(data), String::from_utf8_lossy(data).parse::<Invitation>()));
    // A frame that does not decode costs the link and nothing else.
    if RelayFrame::decode(data).is_ok() {
        let (mut device, link, left) = PHONE.take().unwrap_or_else(connected);
        device.handle_frame(link, data.to_vec().into(), NOW_MS);
        while device.poll_action().is_some() || device.poll_event().is_some() {}
        PHONE.set((left > 0 && device.relay().is_some()).then(|| (device, link, left - 1)));
    }
});
