# An order to send history is a debt

**The problem.** An order ended when its last parcel was *queued*. A refusal began it again five times, and then dropped it. The taker knew only of the parcels that had come. So `devices share && devices revoke-this` could succeed and lose everything (XD9, EH2), and a half-finished link looked finished (XF3, XD12, XD13).

**The rule.** If `share` and `revoke-this` both succeed, the taker gets everything, or reports a loss.

| Who | Does |
|---|---|
| The giver | Says that it owes history, before the first parcel. Keeps what each queued parcel holds until the log has it, and owes that again if it fails. Says that it has paid once the log has them all. |
| The taker | Shows that it is receiving from the first word to the second. Reports a loss if the giver is revoked in between, or the channel has a gap. Gives a receipt once all is in its store. |
| `revoke-this` | Is refused while the relays refuse a parcel, or while a taker that is over a week old has given no receipt. |

None of the options that were passed over was built.

| Option | Why not |
|---|---|
| A flag in each parcel's note, for whether more follows | The last parcel can overtake one that fails, and a giver with no parcel yet could say nothing. |
| A receipt before every `revoke-this` | `share && revoke-this` would stop working for a new phone, which takes a revoked sender's parcels anyway. |
| Holding up one device's revocation of another | It may be stolen. That only warns, and is the way out of each refusal above. |
| Counting a gap as a loss only while history is owed | All of an order, its first word too, can lie in the gap. So a device that was away for over 30 days is told of a loss even if it missed only read marks. Its groups then have gaps too, which sharing again fills. |

**What attacking the design found.**

- A group in which the sibling's addition is refused would have been owed for ever. It is now sent with no seat, once that addition has ended.
- A rollback can lose parcels that the log had. An order whose channel is frozen before its receipt begins again.
- After a refusal one parcel is tried at a time, after 15 s, and then up to an hour apart. Each new command tries at once.

**Formats.** Three new notes, which `598afa08` passes over. It gives no receipt, so a giver has to be revoked from there if that taker is over a week old.
