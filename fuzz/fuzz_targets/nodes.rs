//! What a node reads from its peers and from its disk.

#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    hawser_cluster::fuzzing::decode(data);
    hawser_archive::fuzzing::decode(data);
    hawser_sequencer::fuzzing::decode(data);
});
