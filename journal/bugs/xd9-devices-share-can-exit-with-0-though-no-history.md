# `devices share` can exit with 0 though no history was sent

Bug: XD9

Found by: the independent test of a person's devices at `598afa08`. What follows is of that commit.

**How it showed.** `devices share` can exit with 0 though no history was sent.

- **Steps.** The relay has room for messages but not for files. Run `devices share NEW && devices revoke-this`.
- **Expected.** A code other than 0, so that the old phone is not revoked.
- **Got.** Both exit with 0, and the JSON shows success. The new phone has none of the history, even once the relay has room. One line on standard error advises `devices share` on a device that has the messages, which is now revoked.
  A used-up `files.person_mib_per_day` and `files.total_gib = 0` did the same, in one run each.
- **Breaks.** D55.
- **Cause.** `crates/chat/src/siblings.rs:151` tries five times at once and drops the order. `crates/cli/src/member/devices.rs:223` then finds nothing to wait for. The loss is only a warning, at `session/leftovers.rs:75`.
- **Rule.** History that is refused is an outcome of the command, and an obstacle to revoking this device.

**Fix.** What a refused parcel held stays owed, and is tried again with a backoff. `devices share` exits with 4 and gives the relays' reason, and `devices revoke-this` with 3. See [the decision](../decisions/an-order-is-a-debt.md).

**Test.** `history_that_is_refused_stays_owed_and_holds_up_its_senders_revocation`, and `audit/bugs/device/xd9_share_succeeds_with_no_history_sent.py`.
