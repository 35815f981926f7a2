//! Every decoder, on bytes from the wire or the disk.

#![no_main]

use hawser_fuzz::Inlets::Decoders;

libfuzzer_sys::fuzz_target!(init: Decoders.seed("decoders"), |data: &[u8]| Decoders.feed(data));
