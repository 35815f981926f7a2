//! Reads what earlier releases stored.
//!
//! A device's pairs are migrated in memory when it is loaded, and the changes lead its first batch,
//! which also holds the new format's number. So a store is wholly in one format at every moment,
//! and a process that only reads it changes nothing. Timeline entries carry their own version, and
//! `timeline/released.rs` converts them whenever they are read.
//!
//! To change the layout of a stored value, add a submodule with a copy of the released type and a
//! [`Step`] that rewrites it, and list the step in [`STEPS`]. A new key, or a new variant at the end
//! of an enum, needs no step. A [`Key`] that is no longer used keeps its place in its enum.

mod blocks;
mod clocks;
mod intents;
mod names;
mod revocations;
mod verdicts;

use std::collections::BTreeMap;

use zeroize::Zeroizing;

use crate::store::{Changes, FORMAT, Key, LoadError, decode, encode};

/// A device's stored values.
pub(crate) type Pairs = BTreeMap<Key, Zeroizing<Vec<u8>>>;
/// Inserts, rewrites and removes pairs.
type Step = fn(&mut Pairs) -> Result<(), LoadError>;

/// Each format that a release wrote, and the steps from it to the next one here, or else to [`FORMAT`].
const STEPS: [(u32, &[Step]); 4] = [
    (21, &[intents::replace_times, names::keep_signed]), // 0.1.0
    (22, &[blocks::part_edits]),                         // 414cbc76
    (27, &[verdicts::forget]),                           // f1688e7b
    (28, &[clocks::distrust, revocations::add_times]),   // 0.2.0
];

/// The stored pairs in the present format, and the changes that bring the store to it.
pub(crate) fn read(
    stored: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>,
) -> Result<(Pairs, Changes), LoadError> {
    let stored: Vec<_> = stored.into_iter().map(|(key, it)| (key, Zeroizing::new(it))).collect();
    // The format comes first, because a later one may have keys that this one cannot decode.
    let format_key = encode(&Key::Format);
    let format = match stored.iter().find(|(key, _)| *key == format_key) {
        Some((_, value)) => decode(value)?,
        None if stored.is_empty() => return Err(LoadError::Empty),
        None => return Err(LoadError::Damaged),
    };
    let since = &STEPS[STEPS.iter().take_while(|(released, _)| *released != format).count()..];
    if since.is_empty() && format != FORMAT {
        return Err(LoadError::Format(format));
    }
    let pairs = stored.into_iter().map(|(key, value)| Ok((decode(&key)?, value)));
    let pairs = pairs.collect::<Result<Pairs, LoadError>>()?;
    let steps = Vec::from_iter(since.iter().flat_map(|(_, steps)| *steps).copied());
    if format == FORMAT { Ok((pairs, Changes::new())) } else { migrate(pairs, &steps) }
}

fn migrate(mut old: Pairs, steps: &[Step]) -> Result<(Pairs, Changes), LoadError> {
    let mut new = old.clone();
    steps.iter().try_for_each(|step| step(&mut new))?;
    new.insert(Key::Format, encode(&FORMAT).into());
    let rewritten = new.iter().filter(|(key, value)| old.remove(key).as_ref() != Some(value));
    let mut changes =
        Changes::from_iter(rewritten.map(|(key, it)| (key.clone(), Some(it.clone()))));
    changes.extend(old.into_keys().map(|key| (key, None)));
    Ok((new, changes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_changes_are_exactly_what_the_steps_did_and_the_new_format() {
        let value = |number: u32| Zeroizing::new(encode(&number));
        let old = [Key::Format, Key::Identity, Key::Shelf, Key::Account].map(|it| (it, value(21)));
        let step: Step = |pairs| {
            let moved = pairs.remove(&Key::Account).ok_or(LoadError::Damaged)?;
            pairs.extend([(Key::Retention, moved), (Key::Shelf, encode(&1u32).into())]);
            Ok(())
        };
        let (_, changes) = migrate(old.into(), &[step]).unwrap();
        let expected = [
            (Key::Format, Some(value(FORMAT))),
            (Key::Shelf, Some(value(1))),
            (Key::Retention, Some(value(21))),
            (Key::Account, None),
        ];
        assert_eq!(changes, expected);
    }
}
