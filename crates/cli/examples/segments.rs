//! Sends one kibibyte at a time to every shard, for ever. On relays with `archive.seal_kib = 1` each
//! message becomes a segment, which is how `scripts/time-restart` makes millions of fragments.
//!
//! `cargo run --release --example segments -- FEDERATION_DIR INVITATION...`

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result};
use hawser_client::native::{Client, Secret};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Policy};
use hawser_relay::federation::{self, Federation};
use tokio::task::JoinSet;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let dir = args.next().context("give FEDERATION_DIR INVITATION...")?;
    let layout = Federation::load(&Path::new(&dir).join(federation::FILE))?.layout();
    let (homes, mut clients) = (tempfile::tempdir()?, Vec::new());
    for (index, code) in args.enumerate() {
        let (home, key) = (homes.path().join(index.to_string()), homes.path().join("key"));
        clients.push(Client::enrol(home, Secret::KeyFile(key), &code.parse()?, 0).await?);
    }
    let (mut shards, mut senders) = (BTreeSet::new(), JoinSet::new());
    while shards.len() < layout.shards().into() {
        let client = &clients[shards.len() % clients.len()];
        let group = client.create_group("", Policy::default()).await?.group;
        if shards.insert(layout.group_shard(group)) {
            senders.spawn(talk(client.clone(), group));
        }
    }
    senders.join_next().await.context("there is no shard")??
}

async fn talk(client: Client, group: GroupId) -> Result<()> {
    let payload = Payload::text("x".repeat(1024));
    loop {
        client.outcome(client.send(group, &payload).await?).await?;
    }
}
