//! Starting afresh, when a restore has left this relay with [another history](DiskError::Diverged)
//! than the cluster's.

use std::path::PathBuf;

use hawser_cluster::{DiskError, Driver, DriverError};

use crate::config::Config;
use crate::runtime::RelayError;

/// Whether that is why a relay has stopped.
pub fn has_diverged(error: &RelayError) -> bool {
    matches!(error, RelayError::Cluster(DriverError::Disk(DiskError::Diverged)))
}

/// Moves away a stopped relay's log and history, so that it starts with none. Returns where they are.
pub fn set_data_aside(config: &Config) -> Result<PathBuf, RelayError> {
    let data_dir = &config.file.data_dir;
    Driver::set_aside(&config.log_dir(), &data_dir.join("archive"))
        .map_err(|error| RelayError::Data(data_dir.clone(), error))
}
