//! Many connections, and more work than the log will take.

use hawser_protocol::wire::{Follow, Ping, notice::Kind};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::fleet::Fleet;
use crate::line::Line;
use crate::phone::{GROUP, Phone, texts};

#[test]
fn an_idle_connection_costs_under_24_kb_even_after_a_large_message() {
    const LINES: u64 = 3000;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let fleet = Fleet::start(1, "[limits]\nconnections_per_device = 9999");
    let [mut ana, ben] = Phone::crew(&fleet, [0; 2]);
    let before = fleet.resident_kib(0);

    let cursor = Follow { group: GROUP, next: ana.cursor.unwrap(), ..Follow::default() };
    let connect = |_| {
        let mut line = Line::dial(&fleet, 0).unwrap();
        line.greet(&ben.identity, vec![cursor]).unwrap();
        line
    };
    let mut lines: Vec<Line> = std::thread::scope(|scope| {
        let shares =
            [0; 10].map(|_| scope.spawn(|| (0..LINES / 10).map(connect).collect::<Vec<_>>()));
        shares.into_iter().flat_map(|share| share.join().unwrap()).collect()
    });
    ana.say(&texts("large", 1, 50_000));
    for line in &mut lines {
        while !matches!(line.wait().unwrap(), Kind::Record(_)) {}
    }
    let bytes = (fleet.resident_kib(0) - before) * 1024 / LINES;
    println!("{bytes} bytes a connection");
    assert!(bytes < 24_000);
}

#[test]
fn a_leader_that_is_backed_up_says_when_to_retry_and_loses_nothing() {
    let fleet = Fleet::start(3, "[cluster]\nuncommitted_kib = 1");
    let [mut ana, mut ben] = Phone::crew(&fleet, [1, 2]);
    let said = texts("line", 12, 2000);
    ana.post(&said);
    let queued = ana.ask(Ping {}, |it| if let Kind::Queued(it) = it { Some(*it) } else { None });
    assert!(queued.repeat_after_ms > 0 && queued.sequence > 1, "{queued:?}");
    ana.say(&[""; 0]);
    assert_eq!(ben.hear(12), said);
}
