//! What a short command or program does for the groups that it was not about.

use hawser_client::native::{Client, Secret};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;

use crate::backlogs::fill;
use crate::fleet::{Fleet, eventually};
use crate::member::{Member, said, text};
use crate::networks::{enrol_as, named_with, thin_proxy};

const UNLIMITED: &str = "[limits]\nrequests_per_s = 999999\nrequest_kib_per_s = 999999";
/// Far more than a device reads while one message is saved.
const BACKLOG: usize = 20_000;

pub(crate) fn create(admin: &Member, name_and_people: &[&str]) -> GroupId {
    text(&admin.ok(&[&["create"], name_and_people].concat())[0]["group"]).parse().unwrap()
}

/// Opens a member's device as an app does, does something, and closes it.
pub(crate) fn as_app(fleet: &Fleet, member: &Member, act: impl AsyncFnOnce(&Client)) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let secret = Secret::KeyFile(fleet.dir.path().join("key"));
        let client = Client::open_for(&member.home, secret, false).await.unwrap();
        act(&client).await;
        client.close().await;
    });
}

/// Bugs V14 and F18.
#[test]
fn whatever_connects_reads_other_groups_old_backlogs_or_warns_of_them() {
    let fleet = Fleet::init(1, UNLIMITED).with_movable_clock().launched();
    let members = ["ada", "bram", "chidi", "dana"].map(|name| Member::enrol(&fleet, name, 0));
    let [ada, bram, chidi, dana] = &members;
    create(ada, &["Busy", "bram", "chidi", "dana"]);
    let quiet = create(ada, &["Quiet", "bram", "chidi", "dana"]);
    members[1..].iter().for_each(|member| drop(member.ok(&["accept", "Busy"])));
    fill(ada, "Busy", BACKLOG, 10);

    fleet.skip_to(20.0);
    fleet.signal(0, "STOP");
    let hurried = bram.command(&["read", "Quiet", "--timeout=1ms"]).output().unwrap();
    fleet.signal(0, "CONT");
    assert!(String::from_utf8_lossy(&hurried.stderr).contains("\"Busy\""), "{hurried:?}");
    bram.ok(&["send", "Quiet", "all is well"]);
    chidi.ok(&["read", "Quiet", "--new"]);
    as_app(&fleet, dana, async |client| {
        let ticket = client.send(quiet, &Payload::text("all is well")).await.unwrap();
        client.outcome(ticket).await.unwrap();
    });

    fleet.skip_to(38.0);
    ada.ok(&["send", "Busy", "later"]);
    for member in [bram, chidi, dana] {
        assert_eq!(said(&member.timeline("Busy")).len(), BACKLOG + 1);
    }
}

/// Bug VB5. The backlog would take minutes on that link.
#[test]
fn a_send_leaves_a_long_backlog_with_the_relays_which_keep_it_past_the_retention_period() {
    let fleet = named_with(1, UNLIMITED).with_movable_clock().launched();
    let [ada, bram] = ["ada", "bram"].map(|name| enrol_as(&fleet, name));
    ["Busy", "Quiet"].into_iter().for_each(|name| _ = create(&bram, &[name, "ada"]));
    fill(&ada, "Busy", BACKLOG, 100);

    let proxy = thin_proxy(&fleet);
    for day in [10.0, 12.0] {
        fleet.skip_to(day);
        eventually("a send that leaves nothing at risk", || {
            let mut send = bram.command(&["send", "Quiet", "all is well", "--timeout=1h"]);
            let sent = send.env("HTTPS_PROXY", &proxy).output().unwrap();
            assert!(sent.status.success(), "{sent:?}");
            (!String::from_utf8_lossy(&sent.stderr).contains("yet to catch up")).then_some(())
        });
    }
    fleet.signal(0, "STOP");
    let read = bram.command(&["read", "Busy", "--all", "--timeout=1ms"]).output().unwrap();
    fleet.signal(0, "CONT");
    assert!(read.status.success(), "{:?}", String::from_utf8_lossy(&read.stderr));
    assert!(String::from_utf8_lossy(&read.stdout).lines().count() < BACKLOG, "a send has stayed");

    fleet.skip_to(40.0);
    ada.ok(&["send", "Busy", "later"]);
    assert_eq!(said(&bram.timeline("Busy")).len(), BACKLOG + 1);
}

/// Bugs V15 and F21.
#[test]
fn a_send_carries_out_what_is_queued_in_another_group_or_says_that_it_has_not() {
    let mut fleet = Fleet::start(1, UNLIMITED);
    let [ada, bram, _] = ["ada", "bram", "chidi"].map(|name| Member::enrol(&fleet, name, 0));
    create(&bram, &["Crew", "ada"]);
    create(&bram, &["Log"]);
    fill(&ada, "Crew", BACKLOG, 10);
    fleet.end(0, "TERM");
    bram.fails(&["add", "Crew", "chidi", "--timeout=1ms"], 4, "not confirmed");
    bram.ok(&["send", "Crew", "--no-wait", "the crane is down"]);
    fleet.launch(0);
    fleet.await_ready(0);

    eventually("a send that leaves nothing queued", || {
        let sent = bram.command(&["send", "Log", "all is well"]).output().unwrap();
        assert!(sent.status.success(), "{sent:?}");
        (!String::from_utf8_lossy(&sent.stderr).contains("has yet to go")).then_some(())
    });
    assert_eq!(said(&ada.ok(&["read", "Crew", "-n1"])), ["bram: the crane is down"]);
}

/// Bug G15.
#[test]
fn a_device_that_was_removed_over_a_month_ago_and_added_again_can_send_at_once() {
    let fleet = Fleet::init(1, "").with_movable_clock().launched();
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    create(&ada, &["Quay", "bram"]);
    bram.ok(&["accept", "Quay"]);
    ada.ok(&["remove", "Quay", "bram"]);
    for day in [20.0, 40.0] {
        fleet.skip_to(day);
        ada.ok(&["send", "Quay", "out of season"]);
    }
    ada.ok(&["add", "Quay", "bram"]);
    bram.ok(&["send", "Quay", "hello again"]);
    assert_eq!(said(&ada.ok(&["read", "Quay"])).last().unwrap(), "bram: hello again");
}

/// Bug VB4.
#[test]
fn a_close_whose_wait_is_cancelled_stops_the_client() {
    let fleet = Fleet::start(1, "");
    as_app(&fleet, &Member::enrol(&fleet, "ada", 0), async |client| {
        client.catch_up().await.unwrap();
        client.state().wait_for(|it| it.relay.is_some()).await.unwrap();
        tokio::select! { biased; () = client.clone().close() => {}, () = async {} => {} }
        assert!(client.inspect(|_| ()).await.is_err());
    });
}
