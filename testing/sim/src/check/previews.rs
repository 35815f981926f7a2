//! What a device reads and sends ahead of its backlog agrees with what is read in order.

use std::collections::BTreeMap;

use hawser_client::{Acknowledgement, GroupEvent, Received};

use super::diary::Diary;
use super::epochs::Epochs;
use super::messages::{Fate, letters};
use crate::violation::{Verdict, ensure};

pub(super) fn check(epochs: &Epochs, diaries: &[&Diary]) -> Verdict {
    let Epochs { group, ledger, .. } = *epochs;
    let events = diaries.iter().flat_map(|diary| diary.seen_in(group));
    let delivered = BTreeMap::from_iter(events.filter_map(|(_, event)| match event {
        GroupEvent::Received(it) => Some((it.record, &it.payload)),
        _ => None,
    }));
    let is_logged =
        |sender, record, epoch| ledger.next_message(group, sender, record) == Some((record, epoch));
    for (phone, diary) in diaries.iter().enumerate() {
        for (_, event) in diary.seen_in(group) {
            match *event {
                GroupEvent::Previewed(ref messages) => {
                    for &Received { record, sender, epoch, ref payload, .. } in messages {
                        let is_right = is_logged(sender, record, epoch)
                            && ledger.was_member(group, diary.device, epoch)
                            && delivered.get(&record).is_none_or(|it| *it == payload);
                        ensure!(
                            is_right,
                            OneLog,
                            "phone {phone} previewed a false record {record} of {group}"
                        );
                    }
                }
                GroupEvent::Acknowledged(Acknowledgement { id, epoch, record, .. }) => {
                    let fates = [Fate::Saved { epoch, record }, Fate::Pending, Fate::Unknown];
                    let is_right = is_logged(diary.device, record, epoch)
                        && letters(epochs, diary)?
                            .iter()
                            .any(|it| it.id == id && fates.contains(&it.fate));
                    ensure!(is_right, OneLog, "in {group}, phone {phone} wrongly saw {event:?}");
                }
                _ => {}
            }
        }
    }
    Ok(())
}
