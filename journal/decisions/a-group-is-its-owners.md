# A group is its owners, and no type in the client has over 20 fields

## The problem

`Group` had 41 fields, and 22 files could change any of them. `tidy` capped files and not types, so each new rule went into a new
file with another `impl Group`. Four fields of two types said who was being removed. A device that must not send held a full `Member`,
and only care kept it from encrypting. Ordinary messages were shown from among the code for lost epochs.

## What was done

| | Before | After |
|---|---|---|
| Fields of `Group`, `Device`, `Context` | 41, 32, 27 | 20, 20, 19 |
| Files with `impl Group` | 22 | 8 |
| Its methods, and their lines | 253, 3,704 | 198, 2,567 |

The crate grew by about 1,800 lines: accessors, signatures that name what they need, and the new files' heads.
No type is excused from the cap. The generated wire types are in another crate.

| New owner | Its job |
|---|---|
| `Standing` | The membership. It changes in one method, which wipes the keys that are left behind |
| `ReadKeys`, `Reader` | Keys that read. Neither gives out the `Member` inside, so nothing can encrypt with them |
| `Seats` | The seats on offer, and those that have ended |
| `PendingRemovals` | Who is going. It returns the losses that a record comes to |
| `MemberChecks`, `TreeDoubt`, `Blame` | What the nodes must attest, whether a tree is believed, and the evidence for a reseat |
| `EpochRecovery` | The escrow, the delayed messages and their notes |
| `Worklist`, `Wake`, `Presence`, `Skew` | In the device: which groups need attention, the timer, whether to connect, and the clock |

`Turns` now answers an invitation itself, from facts that it cannot change, and returns a `Setback`. `Claims` takes its own answers.
The fields of `Feed`, `Prefetch`, `Breaker`, `Intents`, `Senders` and `PendingCommits` are private, and the outbox's are private to `send`.
Each owner's `repeat` timer is still open to the group, which expires them together. `consent` is still open to the device.
`LinkFacts`, in the context, is only a record of measurements.

After the last move, 150 seeds of the simulator had the same trace hashes as before the first. No stored byte changed, as postcard
writes a nested struct as its fields.

## Options

- **Six owners, one for each folder.** This was the first plan, and was dropped on reading the calls. `Intents`, `Claims` and `Turns` are each
  used from several kinds of input, and so are `Feed`, `Prefetch` and `Breaker`. A type around each three would have been mostly forwarding methods.
- **One file of dispatch.** What spans owners is 2,000 lines, so it is one folder with a file for each kind of input.
- **Recovery returns a list of what to show.** That would allocate for each message, and would act on a revocation only after a Want that
  followed it. So it borrows a `Delivery`, which holds only the parts that a message can change.
- **Erasing keys by touching their parts,** to be rid of the list of deletions. A batch would then delete a new seat's keys just after
  writing them under the same names. The list stays, inside `Standing`.

## What was deleted

- Device formats 23 to 26 and sequencer formats 11 to 13, which no release wrote. They are now refused. Each step's effect remains.
- `Config::reads_pages`, and the path that kept every page in memory. A device with no store still leaves a flood with the relays, and release
  `414cbc76` did so with a store. The tests that crash a device while it fetches such messages need a way to make that store, so
  `Config::leaves_ciphertexts` exists under the `dealer` feature alone.

These look as if they only served older programs, and stay:

| What | Why |
|---|---|
| `Content::Name`, `parting`, the deferred succession, doubted departures | Logs and stores hold what they read |
| `SentAhead` | Forgetting it would use a message key twice |
| The native store's `unindexed` note | Without it, what 0.1.0 appends during an upgrade would never be found |
