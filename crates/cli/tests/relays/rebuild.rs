//! How fast an emptied disk is rebuilt under load, when another is lost half way.
//!
//! `cargo test --profile bench -p hawser-cli --test relays rebuild:: -- --ignored --nocapture`
//!
//! | Variable | Default | |
//! |---|---|---|
//! | `REBUILD_GIB` | 10 | Files to store. They take four times that in the temporary directory |
//! | `REBUILD_NODES` | 40 | At least 9 |
//! | `REBUILD_MIB_PER_S` | The relay's | `archive.repair_mib_per_s` |

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use crate::fleet::{FORGETFUL, Fleet, eventually};
use crate::member::Member;
use crate::phone::{Phone, texts};

const SENDERS: usize = 12;
const FILE_MIB: usize = 24;
/// Messages in flight at once.
const BATCH: usize = 40;

fn setting(name: &str) -> Option<usize> {
    std::env::var(name).ok().map(|it| it.parse().expect(name))
}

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

/// Sends as fast as it is acknowledged, and checks what arrives. Returns how long each batch took.
fn talk([mut sender, mut reader]: [Phone; 2], is_over: &AtomicBool) -> Vec<Duration> {
    let (mut waits, mut count) = (Vec::new(), 0);
    while !is_over.load(Relaxed) {
        let (batch, began) = (texts(&count.to_string(), BATCH, 400), Instant::now());
        sender.say(&batch);
        assert!(reader.hear(count + batch.len())[count..] == batch);
        waits.push(began.elapsed());
        count += batch.len();
    }
    waits
}

/// The bytes a second that the disk takes in synced files of this size, eight at a time.
fn disk_rate(fleet: &Fleet, bytes: usize) -> f64 {
    let (content, began, files) = (vec![7; bytes], Instant::now(), 100);
    let write = |writer: usize| {
        for number in 0..files {
            let path = fleet.dir.path().join(format!("probe-{writer}-{number}"));
            let mut file = fs::File::create(path).unwrap();
            file.write_all(&content).and_then(|()| file.sync_all()).unwrap();
        }
    };
    thread::scope(|scope| (0..8).for_each(|writer| _ = scope.spawn(move || write(writer))));
    (8 * files * bytes) as f64 / began.elapsed().as_secs_f64()
}

/// One node's way back from an empty disk.
struct Rebuild {
    node: usize,
    share: u64,
    began: Instant,
    serving: Option<Duration>,
    ready: Option<Duration>,
}

impl Rebuild {
    fn begin(fleet: &mut Fleet, node: usize) -> Self {
        let share = fleet.disk_bytes(node, "archive/fragments");
        fleet.end(node, "KILL");
        fs::remove_dir_all(fleet.path(node, "data")).unwrap();
        let began = Instant::now();
        fleet.launch(node);
        eventually("the relay", || fleet.get(node, "/healthz"));
        Self { node, share, began, serving: None, ready: None }
    }

    /// Notes how far it has come, and returns how many fragments it lacks.
    fn look(&mut self, fleet: &Fleet) -> u64 {
        let (status, now) = (fleet.status(self.node), self.began.elapsed());
        self.serving = self.serving.or((status["serving"] == true).then_some(now));
        self.ready = self.ready.or((status["ready"] == true).then_some(now));
        status["archive"]["lacking_fragments"].as_u64().unwrap()
    }

    fn report(&self, fleet: &Fleet, history_bytes: u64) {
        assert!(fleet.disk_bytes(self.node, "archive/fragments") > self.share * 99 / 100);
        let (serving, ready) = (self.serving.unwrap(), self.ready.unwrap());
        let [read, written] = [history_bytes, self.share].map(|it| it as f64 / ready.as_secs_f64());
        println!(
            "node {}: serving in {serving:.1?}, ready in {ready:.1?}; {:.0} MB/s read, {:.1} MB/s written",
            self.node,
            read / 1e6,
            written / 1e6,
        );
    }
}

#[test]
#[ignore = "a measurement: run it optimised, on a quiet machine"]
fn rebuilding_an_emptied_disk() {
    let nodes = setting("REBUILD_NODES").unwrap_or(40);
    let rate = setting("REBUILD_MIB_PER_S").map(|it| format!("repair_mib_per_s = {it}\n"));
    let limits = "file_kib_per_s = 999999\nrequests_per_s = 999999\n[cluster]";
    let tables = FORGETFUL.replace("[cluster]", limits) + &rate.unwrap_or_default();
    let tables = format!("{tables}[files]\nperson_mib_per_day = 999999");
    let mut fleet = Fleet::init_in(nodes, 3, &tables).launched();
    store_files(&fleet, setting("REBUILD_GIB").unwrap_or(10));
    fleet.admin(&["wait"]);
    let [parts, bytes] = ["archive_file_parts", "archive_file_bytes"].map(|it| fleet.metric(0, it));
    // A leader's loss would measure its election too.
    let victims = (2..nodes).filter(|node| fleet.metric(*node, "led_shards") == 0);
    let [one, other, ..] = Vec::from_iter(victims)[..] else { panic!("too few nodes") };
    let (crew, is_over) = (Phone::crew(&fleet, [0, 1]), AtomicBool::new(false));

    let (rebuilds, mut waits) = thread::scope(|scope| {
        let talker = scope.spawn(|| talk(crew, &is_over));
        let (mut rebuilds, mut most) = (vec![Rebuild::begin(&mut fleet, one)], 0);
        while rebuilds.len() < 2 || rebuilds.iter().any(|it| it.ready.is_none()) {
            let lacking = Vec::from_iter(rebuilds.iter_mut().map(|it| it.look(&fleet)))[0];
            most = most.max(lacking);
            if rebuilds.len() < 2 && (2 * lacking < most || rebuilds[0].ready.is_some()) {
                println!("the second disk is lost with {lacking} of {most} fragments to go");
                rebuilds.push(Rebuild::begin(&mut fleet, other));
            }
            thread::sleep(Duration::from_millis(50));
        }
        is_over.store(true, Relaxed);
        (rebuilds, talker.join().unwrap())
    });

    rebuilds.iter().for_each(|it| it.report(&fleet, bytes));
    fleet.admin(&["wait"]);
    waits.sort();
    let repairs: u64 = (0..nodes).map(|node| fleet.metric(node, "archive_repairs_total")).sum();
    let allowed = fleet.status(0)["archive"]["repair_bytes_per_s"].as_f64().unwrap();
    println!(
        "{:.1} GB in {parts} parts, rebuilt {repairs} times; {} messages, waits p50 {:.0?}, p99 {:.0?}, most {:.0?}\n\
         the setting allows {:.0} MB/s read, and the disk takes {:.0} MB/s in such fragments",
        bytes as f64 / 1e9,
        BATCH * waits.len(),
        waits[waits.len() / 2],
        waits[waits.len() * 99 / 100],
        waits[waits.len() - 1],
        allowed * (nodes - 1) as f64 / 1e6,
        disk_rate(&fleet, (rebuilds[0].share / parts) as usize) / 1e6,
    );
}
