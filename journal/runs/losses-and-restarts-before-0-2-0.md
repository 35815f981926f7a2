# Lost nodes and full restarts before 0.2.0

These runs are of the commits that they name, or else of builds before release 0.2.0. The bugs and limits are given as they stood then.

## After a loss

This is a scaled simulation under steady traffic, with 2.44 TB on each 4 TB disk. [Harborline's disks](../../docs/operations.md#sizing) are about as full. The command is
`cargo test -p hawser-archive --test archive losses::harborline -- --nocapture`. It stores a whole day at once, and so refuses messages sooner than relays would.

| Dead of 40 | Remedy | Fullest disk at any time | In the end | More that history then outlasts | Messages wait |
|---|---|---|---|---|---|
| 14 | `replace` | 2.87 TB | 2.44 TB | 24 | No |
| 14 | `declare-dead` | 3.24 TB | 3.04 TB | 10, and 13 once it is recoded | No |
| 14 | None, for 35 days | 3.51 TB | 3.13 TB | 10, and 19 once the older history has expired | Yes |
| 19 | `replace` | 2.96 TB | 2.36 TB | 24 | Until it is complete |
| 19 | `declare-dead` | 3.31 TB | 3.15 TB | 5, and 8 once it is recoded | Until they are declared |
| 19 | None, for 35 days | 3.51 TB | 3.21 TB | 5, and 19 once the older history has expired | Yes |

`losses::every_count -- --ignored --nocapture` tries every remedy for every count of dead nodes on 3 to 40, in about ten minutes.
`LOSSES=1 scripts/operate` follows these steps on real relays, under load and the checker. On a busy machine, its longest waits were [up to 3.9 s](../runs/the-eased-checks-were-looked-at-again.md#two-goals-that-are-still-missed).

## How long a restart takes

A node lists every fragment before it is ready, and a full one has about 2.5 million. To time that on your own disk, as root:

```sh
cargo build --release --bin hawser --example segments
scripts/time-restart /mnt/scratch        # needs 20 GB, and a quarter of an hour to make the fragments
```

| From starting to ready, on 8 cores and ext4 | Cold page cache | Warm |
|---|---|---|
| Local SSD | 24 to 30 s | 10 to 13 s |
| Held to 3,000 operations and 125 MiB a second | 38 s | 14 s |

A cold start makes 76,000 reads, of 1.6 GB in all. This is one relay with few groups, so it leaves out reading a large
population's snapshots, and catching up on what was missed. [The journal](../decisions/a-full-node-restarts-in-time.md) has the runs.
