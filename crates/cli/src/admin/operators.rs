//! `hawser admin revoke-operators`, and the generations of operators' certificates.

use std::time::Duration;

use anyhow::Result;
use hawser_relay::admin::{Decree, Operator, Order};
use hawser_relay::federation::{Directory, load_authority};
use serde_json::json;

use super::console::{Console, Survey};

/// No honest node is so many generations ahead of a folder: in milliseconds, this is five centuries.
/// One that lies must not use them all up.
const MOST_AHEAD: u64 = 1 << 44;

/// A console for the holder of the authority's key, whose operator's key may be lost or revoked.
pub(super) fn console(directory: Directory, lifetime: Duration, json: bool) -> Result<Console> {
    load_authority(&directory.path, &directory.federation)?;
    Ok(Console::acting_as(Operator::unsaved(&directory, lifetime)?, directory, json))
}

/// The latest generation that the folder or any node knows of.
fn generation(directory: &Directory, survey: &Survey) -> u64 {
    let own = directory.operator_generation();
    let others = survey.statuses().map(|it| it.operator_generation);
    others.filter(|it| it.saturating_sub(own) < MOST_AHEAD).fold(own, u64::max)
}

/// Notes a revocation that was made in another copy of the folder, so that a new key is not refused.
pub(super) fn learn_generation(directory: &mut Directory, lifetime: Duration) -> Result<()> {
    let console =
        Console::acting_as(Operator::unsaved(directory, lifetime)?, directory.clone(), false);
    match generation(directory, &console.survey(&[])) {
        0 => Ok(()),
        generation => Ok(directory.set_operator_generation(generation)?),
    }
}

pub(super) fn revoke(mut console: Console, lifetime: Duration) -> Result<()> {
    let authority = load_authority(&console.directory.path, &console.directory.federation)?;
    let generation = loop {
        let survey = console.reconcile(&[])?;
        let (_, view) = survey.best()?;
        if view.takes_devices() {
            // A restore may have erased every record of a generation, but the cluster's time has passed it.
            let next = generation(&console.directory, &survey) + 1;
            break next.max(view.time_ms.min(MOST_AHEAD / 2));
        }
        console.pause()?;
    };
    let decree = Decree::RevokeOperators(authority.revoke_operators(generation));
    // No key is saved for a generation that has not been logged, as the next revocation would spare it.
    console.decree(decree.clone())?;
    console.directory.set_operator_generation(generation)?;
    console.directory.renew_operator(lifetime)?;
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
        json!({ "operator_generation": generation, "absent": absent }),
        "Every earlier operator's key is revoked. Copy operator/ to the other operators, and \
         federation.toml to every node.",
    )
}
