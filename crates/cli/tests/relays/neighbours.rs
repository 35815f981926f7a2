//! Removals on a device that several programs share.

use hawser_client::native::Error;
use hawser_client::{CommandError, Intent};
use hawser_protocol::wire::Payload;
use serde_json::Value;

use crate::fleet::{Fleet, eventually};
use crate::leftovers::{as_app, create};
use crate::member::Member;

/// Bugs J12 and G17.
#[test]
fn a_removal_is_queued_beside_other_commands_whatever_its_timeout() {
    let mut fleet = Fleet::start(1, "");
    let [ada, _] = ["ada", "eve"].map(|name| Member::enrol(&fleet, name, 0));
    create(&ada, &["Quay", "eve"]);
    fleet.end(0, "TERM");
    let removal = ada.spawn(&["remove", "Quay", "eve", "--timeout=1h"]);
    eventually("the removal to be queued", || {
        let status = ada.command(&["status", "--timeout=1ms"]).output().unwrap();
        serde_json::from_slice::<Value>(&status.stdout).ok().filter(|it| it["queued"] == 1)
    });
    fleet.launch(0);
    assert_eq!(removal.next()["changed"], true);
}

/// Bug Y3.
#[test]
fn only_the_program_that_asked_for_a_removal_dismisses_its_failure() {
    let fleet = Fleet::start(1, "");
    let [ada, bot, cy] = ["ada", "bot", "cy"].map(|name| Member::enrol(&fleet, name, 0));
    let group = create(&ada, &["Quay", "bot", "cy"]);
    bot.ok(&["accept", "Quay"]);
    as_app(&fleet, &bot, async |client| {
        let removal = client.request_change(group, Intent::RemovePeople(vec!["cy".into()])).await;
        assert!(matches!(client.outcome(removal.unwrap()).await, Err(Error::Refused(_))));
    });
    bot.fails(&["status"], 0, "has failed");
    bot.ok(&["send", "Quay", "from the command line"]);
    as_app(&fleet, &bot, async |client| {
        let sent = client.send(group, &Payload::text("now that Cy is gone")).await;
        assert!(matches!(sent, Err(Error::Command(CommandError::RemovalFailed))), "{sent:?}");
        client.dismiss_failed_removal(group).await.unwrap();
        let ticket = client.send(group, &Payload::text("for all")).await.unwrap();
        client.outcome(ticket).await.unwrap();
    });
    cy.expect("Quay", &["bot: from the command line", "bot: for all"]);
}
