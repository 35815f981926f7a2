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

`hawser-sim replay SEED` prints a digest of every frame of a run, with its time and link. It was run on `bc9f4268` and on the move,
which is that commit's child. All 60 runs passed, and gave the same digest before and after.

| Seed | Plain | `--hostile` | `--people` |
|---|---|---|---|
| 1 | `7dc849944b437475` | `e3aabc46cdd10ef1` | `ac9134f125fe7ccc` |
| 2 | `72b5870a8c349a32` | `1a5f22e005d25a54` | `97d760576e487435` |
| 3 | `65b049a30d70cace` | `02867319e22854a3` | `1686d9a77f901826` |
| 4 | `c12e273b28562fa2` | `3549fc394cbf48e0` | `bff8b90557be8112` |
| 5 | `23314f3f0483f49c` | `6749f129c05fc5d4` | `30fea8d98c81ff93` |
| 6 | `053f93b484ab0c2a` | `bb580800c92b8082` | `3203fc684b09b7d7` |
| 7 | `d709292843fdd3f3` | `707f7636963692fc` | `61bc0ddfedc5278d` |
| 8 | `73fdc374c6875d75` | `caee9bb7aae6e8ed` | `465b9a7d9fbf14a4` |
| 9 | `73e62dbf67794676` | `e77f32b6716c84c7` | `c181c23941fa0ef1` |
| 10 | `0e3e136eb02fd099` | `77de6d717920b3c6` | `7b524fdc9e896325` |
| 11 | `27c5e3f7aee949b8` | `8112c46c7e8c725c` | `2667416e40d789eb` |
| 12 | `2de6f05cb4bd295e` | `c8157457142da615` | `a9139817166ceae1` |
| 13 | `124b8b16d599534e` | `1eaa8a60f0dc9c1f` | `30e1bd5558220ce3` |
| 14 | `93bd6c5112b12d64` | `3f3de7ff76c2f234` | `105620f4a7b1de4a` |
| 15 | `46317c5e729c990e` | `35fd8c642d1e722b` | `43222aad6ff4ede7` |
| 16 | `f4f324c463117f5a` | `060a44abc6f5a2bc` | `f6ba00d9e334f305` |
| 17 | `a021d28c8e61b824` | `1a273584c96e05aa` | `99497c354da62105` |
| 18 | `28cf9a8233c398de` | `425ed08d398375a2` | `d9379798942cb2da` |
| 19 | `3adb04e2d86d8ea4` | `8601bbd92009fe5b` | `449d4ac61271db7e` |
| 20 | `fedbf32b9121f001` | `effa15f4853909a4` | `0da319d414d2a195` |

The digests do not cover the native driver or the browser's history, which have their own tests.
Release builds are optimised across crates, so the division should cost no speed there. That was not measured.
