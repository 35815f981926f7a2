# The client is three crates, and its core is eleven layers

## The problem

One crate held a device's core, what people see of it, and the driver on tokio and SQLite. It had 35 loose files at its top, and
some 50 side by side in `group/`. Nothing showed which of them a newcomer could ignore, or kept a screen's code away from keys.
The core also knew of its driver, through `cfg(feature = "native")`.

## What was done

Only moves and renames, by a script, so that it could be replayed on the newest code while others were changing that.

- `hawser-device` is the core, `hawser-chat` is what people see and do, and `hawser-client` is the native driver.
  The last exports the other two's names, so programs change nothing.
- The core is [eleven layers](../../ARCHITECTURE.md#the-devices-layers). `tidy` refuses a use of a later one, and a module that is in none.
- `group/` has six folders. Among them the order is `send`, `checks`, `changes`, `membership`, `recovery`, `log`.
  They hold files only: `Group` still has all its fields. What was `pub(super)` there is now `pub(in crate::group)`, which is the same reach.
- What only a sibling crate needs is public but hidden from the documentation: two `internal` modules, which `hawser-client` does not export, and some methods.

| Was | Is |
|---|---|
| `Group::known`, `knocked`, `delving` | `unverified_rejoin`, `join_sent`, `wants_oldest_tree` |
| `Aim`, `snag`, `Pedigree` | `IntentKind`, `partial_failure`, `KeyOrigin` |
| The modules `storage`, `shared`, `shares` | `history_limit`, `verification_cache`, `sibling_additions` |
| `Held`, the inbox's `Hold` | `DelayedMessage`, `RetentionLease` |
| `Uploads::unverified_rejoin` | `recheck_parts` |

The types `Storage` and `Shared` keep their names, which are public. So do the store's keys.

## Options

- **A fourth crate for the driver,** with `hawser-client` only a list of names, would separate nothing more.
- **`pub(crate)` throughout `group/`** is shorter, but would have opened a group's parts to the whole device.
- **Exporting the core by a glob** needs no upkeep, but would have carried `internal` along. So a new public name is listed twice.

## What could not go where it belongs

The first plan gave each file a folder by its subject. That makes cycles, because `Member` holds state from `send`, `checks` and
`changes`, while files on those subjects reach back into `Member`. These wait until the folders have types that own their state.

| File | By subject | It is in | Because |
|---|---|---|---|
| `draft`, `turns` | `changes` | `group/` | They use `Member`, which holds the memory of `newcomers` |
| `posting` | `send` | `group/` | It reads `Membership` |
| `delayed_message` | `recovery` | `group/` | `name`, in `changes`, uses its `Heading` |
| `want` | `recovery` | `send` | `Content` holds a `Want` |
| `provenance` | `checks` | `membership` | It reads `Membership` |
| `skips`, `senders` | `membership`, `log` | `checks` | `delayed_message` uses the one, and `unverified_rejoin` the other |
| `seat`, `reseat` | `membership` | `log` | They use `Feed`, `Escrow` and `draft`, and the log calls them |
| `downloads` | `files` | `device` | It uses `Context`, which holds the uploads |
| `device/blocking`, `device/requests`, `group/consent` | `consent` | Where they were | They are methods of `Device` and `Group` |

## That nothing changed

DIGESTS
