//! The three files that an operator edits, and the pass that she shows. An input's first byte says which it is.

#![no_main]

use hawser_fuzz::sow;
use hawser_relay::federation::Federation;
use hawser_relay::fuzzing::{config, edge_config, federation, operator_pass};

const FEDERATION: &str = r#"format = 1
name = "f"
regions = ["r", "s"]
shards_per_region = 2
authority_key = "0000000000000000000000000000000000000000000000000000000000000000"
tls_root = "-----BEGIN CERTIFICATE-----\nMAA=\n-----END CERTIFICATE-----\n"
[[node]]
id = 0
uid = "0123456789abcdef"
name = "a"
region = "r"
address = "a:1"
peer_address = "[::1]:2"
admin_address = "10.0.0.1:3"
listed = true
"#;

const RELAY: &str = r#"name = "a"
federation = "f"
certificate = "c"
directory_key = "d"
key = "k"
data_dir = "d"
listen = { devices = "127.0.0.1:1", peers = "[::]:2", admin = "0.0.0.0:3" }
"#;

const EDGE: &str = r#"name = "e"
region = "r"
address = "e:1"
federation = "f"
certificate = "c"
key = "k"
listen = { devices = "127.0.0.1:1", admin = "0.0.0.0:3" }
dial = { a = "b:1" }
threads = { gateways = 1, rest_us = 1000 }
"#;

/// The file that `hawser init` writes, which has every other key in a comment.
const COMMENTED: &str = include_str!("../../crates/relay/src/federation/relay.toml");

thread_local!(static HONEST: Federation = federation(FEDERATION).unwrap());

fn seed() {
    sow("configs", "federation", format!("0{FEDERATION}").as_bytes());
    for (at, table) in COMMENTED.split("\n# [").skip(1).enumerate() {
        let (name, keys) = table.split("\n\n").next().unwrap().split_once(']').unwrap();
        let keys = keys.lines().skip(1).filter_map(|line| line.split('#').nth(1));
        let text = format!("{RELAY}[{name}]\n{}", Vec::from_iter(keys.map(str::trim)).join("\n"));
        assert!(config(&text, HONEST.with(Clone::clone)).is_some(), "{text}");
        sow("configs", &format!("relay-{at}"), format!("1{text}").as_bytes());
    }
    sow("configs", "dial", format!("1{RELAY}[dial]\na = \"b:1\"").as_bytes());
    assert!(edge_config(EDGE, HONEST.with(Clone::clone)).is_some());
    sow("configs", "edge", format!("2{EDGE}").as_bytes());
    sow("configs", "pass", b"3\x01\x00\x02\x30\x00");
}

libfuzzer_sys::fuzz_target!(init: seed(), |data: &[u8]| {
    let Some((first, rest)) = data.split_first() else { return };
    let text = String::from_utf8_lossy(rest);
    match first % 4 {
        0 => drop(federation(&text).and_then(|federation| config(RELAY, federation))),
        1 => drop(config(&text, HONEST.with(Clone::clone))),
        2 => drop(edge_config(&text, HONEST.with(Clone::clone))),
        _ => HONEST.with(|federation| operator_pass(rest, federation)),
    }
});
