//! The cluster's tests: the real driver, the core in a simulated world, and a model of its rules.

mod chaos;
mod driver;
mod history;
mod model;
mod rack;
mod relay_load;
mod restart_markers;
mod scenarios;
mod world;
