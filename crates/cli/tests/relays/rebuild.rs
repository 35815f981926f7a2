//! How fast an emptied disk is rebuilt, on 40 relays with the default repair rate.
//!
//! `cargo test --profile bench -p hawser-cli --test relays rebuild -- --ignored --nocapture`
//!
//! It stores `REBUILD_GIB` (12) of files, which takes four times that in the temporary directory.

use std::time::{Duration, Instant};
use std::{fs, thread};

use crate::fleet::{FORGETFUL, Fleet, eventually};
use crate::member::Member;
use crate::phone::Phone;

const NODES: usize = 40;
const SENDERS: usize = 24;
const FILE_MIB: usize = 24;

fn store_files(fleet: &Fleet, gib: usize) {
    let (path, mut file) = (fleet.dir.path().join("cargo.bin"), vec![0; FILE_MIB << 20]);
    rand::fill(&mut file[..]);
    fs::write(&path, &file).unwrap();
    let senders = (0..SENDERS).map(|it| Member::enrol(fleet, &format!("sender{it}"), it % 3));
    let store = |member: Member| {
        member.ok(&["create", "Hold"]);
        for _ in 0..(gib << 10).div_ceil(FILE_MIB * SENDERS) {
            member.ok(&["attach", "Hold", path.to_str().unwrap()]);
        }
    };
    thread::scope(|scope| senders.for_each(|member| _ = scope.spawn(|| store(member))));
}

#[test]
#[ignore = "a measurement: run it optimised, on a quiet machine"]
fn rebuilding_an_emptied_disk() {
    let gib = std::env::var("REBUILD_GIB").map_or(12, |it| it.parse().unwrap());
    let tables = FORGETFUL.replace("[cluster]", "file_kib_per_s = 999999\n[cluster]");
    let tables = format!("{tables}[files]\nperson_mib_per_day = 999999");
    let mut fleet = Fleet::init_in(NODES, 3, &tables).launched();
    store_files(&fleet, gib);
    fleet.admin(&["wait"]);
    let [parts, bytes] = ["archive_file_parts", "archive_file_bytes"].map(|it| fleet.metric(0, it));
    let emptied = (1..NODES).find(|node| fleet.metric(*node, "led_shards") == 0).unwrap();
    let (share, [mut ana]) = (fleet.disk_bytes(emptied, "archive"), Phone::crew(&fleet, [0]));

    fleet.end(emptied, "KILL");
    fs::remove_dir_all(fleet.path(emptied, "data")).unwrap();
    let (began, mut longest_send) = (Instant::now(), Duration::ZERO);
    fleet.launch(emptied);
    eventually("the relay", || fleet.get(emptied, "/healthz"));
    // The rate is taken between these fractions of the work, as only that part grows with the disk.
    let mut marks = Vec::new();
    while fleet.get(emptied, "/readyz").unwrap().0 != 200 {
        let lacking = fleet.metric(emptied, "archive_lacking_fragments");
        if lacking < parts * 9 / 10 && lacking > parts / 10 {
            marks.push((Instant::now(), lacking));
        } else if lacking >= parts * 9 / 10 {
            marks.clear();
        }
        let sent = Instant::now();
        ana.say(&["meanwhile"]);
        longest_send = longest_send.max(sent.elapsed());
        thread::sleep(Duration::from_millis(50));
    }
    let ready = began.elapsed();
    assert!(fleet.disk_bytes(emptied, "archive") > share * 99 / 100);

    let [(first, most), (last, least)] = [marks[0], marks[marks.len() - 1]];
    let read = bytes as f64 * (most - least) as f64 / parts as f64 / (last - first).as_secs_f64();
    let helpers =
        (0..NODES).filter(|node| fleet.metric(*node, "archive_repairs_total") > 0).count();
    let repairs: u64 = (0..NODES).map(|node| fleet.metric(node, "archive_repairs_total")).sum();
    let written = read * share as f64 / bytes as f64;
    println!(
        "{parts} parts, rebuilt {repairs} times by {helpers} nodes; ready in {ready:.1?}; \
         longest send {longest_send:.0?}; {:.0} MB/s read, {:.1} MB/s written; 2.5 TB in {:.1} hours",
        read / 1e6,
        written / 1e6,
        2.5e12 / written / 3600.0,
    );
}
