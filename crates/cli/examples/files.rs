//! Times the largest files through a running federation, and the messages that share their link.
//!
//! `cargo run --release --example files -- FEDERATION_DIR PAIRS FILES`. In each pair one person
//! sends files and the other, in the next region, fetches each. Both talk in a second group, first
//! for five quiet seconds each and then throughout.

use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use hawser_client::Intent;
use hawser_client::native::{Client, Secret};
use hawser_protocol::limits::FILE_BYTES;
use hawser_protocol::wire::{Payload, Policy, Text};
use hawser_protocol::{AccountId, GroupId, Terms};
use hawser_relay::federation::{self, Federation};
use tokio::task::JoinSet;

const QUIET: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(20);

type Samples = Vec<(&'static str, Duration)>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [dir, pairs, files] = &args[..] else { anyhow::bail!("give FEDERATION_DIR PAIRS FILES") };
    let (homes, mut runs) = (tempfile::tempdir()?, JoinSet::new());
    for pair in 0..pairs.parse()? {
        let sender = enrol(dir.as_ref(), homes.path(), pair).await?;
        let reader = enrol(dir.as_ref(), homes.path(), pair + 1).await?;
        runs.spawn(play(sender, reader, files.parse()?));
    }
    let mut samples = runs.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
    samples.sort();
    for alike in samples.chunk_by(|one, two| one.0 == two.0) {
        let [p50, p99, most] = [50, 99, 100].map(|it| alike[(alike.len() - 1) * it / 100].1);
        println!(
            "{:<28} {:>5}: p50 {p50:.1?}, p99 {p99:.1?}, most {most:.1?}",
            alike[0].0,
            alike.len()
        );
    }
    Ok(())
}

async fn enrol(dir: &Path, homes: &Path, region: u32) -> Result<Client> {
    let federation = Federation::load(&dir.join(federation::FILE))?;
    let person = format!("porter{}", rand::random::<u32>());
    let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let (home, region) = (homes.join(&person), region % federation.regions.len() as u32);
    let terms = Terms::new(AccountId::random(&person, &mut rand::rng()), &person, now_ms);
    let authority = federation::load_authority(dir, &federation)?;
    let invitation = authority.invite(federation.for_devices(), terms, &mut rand::rng())?;
    Ok(Client::enrol(home, Secret::KeyFile(homes.join("key")), &invitation, region).await?)
}

async fn share_group(founder: &Client, other: &Client) -> Result<GroupId> {
    let group = founder.create_group("", Policy::default()).await?.group;
    let other_id = other.inspect(|device| device.id()).await?;
    founder.outcome(founder.request_change(group, Intent::Add(vec![other_id])).await?).await?;
    other.follow(Some(group), 0).next().await?;
    Ok(group)
}

async fn play(sender: Client, reader: Client, files: usize) -> Result<Samples> {
    let [cargo, chat] =
        [share_group(&sender, &reader).await?, share_group(&sender, &reader).await?];
    let (mut samples, mut entries) = (Samples::new(), reader.follow(Some(cargo), 0));
    for (label, client) in
        [("message, before sending", &sender), ("message, before fetching", &reader)]
    {
        beside(label, client, chat, &mut samples, tokio::time::sleep(QUIET)).await?;
    }
    for _ in 0..files {
        let mut file = vec![0; FILE_BYTES];
        rand::fill(&mut file[..]);
        let (began, bytes) = (Instant::now(), file.clone().into());
        let ticket = sender.send_file(cargo, None, Text::default(), bytes).await?;
        samples.push(("sealing and queueing", began.elapsed()));
        beside("message, while sending", &sender, chat, &mut samples, sender.outcome(ticket))
            .await??;
        samples.push(("sending, in all", began.elapsed()));

        let position = loop {
            if let (position, entry) = entries.next().await?
                && entry.file().is_some()
            {
                break position;
            }
        };
        let (began, fetching) = (Instant::now(), reader.file(position));
        let fetched =
            beside("message, while fetching", &reader, chat, &mut samples, fetching).await?;
        samples.push(("fetching", began.elapsed()));
        ensure!(fetched.context("cannot fetch")? == file, "the file came back changed");
    }
    Ok(samples)
}

/// Times messages, from being queued to being saved, for as long as some work takes.
async fn beside<T>(
    label: &'static str,
    client: &Client,
    group: GroupId,
    samples: &mut Samples,
    work: impl Future<Output = T>,
) -> Result<T> {
    let talking = async {
        loop {
            let began = Instant::now();
            client.outcome(client.send(group, &Payload::text("ahoy")).await?).await?;
            samples.push((label, began.elapsed()));
            tokio::time::sleep(PAUSE).await;
        }
    };
    tokio::select! {
        done = work => Ok(done),
        failure = talking => failure,
    }
}
