# The package is made by debhelper, and never restarts a relay

## The problem

Installing a relay took a checkout and seven commands. The program and the web app shipped without the notices that their libraries' licences ask for, and the systemd unit had never run.

## The choices

| Question | Options | Choice |
|---|---|---|
| What packs it? | `dpkg-deb` alone; `cargo-deb`; debhelper; a source package for Debian's archive, which needs a package for each of some 250 crates. Only debhelper was built | debhelper, on a program that Cargo has built. It writes the scripts for the user, the folders and the unit, finds the C library's version, and needs nothing compiled |
| Does an upgrade restart the relay? | Debian's habit is that it does | No. Unattended upgrades could then restart a majority at once |
| Does a purge delete the data? | The same | No. A node's keys and its share of history may be the last copy |
| Where do the notices come from? | Standard texts, by each crate's declared licence; or the crates' own files | Their own, which hold the copyright lines and the notices of bundled C code. `scripts/licence-notices` does npm's packages too. Three crates have no file, and are listed with their declared licence |
| What is the check? | A new script, or the demo | The demo, which checks its every step already. `scripts/check-install` plays it in a new Debian, or after `cargo install --git` |

`cargo install` gives only the program. Building the web app from `build.rs` would make every build need Node.js and a WebAssembly target.

## What the checks found

- **The unit's reload needs `/bin/kill`,** which a minimal Debian lacks. `systemd-analyze verify` had passed on a developer's machine, and failed in the new root. The package depends on `procps`.
- **With `--no-start`, debhelper neither stops the unit on removal nor reloads systemd.** We had guessed that it did. Two short scripts of ours do.
- A copy in `/usr/local/bin` or `/etc/systemd/system`, as release 0.1.0's guide made, would hide the package's. Installing says so.

The unit then ran under a real systemd, in an emulated Debian 12 with one relay, by the guide's steps. It served devices through a reload, a reinstallation, a restart and a `kill -9`, and kept its votes through the last two.
A purge stopped it, and left its data. `lintian` has no error or warning.

`scripts/check-install` passed with release builds: the package at `2ffd9cd5`, which is 12.9 MB, and `cargo install --git` at `eba12e10`.
Do not seed that second build with another checkout's target folder, as we first did. Cargo took the stale crates for fresh ones, and failed to compile.
