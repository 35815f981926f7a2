//! What the runtime's threads have in common.

use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Mutex, PoisonError, mpsc};
use std::time::{Instant, SystemTime};

use hawser_sequencer::Now;

use super::mailbox::Mailbox;
use crate::link::{Command, Update};
use crate::{gateway, node};

pub(super) struct Shared {
    pub(super) node: Mailbox<NodeMail>,
    pub(super) gateways: Vec<GatewayPost>,
    /// Set when every thread should return.
    stopped: AtomicBool,
}

pub(super) enum NodeMail {
    Command(Command),
    Done(Box<node::Done>),
    Report(mpsc::Sender<Report>),
    /// Hand over, and then return.
    Leave,
}

pub(super) enum GatewayMail {
    Update(Update),
    Connection(TcpStream),
}

/// How to reach one gateway's thread, and what it says of itself.
pub(super) struct GatewayPost {
    pub(super) mailbox: Mailbox<GatewayMail>,
    /// Sockets given to it and not yet closed.
    pub(super) connections: AtomicUsize,
    figures: Mutex<Figures>,
}

/// A gateway thread's figures.
#[derive(Clone, Copy, Default)]
pub(super) struct Figures {
    pub(super) gateway: gateway::Stats,
    pub(super) writes: u64,
    pub(super) written_bytes: u64,
}

/// The node's state at one instant.
pub(super) struct Report {
    pub(super) ready: bool,
    pub(super) cluster: hawser_cluster::Status,
    pub(super) node: node::Stats,
    pub(super) archive: hawser_archive::Stats,
    /// For each shard.
    pub(super) history: Vec<Option<hawser_archive::Health>>,
}

impl Shared {
    pub(super) fn new(node: Mailbox<NodeMail>, gateways: Vec<Mailbox<GatewayMail>>) -> Self {
        let post =
            |mailbox| GatewayPost { mailbox, connections: 0.into(), figures: Mutex::default() };
        Self { node, gateways: gateways.into_iter().map(post).collect(), stopped: false.into() }
    }

    pub(super) fn stop(&self) {
        self.stopped.store(true, Ordering::Relaxed);
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::Relaxed)
    }
}

impl GatewayPost {
    pub(super) fn figures(&self) -> Figures {
        *self.figures.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn set_figures(&self, figures: Figures) {
        *self.figures.lock().unwrap_or_else(PoisonError::into_inner) = figures;
    }
}

pub(super) fn now() -> Now {
    let wall_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    Now { instant: Instant::now(), wall_ms }
}
