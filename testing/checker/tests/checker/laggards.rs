//! What the report says of the devices that are behind, and of the slowest deliveries.

use hawser_checker::{Cursor, Event, Position, Positions, Report, Server, Step, Summary};
use hawser_workload::DeviceId;
use serde_json::json;

use crate::{HALL, Run};

fn alone(device: u32, next: u64, members: u32) -> Positions {
    let position = Position {
        device: DeviceId(device),
        cursors: vec![Cursor { group: HALL, next, members }],
        waits_for: None,
        relay: Some(Server::Relay(1)),
        steps: vec![
            (500, Step::Dialled(Server::Relay(1))),
            (700, Step::Accepted(Server::Relay(1))),
            (900, Step::Dialled(Server::Edge("east-a".into()))),
        ],
    };
    Positions { relays: vec!["a".into(), "b".into()], devices: vec![position] }
}

#[test]
fn a_device_that_only_another_part_has_passed_is_named_by_the_merge() {
    let mut run = Run::sound(&[]);
    run.lines.remove(run.find(|line| matches!(line.event, Event::Decrypted { .. })));
    let behind = |members| {
        let mut summary = Summary::merge(run.summaries(3)).unwrap();
        let mut positions = alone(1, 90, members);
        positions.merge(alone(2, 60, members));
        positions.merge(alone(3, 0, 0));
        summary.name_laggards(&positions);
        Report::new(&summary).json()["behind"].clone()
    };
    let expected = json!([{
        "device": 2,
        "lacks": [{"group": HALL, "next": 60, "furthest": 90}],
        "waits_for": null,
        "relay": "b",
        "steps": ["0.5 s dialled b", "0.7 s accepted by b", "0.9 s dialled east-a"],
    }]);
    assert_eq!(behind(2), expected);
    assert_eq!(behind(3)[0]["device"], 3, "the group has a member that has not entered");
}

#[test]
fn the_slowest_deliveries_are_named_in_a_whole_run_and_across_parts() {
    let run = Run::sound(&["cluster.rtt_ms=[70,80,150]"]);
    for report in [run.whole().json(), run.in_parts().json()] {
        let [named, longest] = [&report["slowest"][0]["wait_ms"], &report["wait_ms"]["all"]["max"]];
        assert!((named.as_f64().unwrap() / longest.as_f64().unwrap() - 1.0).abs() < 0.02);
    }
}
