//! A file of one person's [history](crate::earlier), under a passphrase, for when her phone is lost.
//!
//! It holds her account, and then the parcels of every conversation that the device shows, and then its
//! copies of their files. It is written and read a piece at a time, so it can be of any size.

mod file;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use hawser_device::internal::encode;
use hawser_device::{CommandError, Device};
use hawser_protocol::{AccountId, GroupId};
use zeroize::Zeroizing;

use crate::conversation::Item;
use crate::earlier::{
    Imported, Obstacle, Omission, Outstanding, Packing, Parcel, Store, queued_deletions,
};
use crate::passphrase::{self, BadPassphrase};
use crate::siblings::Siblings;
use crate::timeline::Position;
use file::{Key, Reader, Writer};

/// The fewest characters in a passphrase. Whoever has the file can guess at leisure.
pub const PASSPHRASE_CHARS: usize = 12;

/// What a file begins with.
pub const MAGIC: &[u8] = b"hawser history\n";
/// How many added messages are looked for at once, to see whether the storage limit has taken them.
const RECOUNT: usize = 256;

/// What a copy of a file begins with, and no parcel does.
const COPY: u8 = 0x80;

/// Random bytes, which must be new for each file.
pub type Salt = [u8; 32];

/// Why a backup was not made, or nothing was taken from one.
#[derive(Debug, Clone, thiserror::Error)]
#[non_exhaustive]
pub enum BackupError {
    /// The device has been revoked, or has expired.
    #[error(transparent)]
    Ended(#[from] CommandError),
    /// It has fewer than [`PASSPHRASE_CHARS`].
    #[error("a backup's passphrase needs at least {PASSPHRASE_CHARS} characters")]
    ShortPassphrase,
    /// It could not be typed again.
    #[error(transparent)]
    BadPassphrase(#[from] BadPassphrase),
    /// It does not begin as one does.
    #[error("that file is not a backup of Hawser's messages")]
    NotABackup,
    /// Its version is unknown.
    #[error("that backup was made by a later version of Hawser, so update this one")]
    LaterVersion,
    /// Its first chunk does not open. Damage to its first few bytes looks the same.
    #[error("that passphrase does not open this backup")]
    WrongPassphrase,
    /// It is not as it was written.
    #[error("that backup is cut short or damaged, so nothing was taken from it")]
    Damaged,
    /// It was whole when it was checked, and is not now.
    #[error("that backup changed while it was being restored, so only part of it was taken")]
    Changed,
    /// Its account is not the device's.
    #[error("that backup is of another account")]
    OtherAccount,
    /// The device keeps no positions for earlier history.
    #[error(
        "an earlier version set this device up with no place for a backup's messages. Link a new device from this one, such as another folder or browser profile, and restore there. That one gets this one's messages too"
    )]
    NoRoom,
}

/// A backup that is being made. The history may change between its steps.
pub struct Backup {
    writer: Writer,
    /// What is left, in the order of the groups' turns.
    groups: VecDeque<(GroupId, Outstanding)>,
    /// The position and the record of each message with a file. Those come last, so that a restore
    /// under a storage limit has room for the messages first.
    files: VecDeque<(GroupId, Position, u64)>,
    messages: usize,
}

impl Backup {
    /// Stretching the passphrase takes a moment, and 64 MiB. A device that has been revoked can make one
    /// too, as it may have the only copy.
    pub fn new(
        device: &Device,
        siblings: &Siblings,
        passphrase: &str,
        salt: Salt,
    ) -> Result<Self, BackupError> {
        let passphrase = passphrase::choose(passphrase)?;
        if passphrase.chars().count() < PASSPHRASE_CHARS {
            return Err(BackupError::ShortPassphrase);
        }
        let mut writer = Writer::new(Key::new(&passphrase, &salt), &salt);
        writer.write(device.account().to_bytes().into());
        let groups = siblings.intake().groups(device).into_iter();
        let groups = groups.map(|id| (id, Outstanding::before(Position::MAX))).collect();
        Ok(Self { writer, groups, files: VecDeque::new(), messages: 0 })
    }

    /// The position of a message whose file it would take before the next step.
    pub fn poll_copy(&self) -> Option<Position> {
        self.files.front().filter(|_| self.groups.is_empty()).map(|it| it.1)
    }

    /// Takes that file, if the device has a copy of all of it.
    pub fn handle_copy(&mut self, file: &[u8]) {
        if let Some(&(group, _, record)) = self.files.front() {
            self.writer.write([&encode(&(COPY, group, record))[..], file].concat());
        }
    }

    /// Writes a parcel. Once the file is complete, it returns how many messages that holds, and must
    /// not be called again.
    pub fn advance<S: Store>(
        &mut self,
        device: &Device,
        siblings: &Siblings,
        store: &mut S,
    ) -> Result<Option<usize>, S::Error> {
        let Some(&(group, ref outstanding)) = self.groups.front() else {
            if self.files.pop_front().is_some() {
                return Ok(None);
            }
            siblings.used_names().into_iter().for_each(|it| self.writer.write(it.to_bytes()));
            self.writer.write(Vec::new());
            return Ok(Some(self.messages));
        };
        let is_muted = store.preferences(group)?.muted;
        let undecided = queued_deletions(device.group(group));
        let packing = Packing { group, has_messages: true, undecided };
        let (mut parcel, rest) = outstanding.next(store, &packing)?;
        parcel.is_muted = is_muted;
        if !parcel.is_empty() || is_muted {
            parcel.title = Some(siblings.intake().title(device, group));
            parcel.questions = siblings.open_questions(group);
            self.files
                .extend(parcel.files.iter().map(|&(position, record)| (group, position, record)));
            self.messages += parcel.count();
            self.writer.write(parcel.to_bytes());
        }
        self.groups.pop_front();
        if rest.has_more_than(&packing.undecided) {
            let turn = if parcel.ends_turn() { self.groups.len() } else { 0 };
            self.groups.insert(turn, (group, rest));
        }
        Ok(None)
    }

    /// The file's next bytes. Take them after each step.
    pub fn take_output(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.writer.output)
    }
}

/// A backup that is being taken in. One that is cut short can be begun again.
///
/// It reads the file twice: first to check all of it, so that a bad one changes nothing. Give it whatever
/// [`Self::poll_read`] asks for, and otherwise call [`Self::advance`].
pub struct Restore {
    account: AccountId,
    file_bytes: u64,
    stage: Stage,
    has_asked: bool,
    imported: Imported,
    /// The records of the messages that have been added under a storage limit, and may yet go.
    added: BTreeMap<GroupId, BTreeSet<u64>>,
    /// The record of each group's log from which the file knows nothing.
    ends: BTreeMap<GroupId, u64>,
    /// And earlier ones, for messages that its maker had from another backup.
    questions: BTreeSet<(GroupId, u64)>,
    copy: Option<(Position, Vec<u8>)>,
}

enum Piece {
    Parcel(Box<Parcel>),
    /// The file of the message in this record.
    Copy(GroupId, u64, Vec<u8>),
}

enum Stage {
    /// It has no passphrase if it is a fuzzer's.
    Opening(Option<Zeroizing<String>>),
    /// With the forms of the passphrase that are left to try.
    ReadingAccount(Reader, Vec<Zeroizing<String>>),
    /// With a reader that is still at the first parcel.
    Checking(Reader, Reader),
    Taking(Reader, Option<Piece>),
}

impl Restore {
    /// For a file of this length.
    pub fn new(
        device: &Device,
        siblings: &Siblings,
        file_bytes: u64,
        passphrase: &str,
    ) -> Result<Self, BackupError> {
        device.check_valid()?;
        if !siblings.has_room() {
            return Err(BackupError::NoRoom);
        }
        Ok(Self::with(device.account(), file_bytes, Some(Zeroizing::new(passphrase.into()))))
    }

    /// For fuzzers, which can afford no stretching and could forge no tag: a file with these bytes as
    /// its one parcel, and what opens that.
    #[doc(hidden)]
    pub fn unstretched(account: AccountId, parcel: &[u8]) -> (Self, Vec<u8>) {
        let mut writer = Writer::new(Key::unstretched(&[0; 32]), &[0; 32]);
        [&account.to_bytes(), parcel, &[]].into_iter().for_each(|it| writer.write(it.into()));
        (Self::unstretched_of(account, writer.output.len() as u64), writer.output)
    }

    /// The same for any file, whose salt is then its key.
    #[doc(hidden)]
    pub fn unstretched_of(account: AccountId, file_bytes: u64) -> Self {
        Self::with(account, file_bytes, None)
    }

    /// The bytes of the file that it is waiting for.
    pub fn poll_read(&self) -> Option<Range<u64>> {
        match &self.stage {
            Stage::Opening(_) => Some(Reader::opening(self.file_bytes)),
            Stage::Taking(_, Some(_)) => None,
            Stage::ReadingAccount(it, _) | Stage::Checking(it, _) | Stage::Taking(it, None) => {
                it.poll_read()
            }
        }
    }

    /// Takes those. The first few calls may each stretch the passphrase. An error ends the restore.
    pub fn handle_read(&mut self, bytes: &[u8]) -> Result<(), BackupError> {
        match &mut self.stage {
            Stage::Opening(words) => {
                let mut reader = Reader::new(bytes, self.file_bytes)?;
                let mut forms = words.as_ref().map(|it| passphrase::forms(it)).unwrap_or_default();
                if !reader.is_from_first_version() {
                    forms.truncate(1);
                }
                reader.try_next(&mut forms);
                self.stage = Stage::ReadingAccount(reader, forms);
            }
            Stage::ReadingAccount(reader, forms) => {
                let account = match reader.handle_read(bytes) {
                    Err(BackupError::WrongPassphrase) if reader.try_next(forms) => return Ok(()),
                    read => read?.ok_or(BackupError::Damaged)?,
                };
                if account != self.account.to_bytes() {
                    return Err(BackupError::OtherAccount);
                }
                self.stage = Stage::Checking(reader.clone(), reader.clone());
            }
            Stage::Checking(reader, first) => {
                if read_piece(reader, bytes)?.is_none() {
                    self.stage = Stage::Taking(first.clone(), None);
                }
            }
            Stage::Taking(reader, piece) => {
                *piece = read_piece(reader, bytes).map_err(|_| BackupError::Changed)?;
            }
        }
        Ok(())
    }

    /// Takes in the parcel that it has read. After the last, it says what became of them all. The store
    /// must be within its limit at each call. A backup cannot know of later deletions, so this also has
    /// the device ask its siblings for those, and each group once all of it is in the store.
    pub fn advance<S: Store>(
        &mut self,
        device: &Device,
        siblings: &mut Siblings,
        store: &mut S,
        now_ms: u64,
    ) -> Result<Option<Imported>, S::Error> {
        if self.poll_read().is_some() {
            return Ok(None);
        } else if !std::mem::replace(&mut self.has_asked, true) {
            siblings.ask_for_deletions(device.siblings(), now_ms);
            return Ok(None);
        }
        self.recount(device, siblings, store)?;
        let Stage::Taking(_, held @ Some(_)) = &mut self.stage else {
            let ends = std::mem::take(&mut self.ends).into_iter().filter(|it| it.1 > 0);
            let questions = ends.chain(std::mem::take(&mut self.questions));
            questions.for_each(|(group, end)| siblings.ask_for_corrections(group, end));
            return Ok(Some(self.imported.clone()));
        };
        let is_limited = store.storage()?.limit_bytes.is_some();
        let parcel = match held.as_mut().expect("it has just been matched") {
            Piece::Parcel(parcel) => parcel,
            Piece::Copy(group, record, bytes) => {
                let has_it = |it: &Item| {
                    it.said().and_then(|it| it.file.as_ref()).is_some_and(|it| it.describes(bytes))
                };
                let item = store.messages(*group, &[*record])?.pop().flatten().filter(has_it);
                self.copy = item.map(|it| (it.position, std::mem::take(bytes)));
                *held = None;
                return Ok(None);
            }
        };
        let (group, outcome) = (parcel.group, siblings.import(device, store, parcel, now_ms)?);
        let end = self.ends.entry(group).or_default();
        *end = parcel.end().max(*end);
        self.questions.extend(parcel.questions.iter().map(|it| (group, *it)));
        let given = parcel.title.take().unwrap_or_default().name;
        *held = None;
        self.imported.added += outcome.added.len();
        if is_limited {
            self.added.entry(group).or_default().extend(outcome.added);
        }
        for (reason, count) in outcome.left_out {
            let known = siblings.intake().title(device, group).name;
            let name = if known.is_empty() { given.clone() } else { known };
            self.imported.leave_out(Omission { group, name, reason, count });
        }
        Ok(None)
    }

    /// The file that the last step has brought, to keep as the copy for the message at this position.
    pub fn take_copy(&mut self) -> Option<(Position, Vec<u8>)> {
        self.copy.take()
    }

    fn with(account: AccountId, file_bytes: u64, passphrase: Option<Zeroizing<String>>) -> Self {
        let (stage, (imported, added, ends, questions, copy)) =
            (Stage::Opening(passphrase), Default::default());
        Self {
            account,
            file_bytes,
            stage,
            has_asked: false,
            imported,
            added,
            ends,
            questions,
            copy,
        }
    }

    /// Counts as left out what the storage limit has taken again. It takes each group's oldest first.
    fn recount<S: Store>(
        &mut self,
        device: &Device,
        siblings: &Siblings,
        store: &mut S,
    ) -> Result<(), S::Error> {
        for (&group, added) in &mut self.added {
            let mut length = 1;
            loop {
                let oldest = Vec::from_iter(added.iter().take(length).copied());
                let count =
                    store.messages(group, &oldest)?.iter().take_while(|it| it.is_none()).count();
                oldest[..count].iter().for_each(|it| _ = added.remove(it));
                let (name, reason) = (siblings.intake().title(device, group).name, Obstacle::Limit);
                self.imported.added -= count;
                self.imported.leave_out(Omission { group, name, reason, count });
                if count < length {
                    break;
                }
                length = RECOUNT;
            }
        }
        Ok(())
    }
}

/// `None` at the file's end.
fn read_piece(reader: &mut Reader, bytes: &[u8]) -> Result<Option<Piece>, BackupError> {
    let Some(chunk) = reader.handle_read(bytes)? else { return Ok(None) };
    let piece = match postcard::take_from_bytes(&chunk) {
        Ok(((COPY, group, record), file)) => Piece::Copy(group, record, file.into()),
        _ => Piece::Parcel(Parcel::from_bytes(&chunk).ok_or(BackupError::Damaged)?.into()),
    };
    Ok(Some(piece))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug XU2.
    #[test]
    fn a_backup_of_the_last_release_opens_with_or_without_the_line_end_that_it_took() {
        let (account, salt) = (AccountId::from_seed("ada", &[]), [7; 32]);
        let mut writer = Writer::new(Key::new("tide tables for may\r", &salt), &salt);
        [&account.to_bytes()[..], &[]].into_iter().for_each(|it| writer.write(it.into()));
        let mut file = writer.output;
        file[MAGIC.len()] = 1;
        let open = |words: &str| {
            let words = Some(Zeroizing::new(words.into()));
            let mut restore = Restore::with(account, file.len() as u64, words);
            while let Some(range) = restore.poll_read() {
                restore.handle_read(&file[range.start as usize..range.end as usize])?;
            }
            Ok(())
        };
        assert!(open("tide tables for may").is_ok() && open("tide tables for may\r").is_ok());
        assert!(matches!(open("tide tables for june"), Err(BackupError::WrongPassphrase)));
    }
}
