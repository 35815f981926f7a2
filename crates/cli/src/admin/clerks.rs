//! `hawser admin appoint-clerk` and `revoke-clerk`.

use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use hawser_protocol::{Clerk, handle};
use hawser_relay::admin::Order;
use hawser_relay::federation::{Directory, load_authority};
use serde_json::json;

use super::accounts::{Accounts, date};
use super::console::Console;
use crate::exit::usage;

const FOLDER: &str = "clerks";
const TIMEOUT: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(200);

/// Make a key that invites and revokes, so that the authority's can stay offline
///
/// It needs no network. The clerk uses the key with `hawser clerk` and `hawser roster`.
#[derive(clap::Args)]
pub(super) struct Args {
    /// What to call its files, which go in the federation's folder `clerks`
    name: String,
    /// It acts only for handles that begin so. Give "" for everybody's
    #[arg(long)]
    prefix: String,
    /// The key and its unused invitations expire after this time. Devices that it enrolled go on
    #[arg(long, value_name = "TIME", default_value = "1year", value_parser = humantime::parse_duration)]
    valid_for: Duration,
}

pub(super) fn appoint(directory: &Directory, args: &Args, json: bool) -> Result<()> {
    let (name, prefix) = (&args.name, handle::normalize(&args.prefix));
    let is_plain = name.chars().all(|it| it.is_alphanumeric() || "-_".contains(it));
    ensure!(is_plain && !name.is_empty(), usage("a clerk's name is letters, digits, - and _"));
    ensure!(args.prefix == args.prefix.trim(), usage("a prefix cannot begin or end with a space"));
    let last = String::from_iter(prefix.chars().take(1));
    let can_begin =
        [&prefix, &format!("{prefix}{last}")].iter().any(|it| handle::check(it).is_ok());
    ensure!(prefix.is_empty() || can_begin, usage("no handle can begin with that prefix"));
    let authority = load_authority(&directory.path, &directory.federation)?;
    let until = SystemTime::UNIX_EPOCH.elapsed()?.saturating_add(args.valid_for);
    let until_ms = until.as_millis().try_into().unwrap_or(u64::MAX);
    let clerk = Clerk::new(&authority, &prefix, until_ms, &mut rand::rng());

    let [id_file, key_file] = ["id", "key"].map(|it| path(directory, name, it));
    ensure!(
        !id_file.exists(),
        usage(format!("there has been a clerk {name}; choose another name"))
    );
    let (id, folder) = (hex::encode(&clerk.delegation().key), directory.path.join(FOLDER));
    std::fs::create_dir_all(&folder)?;
    hawser_disk::sync_above(&folder)?;
    // The id comes first, so that no key exists which cannot be revoked.
    for (path, text) in [(&id_file, &id), (&key_file, &clerk.to_code())] {
        hawser_disk::create(path, format!("{text}\n").as_bytes())?;
    }
    let whom = if prefix.is_empty() {
        "everybody".into()
    } else {
        format!("handles that begin with {prefix:?}")
    };
    let text = format!(
        "Clerk {name} may invite and revoke for {whom} until {}.\nPass {} on privately, and delete it here. \
         To end it: hawser admin revoke-clerk {name}",
        date(until_ms),
        key_file.display()
    );
    let object = json!({ "clerk": id, "prefix": prefix, "until_ms": until_ms, "key_file": key_file.display().to_string() });
    crate::output::say(json, object, text)
}

pub(super) fn revoke(console: Console, name: &str) -> Result<()> {
    let directory = &console.directory;
    let id = std::fs::read_to_string(path(directory, name, "id")).unwrap_or_else(|_| name.into());
    let key = hex::decode(id.trim()).ok().filter(|key| key.len() == 32);
    let key = key
        .ok_or_else(|| usage(format!("no clerk is {name:?}; the folder `{FOLDER}` lists them")))?;
    let authority = load_authority(&directory.path, &directory.federation)?;
    let (order, began) =
        (Order::RevokeClerk(authority.revoke_clerk(key.clone().into())), Instant::now());
    // A node that has applied it in every shard has also applied all that the clerk ever did.
    let node = loop {
        let survey = console.survey(&[]);
        survey.best().context("the clerk is not revoked yet")?;
        let mut nodes = survey.0.into_iter().filter(|(_, status)| status.is_ok());
        if let Some((node, _)) =
            nodes.find(|(node, _)| console.order(node, &order).unwrap_or(false))
        {
            break node;
        }
        console.check_deadline()?;
        ensure!(began.elapsed() < TIMEOUT, "not every shard has saved it yet; repeat this command");
        sleep(PAUSE);
    };
    let text = format!(
        "Clerk {name} is revoked. Any device that it enrolled is listed below, and stays valid until you revoke it."
    );
    console.say(json!({ "revoked_clerk": hex::encode(&key) }), text)?;
    Accounts::at(console, node).review_clerk(&key)
}

fn path(directory: &Directory, name: &str, extension: &str) -> PathBuf {
    directory.path.join(FOLDER).join(format!("{name}.{extension}"))
}
