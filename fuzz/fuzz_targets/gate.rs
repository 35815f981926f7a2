//! The gate as a state machine, beside a model of it.

#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    hawser_sequencer::fuzzing::gate(data);
    hawser_sequencer::fuzzing::message_runs(data);
});
