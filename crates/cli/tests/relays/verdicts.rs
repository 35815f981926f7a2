//! What a command says, and its exit code, agree with what has been done.

use std::fs::File;
use std::io::Write;
use std::process::{Command, Output, Stdio};

use crate::fleet::Fleet;
use crate::member::{Member, text};

fn pair(fleet: &Fleet) -> (Member, Member, String) {
    let [ana, ben] = ["ana", "ben"].map(|it| Member::enrol(fleet, it, 0));
    let group = text(&ana.ok(&["create", "Quay", "ben"])[0]["group"]).to_owned();
    ben.ok(&["groups"]);
    (ana, ben, group)
}

fn fed(mut command: Command, input: &str) -> Output {
    let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = piped.spawn().unwrap();
    drop(child.stdin.take().unwrap().write_all(input.as_bytes()));
    child.wait_with_output().unwrap()
}

#[test]
fn a_decline_is_queued_until_the_log_has_it() {
    let mut fleet = Fleet::start(1, "");
    let (_, ben, group) = pair(&fleet);
    fleet.end(0, "TERM");
    ben.fails(&["decline", &group, "--timeout=1s"], 4, "not confirmed");
    let status = ben.command(&["status", "--timeout=1s"]).output().unwrap();
    assert!(String::from_utf8_lossy(&status.stdout).contains("\"queued\":1"), "{status:?}");
    fleet.launch(0);
    ben.ok(&["decline", &group]);
    assert_eq!(ben.ok(&["status"])[0]["queued"], 0);
}

#[test]
fn a_decline_that_has_succeeded_outlasts_a_crash() {
    let mut fleet = Fleet::start(1, "");
    let (ana, ben, group) = pair(&fleet);
    ben.ok(&["decline", &group]);
    fleet.end(0, "KILL");
    fleet.launch(0);
    ana.ok(&["send", &group, "not for ben"]);
    assert!(!ana.ok(&["show", &group])[0]["members"].to_string().contains("ben"));
}

#[test]
fn lines_that_are_queued_before_one_that_is_turned_down_say_so() {
    let fleet = Fleet::start(1, "");
    let (ana, ben, group) = pair(&fleet);
    let input = format!("one\ntwo\n{}\n", "x".repeat(1 << 20));
    let output = fed(ana.command(&["send", &group, "--no-wait"]), &input);
    assert_eq!(output.status.code(), Some(3));
    assert_eq!(String::from_utf8_lossy(&output.stdout).matches("\"queued\":true").count(), 2);
    ana.ok(&["status"]);
    ben.expect(&group, &["ana: one", "ana: two"]);
}

#[test]
fn a_full_standard_error_changes_no_exit_code() {
    let mut fleet = Fleet::start(1, "");
    let (ana, _, group) = pair(&fleet);
    fleet.end(0, "TERM");
    for (args, code) in [(&["send", &group, "hello"][..], 4), (&["read", &group], 0)] {
        let full = File::options().write(true).open("/dev/full").unwrap();
        let output = ana.plain(args).arg("--timeout=1s").stderr(full).output().unwrap();
        assert_eq!(output.status.code(), Some(code));
    }
}

#[test]
fn a_sender_who_has_just_been_removed_is_told_what_to_do() {
    let fleet = Fleet::start(1, "");
    let (ana, ben, group) = pair(&fleet);
    ana.ok(&["remove", &group, "ben"]);
    ben.fails(&["send", &group, "hello"], 3, "Ask a member to add you again");
}

#[test]
fn notify_tells_of_a_mention_that_was_edited_into_a_message_which_had_been_read() {
    let fleet = Fleet::start(1, "");
    let (ana, ben, group) = pair(&fleet);
    let record = ana.ok(&["send", &group, "who has the keys?"])[0]["record"].to_string();
    ben.ok(&["read", &group, "--new"]);
    ana.ok(&["edit", &group, &record, "@ben has the keys"]);
    ana.ok(&["send", &group, "later"]);
    assert_eq!(ben.spawn(&["notify"]).next()["mention"], true);
}

#[test]
fn the_right_code_enrols_after_a_mistyped_one_even_if_it_is_pasted_in_lines() {
    let fleet = Fleet::start(1, "");
    let (ana, invitation) = (Member::at(&fleet, "ana"), fleet.invite(&["ana"]));
    // Its checksum is right, so it is like a mistyped code that has none.
    let mut mistyped = invitation.clone();
    mistyped.federation.tls_root = invitation.federation.tls_root.slice(1..);
    ana.fails(&["enrol", &mistyped.to_code(), "--timeout=1s"], 5, "not enrolled yet");
    let code = invitation.to_code();
    let lines = Vec::from_iter(code.as_bytes().chunks(72).map(|it| str::from_utf8(it).unwrap()));
    let output =
        fed(ana.command(&["enrol"]), &format!("\u{feff}Keep this:\n\n{}\n", lines.join("\n")));
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn an_empty_list_does_not_spare_somebody_who_is_named_beside_it() {
    let fleet = Fleet::start(1, "");
    let (ana, _, group) = pair(&fleet);
    ana.fails(&["remove", &group, "--from=/dev/null"], 2, "names nobody");
    ana.fails(&["remove", &group, "ben", "--from=/dev/null"], 10, "names nobody");
    assert!(!ana.ok(&["show", &group])[0]["members"].to_string().contains("ben"));
}

#[test]
fn spelling_tells_apart_groups_of_the_users_whose_names_fit_each_other() {
    let fleet = Fleet::start(1, "");
    let (ana, ben, group) = pair(&fleet);
    let own = ben.ok(&["create", "Maße"]).remove(0);
    ana.ok(&["rename", &group, "Masse"]);
    assert_eq!(ben.ok(&["show", "maße"])[0]["group"], own["group"]);
    ben.fails(&["show", "Masse"], 2, "fits several groups");
}
