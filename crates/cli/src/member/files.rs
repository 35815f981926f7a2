//! Sending files, and saving those that others sent.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use hawser_client::Task;
use hawser_client::native::{Draft, Error, Ticket, describe_file};
use hawser_client::timeline::Operation;
use hawser_protocol::GroupId;
use hawser_protocol::limits::FILE_BYTES;
use hawser_protocol::wire::Text;
use serde_json::json;

use super::naming::Which;
use super::send::{Destination, Manner};
use super::session::Session;
use super::text::count;
use crate::exit::{in_part, usage};

/// Send a photo or any other file of up to 25 MiB, and wait until the relays have saved it
///
/// It is encrypted here and queued like a message. Later messages to the group wait behind it.
/// A photo or a video goes without its location. To keep that, send it in an archive.
#[derive(clap::Args)]
pub(crate) struct Attach {
    #[command(flatten)]
    which: Which,
    /// The file
    path: PathBuf,
    /// What to say with it
    caption: Vec<String>,
    #[command(flatten)]
    manner: Manner,
}

pub(super) async fn attach(args: Attach, session: &Session) -> Result<()> {
    let destination = Destination::find(&args.which, &args.manner, session).await?;
    let (path, mut bytes) = (&args.path, Vec::new());
    let reading =
        File::open(path).and_then(|it| it.take(FILE_BYTES as u64 + 1).read_to_end(&mut bytes));
    reading.with_context(|| format!("cannot read {}", path.display()))?;
    if bytes.len() > FILE_BYTES {
        return Err(usage(format!("{} is larger than {} MiB", path.display(), FILE_BYTES >> 20)));
    }
    let (body, file) = (args.caption.join(" "), Some(describe_file(path, &bytes)));
    let draft = Draft {
        file: Some(bytes.into()),
        ..args.manner.draft(Text { body, file, ..Text::default() })
    };
    let key = args.manner.key(1);
    let ticket = session.client.send_draft(destination.group, key.as_deref(), draft).await?;
    args.manner.see_off(ticket, session).await
}

/// Fetch the file in a message, check it, and save it
///
/// It never replaces a file that exists.
#[derive(clap::Args)]
pub(crate) struct Save {
    #[command(flatten)]
    which: Which,
    /// The message's number, which `hawser read` shows beside its file
    number: u64,
    /// The file to make, or the folder in which to save it under its own name
    #[arg(default_value = ".")]
    to: PathBuf,
}

pub(super) async fn save(Save { which, number, to }: Save, session: &Session) -> Result<()> {
    let (group, client) = (which.find_to_read(session).await?, &session.client);
    session.freshen().await?;
    which.check_number((group, number), false, session).await?;
    client.erase_expired_in(group).await?;
    let item = client.message(group, number).await?;
    let file = item.as_ref().and_then(|it| Some((it.position, it.said()?.file.as_deref()?)));
    let Some((position, file)) = file else {
        return Err(usage(format!("there is no file in a message #{number} on this device")));
    };
    // The time allowed is for the relays, not for this device's own disk.
    let bytes = match client.kept_file(position).await? {
        Some(bytes) => bytes,
        None => session.ask(client.prefetch_file(position)).await?,
    };
    let path = if to.is_dir() {
        write_in(&to, &file.safe_name(), &bytes)
    } else {
        hawser_disk::create(&to, &bytes).map(|()| to.clone())
    };
    let path = path.with_context(|| format!("cannot save to {}", to.display()))?;
    client.mark_opened(group, position).await?;
    let shown = path.display().to_string();
    session.say(json!({ "path": shown, "size": bytes.len() }), format!("Saved {shown}"))
}

pub(super) async fn cancel(group: GroupId, session: &Session) -> Result<()> {
    let queued = session.client.inspect(move |device| {
        let here = device.transfers().filter(|transfer| transfer.group == group);
        let ticket = |task| match task {
            Task::Sending(id) => Some(Ticket { group, operation: Operation::Message(id) }),
            Task::Fetching(_) | Task::Keys => None,
        };
        Vec::from_iter(here.filter_map(|transfer| ticket(transfer.task)))
    });
    let (tickets, mut cancelled) = (queued.await?, 0);
    let mut doubtful = Vec::new();
    for ticket in &tickets {
        match (session.client.cancel_file(*ticket).await?, ticket.operation) {
            (true, _) => cancelled += 1,
            (false, Operation::Message(id))
                if !session.view(group, move |it| it.means_to_send(id)).await? =>
            {
                doubtful.push(*ticket)
            }
            (false, _) => {}
        }
    }
    // The device may be a backup, and then only the log shows whether its original sent them.
    for ticket in doubtful {
        let is_given_up = async {
            match session.client.outcome(ticket).await {
                Err(Error::Refused(_)) => Ok(true),
                outcome => outcome.map(|_| false),
            }
        };
        cancelled += usize::from(session.finish(is_given_up).await?);
    }
    let text = format!("Gave up {}.", count(cancelled, "file"));
    session.say(json!({ "cancelled": cancelled }), text)?;
    if cancelled == tickets.len() {
        return Ok(());
    }
    let late = count(tickets.len() - cancelled, "file");
    let why = format!("it is too late to give up {late}, which the relays may have");
    let error = Error::Refused(why).into();
    Err(if cancelled > 0 { in_part(error) } else { error })
}

/// Saves under a name, or if that is taken, under the first that is free of `name-2.ext` and so on.
fn write_in(folder: &Path, name: &str, bytes: &[u8]) -> io::Result<PathBuf> {
    let (stem, extension) = name.split_at(name.rfind('.').unwrap_or(name.len()));
    let (mut path, mut number) = (folder.join(name), 1);
    loop {
        match hawser_disk::create(&path, bytes) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => number += 1,
            result => return result.map(|()| path),
        }
        path = folder.join(format!("{stem}-{number}{extension}"));
    }
}
