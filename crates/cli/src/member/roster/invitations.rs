//! The file of a roster's invitations. Each is saved here before the relays hear of it, so an
//! interrupted run opens no account whose invitation is lost.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use hawser_disk::Draft;
use hawser_protocol::text::fold_handle;
use hawser_protocol::wire::Invitation;

use crate::admin::date;
use crate::exit::usage;

const DELIMITERS: [char; 6] = [',', ';', '\t', '"', '\r', '\n'];
/// The last two are there only with links.
const HEADINGS: [&str; 5] = ["handle", "expires", "code", "link", "passcode"];

pub(super) struct InvitationFile {
    pub(super) path: PathBuf,
    /// By folded handle.
    invitations: BTreeMap<String, Invitation>,
    /// The web app that its links lead to.
    app: Option<String>,
    is_changed: bool,
    /// The heading of a column that somebody has added, and that saving would erase.
    added_column: Option<String>,
    /// The file's folder, which is locked against another run.
    _folder: File,
}

impl InvitationFile {
    /// Reads the codes in it wherever they are, as a spreadsheet may have saved it since. Without an `app`,
    /// it keeps the one that its links have.
    pub(super) fn open(path: &Path, app: Option<&str>) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let named = || path.display().to_string();
        let folder = File::open(path.parent().unwrap_or(&path)).with_context(named)?;
        folder
            .try_lock()
            .context("another roster is being applied in that folder")
            .with_context(named)?;
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.with_context(named)?,
        };
        let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
        let cells = text.split(DELIMITERS);
        let codes = cells.filter_map(|it| it.parse::<Invitation>().ok());
        let invitations = BTreeMap::from_iter(codes.map(|it| (fold_handle(&it.grant.handle), it)));
        if invitations.is_empty() && !text.trim().is_empty() {
            return Err(usage(format!(
                "{} is not a file of invitations; give another with --invitations",
                named()
            )));
        }
        let is_changed = app.is_some() && !invitations.is_empty();
        let app = app.or_else(|| linked_app(&text)).map(Into::into);
        Ok(Self {
            path,
            invitations,
            app,
            is_changed,
            added_column: added_column(&text),
            _folder: folder,
        })
    }

    pub(super) fn get(&self, person: &str) -> Option<&Invitation> {
        self.invitations.get(&fold_handle(person))
    }

    pub(super) fn insert(&mut self, invitation: Invitation) {
        self.invitations.insert(fold_handle(&invitation.grant.handle), invitation);
        self.is_changed = true;
    }

    pub(super) fn remove(&mut self, person: &str) {
        self.is_changed |= self.invitations.remove(&fold_handle(person)).is_some();
    }

    /// Replaces the file at one stroke, with one that only its owner can read.
    pub(super) fn save(&mut self) -> Result<()> {
        let app = self.app.as_deref();
        if !std::mem::take(&mut self.is_changed) {
            return Ok(());
        }
        if let Some(heading) = &self.added_column {
            return Err(usage(format!(
                "{} must be rewritten, which would erase its column {heading:?}; move that to a file of your own",
                self.path.display()
            )));
        }
        let mut text = String::new();
        if !self.invitations.is_empty() {
            text = format!("\u{feff}{}\r\n", HEADINGS[..app.map_or(3, |_| 5)].join(","));
        }
        for invitation in self.invitations.values() {
            let grant = &invitation.grant;
            text +=
                &format!("{},{},{}", grant.handle, date(grant.enrol_by_ms), invitation.to_code());
            if let Some(app) = app {
                let (locked, passcode) = invitation.lock();
                text +=
                    &format!(",\"{}#{}\",{passcode}", app.replace('"', "\"\""), locked.to_code());
            }
            text += "\r\n";
        }
        let write = || -> Result<()> {
            let mut draft = Draft::beside(&self.path)?;
            draft.write_all(text.as_bytes())?;
            Ok(draft.replace(&self.path)?)
        };
        write().with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// The first heading that is not ours, if the file still begins with headings.
fn added_column(text: &str) -> Option<String> {
    let cells = text.split(['\r', '\n']).next()?.split(DELIMITERS).map(str::trim);
    let (ours, others): (Vec<_>, Vec<_>) =
        cells.partition(|it| HEADINGS.iter().any(|ours| ours.eq_ignore_ascii_case(it)));
    others.into_iter().find(|it| ours.len() > 1 && !it.is_empty()).map(Into::into)
}

/// The address before the first link's fragment.
fn linked_app(text: &str) -> Option<&str> {
    let (before, _) = text.split_once("#hawser1.")?;
    let start =
        before[..before.find("://")?].trim_end_matches(|it: char| it.is_ascii_alphabetic()).len();
    Some(&before[start..])
}

#[cfg(test)]
mod tests {
    use hawser_mls::SigningKey;
    use hawser_protocol::{AccountId, Authority, Terms};

    use super::*;

    /// Bug SE7.
    #[test]
    fn a_column_that_the_clerk_has_added_is_not_erased() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("crew.invitations.csv");
        let invite = |name| {
            let terms = Terms::new(AccountId::from_seed(name, &[]), name, 0);
            let authority = Authority::new(SigningKey::generate(&mut rand::rng()));
            let mut file = InvitationFile::open(&path, None)?;
            file.insert(authority.invite(<_>::default(), terms, &mut rand::rng())?);
            file.save()
        };
        ["ana", "bram"].into_iter().try_for_each(invite).unwrap();
        let noted = std::fs::read_to_string(&path).unwrap().replace("\r\n", ",sent\r\n");
        std::fs::write(&path, &noted).unwrap();
        assert!(invite("cleo").unwrap_err().to_string().contains("\"sent\""));
        assert_eq!(std::fs::read_to_string(&path).unwrap(), noted);
    }
}
