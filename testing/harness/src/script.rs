//! Which workload to play, and the plan's clock.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use hawser_protocol::limits::GROUP_MEMBERS;
use hawser_workload::{ChangeKind, DeviceId, Plan, Time, Workload};
use serde::{Deserialize, Serialize};

/// How phones reach their relays.
#[derive(Clone, Copy, clap::ValueEnum, Serialize, Deserialize)]
pub(crate) enum Transport {
    Quic,
    Websocket,
    /// Every other phone by each
    Both,
}

impl Transport {
    pub(crate) fn is_quic(self, device: DeviceId) -> bool {
        match self {
            Self::Quic => true,
            Self::Websocket => false,
            Self::Both => device.index().is_multiple_of(2),
        }
    }
}

/// All that fixes a plan, and how it is carried.
#[derive(Clone, clap::Args, Serialize, Deserialize)]
pub(crate) struct Script {
    /// The workload file
    workload: PathBuf,
    /// Scale the workload down by this factor
    #[arg(long, value_name = "K")]
    scale: Option<f64>,
    /// Override one key, as in traffic.rate=8000
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// How phones reach their relays
    #[arg(long, value_enum, env = "HAWSER_TRANSPORT", default_value = "quic")]
    pub(crate) transport: Transport,
}

impl Script {
    pub(crate) fn plan(&self) -> anyhow::Result<Plan> {
        let load = || {
            let workload = Workload::load(&self.workload, &self.set)?;
            match self.scale {
                Some(factor) => workload.scaled(factor),
                None => Ok(workload),
            }
        };
        let plan = Plan::new(load().with_context(|| self.workload.display().to_string())?);
        let largest = plan.largest_group();
        ensure!(
            largest <= GROUP_MEMBERS,
            "{}: a group would have {largest} devices, and can have at most {GROUP_MEMBERS}",
            self.workload.display()
        );
        Ok(plan)
    }

    /// The same, but that `[churn]` changes no keys.
    pub(crate) fn without_key_churn(&self) -> Self {
        let mut script = self.clone();
        script.set.extend(ChangeKind::ALL.map(|kind| format!("churn.{}=0", kind.name())));
        script
    }

    pub(crate) fn name(&self) -> String {
        self.workload.file_stem().unwrap_or_default().to_string_lossy().into_owned()
    }
}

/// Time 0 of a run.
#[derive(Clone, Copy)]
pub(crate) struct Zero(pub(crate) Instant);

impl Zero {
    pub(crate) fn instant(self, time: Time) -> Instant {
        self.0 + time.since(Time::ZERO) - Time::ZERO.since(time)
    }

    pub(crate) fn now(self) -> Time {
        self.time(Instant::now())
    }

    pub(crate) fn time(self, at: Instant) -> Time {
        Time::ZERO + at.saturating_duration_since(self.0) - self.0.saturating_duration_since(at)
    }

    /// How long it is until `time`; zero once that has passed.
    pub(crate) fn until(self, time: Time) -> Duration {
        time.since(self.now())
    }
}
