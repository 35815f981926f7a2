//! `hawser start`.

use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hawser_protocol::handle;
use hawser_relay::Config;
use hawser_relay::federation::{NodePlan, Plan, found_with_settings, is_unfinished};
use serde_json::json;

use crate::exit::usage;
use crate::output::say;
use crate::{admin, invite, relay};

const NODE: &str = "relay";
const DEFAULT_PORT: u16 = 7400;
/// The usual reserve is a share of the whole disk, which may be more than a laptop has free.
const SETTINGS: &str = "\n[log]\nlevel = \"error\"\n\n[disk]\nreserve_mib = 256\n";
const NO_APP: &str = "This installation has no web app, as cargo cannot build one. Install Hawser's \
    package or archive, or run `make web` in its source and give --web-app web/dist. The command \
    line works without it.";

/// Run a federation of one relay on this machine, and print a link to join it
///
/// The first time, it makes the federation. Ctrl-C or closing its terminal stops it, and the same
/// command starts it again. Only this machine can reach it: `hawser init` makes one for other people.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  hawser start ~/harborline")]
pub(crate) struct Args {
    /// The directory that holds its keys and its data
    dir: PathBuf,
    /// Whom to invite, unless they have enrolled already
    #[arg(long, value_name = "HANDLE", default_value = "you")]
    person: String,
    /// Its port, fixed the first time. It takes the next two as well [default: 7400]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=65533))]
    port: Option<u16>,
    /// The built web app [default: ../share/hawser/web, from this program's directory]
    #[arg(long, value_name = "DIR")]
    web_app: Option<PathBuf>,
}

pub(crate) fn run(args: Args, json: bool) -> Result<()> {
    let person = handle::normalize(&args.person);
    handle::check(&person).map_err(|why| usage(format!("--person: {why}")))?;
    let app = find_app(args.web_app)?;
    let path = args.dir.join("nodes").join(NODE).join("relay.toml");
    if !path.exists() || is_unfinished(&args.dir) {
        make_federation(&args.dir, args.port.unwrap_or(DEFAULT_PORT))?;
    }
    let mut config = Config::load(&path)?;
    let address = config.file.listen.devices;
    if !address.ip().is_loopback() || config.federation.nodes.len() > 1 {
        let problem = "this federation is not only this machine's, so start it by `hawser relay`";
        return Err(usage(format!("{problem} --config {}", path.display())));
    }
    if args.port.is_some_and(|port| port != address.port()) {
        return Err(usage(format!("this federation's port is {}", address.port())));
    }
    if let Some(dir) = std::env::var_os("XDG_RUNTIME_DIR") {
        config.file.cluster.run_dir = dir.into();
    }
    // Nothing else can tell for how long a laptop was off, or its virtual machine asleep.
    config.offers_own_clock = true;
    let web = &mut config.file.web;
    (web.root, web.plain) = (app.or(web.root.take()), true);
    let url = web.root.is_some().then(|| format!("http://{address}/"));
    relay::run_until_stopped(&config, true, move || greet(&args.dir, &person, url.as_deref(), json))
}

fn find_app(given: Option<PathBuf>) -> Result<Option<PathBuf>> {
    let has_app = |dir: &PathBuf| dir.join("index.html").is_file();
    match given {
        Some(dir) if has_app(&dir) => Ok(Some(dir)),
        Some(dir) => Err(usage(format!("{} has no index.html, so is no web app", dir.display()))),
        None => {
            let program = std::env::current_exe()?;
            Ok(program.ancestors().nth(2).map(|it| it.join("share/hawser/web")).filter(has_app))
        }
    }
}

fn make_federation(dir: &Path, port: u16) -> Result<()> {
    let is_empty = dir.read_dir().map_or(true, |mut entries| entries.next().is_none());
    let problem = "has other files. Name a new directory, or one that `hawser start` made";
    ensure!(is_empty || is_unfinished(dir), usage(format!("{} {problem}", dir.display())));
    let ports = [port, port + 1, port + 2];
    // Invitations carry the port, so one that is taken must be found out before it is fixed.
    for port in ports {
        TcpListener::bind((Ipv4Addr::LOCALHOST, port))
            .with_context(|| format!("cannot listen on port {port}, so choose another --port"))?;
    }
    let name = std::path::absolute(dir)?.file_name().map(|name| name.to_string_lossy().into());
    let plan = Plan {
        name: name.context("name the directory, as that names the federation")?,
        regions: vec!["local".into()],
        shards_per_region: None,
        nodes: vec![NodePlan::new(NODE, "local", "127.0.0.1", ports)],
    };
    Ok(found_with_settings(dir, &plan, SETTINGS).map(drop)?)
}

/// Waits until the relay takes devices, and says how to join.
fn greet(dir: &Path, person: &str, url: Option<&str>, json: bool) -> Result<()> {
    let accounts = admin::accounts_after_start(dir)?;
    let mut object = json!({ "app": url, "person": person });
    let mut text = format!("The federation in {} is running. Ctrl-C stops it.\n\n", dir.display());
    if let Some(invitation) = accounts.invite_unless_enrolled(&invite::usual(person))? {
        let (shown, lines) = invite::lay_out(&invitation, url);
        for key in ["code", "link", "passcode"] {
            object[key] = shown[key].clone();
        }
        text += &match url {
            Some(_) => {
                format!("To join as {person}, open this link. It works once:\n\n{lines}\n\n")
            }
            None => format!("To join as {person}:\n\n  hawser enrol {lines}\n\n"),
        };
    } else if let Some(url) = url {
        text += &format!("The app is at {url}\n\n");
    }
    let app = url.map_or(format!("\n\n{NO_APP}"), |url| format!(" --app {url}"));
    text += &format!("To invite another: hawser invite NAME --federation {}{app}", dir.display());
    say(json, object, text)
}
