//! Naming people, by hand and in a file.

use crate::fleet::Fleet;
use crate::member::{Member, text};

#[test]
fn a_spreadsheets_list_changes_a_group_or_names_each_row_and_its_cause() {
    let fleet = Fleet::start(1, "");
    let [ada, ..] = ["ada", "Müller", "Muller", "Ian"].map(|it| Member::enrol(&fleet, it, 0));
    fleet.invite(&["emre"]);
    assert!(fleet.hawser(&["admin", "offboard", "emre"]).status.success());
    ada.ok(&["create", "Büro"]);
    let path = fleet.dir.path().join("crew.csv");
    let from = |verb, bytes: &[u8]| {
        std::fs::write(&path, bytes).unwrap();
        [verb, "BU\u{308}RO", "--from", path.to_str().unwrap()]
    };
    let members = || {
        let shown = ada.ok(&["show", "Büro"]).remove(0);
        let members = shown["members"].as_array().unwrap().iter();
        let mut people = Vec::from_iter(members.map(|it| text(&it["person"]).to_owned()));
        people.sort();
        people
    };

    for verb in ["add", "remove"] {
        ada.fails(&from(verb, b"\r\n"), 2, "it names nobody");
    }
    ada.fails(&from("add", b"Ian\r\nM\xfcller\r\n"), 2, "row 2 is not UTF-8 text");
    ada.fails(&from("add", b"Ian,Muller\r\n"), 2, "row 1 has a second column");
    let table = "\u{feff}Gang;Handle\r\n4;mu\u{308}ller\r\n4;lan\r\n\r\n5;\"Emre\"\r\n";
    ada.fails(&from("add", table.as_bytes()), 10, "crew.csv, row 3 (lan), row 5 (Emre): ");
    for why in [r#"Emre\" has been off-boarded"#, r#"lan\" is nobody's handle"#] {
        ada.fails(&from("add", table.as_bytes()), 3, why);
    }
    assert_eq!(members(), ["Müller", "ada"]);

    let utf16 = "\u{feff}ian\rmuller\r".encode_utf16().flat_map(u16::to_le_bytes);
    ada.ok(&from("add", &Vec::from_iter(utf16)));
    ada.ok(&["policy", "Büro", "--promote", "IAN"]);
    ada.ok(&["policy", "Büro", "--demote", "ian"]);
    assert_eq!(ada.ok(&["policy", "Büro"])[0]["admins"], serde_json::json!(["ada"]));
    ada.fails(&["remove", "Büro", "ADA"], 2, "to go yourself");
    ada.fails(&from("remove", b"lan\nIan\nemre\n"), 2, "row 1 (lan), row 3 (emre): nothing was");
    ada.ok(&from("remove", "\u{feff}MÜLLER\r\n".as_bytes()));
    assert_eq!(members(), ["Ian", "Muller", "ada"]);
}

#[test]
fn a_name_or_a_mention_means_the_handle_that_fits_it_best() {
    let fleet = Fleet::start(1, "");
    let [ada, ipek, short, long, ..] =
        ["ada", "İpek", "李明", "李明华", "Yıldız", "İlker", "ilker"]
            .map(|it| Member::enrol(&fleet, it, 0));
    ada.ok(&["create", "Quay", "ipek", "YILDIZ", "İLKER", "李明", "李明华"]);
    ada.ok(&["send", "Quay", "@李明华 @ipek"]);
    let mentions = [&ipek, &short, &long].map(|it| it.ok(&["search", "Quay", "--mentions"]).len());
    assert_eq!(mentions, [1, 0, 1]);

    ada.ok(&["policy", "Quay", "--promote", "ipek"]);
    ada.ok(&["policy", "Quay", "--demote", "ipek"]);
    ada.fails(&["remove", "Quay", "ilker"], 2, "nothing was done");
    ada.ok(&["remove", "Quay", "ipek", "YILDIZ", "李明", "李明华"]);
    let shown = ada.ok(&["show", "Quay"]).remove(0);
    let mut left =
        Vec::from_iter(shown["members"].as_array().unwrap().iter().map(|it| text(&it["person"])));
    left.sort_unstable();
    assert_eq!(left, ["ada", "İlker"]);
}

#[test]
fn an_off_boarded_only_admin_is_succeeded_by_the_first_named_member() {
    let fleet = Fleet::start(1, "");
    let [ada, bram, ..] =
        ["ada", "bram", "cleo", "dara", "emre"].map(|it| Member::enrol(&fleet, it, 0));
    let groups = [
        ("Quay", &["cleo", "dara"][..], "cleo"),
        ("Yard", &["dara"], "dara"),
        ("Gate", &[], "bram"),
    ];
    for (group, juniors, _) in groups {
        ada.ok(&["create", group, "bram"]);
        ada.ok(&[&["add", group, "bram"], juniors].concat());
    }
    fleet.admin_refuses(&["offboard", "ada", "--successor=emre"], "has no device in any group");
    fleet.admin_refuses(&["offboard", "ada", "--successor=ada"], "somebody else");
    for _ in 0..2 {
        fleet.admin(&["offboard", "ada", "--successor=cleo", "--successor=dara"]);
    }
    for (group, _, heir) in groups {
        bram.ok(&["send", &bram.id(group), "this waits for her removal"]);
        assert_eq!(bram.ok(&["policy", group])[0]["admins"], serde_json::json!([heir]));
    }
}

/// Bug SE8.
#[test]
fn a_second_successor_may_be_in_the_same_groups_as_the_first() {
    let fleet = Fleet::start(1, "");
    let [ada, bram, _] = ["ada", "bram", "cleo"].map(|it| Member::enrol(&fleet, it, 0));
    ada.ok(&["create", "Quay", "bram", "cleo"]);
    fleet.admin(&["offboard", "ada", "--successor=cleo", "--successor=bram"]);
    bram.ok(&["send", &bram.id("Quay"), "this waits for her removal"]);
    assert_eq!(bram.ok(&["policy", "Quay"])[0]["admins"], serde_json::json!(["cleo"]));
}
