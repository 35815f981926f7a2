//! Archives in a simulated cluster, with every answer checked against what was appended.

mod blobs;
mod changes;
mod chaos;
mod cluster;
mod crowds;
mod disk;
mod expiry;
mod formats;
mod joining;
mod keepers;
mod losses;
mod reading;
mod share;
mod storing;
mod verdicts;
mod world;
