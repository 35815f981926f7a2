//! Harsher faults and stricter checks, named in `HAWSER_HARSH` with commas between them.
//!
//! With none named, every seed does what it did before.
//!
//! | Name | What it adds |
//! |---|---|
//! | `long` | Storms of up to three minutes, and faults of up to two |
//! | `wide` | Four to nine nodes |
//! | `members` | More nodes are added and retired, one at a time |
//! | `replace`, `calloff` | Several nodes are replaced at once, as `hawser admin` does it, and that is called off |
//! | `pounce`, `finale` | A whole minority is emptied at any moment, and after the drain |
//! | `wipes` | All nodes but one may be emptied, and only wrong answers count |
//! | `tiny`, `nosqueeze` | Disks that the cluster fills by itself, and that no other program fills |
//! | `witness` | A process that is killed keeps its replica ids |
//! | `halves` | With `witness`: the log, the archive or both go back or are emptied, with no reboot |
//! | `io` | The archive's reads fail |
//! | `lasting` | A minority has a fault that does not end, and the users' work must finish |
//! | `days`, `edge`, `terms` | Up to 800 days pass; a record is minutes from expiry; devices expire |
//! | `churn`, `people`, `phones` | More changes of members; removals of people; more faults of phones |
//! | `behind` | Every phone fetches commits first, and a third of them read no record until many have expired |
//! | `stalls` | Without `--hostile`, half of all connections bring no record, and end within seconds |
//! | `unwatched` | Every other phone says that nobody is looking at it |
//! | `backups` | Phones are put back from backups |
//! | `strict` | Nothing may be logged that a device could read after its revocation was confirmed |
//! | `poison` | With `--hostile`: a member keeps spoiling commits |
//! | `stormy`, `gang` | With `--hostile`: always faults as well; two to four people collude |

use std::sync::LazyLock;

// These find what the ordinary faults do not: 7 of 19,200 seeds failed in one soak with them, from
// five causes. No name's gain was measured by itself. They are off so that every seed does what it
// did before, and some seeds still fail with them, on known issues. Turn them on in soaks that look
// for new bugs. See journal/runs/soaking-with-harsher-faults.md.
static NAMES: LazyLock<String> =
    LazyLock::new(|| std::env::var("HAWSER_HARSH").unwrap_or_default());

pub(crate) fn on(name: &str) -> bool {
    NAMES.split(',').any(|it| it == name)
}
