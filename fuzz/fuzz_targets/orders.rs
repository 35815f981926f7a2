//! What comes to a node's administrative port, and what an operator's command reads from it.

#![no_main]

use hawser_fuzz::{cast, sow};
use hawser_protocol::{DeviceId, GroupId, Trust};
use hawser_relay::admin::{AccountQuery, Order};
use hawser_relay::federation::Member;

const STATUS: &str = r#"{"name":"a","uid":"0123456789abcdef",
"federation":"f","version":"1","time_ms":1,"ready":true,
"waiting_for":null,"awaited":["b"],"spare_nodes":0,"connections":0,"certificate_expires_s":1,
"nodes_per_leader":3,
"nodes":[{"id":0,"name":"a","region":"r","standing":"active","live":true,"serving":true,"votes":1}],
"shards":[{"shard":0,"home":"r","leader":"a","term":1,"voter":true,"first_index":1,"applied":1,
"lag":0,"history":{"spare_nodes":1,"settled":true},"history_age_ms":1}]}"#;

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
        sow("orders", &format!("body-{at}"), body.as_bytes());
    }
    sow("orders", "status", STATUS.as_bytes());
}

libfuzzer_sys::fuzz_target!(init: seed(), |data: &[u8]| {
    TRUST.with(|trust| hawser_relay::fuzzing::administer(data, trust));
});
