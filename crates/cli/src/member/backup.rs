//! `hawser backup`, `restore` and `export`.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use anyhow::{Context, Result};
use hawser_client::backup::FILE_BYTES;
use serde_json::json;

use super::naming::Which;
use super::options::backup_passphrase;
use super::session::Session;
use super::text::count;
use crate::exit::usage;

/// Save your messages in a file under a passphrase, in case this device is lost
///
/// It holds no group's keys, no disappearing messages and no copies of files. HAWSER_BACKUP_PASSPHRASE
/// saves being asked for the passphrase.
#[derive(clap::Args)]
pub(crate) struct Backup {
    /// A file that does not exist yet
    file: PathBuf,
}

pub(super) async fn back_up(Backup { file }: Backup, session: &Session) -> Result<()> {
    check_free(&file)?;
    let passphrase = backup_passphrase(true)?;
    session.freshen().await?;
    let (bytes, messages) = session.client.back_up(&passphrase).await?;
    save(file, &bytes, messages, session)
}

/// Take the messages of a backup into this new device, for the groups that it is in
///
/// It can be run again as more groups add this device. A message that was deleted after the backup, and
/// before this device joined, comes back unless another of your devices has read that deletion.
#[derive(clap::Args)]
pub(crate) struct Restore {
    /// What `hawser backup` or the app wrote
    file: PathBuf,
}

pub(super) async fn restore(Restore { file }: Restore, session: &Session) -> Result<()> {
    let mut bytes = Vec::new();
    let read =
        File::open(&file).and_then(|it| it.take(FILE_BYTES as u64 + 1).read_to_end(&mut bytes));
    read.map_err(|error| usage(format!("cannot read {}: {error}", file.display())))?;
    let passphrase = backup_passphrase(false)?;
    session.freshen().await?;
    let imported = session.client.restore(bytes, &passphrase).await?;
    if imported.left_out > 0 {
        eprintln!(
            "hawser: this leaves out {}. If a group has yet to add this device, or is a request here, run this again once that is settled",
            count(imported.left_out, "message")
        );
    }
    let object = json!({ "added": imported.added, "left_out": imported.left_out });
    session.say(object, format!("Restored {}.", count(imported.added, "message")))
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
    save(file, text.as_bytes(), messages, session)
}

fn check_free(file: &std::path::Path) -> Result<()> {
    match file.symlink_metadata() {
        Ok(_) => Err(usage(format!("{} exists already", file.display()))),
        Err(_) => Ok(()),
    }
}

fn save(file: PathBuf, bytes: &[u8], messages: usize, session: &Session) -> Result<()> {
    let path = file.display().to_string();
    hawser_disk::create(&file, bytes).with_context(|| format!("cannot save to {path}"))?;
    let text = format!("Saved {} in {path}", count(messages, "message"));
    session.say(json!({ "path": path, "messages": messages }), text)
}
