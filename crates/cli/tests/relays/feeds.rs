//! `send`, fed by a pipe that stays open.

use std::io::Write;
use std::process::Stdio;

use crate::fleet::Fleet;
use crate::member::{Member, text};

fn pair(fleet: &Fleet) -> (Member, Member, String) {
    let [ana, ben] = ["ana", "ben"].map(|it| Member::enrol(fleet, it, 0));
    let group = text(&ana.ok(&["create", "Alarms", "ben"])[0]["group"]).to_owned();
    ben.ok(&["accept", "Alarms"]);
    (ana, ben, group)
}

#[test]
fn each_lines_fate_is_told_while_the_input_is_open() {
    let fleet = Fleet::start(1, "");
    let (ana, ben, group) = pair(&fleet);
    let mut feed = ben.spawn(&["send", &group]);
    let mut input = feed.child.stdin.take().unwrap();
    writeln!(input, "first").unwrap();
    assert!(feed.next()["record"].is_u64());
    ana.ok(&["policy", &group, "--post=admins"]);
    writeln!(input, "second").unwrap();
    assert!(feed.next()["refused"].is_string());
    drop(input);
    assert_eq!(feed.child.wait().unwrap().code(), Some(3));
    ana.expect(&group, &["ben: first"]);
}

#[test]
fn a_program_may_write_all_its_lines_before_it_reads_any_fate() {
    // Their fates do not fit in a pipe, and nor does what is left of them by then.
    const LINES: usize = 3000;
    let fleet = Fleet::start(1, "");
    let (_ana, ben, group) = pair(&fleet);
    let mut send = ben.command(&["send", &group]);
    let mut send = send.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut input = send.stdin.take().unwrap();
    (0..LINES).for_each(|number| writeln!(input, "{number:0200}").unwrap());
    drop(input);
    let output = send.wait_with_output().unwrap();
    assert!(output.status.success());
    assert_eq!(String::from_utf8(output.stdout).unwrap().lines().count(), LINES);
}
