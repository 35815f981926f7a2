//! What history costs, on real files. Each part checks every record that it reads.
//!
//! `cargo bench -p hawser-archive -- PART`, with files under `$TMPDIR`:
//!
//! | Part | Measures | Disk |
//! |---|---|---|
//! | `append` | the core thread's time at Harborline's peak | 2 GB |
//! | `forty` | disk per byte on 40 nodes, and reading it all from 21 | 3 GB |
//! | `growth` | memory, snapshots and restart time at 2, 6 and 20 GB | 21 GB |
//! | `month` | the same for one shard with a full month's segments, and quiet groups in it | 3 GB |

mod append;
#[allow(dead_code, reason = "the tests use its faults")]
#[path = "../../tests/archive/cluster.rs"]
mod cluster;
mod retention;
mod rig;
mod traffic;

fn main() {
    let parts: [(&str, fn()); 4] = [
        ("append", append::run),
        ("forty", retention::forty),
        ("growth", retention::growth),
        ("month", retention::month),
    ];
    let chosen = |name: &str| std::env::args().any(|argument| argument == name);
    if !parts.iter().any(|(name, _)| chosen(name)) {
        println!("name one or more of: append forty growth month");
    }
    parts.into_iter().filter(|(name, _)| chosen(name)).for_each(|(_, run)| run());
}
