# The code uses the field's terms, and published names stay

**The problem.** A review followed one message from send to decrypt, and met 29 private terms. Most were metaphors for things that MLS, Raft or networking already name.

**The choice.** One script changed identifiers, file names and comments, while no other branch was open. The same step moved the test machinery to `testing/`, grouped the archive's modules and sorted this journal.
The script is `scripts/rename` in the history. It has no use afterwards, so it was removed.

| Was | Is | Was | Is |
|---|---|---|---|
| wish | intent | desk | `CommitScheduler` |
| errand | operation | reign | `LeaderState`, leadership |
| `Lie` | `RelayMisbehaviour` | the sequencer's `Grant` | `TurnTerms` |
| `Doubt` | `UnverifiedRejoin` | bench | `TurnBackoff` |
| habits | `GroupPreferences` | `Holds`, respite | `RejoinPriority`, cooldown |
| scribe | `TimelineWriter` | `Accused` | `SuspendedProposals` |
| `Said` | `MessageView` | latecomer | starved sender |
| letter | pending message | canvass | presence query |
| the client's `Standing` | `Membership` | rations | `JobQuota` |
| `Footing` | `MemberMetadata` | meter, `Allowances`, `Pace` | `RequestLimiter`, `FileLimiter`, `RateLimiter` |
| rescue | epoch recovery | `Congestion` | `ReplicationWindow` |
| the client's `Offers` | `PendingCommits` | `Shares`, `Holdings` | `QueueQuota`, `SessionMemory` |
| `Chance` | `DeviceRng` | lobby | `HandshakeLimiter` |
| `Repeat` | `RetryTimer` | `Capture` | `ShardSnapshot` |
| outlet | `DurableOutput` | the relay's `Pulse` | `BatchTimer` |
| tenure | `DeviceSession` | a node's `Standing` | `NodeState` |
| the client's `Pulse` | `Keepalive` | the cluster's `Shard` | `Replica` |
| patience | timeout | the roster of nodes | node list |
| steward | `SegmentCoordinator` | beacon | node heartbeat |
| `Keeper` | `RegionCache` | summons | `RecoveryVoteRequest` |
| `Survey`, `Audit` | `InventoryPoll`, `LocalInventory` | succession | reconfiguration |
| `Inspection` | `StartupScrub` | `Slack`, `Strain` | `DelayedAck`, `AdaptiveTimeout` |
| `Arrivals` | `RestartBarrier` | witness | restart marker |

**What stayed.** Seat, turn, reseat, warrants, departure, stock, shelf, referral and Want are in the published schema or protocol, and renaming a message would break every client's generated code. Pulse, keeper and standing are in settings, metrics or JSON.
[The glossary](../../docs/glossary.md) has them. The review proposed `ChangeRequest` for a wish, but "request" already means a message to a relay and a stranger's group, so we chose "intent".

**What a word-for-word change gets wrong.** The compiler found the clashes of types. It cannot find these, so we searched for them:

- A browser stores its notes as JSON, and its page sends requests by name. Renaming the field `errands` would have made every stored profile unreadable. Such names are pinned by `serde(rename)`.
- A new name can shadow another in the same function, as `timeout` would have in three places.
- The mutants are patches, and had to be made again.

**The check.** The simulator hashes every frame that is sent, and its time. Before and after, 1,000 seeds gave the same hashes: 700 ordinary ones, and 100 each of `--crowd`, `--hostile` and `--small-disks`.
One test failed, because the kept store's reading is `Debug` text with the name `Doubt` in it. It now maps that name back.
