//! Saying which groups wait for a member to seat this device.

use hawser_client::Device;
use hawser_protocol::wire::{Awaited, AwaitedGroup};
use serde_json::{Value, json};

use super::text::{count, line, short};

/// How many are listed. `status --json` has them all.
const LISTED: usize = 20;

pub(super) fn of(device: &Device) -> Awaited {
    device.awaited_groups().clone()
}

pub(super) fn json(awaited: &Awaited) -> Value {
    let shape = |AwaitedGroup { group, adder }: &AwaitedGroup| json!({ "group": group.to_string(), "adder": Some(adder).filter(|it| !it.is_empty()) });
    awaited.groups.iter().map(shape).collect()
}

/// A paragraph about them, if there are any.
pub(super) fn describe(Awaited { groups, more }: &Awaited) -> Option<String> {
    let item = |AwaitedGroup { group, adder }: &AwaitedGroup| match adder.is_empty() {
        true => format!("\n  {}", short(*group)),
        false => format!("\n  {}, to which {} added you", short(*group), line(adder)),
    };
    (!groups.is_empty()).then(|| {
        format!(
            "This device is waiting to join {}{}. It joins each, and learns its name, when a member next connects.{}{}",
            if *more { "at least " } else { "" },
            count(groups.len(), "group"),
            String::from_iter(groups.iter().take(LISTED).map(item)),
            if groups.len() > LISTED { "\n  ..." } else { "" },
        )
    })
}
