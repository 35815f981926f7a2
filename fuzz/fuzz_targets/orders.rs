//! What comes to a node's administrative port, and what an operator's command reads from it.

#![no_main]

use hawser_fuzz::{cast, sow};
use hawser_protocol::{DeviceId, GroupId, Trust};
use hawser_relay::admin::{AccountQuery, Order};
use hawser_relay::federation::Member;

const STATUS: &str = include_str!("../../fixtures/0.1.0/status.json");

thread_local!(static TRUST: Trust = Trust::from(&cast::device().1));

fn seed() {
    let [name, region, address, peer_address, admin_address] = ["a:1"; 5].map(String::from);
    let (uid, listed) = (1.into(), true);
    let node = Member { id: 1, uid, name, region, address, peer_address, admin_address, listed };
    let orders = [
        Order::Status,
        Order::Add(node.clone()),
        Order::Move(node),
        Order::Drain(uid),
        Order::Remove(uid),
        Order::DeclareDead(uid),
        Order::Group(GroupId::default()),
        Order::Accounts(AccountQuery::Device(DeviceId::default())),
        Order::Accounts(AccountQuery::Handle("ana".into())),
        Order::Register(cast::device().0.certificate().grant.clone()),
        Order::Amend(cast::device().0.revoke(DeviceId::default())),
    ];
    for (at, order) in orders.iter().enumerate() {
        let body = serde_json::to_string(order).unwrap();
        let head = format!("POST /v1/order HTTP/1.1\r\nContent-Length: {}", body.len());
        sow("orders", &format!("request-{at}"), format!("{head}\r\n\r\n{body}").as_bytes());
        sow("orders", &format!("body-{at}"), body.as_bytes());
    }
    sow("orders", "status", STATUS.as_bytes());
}

libfuzzer_sys::fuzz_target!(init: seed(), |data: &[u8]| {
    TRUST.with(|trust| hawser_relay::fuzzing::administer(data, trust));
});
