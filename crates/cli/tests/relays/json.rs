//! Every command that takes `--json` prints JSON.

use serde_json::Value;

use crate::fleet::Fleet;
use crate::member::{Member, text};

#[test]
fn the_operators_commands_and_a_wrong_one_answer_in_json() {
    let fleet = Fleet::start(1, "");
    let answer = |args: &[&str]| -> Value {
        let output = fleet.hawser(&[args, &["--json"]].concat());
        let printed = if output.status.success() { &output.stdout } else { &output.stderr };
        serde_json::from_slice(printed).unwrap_or_else(|_| panic!("{args:?}: {output:?}"))
    };
    let (invited, ada) = (answer(&["invite", "ada"]), Member::at(&fleet, "ada"));
    let listed = answer(&["admin", "invitations"]);
    for key in ["person", "account", "invitation", "expires_ms"] {
        assert_eq!(invited[key], listed[key]);
    }
    ada.ok(&["enrol", text(&invited["code"])]);
    let linked = answer(&["invite", "bram", "--app", "https://app.example/"]);
    assert!(text(&linked["link"]).starts_with("https://app.example/#hawser1.locked-"));
    assert_eq!(text(&linked["passcode"]).len(), 24);

    let made = answer(&["init", "other", "--local", "2"]);
    assert!(text(&made["configs"][1]).ends_with("relay.toml"));
    let (config, node) = (fleet.path(0, "relay.toml"), &fleet.federation.nodes[0].name);
    assert_eq!(answer(&["relay", "--check", "--config", config.to_str().unwrap()])["node"], **node);
    assert_eq!(answer(&["admin", "renew"])["nodes"][0], **node);
    assert_eq!(answer(&["admin", "certify", "spare,r0,127.0.0.1:9"])["nodes"][0], "spare");
    assert!(text(&answer(&["completions", "bash"])["script"]).contains("hawser"));
    assert_eq!(answer(&["invite"])["code"], 2);
}
