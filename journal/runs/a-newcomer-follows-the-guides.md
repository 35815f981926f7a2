# A newcomer follows the guides

The reader was a model that knew MLS and Raft, and had written none of the code or the guides.

## A message and a removal, from ARCHITECTURE.md alone

Both walks could be finished. Every file and function that the page named at `0ac81d77` exists, and has the job that it says. The sending, routing, gate, scheduling, building and reading steps were read in full or in part.
The cluster's steps, the judge and the roster were held only against their modules' contracts. These gaps are now mended:

| Step | What was missing or loose |
|---|---|
| Queue | `Device::send` takes bytes, and nothing said that they are a payload |
| Gate | A change of policy also shuts out earlier epochs, not only a removal |
| Confirm, Commit | No link led to `node/log.rs`, where the sequencer's entries become a batch, and applied records go to the archive and gateways. It took a search. |
| Decrypt | `records.rs` does not call `delivery.rs`. Every message passes through `epoch_recovery.rs`, whose name does not suggest that. Nor did the page say who saves the plaintext. |
| Intend | `request_change` had no file |
| Halt | "A moment" is 1.5 s, or less if no node names a committer |
| Build | `take` only decides. `draft.rs` builds the commit. |

## A new kind of payload

The aim was that a new kind touches only the schema, its description, one file of its own and its renderers. [A vote, tallied on its message](../tried/a-new-kind.patch), was added by CONTRIBUTING.md's steps, and passed clippy on all targets at the first try.

| Part | Files |
|---|---|
| Schema | `payload.proto` |
| Description | `traits.rs`, and three lines in `conversation/kinds.rs` |
| Its own | `conversation/kinds/vote.rs` |
| Renderers | The command line's `json.rs`, `text.rs` and `messages.rs`; `chat/src/view.rs`, the generated `views.ts` and `Rows.tsx`; `ffi/src/message.rs` |

The patch has no command or button that sends a vote, and its TypeScript was not compiled.

**The aim holds for a kind that is read, stored and shown. It fails for one whose state must reach a new phone or a backup.**
A parcel of earlier history has no place for `extras`, so the tally is left out, and the compiler says nothing. Of the patch's two tests, that of the tally passes, and the one that votes reach a new device fails.
No kind has extras today, so nothing is lost yet. The cure changes the parcels' format, and [was not built](../decisions/each-kind-of-payload-is-described-once.md#what-a-new-kind-touches).

- **One more file was needed, and no longer is.** `action.rs` refused anything beyond its kind's limits with "a reaction is at most 64 bytes". Each kind's `Traits` now word its limits.
- CONTRIBUTING.md sent the reader to `web/src/rows.rs`, which no longer renders messages. It left out `extras`, `messages.rs`, and how a kind is sent.
- The decision's entry still asked for a field and a stored section, which `extras` had replaced.

## Installing, upgrading and restoring

`scripts/build-dist` packed an optimised build of `97324055`, and the rest ran in a new, minimal Debian 12. That had no running systemd, so a signal and a new process stood for `systemctl`.
Three mount namespaces, each with its own `/etc/hawser`, `/var/lib/hawser` and `/run/hawser`, stood for three machines. The relays ran as the package's user.
**Not tried:** the units under systemd, the wheel, `cargo install`, and `make dist` as a whole.

| Guide | Result |
|---|---|
| The README's "Install it" | The package installed, and `hawser start` printed a link and a passcode |
| `scripts/check-install`'s steps for the package and the archive | All passed, with the demo, the purge and the units' syntax |
| "From nothing to a cluster" | Worked as written, up to a message that another member read |
| "One relay at a time", with the stand-in for the next release | Worked as written: up, back, up again, and finished. `finish-upgrade` refused while two nodes were old. Afterwards the old release failed `--check` and exited with 1, and the new one took its disk. All four messages came, in order. |
| "Backups" | **Failed as written,** and is mended |

**The restore.** The guide put `may-found` and `await-restore` beside `relay.toml`. A permit that the relay cannot delete counts for nothing, and the package's `/etc/hawser` is root's.
So no cluster was founded, and `admin restore` gave up with "a shard has no leader", and advice to check the network. The tests' relays own their folders, and so never met this.
With both files in `data_dir`, as the guide and `--help` now say, it worked at `26ec7055`. The admin's `restart` then left out a member whom she had removed after the backup, and the other member read on.

Left as they are: the relay's log says nothing of a permit that it passes over, and `await-restore` stays after the restore. A relay that was restarted with it came back.

### Nine relays under load

`audit/promises/rolling_upgrade.py` ran once, with seed 914767402, on the same debug build as the upgrade above. That was from before backups and 32,768 seats were merged.
Nine relays were upgraded, rolled back and upgraded for good, and the busiest leader was killed in the middle, while 2,000 devices sent 500 messages a second. The load average on 32 cores was 59 to 123.

**Every promise held, and the longest stall was 995 ms,** against a limit of 3 s. It came while a node was upgraded. The kill cost 355 ms, the longest roll-back 827, and a step with no action 388.
All 105,610 sends were acknowledged, nothing was owed at the end, and both checkers passed the run. [An earlier run](edges-upgrades-and-what-is-left.md#not-measured) had stalled for 5.0 s at a load of 109, which this one does not explain.

## Changed tests

These were read, and not run or mutated.

| Change | Verdict |
|---|---|
| Thin links in `gathering.rs`: an excess p99 under 100 ms became at most 1.25 times that of a cluster that never gathered, plus 10 ms | **Sound, with two blind spots.** The control has the same seed, entries and links, and the test also demands that all nodes serve and that the shards spread. By [the recorded figures](../decisions/a-small-federation-has-one-leader-a-region.md#when-to-gather) the limit is 21 ms with large entries, which is stricter. With small ones it is 325 ms, which is looser, but the control itself takes 252. Nothing bounds the control, so what slows both passes. And the first 4 s, in which gathering does its harm, are held only to serving. |
| `f0d518ad`: 14 people's padded removals became 14 for each MiB of the limit | **As strict.** The limit had doubled, so 14 no longer overflowed it. The test of batches asserts that they overflow. That of the succession does not, but shares the number. |
| `da105651`: a flood of Creates may hold 92 MiB, not 88 | **Looser by 4 MiB, with cause.** The largest tree grew by 14 MiB. The flood is 61 requests of 1 MiB and one of 28, so 89 cannot fit the old limit. |
| `da105651`: a flood of Claims may have 32,769 errands, not 16,385 | **No change in effect,** though the commit does not mention it. It follows the allowance, which doubled. But the flood has only 7,936 Claims, so neither number tests that. `one_persons_claims_enter_the_log_at_a_bounded_rate_whatever_their_devices` is the allowance's test. |
