//! Switches between the designs that are being compared, from `HAWSER_TRIAL=name=number,...`.

use std::sync::LazyLock;

pub(crate) fn trial(name: &str, default: u64) -> u64 {
    static ALL: LazyLock<Vec<(String, u64)>> = LazyLock::new(|| {
        let text = std::env::var("HAWSER_TRIAL").unwrap_or_default();
        let pairs = text.split(',').filter_map(|pair| pair.split_once('='));
        pairs.map(|(name, value)| (name.into(), value.parse().expect("a number"))).collect()
    });
    ALL.iter().find(|it| it.0 == name).map_or(default, |it| it.1)
}
