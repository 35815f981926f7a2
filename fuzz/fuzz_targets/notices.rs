//! What a device reads from a relay, and from other members and people.

#![no_main]

use std::cell::RefCell;

use hawser_client::{Action, Config, Device, LinkId};
use hawser_fuzz::cast::{self, NOW_MS};
use hawser_protocol::wire::{
    AdditionNote, Attachment, Challenge, CheckNote, Invitation, Message, Notice, Payload, Policy,
    Ready, Receipt, RelayFrame, Slice, Text, Warrants, notice::Kind,
};
use hawser_protocol::{Clerk, GroupId, VERSION, fields};

/// Making a device is slow, so each takes this many inputs, unless one costs it its link.
const INPUTS: usize = 2000;

thread_local!(static PHONE: RefCell<Option<(Device, LinkId, Attachment, usize)>> = const { RefCell::new(None) });

fn connected() -> (Device, LinkId, Attachment, usize) {
    let mut device =
        cast::member(Config { persistent: false, key_packages: None, ..<_>::default() });
    device.go_online(NOW_MS);
    let Some(Action::Dial { link, .. }) = device.poll_action() else { unreachable!() };
    let challenge = Challenge { version: VERSION, node: cast::NODE.into(), ..<_>::default() };
    let ready = Ready { time_ms: NOW_MS, ..Ready::default() };
    let notices: Vec<Notice> = vec![challenge.into(), ready.into()];
    device.handle_frame(link, RelayFrame { notices }.encode_to_vec().into(), NOW_MS);
    assert!(device.relay().is_some());
    let group = GroupId::default();
    let (_, payload) = device.send_file(group, Text::default(), &[0; 20_000], NOW_MS).unwrap();
    let file = Payload::parse(&payload).unwrap().as_file().unwrap().clone();
    device.fetch(group, file.clone(), NOW_MS).unwrap();
    (device, link, file, INPUTS)
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Some(file) = Payload::parse(data).as_ref().and_then(Payload::as_file) {
        let name = file.safe_name();
        assert!(
            !name.starts_with('.') && !name.contains(['/', '\\']) && (1..255).contains(&name.len())
        );
        assert!(file.open(0, data.to_vec()).is_err());
    }
    drop((Payload::parse(data), Policy::decode(data), Warrants::decode(data)));
    drop((AdditionNote::in_data(data), CheckNote::decode(data), Payload::needs_admin(data)));
    drop((Invitation::decode(data), String::from_utf8_lossy(data).parse::<Invitation>()));
    let text = String::from_utf8_lossy(data);
    drop(format!("hawser-clerk1.{text}").parse::<Clerk>());
    let taken: Result<Vec<Notice>, _> = fields::notices(&data.to_vec().into()).collect();
    if let (Ok(taken), Ok(frame)) = (taken, RelayFrame::decode(data)) {
        assert_eq!(taken, frame.notices);
    }
    // A frame that does not decode costs the link and nothing else.
    if RelayFrame::decode(data).is_ok() {
        let (mut device, link, file, left) = PHONE.take().unwrap_or_else(connected);
        device.handle_frame(link, data.to_vec().into(), NOW_MS);
        // A fuzzer cannot guess a part's hash, so its receipts and slices are given the right one.
        let mut frame = RelayFrame::decode(data).unwrap();
        frame.notices.retain_mut(|notice| match &mut notice.kind {
            Some(Kind::Receipt(Receipt { digest, .. }) | Kind::Slice(Slice { digest, .. })) => {
                *digest = file.digests.clone();
                true
            }
            _ => false,
        });
        device.handle_frame(link, frame.encode_to_vec().into(), NOW_MS);
        while device.poll_action().is_some() || device.poll_event().is_some() {}
        PHONE.set((left > 0 && device.relay().is_some()).then(|| (device, link, file, left - 1)));
    }
});
