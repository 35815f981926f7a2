//! Runs of well-formed commits, valid or not, on which relay, member and newcomer must agree.

#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| hawser_fuzz::play(data));
