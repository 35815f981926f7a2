//! Several processes on one device.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use hawser_client::native::{Client, Secret};

use crate::fleet::{Fleet, TIMEOUT, eventually};
use crate::member::Member;

fn scene() -> (Fleet, Member, Member) {
    let fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    bram.ok(&["create", "Quay", "ada"]);
    (fleet, ada, bram)
}

/// Bug V1.
#[test]
fn a_command_whose_output_is_not_read_keeps_the_device_on_the_network() {
    let (_fleet, ada, bram) = scene();
    crate::backlogs::fill(&ada, "Quay", 100, 4000);
    let follower = bram.spawn(&["read", "Quay", "--follow", "--all"]);
    follower.next_messages(100);
    let mut paged = bram.plain(&["read", "Quay", "--all"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut screen = BufReader::new(paged.stdout.take().unwrap()).lines();
    screen.next().unwrap().unwrap();
    ada.ok(&["send", "Quay", "are you there?"]);
    assert_eq!(follower.next_messages(1), ["ada: are you there?"]);
    paged.kill().and_then(|()| paged.wait()).unwrap();
}

/// Bugs V2, V21 and Y10.
#[tokio::test(flavor = "multi_thread")]
async fn a_process_without_the_device_knows_how_its_holder_stands_or_that_it_is_silent() {
    let (fleet, ada, bram) = scene();
    let secret = Secret::KeyFile(fleet.dir.path().join("key"));
    let mut state = Client::open(&bram.home, secret).await.map(|it| (it.state(), it)).unwrap();
    let holder = bram.spawn(&["read", "Quay", "--follow"]);
    ada.ok(&["send", &ada.id("Quay"), "hello"]);
    holder.next_messages(1);
    let is_served = state.0.wait_for(|it| !it.running && it.relay.is_some());
    drop(tokio::time::timeout(TIMEOUT, is_served).await.unwrap().unwrap());
    // A follower that has marked its line as read writes nothing more, so it stops outside a transaction.
    let (client, group) =
        (&state.1, ada.ok(&["show", "Quay"])[0]["group"].as_str().unwrap().parse().unwrap());
    while client.unread(group).await.unwrap().count > 0 {
        tokio::task::yield_now().await;
    }
    let signal =
        |name: &str| Command::new("kill").args([name, &*holder.child.id().to_string()]).status();
    assert!(signal("-STOP").unwrap().success());
    let why = eventually("a reason", || state.0.borrow().why_offline());
    assert!(why.contains("another hawser has it"), "{why}");
}

/// Bug J13. The relay is stopped, so a dial neither fails nor succeeds.
#[tokio::test(flavor = "multi_thread")]
async fn a_process_keeps_the_device_while_its_queued_message_waits_for_a_connection() {
    let (fleet, _ada, bram) = scene();
    let open = || Client::open(&bram.home, Secret::KeyFile(fleet.dir.path().join("key")));
    fleet.signal(0, "STOP");
    let began = std::time::Instant::now();
    let holder = open().await.unwrap();
    let group = holder.inspect(|it| it.groups().next().unwrap().id()).await.unwrap();
    holder.send(group, &hawser_protocol::wire::Payload::text("hello")).await.unwrap();
    open().await.unwrap().inspect(|_| ()).await.unwrap();
    assert!(began.elapsed().as_secs() >= 2);
}

/// Bug VB3.
#[test]
fn a_program_that_revokes_its_own_device_is_told_that_it_has() {
    let fleet = Fleet::start(1, "");
    let ada = Member::enrol(&fleet, "ada", 0);
    crate::leftovers::as_app(&fleet, &ada, async |client| {
        client.revoke(client.inspect(|it| it.id()).await.unwrap()).await.unwrap();
    });
    ada.fails(&["people", "ada"], 3, "revoked");
}
