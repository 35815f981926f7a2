//! Making a backup or an export, and taking a backup in. The page asks for each step, so that the worker
//! saves between them, and holds only a few segments.

use hawser_client::CommandError;
use hawser_client::backup::{Backup, Restore, Salt};
use hawser_client::history::HistoryStore;
use hawser_client::transcript::Transcript;
use hawser_protocol::GroupId;
use serde_json::{Value, json};

use super::Phone;
use crate::error::Error;

/// The one that is under way.
pub(crate) enum Job {
    Backup(Box<Backup>),
    Export(Transcript),
    Restore(Restore),
    /// The file that the page has yet to take.
    Made(Vec<u8>),
}

impl Phone {
    pub(crate) fn begin_backup(&mut self, passphrase: &str, salt: Salt) -> Result<(), Error> {
        self.job = Some(Job::Backup(Backup::new(&self.device, passphrase, salt)?.into()));
        Ok(())
    }

    pub(crate) fn begin_export(&mut self, group: GroupId) -> Result<(), Error> {
        let group = self.device.group(group).ok_or(CommandError::UnknownGroup)?;
        self.job = Some(Job::Export(Transcript::new(group)));
        Ok(())
    }

    pub(crate) fn begin_restore(
        &mut self,
        file: &[u8],
        passphrase: &str,
        now_ms: u64,
    ) -> Result<(), Error> {
        let restore = Restore::open(file, passphrase)?;
        restore.begin(&self.device, &mut self.siblings, now_ms)?;
        self.job = Some(Job::Restore(restore));
        Ok(())
    }

    /// Answers with null until the job is done, and then with its counts of messages.
    pub(crate) fn advance_job(&mut self) -> Result<Value, Error> {
        let Self { device, siblings, history, notes, job, .. } = self;
        if history.is_behind() {
            return Ok(Value::Null);
        }
        let store = &mut HistoryStore { history, preferences: &mut notes.preferences };
        let is_done = match job {
            Some(Job::Backup(backup)) => backup.advance(device, siblings, store)?,
            Some(Job::Export(transcript)) => transcript.advance(store)?,
            Some(Job::Restore(restore)) => {
                let imported = restore.advance(device, siblings, store)?;
                job.take_if(|_| imported.is_some());
                return Ok(json!(imported));
            }
            Some(Job::Made(_)) | None => return Err(Error::NoJob),
        };
        let (file, messages) = match job.take_if(|_| is_done) {
            Some(Job::Backup(backup)) => backup.finish()?,
            Some(Job::Export(transcript)) => {
                let (text, messages) = transcript.finish();
                (text.into(), messages)
            }
            _ => return Ok(Value::Null),
        };
        *job = Some(Job::Made(file));
        Ok(json!({ "added": messages, "leftOut": 0 }))
    }

    pub(crate) fn take_made(&mut self) -> Result<Vec<u8>, Error> {
        match self.job.take_if(|it| matches!(it, Job::Made(_))) {
            Some(Job::Made(file)) => Ok(file),
            _ => Err(Error::NoJob),
        }
    }
}
