//! Histories of signed commits, which a fuzzer grows from the end.
//!
//! An input is a whole history, so it can be replayed alone. But a mutation changes only its last
//! commit or adds one, and the scene before that commit is remembered. So an input costs the
//! signatures of one commit, however long its history is.

use std::cell::RefCell;
use std::collections::HashMap;

use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};

use crate::dice::Dice;
use crate::mischief;
use crate::model::crypto::reseed;
use crate::scene::Scene;

/// The bytes that choose one commit. None needs more.
const TURN: usize = 48;
const TURNS: usize = 16;
/// How many scenes each generation of the memory holds.
const SCENES: usize = 2048;

thread_local! {
    static OPENING: Scene = Scene::new();
    /// The scenes that histories end in: those used lately, and those used before.
    static MEMORY: RefCell<[HashMap<Vec<u8>, Scene>; 2]> = RefCell::default();
}

/// Plays the history that `data` chooses, and returns the scene that it ends in.
fn end_of(data: &[u8]) -> Scene {
    let Some(last) = data.len().checked_sub(1) else { return OPENING.with(Scene::clone) };
    let (past, turn) = data.split_at(last / TURN * TURN);
    let mut scene = recall(past);
    reseed(1 + past.len() as u64);
    mischief::play(&mut scene, &mut Dice(Box::new(Vec::from(turn).into_iter()))).ok();
    scene
}

fn recall(past: &[u8]) -> Scene {
    let known = MEMORY.with_borrow_mut(|[new, old]| new.remove(past).or_else(|| old.remove(past)));
    let scene = known.unwrap_or_else(|| end_of(past));
    MEMORY.with_borrow_mut(|[new, old]| {
        if new.len() == SCENES {
            *old = std::mem::take(new);
        }
        new.insert(past.into(), scene.clone());
    });
    scene
}

/// Panics unless relay, member and newcomer agree on every commit that `data` chooses.
pub fn play(data: &[u8]) {
    end_of(&data[..data.len().min(TURNS * TURN)]);
}

/// Changes the last commit of the history in `data[..size]`, or adds one, and returns its new size.
pub fn mutate(data: &mut [u8], size: usize, seed: u32) -> usize {
    let random = &mut ChaCha8Rng::seed_from_u64(seed.into());
    let grows = size < TURN || random.next_u32().is_multiple_of(8);
    let turns = (size / TURN + usize::from(grows)).min(TURNS).min(data.len() / TURN);
    let Some(last) = data[..turns * TURN].last_chunk_mut::<TURN>() else { return size };
    if grows || random.next_u32().is_multiple_of(4) {
        random.fill_bytes(last);
    } else {
        // Most commits are settled by their first bytes, so those are changed most.
        for _ in 0..=random.next_u32() % 4 {
            let reach = 1 + random.next_u32() as usize % TURN;
            last[random.next_u32() as usize % reach] = random.next_u32() as u8;
        }
    }
    turns * TURN
}
