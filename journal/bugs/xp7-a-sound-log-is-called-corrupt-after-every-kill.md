# A sound log is called corrupt after every kill, and a dead peer is warned of for ever

Bug: XP7, XA5

Found by: the trace of `peak-loss.toml` at `598afa08`. What follows is of that commit.

**As XP7.**

**Harm:** minor. After `SIGKILL` a sound log warns of "Corruption". After `SIGTERM` it does not. It is probably raft-engine meeting the zeros that it allocated ahead. `driver/mark.rs` already tells real loss, so that warning can be lowered.
A silent peer is warned of about every 2 s for ever (`driver/network.rs:353`). Warn once, and then at doubling gaps. Both showed in 2 of 2 runs.

Devices dial dead relays because their list does not say who is up (`node/members.rs:81`), and a failure counts for 30 s. Each costs an idle device 1.5 s. The list could mark those that are presumed lost. This was only read.

**As XA5.**

- **Harm:** minor. Real damage logs the same "Truncating log file due to broken batch", so operators learn to ignore it. **It takes:** an ordinary fault.
- **Runs.** 8 of 8 kills, and 0 of 8 stops by SIGTERM. Nothing but zeros was cut.
- **Cause.** raft-engine 0.4.2 allocates ahead, and on opening takes those zeros for a broken batch (`pipe_builder.rs`). `crates/cli/src/relay/logging.rs` passes on every library's warnings.
- **Rule.** Drop that line, and say in the relay's own words when more than zeros was cut.

**Fix.** That module's warnings are dropped, and the relay says in its own words when more than zeros was cut. A silent peer is warned of at gaps that double from 5 s to an hour. The devices' list still does not say who is up.

**Tests.** `a_silent_peer_is_warned_of_at_doubling_gaps`, `audit/bugs/peak/xp7_sound_logs_and_dead_peers_raise_warnings.py` and `audit/bugs/outside/xa5_a_sound_log_is_called_corrupt.py`.
