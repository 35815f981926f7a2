//! What `found` writes, and how mistakes in it are reported.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use hawser_relay::federation::{DirectoryError, Founded, NodePlan, Plan, found, load_authority};
use hawser_relay::{Config, Relay};
use tempfile::TempDir;

fn plan() -> Plan {
    let mut nodes = [("a", "east"), ("b", "east"), ("c", "west")]
        .map(|(name, region)| NodePlan::new(name, region, "relay.example", [1, 2, 3]));
    nodes[0].dial.insert("c".into(), "proxy:9".into());
    let regions = vec!["east".into(), "west".into()];
    Plan { name: "harbor".into(), regions, shards_per_region: None, nodes: nodes.into() }
}

fn federation() -> (TempDir, Founded) {
    let dir = TempDir::new().unwrap();
    let founded = found(dir.path(), &plan()).unwrap();
    (dir, founded)
}

#[test]
fn a_nodes_folder_works_alone_and_lacks_the_authoritys_keys() {
    let (dir, founded) = federation();
    let authority = load_authority(dir.path(), &founded.federation).unwrap();
    assert_eq!(authority.trust(), founded.authority.trust());
    let elsewhere = TempDir::new().unwrap();
    let folder = elsewhere.path().join("a");
    fs::rename(dir.path().join("nodes/a"), &folder).unwrap();

    let config = Config::load(&folder.join("relay.toml")).unwrap();
    assert_eq!(
        (&config.federation, &config.file.data_dir),
        (&founded.federation, &folder.join("data"))
    );
    let cluster = config.cluster();
    assert_eq!(cluster.homes, ["east", "east", "west", "west"]);
    assert_eq!(cluster.timing.list_lifetime.as_secs(), 86_400, "it is not on loopback");
    assert!(!cluster.timing.trusts_disks);
    // Where this node dials another is its own affair, and must not enter the cluster's list.
    assert_eq!(config.file.dial[&cluster.nodes[2].name], "proxy:9");
    assert_eq!([&cluster.nodes[1].address, &cluster.nodes[2].address], ["relay.example:2"; 2]);

    for secret in fs::read_dir(dir.path().join("authority")).unwrap().map(Result::unwrap) {
        assert_eq!(secret.metadata().unwrap().permissions().mode() & 0o077, 0);
        let secret = fs::read_to_string(secret.path()).unwrap();
        for file in fs::read_dir(&folder).unwrap() {
            assert!(!fs::read_to_string(file.unwrap().path()).unwrap().contains(secret.trim()));
        }
    }
    assert!(matches!(found(dir.path(), &plan()), Err(DirectoryError::Exists(_))));
}

#[test]
fn the_commented_settings_are_the_true_defaults() {
    let (_dir, Founded { configs, .. }) = federation();
    let (plain, text) =
        (Config::load(&configs[0]).unwrap(), fs::read_to_string(&configs[0]).unwrap());
    let (head, tables) = text.split_at(text.find("# [log]").unwrap());
    let tables = tables.lines().map(|line| line.trim_start_matches("# ")).collect::<Vec<_>>();
    fs::write(&configs[0], format!("{head}{}", tables.join("\n"))).unwrap();
    assert_eq!(Config::load(&configs[0]).unwrap().file, plain.file);
}

#[test]
fn a_mistake_in_a_config_is_reported_by_its_key() {
    let (_dir, Founded { configs, .. }) = federation();
    let federation = configs[0].with_file_name("federation.toml");
    for (path, from, to, expected) in [
        (&configs[0], "# [limits]", "[limits]\nconections = 4", "conections"),
        (&configs[0], "# [limits]", "[limits]\nidle_s = \"long\"", "idle_s"),
        (&configs[0], "# [limits]", "[limits]\nrequests_per_s = 0", "`limits.requests_per_s`"),
        (
            &configs[0],
            "# [cluster]",
            "[cluster]\nheartbeat_ms = 900",
            "`cluster.election_timeout_ms`",
        ),
        (&configs[0], "# [log]", "[log]\nlevel = \"loud\"", "`log.level`"),
        (&configs[0], "name = \"a\"", "name = \"z\"", "`name`"),
        (&configs[0], "\"c\" =", "\"z\" =", "`dial.z`"),
        (&configs[0], "[::]:1", "nowhere", "devices"),
        (&configs[0], "key = \"node.key\"", "", "`key`"),
        (&federation, "region = \"west\"", "region = \"north\"", "`region` of node c"),
        (&federation, "id = 1", "id = 0", "`id`"),
        (&federation, "BEGIN", "BEGONE", "`tls_root`"),
    ] {
        let sound = fs::read_to_string(path).unwrap();
        fs::write(path, sound.replace(from, to)).unwrap();
        let error = Config::load(&configs[0]).unwrap_err().to_string();
        assert!(error.contains(expected) && error.contains(path.to_str().unwrap()), "{error}");
        fs::write(path, sound).unwrap();
    }
}

#[test]
fn a_relay_will_not_start_with_another_nodes_key_or_certificate() {
    let (_dir, Founded { configs, .. }) = federation();
    for name in ["node.key", "node.crt"] {
        fs::copy(configs[1].with_file_name(name), configs[0].with_file_name(name)).unwrap();
        let error = Relay::start(Config::load(&configs[0]).unwrap()).err().unwrap().to_string();
        assert!(error.contains(name), "{error}");
    }
}
