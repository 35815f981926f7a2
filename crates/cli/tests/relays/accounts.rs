//! People, their handles and their devices, as the operator and users see them at the command line.

use hawser_protocol::wire::Reason;
use serde_json::Value;

use crate::fleet::Fleet;
use crate::line::Line;
use crate::member::{Member, text};
use crate::phone::identity;

fn admin(fleet: &Fleet, args: &[&str]) -> Vec<Value> {
    let output = fleet.admin(&[&["--json"], args].concat());
    output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[track_caller]
fn invite_fails(fleet: &Fleet, args: &[&str], saying: &str) {
    let output = fleet.hawser(&[&["invite"], args].concat());
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && output.stdout.is_empty(), "{args:?}: {output:?}");
    assert!(said.contains(saying), "{args:?}: {said}");
}

#[test]
fn a_handle_that_is_taken_or_looks_like_one_is_refused() {
    let fleet = Fleet::start(3, "");
    fleet.invite(&["ada"]);
    invite_fails(&fleet, &["ada"], "is taken");
    for look_alike in ["Ada", "\u{430}da", "\u{ff41}da"] {
        invite_fails(&fleet, &[look_alike], "");
    }
    invite_fails(&fleet, &["a\u{200b}da"], "handle");
    invite_fails(&fleet, &["Ada", "--another-device"], "but there is \"ada\"");
    invite_fails(&fleet, &["bram", "--another-device"], "nobody is");
    let second = fleet.invite(&["ada"]);
    let [person] = &admin(&fleet, &["people"])[..] else { panic!("not exactly one account") };
    assert_eq!(text(&person["account"]), second.grant.account.to_string());
    assert_eq!(person["invitations"].as_array().unwrap().len(), 2);
}

#[test]
fn of_two_operators_that_invite_look_alikes_at_once_one_succeeds() {
    let fleet = Fleet::start(3, "");
    for round in 0..5 {
        let names = [format!("cleo{round}x"), format!("CLEO{round}X")];
        let outputs = std::thread::scope(|scope| {
            let fleet = &fleet;
            let invite =
                |name| scope.spawn(move || fleet.hawser(&["invite", String::as_str(name)]));
            names.each_ref().map(invite).map(|thread| thread.join().unwrap())
        });
        assert_eq!(outputs.iter().filter(|it| it.status.success()).count(), 1, "{outputs:?}");
    }
    assert_eq!(admin(&fleet, &["people"]).len(), 5);
}

#[test]
fn the_operator_lists_and_cancels_invitations_and_an_unknown_id_is_an_error() {
    let fleet = Fleet::start(3, "");
    let (code, _) = (fleet.invite(&["ada"]).to_code(), Member::enrol(&fleet, "bram", 0));
    let [open] = &admin(&fleet, &["invitations"])[..] else { panic!("not exactly one is open") };
    assert_eq!(open["person"], "ada");
    fleet.admin(&["cancel", text(&open["invitation"])]);
    assert_eq!(admin(&fleet, &["invitations"]), [] as [Value; 0]);
    let refused = Member::at(&fleet, "ada").command(&["enrol", &code]).output().unwrap();
    assert!(
        !refused.status.success() && String::from_utf8_lossy(&refused.stderr).contains("cancelled")
    );

    let unknown = "0123456789abcdef0123456789abcdef";
    fleet.admin_refuses(&["cancel", &unknown[..16]], "no open invitation");
    fleet.admin_refuses(&["revoke", unknown], "no device");
    fleet.admin_refuses(&["device", unknown], "no device");
    fleet.admin_refuses(&["offboard", unknown], "nobody is");
    fleet.admin_refuses(&["offboard", "Bram"], "but there is \"bram\"");
    assert_eq!(admin(&fleet, &["person", "bram"])[0]["offboarded"], false);
}

#[test]
fn a_cancellation_can_be_repeated_and_is_told_apart_from_a_use() {
    let fleet = Fleet::start(1, "");
    let [(_, cancelled), (code, used)] = ["ada", "bram"].map(|name| {
        let code = fleet.invite(&[name]).to_code();
        (code, admin(&fleet, &["person", name])[0]["invitations"][0]["invitation"].clone())
    });
    Member::at(&fleet, "thief").ok(&["enrol", &code]);
    for _ in 0..2 {
        assert_eq!(admin(&fleet, &["cancel", text(&cancelled)])[0]["cancelled"], cancelled);
    }
    fleet.admin_refuses(&["cancel", text(&used)], "has used it");
}

#[test]
fn the_operator_cancels_a_link_as_it_was_printed() {
    let fleet = Fleet::start(1, "");
    let printed = fleet.hawser(&["invite", "ada", "--app=https://app.example/"]).stdout;
    fleet.admin(&["cancel", String::from_utf8(printed).unwrap().lines().next().unwrap()]);
    assert_eq!(admin(&fleet, &["invitations"]), [] as [Value; 0]);
}

#[test]
fn the_help_says_that_an_invitation_ends_with_its_term() {
    let fleet = Fleet::start(1, "");
    let grant = fleet.invite(&["ada", "--valid-for=2days", "--expires-in=7days"]).grant;
    assert_eq!(grant.enrol_by_ms, grant.valid_until_ms);
    let help = String::from_utf8(fleet.hawser(&["invite", "--help"]).stdout).unwrap();
    let help = Vec::from_iter(help.split_whitespace()).join(" ");
    assert!(help.contains("or within --valid-for if that is shorter"), "{help}");
}

#[test]
fn lifting_the_suspension_of_an_unknown_device_is_an_error() {
    let fleet = Fleet::start(1, "");
    let ada = Member::enrol(&fleet, "ada", 0);
    let group = text(&ada.ok(&["create", "Quay"])[0]["group"]).to_owned();
    fleet.admin_refuses(&["suspend", &group, &"0".repeat(32), "--for=0s"], "not a member");
}

#[test]
fn the_operator_cancels_a_link_by_its_code() {
    let fleet = Fleet::start(3, "");
    let ada = Member::enrol(&fleet, "ada", 0);
    let [leaked, used] =
        [(); 2].map(|()| text(&ada.ok(&["devices", "link", "--no-wait"])[0]["code"]).to_owned());
    fleet.admin(&["cancel", &leaked]);
    let refused = Member::at(&fleet, "thief").command(&["enrol", &leaked]).output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("cancelled"), "{refused:?}");
    Member::at(&fleet, "tablet").ok(&["enrol", &used]);
    fleet.admin_refuses(&["cancel", &used], "has used it");
}

#[test]
fn off_boarding_ends_every_device_invitation_and_admin_right() {
    let fleet = Fleet::start(3, "");
    let [ada, bram] = ["ada", "bram"].map(|person| Member::enrol(&fleet, person, 0));
    let tablet = Member::at(&fleet, "tablet");
    tablet.ok(&["enrol", &fleet.invite(&["ada"]).to_code()]);
    let spare = fleet.invite(&["ada"]).to_code();
    let link = text(&ada.ok(&["devices", "link", "--no-wait"])[0]["code"]).to_owned();
    let group = text(&ada.ok(&["create", "pickets", "bram", "ada"])[0]["group"]).to_owned();
    bram.sees(&group, "devices", 3);

    fleet.admin(&["offboard", "ada"]);
    bram.ok(&["send", &group, "she has left"]);
    bram.sees(&group, "devices", 1);
    for device in [&ada, &tablet] {
        assert!(!device.command(&["send", &group, "hello"]).status().unwrap().success());
    }
    for (home, code) in [("spare", spare), ("linked", link)] {
        let output = Member::at(&fleet, home).command(&["enrol", &code]).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("closed"), "{output:?}");
    }
    // The handle is never reused, so nobody inherits her place among the admins.
    invite_fails(&fleet, &["ada"], "off-boarded");
    invite_fails(&fleet, &["ada", "--another-device"], "off-boarded");
}

#[test]
fn a_connected_device_is_cut_off_when_its_term_ends() {
    let fleet = Fleet::init(3, "").with_movable_clock().launched();
    let [brief, lasting] = [["ada", "--valid-for=2d"], ["bram", "--valid-for=9d"]]
        .map(|args| identity(&fleet.invite(&args)));
    let mut lines = [0, 1, 2].map(|node| Line::dial(&fleet, node).unwrap());
    lines.iter_mut().for_each(|line| line.greet(&brief, Vec::new()).unwrap());
    let greet = |who| Line::dial(&fleet, 0).unwrap().greet(who, Vec::new());
    assert_eq!(greet(&lasting), Ok(()));

    fleet.skip_to(3.0);
    assert_eq!(lines.each_mut().map(Line::dismissal), [Reason::Revoked; 3]);
    assert_eq!([greet(&brief), greet(&lasting)], [Err(Reason::Expired), Ok(())]);
}
