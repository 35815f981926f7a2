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

An earlier form of this package and its unit ran under a real systemd, in an emulated Debian 12 with one relay. It served devices through a reload, a reinstallation, a restart and a `kill -9`.
Today's unit, with its limits on swap and core dumps, has only been through `systemd-analyze verify`.

## One command to try it

`hawser start DIR` founds one relay on loopback, runs it in its own process and prints a link.

| Question | Options | Choice |
|---|---|---|
| How many relays? | Three, as the demo has, which needs a supervisor and three disks' reserves | One. `make demo` shows failover |
| Where is the app? | Built into the program; a path fixed at build time; beside the program | `../share/hawser/web`, which fits the package, the archive wherever it is unpacked, and the image. It is not written into the config, so a later installation of the app takes effect |
| When does it invite? | Only as it founds | Until that person has enrolled, as a first start may be cut short |

`scripts/check-install dist` passed in a new Debian 12, with a development build of the program: the package, then the archive, then the wheel. No Docker engine was at hand, so the image has never been built.

## The administrative port and the metrics

The port's HTTP is now `hyper`'s, and the metrics' text is the `prometheus` crate's. `prometheus-client` was the first choice, but it is made for OpenMetrics, whose counters' types are declared under other names than those that we have published.
Neither swap shortened the code by much. The rules for callers' places are still ours, as no server's own limit keeps a place for the operator.
