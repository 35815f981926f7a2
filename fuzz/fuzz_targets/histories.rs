//! Runs of well-formed commits, valid or not, on which relay, member and newcomer must agree.

#![no_main]

use hawser_fuzz::history;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

libfuzzer_sys::fuzz_target!(|data: &[u8]| history::play(data));

libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    history::mutate(&mut data[..max_size], size, seed)
});
