//! The promises, held against what the devices were told to do and what they saw.
//!
//! Nothing here asks a core what it thinks. The [`Ledger`] of what nodes applied serves to catch
//! a fork the moment it happens, to know each record's age, and to see into the devices' gaps.

mod diary;
mod epochs;
mod excuses;
mod files;
mod intents;
mod ledger;
mod messages;
mod progress;
mod roll;

use std::collections::BTreeSet;

use hawser_client::Event;

pub(crate) use self::diary::{Command, Diary, Fetch, Order};
use self::epochs::Epochs;
pub(crate) use self::excuses::LONGEST_DELAY_MS;
pub(crate) use self::files::file_content;
pub(crate) use self::ledger::Ledger;
pub(crate) use self::messages::follows_failed_removal;
pub(crate) use self::progress::{Progress, is_going, is_stranded};
use crate::violation::{Verdict, ensure};

/// Checks what must hold at every instant.
pub(crate) fn so_far(diaries: &[&Diary], ledger: &Ledger) -> Verdict {
    check(diaries, ledger, None)
}

/// Also checks that nothing is outstanding at this time.
pub(crate) fn in_full(diaries: &[&Diary], ledger: &Ledger, now_ms: u64) -> Verdict {
    check(diaries, ledger, Some(now_ms))
}

fn check(diaries: &[&Diary], ledger: &Ledger, drained_ms: Option<u64>) -> Verdict {
    for (phone, diary) in diaries.iter().enumerate() {
        files::check(phone, diary, drained_ms.is_some())?;
        for (place, (_, event)) in diary.events.iter().enumerate() {
            let refused =
                matches!(event, Event::Rejected(_) | Event::Revoked { result: Err(_), .. })
                    && !diary.due_rejections.contains(&place);
            ensure!(!refused || diary.revoked, Answered, "phone {phone} saw {event:?}");
        }
    }
    let groups: BTreeSet<_> = diaries.iter().flat_map(|diary| diary.groups()).collect();
    let mut secrets = BTreeSet::new();
    for group in groups {
        let epochs = Epochs::gather(group, diaries, ledger)?;
        for (number, epoch) in &epochs.all {
            let fresh = secrets.insert(epoch.entered.agreement);
            ensure!(fresh, SameSecrets, "epoch {number} of {group} has another's secret");
        }
        messages::check(&epochs, diaries, drained_ms)?;
        intents::check(&epochs, diaries, drained_ms.is_some())?;
        if let Some(now_ms) = drained_ms {
            epochs.check_complete(diaries, now_ms)?;
        }
    }
    Ok(())
}
