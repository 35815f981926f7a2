//! Making a backup or an export, and taking a backup in. The page asks for each step, so that the worker
//! saves between them, and holds only a few segments.

use std::ops::Range;

use hawser_client::CommandError;
use hawser_client::backup::{Backup, Restore, Salt};
use hawser_client::history::HistoryStore;
use hawser_client::timeline::Position;
use hawser_client::transcript::Transcript;
use hawser_protocol::GroupId;
use serde_json::{Value, json};

use super::Phone;
use crate::error::Error;

/// The one that is under way.
pub(crate) enum Job {
    Backup(Box<Backup>),
    Export(Transcript),
    Restore(Box<Restore>),
    /// The end of the file, which the page has yet to take.
    Made(Vec<u8>),
}

/// The browser's, in which the page shows times.
fn zone(time_ms: u64) -> i32 {
    -js_sys::Date::new(&(time_ms as f64).into()).get_timezone_offset() as i32
}

impl Phone {
    pub(crate) fn begin_backup(&mut self, passphrase: &str, salt: Salt) -> Result<(), Error> {
        let backup = Backup::new(&self.device, &self.siblings, passphrase, salt)?;
        self.job = Some(Job::Backup(backup.into()));
        Ok(())
    }

    pub(crate) fn begin_export(&mut self, group: GroupId) -> Result<(), Error> {
        let transcript = Transcript::new(&self.device, &self.siblings, group);
        self.job = Some(Job::Export(transcript.ok_or(CommandError::UnknownGroup)?.in_zone(zone)));
        Ok(())
    }

    pub(crate) fn begin_restore(&mut self, file_bytes: u64, passphrase: &str) -> Result<(), Error> {
        let restore = Restore::new(&self.device, &self.siblings, file_bytes, passphrase)?;
        self.job = Some(Job::Restore(restore.into()));
        Ok(())
    }

    pub(crate) fn poll_backup_read(&self) -> Option<Range<u64>> {
        if let Some(Job::Restore(restore)) = &self.job { restore.poll_read() } else { None }
    }

    pub(crate) fn handle_backup_read(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let Some(Job::Restore(restore)) = &mut self.job else { return Err(Error::NoJob) };
        Ok(restore.handle_read(bytes).inspect_err(|_| self.job = None)?)
    }

    pub(crate) fn poll_backup_copy(&self) -> Option<Position> {
        if let Some(Job::Backup(backup)) = &self.job { backup.poll_copy() } else { None }
    }

    pub(crate) fn handle_backup_copy(&mut self, file: &[u8]) -> Result<(), Error> {
        let Some(Job::Backup(backup)) = &mut self.job else { return Err(Error::NoJob) };
        backup.handle_copy(file);
        Ok(())
    }

    /// Answers with null until the job is done, and then with how many messages it has dealt with, and
    /// what it has left out.
    pub(crate) fn advance_job(&mut self, now_ms: u64) -> Result<Value, Error> {
        let Self { device, siblings, history, notes, job, files, .. } = self;
        // A copy that has been given must be followed by its step.
        if history.is_behind() && !matches!(job, Some(Job::Backup(it)) if it.poll_copy().is_some())
        {
            return Ok(Value::Null);
        }
        let store = &mut HistoryStore { history, preferences: &mut notes.preferences };
        let (file, messages) = match job {
            Some(Job::Backup(backup)) => match backup.advance(device, siblings, store)? {
                Some(messages) => (backup.take_output(), messages),
                None => return Ok(Value::Null),
            },
            Some(Job::Export(transcript)) => {
                let is_done = transcript.advance(store)?;
                let Some(Job::Export(transcript)) = job.take_if(|_| is_done) else {
                    return Ok(Value::Null);
                };
                let (text, messages) = transcript.finish();
                (text.into(), messages)
            }
            Some(Job::Restore(_)) if store.history.is_trimming() => return Ok(Value::Null),
            Some(Job::Restore(restore)) => {
                let Some(imported) = restore.advance(device, siblings, store, now_ms)? else {
                    files.copies.extend(restore.take_copy().map(|(at, it)| (at, Some(it.into()))));
                    return Ok(Value::Null);
                };
                *job = None;
                let omissions = Vec::from_iter(imported.omissions.iter().map(ToString::to_string));
                return Ok(json!({ "messages": imported.added, "omissions": omissions }));
            }
            Some(Job::Made(_)) | None => return Err(Error::NoJob),
        };
        *job = Some(Job::Made(file));
        Ok(json!({ "messages": messages, "omissions": [] }))
    }

    pub(crate) fn take_made(&mut self) -> Result<Vec<u8>, Error> {
        match (self.job.take_if(|it| matches!(it, Job::Made(_))), &mut self.job) {
            (Some(Job::Made(file)), _) => Ok(file),
            (_, Some(Job::Backup(backup))) => Ok(backup.take_output()),
            (_, Some(Job::Export(_))) => Ok(Vec::new()),
            _ => Err(Error::NoJob),
        }
    }
}
