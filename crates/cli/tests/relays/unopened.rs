//! A disappearing file's lifetime starts only once its user has had the file (bug WF2).

use hawser_client::native::{Client, Preference, Secret};

use crate::fleet::Fleet;
use crate::member::Member;

/// Ada has sent Bram a file that is to last an hour. Also returns its message's number.
fn scene() -> (Fleet, Member, String) {
    let fleet = Fleet::init(1, "").with_movable_clock().launched();
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    bram.ok(&["create", "Quay", "ada"]);
    let path = fleet.dir.path().join("plan.txt");
    std::fs::write(&path, "berth 4").unwrap();
    let sent =
        ada.ok(&["attach", &ada.id("Quay"), "--disappear=1h", path.to_str().unwrap(), "the plan"]);
    bram.ok(&["groups"]);
    (fleet, bram, sent[0]["record"].to_string())
}

fn is_kept(bram: &Member) -> bool {
    !bram.ok(&["search", "Quay", "plan"]).is_empty()
}

#[test]
fn a_file_begins_to_disappear_when_it_is_saved_and_not_when_its_name_is_printed() {
    let (fleet, bram, number) = scene();
    let folder = fleet.dir.path().to_str().unwrap();
    bram.ok(&["read", "Quay", "--new"]);
    bram.fails(&["save", "Quay", &number, &format!("{folder}/no/such")], 1, "cannot save");
    assert!(bram.plain(&["read", "Quay", "--all"]).output().unwrap().status.success());
    assert!(is_kept(&bram));
    fleet.skip_to(0.1);
    bram.ok(&["save", "Quay", &number, folder]);
    fleet.skip_to(0.2);
    assert!(!is_kept(&bram));
}

/// Bug YB1.
#[test]
fn a_file_that_could_not_be_saved_outlasts_a_later_read() {
    let (fleet, bram, number) = scene();
    let folder = fleet.dir.path().to_str().unwrap();
    bram.fails(&["save", "Quay", &number, &format!("{folder}/no/such")], 1, "cannot save");
    bram.ok(&["read", "Quay", "--new"]);
    fleet.skip_to(0.1);
    bram.ok(&["save", "Quay", &number, folder]);
}

#[tokio::test]
async fn a_programs_file_begins_to_disappear_once_it_is_both_read_and_fetched() {
    for (reads, fetches) in [(0, 1), (1, 0)] {
        let (fleet, bram, number) = scene();
        for step in 0..2 {
            let secret = Secret::KeyFile(fleet.dir.path().join("key"));
            let client = Client::open(&bram.home, secret).await.unwrap();
            let group = client.inspect(|it| it.groups().next().unwrap().id()).await.unwrap();
            let message = client.message(group, number.parse().unwrap()).await.unwrap().unwrap();
            if step == reads {
                client.set_preference(group, Preference::Read(message.position)).await.unwrap();
            } else if step == fetches {
                assert_eq!(client.file(message.position).await.unwrap(), b"berth 4");
            }
            let message = client.message(group, number.parse().unwrap()).await.unwrap().unwrap();
            assert_eq!(message.said().unwrap().is_unshown(), step == 0);
            client.close().await;
        }
    }
}
