//! Web Push from real relays. Every endpoint is a stand-in of the test's own, on loopback.

mod service;

use std::fs;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_client::native::{Client, Preference, Secret};
use hawser_client::{Device, PushStatus};
use hawser_protocol::DeviceId;
use hawser_protocol::wire::PushSubscription;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use serde_json::json;
use tokio_rustls::TlsAcceptor;
use tungstenite::http::Response;

use self::service::Service;
use crate::fleet::{Fleet, TIMEOUT, eventually};
use crate::member::Member;

const LOOPBACK: &str = "[push]\nallow_networks = [\"127.0.0.1/32\"]";
const CREATED: &str = "201 Created";

/// Opens a member's device through the library, catches up, does something, and closes it.
fn with_client<T>(fleet: &Fleet, member: &Member, act: impl AsyncFnOnce(&Client) -> T) -> T {
    let session = async {
        let secret = Secret::KeyFile(fleet.dir.path().join("key"));
        let client = Client::open(&member.home, secret).await.unwrap();
        client.catch_up().await.unwrap();
        let result = act(&client).await;
        client.close().await;
        result
    };
    block_on(session)
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(TIMEOUT, future).await.unwrap() })
}

/// The device then closes its socket without a word, as a killed app would.
fn subscribe(fleet: &Fleet, member: &Member, subscription: PushSubscription) -> DeviceId {
    with_client(fleet, member, async |client| {
        let groups = client.inspect(|it| Vec::from_iter(it.groups().map(|it| it.id())));
        for group in groups.await.unwrap() {
            client.accept(group).await.unwrap();
        }
        client.subscribe_push(subscription).await.unwrap();
        client.inspect(Device::id).await.unwrap()
    })
}

/// The first makes the group Dock, with the others in it.
fn dock<const N: usize>(fleet: &Fleet, names: [&str; N]) -> [Member; N] {
    let members = names.map(|name| Member::enrol(fleet, name, 0));
    members[0].ok(&[&["create", "Dock"], &names[1..]].concat());
    members
}

fn await_metric(fleet: &Fleet, name: &str, least: u64) {
    eventually(name, || (fleet.metric(0, name) >= least).then_some(()));
}

#[test]
fn a_federation_gets_its_key_by_one_command_and_its_pushes_are_signed_and_hold_no_words() {
    let (mut fleet, mut service) = (Fleet::init(1, LOOPBACK), Service::new());
    fs::remove_file(fleet.path(0, "push.key")).unwrap();
    fs::remove_file(fleet.dir.path().join("push.key")).unwrap();
    fleet = fleet.launched();
    let [ada, bram] = dock(&fleet, ["ada", "bram"]);
    let key = |fleet: &Fleet| with_client(fleet, &bram, async |it| it.push_key().await.unwrap());
    assert_eq!(key(&fleet), None);
    let files = [(); 2].map(|()| {
        fleet.admin(&["enable-push"]);
        fs::read(fleet.path(0, "push.key")).unwrap()
    });
    assert_eq!(files[0], files[1]);
    fleet.end(0, "TERM");
    fleet = fleet.launched();

    let key = key(&fleet).unwrap();
    subscribe(&fleet, &bram, service.subscription("bram"));
    ada.ok(&["send", "Dock", "berth nine"]);
    let push = service.next("bram");
    assert_eq!(push.claims(&key)["aud"], service.origin());
    assert_eq!(push.headers["content-encoding"], "aes128gcm");
    let (payload, length) = (push.payload.clone(), push.headers["content-length"].clone());
    push.answer(CREATED);

    let (group, record) = with_client(&fleet, &bram, async |client| {
        let last = client.inspect(|it| it.groups().map(|it| (it.id(), it.cursor() - 1)).next());
        let (group, record) = last.await.unwrap().unwrap();
        client.set_preference(group, Preference::Muted(true)).await.unwrap();
        client.set_awake(false).await.unwrap();
        (group.to_string(), record)
    });
    let notification = json!({
        "title": "Hawser",
        "body": "New message",
        "navigate": format!("https://app.example/#group={group}&record={record}"),
        "tag": group,
        "data": { "group": group, "record": record, "mention": false },
    });
    assert_eq!(payload, json!({ "web_push": 8030, "notification": notification }));

    ada.ok(&["send", "Dock", "this is muted"]);
    ada.ok(&["send", "Dock", "@bram, this is not"]);
    let push = service.next("bram");
    assert_eq!(push.payload["notification"]["data"]["mention"], true);
    assert_eq!(push.payload["notification"]["tag"], format!("{group}/mention"));
    assert_eq!(push.headers["content-length"], length);
}

/// Bug XB4.
#[test]
fn a_closed_app_is_woken_for_a_group_that_is_restarted_after_a_restore() {
    let (mut fleet, mut service) = (Fleet::start(1, LOOPBACK), Service::new());
    let [ada, bram] = dock(&fleet, ["ada", "bram"]);
    subscribe(&fleet, &bram, service.subscription("bram"));
    fleet.admin(&["backup", "people"]);
    crate::backups::lose_and_restore(&mut fleet, "people");
    let new = ada.ok(&["restart", "Dock"]).remove(0)["group"].clone();
    ada.ok(&["send", "Dock", "berth nine"]);
    assert_eq!(service.next("bram").payload["notification"]["data"]["group"], new);
}

#[test]
fn a_push_that_its_leader_dies_with_is_sent_by_the_next_leader() {
    let (mut fleet, mut service) = (Fleet::start(3, LOOPBACK), Service::new());
    let [ada, bram] = dock(&fleet, ["ada", "bram"]);
    let device = subscribe(&fleet, &bram, service.subscription("bram"));
    fleet.admin(&["wait"]);
    ada.ok(&["send", "Dock", "one"]);
    let unanswered = service.next("bram");
    let shard = usize::from(fleet.federation.layout().device_shard(device));
    let leader = || fleet.status(0)["shards"][shard]["leader"].as_str()?[1..].parse().ok();
    let leader: usize = eventually("a leader", leader);
    fleet.end(leader, "KILL");

    let repeat = service.next("bram");
    assert_eq!(repeat.payload, unanswered.payload);
    repeat.answer(CREATED);
    let accepted = |node| node != leader && fleet.metric(node, "pushes_accepted_total") > 0;
    eventually("a survivor's push", || (0..3).any(accepted).then_some(()));
}

#[test]
fn a_service_that_never_answers_holds_up_neither_messages_nor_other_services() {
    let (fleet, mut slow, mut quick) = (Fleet::start(1, LOOPBACK), Service::new(), Service::new());
    let [ada, bram, cleo] = dock(&fleet, ["ada", "bram", "cleo"]);
    subscribe(&fleet, &bram, slow.subscription("bram"));
    ada.ok(&["send", "Dock", "one"]);
    let _unanswered = slow.next("bram");
    subscribe(&fleet, &cleo, quick.subscription("cleo"));
    ada.ok(&["send", "Dock", "two"]);
    // Both are under way at once, so neither waited for the other to time out.
    let second = quick.next("cleo");
    await_metric(&fleet, "pushes_in_flight", 2);
    second.answer(CREATED);
    cleo.expect("Dock", &["ada: one", "ada: two"]);
}

#[test]
fn a_phone_that_sleeps_with_its_socket_open_is_woken() {
    let (fleet, mut service) = (Fleet::start(1, LOOPBACK), Service::new());
    let [ada, bram] = dock(&fleet, ["ada", "bram"]);
    subscribe(&fleet, &bram, service.subscription("bram"));
    // These calls block the only thread that serves the device's socket.
    with_client(&fleet, &bram, async |_| {
        ada.ok(&["send", "Dock", "one"]);
        service.next("bram").answer(CREATED);
        assert_eq!(fleet.metric(0, "connections"), 1);
    });
}

#[test]
fn retries_follow_the_answers_and_skip_devices_that_are_removed_or_revoked_meanwhile() {
    let (fleet, mut service) = (Fleet::start(1, LOOPBACK), Service::new());
    let names = ["ada", "bram", "cleo", "dirk"];
    let members = dock(&fleet, names);
    let ids = [1, 2, 3].map(|at| subscribe(&fleet, &members[at], service.subscription(names[at])));
    let [ada, bram, ..] = &members;
    ada.ok(&["send", "Dock", "one"]);
    let [to_bram, to_cleo, to_dirk] = [1, 2, 3].map(|at| service.next(names[at]));
    ada.ok(&["remove", "Dock", "cleo"]);
    fleet.admin(&["revoke", &ids[2].to_string()]);
    [to_cleo, to_dirk].into_iter().for_each(|it| it.answer("503 Service Unavailable"));
    let refused_at = Instant::now();
    to_bram.answer("429 Too Many Requests\r\nretry-after: 3");
    ada.ok(&["send", "Dock", "@bram @cleo @dirk"]);

    let retry = service.next("bram");
    assert!(refused_at.elapsed() >= Duration::from_secs(3));
    retry.answer("410 Gone");
    await_metric(&fleet, "pushes_gone_total", 1);
    eventually("the device to be told", || {
        let status = with_client(&fleet, bram, async |it| it.inspect(Device::push_status).await);
        matches!(status.unwrap(), PushStatus::Dropped(_)).then_some(())
    });
    assert!(service.is_quiet());
}

#[test]
fn by_default_no_endpoint_reaches_a_service_on_loopback() {
    let (fleet, service) = (Fleet::start(1, ""), Service::new());
    let [ada, others @ ..] = dock(&fleet, ["ada", "bram", "cleo", "dirk"]);
    for (member, host) in
        others.iter().zip(["http://127.0.0.1", "https://127.0.0.1", "https://localhost"])
    {
        let subscription = service.subscription("any");
        let endpoint = subscription.endpoint.replace("http://127.0.0.1", host);
        subscribe(&fleet, member, PushSubscription { endpoint, ..subscription });
    }
    ada.ok(&["send", "Dock", "one"]);
    await_metric(&fleet, "pushes_unusable_total", 3);
    assert!(service.is_quiet());
}

#[test]
fn a_redirect_is_not_followed() {
    let (fleet, mut service, other) = (Fleet::start(1, LOOPBACK), Service::new(), Service::new());
    let [ada, bram] = dock(&fleet, ["ada", "bram"]);
    subscribe(&fleet, &bram, service.subscription("bram"));
    ada.ok(&["send", "Dock", "one"]);
    service.next("bram").answer(&format!("307 Temporary Redirect\r\nlocation: {}", other.origin()));
    await_metric(&fleet, "pushes_rejected_total", 1);
    assert!(other.is_quiet());
}

#[test]
fn a_service_is_reached_by_name_over_tls_and_http_2() {
    let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let (mut fleet, listener) =
        (Fleet::init(1, LOOPBACK), TcpListener::bind("127.0.0.1:0").unwrap());
    let roots = fleet.dir.path().join("roots.pem");
    fs::write(&roots, identity.cert.pem()).unwrap();
    fleet.environment.push(("SSL_CERT_FILE", roots));
    let fleet = fleet.launched();
    let [ada, bram] = dock(&fleet, ["ada", "bram"]);
    let endpoint = format!("https://localhost:{}/bram", listener.local_addr().unwrap().port());
    let keys = Service::new().subscription("");
    subscribe(&fleet, &bram, PushSubscription { endpoint: endpoint.clone(), ..keys });
    ada.ok(&["send", "Dock", "one"]);

    let (chain, key) = (vec![identity.cert.der().clone()], identity.signing_key.into());
    let mut tls = ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .unwrap();
    tls.alpn_protocols = vec![b"h2".into()];
    listener.set_nonblocking(true).unwrap();
    block_on(async {
        let (socket, _) =
            tokio::net::TcpListener::from_std(listener).unwrap().accept().await.unwrap();
        let socket = TlsAcceptor::from(Arc::new(tls)).accept(socket).await.unwrap();
        let mut connection = h2::server::handshake(socket).await.unwrap();
        let (request, mut reply) = connection.accept().await.unwrap().unwrap();
        assert_eq!(request.uri().to_string(), endpoint);
        reply.send_response(Response::builder().status(201).body(()).unwrap(), true).unwrap();
        connection.graceful_shutdown();
        connection.accept().await;
    });
    await_metric(&fleet, "pushes_accepted_total", 1);
}

/// Bugs O5 and F10. The name has an internal address, as a filtering resolver would give it.
#[test]
fn a_push_that_a_nodes_settings_forbid_is_sent_once_they_are_mended() {
    let (mut fleet, mut service) = (Fleet::start(1, ""), Service::new());
    let [ada, bram, cleo] = dock(&fleet, ["ada", "bram", "cleo"]);
    subscribe(&fleet, &bram, service.subscription("bram"));
    let other = Service::new();
    let by_name = other.subscription("cleo");
    let endpoint = by_name.endpoint.replace("http://127.0.0.1", "https://localhost");
    subscribe(&fleet, &cleo, PushSubscription { endpoint, ..by_name });
    ada.ok(&["send", "Dock", "one"]);
    await_metric(&fleet, "pushes_unusable_total", 4);
    fleet.end(0, "TERM");
    let path = fleet.path(0, "relay.toml");
    fs::write(&path, format!("{}\n{LOOPBACK}", fs::read_to_string(&path).unwrap())).unwrap();
    let _fleet = fleet.launched();
    service.next("bram").answer(CREATED);
    eventually("a dial by name", || (!other.is_quiet()).then_some(()));
}

/// Bug O7.
#[test]
fn a_push_that_its_service_keeps_only_briefly_does_not_stand_for_later_messages() {
    let (fleet, mut service) = (Fleet::start(1, LOOPBACK), Service::new());
    let [ada, bram] = dock(&fleet, ["ada", "bram"]);
    subscribe(&fleet, &bram, service.subscription("bram"));
    for words in ["one", "two"] {
        ada.ok(&["send", "Dock", words]);
        service.next("bram").answer("201 Created\r\nttl: 1");
    }
}
