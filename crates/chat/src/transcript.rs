//! A conversation as plain text, to keep or to hand on.
//!
//! Only a message's first line begins in the first column, and all that is not the sender's own word
//! comes before its first colon and space. So no sender can make up a line, or drive a terminal.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use hawser_device::Device;
use hawser_protocol::GroupId;

use crate::conversation::{Item, Words};
use crate::earlier::{Store, position_of, queued_deletions};
pub use crate::plain_text::line;
use crate::preferences::Line;
use crate::siblings::Siblings;
use crate::timeline::{Kind, LATEST_MS, Message, Position};

/// What each further line of a message begins with.
const CONTINUATION: &str = "\n    | ";

/// One that is being written. It leaves out deleted and disappearing messages, and has a line that
/// begins with `#` for each gap.
pub struct Transcript {
    group: GroupId,
    name: String,
    doomed: BTreeSet<u64>,
    /// The messages from here on have been written.
    before: Position,
    /// Once all have, the gaps up to here have been too.
    after: Option<Position>,
    lines: BTreeMap<Position, String>,
    messages: usize,
    zone: Zone,
}

/// How many minutes the reader's clock is ahead of UTC at a time.
pub type Zone = fn(u64) -> i32;

impl Transcript {
    /// For all that the device has of a group, if it shows that.
    pub fn new(device: &Device, siblings: &Siblings, group: GroupId) -> Option<Self> {
        let view = device.group(group);
        let title = siblings.seatless(device).remove(&group).map(|it| it.name);
        let name = line(title.as_deref().or(view.map(|it| it.name()))?);
        let (doomed, before) = (queued_deletions(view), Position::MAX);
        let (after, lines, messages) = Default::default();
        Some(Self { group, name, doomed, before, after, lines, messages, zone: |_| 0 })
    }

    /// Has it give times in this zone, and not in UTC.
    pub fn in_zone(self, zone: Zone) -> Self {
        Self { zone, ..self }
    }

    /// Reads a page. Returns whether it is time to [finish](Self::finish).
    pub fn advance<S: Store>(&mut self, store: &mut S) -> Result<bool, S::Error> {
        if let Some(after) = self.after {
            let page = store.lines(self.group, after, Position::MAX)?;
            self.lines.extend(page.iter().filter_map(|(at, it)| Some((*at, gap(it)?))));
            self.after = page.last().map(|it| it.0).or(self.after);
            return Ok(page.is_empty());
        }
        let Some((first, items)) = store.page(self.group, self.before)? else {
            let earlier = store.earlier_position(Some(self.group))?;
            self.after = Some(earlier.map_or(0, |it| position_of(0, it)));
            return Ok(false);
        };
        let is_doomed = |it: &Item| {
            it.said().and_then(|it| it.record).is_some_and(|it| self.doomed.contains(&it))
        };
        let kept = items.iter().filter(|it| !is_doomed(it));
        for item in kept {
            let line = message(item, self.zone).inspect(|_| self.messages += 1);
            self.lines.extend(line.or_else(|| outdated(item)).map(|it| (item.position, it)));
        }
        self.before = first;
        Ok(false)
    }

    /// The text, and how many messages it holds.
    pub fn finish(self) -> (String, usize) {
        let mut text = format!("# {}\n", self.name);
        text.extend(self.lines.into_values());
        (text, self.messages)
    }
}

fn gap(notice: &Line) -> Option<String> {
    let what = match notice {
        Line::Notice(Kind::Gap { reason, .. }) => format!("Messages are missing here: {reason}"),
        Line::Notice(Kind::Undecryptable { sender, .. }) => {
            format!("A message from {} could not be decrypted", sender.person)
        }
        _ => return None,
    };
    Some(format!("# {}\n", line(&what)))
}

fn outdated(item: &Item) -> Option<String> {
    let said = item.said().filter(|it| it.words == Words::Outdated)?;
    let reason = Message::outdated_reason(&said.sender);
    gap(&Line::Notice(Kind::Gap { from: said.record?, reason }))
}

/// As RFC 3339 has it.
fn time(time_ms: u64, zone: Zone) -> String {
    let minutes = zone(time_ms.min(LATEST_MS));
    let local_ms = time_ms.saturating_add_signed(i64::from(minutes) * 60_000).min(LATEST_MS);
    let local = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(local_ms));
    let (sign, ahead) = (if minutes < 0 { '-' } else { '+' }, minutes.unsigned_abs());
    match ahead {
        0 => local.to_string(),
        _ => local.to_string().replace('Z', &format!("{sign}{:02}:{:02}", ahead / 60, ahead % 60)),
    }
}

fn message(item: &Item, zone: Zone) -> Option<String> {
    let said = item.said().filter(|it| it.expires_ms.is_none())?;
    let words = Vec::from_iter(said.text()?.lines().map(line)).join(CONTINUATION);
    let mut head = time(item.time_ms, zone);
    head.extend(said.record.map(|it| format!(" #{it}")));
    head += &format!(" {}", line(&said.sender.person).replace(':', "\u{fffd}"));
    head.extend(said.reply_to.map(|it| format!(" (answering #{it})")));
    head.extend(said.is_edited().then_some(" (edited)"));
    head.extend(said.file.as_ref().map(|it| format!(" [{}]", line(&it.safe_name()))));
    Some(format!("{head}: {words}\n"))
}
