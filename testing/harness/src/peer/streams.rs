//! Creates the streams, and moves each one's leader to its home region.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use hawser_workload::Region;
use rustls::{ClientConnection, StreamOwned};
use serde_json::{Value, json};

use super::site::{Site, server_name, stream_name};
use super::wire::{self, Notice};
use crate::progress::Phase;

const STARTING: Duration = Duration::from_secs(60);
const ANSWERING: Duration = Duration::from_secs(2);
/// A device that was offline for longer than this might have a message saved twice.
const REMEMBER_IDS: Duration = Duration::from_secs(3600);

pub(super) fn create(site: &Site) -> anyhow::Result<()> {
    let _phase = Phase::begin("Creating streams");
    thread::scope(|scope| {
        let each = [0, 1, 2].map(|home| {
            scope.spawn(move || (0..site.streams).try_for_each(|n| insist(site, Region(home), n)))
        });
        each.into_iter().try_for_each(|thread| thread.join().expect("none panics"))
    })
}

/// A cluster that is still forming refuses, or does not answer.
fn insist(site: &Site, home: Region, number: u32) -> anyhow::Result<()> {
    let began = Instant::now();
    while let Err(error) = establish(site, home, number) {
        if began.elapsed() > STARTING {
            return Err(error.context("creating a stream (see the servers' logs)"));
        }
        thread::sleep(Duration::from_millis(200));
    }
    Ok(())
}

fn establish(site: &Site, home: Region, number: u32) -> anyhow::Result<()> {
    let lane = number % site.servers[home.index()].len() as u32;
    let (name, leader) = (stream_name(home, number), server_name(home, lane));
    let config = json!({
        "name": name,
        "subjects": [format!("{name}.*")],
        "storage": "file",
        "num_replicas": 3,
        "placement": {"tags": [format!("lane:{lane}")]},
        "allow_direct": true,
        "duplicate_window": REMEMBER_IDS.as_nanos() as u64,
        "republish": {"src": format!("{name}.*"), "dest": "live.{{wildcard(1)}}"},
    });
    ask(site, &format!("CREATE.{name}"), &config)?;
    let info = ask(site, &format!("INFO.{name}"), &json!({}))?;
    let led = info["cluster"]["leader"] == leader;
    if !led {
        let placement = json!({"placement": {"preferred": leader}});
        ask(site, &format!("LEADER.STEPDOWN.{name}"), &placement)?;
    }
    ensure!(led, "{leader} does not lead {name}");
    Ok(())
}

fn ask(site: &Site, what: &str, body: &Value) -> anyhow::Result<Value> {
    let address = site.servers[0][0];
    let socket = TcpStream::connect(address)?;
    socket.set_read_timeout(Some(ANSWERING))?;
    let tls = ClientConnection::new(crate::tls::trusting(&site.certificate)?, address.ip().into())?;
    let reply = format!("answer.{}", socket.local_addr()?.port());
    let mut stream = StreamOwned::new(tls, socket);
    let request = wire::request(&format!("$JS.API.STREAM.{what}"), &reply, &body.to_string());
    stream.write_all(&[wire::CONNECT, &wire::subscribe(&reply, 0), &request].concat())?;
    let (mut heard, mut buffer) = (Vec::new(), [0; 4096]);
    loop {
        let length = stream.read(&mut buffer).with_context(|| what.to_owned())?;
        ensure!(length > 0, "{what}: the server hung up");
        heard.extend(&buffer[..length]);
        let mut rest = &heard[..];
        while let Some(notice) = wire::take(&mut rest) {
            if let Notice::Message(message) = notice {
                let answer: Value = serde_json::from_slice(message.body)?;
                ensure!(answer["error"].is_null(), "{what}: {}", answer["error"]);
                return Ok(answer);
            }
        }
    }
}
