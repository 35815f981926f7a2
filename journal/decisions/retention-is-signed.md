# Retention is signed by the authority, and a shorter one waits

**Problem.** Thirty days was a constant, used in four places on the relay and six on the device. An operator with full disks had
no way to free any. Making it a setting is harder than it looks, for three reasons. A sweep must drop the same records on every
node. A device raises an alarm when told that records under half the period old have expired. And it deletes a key package's secret
once no Welcome made with it can still be fetched.

| Option (only the last was built) | Why not |
|---|---|
| A key in `relay.toml` | Nodes would apply one log differently. If the leader put its own value in each sweep, one mistyped file would erase history the first time that node led. |
| In `federation.toml` and invitations | It could never change for devices that exist. |
| In the log, and the relay tells devices | A lying relay says "two days", and the alarm is worthless. |
| **In the log, signed by the authority** | The authority's key is needed, as it is for revoking. |

Shard 0 orders the changes, and each other leader copies the latest into its own log before it sweeps. Sweeps did not change.

**Shortening.** A message that was acknowledged under thirty days was promised thirty. Expiry goes oldest first, so "the new period
applies to new messages only" is exactly "the new period takes effect in thirty days". That is the default. It is useless to an operator
whose disks are full today, so `--accept-loss` applies it at once.

**Lengthening.** A device sees only the latest statement. After 30, 3 and then 30 days again, it would take a true ten-day gap for a
lie. So each statement carries a floor: the time before which records may have gone under any earlier one. The floor allows an hour
for the change to spread. Relays ignore it, or that allowance would make them drop an hour early.

Devices used to store, with each key package, when to delete it. A device that was offline through a change to 200 days would
have deleted the secret on connecting, a moment before fetching the Welcome. They now store when the package stops being usable,
and work out the rest from the retention in Ready.

**Not solved.** A relay can withhold a statement from a device that reaches no other. One that was not told of a longer period
detects only the lies that it would have before. Putting the statement in invitations would cover new devices, but they must fit a QR code.
