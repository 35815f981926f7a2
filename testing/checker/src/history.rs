//! The record as JSON lines, for checks that others write.

use std::fmt::{self, Write as _};
use std::io::Write;
use std::path::Path;

use hawser_workload::GroupId;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::error::Error;
use crate::event::{Entry, Event, Flaw};
use crate::record::{Reader, SHARDS, Seen};

/// A record larger than this is read several times, for a share of the devices each time.
const PASS_BYTES: u64 = 512 << 20;
const LINES_PER_TASK: usize = 8192;

/// Prints what the devices saw, as `workloads/REPORT.md` says: one device after another, each in
/// its own order. `device` and `group` are numbers; a named group's lines also have its `name`.
pub fn history(dir: &Path, mut out: impl Write) -> Result<(), Error> {
    let reader = Reader::open(dir)?;
    let names: FxHashMap<GroupId, String> = (reader.names.iter())
        .map(|(group, name)| (*group, format!(r#","name":{}"#, serde_json::Value::from(&**name))))
        .collect();
    let passes = reader.bytes().div_ceil(PASS_BYTES);
    for pass in 0..passes {
        let keep = |seen: &Seen| u64::from(seen.device.0) % passes == pass;
        let shards = (0..SHARDS).into_par_iter().map(|shard| reader.shard(shard, keep));
        let mut all: Vec<Seen> =
            shards.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect();
        all.par_sort_unstable_by_key(|seen| (seen.device, seen.t));
        for batch in all.chunks(LINES_PER_TASK * 64) {
            let texts = batch.par_chunks(LINES_PER_TASK).map(|events| {
                let mut text = String::new();
                for seen in events {
                    let name = names.get(&seen.group).map_or("", String::as_str);
                    line(&mut text, seen, name).expect("a string can always be written to");
                }
                text
            });
            for text in texts.collect::<Vec<String>>() {
                out.write_all(text.as_bytes()).map_err(Error::Output)?;
            }
        }
    }
    out.flush().map_err(Error::Output)
}

fn line(text: &mut String, seen: &Seen, name: &str) -> fmt::Result {
    let (t, device, group) = (seen.t.as_secs(), seen.device.0, seen.group.0);
    let mut print = |rest: fmt::Arguments<'_>| {
        writeln!(text, r#"{{"t":{t:.6},"device":{device},"group":{group}{name},"event":{rest}}}"#)
    };
    match &seen.event {
        Event::Sent { stamp, content } => {
            print(format_args!(r#""send","n":{},"hash":"{content}""#, stamp.n))
        }
        Event::Acked { n, epoch } => print(format_args!(r#""ack","n":{n},"epoch":{epoch}"#)),
        Event::Decrypted { sender, stamp, epoch, content } => print(format_args!(
            r#""decrypt","sender":{},"n":{},"epoch":{epoch},"hash":"{content}""#,
            sender.0, stamp.n
        )),
        Event::Entered(entry) => {
            let Entry { epoch, commit, secret, .. } = **entry;
            print(format_args!(
                r#""epoch","epoch":{epoch},"commit":"{commit}","secret":"{secret}""#
            ))
        }
        Event::Removed { epoch } => print(format_args!(r#""removed","epoch":{epoch}"#)),
        Event::Poisoned { epoch, flaw } => {
            let cuts_off = if *flaw == Flaw::GroupInfo { epoch + 1 } else { *epoch };
            print(format_args!(r#""poisoned","epoch":{epoch},"cuts_off":{cuts_off}"#))
        }
        Event::Unreadable { until } => print(format_args!(r#""cut_off","until":{until}"#)),
        _ => Ok(()),
    }
}
