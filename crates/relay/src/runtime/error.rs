//! Why a relay cannot start, or cannot go on.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use crate::file::FileError;
use crate::node::NodeError;

/// Why a relay cannot start, or cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    /// The certificate or its key cannot be used.
    #[error(transparent)]
    File(#[from] FileError),
    /// The port that this key of the config names cannot be opened.
    #[error("cannot listen on {1} (`listen.{0}`): {2}")]
    Listen(&'static str, SocketAddr, io::Error),
    /// Nor can the UDP port that has the number of the devices' TCP port.
    #[error("cannot listen for QUIC on UDP {0} (`listen.devices`): {1}")]
    ListenForQuic(SocketAddr, io::Error),
    /// The archive's directory cannot be used.
    #[error("cannot use {} (`data_dir`): {}", .0.display(), .1)]
    Data(PathBuf, io::Error),
    /// There is no room for a new node's first files.
    #[error("the disk that holds {} (`data_dir`) is full", .0.display())]
    Full(PathBuf),
    /// The log or the links to peers have failed.
    #[error(transparent)]
    Cluster(#[from] hawser_cluster::DriverError),
    /// The node cannot apply the log.
    #[error(transparent)]
    Node(#[from] NodeError),
    /// The operating system refused to poll or to start a thread.
    #[error("cannot run the relay: {0}")]
    System(#[from] io::Error),
    /// A bug.
    #[error("the relay's {0} thread panicked")]
    Panicked(&'static str),
}
