//! Commits, proposals, messages and Welcomes that a hostile member has signed or encrypted.

#![no_main]

use hawser_fuzz::Inlets::Resigned;

libfuzzer_sys::fuzz_target!(init: Resigned.seed("resigned"), |data: &[u8]| Resigned.feed(data));
