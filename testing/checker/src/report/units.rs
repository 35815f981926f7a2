//! Numbers as people read them.

use crate::histogram::FOREVER_MS;

/// `1,234,567`.
pub(super) fn grouped(count: u64) -> String {
    match count {
        0..1000 => count.to_string(),
        _ => format!("{},{:03}", grouped(count / 1000), count % 1000),
    }
}

/// `4.2 ms`, `180 ms`, `2.35 s` or `never`.
pub(super) fn wait(ms: f64) -> String {
    match ms.abs() {
        ..99.95 => format!("{ms:.1} ms"),
        ..999.5 => format!("{ms:.0} ms"),
        ..FOREVER_MS => format!("{:.2} s", ms / 1e3),
        _ => "never".into(),
    }
}

/// `512 B`, `1.5 kB`, `20.0 MB` or `3.1 GB`.
pub(super) fn bytes(count: u64) -> String {
    match count as f64 {
        ..1e3 => format!("{count} B"),
        size @ ..1e6 => format!("{:.1} kB", size / 1e3),
        size @ ..1e9 => format!("{:.1} MB", size / 1e6),
        size => format!("{:.1} GB", size / 1e9),
    }
}
