//! The engine, `mls-rs` and `openmls` on the same work, one thread each.
//!
//! ```text
//! cargo bench -p hawser-mls --bench peers [-- sparse] [hawser] [mls-rs] [openmls] [SIZE...]
//! ```
//!
//! Each implementation is one member of a group whose other members are played by the tests' model
//! of the RFC. Times run from bytes in to bytes out, are medians, and leave saving out, which
//! favours the libraries. `us_with_save` adds the time to encode what must be saved, but no disk.
//! Every result is checked against the model.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/proof/model/mod.rs"]
mod model;
#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../../tests/proof/peer/mod.rs"]
mod peer;
mod report;
mod sharing;
mod work;

use hpke::kem::X25519HkdfSha256 as X25519;
use peer::{Hawser, MlsRs, New, OpenMls, Outcome, now};
use report::Report;

const IMPLEMENTATIONS: [(&str, New); 3] = [
    ("hawser", |identity| Box::new(Hawser::new(identity, now()))),
    ("mls-rs", |identity| Box::new(MlsRs::new(identity))),
    ("openmls", |identity| Box::new(OpenMls::new(identity))),
];

fn main() -> Outcome<()> {
    // `openmls` always goes through rayon. Running that on this thread spares it the hand-off.
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    let arguments: Vec<String> = std::env::args().collect();
    let asked = |word: &str| arguments.iter().any(|argument| argument == word);
    let all = !IMPLEMENTATIONS.iter().any(|(name, _)| asked(name));
    let mut sizes: Vec<u32> = arguments.iter().filter_map(|size| size.parse().ok()).collect();
    if sizes.is_empty() {
        sizes = vec![32, 1_000, 8_000];
    }

    let mut report = Report::default();
    for members in sizes {
        // `sparse` fills only the parents that the measured commits encrypt to, so there is less to
        // set up. It is off so that the tree is that of a group whose members have all committed.
        // Give it to compare on a mostly blank tree. The gain was not measured, and no journal
        // entry covers it.
        let group = work::group(members, asked("sparse"));
        for (_, new) in IMPLEMENTATIONS.iter().filter(|(name, _)| all || asked(name)) {
            work::run(&group, members, *new, &mut report)?;
        }
        if all || asked("hawser") {
            report.memory(
                "hawser",
                "memory_shared",
                members,
                sharing::heap_of_each(&group, members)?,
            );
        }
    }
    report.print_table();
    report.print_targets();
    Ok(())
}
