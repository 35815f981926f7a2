//! The cluster's tests: the real driver, the core in a simulated world, and a model of its rules.

#[expect(dead_code, reason = "the `feeding` example prints more than the tests check")]
mod capped_links;
mod chaos;
mod driver;
mod history;
mod list_model;
mod model;
mod rack;
#[expect(dead_code, reason = "the `replication` example has more cases than the tests")]
mod relay_load;
mod restart_markers;
mod scenarios;
mod wide_area;
mod world;
