//! `hawser admin operators`, `certify-operator` and `revoke-operator`.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use hawser_relay::admin::{Operator, OperatorUse, OperatorsReport, Order};
use hawser_relay::federation::{
    Directory, OperatorCertificate, OperatorId, RevokedOperators, load_authority,
};
use serde_json::json;

use super::accounts::date;
use super::console::{Console, Survey};
use crate::exit::{Stop, usage};

/// A revocation by date needs this machine's clock to be as near as this to the cluster's.
const CLOCK_TOLERANCE_S: u64 = 60;

/// End an operator's certificate for good, on every relay. It needs the authority's key
///
/// If that is this folder's own certificate, the folder is first given a new one.
#[derive(clap::Args)]
pub(super) struct Args {
    /// Its name or its id, as `hawser admin operators` lists them
    #[arg(required_unless_present = "all", conflicts_with = "all")]
    operator: Option<String>,
    /// End every certificate issued so far, even those of which there is no record
    #[arg(long)]
    all: bool,
}

/// Each certificate's name in this folder, and its last use.
type Listing = BTreeMap<OperatorCertificate, (Option<String>, Option<OperatorUse>)>;

pub(super) fn certify(
    directory: &Directory,
    name: &str,
    lifetime: Duration,
    json: bool,
) -> Result<()> {
    let is_plain = name.chars().all(|it| it.is_alphanumeric() || "-_".contains(it));
    ensure!(is_plain && !name.is_empty(), usage("an operator's name is letters, digits, - and _"));
    let theirs = directory.certify_operator(name, lifetime)?;
    let it = Operator::certificate_in(&theirs).context("cannot read the new certificate")?;
    let folder = theirs.path.display().to_string();
    let text = format!(
        "Operator {name} may give orders until {}, with --federation naming a copy of {folder}.\n\
         Pass that folder on privately, and delete its operator.key here. \
         To end it: hawser admin revoke-operator {name}",
        date(it.expires_s * 1000)
    );
    let object = json!({ "operator": it.id, "expires_s": it.expires_s, "folder": folder });
    crate::output::say(json, object, text)
}

pub(super) fn list(console: &Console) -> Result<()> {
    let survey = console.survey(&[]);
    survey.best()?;
    let (directory, now_s) = (&console.directory, now()?.as_secs());
    let reports = exchange(console, &survey);
    let (revoked, own) = (union(directory, &reports)?, Operator::certificate_in(directory));
    for (it, (name, used)) in listing(directory, &reports) {
        let state = match revoked.covers(&it) {
            true => "REVOKED".into(),
            false if it.expires_s < now_s => "EXPIRED".into(),
            false => format!("valid until {}", date(it.expires_s * 1000)),
        };
        let unnamed = if Some(it) == own { "(this folder's)" } else { "(not in this folder)" };
        let last =
            used.map(|it| format!(", last used {} from {}", date(it.time_s * 1000), it.address));
        let text = format!(
            "{}  {}  {state}\n  issued {}{}",
            it.id,
            name.as_deref().unwrap_or(unnamed),
            date(it.issued_s * 1000),
            last.unwrap_or_default()
        );
        let object = json!({
            "operator": it.id,
            "name": name,
            "own": Some(it) == own,
            "issued_s": it.issued_s,
            "expires_s": it.expires_s,
            "revoked": revoked.covers(&it),
            "last_used_s": used.map(|it| it.time_s),
            "last_used_from": used.map(|it| it.address),
        });
        console.say(object, text)?;
    }
    Ok(())
}

pub(super) fn revoke(directory: Directory, args: &Args, json: bool) -> Result<()> {
    let authority = load_authority(&directory.path, &directory.federation)?;
    let local = listing(&directory, &<_>::default());
    let target = args.operator.as_deref().map(|name| find(&local, name)).transpose()?;
    let (mut console, renewed_s) = console_that_outlasts(directory, target, json)?;
    // The list of nodes may be a thief's work, and must not stand in the way.
    drop(console.reconcile(&[]));
    let all = Vec::from_iter(console.directory.federation.nodes.iter().map(|it| it.name.clone()));
    let survey = console.survey(&all);
    let (_, view) = survey.best().context("nothing has been revoked")?;
    let seen = listing(&console.directory, &exchange(&console, &survey));
    let own = Operator::certificate_in(&console.directory);
    let known = local.keys().chain(seen.keys()).filter(|it| Some(**it) != own).map(|it| it.id);
    let known = Vec::from_iter(std::collections::BTreeSet::from_iter(known));
    let revoked = if let Some(id) = target {
        if !known.contains(&id) {
            eprintln!("Neither this folder nor any relay knows of {id}. Check that it is right.");
        }
        RevokedOperators::new(&authority, &[id], 0)
    } else {
        // A date in the future would also revoke certificates that are yet to be issued.
        let skew_s = (view.time_ms / 1000).abs_diff(now()?.as_secs());
        ensure!(
            !view.ready || skew_s <= CLOCK_TOLERANCE_S,
            "nothing has been revoked: this machine's clock is {skew_s} s from the cluster's"
        );
        RevokedOperators::new(&authority, &known, renewed_s.unwrap_or(0))
    };
    console.directory.revoke_operators(&revoked)?;

    let reports = exchange(&console, &survey);
    let members = console.directory.federation.nodes.iter().filter(|it| it.listed);
    let (saved, missed): (Vec<_>, Vec<_>) = members
        .map(|it| it.name.as_str())
        .partition(|name| reports.get(*name).is_some_and(|it| it.is_saved));
    let unreached = format!(
        "{} did not confirm it, and will learn it on reaching a node that has it",
        missed.join(", ")
    );
    if saved.len() <= missed.len() {
        return Err(anyhow::Error::from(Stop::Partial).context(unreached));
    }
    let mut text = match target {
        Some(id) => format!("Certificate {id} is revoked."),
        None => "Every earlier certificate is revoked.".into(),
    };
    text.extend((!missed.is_empty()).then(|| format!("\n{unreached}.")));
    text += "\nIf it was stolen, run `hawser admin call-off`, and check the nodes in `hawser admin status`.";
    let ids = target.map_or(known, |id| vec![id]);
    let renewed = renewed_s.is_some();
    console
        .say(json!({ "revoked_operators": ids, "renewed": renewed, "unconfirmed": missed }), text)
}

/// Copies the cluster's revocations into `federation.toml`, which new nodes start from.
pub(super) fn take_up_revocations(console: &mut Console, survey: &Survey) -> Result<()> {
    let revoked = union(&console.directory, &exchange(console, survey))?;
    Ok(console.directory.revoke_operators(&revoked)?)
}

/// A console whose certificate outlasts the revocation of `target`, or of all. If that takes a new
/// one, this also returns a second that no earlier certificate was issued in or after.
fn console_that_outlasts(
    directory: Directory,
    target: Option<OperatorId>,
    json: bool,
) -> Result<(Console, Option<u64>)> {
    let own = Operator::certificate_in(&directory);
    if target.zip(own).is_some_and(|(id, own)| id != own.id)
        && let Ok(console) = Console::new(directory.clone(), json)
    {
        let failure = console.survey(&[]).best().err();
        if !failure.is_some_and(|it| matches!(it.downcast_ref(), Some(Stop::OperatorRevoked))) {
            return Ok((console, None));
        }
    }
    let next = Duration::from_secs(now()?.as_secs() + 1);
    thread::sleep(next.saturating_sub(now()?));
    let lifetime_s = own.map_or(365 * 86_400, |it| it.expires_s.saturating_sub(it.issued_s));
    directory.renew_operator(Duration::from_secs(lifetime_s.max(86_400)))?;
    let new = Operator::certificate_in(&directory).context("cannot read the new certificate")?;
    eprintln!("This folder has a new operator's certificate, {}.", new.id);
    Ok((Console::new(directory, json)?, Some(new.issued_s)))
}

/// Gives the folder's revocations to every node that answered, and returns their reports by name.
fn exchange(console: &Console, survey: &Survey) -> BTreeMap<String, OperatorsReport> {
    let order = &Order::RevokeOperators(console.directory.federation.revoked_operators.clone());
    let nodes = survey.0.iter().filter(|(_, status)| status.is_ok());
    thread::scope(|scope| {
        let asked = Vec::from_iter(nodes.map(|(node, _)| {
            scope.spawn(move || Some((node.name.clone(), console.order(node, order).ok()?)))
        }));
        asked.into_iter().filter_map(|it| it.join().expect("asking does not panic")).collect()
    })
}

fn union(
    directory: &Directory,
    reports: &BTreeMap<String, OperatorsReport>,
) -> Result<RevokedOperators> {
    let (mut all, trust) =
        (directory.federation.revoked_operators.clone(), directory.federation.trust());
    reports.values().try_for_each(|it| all.merge(&it.revoked, &trust))?;
    Ok(all)
}

fn listing(directory: &Directory, reports: &BTreeMap<String, OperatorsReport>) -> Listing {
    let mut all =
        Listing::from_iter(Operator::certificate_in(directory).map(|it| (it, (None, None))));
    for folder in directory.operators().read_dir().into_iter().flatten().flatten() {
        let theirs = Directory::open(&folder.path()).ok();
        let name = folder.file_name().to_string_lossy().into_owned();
        all.extend(
            theirs.and_then(|it| Operator::certificate_in(&it)).map(|it| (it, (Some(name), None))),
        );
    }
    for used in reports.values().flat_map(|it| &it.uses) {
        let (_, last) = all.entry(used.certificate).or_default();
        *last = Some(*used).max(*last);
    }
    all
}

fn find(listing: &Listing, name: &str) -> Result<OperatorId> {
    let named = listing.iter().find(|(_, (it, _))| it.as_deref() == Some(name));
    let by_id = || Some(OperatorId(hex::decode(name).ok()?.try_into().ok()?));
    named.map(|(it, _)| it.id).or_else(by_id).ok_or_else(|| {
        usage(format!("no operator is {name:?}; `hawser admin operators` lists them"))
    })
}

fn now() -> Result<Duration> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?)
}
