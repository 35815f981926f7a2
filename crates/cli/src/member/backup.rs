//! `hawser backup`, `restore` and `export`.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use hawser_client::backup::MAGIC;
use hawser_disk::Draft;
use serde_json::json;

use super::naming::Which;
use super::options::backup_passphrase;
use super::session::Session;
use super::text::count;
use crate::exit::usage;

/// Save your messages in a file under a passphrase, in case this device is lost
///
/// It holds the files that this device has fetched, but no group's keys and no disappearing messages.
/// HAWSER_BACKUP_PASSPHRASE saves being asked for the passphrase.
#[derive(clap::Args)]
pub(crate) struct Backup {
    /// A file that does not exist yet
    file: PathBuf,
}

pub(super) async fn back_up(Backup { file }: Backup, session: &Session) -> Result<()> {
    check_free(&file)?;
    let passphrase = backup_passphrase(true)?;
    session.freshen().await?;
    let mut draft = Draft::beside(&file).with_context(|| cannot_save(&file))?;
    let write = |bytes: &[u8]| draft.write_all(bytes).with_context(|| cannot_save(&file));
    let messages = session.client.back_up_to(&passphrase, write).await?;
    draft.create(&file).with_context(|| cannot_save(&file))?;
    say_saved(&file, messages, session)
}

/// Take in the messages of a backup that this device lacks
///
/// A conversation that this device is not in can be read, and goes on once it adds this device. A message
/// that was deleted or edited after the backup is shown until a member who can say so next connects.
#[derive(clap::Args)]
pub(crate) struct Restore {
    /// What `hawser backup` or the app wrote
    file: PathBuf,
}

pub(super) async fn restore(Restore { file: path }: Restore, session: &Session) -> Result<()> {
    let cannot_read = |error| usage(format!("cannot read {}: {error}", path.display()));
    let (mut file, file_bytes) = open_seekable(&path).map_err(cannot_read)?;
    let passphrase = backup_passphrase(false)?;
    session.freshen().await?;
    let read = |range| read_range(&mut file, range).map_err(cannot_read);
    let imported = session.client.restore_from(file_bytes, &passphrase, read).await?;
    session.tell_siblings().await?;
    if !session.is_offline() {
        session.flush().await?;
    }
    imported.omissions.iter().for_each(|it| eprintln!("hawser: {it}"));
    let object = json!({ "added": imported.added, "left_out": imported.left_out });
    session.say(object, format!("Restored {}.", count(imported.added, "message")))
}

/// A file and its length. A backup is read twice, so one that comes through a pipe is copied first.
fn open_seekable(path: &Path) -> io::Result<(File, u64)> {
    let mut file = File::open(path)?;
    if file.metadata()?.is_file() {
        return file.seek(SeekFrom::End(0)).map(|length| (file, length));
    }
    // What does not begin as a backup may have no end.
    let (mut copy, mut start) = (tempfile::tempfile()?, Vec::new());
    (&mut file).take(MAGIC.len() as u64).read_to_end(&mut start)?;
    let rest = file.take(if start == MAGIC { u64::MAX } else { 0 });
    io::copy(&mut start.chain(rest), &mut copy).map(|length| (copy, length))
}

fn read_range(file: &mut File, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.seek(SeekFrom::Start(range.start))?;
    file.read_exact(&mut bytes).map(|()| bytes)
}

/// Write a group's messages to a text file, but for deleted and disappearing ones
#[derive(clap::Args)]
pub(crate) struct Export {
    #[command(flatten)]
    which: Which,
    /// A file that does not exist yet. It is not encrypted
    file: PathBuf,
}

pub(super) async fn export(Export { which, file }: Export, session: &Session) -> Result<()> {
    check_free(&file)?;
    let group = which.find_to_read(session).await?;
    session.freshen().await?;
    let (text, messages) = session.client.transcript(group).await?;
    hawser_disk::create(&file, text.as_bytes()).with_context(|| cannot_save(&file))?;
    say_saved(&file, messages, session)
}

fn check_free(file: &Path) -> Result<()> {
    match file.symlink_metadata() {
        Ok(_) => Err(usage(format!("{} exists already", file.display()))),
        Err(_) => Ok(()),
    }
}

fn cannot_save(file: &Path) -> String {
    format!("cannot save to {}", file.display())
}

fn say_saved(file: &Path, messages: usize, session: &Session) -> Result<()> {
    let path = file.display().to_string();
    let text = format!("Saved {} in {path}", count(messages, "message"));
    session.say(json!({ "path": path, "messages": messages }), text)
}
