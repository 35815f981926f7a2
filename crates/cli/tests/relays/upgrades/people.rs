//! Rolls, recovery codes, blocks, clerks, push and a storage limit outlast an upgrade.
//!
//! `fixtures/write-people` wrote them, and shows what each person did.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use super::{assert_prints_as_before, fixture, quay, read};
use crate::fleet::eventually;
use crate::member::{Member, said, text};

fn devices_keep_their_rolls_blocks_and_limits(name: &str) {
    let fleet = fixture(name, 10);
    for (person, args) in
        [("ada", &["show", "Quay"][..]), ("erin", &["read", "Manifests", "--all"])]
    {
        let name = format!("{person}-{}", args[0]);
        assert_prints_as_before(&fleet, person, &[args, &["--timeout=1ms"]].concat(), &name);
    }
    // That release also listed Oscar, whose request Bram had only declined.
    let blocked = Member::at(&fleet, "bram").ok(&["blocked", "--timeout=1ms"]);
    assert_eq!(Vec::from_iter(blocked.iter().map(|it| text(&it["person"]))), ["mallory"]);
    assert_eq!(Member::at(&fleet, "erin").ok(&["storage"])[0]["limit_bytes"], 1_000_000);
}

fn clerks_reserved_places_and_recovery_codes_still_work(name: &str) {
    let fleet = fixture(name, 10).launched();
    for list in ["people", "invitations"] {
        assert_prints_as_before(&fleet, "operator", &["admin", list], &format!("admin-{list}"));
    }
    let (ada, quay) = (Member::at(&fleet, "ada"), quay(&fleet));
    let key = |name: &str| format!("--clerk={}/clerks/{name}.key", fleet.dir.path().display());
    ada.ok(&["clerk", &key("hiring"), "invite", "dock-eli"]);
    ada.fails(&["clerk", &key("former"), "invite", "dock-fay"], 3, "");
    let code = |path: &str| read(&fleet, path).trim().rsplit(',').next().unwrap().to_owned();
    Member::at(&fleet, "cai").fails(&["enrol", &code("codes/dock-cai")], 3, "");

    let _online = Member::at(&fleet, "dara").spawn(&["notify"]);
    let newcomers =
        [("ana", "codes/dock-ana"), ("bo", "crew.invitations.csv"), ("new", "codes/cleo")];
    let newcomers = newcomers.map(|(home, path)| {
        let member = Member::at(&fleet, home);
        member.ok(&["enrol", &code(path)]);
        eventually("a seat", || member.ok(&["groups"]).into_iter().find(|it| it["group"] == quay));
        member
    });
    ada.ok(&["send", &quay, "after"]);
    newcomers.iter().for_each(|member| member.expect(&quay, &["ada: after"]));
    newcomers[2].ok(&["policy", &quay, "--add=admins"]);
    Member::at(&fleet, "cleo").fails(&["status"], 3, "revoked");
    assert_eq!(said(&Member::at(&fleet, "tablet").timeline(&quay)), ["ada: before", "ada: after"]);
}

fn a_block_still_holds_and_a_queued_unblock_is_made(name: &str) {
    let fleet = fixture(name, 10).launched();
    let [bram, tablet, mallory] = ["bram", "tablet", "mallory"].map(|it| Member::at(&fleet, it));
    let listed = |member: &Member| {
        let blocks = member.ok(&["blocked"]);
        BTreeSet::from_iter(blocks.iter().map(|it| text(&it["person"]).to_owned()))
    };
    assert_eq!(listed(&tablet), ["mallory", "piet"].map(String::from).into());
    eventually("the unblock", || {
        bram.ok(&["status"]);
        (listed(&tablet) == ["mallory"].map(String::from).into()).then_some(())
    });
    mallory.ok(&["create", "More prizes"]);
    mallory.fails(&["add", "More prizes", "bram"], 3, "has blocked you");
    for member in [&bram, &tablet] {
        assert!(member.ok(&["requests"]).is_empty());
        assert_eq!(
            Vec::from_iter(member.ok(&["groups"]).iter().map(|it| text(&it["name"]))),
            ["Quay"]
        );
    }
}

/// Dara's subscription is in a snapshot, and Erin's in a log.
fn sleeping_devices_are_still_woken(name: &str) {
    let fleet = fixture(name, 10);
    let service = TcpListener::bind((fleet.address(0).split_once(':').unwrap().0, 7490)).unwrap();
    service.set_nonblocking(true).unwrap();
    let fleet = fleet.launched();
    let ada = Member::at(&fleet, "ada");
    for (group, person) in [("Quay", "dara"), ("Manifests", "erin")] {
        ada.ok(&["send", group, &format!("wake up, @{person}")]);
        eventually("a push", || {
            let (mut socket, _) = service.accept().ok()?;
            let request = BufReader::new(&socket).lines().next()?.ok()?;
            _ = socket.write_all(b"HTTP/1.1 201 Created\r\ncontent-length: 0\r\n\r\n");
            request.starts_with(&format!("POST /{person} ")).then_some(())
        });
    }
}

/// Makes each of these a test of every release that has this fixture.
macro_rules! of_each_release {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            #[test]
            fn from_414cbc76() {
                super::$test("414cbc76/people");
            }

            #[test]
            fn from_f1688e7b() {
                super::$test("f1688e7b/people");
            }

            #[test]
            fn from_598afa08() {
                super::$test("598afa08/people");
            }
        }
    )*};
}

of_each_release!(
    devices_keep_their_rolls_blocks_and_limits,
    clerks_reserved_places_and_recovery_codes_still_work,
    a_block_still_holds_and_a_queued_unblock_is_made,
    sleeping_devices_are_still_woken,
);
