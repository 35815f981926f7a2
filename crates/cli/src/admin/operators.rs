//! `hawser admin revoke-operators`.

use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use hawser_relay::admin::{Decree, Operator, Order};
use hawser_relay::federation::{Directory, load_authority};
use serde_json::json;

use super::console::Console;

pub(super) fn revoke(
    mut directory: Directory,
    lifetime: Duration,
    console: impl FnOnce(Directory) -> Result<Console>,
) -> Result<()> {
    let authority = load_authority(&directory.path, &directory.federation)?;
    let old_s = Operator::load(&directory).ok().map(|it| it.not_before_s());
    // Certificates are dated to the second, and one may just have been made.
    thread::sleep(Duration::from_secs(1));
    directory.renew_operator(lifetime)?;
    let new_s = Operator::load(&directory)?.not_before_s();
    ensure!(old_s < Some(new_s), "this machine's clock is behind the one that made the old key");
    directory.set_operators_from(new_s)?;

    let mut console = console(directory)?;
    let decree = Decree::RevokeOperators(authority.revoke_operators(new_s));
    console.reconcile(&[])?.best()?;
    console.decree(decree.clone())?;
    let order = Order::Decree(decree);
    let lags = |node| matches!(console.order(node, &order), Ok(false));
    let listed = console.directory.federation.nodes.iter().filter(|it| it.listed);
    while listed.clone().any(lags) {
        console.pause()?;
    }
    // A node saves what it has applied when an operator next calls.
    let survey = console.survey(&[]);
    let absent = Vec::from_iter(listed.map(|it| &*it.name).filter(|it| survey.of(it).is_none()));
    if !absent.is_empty() {
        eprintln!(
            "Warning: no answer from {}. A node that starts without the new federation.toml obeys \
             the old keys until it has caught up.",
            absent.join(", ")
        );
    }
    console.say(
        json!({ "operators_from_s": new_s, "absent": absent }),
        "Every earlier operator's key is revoked. Copy operator/ to the other operators, and \
         federation.toml to every node.",
    )
}
