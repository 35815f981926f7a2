# The journal

Why Hawser is as it is: each problem and how we knew, the options with their numbers, the choice, and the wrong guesses.
It has [decisions](#decisions), [runs](#runs) and [bugs](#bugs). Each entry was written at the time, so where one differs from `docs/`,
believe `docs/`. Many use [names that the code has since dropped](decisions/the-fields-terms.md).
- [A restart waits for whoever could have removed somebody](decisions/a-restart-waits-for-its-witnesses.md)
- [The package is made by debhelper, and never restarts a relay](decisions/the-debian-package.md)
- [One pure function says whether a message may be encrypted, and why not](decisions/one-permit-to-encrypt.md)
- [Each kind of payload is described once, and an older device can pass one over](decisions/each-kind-of-payload-is-described-once.md)

## Read these first

1. [A group is one log, and the log is the only acknowledgement](decisions/one-log-per-group.md)
2. [The relay validates commits, and so sees the roster](decisions/public-handshakes.md)
3. [The gate runs before the append, on the leader's own tip](decisions/gate-before-append.md)
4. [A removal is a signed request, not an MLS proposal](decisions/removals-are-warrants.md)
5. [A storm is folded and then repaired, and a device asks before it builds](decisions/fold-rather-than-race.md)
6. [We wrote the MLS engine, on a persistent tree](decisions/own-mls-engine.md)
7. [Every node votes in every shard, on an unmodified Raft whose clock we keep](decisions/every-node-votes.md)
8. [A replica's id lives only in memory](decisions/every-restart-is-suspect.md)
9. [Every node computes its own fragment, and the log holds only seals and manifests](decisions/fragments-are-computed-not-sent.md)
10. [A device saves before it speaks, and retries by forgetting](decisions/device-saves-then-speaks.md)
11. [What a release stored opens in every later one](decisions/stored-formats.md)
12. [Simulate the whole system, and judge it only by what devices saw](decisions/simulate-the-whole-system.md)

## Decisions

### Keys

- [We wrote the MLS engine, on a persistent tree](decisions/own-mls-engine.md)
- [Members share a commit's validation, and save only what changed](decisions/members-share-commits.md)
- [Signatures have one rule, with faster checks in front of it](decisions/one-rule-for-signatures.md)
- [Test the MLS engine's refusals with a second implementation that validates nothing](decisions/forge-with-a-second-model.md)
- [The fuzzer grows a history from its end, and remembers the rest](decisions/histories-grow-from-the-end.md)
- [A device's randomness forgets its past](decisions/randomness-forgets.md)

### The protocol

- [A group is one log, and the log is the only acknowledgement](decisions/one-log-per-group.md)
- [The relay validates commits, and so sees the roster](decisions/public-handshakes.md)
- [The gate runs before the append, on the leader's own tip](decisions/gate-before-append.md)
- [The gate takes messages from the last few epochs](decisions/a-short-window.md)
- [A device's flight covers a round trip](decisions/a-flight-covers-a-round-trip.md)
- [A removal is a signed request, not an MLS proposal](decisions/removals-are-warrants.md)
- [An addition outlasts its asker's connection](decisions/additions-outlast-their-askers.md)
- [The authority stays offline: an invitation is a one-time key](decisions/offline-authority.md)
- [A clerk is a delegated key, and a roster is applied by comparing](decisions/clerks-and-rosters.md)
- [A recovery code is a numbered invitation, whose device revokes the others](decisions/recovery-codes.md)
- [A person is an account with a list of devices, and a leaf carries no chain](decisions/accounts-are-device-lists.md)
- [A majority of the nodes attests each device list](decisions/a-majority-attests-device-lists.md)
- [The nodes sign their own number](decisions/the-nodes-count-themselves.md)
- [A sender asks the nodes about its group's members once a day](decisions/senders-recheck-members-daily.md)
- [A large group's members are checked in pages that are named by range](decisions/members-are-checked-by-range.md)
- [A newcomer takes any checked member's word, or else checks all in batches](decisions/a-newcomer-takes-a-vouchers-word.md)
- [A group's roll is its leaves' owners, and entries for what the leaves do not show](decisions/the-roll.md)
- [The timeline names who asked, not who committed](decisions/the-timeline-names-who-asked.md)
- [Lookups write nothing, and a join is a Claim and a commit](decisions/lookups-write-nothing.md)
- [A crowd is seated before its enrolments are confirmed](decisions/a-crowd-is-seated-before-it-is-confirmed.md)
- [The gate keeps a message out until whoever is due has a seat](decisions/seating-comes-before-sending.md)
- [A revocation is confirmed once every shard has acknowledged it](decisions/shards-acknowledge-revocations.md)
- [A revocation is countersigned, and members pass it on](decisions/revocations-are-countersigned.md)
- [A removal of a person covers devices that its signer never saw](decisions/removals-cover-siblings.md)
- [A wish has a position in the log, and a removal goes ahead of the backlog](decisions/wishes-have-positions.md)
- [A group's name is part of its state](decisions/names-are-group-state.md)
- [Every client speaks protobuf over WebSocket over TLS](decisions/one-protocol-for-every-client.md)
- [Public trees live in history, not in the replicated state](decisions/trees-in-history.md)
- [A tree that history has lost comes back from a member](decisions/members-resupply-lost-trees.md)
- [Whether a push is due is a function of replicated state](decisions/push-is-derived-from-the-log.md)

### Storms and decay

- [A storm is folded and then repaired, and a device asks before it builds](decisions/fold-rather-than-race.md)
- [A crowd is folded a subtree at a time, by one of its own](decisions/fold-by-subtree.md)
- [A device that wastes a turn sits out for a while](decisions/wasted-turns-are-benched.md)
- [A group holds 32,768 devices](decisions/a-group-holds-32768-devices.md)

### The cluster

- [Every node votes in every shard, on an unmodified Raft whose clock we keep](decisions/every-node-votes.md)
- [A replica's id lives only in memory](decisions/every-restart-is-suspect.md)
- [A cold start is an election that must be unanimous](decisions/cold-starts-are-unanimous.md)
- [All damage to a log is found when the node starts, and costs it only that log](decisions/damage-is-found-at-the-start.md)
- [Replicas compare logs before anyone stands](decisions/candidates-stand-in-turn.md)
- [Where a stall's time goes, and an oracle for it](decisions/where-a-stalls-time-goes.md)
- [An edge holds nothing, and a new relay means a new greeting](decisions/edges.md)
- [Devices move sooner, on the same timers](decisions/devices-move-sooner.md)
- [Election timers stand still while votes wait for a disk](decisions/elections-wait-for-disks.md)
- [`raft` is pinned at 0.7.0, and three of its later fixes are made outside it](decisions/raft-is-pinned.md)
- [Votes change only when history has moved, and the nodes decide when that is](decisions/votes-wait-for-history.md)
- [An old list of nodes expires, and then only the operator can resume it](decisions/old-lists-expire.md)
- [Draining is advice, and a running relay always shows a device the way](decisions/draining-is-advice.md)
- [An operator's order is a compare-and-set on the list's version](decisions/orders-are-compare-and-set.md)
- [A verdict on history is dated, and the operator waits for one newer than the question](decisions/verdicts-are-dated.md)
- [A node is not ready, and has no vote, until it holds its share of history](decisions/ready-means-repaired.md)
- [Only readiness waits for a node's history](decisions/only-readiness-waits-for-history.md)
- [A repair lasts as long as it makes progress, and a holder that cannot look says nothing](decisions/repair-under-strain.md)
- [Devices connect elsewhere before a relay lets them go](decisions/devices-move-before-a-relay-goes.md)
- [An operator proves itself with a certificate of its own](decisions/operators-have-a-certificate.md)
- [An order names its node by a random uid, and the operator's folder is only a copy](decisions/orders-name-a-uid.md)
- [A page needs no relay to be alive, and no single relay can send a false one](decisions/pages-need-no-relay.md)
- [Settings that must match are compared, and the one that may change takes its least value](decisions/settings-that-must-match.md)
- [The guide's sizes come from a command, and the command's costs from measurements](decisions/sizes-are-computed.md)
- [A cluster has one phase](decisions/a-cluster-has-one-phase.md)
- [A record names its branch, and no date decides](decisions/a-record-names-its-branch.md)
- [Frozen groups are paid for by those who report them](decisions/frozen-groups-are-paid-for-by-their-reporters.md)
- [Each branch has its own generations](decisions/each-branch-has-its-own-generations.md)

### History

- [Every node computes its own fragment, and the log holds only seals and manifests](decisions/fragments-are-computed-not-sent.md)
- [Redundancy is bought only with space that is there, and the dead count as part of the minority](decisions/redundancy-within-a-budget.md)
- [A node that joins gets one more row of the code, and nothing is recoded](decisions/codes-are-extended.md)
- [A node that lacks fragments shares them out among all the others](decisions/every-node-rebuilds.md)
- [A stream's runs are indexed by a tree stored in the archive itself](decisions/streams-are-trees-in-the-archive.md)
- [A keeper holds whole segments as plain files, not runs in fjall](decisions/keepers-are-plain-files.md)
- [Each region keeps the last 16 hours, across restarts](decisions/a-region-keeps-the-night.md)
- [The group that the user has opened is served first](decisions/an-open-group-goes-first.md)
- [A region's relays share out backlogs, and a crowd reads one page at a time](decisions/backlogs-are-shared-out.md)
- [History crosses once: each relay keeps its region's shards, and a group's readers share an edge](decisions/history-crosses-once.md)
- [The worst morning is played by crews, who share a night](decisions/the-worst-morning-is-played-by-crews.md)
- [A file's parts overlap, and QUIC ignores a radio's losses](decisions/files-fill-the-link.md)
- [Sealed history has its own threads and connections](decisions/history-has-its-own-threads.md)
- [Small codes evaluate the erasure locator directly](decisions/small-decodes-skip-the-whole-field.md)
- [After a long stop, what was in flight is kept for thirty days more](decisions/thirty-days-from-the-acknowledgement.md)
- [A device proves a rollback with the authenticated time of its last record](decisions/devices-prove-rollbacks.md)
- [A time is believed only if a majority of clocks showed it at one moment](decisions/clocks-must-agree-at-one-moment.md)
- [The agreed time is a value that clocks reported, and is not extrapolated](decisions/agreed-time-is-not-extrapolated.md)
- [A full disk is waited out, and the cluster takes what a majority has room for](decisions/full-disks-are-waited-out.md)
- [A relay never waits for its log](decisions/diagnostics-never-block.md)
- [The check, status and alerts cover what browsers see](decisions/health-covers-what-browsers-see.md)
- [Retention is signed by the authority, and a shorter one waits](decisions/retention-is-signed.md)
- [A node with 2.5 million fragments restarts in time, so it still checks every one](decisions/a-full-node-restarts-in-time.md)
- [A file is sealed parts, and each part is a segment that never enters a log](decisions/files-are-segments.md)
- [A gateway peeks, and never asks for a page twice](decisions/a-gateway-peeks-and-never-asks-twice.md)
- [Lateness shrinks a reader's demand](decisions/lateness-shrinks-a-readers-demand.md)

### Speed

- [Messages are packed, and history is not](decisions/messages-are-packed.md)
- [Every hop is packed, and the log stays as it is](decisions/every-hop-is-packed.md)
- [Native devices use one QUIC stream, and busy ones acknowledge once a second](decisions/quic.md)
- [The write limit follows the mean queueing delay](decisions/the-write-limit.md)
- [Devices acknowledge less often, so that records wait less](decisions/fewer-acknowledgements-and-a-higher-floor.md)
- [One slow machine must not make the tail](decisions/one-slow-machine.md)
- [Messages gather for a device that nobody is watching](decisions/unwatched-messages-gather.md)
- [A device that cannot keep up falls behind, and is served from history](decisions/one-path-for-live-and-catch-up.md)
- [A gateway works in rounds: all live traffic, then a share for whatever can wait](decisions/gateway-rounds.md)
- [One frame a peer a tick, on two connections](decisions/one-frame-a-tick.md)
- [A message waits once, for a pulse that all nodes share](decisions/one-wait-on-a-pulse.md)
- [Few leaders and idle followers pay for a pulse half as long](decisions/few-leaders-and-a-short-pulse.md)
- [One leader a region would halve the frames at light load, and a turn visits only what has work](decisions/one-leader-a-region-at-light-load.md)
- [A small federation has one leader a region, and routine items ride on other frames](decisions/a-small-federation-has-one-leader-a-region.md)
- [The node, its log and each gateway keep a thread of their own](decisions/threads-keep-their-tasks.md)
- [Consensus has a thread of its own, and the node sees it through a handle](decisions/consensus-has-its-own-thread.md)
- [Only busy relays rest, and fewer wake-ups save less than we thought](decisions/only-busy-relays-rest.md)
- [The leader sends to every node itself, and every node votes](decisions/leaders-send-to-everyone.md)
- [The leader sends to every node itself, and every node votes](decisions/leaders-send-to-everyone.md), half replaced by the next
- [A large entry enters each region once, and the region's nodes take turns to pass it on](decisions/regions-forward-the-log.md)
- [A leader sends only the head of its log, and a follower fetches the rest](decisions/followers-fetch.md)
- [A region that has fallen behind imports the log, and spares its last current node](decisions/a-region-that-is-behind-imports.md)
- [When every relay is full, idle devices give way](decisions/full-relays-evict-idle-devices.md)
- [Writes do not slow down for a region with a thin link](decisions/writes-slow-down-for-a-thin-region.md)
- [A restart reads each entry alone, on all cores, and replays a bounded log](decisions/restarts-under-load.md)
- [The state is paged and packed, and all that walks it is sliced or on a worker](decisions/a-month-of-churn.md)
- [Messages are applied in runs, with their cache misses overlapped](decisions/messages-are-applied-in-runs.md)
- [A stall is not a full link](decisions/the-quorums-wait-at-the-peak.md)
- [Devices give revocations back](decisions/devices-give-revocations-back.md)
- [A restored phone asks its groups what has changed](decisions/a-restored-phone-asks-its-groups.md)
- [A long addition goes in batches](decisions/long-additions-go-in-batches.md)
- [Relays bar what a list cannot end](decisions/relays-bar-what-a-list-cannot-end.md)

### Devices

- [The client is three crates, and its core is eleven layers](decisions/the-client-is-three-crates.md)
- [A group is its owners, and no type in the client has over 20 fields](decisions/a-group-is-its-owners.md)
- [One crate dials and listens: raced addresses, proxies, server names and reasons](decisions/dialling-and-listening.md)
- [Typed text is folded: loosely to find, strictly to select](decisions/typed-text-is-folded.md)
- [A list of people is read as CSV, and no column is guessed](decisions/lists-of-people.md)
- [A device saves before it speaks, and retries by forgetting](decisions/device-saves-then-speaks.md)
- [A refused message keeps its number, and a blank fills it](decisions/numbers-never-move.md)
- [Suspect a relay early, and leave it only when another answers](decisions/suspect-early-switch-late.md)
- [Only a device that is watched pings often](decisions/only-the-watched-ping-often.md)
- [Trees and large commits have a credit of their own](decisions/trees-and-commits-come-in-chunks.md)
- [A sleeping device pings only to keep its path open](decisions/a-sleeping-device-pings-seldom.md)
- [A used key is erased by overwriting its seed, in a row that never moves](decisions/seeds-that-never-move.md)
- [Processes pass the device between them, and all read one timeline](decisions/processes-pass-the-device.md)
- [Each group is caught up by itself, and the store says when](decisions/catching-up-is-per-group.md)
- [A device that is far behind saves commits before it reads messages](decisions/commits-are-fetched-first.md)
- [Commits and Welcomes outlast messages by two years](decisions/key-history-outlasts-messages.md)
- [An unsaved copy of the keys reads and sends ahead of a backlog](decisions/the-lead-is-a-copy.md)
- [The bindings only convert types](decisions/bindings-only-convert-types.md)
- [A device holds a relay to the retention that it presents](decisions/retention-is-what-a-relay-presents.md)
- [Edits, reactions and deletions are messages, and a conversation is a fold over them](decisions/conversations-are-folds.md)
- [Earlier history has positions of its own, and travels in parcels](decisions/earlier-history.md)
- [A native device's messages have a sealed index, and are erased when saved](decisions/messages-have-a-sealed-index.md)
- [A storage limit trims the oldest entries, and leaves a gap](decisions/a-limit-trims-the-oldest.md)
- [A backlog is decrypted ahead, and verified in batches on other threads](decisions/a-backlog-is-read-ahead.md)
- [A disappearing message's lifetime starts when it is shown](decisions/lifetimes-start-when-shown.md)
- [The page logs its words before the worker has them](decisions/the-page-logs-its-words.md) (WF3)
- [A message waits for the additions that were asked for before it](decisions/messages-wait-for-additions.md)
- [A file keeps its place among its sender's messages](decisions/a-file-keeps-its-place.md)
- [One tab holds the keys, and the database fences out the rest](decisions/one-tab-holds-the-keys.md)
- [A browser's values are sealed under seeds in a file, because IndexedDB forgets nothing](decisions/a-browsers-seeds-are-in-a-file.md)
- [In a browser, neighbouring values share a page, and joining stays on one thread](decisions/neighbours-share-a-page.md)
- [The page holds a stretch of the timeline, and joining checks certificates in batches](decisions/the-page-holds-a-stretch.md)
- [Everyday use of the web app: state that outlives a screen, and screens that say only what is known](decisions/everyday-use-of-the-web-app.md)
- [A push opens the web app at its message](decisions/a-push-opens-the-app-at-its-message.md)
- [What waits behind the read mark is kept beside its message](decisions/finding-what-woke-you.md)
- [What a browser says of itself is a hint](decisions/a-browsers-word-is-a-hint.md)
- [Where anyone may remove, admins are spared, so the last has a successor](decisions/anyone-may-remove-spares-admins.md)
- [Only the fixes of the unreleased work were kept](decisions/the-unreleased-work.md)
- [A change of phones loses neither a group nor queued work](decisions/changing-phones.md)
- [A succession under 0.1.0's rule waits for every member's upgrade](decisions/a-succession-waits-for-every-upgrade.md), replaced by the next
- [No succession is deferred any more](decisions/no-succession-is-deferred.md)
- [Whatever connects reads every group's overdue records before it ends](decisions/every-connection-pays-the-oldest-debt.md)
- [Only what can be seen counts, and a double tap acts once](decisions/only-what-is-seen-counts.md)
- [A push stays due until its service takes it](decisions/a-push-stays-due.md)
- [An account changes in one step](decisions/accounts-change-in-one-step.md)
- [Time that was in doubt is logged, and expiry allows for its leaps](decisions/doubted-time-is-logged.md)
- [A leap of the clocks waits for the operator](decisions/a-leap-waits-for-the-operator.md)
- [A cold start waits for the operator](decisions/a-full-restart-waits-for-the-operator.md)
- [A power cut ends by itself, under a cap that expires](decisions/a-power-cut-ends-by-itself.md)
- [Answers belong to the person, and only proof leaves a group](decisions/answers-belong-to-the-person.md)
- [The relays refuse a blocked person, and no device leaves unasked](decisions/blocks-refuse-at-the-relay.md)
- [A direct conversation's id is a hash of its two people](decisions/direct-conversations.md)
- [Every app plans actions, and shows notices, through the same code](decisions/one-set-of-actions-and-views.md)
- [Each cold start marks the log, so that a lost period's disks are known](decisions/cold-starts-mark-the-log.md)
- [A majority confirms the leader before each batch of messages](decisions/a-majority-confirms-each-batch.md)
- [On an even list, a quorum confirms every entry before it is logged](decisions/a-quorum-confirms-every-entry.md)
- [A collector saves the second round trip](decisions/a-collector-saves-the-second-round-trip.md)
- [A node that the others need leaves its votes with one of them as it stops](decisions/a-clean-stop-leaves-its-votes.md)
- [A queued text is corrected where it stands](decisions/corrections-stay-in-the-queue.md)
- [Neither transport is ever left out of the race](decisions/neither-transport-is-left-out.md)
- [Leaving and reading are never put off for hours](decisions/leaving-and-reading-are-never-put-off.md)
- [One rule says which nodes can be counted on](decisions/one-rule-for-spare-nodes.md)
- [A succession is committed in order](decisions/succession-is-committed-in-order.md)
- [A conversation outlives its groups](decisions/a-conversation-outlives-its-groups.md)
- [Shown is not read](decisions/shown-is-not-read.md)
- [Unread messages follow a link](decisions/unread-messages-follow-a-link.md)
- [One routine writes a whole file](decisions/one-routine-writes-a-whole-file.md)
- [Only declining stops reading, and only what is saved accepts](decisions/only-declining-stops-reading.md)
- [Every device keeps every deletion that it learns of](decisions/every-deletion-is-kept.md)
- [History carries all that is shown, and a device takes all that it lacks](decisions/history-carries-all-that-is-shown.md)
- [An order to send history is a debt](decisions/an-order-is-a-debt.md)
- [Only an answer shows that a link works](decisions/only-an-answer-shows-that-a-link-works.md)

### Attack and overload

- [No member can stop a group: bound what is handed on, and let a removal stand alone](decisions/no-member-can-stop-a-group.md)
- [Token buckets leave senders time between commits](decisions/commits-are-paced.md)
- [Held messages are paged out to the store](decisions/held-messages-are-paged.md)
- [After a poisoned commit, reseat the group instead of resetting it](decisions/reseat-after-poison.md)
- [A device reseats only on evidence that the committer signed](decisions/reseats-need-evidence.md)
- [A group's name travels with an admin's signature](decisions/names-are-signed.md)
- [A suspension doubles with each accuser](decisions/suspensions-grow-with-accusers.md)
- [A device drops an admin's deletion that no admin sent](decisions/admins-delete-messages.md)
- [Relays keep each account's block list, and devices enforce it](decisions/relays-keep-the-block-list.md)
- [A stranger's groups get a quota until the user accepts them](decisions/strangers-get-a-quota.md)
- [A stranger's quota only delays](decisions/a-quota-only-delays.md)
- [Each group has a circuit breaker on the device](decisions/a-breaker-for-each-group.md)
- [Every store is a copy until proved otherwise](decisions/copies-change-keys-first.md)
- [A message bears a tag, by which a restored phone knows that it went](decisions/messages-bear-tags.md)
- [After a break in the log, a member that the device knew must vouch for the tree](decisions/a-known-member-vouches.md)
- [Costly work is rationed by the person, and refused rather than queued](decisions/work-is-rationed-by-the-person.md)
- [What is scarce is shared by giving each taker half of what is left](decisions/half-of-what-is-left.md)
- [A relay times its own way out, and writes no faster than that carries](decisions/govern-the-way-out.md)
- [Handshakes are paced, and a device that waits is told so](decisions/handshakes-are-paced.md)
- [Greetings are kept out of the write limit](decisions/greetings-are-not-governed.md)
- [A slow or full relay refers its devices to a better one](decisions/slow-relays-refer-devices.md)
- [Relays compare delays, and hand devices to those that are clearly better](decisions/relays-compare-delays.md)
- [Relays refer devices to edges, and devices keep no list of them](decisions/relays-refer-devices-to-edges.md)
- [An edge's process is a relay's without its node](decisions/an-edge-is-a-relay-without-its-node.md)
- [A queued dial is silent, and TLS is not resumed](decisions/a-queued-dial-is-silent.md)
- [A node judges overload by how long its rounds take](decisions/overload-is-judged-by-time.md), replaced by the next
- [Each scarce resource has one limiter, and a message waits rather than being refused](decisions/one-limiter-for-each-resource.md)
- [The backlog waits on the phones, behind a window that follows the cluster's pace](decisions/the-backlog-waits-on-the-phones.md)
- [Sealing yields to a surge, on threads of lower priority](decisions/sealing-yields-to-a-surge.md)
- [A stalled node keeps its devices](decisions/a-stalled-node-keeps-its-devices.md)
- [A device tags each request that it sends through an edge](decisions/devices-tag-requests-through-edges.md)

### Proof and measurement

- [Simulate the whole system, and judge it only by what devices saw](decisions/simulate-the-whole-system.md)
- [Draw attacks from a grammar, and judge by honest members' progress](decisions/attacks-are-drawn-from-a-grammar.md)
- [The archive's simulation really loses a minority, at random instants](decisions/archive-is-tested-by-losing-a-minority.md)
- [Power loss is an undo journal in a preloaded library](decisions/power-loss-by-undo-journal.md)
- [The plan keeps seats and connections, and streams messages](decisions/plan-streams-its-messages.md)
- [A test plaintext carries its own stamp and mark](decisions/plaintexts-describe-themselves.md)
- [The record is sharded by group as it is written](decisions/record-is-sharded-by-group.md)
- [Parts check each other by double-entry bookkeeping](decisions/parts-keep-books.md)
- [The peak's failure is reproduced on one machine, at a tenth of a relay's load](decisions/the-peak-on-one-machine.md)
- [Waits leave out only time in which nobody could have acted](decisions/waits-leave-out-time-offline.md)
- [Tell late from lost by playing on, and let no one machine spoil a run](decisions/overtime-and-lost-parts.md)
- [A report names who is behind](decisions/reports-name-who-is-behind.md)
- [Phones run on event loops, and are lent out for long work](decisions/phones-share-processors.md)
- [In the load generator, a great group's records wait for everything else](decisions/throngs-wait.md)
- [Find flaky tests by starving them, and run the suites side by side](decisions/starve-the-tests.md)
- [A gap excuses nothing by itself](decisions/a-gap-excuses-nothing-by-itself.md)
- [What a release stored opens in every later one](decisions/stored-formats.md)
- [Relays are upgraded one at a time](decisions/rolling-upgrades.md)
- [The code uses the field's terms, and published names stay](decisions/the-fields-terms.md)
- [One pure function says whether a message may be encrypted, and why not](decisions/one-permit-to-encrypt.md)
- [Each kind of payload is described once, and an older device can pass one over](decisions/each-kind-of-payload-is-described-once.md)

## Runs

Measurements, soaks and independent checks.

- [Checking push under load](runs/checking-push-under-load.md)
- [The baseline is the first commit that worked, untuned](runs/baseline.md)
- [Huge pages stay on: a relay's memory is mostly data](runs/what-a-relays-memory-holds.md)
- [Play two million devices from a few large machines, in shifts](runs/forty-machines.md)
- [NATS is measured with republish and direct gets, and with no consumers](runs/nats-as-a-yardstick.md)
- [Browser tests that could fail by chance](runs/browser-tests-that-could-fail-by-chance.md)
- [Simulate the cluster with few kinds of fault a run, and demand that it recovers](runs/what-the-cluster-simulator-found.md)
- [The audit's last read raced a key rotation that it had set off itself](runs/the-audit-raced-a-rotation.md)
- [The baseline, and runs on separate machines up to release 0.1.0](runs/performance-up-to-0-1-0.md)
- [Faults under load, up to release 0.1.0](runs/faults-under-load-up-to-0-1-0.md)
- [The peak, after the redesigns](runs/the-peak-after-the-redesigns.md)
- [What the machines carry](runs/what-the-machines-carry.md)
- [What a delivery costs in packets, over WebSocket](runs/what-a-delivery-costs-in-packets.md)
- [Following the bottleneck at the peak](runs/following-the-bottleneck.md)
- [Real relays go through 35 days by steps of an hour, and their costs level off](runs/thirty-five-days-on-real-relays.md)
- [Checking the promises again, after accounts, full disks and flow control](runs/checking-the-promises-again.md)
- [Earlier checks of the promises](runs/earlier-checks-of-the-promises.md)
- [Checking the promises of 0.2.0](runs/checking-the-promises-of-0-2-0.md)
- [Checking QUIC, packing, fetching and the roll](runs/checking-quic-fetching-and-the-roll.md)
- [Checking that a poisoned commit loses no message](runs/checking-that-poison-loses-nothing.md)
- [The design for recovering poisoned epochs was attacked before it was built](runs/attacking-the-design-for-poisoned-epochs.md)
- [What the fixes cost in speed](runs/what-the-fixes-cost.md)
- [Reading, lists and upgrades were tried as a user would, and their altered tests reviewed](runs/reading-and-lists-were-tried-as-a-user.md)
- [Soaking with the harsher faults](runs/soaking-with-harsher-faults.md)
- [The hostile simulator's bounds were tightened again](runs/the-hostile-bounds-were-tightened-again.md)
- [The checks that had been eased were looked at again](runs/the-eased-checks-were-looked-at-again.md)
- [Orders, expiry and upgrading were tried off loopback](runs/operations-were-tried-off-loopback.md)
- [Changes behind a backlog were checked independently](runs/changes-behind-a-backlog-were-checked.md)
- [The relay's redesigns were checked independently](runs/the-relays-redesigns-were-checked.md)
- [Catching up was checked independently](runs/catching-up-was-checked.md)
- [The first fixes after 414cbc76, and what is left of them](runs/the-first-fixes-after-414cbc76.md)
- [The second fixes after 414cbc76, and what is left of them](runs/the-second-fixes-after-414cbc76.md)
- [The third fixes after 414cbc76, and what is left of them](runs/the-third-fixes-after-414cbc76.md)
- [Changed checks and new proofs were reviewed again](runs/changed-checks-and-new-proofs-were-reviewed-again.md)
- [Changed checks and the open bugs' arguments were reviewed](runs/changed-checks-and-open-arguments-were-reviewed.md)
- [The fourth fixes after 414cbc76, and what is left of them](runs/the-fourth-fixes-after-414cbc76.md)
- [The fifth fixes after 414cbc76, and what is left of them](runs/the-fifth-fixes-after-414cbc76.md)
- [Do the arguments that no whole fix exists hold?](runs/four-arguments-checked.md)
- [Changed checks and new proofs were reviewed](runs/changed-checks-and-new-proofs-were-reviewed.md)
- [Why some checks failed now and then](runs/why-some-checks-failed-now-and-then.md)
- [Trying to break "seating comes before sending"](runs/trying-to-break-seating.md)
- [Trying to break direct conversations](runs/trying-to-break-direct-conversations.md)
- [Even lists, leaps of the clocks and successions were checked](runs/even-lists-leaps-and-successions-were-checked.md)
- [Trying to break the rules for blocks](runs/trying-to-break-blocks.md)
- [Trying to break collectors, reads and attestations](runs/trying-to-break-collectors-and-reads.md)
- [Long outages, measured against their limits](runs/long-outages-were-measured.md)
- [Ending the known losses after f1688e7b, and what is left](runs/ending-the-known-losses.md)
- [One round trip, power cuts and the package, and what is left](runs/one-round-trip-power-cuts-and-the-package.md)
- [Trying to break cold starts and emptied voters](runs/trying-to-break-cold-starts.md)
- [Checking the promises with collectors, and the checks that were changed](runs/checking-collectors-and-the-changed-checks.md)
- [Checking the promises with edges](runs/checking-the-promises-with-edges.md)
- [A newcomer follows the guides](runs/a-newcomer-follows-the-guides.md)
- [Checking the promises on the final code](runs/checking-the-promises-on-the-final-code.md)
- [The peak with failures, at `598afa08`](runs/the-peak-with-failures.md)
- [The worst morning and the peak on many machines](runs/the-worst-morning-on-many-machines.md)
- [The peak with failures, after reads were paced](runs/the-peak-with-failures-again.md)
- [Restoring the eased checks](runs/restoring-the-eased-checks.md)
- [What the guides of `598afa08` admitted about a person's data](runs/what-the-guides-admitted-of-peoples-data.md)
- [Attacks, floods and overload before 0.2.0](runs/attacks-and-overload-before-0-2-0.md)
- [Audits and soaks before 0.2.0](runs/audits-and-soaks-before-0-2-0.md)
- [Lost nodes and full restarts before 0.2.0](runs/losses-and-restarts-before-0-2-0.md)
- [Performance before 0.2.0](runs/performance-before-0-2-0.md)
- [Three leads were not real](runs/three-leads-were-not-real.md)
- [The fixes to restarts, people's messages and edges were checked](runs/the-fixes-to-restarts-people-and-edges-were-checked.md)
- [A long history was linked, backed up and restored](runs/a-long-history-was-linked-and-restored.md)
- [The long checks](runs/the-long-checks.md)
- [What the fixes after `598afa08` left](runs/what-the-fixes-after-598afa08-left.md)

## Bugs

One entry for each bug: how it showed, its cause, its fix and the test that shows it.

### Open

Each says whether a fix has been tried since `414cbc76`.

- [A25: A captured relay can revive a revoked phone](bugs/a25-a-captured-relay-can-revive-a-revoked-phone.md) (tried)
- [B7: A backup from before a restock of key packages misses what was sent until it rejoins](bugs/b7-restoring-a-backup-from-before-a-restock.md) (tried)
- [B14: The upgrade from 0.1.0 brings back a disappearing message that `search` had shown](bugs/b14-the-upgrade-from-0-1-0-brings.md) (tried)
- [F11: `send` waits for all of another group's key changes](bugs/f11-send-waits-for-all-of-another-groups.md) (tried)
- [FD5: An upgrade without the authority's key strands devices that slept through a shrink](bugs/fd5-an-upgrade-strands-sleepers.md) (tried)
- [H18: Members could delay slow readers, slow senders and each other](bugs/h18-members-can-delay-slow-readers-and-senders.md) (tried)
- [K14: Whoever steals a phone can leave its owner's groups for good before it is revoked](bugs/k14-whoever-steals-a-phone-can-leave-its.md) (tried)
- [K22: A stampede on thin links takes twice as long over QUIC as over WebSocket](bugs/k22-a-stampede-on-thin-links-takes-twice.md) (not reached)
- [K27: Other goals for speed and size are missed](bugs/k27-ten-other-goals-for-speed-and-size.md) (not reached)
- [N44: A relay that is resumed with its memory votes as if it had forgotten nothing](bugs/n44-a-relay-resumed-with-its-memory.md) (tried)
- [N61: A relay alone could have an honest phone removed and revoked](bugs/n61-a-relay-had-an-honest-phone-evicted.md) (tried)
- [N78: Colluders delay another member's change by a second each](bugs/n78-colluders-delay-a-change-by-a-second-each.md) (tried)
- [N84: An idle device can take minutes to find the one relay that is back](bugs/n84-an-idle-device-is-slow-to-find-the-last-relay.md) (not reached)
- [N85: Additions with messages between them are made one after another](bugs/n85-additions-wait-behind-their-own-queue.md) (not reached)
- [N148: A stranger's backlog delays the first change after accepting](bugs/n148-a-backlog-delays-the-first-change.md) (not reached)
- [N230: One late heartbeat throttled a shard for as long as its disk was slow](bugs/n230-a-late-heartbeat-throttled-a-slow-disk.md) (not reached)
- [N231: Forty relays fall behind at the peak](bugs/n231-forty-relays-fall-behind-at-the-peak.md) (not reached)
- [N330: Goodput dips as a surge begins](bugs/n330-goodput-dips-as-a-surge-begins.md) (tried)
- [N470: One shard's catch-up is starved on a thin link](bugs/n470-a-shards-catch-up-is-starved.md) (tried)
- [N590: A region's loss at the peak stalls sends for too long](bugs/n590-a-regions-loss-at-the-peak-stalls-sends.md) (tried)
- [N631: A relay's memory grew after day 30](bugs/n631-memory-grew-after-day-30.md) (tried)
- [PD3: A surge on thin links outlasts the limits on waiting](bugs/pd3-a-surge-on-thin-links-outlasts-the-limits.md) (not reached)
- [R21: With the largest minority dead, one restart stopped the cluster](bugs/r21-a-restart-stops-a-bare-majority.md) (tried)
- [V4: On a thin uplink, QUIC hardly sends where WebSocket does](bugs/v4-on-a-thin-uplink-quic-hardly-sends.md) (not reached)
- [VB5: The guide says that `send` waits for no other group's backlog, but it stays for old ones](bugs/vb5-the-guide-says-that-send-waits-for.md) (tried)
- [X3: The messages of a poisoned epoch were lost to its victims](bugs/x3-a-poisoned-epoch-cannot-be-read.md) (tried)
- [KA11: A browser can delete a device when its disk is full, or lose words if it is killed just after Send](bugs/ka11-a-browser-can-delete-a-device-when-its-disk.md)
- [KA15: A contact who uses a group's name first gets what is sent to that name](bugs/ka15-a-contact-who-uses-a-groups-name-first-gets.md)
- [KA18: Where `f1688e7b` deferred a succession, a later joiner can post against the rule, or displace the heir](bugs/ka18-where-f1688e7b-deferred-a-succession-a-later-joiner-can.md)
- [KA21: One false report can keep people out of a restarted group, or stop its restart](bugs/ka21-one-false-report-can-keep-people-out-of-a.md)
- [KA23: After several restores, a cluster can wait until disks are emptied by hand](bugs/ka23-after-several-restores-a-cluster-can-wait-until-disks.md)
- [KA24: After a power cut, a phone whose date is a day fast is refused until the operator answers](bugs/ka24-after-a-power-cut-a-phone-whose-date-is.md)
- [KA25: A direct conversation whose only seated device is lost waits until that is revoked](bugs/ka25-a-direct-conversation-whose-only-seated-device-is-lost.md)
- [KA28: A rolling upgrade has stalled sends for 5 s](bugs/ka28-a-rolling-upgrade-has-stalled-sends-for-5-s.md)
- [KA29: A sleeping phone can miss a push if its relay fails, and pushes cover only 4,096 groups](bugs/ka29-a-sleeping-phone-can-miss-a-push-if-its.md)
- [KA38, XF10: A member cannot delete her own message where only admins post](bugs/ka38-a-member-cannot-delete-her-own-message-where-only.md)
- [KA5: A stolen phone can plant made-up history on its owner's other devices](bugs/ka5-a-phone-that-is-later-revoked-can-plant-made.md)
- [KA6: Old images of the relays whose clocks went back too can start a second cluster](bugs/ka6-old-images-of-the-relays-whose-clocks-went-back.md)
- [XE6: An edge whose link is full keeps its devices, and they wait for over a minute](bugs/xe6-an-edge-whose-link-is-full-keeps-its-devices.md)
- [RR4: A lost direct conversation can still be written to](bugs/rr4-a-lost-conversations-id-can-still-be-used-again.md)
- [KA19: On full links, a send has waited for 51 s](bugs/ka19-on-full-links-a-send-has-waited-for-51.md)
- [ZH6: A roster still makes twins on another device](bugs/zh6-a-roster-still-makes-twins-on-another-device.md)
- [XP32: A send waited 74 s on an edge, after a region had returned](bugs/xp32-a-send-waited-74-s-on-an-edge.md)
- [XP33: A crowd that reads home copies delays the log](bugs/xp33-home-copies-are-not-paced.md)
- [XP34: At the peak, a morning fills the thread that applies the log](bugs/xp34-one-thread-fills-at-the-peak.md)
- [YP3: Earlier messages arrive behind a reader that resumes](bugs/yp3-earlier-messages-arrive-behind-a-reader.md)
- [YF4: After a power cut, recovery codes wait for the operator](bugs/yf4-a-power-cut-stops-recovery-codes.md)
- [YF5: A relay that is cut off keeps a revoked device's connection](bugs/yf5-a-relay-that-is-cut-off-keeps-a-revoked-device.md)
- [WO2: A restart loses the order of succession](bugs/wo2-a-restart-loses-the-order-of-succession.md)
- [WO1: A 0.2.0 phone's first direct message can fail after the upgrade](bugs/wo1-an-old-phones-offline-direct-message-fails.md)
- [VR8: Under `hawser start`, leaps of under three days add up](bugs/vr8-leaps-of-under-three-days-add-up-under-start.md)
- [KA26: A relay that is starved of processor keeps its shards, and sheds its devices too slowly](bugs/ka26-a-relay-that-is-starved-of-processor-keeps-its.md)
- [KA16: A lying relay could make a device miss messages, with a gap and no alarm](bugs/ka16-a-lying-relay-can-make-a-device-miss-messages.md)
- [EH1, XF4: A backup brought back deleted messages, and the old words of edited ones](bugs/eh1-a-backup-brings-back-a-deleted-message.md)
- [EH4: Earlier reactions have no account](bugs/eh4-earlier-reactions-have-no-account.md)
- [ZB3: A captured edge can have a device keep a stranger's request](bugs/zb3-an-edge-has-a-device-keep-a-request.md)
- [BR1: A restart brings back somebody whose removal no connected device saw](bugs/br1-a-restart-misses-an-unwitnessed-removal.md)
- [YW1: An edit that adds a mention wakes no closed app](bugs/yw1-an-edit-that-adds-a-mention-wakes-no-closed-app.md)
- [TF2: A maker's own data keeps a location](bugs/tf2-a-makers-own-data-keeps-a-location.md)
- [UO6: A restart passed over somebody's second phone for good](bugs/uo6-a-restart-passes-over-a-second-phone.md)
- [KA27: A storm among 24,000 is slow to drain](bugs/ka27-no-storm-among-24000-has-drained.md)
- [SP4: A member with a storage limit does not answer for others' changes](bugs/sp4-a-member-with-a-storage-limit-does-not-answer.md)
- [TH2: A revoked phone's proof can erase its owner's earlier messages](bugs/th2-a-revoked-phones-proof-erases-her-own-messages.md)
- [YP4: A new phone was not seated once its invitation was 30 days stale](bugs/yp4-a-new-phone-is-not-seated-after-its-invitation-is-stale.md)
- [SR2: After two restarts, an old leave undid a later addition](bugs/sr2-an-old-leave-undid-a-later-addition.md)
- [XK3: A device in use can expire while the cluster's time lags](bugs/xk3-a-device-in-use-can-expire-while-the-clusters.md)
- [TR1: What a revoked phone had linked since a restore stayed valid](bugs/tr1-a-revoked-phones-links-outlasted-a-restore.md)
- [TF3: Long checks failed on a starved machine](bugs/tf3-long-checks-failed-on-a-starved-machine.md)

### Fixed

- [A1: A removed admin kept her rights](bugs/a1-a-removed-admin-kept-her-rights.md)
- [A2: Changes of policy undid each other](bugs/a2-changes-of-policy-undid-each-other.md)
- [A3: A queued addition undid a removal](bugs/a3-a-queued-addition-undid-a-removal.md)
- [A4: A lost seat passed for success](bugs/a4-a-lost-seat-passed-for-success.md)
- [A5: A removal waited behind what the relays put off](bugs/a5-a-removal-waited-behind-what-was-put-off.md)
- [A6: Messages that were held for a refused removal were sent](bugs/a6-messages-held-for-a-refused-removal-were-sent.md)
- [A7: A message overtook a revocation](bugs/a7-a-message-overtook-a-revocation.md)
- [A8: Senders encrypted to a departing member](bugs/a8-senders-encrypted-to-a-departing-member.md)
- [A9: The operator could not revoke a person who was in many groups](bugs/a9-large-accounts-could-not-be-revoked.md)
- [A10: Exit code 4 covered work that was never queued](bugs/a10-exit-code-4-covered-work-that-was-never-queued.md)
- [A11: Adding somebody who had left added nobody](bugs/a11-adding-somebody-who-had-left-added-nobody.md)
- [A12: Newcomers counted as one author](bugs/a12-newcomers-counted-as-one-author.md)
- [A13: A group that outlived its last admin could remove nobody](bugs/a13-a-group-outlived-its-last-admin.md)
- [A14: Exit codes that were not true](bugs/a14-exit-codes-that-were-not-true.md)
- [A15: Someone was shown as gone who read on](bugs/a15-someone-was-shown-as-gone-who-read-on.md)
- [A16: A rotation was called done by a commit that the device could not read](bugs/a16-an-unreadable-commit-ended-a-rotation.md)
- [A17: A rename erased the topic, and a newcomer kept an old name](bugs/a17-a-rename-erased-the-topic.md)
- [A18: A device's own requests changed places](bugs/a18-a-devices-own-requests-changed-places.md)
- [A19: What had happened was called unsent or moot](bugs/a19-what-had-happened-was-called-unsent-or-moot.md)
- [A20: Members raised false alarms against an honest relay](bugs/a20-false-alarms-against-an-honest-relay.md)
- [A21: Deleted words stayed in the browser](bugs/a21-deleted-words-stayed-in-the-browser.md)
- [A22: An admin who was being removed still added a stranger](bugs/a22-an-admin-who-was-going-still-added.md)
- [A23: Two handles could be drawn alike, or differ only in case](bugs/a23-handles-that-are-drawn-alike.md)
- [A24: A deposed leader wrote old-epoch messages after a removal](bugs/a24-a-deposed-leader-writes-old-epoch-messages.md)
- [B1: After an upgrade that kept the votes, a restore let revoked phones back in](bugs/b1-a-restore-after-a-warm-upgrade.md)
- [B2: After a rollback, a person's devices keep different block lists](bugs/b2-after-a-rollback-a-persons-devices-keep.md)
- [B3: `relay --check` does not try the UDP port](bugs/b3-relay-check-does-not-try-the-udp.md)
- [B4: A rename that was in flight under 0.1.0 was reported as failed, and sent all the same](bugs/b4-a-rename-that-was-under-way-in.md)
- [B8: A device that missed a rename of 0.1.0 never learnt the name](bugs/b8-a-device-that-missed-a-rename-under.md)
- [B9: Two kinds of command that worked in 0.1.0 exited with 2](bugs/b9-two-kinds-of-command-that-worked-in.md)
- [B10: A leave that was queued beyond retention undid a later addition](bugs/b10-a-leave-that-was-queued-long-ago.md)
- [B11: After a cold start an interrupted roster failed, and a clerk's clock mattered](bugs/b11-after-a-cold-start-an-interrupted-roster.md)
- [B12: After a rollback, a device whose removal was lost is not warned](bugs/b12-after-a-rollback-a-stopped-group-looks.md)
- [B13: `enrol` deleted an enrolled device](bugs/b13-enrol-deleted-an-enrolled-device.md)
- [B15, S17: In an older copy of the folder, `certify` omits the push key](bugs/b15-in-an-older-copy-of-the-folder.md)
- [B16: After a rollback the relays handed out spent key packages](bugs/b16-after-a-rollback-relays-hand-out-spent.md)
- [B17: The lead encrypted under a commit that the relays had lost](bugs/b17-the-lead-sent-under-a-lost-commit.md)
- [C1, F2: A relay that needed many snapshots fetched their first parts for ever](bugs/c1-snapshots-never-arrive.md)
- [C2: A relay caught up only from its neighbour](bugs/c2-a-relay-catches-up-only-from-its.md)
- [C3: A relay with no neighbour was never ready again while people kept writing](bugs/c3-a-lone-relay-never-draws-level.md)
- [C4: Rebuilding a disk over a shared wide-area link gets nowhere](bugs/c4-rebuilding-a-disk-over-a-shared-wide.md)
- [C5: A clean restart on a full disk cost a relay its votes](bugs/c5-a-clean-restart-on-a-full-disk.md)
- [C6: A starting relay did not treat truncated fragments or a damaged log as damage](bugs/c6-a-starting-relay-does-not-treat-truncated.md)
- [C7: A relay with a slow disk queues files in memory without bound](bugs/c7-a-relay-with-a-slow-disk-queues.md)
- [C8: A relay whose snapshot hangs stays ready](bugs/c8-a-relay-whose-snapshot-hangs-stays-ready.md)
- [C9: What a region missed in a long outage crosses to it several times](bugs/c9-what-a-region-missed-in-a-long.md)
- [C20: With a node down, one slow clock made messages expire early](bugs/c20-a-clock-that-missed-an-outage-makes.md)
- [C21: `remove` of dead nodes returned before history was safe, if another node was cut off](bugs/c21-remove-returns-before-history-is-safe.md)
- [CA1: `admin remove` from three nodes to two returned while only one held history](bugs/ca1-admin-remove-from-three-nodes-to-two.md)
- [CD1, DD10: A device that slept through a decline leaves a group that she was added to again](bugs/cd1-a-sleeping-device-leaves-on-an-old-decline.md)
- [CD2: A block that a device cannot verify is sometimes judged wrongly](bugs/cd2-a-block-that-cannot-be-verified.md)
- [CD3: `blocked` listed the decline of a group that had since been accepted](bugs/cd3-blocked-lists-a-group-that-was-accepted.md)
- [CD4: A contact's addition brought no push if the group's admins were all blocked](bugs/cd4-no-push-for-a-contacts-group-with-blocked-admins.md)
- [CD5, VD8: `mark_read` took a position beyond the newest](bugs/cd5-mark-read-takes-a-position-beyond-the-newest.md)
- [CD6: `remove --from` ignored a column headed `Handle B`](bugs/cd6-a-qualified-column-of-handles-was-ignored.md)
- [CO1: A follower that heard only its collector was elected by former voters](bugs/co1-a-follower-was-elected-by-former-voters.md)
- [GE4: `send` stays for a backlog that ends in the device's removal](bugs/ge4-send-stays-for-a-backlog-that-ends-in-a-removal.md)
- [N241: A removal can still wait for its asker's backlog](bugs/n241-a-removal-can-still-wait-for-a-backlog.md)
- [N436: Full relays shut out devices that had something to send](bugs/n436-full-relays-shut-out-senders.md)
- [EL1: Deaf relays delayed an election on slow disks](bugs/el1-deaf-relays-delay-an-election.md)
- [UW1: An unwatched phone could miss a push](bugs/uw1-an-unwatched-phone-can-miss-a-push.md)
- [CS1: `hawser start` lagged after a night](bugs/cs1-hawser-start-lagged-after-a-night.md)
- [CS2: Nobody could be revoked while only a rebuilding node served](bugs/cs2-no-revocation-while-a-rebuilding-node-served.md)
- [CS3: Images whose clocks went back start by themselves](bugs/cs3-images-whose-clocks-went-back.md)
- [CS4: The time lags after a long power cut](bugs/cs4-the-time-lags-after-a-long-power-cut.md)
- [DC1: An addition by id is refused after a removal and an addition](bugs/dc1-an-addition-by-id-is-still-refused.md)
- [DC2: `notify` drops a mention that an edit adds](bugs/dc2-notify-drops-a-mention.md)
- [DC3: A stranger's request got a message that was meant for its namesake](bugs/dc3-a-namesake-gets-the-message.md)
- [DC4: `read` does not connect where only UDP works and the round trip is long](bugs/dc4-read-never-connects-on-a-long-udp-path.md)
- [DC5: An edit that was sent into a dead link beats a later one](bugs/dc5-an-edit-sent-into-a-dead-link-wins.md)
- [DC6: Once an accepted group has ended, a declined group hides a contact's messages](bugs/dc6-an-ended-group-hides-a-contacts-messages.md)
- [DD1: A stranger's request stood in for a contact's renamed group](bugs/dd1-a-request-stood-in-for-a-contacts-group.md)
- [DD2: An upgraded laptop left a contact's group](bugs/dd2-an-upgraded-laptop-left-a-contacts-group.md)
- [DD3, DD4: Seats behind a blocked person's are misjudged](bugs/dd3-seats-behind-a-blocked-persons.md)
- [DD5, ED2, ED3: An earlier release's block made a new phone leave a group that she had accepted](bugs/dd5-an-old-block-cost-a-shared-group.md)
- [DD6: The web app dropped messages for a leave that was then refused](bugs/dd6-the-web-app-dropped-messages-for-a-refused-leave.md)
- [DD8: A new phone shows requests that she had turned away](bugs/dd7-a-new-phone-shows-what-she-had-turned-away.md)
- [DD9: A second column headed `nightHandle` was ignored](bugs/dd9-a-heading-in-camel-case-was-ignored.md)
- [DD11: A blocked person's group becomes an ordinary one](bugs/dd11-a-blocked-persons-group-becomes-ordinary.md)
- [DE1: A stranger's group still stood in for hers after a recovery](bugs/de1-a-strangers-group-still-stood-in.md)
- [DE2: A sleeping device leaves a contact's group after a change of phones](bugs/de2-a-sleeper-leaves-after-a-change-of-phones.md)
- [DE3: A blocked person's addition erased an earlier request on her second device](bugs/de3-a-blocked-persons-addition-erased-a-request.md)
- [DE4: A blocked person who adds her twice and removes her is shown](bugs/de4-a-blocked-person-adds-twice-and-removes.md)
- [EC1: The simulator held overdue requests to the quota](bugs/ec1-the-simulator-held-overdue-requests-to-the-quota.md)
- [EC2: An addition was refused because of the commit that carried it out](bugs/ec2-an-addition-was-refused-by-its-own-commit.md)
- [ED1: A contact's namesake got a message that was meant for a renamed group](bugs/ed1-an-unaccepted-namesake-got-the-message.md)
- [ED4: One cut link can stop a cold start](bugs/ed4-one-cut-link-stops-a-cold-start.md)
- [EE5: A name picked a stranger's group](bugs/ee5-a-stranger-stands-in-if-both-groups-are-new.md)
- [EG1: A second Challenge could bear any name](bugs/eg1-a-second-challenge-could-bear-any-name.md)
- [EG2: A lying edge could keep its devices for good](bugs/eg2-a-lying-edge-could-keep-its-devices.md)
- [EG3: Orders to edges reported false success](bugs/eg3-orders-to-edges-reported-false-success.md)
- [CB1: A relay lingered for 5 s after its clock went back](bugs/cb1-a-relay-lingered-after-its-clock-went-back.md)
- [QR1: A dial hung at a relay that was starting](bugs/qr1-a-dial-hung-at-a-starting-relay.md)
- [EG4: An edge could pass for a relay, by spelling its name otherwise](bugs/eg4-an-edge-could-pass-for-a-relay.md)
- [EG5: More false answers about edges](bugs/eg5-more-false-answers-about-edges.md)
- [EG6: An upload began slowly in every session](bugs/eg6-an-upload-began-slowly-in-every-session.md)
- [KS1: A sound kept segment was called unreadable](bugs/ks1-a-sound-kept-segment-was-called-unreadable.md)
- [EV1, EV3, EV9, ST2: Everyday faults of the command line and the unit](bugs/ev1-everyday-faults-of-the-command-line.md)
- [RN1: A restored clerk's groups lost their names](bugs/rn1-a-restored-clerks-groups-lost-their-names.md)
- [N515: A region's failover can exceed its bound](bugs/n515-a-regions-failover-exceeds-its-bound.md)
- [BK2, BK3: A request named the wrong person](bugs/bk2-a-request-named-the-wrong-person.md)
- [BK5: A decline missed a device that was being seated](bugs/bk5-a-decline-misses-a-device-that-is-due.md)
- [DM1: A linked device took a recovered phone's seat](bugs/dm1-a-linked-device-took-a-recovered-phones-seat.md)
- [DM2: A block left the direct conversation open](bugs/dm2-a-block-left-the-conversation-open.md)
- [DM3: A leave before the seat did not end a direct conversation](bugs/dm3-a-leave-before-the-seat-ends-nothing.md)
- [EE1: `chat` and `accept` took a stranger's group by its name](bugs/ee1-chat-and-accept-took-the-strangers-group.md)
- [EE2: Revoking a phone lets a blocked person in](bugs/ee2-a-revoked-phone-lets-a-blocked-person-in.md)
- [EE4: A blocked person's addition swallows a contact's](bugs/ee4-a-blocked-person-gets-there-before-a-contact.md)
- [EE6: A blocked person's second addition erased an earlier request](bugs/ee6-a-second-addition-erased-a-request.md)
- [F1: No push comes for a contact's or a roster's group](bugs/f1-no-push-comes-for-a-contacts-or.md)
- [F6: A roster added the wrong person](bugs/f6-a-roster-can-add-somebody-whose-handle.md)
- [F7: One flipped bit stopped every group](bugs/f7-one-flipped-bit-stopped-every-group.md)
- [F8: A relay whose history thread has stopped stays ready](bugs/f8-a-relay-whose-history-thread-has-stopped.md)
- [F9: One damaged snapshot and one emptied disk stopped a cluster of three](bugs/f9-one-damaged-snapshot-and-one-emptied-disk.md)
- [F19: Catching up ended after sixteen groups](bugs/f19-catching-up-ended-after-sixteen-groups.md)
- [F22: A restored device whose first command was refused did not rejoin](bugs/f22-a-restored-device-whose-first-command-is.md)
- [F23: A new colleague is taken for a stranger](bugs/f23-a-new-colleague-is-taken-for-a.md)
- [FB1: Once a message was deleted, repeating its `send --once` was refused](bugs/fb1-a-repeat-was-refused-after-a-deletion.md)
- [FB2: A roster brought back somebody whose removal its clerk could not have seen](bugs/fb2-a-deputys-roster-undid-removals.md)
- [FB3: After one refused dial, `send NAME` posted in the group that used to have that name](bugs/fb3-a-late-connection-sent-by-a-stale-name.md)
- [FB4: A roster filled a worker's group that he had renamed](bugs/fb4-a-roster-filled-a-renamed-group.md)
- [FB5: `remove --from` ignored a second column of handles](bugs/fb5-a-second-column-of-handles-was-ignored.md)
- [FB6: A list was refused for a comma in a cell's second line](bugs/fb6-a-two-line-address-was-refused.md)
- [FB7: Only the command line says that an invitation was passed over](bugs/fb7-only-the-command-line-says-that-an-invitation-was-passed-over.md)
- [FB8: A killed program's forked worker keeps the device locked](bugs/fb8-a-forked-worker-keeps-a-killed-programs-lock.md)
- [FB10: `attach --once` called another file saved](bugs/fb10-a-key-passed-for-another-file.md)
- [FC1: A paused request expired during an absence](bugs/fc1-a-paused-request-expired-during-an-absence.md)
- [FC2: A Welcome outlasted its tree](bugs/fc2-a-welcome-outlasted-its-tree.md)
- [FC3: An old decline kept her in a group unseen](bugs/fc3-an-old-decline-kept-her-in-a-group-unseen.md)
- [FC4: The audit's scene of expiry crashed](bugs/fc4-the-audits-scene-of-expiry-crashed.md)
- [FC5: An absence lifted the quota](bugs/fc5-an-absence-lifted-the-quota.md)
- [FD1: `renew` replaces a working key by a revoked one](bugs/fd1-renew-writes-a-revoked-key.md)
- [FD2: One cut link stops a cold start](bugs/fd2-one-cut-link-stops-a-cold-start.md)
- [FD3: Invitations count the nodes that a restore has lost](bugs/fd3-invitations-count-lost-nodes.md)
- [FD4: A generation of operators' keys is given out twice](bugs/fd4-a-generation-is-given-out-twice.md)
- [FE1: A leader that was resumed with its memory forked its own term](bugs/fe1-a-resumed-leader-forked-its-own-term.md)
- [FE2: No alert said that the relays were waiting for `resume`](bugs/fe2-no-alert-said-that-resume-was-awaited.md)
- [FE4: A member whose idea of the time was behind seated no new phone](bugs/fe4-a-member-with-a-stale-time-seated-nobody.md)
- [G2: `admin offboard --successor` could drop the successor in silence](bugs/g2-admin-offboard-successor-can-drop-the-successor.md)
- [G3: A roster on another of the clerk's devices made every group again](bugs/g3-a-roster-that-is-applied-from-a.md)
- [G4: Anybody's group of the same name stopped a roster](bugs/g4-anybodys-group-of-the-same-name-stops.md)
- [G5: A new group left out its founder's other devices](bugs/g5-a-new-group-leaves-out-its-founders.md)
- [G6, Z10: A clerk's Reservations were refused as padding, and their addition never ended](bugs/g6-long-handles-jammed-a-clerks-device.md)
- [G7: An unconfirmed group held a removal, and every roster](bugs/g7-an-unconfirmed-group-held-a-removal.md)
- [G8: A roster denied work that it had queued](bugs/g8-a-clerks-roster-can-exit-with-5.md)
- [G9: Revoking the old phone from itself cost its owner every quiet group](bugs/g9-changing-phones-lost-quiet-groups.md)
- [G10: Of two new devices that are seated together, the first takes its owner's groups for requests](bugs/g10-of-two-new-devices-that-are-seated.md)
- [G11: A roster filled a worker's group](bugs/g11-a-roster-fills-a-workers-own-group.md)
- [G12: An old addition undid a removal, if the person's phone had just been revoked](bugs/g12-an-old-addition-undid-a-removal.md)
- [G15: A returner never believed that its old seat had gone](bugs/g15-a-returner-never-believed-its-removal.md)
- [G16: A suspended admin could remove people who had no device](bugs/g16-a-suspended-admin-can-still-remove-people.md)
- [G18: Linking skipped an unconfirmed group](bugs/g18-linking-skips-an-unconfirmed-group-and-exits.md)
- [G19, F13: A roster said "nothing to do" of people who could never get in](bugs/g19-a-roster-says-nothing-to-do-of.md)
- [G20: A new phone that a blocked person seats late leaves its owner's own group](bugs/g20-a-new-phone-that-a-blocked-person.md)
- [G21: A blocked person can keep adding you to a group that you have left](bugs/g21-a-blocked-person-can-keep-adding-you.md)
- [G22: An interrupted roster left invitations that nobody could cancel](bugs/g22-an-interrupted-roster-leaves-working-invitations-that.md)
- [G23: Where only admins post, a named successor's first message was refused](bugs/g23-where-only-admins-post-a-named-successors.md)
- [G24: `decline` exited with 0 before the leave was in the log](bugs/g24-decline-exits-with-0-before-the-leave.md)
- [GA1: `devices revoke-this` ended a place in a group that the phone had not yet entered](bugs/ga1-devices-revoke-this-ends-your-place-in.md)
- [GA2: A queued `devices revoke-this` was held in silence](bugs/ga2-a-queued-devices-revoke-this-that-would.md)
- [GA3: One message over the daily quota held `devices revoke-this`](bugs/ga3-one-message-over-the-daily-quota-holds.md)
- [GC1: A stopped relay's votes were given to two processes](bugs/gc1-votes-were-given-out-twice.md)
- [EE3: A voiding that is dated ahead refuses new invitations](bugs/ee3-a-voiding-dated-ahead-refuses-invitations.md)
- [FE3: Two interrupted cold starts and an old disk stop the third](bugs/fe3-two-interrupted-cold-starts-stop-the-third.md)
- [SD3: A restored minority forks after a call-off, even with the present federation.toml](bugs/sd3-a-fork-after-a-call-off.md)
- [GC2: One stale relay lets a restored minority start cold](bugs/gc2-a-stale-relay-lets-a-restored-minority-start.md)
- [GC3: An even list resumed on disks that it knew to be empty](bugs/gc3-an-even-list-resumed-on-empty-disks.md)
- [GC4: A plain restart was taken for a snapshot](bugs/gc4-a-restart-was-taken-for-a-snapshot.md)
- [GC5: One old disk of four blocked a cold start](bugs/gc5-one-old-disk-of-four-blocked-a-cold-start.md)
- [GC6: On loopback, a restore in place resumes unasked](bugs/gc6-a-restore-in-place-is-not-noticed.md)
- [GC7: A clean restart needed the peer that held its votes](bugs/gc7-a-clean-restart-needed-its-trustee.md)
- [GC8: One empty disk dated all to 1970](bugs/gc8-one-empty-disk-dated-all-to-1970.md)
- [GD2: A phone that was switched off kept an earlier invitation's device out](bugs/gd2-a-phone-that-was-off-kept-another-out.md)
- [GD3: The daily check of members flooded a thin uplink](bugs/gd3-the-daily-check-flooded-a-thin-uplink.md)
- [WF1: A sender wrote before it seated people who had enrolled](bugs/wf1-a-sender-wrote-before-it-seated.md)
- [WF6: A linked device got no groups if its parent was revoked first](bugs/wf6-a-linked-device-outlived-its-parent-unseated.md)
- [A sender gave up on a seat too soon, and its message passed the newcomer by](bugs/a-sender-gave-up-on-a-seat-too-soon.md)
- [GD4: Of two devices whose key packages had expired, only the first to return is seated](bugs/gd4-only-the-first-device-back-is-seated.md)
- [GE1: A queued message stayed behind a backlog that the relays held](bugs/ge1-a-queued-message-stayed-behind-a-held-backlog.md)
- [GE2: A deferred succession could pass over the named successor](bugs/ge2-a-deferred-succession-passes-over-the-heir.md)
- [GE5, GE3: A member forgot a true revocation after a restore](bugs/ge5-a-member-forgot-a-true-revocation.md)
- [H1: Strangers filled a relay's memory with Pongs](bugs/h1-strangers-hoarded-pongs.md)
- [H2: One frame of empty Creates hung a leader](bugs/h2-empty-creates-hung-leaders.md)
- [H3: Revoking one's own devices hung every relay](bugs/h3-revoking-ones-own-devices-hung-every-relay.md)
- [H4: Futile amendments stalled every group](bugs/h4-futile-amendments-stalled-every-group.md)
- [H5: A frame swelled sixty times when it was decoded](bugs/h5-frames-swelled-when-decoded.md)
- [H6: One device's searches kept out everybody's messages](bugs/h6-searches-kept-out-messages.md)
- [H7: One device's Hellos took 8 MiB each](bugs/h7-hellos-were-not-metered.md)
- [H8: A back-dated Removal halted the group](bugs/h8-a-back-dated-removal-halted-the-group.md)
- [H9: Rejoins on ordinary turns starved those who had no keys](bugs/h9-rejoins-on-ordinary-turns-starved-real-ones.md)
- [H10: A commit was dated before its verdict](bugs/h10-a-commit-was-dated-before-its-verdict.md)
- [H11: A stranger's group made `status` and `policy` fail](bugs/h11-a-strangers-group-stopped-commands.md)
- [H12: One person's Enters started any number of replays](bugs/h12-entries-started-any-number-of-replays.md)
- [H13: One sender could hold every connection, or keep out every large commit](bugs/h13-one-sender-held-every-place.md)
- [H14: A group that was over let its last member write outside the quota](bugs/h14-a-group-that-was-over-wrote-outside-the-quota.md)
- [H15: Long messages froze the page](bugs/h15-long-messages-froze-the-page.md)
- [H16: A long history stopped the web app](bugs/h16-a-long-history-stops-the-web-app.md)
- [H17: The web app stopped or went blank](bugs/h17-the-web-app-stopped-or-went-blank.md)
- [HC1: During a shrink no device can revoke a stolen phone](bugs/hc1-a-shrink-stops-revocations.md)
- [HC2: `revoke-operators` goes by one machine's clock](bugs/hc2-revoke-operators-goes-by-one-clock.md)
- [HC3: After a restore from before the cluster grew, devices add nobody](bugs/hc3-a-restore-from-before-growth.md)
- [HC4: Devices can take a minority's word for a device list](bugs/hc4-devices-count-too-few-nodes.md)
- [HC5, GD1: K19's commit makes older devices accuse the relay](bugs/hc5-k19s-commit-stops-older-devices.md)
- [HC6: Removals starve a group whose phones are all slow](bugs/hc6-removals-starve-a-slow-group.md)
- [HC7: A newcomer's check of all members starts again with each command](bugs/hc7-a-newcomers-check-restarts-each-time.md)
- [HD1, HD3: One relay's thin link capped the cluster's writes](bugs/hd1-one-thin-link-capped-the-cluster.md)
- [HD2, ED5: The upgrade filled disks of the advised size](bugs/hd2-the-upgrade-filled-the-disks.md)
- [HD4: A relay that devices cannot reach stops all evictions](bugs/hd4-an-unreachable-relay-stops-evictions.md)
- [HE7: Full relays shut out a site that cannot reach the one with room](bugs/he7-a-site-that-cannot-reach-the-relay-with-room.md)
- [HE1, HE4, HE6: SE3's fix revived a revoked phone, and dropped edits](bugs/he1-slowing-the-time-broke-three-things.md)
- [HE2, HE8: A voiding of invitations could have the wrong date](bugs/he2-a-voiding-had-the-wrong-date.md)
- [HE3: A `revoke` that timed out in an outage seemed to stand](bugs/he3-a-timed-out-revoke-seemed-to-stand.md)
- [HE5: A roster added people, and then exited with 2](bugs/he5-a-roster-acted-and-then-refused.md)
- [HE9: On three relays with a cut link, `resume` does not finish](bugs/he9-resume-does-not-finish-on-three-with-a-cut-link.md)
- [I2: A queued QUIC dial to a killed relay holds up all other dials](bugs/i2-a-queued-quic-dial-to-a-killed.md)
- [I3: A reboot while another relay was regaining its vote delayed a cold start](bugs/i3-a-reboot-while-another-relay-is-regaining.md)
- [I4: `hawser-load` counted a phone's planned absence as a wait](bugs/i4-hawser-load-counts-a-phones-planned-absence.md)
- [I5: `hawser-load` passed a run in which a relay crashed](bugs/i5-a-run-passed-although-a-relay-crashed.md)
- [I6: With round trips of over 0.75 s, catching up almost stops](bugs/i6-with-round-trips-of-over-0-75.md)
- [I7: A dead QUIC connection stays open while anything is written to it](bugs/i7-a-dead-quic-connection-stays-open-while.md)
- [J1, B5, WP1: Blocking somebody can leave a group that you share with them](bugs/j1-blocking-somebody-can-leave-a-group-that.md)
- [J2, G1: Of a new phone and a device that it had linked, only one ever joined](bugs/j2-a-linked-device-took-the-phones-seat.md)
- [J3, G14, WK6: A device's revocation of itself dropped its queued removals and messages](bugs/j3-revoke-this-dropped-queued-work.md)
- [J4, U3, B6, F5: A queued or restored `unblock` undoes a later `block`](bugs/j4-a-queued-or-restored-unblock-undoes-a.md)
- [J5: Blocking one person can discard the messages of a group that another added you to](bugs/j5-blocking-one-person-can-discard-the-messages.md)
- [J6: Accepting a request does not lift its pause on your other devices](bugs/j6-accepting-a-request-does-not-lift-its.md)
- [J7, F17, F12: Clerks' commands and `enrol` exited with 5 after they were done](bugs/j7-clerks-commands-and-enrol-can-exit-with.md)
- [J8, F3, K6: A recovery code could be used up while the lost phone stayed a member](bugs/j8-a-recovery-code-can-be-used-up.md)
- [J9, G13, F4: Two invitations for one person that were made at once shared a serial](bugs/j9-two-invitations-for-one-person-that-are.md)
- [J10, V19, F20: A stale name picked the wrong group](bugs/j10-a-groups-name-is-resolved-by-stale.md)
- [J11: Offline, `decline` exited with 0 although the device was still a member](bugs/j11-offline-decline-exits-with-0-although-the.md)
- [J12, G17: Beside another command, `remove` sat out its timeout before it queued anything](bugs/j12-a-removal-waited-beside-another-command.md)
- [J13, V3: Two commands that shared a device starved each other](bugs/j13-two-commands-on-one-device-can-starve.md)
- [JA1: An admin who was over her quota could not finish a removal](bugs/ja1-an-admin-who-is-over-her-quota.md)
- [JA2: A device that had to rejoin lost messages while its owner was suspended or over quota](bugs/ja2-a-device-that-must-rejoin-while-its.md)
- [JA3: The last seated device's leave ended a group in silence](bugs/ja3-the-last-seated-devices-leave-ends-a.md)
- [JA4: On full disks or over the quota, a recovery said "not enrolled yet"](bugs/ja4-on-full-disks-or-over-quota-a.md)
- [JA5: A device whose clock stood still accused an honest relay](bugs/ja5-a-device-whose-clock-stood-still-accuses.md)
- [JB1: One removal a second shuts out a slow sender for as long as it lasts](bugs/jb1-one-removal-a-second-shuts-out-a.md)
- [JB2: Somebody who was removed and added again between two commands was told that they were out](bugs/jb2-somebody-who-was-removed-and-added-again.md)
- [JB3: `read` gave up after 5 s in a moving backlog that spanned many seats](bugs/jb3-read-gives-up-after-5-s-in.md)
- [JC1: A restored device's first command went by a stale name](bugs/jc1-a-restored-device-went-by-a-stale-name.md)
- [JC2: A quiet group dropped the named successor](bugs/jc2-a-quiet-group-dropped-the-named-successor.md)
- [JC3: A roster filled a group that was renamed out of its clerk's sight](bugs/jc3-a-roster-filled-a-group-renamed-out-of-sight.md)
- [JC4: A name that was known to be out of date passed for the true one](bugs/jc4-an-outdated-name-passed-for-the-true-one.md)
- [JC5: A successor's first `delete` could be refused](bugs/jc5-a-successors-first-delete-was-refused.md)
- [JC6: A second column of handles was ignored if its heading was numbered](bugs/jc6-a-numbered-column-of-handles-was-ignored.md)
- [JD1: A change was never called off if the new nodes could not write](bugs/jd1-a-failing-archive-was-never-called-off.md)
- [JD2: A change that blocked only other leaders than shard 0's was never called off](bugs/jd2-only-one-leader-could-call-a-change-off.md)
- [JE1: A spoilt Welcome that was over 30 days old cost the messages that were still kept](bugs/je1-an-old-spoilt-welcome-lost-kept-messages.md)
- [JE2: A device whose fast clock was corrected accuses honest relays](bugs/je2-a-corrected-clock-accuses-the-relays.md)
- [JE4: Members who returned after 30 days could not supply delayed messages](bugs/je4-a-late-supplier-wiped-its-escrow.md)
- [JE5: A removal that is learnt after 30 days has too early an epoch](bugs/je5-an-old-removal-has-the-wrong-epoch.md)
- [JE3, EE7: A command still aborted as it exited](bugs/je3-a-command-still-aborted-as-it-exited.md)
- [JE6: The load generator raised two false alarms](bugs/je6-the-load-generator-raised-two-false-alarms.md)
- [K1: A captured relay with a cancelled invitation or recovery code can seat its holder in that person's groups](bugs/k1-a-captured-relay-with-a-cancelled-invitation.md)
- [K2: A captured relay with a revoked clerk's key can seat readers in that clerk's scope](bugs/k2-a-captured-relay-with-a-revoked-clerks.md)
- [K3: A revoked clerk's key could reserve the place of somebody outside its scope](bugs/k3-a-revoked-clerks-key-can-still-reserve.md)
- [K4: `admin resume` from an old copy of the folder could fork a group](bugs/k4-admin-resume-from-an-old-copy-of.md)
- [K5: Somebody whose leave an operator's revocation overrode was seated again](bugs/k5-somebody-whose-leave-an-operators-revocation-overrode.md)
- [K7: Repeating a roster undid a removal](bugs/k7-repeating-a-roster-brings-back-people-whom.md)
- [K8: A stranger's groups can exceed the quota on downloads](bugs/k8-a-strangers-groups-can-exceed-the-quota.md)
- [K9: A device whose disk was put back from an image lost messages](bugs/k9-a-device-whose-disk-is-put-back.md)
- [K10: Connections of 64 KiB never reached the commits](bugs/k10-short-connections-never-reached-the-commits.md)
- [K11: The library's removal of `ipek` succeeded, and `İpek` read on](bugs/k11-a-removal-by-a-near-name-succeeded.md)
- [K12: A device that sent ahead of its backlog could encrypt for a revoked phone](bugs/k12-a-device-that-sends-ahead-of-its.md)
- [K13: The block list is unsigned](bugs/k13-the-block-list-is-unsigned-so-a.md)
- [K15: Members who connected only briefly never seated a new phone](bugs/k15-members-who-connect-only-briefly-never-seat.md)
- [K17: A clerk's groups beyond 128](bugs/k17-a-clerks-groups-beyond-128-and-a.md)
- [K18: Disappearing messages went unseen, or stayed](bugs/k18-disappearing-messages-went-unseen-or-stayed.md)
- [K19: A group that 0.1.0 opened to removals could lose its last admin](bugs/k19-a-group-that-0-1-0-opened.md)
- [K20: `call-off` through a cut-off node undoes a confirmed order](bugs/k20-call-off-through-a-cut-off-node.md)
- [K21: Status counts a node that can store no history as spare](bugs/k21-status-counts-a-node-that-can-store.md)
- [K23: Names and mentions that dated from 0.1.0 were wrong](bugs/k23-names-and-mentions-that-date-from-0.md)
- [K24: A failover delays a push by 12 s](bugs/k24-a-failover-delays-a-push-by-12.md)
- [K25: Behind a backlog, refusals come late, previews are printed twice](bugs/k25-behind-a-backlog-refusals-come-late-previews.md)
- [K26: An operator's key cannot be revoked, a captured relay can replay an old removal](bugs/k26-an-operators-key-cannot-be-revoked-a.md)
- [K28: Some figures and verdicts in the guides are out of date](bugs/k28-some-figures-and-verdicts-in-the-guides.md)
- [LC1: `resume` took old disks for recent ones just after their start](bugs/lc1-resume-took-old-disks-just-after-their-start.md)
- [LC2: The audit had fallen behind the fixes](bugs/lc2-the-audit-had-fallen-behind-the-fixes.md)
- [LC3: A few of the simulator's seeds fail, untraced](bugs/lc3-a-few-simulator-seeds-fail-untraced.md)
- [LC4: A backlog can fill a phone again after its group has been left](bugs/lc4-a-backlog-can-fill-a-phone-again-after-a-leave.md)
- [LC5: A QUIC dial that fell silent held a device for two minutes](bugs/lc5-a-dial-that-fell-silent-held-a-device.md)
- [LD1: The checker blamed the relays for the wait of a device that never had a seat](bugs/ld1-the-checker-blamed-the-relays-for-a-seatless-wait.md)
- [LD2: A part that ended its overtime early made a run look forked](bugs/ld2-a-part-that-left-early-was-called-a-fork.md)
- [LD3: The checker called a second gap in expired history a loss](bugs/ld3-a-second-gap-was-called-a-loss.md)
- [LD4: A test waited for a trim that was not due](bugs/ld4-a-test-waited-for-a-trim-that-was-not-due.md)
- [LE1: Three of the four mutants no longer applied](bugs/le1-three-mutants-no-longer-applied.md)
- [LE2: `@ben- come` mentioned nobody](bugs/le2-a-hyphen-after-a-handle-hid-a-mention.md)
- [LE3: The bindings' tests could invite before any relay listened](bugs/le3-a-test-invited-before-the-relays-listened.md)
- [LE4: A relay asked for the operator after only a minority's faults](bugs/le4-a-relay-asked-for-the-operator-needlessly.md)
- [M1: A replay used up another sender's keys](bugs/m1-a-replay-used-up-a-senders-keys.md)
- [M2: One expired record cost a device 30 days of messages](bugs/m2-one-expired-record-cost-all-the-rest.md)
- [M3: A restored device threw away messages that it had the keys for](bugs/m3-a-restored-device-gave-up-its-keys.md)
- [M4: Any member could spend a newcomer's key package](bugs/m4-any-member-could-spend-a-key-package.md)
- [M5: Restocking dropped secrets that a Welcome still needed](bugs/m5-restocking-dropped-secrets-that-were-needed.md)
- [M6: Declining erased an earlier membership](bugs/m6-declining-erased-an-earlier-membership.md)
- [M7: The browser evicted the device](bugs/m7-the-browser-evicted-the-device.md)
- [M8: A double tap erased the device](bugs/m8-a-double-tap-erased-the-device.md)
- [M9: A device could be stranded for good](bugs/m9-a-device-could-be-stranded-for-good.md)
- [M10: Typed words were dropped](bugs/m10-typed-words-were-dropped.md)
- [M11: A claimed key package outlived its secret](bugs/m11-a-claimed-key-package-outlived-its-secret.md)
- [M12: One false batch number spoilt every later Welcome](bugs/m12-a-false-batch-number-spoilt-every-welcome.md)
- [M13: A relay hid any message by dating it back](bugs/m13-a-relay-hid-messages-by-dating-them-back.md)
- [M14: A device whose sequence number was too high could never send again](bugs/m14-too-high-a-number-stopped-a-sender.md)
- [M15: A browser took a slow tree for silence](bugs/m15-a-browser-took-a-slow-tree-for-silence.md)
- [M16: A decline was not followed up until the next connection](bugs/m16-a-decline-was-not-followed-up.md)
- [M17: A paused request loses messages](bugs/m17-a-paused-request-loses-messages.md)
- [N1: Files were never stored over slow links between relays](bugs/n1-files-never-arrived-over-slow-links.md)
- [N2: A lost Create was put off for ever](bugs/n2-a-creation-was-never-repeated.md)
- [N3: Refusals of repeated messages kept a halted group's records from a device](bugs/n3-refusals-kept-records-out.md)
- [N4: A device tried dead relays before the one that had last accepted it](bugs/n4-a-working-relay-was-tried-last.md)
- [N5: The leader gave a removal's turns to devices that could not or would not commit it](bugs/n5-removals-went-to-members-that-could-not-commit.md)
- [N6: The first node of a region to recover was given all of the region's shards](bugs/n6-one-node-took-a-whole-regions-shards.md)
- [N7: The simulator failed two kinds of sound run](bugs/n7-the-simulator-raised-two-false-alarms.md)
- [N8: A node with no room left would not confirm a fragment that it already held](bugs/n8-a-full-node-would-not-confirm-its-fragment.md)
- [N9: A segment was coded for a short list just before a longer one took over, and crowded the disks](bugs/n9-a-segment-crowded-the-disks-before-a-longer-list.md)
- [N10: A restarted node that skipped its arrival by a snapshot repeated it without end](bugs/n10-an-arrival-was-repeated-without-end.md)
- [N11: A test invited its users before its relay was listening](bugs/n11-a-test-raced-its-relays-start.md)
- [N12: The last node to recover from a general stall told its devices to go elsewhere](bugs/n12-the-last-to-recover-blamed-itself.md)
- [N13: An emptied node would not link with a removed node that still led](bugs/n13-an-emptied-node-shunned-a-removed-leader.md)
- [N14: The checker called a run forked when a committer was only late](bugs/n14-a-late-committer-looked-like-a-fork.md)
- [N15: On nearly full disks, lost trees kept history from expiring](bugs/n15-lost-trees-stopped-expiry-on-full-disks.md)
- [N16: One person's connections held up a gateway's thread](bugs/n16-many-connections-held-up-a-gateway.md)
- [N17: A revoked phone could have its owner's connections ended](bugs/n17-a-thief-had-the-owners-connection-ended.md)
- [N18: One person could have everybody else's flights of messages refused](bugs/n18-one-person-had-others-flights-refused.md)
- [N19: One slow request kept its sender waiting on an idle thread](bugs/n19-a-slow-request-was-paid-off-too-slowly.md)
- [N20: Whole requests from another address could lock the operator out](bugs/n20-whole-requests-locked-the-operator-out.md)
- [N21: The simulator's checker missed a group's founders](bugs/n21-the-checker-missed-a-groups-founders.md)
- [N22: A restored backup called a message saved that had never been logged](bugs/n22-a-backup-called-an-unsent-message-saved.md)
- [N23: A device whose idea of the time was wrong never learned that its seat had been forgotten](bugs/n23-a-forgotten-seat-was-followed-for-ever.md)
- [N24: The load generator counted as lost a message that was refused with its removal](bugs/n24-the-load-generator-gave-up-held-messages.md)
- [N25: An emptied majority went unnoticed if the survivor had only the founding's entry](bugs/n25-a-survivor-took-a-loss-for-a-founding.md)
- [N26: The simulator's phones discarded every list of relays](bugs/n26-simulated-phones-discarded-lists-of-relays.md)
- [N27: Those who were being removed could defeat a queued removal](bugs/n27-targets-defeated-a-queued-removal.md)
- [N28: A queued removal was given up because commits had expired](bugs/n28-a-queued-removal-was-given-up-after-a-gap.md)
- [N29: Removing oneself passed for success](bugs/n29-removing-oneself-passed-for-success.md)
- [N30: A leave was called moot while the device stayed](bugs/n30-a-leave-was-moot-while-the-device-stayed.md)
- [N31: A restored device named the wrong epoch for a message](bugs/n31-a-restored-device-named-the-wrong-epoch.md)
- [N32: A revoked phone's Hellos filled a node's jobs](bugs/n32-a-revoked-phones-hellos-filled-the-jobs.md)
- [N33: The checker called a run forked when a committer had not heard by the limit](bugs/n33-a-late-committer-was-taken-for-a-fork.md)
- [N34: A device waited to make a group that was long over](bugs/n34-a-creation-that-never-ended.md)
- [N35: The web app did not show what was only queued](bugs/n35-the-web-app-hid-what-was-queued.md)
- [N36: A lasting cut between two leaders held up revocations](bugs/n36-two-leaders-were-cut-from-each-other.md)
- [N37: A request on the administrative port could keep a failed relay from exiting](bugs/n37-a-waiting-visitor-held-up-the-exit.md)
- [N38: A restored founder took a late Entry for the current one](bugs/n38-a-late-entry-passed-for-the-current-one.md)
- [N39: A restored device made a queued removal a second time](bugs/n39-a-restored-device-repeated-a-removal.md)
- [N40: A backup from before a forgotten seat was entered called sent messages unsent](bugs/n40-a-backup-called-sent-messages-unsent.md)
- [N41: A connected device that missed a departure does not learn that its group is forgotten](bugs/n41-a-connected-device-waits-in-a-forgotten-group.md)
- [N42: An expired Welcome is called unreadable if the relay's time lags](bugs/n42-an-expired-welcome-is-called-unreadable.md)
- [N43: A device that dialled as it expired was told that it had been revoked](bugs/n43-an-expired-device-was-told-it-was-revoked.md)
- [N45: A device left a relay that had just resumed](bugs/n45-a-device-left-a-relay-that-had-resumed.md)
- [N46: One round of dials to closed relays could take too long](bugs/n46-one-round-of-closed-relays-took-too-long.md)
- [N47: Asks started replays of trees without limit](bugs/n47-asks-started-replays-without-limit.md)
- [N48: Unread records had no budget](bugs/n48-unread-records-had-no-budget.md)
- [N49: A leave waited for ever among members that connect briefly](bugs/n49-a-leave-waited-for-a-long-visit.md)
- [N50: A leader that never opened kept its shard](bugs/n50-a-leader-that-never-opened-kept-its-shard.md)
- [N51: A region that restarted under load never regained its votes](bugs/n51-a-restarted-region-got-no-votes-under-load.md)
- [N52: A failure did not say what had failed](bugs/n52-a-failure-did-not-say-what-had-failed.md)
- [N53: A member could fill a browser's storage, and so stop the app for good](bugs/n53-a-member-could-fill-a-browser.md)
- [N54: The simulated operator did not wait after declaring nodes dead](bugs/n54-the-simulated-operator-did-not-wait-after-a-death.md)
- [N55: A relay's reason for a refusal had no limit](bugs/n55-a-relays-reason-had-no-limit.md)
- [N56: Tiny pictures took hundreds of megabytes](bugs/n56-tiny-pictures-took-much-memory.md)
- [N57: Locating a cursor visited every past seat of its device](bugs/n57-a-cursor-visited-every-past-seat.md)
- [N58: A restored device blamed the relay for a message that its original gave up](bugs/n58-a-restored-device-blamed-the-relay.md)
- [N59: Requests to rejoin that a reseat had already answered starved other changes](bugs/n59-stale-requests-to-rejoin-starved-changes.md)
- [N60: An offer to commit a departure failed on full disks, and could go on without end](bugs/n60-an-offer-to-commit-a-departure-never-ended.md)
- [N62: The load generator counted a phone that was changing relays as behind](bugs/n62-a-moving-phone-was-counted-as-behind.md)
- [N63: A backup that was copied over the log kept its votes](bugs/n63-a-backup-copied-over-the-log-kept-its-votes.md)
- [N64: A witness that was restored with its log was believed](bugs/n64-a-restored-witness-was-believed.md)
- [N65: A relay whose sync had failed kept its votes](bugs/n65-a-panic-left-the-witness.md)
- [N66: A leader's first entry waited for the lease, and a rollback went unnoticed](bugs/n66-a-first-entry-waited-for-the-lease.md)
- [N67: A node that was catching up took an old list's clocks for a majority](bugs/n67-an-old-list-of-clocks.md)
- [N68: An emptied node whose configured peers have all gone never rejoins](bugs/n68-an-emptied-node-with-no-peer-left.md)
- [N69: A relay could pass off a message in a poisoned gap as an answer](bugs/n69-a-message-in-a-gap-passed-off-as-an-answer.md)
- [N70: A replacement phone kept a group's old name](bugs/n70-a-replacement-phone-kept-an-old-name.md)
- [N71: A test could not restart a node, as its port had been taken](bugs/n71-a-stopped-nodes-port-was-taken.md)
- [N72: The author of a spoilt commit lost the messages of its own gap](bugs/n72-a-spoilt-commits-author-lost-its-leaf-key.md)
- [N73: A turn that went to a dead connection was held against its holder](bugs/n73-a-turn-sent-to-a-dead-connection.md)
- [N74: The words of an edit that failed outlasted their message](bugs/n74-a-failed-edit-outlasted-its-message.md)
- [N75: The month's check took the log's own files for leaked descriptors](bugs/n75-the-logs-files-passed-for-a-leak.md)
- [N76: Two members that poisoned in turn kept a victim from making any change](bugs/n76-two-poisoners-kept-a-victim-from-any-change.md)
- [N77: The simulator took a restored phone's report of its gap for a loss](bugs/n77-the-simulator-blamed-a-restored-phones-gap.md)
- [N79: A slow phone's commit was refused because its owner's other phone had been invited](bugs/n79-a-slow-phone-lost-its-turns.md)
- [N80: A device took an old Removal for its own departure, and never sent again](bugs/n80-commits-kept-a-message-out.md)
- [N81: A bulk lane that died silently was not dialled again](bugs/n81-a-bulk-lane-died-silently.md)
- [N82: An order that had waited on a cut-off node undid later ones](bugs/n82-an-old-order-undid-later-ones.md)
- [N83: A snapshot of over 1 GiB could not be sent](bugs/n83-a-large-snapshot-could-not-be-sent.md)
- [N86: A phone repeated the wrong revocations](bugs/n86-a-phone-repeated-the-wrong-revocations.md)
- [N87: A queued revocation that a relay refused was dropped, and nobody was told](bugs/n87-a-refused-revocation-was-dropped.md)
- [N88: `hawser devices` could neither list nor revoke an impostor](bugs/n88-an-impostor-could-not-be-revoked.md)
- [N89: The command line said nothing of a queued group, revocation or display name](bugs/n89-status-left-out-what-was-queued.md)
- [N90: `hawser chat` sent a line that was typed before it had shown a refused removal](bugs/n90-chat-wrote-past-a-refused-removal.md)
- [N91: A restored device said that it had given up a file which its original had sent](bugs/n91-a-restored-device-gave-up-a-sent-file.md)
- [N92: The demotion of an admin who had yet to be added was called already so](bugs/n92-an-absent-admin-was-called-demoted.md)
- [N93: A thread that read two logs was given one's entries for the other's](bugs/n93-one-log-was-read-for-another.md)
- [N94: Old leaf keys were pushed out, and messages lost with them](bugs/n94-old-leaf-keys-were-pushed-out.md)
- [N95: A delayed edit could change a message that came after it](bugs/n95-a-delayed-change-to-a-later-message.md)
- [N96: Changes that overtook a delayed message were kept wrongly](bugs/n96-changes-that-overtook-a-delayed-message.md)
- [N97: Declining a request erased the unsent words of the membership before it](bugs/n97-declining-erased-unsent-words.md)
- [N98: One reaction could make a browser read a whole history at once](bugs/n98-one-reaction-read-every-segment.md)
- [N99: An edit of a disappearing message outlasted it as a draft](bugs/n99-an-edit-outlasted-its-message-as-a-draft.md)
- [N100: `call-off` ended a drain, and left a move to take effect later](bugs/n100-a-call-off-did-not-undo-everything.md)
- [N101: `hawser devices link` called an invitation unused when it could not know](bugs/n101-a-link-was-called-unused.md)
- [N102: `hawser react` succeeded with a reaction that every member ignores](bugs/n102-an-ignored-reaction-was-called-done.md)
- [N103: A forged seniority did not show in the agreement code](bugs/n103-forged-seniority-had-the-same-code.md)
- [N104: Removals were logged behind a commit that had made them stale](bugs/n104-stale-removals-were-logged-behind-a-commit.md)
- [N105: A browser did not report a queued display name that was refused](bugs/n105-a-refused-name-reached-nobody.md)
- [N106: A surge on thin links put every relay out of touch](bugs/n106-a-surge-put-every-relay-out-of-touch.md)
- [N107: A backup that was copied over the log brought back overwritten entries](bugs/n107-a-backup-brought-back-overwritten-entries.md)
- [N108: Floods of all three ports together took every descriptor](bugs/n108-three-floods-took-every-descriptor.md)
- [N109: Devices gave up a good relay every 30 s for a full one](bugs/n109-a-full-relay-lured-devices-home.md)
- [N110: A gap that could not be filled kept later ones from being filled](bugs/n110-one-gap-blocked-the-later-ones.md)
- [N111: An unread record kept its whole page of history alive](bugs/n111-an-unread-record-kept-its-page.md)
- [N112: A lying relay could still be rid of a queued revocation](bugs/n112-a-relay-could-still-end-a-revocation.md)
- [N113: `hawser devices` found no device in a list that lacked a revocation](bugs/n113-no-device-could-be-revoked-after-a-restore.md)
- [N114: A device list could grow too long to be fetched](bugs/n114-a-device-list-could-outgrow-a-lookup.md)
- [N115: A new home folder was not synced in its parent](bugs/n115-a-new-home-was-not-synced.md)
- [N116: The simulator timed a phone while a fault was still in force](bugs/n116-a-siege-began-on-a-dead-link.md)
- [N117: The simulator expected an expired phone to be added with its owner](bugs/n117-an-expired-phone-was-expected.md)
- [N118: A relay could keep a message from disappearing](bugs/n118-a-relay-could-keep-a-message-from-disappearing.md)
- [N119: A device's own change to a delayed message counted for everybody else only](bugs/n119-a-devices-own-change-to-a-delayed-message.md)
- [N120: An update of the web app erased the next build's cache](bugs/n120-an-update-erased-the-next-builds-cache.md)
- [N121: An open edit outlasted the deletion of its message](bugs/n121-an-edit-outlasted-a-deletion.md)
- [N122: A removal gave a stolen phone masks that its disk had erased](bugs/n122-a-removal-gave-erased-masks.md)
- [N123: Messages were lost although the removal had brought their keys](bugs/n123-a-removal-ended-the-seat-before-the-fetch.md)
- [N124: A purge that met a write which replaced entries stopped the node](bugs/n124-a-purge-met-a-write-that-replaced-entries.md)
- [N125: A withdrawn order undid its own repetition](bugs/n125-a-withdrawn-order-undid-its-repetition.md)
- [N126: One burst throttled a cluster with slow disks for good](bugs/n126-one-burst-throttled-slow-disks-for-good.md)
- [N127: A suspension that was not saved yet was not lifted](bugs/n127-a-suspension-in-flight-was-not-lifted.md)
- [N128: A victim that had been reseated got nothing from its removal](bugs/n128-a-reseated-victim-got-nothing.md)
- [N129: Overwritten entries that came back beyond a gap stopped the node](bugs/n129-overwritten-entries-came-back-beyond-a-gap.md)
- [N130: The simulator misplaced the messages that followed a refused file in a gap](bugs/n130-the-checker-forgot-a-blank-in-a-gap.md)
- [N131: Relays that catch up on thin links hold up everybody's writes](bugs/n131-catching-up-stopped-the-others-writes.md)
- [N132: A new leader that lagged behind the directory removed a person in part](bugs/n132-a-lagging-leader-removed-a-person-in-part.md)
- [N133: A relay's new data folder was not synced in its parent](bugs/n133-a-new-data-folder-was-not-synced-in-its-parent.md)
- [N134: A removal gave a device the mask of the epoch that added it](bugs/n134-a-removal-gave-the-mask-of-the-addition.md)
- [N135: A restored victim of poison cannot get its gap again](bugs/n135-a-restored-victim-cannot-ask-again.md)
- [N136: Rejoins after a spoilt Welcome used up their victims' rate of changes](bugs/n136-spoilt-welcomes-used-up-their-victims-rate.md)
- [N137: The drain of a node that was leaving was forgotten](bugs/n137-a-leaving-nodes-drain-was-forgotten.md)
- [N138: `call-off` left the end of a drain waiting, and withdrew its own undoing](bugs/n138-the-end-of-a-drain-was-not-withdrawn.md)
- [N139: Two reseated devices took all the room in a removal](bugs/n139-two-devices-took-a-removals-room.md)
- [N140: Enrolling failed in a folder whose real path cannot be had](bugs/n140-enrolling-needed-the-real-path.md)
- [N141: A newcomer read one message of a sender, and not the next](bugs/n141-a-newcomer-had-a-hole-in-a-senders-messages.md)
- [N142: An order that changed nothing did not cancel its opposite](bugs/n142-an-order-that-changed-nothing-cancelled-nothing.md)
- [N143: The audit's `parting` scene raced the news of a removal](bugs/n143-the-parting-scene-raced-its-removal.md)
- [N144: A node that stalls turns its queue of handshakes away](bugs/n144-a-stall-turns-the-queue-away.md)
- [N145: An addition that had waited on a cut-off node undid a later move](bugs/n145-an-old-addition-undid-a-later-move.md)
- [N146: Two commands that saved one folder at once failed](bugs/n146-two-commands-shared-one-draft.md)
- [N147: The month's check takes recovery from restarts for a rise in latency](bugs/n147-the-months-check-takes-restarts-for-drift.md)
- [N149: A queued message failed, and no command said so](bugs/n149-a-queued-failure-was-hidden-by-another.md)
- [N150: An addition that was made in part was called refused](bugs/n150-a-partial-addition-was-called-refused.md)
- [N151: `status` said that nothing was queued while a new name or topic was](bugs/n151-status-left-out-a-queued-name.md)
- [N152: A restored device kept an old name and topic, and gave them to newcomers](bugs/n152-a-restored-device-kept-an-old-name.md)
- [N153: `read --follow` and `chat` printed messages that were gone before they began](bugs/n153-following-printed-what-was-gone.md)
- [N154: A repeated `send --once` printed no line for a message that had disappeared](bugs/n154-a-repeated-send-printed-no-line.md)
- [N155: A command erased what another had written in the operator's folder](bugs/n155-a-command-erased-what-another-wrote.md)
- [N156: A waiting addition undid a later move or forget of a node that was never added](bugs/n156-an-addition-undid-a-move-or-forget.md)
- [N157: Setting the retention that was already set did not cancel a shortening](bugs/n157-a-repeated-period-cancelled-no-shortening.md)
- [N158: `relay --check` missed a widened address, and a log that it could not write](bugs/n158-the-check-missed-a-wider-address-and-the-logs-owner.md)
- [N159: A waiting addition undid a move that was made while the node was leaving](bugs/n159-an-addition-undid-a-move-of-a-leaving-node.md)
- [N160: A replacement left no node to take devices](bugs/n160-a-replacement-left-no-node-to-take-devices.md)
- [N161: A device whose enrolment and revocation were both lost enrolled again](bugs/n161-a-forgotten-device-enrolled-again.md)
- [N162: One crash left no node that took devices](bugs/n162-one-crash-left-no-node-for-devices.md)
- [N163: Commands refused a member by what its device last knew](bugs/n163-a-member-was-refused-by-stale-state.md)
- [N164: A suspended holder of the device made exit codes 4 and 6 false](bugs/n164-a-suspended-holder-made-exit-codes-false.md)
- [N165: `leave` took an earlier departure for its own](bugs/n165-leave-took-an-old-departure-for-its-own.md)
- [N166: A minority that dies during a change of the nodes can stop archiving, and then writes](bugs/n166-a-loss-during-a-change-stops-archiving.md)
- [N167: A person whom the operator had suspended could remove everybody else](bugs/n167-a-suspended-person-removed-everybody.md)
- [N168: A node with a full disk was counted as spare](bugs/n168-a-full-node-was-counted-as-spare.md)
- [N169: Of two rollbacks, only the later was reported](bugs/n169-an-earlier-rollback-went-unreported.md)
- [N170: Nodes that were moved ahead of time lost each other, and their operator](bugs/n170-nodes-that-were-moved-ahead-lost-each-other.md)
- [N171: The load generator's full disk also refused writes to the witness](bugs/n171-a-full-disk-fault-struck-the-witness.md)
- [N172: A deposed leader said that a suspension was lifted](bugs/n172-a-deposed-leader-lifted-no-suspension.md)
- [N173: A node whose fragment reads hung never gave its devices their history](bugs/n173-a-hung-disk-kept-history-from-its-devices.md)
- [N174: After a fast clock was put right, the web app went on erasing messages early](bugs/n174-a-fast-clock-went-on-erasing-messages.md)
- [N175: A `save` that was killed left part of a file under its name](bugs/n175-a-killed-save-left-a-cut-file.md)
- [N176: A queued name undid a later one](bugs/n176-a-queued-name-undid-a-later-one.md)
- [N177: A queued display name was set again after a restore, and undid a later one](bugs/n177-a-queued-display-name-undid-a-later-one.md)
- [N178: The operator's commands gave six small wrong answers](bugs/n178-six-wrong-answers-of-the-operators-commands.md)
- [N179: Adding a removed node again could hang, and then block a cold start](bugs/n179-a-removed-node-could-not-be-added-again.md)
- [N180: Drained nodes split the vote](bugs/n180-drained-nodes-split-the-vote.md)
- [N181: "Send again" made a disappearing message permanent](bugs/n181-send-again-made-a-message-permanent.md)
- [N182: A surge on thin links can still put nodes out of touch](bugs/n182-a-surge-can-still-put-nodes-out-of-touch.md)
- [N183: A new key that was waiting hid the refusal of a suspended person's removal](bugs/n183-a-waiting-key-hid-a-refusal.md)
- [N184: A repeat of the name that could not be posted held up `status` and `leave`](bugs/n184-a-repeat-held-up-status-and-leave.md)
- [N185: A waiting move of a node that was not listed undid a later addition](bugs/n185-a-waiting-move-undid-a-later-addition.md)
- [N186: After a rollback a retention's serial was signed twice, and a device called an honest relay a liar](bugs/n186-a-retention-serial-was-signed-twice.md)
- [N187: The dead last active node could not be replaced while drained ones stood in](bugs/n187-the-last-active-node-could-not-be-replaced.md)
- [N188: A queued leave that was moot had commands refused](bugs/n188-a-moot-leave-refused-commands.md)
- [N189: A suspended person whose device must rejoin cannot leave](bugs/n189-a-suspended-device-that-must-rejoin-cannot-leave.md)
- [N190: Following can still print deleted words, and an edit hid a short-lived message](bugs/n190-following-can-still-print-deleted-words.md)
- [N191: Giving links a date broke the links that were already stored](bugs/n191-dated-links-broke-stored-lists.md)
- [N192: A device that wrote through stand-ins was stranded when they were replaced](bugs/n192-stand-ins-did-not-name-their-successors.md)
- [N193: A command ended before its device had posted the repeat of a name](bugs/n193-a-command-ended-before-its-repeat.md)
- [N194: A name that was queued inside a gap undid a later one](bugs/n194-a-name-queued-in-a-gap-undid-a-later-one.md)
- [N195: A node that cannot write fragments is counted as spare](bugs/n195-a-node-that-cannot-write-fragments-is-counted-as-spare.md)
- [N196: A confirmed move is lost to an addition that overlaps it](bugs/n196-an-overlapping-addition-undoes-a-move.md)
- [N197: A repeat that was due in a lost group cut every later catching up short](bugs/n197-a-stale-repeat-cut-catching-up-short.md)
- [N198: A stranger's devices overtook a rejoin of the stranger's group](bugs/n198-a-strangers-devices-overtook-a-rejoin.md)
- [N199: Work that waits in one group ends a command before its device has rejoined another](bugs/n199-a-busy-group-cuts-catching-up-short.md)
- [N200: A drained node can take devices](bugs/n200-a-drained-node-can-take-devices.md)
- [N210: `resume` made a second cluster after an interrupted `add`](bugs/n210-resume-made-a-second-cluster.md)
- [N211: `resume` could not resume the true cluster from a folder that had missed a change](bugs/n211-resume-could-not-resume-the-true-cluster.md)
- [N212: `call-off` left a move or a drain that a leader had logged](bugs/n212-call-off-left-a-logged-move.md)
- [N213: A queued message was reported as unknown during an upgrade](bugs/n213-a-queued-message-was-called-unknown-in-an-upgrade.md)
- [N214: An image made just after the founding never expired](bugs/n214-a-new-clusters-image-never-expired.md)
- [N220: Disappearing words were shown without starting their lifetime](bugs/n220-printed-words-did-not-start-their-lifetime.md)
- [N221: A restored device's command ended before it had rejoined its other groups](bugs/n221-a-restored-device-left-before-rejoining.md)
- [N222: A mention also names the owner of a shorter handle](bugs/n222-a-mention-also-names-a-shorter-handle.md)
- [N223: A Turkish handle is not matched in its other case](bugs/n223-turkish-case-is-not-folded.md)
- [N224: A group that 0.1.0 opened to removals lost its last admin when she left](bugs/n224-an-old-open-group-can-lose-its-last-admin.md)
- [N240: A removal that was asked for just before a sleep undid a later addition](bugs/n240-a-removal-outlived-a-sleep.md)
- [N242: Upgraded relays derived other history from their logs, and all exited](bugs/n242-upgraded-relays-derived-other-history.md)
- [N243: A rename in a backup of release 0.1.0 undid its original's later one](bugs/n243-a-restored-rename-undid-its-originals.md)
- [N244: Messages outran the first page of commits](bugs/n244-messages-outran-the-first-page-of-commits.md)
- [N250: A short visit left a group silent](bugs/n250-a-short-visit-left-a-group-silent.md)
- [N251: A new member was woken for a message that it could not read](bugs/n251-a-new-member-was-woken-in-vain.md)
- [N252: Each new leader restarts the wait for a push](bugs/n252-each-new-leader-restarts-the-wait-for-a-push.md)
- [N300: A device at the end of a forgotten group's log waits for ever](bugs/n300-a-cursor-at-the-end-of-a-forgotten-group.md)
- [N310: A member whose removal was logged became an admin, and the group stayed halted](bugs/n310-a-successor-could-not-be-removed.md)
- [N381: A sender stayed paused for a queued message that had been refused](bugs/n381-a-refusal-did-not-end-a-pause.md)
- [N382: A second lead reused message keys](bugs/n382-a-second-lead-reused-message-keys.md)
- [N410: A backlog that commands only previewed expired unread](bugs/n410-a-previewed-backlog-expires.md)
- [N411: A message that was acknowledged ahead of a backlog could end otherwise](bugs/n411-an-acknowledged-message-could-fail.md)
- [N412: A running 0.1.0 left messages out of the index](bugs/n412-an-old-process-left-messages-unindexed.md)
- [N430: An acknowledgement that was due was delayed again](bugs/n430-a-due-acknowledgement-was-delayed.md)
- [N431: Early data starved a QUIC handshake](bugs/n431-early-data-starved-a-handshake.md)
- [N435: A timer that was rounded down hung a gateway](bugs/n435-a-rounded-timer-hung-a-gateway.md)
- [N437: The load generator runs out of UDP ports](bugs/n437-the-load-generator-runs-out-of-udp-ports.md)
- [N490: A replacement phone shows a group that its predecessor would have declined](bugs/n490-a-replacement-shows-a-blocked-group.md)
- [N510: A removal raced with a request's pause](bugs/n510-a-removal-raced-with-a-pause.md)
- [N511: A returning region got its votes back slowly, or never, on thin links](bugs/n511-votes-returned-slowly-on-thin-links.md)
- [N512: The process that resets connections kept the log's files](bugs/n512-a-child-process-kept-the-logs-files.md)
- [N514: A command aborted as it exited](bugs/n514-a-command-aborted-as-it-exited.md)
- [N516: Changes waited for over a minute under piled-up faults](bugs/n516-changes-waited-over-a-minute.md)
- [N550: The web app takes a relay of another version for a final rejection](bugs/n550-the-web-app-takes-a-relay-of.md)
- [N570, K16: A lagging relay served a revoked device for 15 s](bugs/n570-a-lagging-relay-served-a-revoked-device.md)
- [N571: An operator could list itself as a node](bugs/n571-an-operator-could-list-itself-as-a-node.md)
- [N580: QR codes of one size did not scan](bugs/n580-codes-of-one-size-did-not-scan.md)
- [N610, I1: A member on a quick link hid those on slow ones](bugs/n610-a-quick-member-hid-the-slow-ones.md)
- [N611: A late answer doubled every later fetch](bugs/n611-a-late-answer-doubled-every-fetch.md)
- [N612: Relays that are all late even out slowly](bugs/n612-late-relays-even-out-slowly.md)
- [N613: Overload missed its goals with some seeds](bugs/n613-overload-misses-its-goals-with-some-seeds.md)
- [N630: A large download began again each time that another process took over the device](bugs/n630-a-large-download-begins-again-each-time.md)
- [N650: A crowd that was catching up thrashed the page cache](bugs/n650-a-crowd-thrashed-the-page-cache.md)
- [N660: A group that you have left stays on the list until another member comes online](bugs/n660-a-group-that-you-have-left-stays.md)
- [N661: `@` does not suggest people by display names that have not been on show](bugs/n661-does-not-suggest-people-by-display-names.md)
- [N663: A tap on the push for a new group says that there is no such group, until it has been joined](bugs/n663-a-tap-on-the-push-for-a.md)
- [N670: A group that a restore of the relays had lost could not be left](bugs/n670-a-group-that-a-restore-of-the.md)
- [N671: The `send` of a member who had just been removed gave no advice](bugs/n671-the-send-of-a-member-who-has.md)
- [N672: `hawser-load follower` sometimes failed its set-up](bugs/n672-hawser-load-follower-sometimes-fails-its-set.md)
- [N673: The check of D112 misses its premise in about one run of seventy](bugs/n673-the-check-of-d112-misses-its-premise.md)
- [O1: A list of people lost rows](bugs/o1-remove-from-skips-rows-and-exits-with.md)
- [O3: A Python program can abort as it exits](bugs/o3-a-python-program-can-abort-as-it.md)
- [O4: The Docker image does not build](bugs/o4-the-docker-image-does-not-build.md)
- [O5, F10: One filtered DNS answer](bugs/o5-one-filtered-dns-answer-or-one-nodes.md)
- [O6: One push service's way of throttling silences a group](bugs/o6-one-push-services-way-of-throttling-silences.md)
- [O7: A push that its service keeps only briefly silences a group](bugs/o7-a-push-that-its-service-keeps-only.md)
- [O8: Python's `multiprocessing` locks the device](bugs/o8-pythons-multiprocessing-locks-the-device-or-hangs.md)
- [O9: The write limit reads the wrong count of dropped packets](bugs/o9-the-write-limit-reads-the-wrong-count.md)
- [Phones' own losses took the write limit to its floor](bugs/phones-losses-took-the-write-limit-to-its-floor.md)
- [O11: Any gateway reveals the reset token of another's QUIC connection](bugs/o11-any-gateway-reveals-the-reset-token-of.md)
- [PD1: A kill between the witness and its seal cost a relay its votes](bugs/pd1-a-kill-before-the-seal-cost-the-votes.md)
- [PD2: The month's check took key history for a leak](bugs/pd2-the-month-took-key-history-for-a-leak.md)
- [PD4: The record's checker misjudged what a device gives up by declining](bugs/pd4-the-records-checker-misjudged-a-decline.md)
- [PD5: The checker blamed the relays for the wait of a sender that had been removed](bugs/pd5-the-checker-counted-a-wait-after-a-removal.md)
- [R1: Nodes that were only cut off were counted as lost, and a minority then lost history](bugs/r1-cut-off-nodes-were-written-off.md)
- [R2: During a replacement, a shard could shrink to one voter](bugs/r2-voters-were-a-mixture-of-two-lists.md)
- [R3: Restored founders formed a second cluster](bugs/r3-restored-founders-formed-a-second-cluster.md)
- [R4: A second `declare-dead` destroyed history without `--accept-loss`, and status called it readable](bugs/r4-declare-dead-destroyed-history-unasked.md)
- [R5: After `declare-dead`, new messages were stored so that a minority of the rest could lose them](bugs/r5-new-history-outlasted-less-than-a-minority.md)
- [R6: Removing running nodes while another was cut off left history that a minority could lose](bugs/r6-running-nodes-left-while-another-was-cut-off.md)
- [R7: One node's small leaps added up in the log's time](bugs/r7-small-leaps-added-up.md)
- [R8: One slow disk kept a cold start from ending](bugs/r8-a-slow-disk-outlasted-every-ballot.md)
- [R9: A needless cold start gave up sound votes](bugs/r9-a-needless-cold-start-gave-up-votes.md)
- [R10: One large commit in a quiet group kept its whole shard's history for 59 days](bugs/r10-a-large-commit-held-back-expiry.md)
- [R11: The last staying node of a replacement could not be declared dead](bugs/r11-the-last-staying-node-could-not-die.md)
- [R12: A leader whose archive hung kept its shards](bugs/r12-a-hung-archive-kept-its-shards.md)
- [R13: A read that raced a purge was taken for damage](bugs/r13-a-read-raced-a-purge.md)
- [R14: Refreshing silent groups' trees used up the reserve, after which nothing expired](bugs/r14-refreshing-trees-used-up-the-reserve.md)
- [R15: A follower with a slow archive grew in memory without limit](bugs/r15-a-slow-follower-grew-without-limit.md)
- [R16: Another founding's disk rewrote the list of nodes](bugs/r16-a-foreign-disk-rewrote-the-list.md)
- [R17: Overwritten entries came back after a restart](bugs/r17-overwritten-entries-came-back.md)
- [R18: One shard's stamp proved a rollback of another](bugs/r18-one-shards-stamp-proved-anothers-rollback.md)
- [R19: `relay --check` did not read the directory key](bugs/r19-the-check-skipped-the-directory-key.md)
- [R20: A replacement that was ordered in an outage could not be called off](bugs/r20-an-order-in-an-outage-could-not-be-called-off.md)
- [RS1: A restart missed a removal that was queued in the frozen group](bugs/rs1-a-restart-missed-a-queued-removal.md)
- [RS2: A restarted group seated a revoked phone](bugs/rs2-a-restarted-group-seated-a-revoked-phone.md)
- [S1: `admin remove` counts nodes with full disks as up](bugs/s1-admin-remove-counts-nodes-with-full-disks.md)
- [S2: In an outage, a folder that has certified a spare node can neither `declare-dead` nor `forget`](bugs/s2-in-an-outage-a-folder-that-has.md)
- [S3: `declare-dead --skip-wait` never releases a cold start](bugs/s3-declare-dead-skip-wait-never-releases-a.md)
- [S4: `relay --check` counts a node with a full disk as spare](bugs/s4-relay-check-counts-a-node-with-a.md)
- [S5: Full disks keep a dead node from being replaced](bugs/s5-full-disks-keep-a-dead-node-from.md)
- [S6: An emptied node never rejoins if its peers have moved](bugs/s6-an-emptied-node-never-rejoins-if-its.md)
- [S7: Relays do not log invitations](bugs/s7-relays-do-not-log-invitations-even-those.md)
- [S8: After an interrupted `replace`, `admin` never asks the new nodes](bugs/s8-after-an-interrupted-replace-admin-never-asks.md)
- [S9: A new node was ready before it held any history](bugs/s9-a-new-node-is-ready-without-its-share.md)
- [S10: After a `move`, the browsers' certificate is checked against the old host](bugs/s10-after-a-move-the-browsers-certificate-is.md)
- [S11: After any history is lost, no node can be added until it expires](bugs/s11-after-any-history-is-lost-no-node.md)
- [S12: No change of nodes completes while the first shard's leader has a full disk](bugs/s12-no-change-of-nodes-completes-while-the.md)
- [S13: On full disks, `admin halted` blames honest members](bugs/s13-on-full-disks-admin-halted-blames-honest.md)
- [S14: Status, `wait` and `--check` count nodes whose certificates have expired](bugs/s14-status-wait-and-check-count-nodes-whose.md)
- [S15: With one link down, a node that the cluster needs is called spare](bugs/s15-with-one-link-down-a-node-that.md)
- [S16: A second operator's folder misses a `move`](bugs/s16-a-second-operators-folder-misses-a-move.md)
- [S18: With one link down, status says that writes have stopped](bugs/s18-with-one-link-down-status-says-that.md)
- [S19: `call-off` leaves a waiting `declare-dead`](bugs/s19-call-off-leaves-a-waiting-declare-dead.md)
- [S20: Five small answers of the operator's commands are wrong](bugs/s20-five-small-answers-of-the-operators-commands.md)
- [S21: One slow clock brought a shortening of retention forward](bugs/s21-a-slow-clock-makes-a-shorter-retention.md)
- [S22: An abandoned `replace` can later remove a sound node](bugs/s22-an-abandoned-replace-can-later-remove-a.md)
- [SA1: After a rollback, one disk from the lost period forked the log](bugs/sa1-after-a-rollback-one-relay-that-is.md)
- [SA2: Putting newer disks back on only some relays left the rest forked](bugs/sa2-putting-newer-disks-back-on-only-some.md)
- [SA3: A named successor who recovered her phone before any member connected was passed over](bugs/sa3-a-named-successor-who-recovers-her-phone.md)
- [SA4: Repeating a change of nodes that a rollback had lost stopped sends](bugs/sa4-repeating-a-change-of-nodes-that-a.md)
- [SA5: A suspended person who had tried a change could neither send nor leave](bugs/sa5-a-suspended-person-who-tries-to-link.md)
- [SB1: At relays of `414cbc76`, this release's `admin remove` returns before history is safe](bugs/sb1-at-relays-of-414cbc76-this-releases-admin.md)
- [SB2: Relays of `414cbc76` open disks that this release has upgraded](bugs/sb2-relays-of-414cbc76-open-disks-that-this.md)
- [SB3: During a handover, an order says that a cold start waits for nodes that are running](bugs/sb3-during-a-handover-an-order-says-that.md)
- [SC1: A slow clock that was put right gradually made messages expire early](bugs/sc1-a-slow-clock-that-was-mended-gradually.md)
- [SC2: Newer disks on a majority lost an acknowledged message to the restored minority](bugs/sc2-newer-disks-on-a-majority-lost.md)
- [SC3: `resume --last-ran` was ignored for disks from release 0.1.0, and a group forked](bugs/sc3-last-ran-was-ignored-for-old-images.md)
- [SC4: With three histories, a majority of relays set their data aside](bugs/sc4-three-histories-emptied-a-majority.md)
- [SC5: A minority from a lost period did not rejoin](bugs/sc5-a-diverged-minority-never-rejoined.md)
- [SC6: `relay --check` did not warn a cluster of one](bugs/sc6-the-check-did-not-warn-a-cluster-of-one.md)
- [SC7: Damage to a log deleted a history that had been set aside](bugs/sc7-damage-deleted-a-history-that-was-set-aside.md)
- [SC8: After an even split, shards could keep different histories](bugs/sc8-shards-could-keep-different-histories.md)
- [SD1: A large addition left its Welcomes with no tree](bugs/sd1-a-large-addition-had-no-lasting-tree.md)
- [SD2: Deaths that are declared in a cold start stop revocations](bugs/sd2-deaths-in-a-cold-start-stop-revocations.md)
- [SD4: A request that was paused before an upgrade expired](bugs/sd4-an-upgrade-held-no-paused-request.md)
- [SD5: After a restore from before growth, the authority's count helps for a day only](bugs/sd5-a-count-helped-for-a-day.md)
- [SD6: `hawser size` left out held history and key history](bugs/sd6-size-left-out-held-history.md)
- [SD7: A change's day of waiting was called stuck](bugs/sd7-the-days-wait-was-called-stuck.md)
- [SE1: A timed-out `resume` cancelled no invitation, and a revoked phone returned](bugs/se1-a-timed-out-resume-cancelled-nothing.md)
- [SE2: A repeated `resume` did not sign the number of nodes](bugs/se2-a-repeated-resume-signed-no-count.md)
- [SE3: After most clocks were ahead, messages expired and the cluster's time stayed ahead](bugs/se3-the-clusters-time-stayed-ahead.md)
- [SE4: With today's `federation.toml`, `resume --not-members` never ended a cold start](bugs/se4-not-members-did-not-end-the-wait.md)
- [SE5: After a restore, a recovered phone was told that its program is too old](bugs/se5-a-recovered-phone-was-called-too-old.md)
- [SE6: A restore of `414cbc76`'s backups let a revoked laptop back in](bugs/se6-b1-remained-for-earlier-backups.md)
- [SE7: A roster joined two groups' names, and erased the clerk's notes](bugs/se7-a-roster-joined-names-and-erased-notes.md)
- [SE8: Some statements of the operator's guides were untrue](bugs/se8-small-untrue-statements.md)
- [SL1: The checker excused a long change, and charged a sender's absence](bugs/sl1-the-checker-misjudged-absences.md)
- [SL2: Descriptors limited connections that take none](bugs/sl2-descriptors-limited-quic.md)
- [SL3: At the floor of the write limit, records waited ever longer](bugs/sl3-records-waited-ever-longer-at-the-floor.md)
- [SL4: A slow relay kept its devices, and got its shards back](bugs/sl4-a-slow-relay-kept-its-devices.md)
- [SL5: A device could wait for records that its relay would never send](bugs/sl5-a-device-could-wait-for-good.md)
- [SP1: A request is erased when its group passes to a blocked person](bugs/sp1-a-request-is-erased-when-its-group-passes-to-a-blocked-person.md)
- [ST1: A device in over 4,096 groups never read the rest](bugs/st1-a-device-in-many-groups-lost-messages.md)
- [T2: A test's browser sent a message while it was meant to be offline](bugs/t2-a-browser-that-was-offline-sent-a-message.md)
- [T14: The test of QUIC read a counter before the relay had published it](bugs/t14-the-test-of-quic-read-a-late-counter.md)
- [T15: Just after an outage, a short connection left another group's old messages to expire](bugs/t15-on-a-starved-machine-a-short-connection.md)
- [TE1: A phone that always boots into the same date never asked about revocations](bugs/te1-a-clock-that-boots-into-one-date.md)
- [TE2: `status` exited with 0 while no device could send](bugs/te2-status-passed-while-sends-stopped.md)
- [U1, O2: A limit on a nearly full disk stopped the device](bugs/u1-a-limit-on-a-full-disk-stopped-the-device.md)
- [U2, O10, F14: A device stays on UDP that is cut or barely works](bugs/u2-a-device-stays-on-udp-that-is.md)
- [U4: Where TCP is dropped, one silent relay costs ten minutes offline](bugs/u4-where-tcp-is-dropped-one-silent-relay.md)
- [U5: After a mistyped code, the right one no longer worked in that home](bugs/u5-after-a-mistyped-code-the-right-one.md)
- [U6: No push comes for a request that was accepted on another device](bugs/u6-no-push-comes-for-a-request-that.md)
- [U7: Ordinary rosters were misread in silence](bugs/u7-some-ordinary-rosters-are-misread-with-exit.md)
- [U8: An entry of `push.allow_hosts` that can match nothing passes the check](bugs/u8-an-entry-of-push-allow-hosts-that.md)
- [U9: A later run of a roster stripped its links](bugs/u9-a-later-run-of-a-roster-strips.md)
- [U10: A recovery code was refused in the forms in which people keep it](bugs/u10-a-recovery-code-is-refused-in-the.md)
- [U11: One unfinished row stopped a whole roster](bugs/u11-one-unfinished-row-stops-a-whole-roster.md)
- [U12: `relay --check` passes a `data_dir` that links to an unmounted volume](bugs/u12-relay-check-passes-a-data-dir-that.md)
- [V1: `hawser read | less` took the device off the network](bugs/v1-read-into-a-pager-takes-the-whole.md)
- [V2: Listeners waited in silence behind a suspended command](bugs/v2-listeners-wait-in-silence-behind-a-suspended.md)
- [V5: On a thin link, `read` never got past one long message](bugs/v5-on-a-thin-link-read-never-gets.md)
- [V6: A bookmark was the read mark](bugs/v6-a-bookmark-was-the-read-mark.md)
- [V7: Failures used up the storage limit](bugs/v7-failures-used-up-the-storage-limit.md)
- [V8: The limit erased an edit in silence](bugs/v8-the-limit-erased-an-edit-in-silence.md)
- [V9: Saved files passed the limit](bugs/v9-saved-files-passed-the-limit.md)
- [V10: `send --no-wait` exited with 3 and hid that earlier lines were queued](bugs/v10-send-no-wait-can-exit-with-3.md)
- [V11: A command panicked if it could not write to its standard error](bugs/v11-a-command-panics-if-it-cannot-write.md)
- [V12: `fetch_file` returned the file of a message that had disappeared](bugs/v12-fetch-file-returns-the-file-of-a.md)
- [V13: A killed script had half a line sent, and its repeat called the whole line saved](bugs/v13-a-killed-script-sent-half-a-line.md)
- [V14, F18: A device that connected every day lost its other groups' messages](bugs/v14-daily-commands-lost-other-groups.md)
- [V15, F21: `send` never carried out what was queued in another group](bugs/v15-send-left-other-groups-work-queued.md)
- [V16: The limit went by the order of fetching](bugs/v16-the-limit-went-by-order-of-fetching.md)
- [V17: `notify` missed a mention that an edit had added](bugs/v17-notify-misses-a-mention-that-an-edit.md)
- [V18: `read -n` marked what it had left out](bugs/v18-read-marked-what-it-left-out.md)
- [V20: A fetch pushed out its own message](bugs/v20-a-fetch-pushed-out-its-own-message.md)
- [V21: `attach` gave up on a file that was making progress in another process](bugs/v21-attach-gives-up-on-a-file-that.md)
- [VA1: `chat` sent other words than were typed](bugs/va1-chat-drops-tabs-and-line-feeds-and.md)
- [VA2: `chat` stopped in a paste of over 1 KiB](bugs/va2-chat-stops-in-a-paste-of-over.md)
- [VA3: Words that began with `-h` exited with 0, and were not sent](bugs/va3-send-attach-and-edit-exit-with-0.md)
- [VA4: In the web app, what is sent behind large files can lose its lifetime](bugs/va4-in-the-web-app-what-is-sent.md)
- [VA5: The web app does not warn that HEIC and MOV files may hold a location](bugs/va5-the-web-app-does-not-warn-that.md)
- [VA6: A mention that a dash follows alerts nobody](bugs/va6-a-mention-that-a-dash-follows-alerts.md)
- [VA7: A mention of a handle with spaces can alert the owner of a shorter one](bugs/va7-a-mention-of-a-handle-with-spaces.md)
- [VA8: The bindings ignored the device's `disappear` setting](bugs/va8-the-bindings-ignore-the-devices-disappear-setting.md)
- [VA9: Some Korean and Japanese links are cut short](bugs/va9-some-korean-and-japanese-links-are-cut.md)
- [VA10: The web app cannot send a file whose original has been deleted, until it is reloaded](bugs/va10-the-web-app-cannot-send-a-file.md)
- [VA11: A client that was opened on a relative path fails once the program changes directory](bugs/va11-a-client-that-was-opened-on-a.md)
- [VA12: A cancelled `open` in Kotlin can leave a client that nothing can stop](bugs/va12-a-cancelled-open-in-kotlin-can-leave.md)
- [VA13: A queued edit undoes a later one from another device](bugs/va13-a-queued-edit-undoes-a-later-one.md)
- [VA14: `chat` sent the line after a `/remove` that it had turned down](bugs/va14-chat-sends-the-line-after-a-remove.md)
- [VA15: A list of people to remove took the user's own other devices](bugs/va15-a-list-of-people-to-remove-that.md)
- [VA16: A reply becomes a plain message, without a word, if its target disappears](bugs/va16-a-reply-becomes-a-plain-message-without.md)
- [VA17: Search ignores queued edits](bugs/va17-search-ignores-queued-edits.md)
- [VB1: Linking a new phone and revoking the old one turns a stranger's requests into ordinary groups](bugs/vb1-linking-a-new-phone-and-revoking-the.md)
- [VB2: `chat` exits with 0 in silence while a `/remove` is still queued](bugs/vb2-chat-exits-with-0-in-silence-while.md)
- [VB3: A program that revoked its own device was told that it had failed](bugs/vb3-a-program-that-revokes-its-own-device.md)
- [VB4: A `stop` whose wait is cancelled leaves the client running](bugs/vb4-a-stop-whose-wait-is-cancelled-leaves.md)
- [VB6: A change that is asked for with no signal undoes a later one, if the signal returns within 15 s](bugs/vb6-a-change-that-is-asked-for-with.md)
- [VB7: A message that waits for an offline removal reaches its target, if others have removed and added them meanwhile](bugs/vb7-a-message-that-waits-for-an-offline.md)
- [VC1: A blocked person undid a leave if she had another device](bugs/vc1-a-blocked-person-undid-a-leave-through-a-second-device.md)
- [VC2: `accept ID` succeeded and accepted nothing](bugs/vc2-accept-by-id-accepted-nothing.md)
- [VC3: A repeat after a new seat delivered a sender's lines out of order](bugs/vc3-a-repeat-after-a-new-seat-reordered-lines.md)
- [VC4: A running `send` ignored `disappear`](bugs/vc4-a-running-send-ignored-disappear.md)
- [VC5: The earlier of one person's two edits won](bugs/vc5-the-earlier-of-two-edits-won.md)
- [VC6: The web app erased disappearing messages that could not be read](bugs/vc6-the-web-app-erased-what-could-not-be-read.md)
- [VC7: A second device left a contact's group](bugs/vc7-a-second-device-left-a-contacts-group.md)
- [VD1: A namesake got a message that was meant for a renamed group](bugs/vd1-a-namesake-still-gets-the-message.md)
- [VD2: One relay that fell silent in a QUIC handshake kept a device from the others](bugs/vd2-one-silent-dial-held-all-others.md)
- [VD3: A silent IPv6 address hid IPv4 from QUIC](bugs/vd3-a-silent-ipv6-address-hid-ipv4-from-quic.md)
- [VD4: The web app skipped rows of a list in silence](bugs/vd4-the-web-app-skipped-rows-in-silence.md)
- [VD5: A group that was never renamed was refused as renamed](bugs/vd5-a-group-was-called-renamed.md)
- [VD6: A browser that resists fingerprinting sent noise in place of a photo](bugs/vd6-firefox-sent-noise-for-a-photo.md)
- [VD7: A mention beyond the 64th device woke nobody in a muted group](bugs/vd7-a-mention-beyond-64-devices-woke-nobody.md)
- [VE1: An earlier release's block failed on a second addition](bugs/ve1-an-old-block-failed-on-a-second-addition.md)
- [VE2: An earlier release's block spares a group that is older than her new phone](bugs/ve2-an-old-block-spares-an-earlier-addition.md)
- [VE3: A stranger's request stood in for a group that the device had yet to join](bugs/ve3-a-request-stood-in-for-an-unjoined-group.md)
- [VE4: On a disk that was really full, the web app gave no way to delete messages](bugs/ve4-a-full-disk-left-only-erase.md)
- [VE5: Relays and devices disagreed on a blocked admin's groups](bugs/ve5-relays-and-devices-disagreed-on-pushes.md)
- [VE6: A contact who had changed phones was taken for a stranger](bugs/ve6-a-contact-with-another-phone-was-a-stranger.md)
- [VE7: The bindings made groups with blank names](bugs/ve7-the-bindings-made-groups-with-blank-names.md)
- [VE8: Half a surrogate pair raised a foreign error](bugs/ve8-half-a-surrogate-pair-raised-a-foreign-error.md)
- [WA1: Rebuilding a damaged index changed the lifetimes of disappearing messages](bugs/wa1-rebuilding-a-damaged-index-can-erase-a.md)
- [WA2: One damaged entry undid an edit in silence](bugs/wa2-one-damaged-entry-can-undo-an-edit.md)
- [WA3: A slow double tap on a sheet's last row sends the draft beneath it](bugs/wa3-a-slow-double-tap-on-a-sheets.md)
- [WA4: A storage limit deleted the last copy of a file, and kept older messages](bugs/wa4-a-storage-limit-deletes-the-last-copy.md)
- [WF9: Small faults in writing and reading messages](bugs/wf9-small-faults-in-writing-and-reading.md)
- [WF14: A browser's translator was given the messages](bugs/wf14-a-translator-was-given-the-messages.md)
- [WF15: Long, transparent and moving pictures were spoilt](bugs/wf15-pictures-were-spoilt.md)
- [WK1: The limit wiped a whole chat](bugs/wk1-the-limit-wiped-a-whole-chat.md)
- [WK2: Failed files used up the limit](bugs/wk2-failed-files-used-up-the-limit.md)
- [WK3: A browser deleted newer messages first](bugs/wk3-a-browser-deleted-newer-messages-first.md)
- [WK4: The web app promises pushes although the relays refuse its push service](bugs/wk4-the-web-app-promises-pushes-although-the.md)
- [WK5: The web app promises pushes although the relays have no push key](bugs/wk5-the-web-app-promises-pushes-although-the.md)
- [WK7: A reply that is written in a backlog can fail out of its writer's sight](bugs/wk7-a-reply-that-is-written-in-a.md)
- [WK8: A file that is sent in a backlog holds up all later words](bugs/wk8-a-file-that-is-sent-in-a.md)
- [WK9: Search showed trimmed words](bugs/wk9-search-showed-trimmed-words.md)
- [WK10: After a leave, the app says that the relays have yet to hear of it](bugs/wk10-after-a-leave-the-app-says-that.md)
- [WK11: A reply says that its message is not on this device](bugs/wk11-a-reply-says-that-its-message-is.md)
- [WK12: A message that is sent just as another tab takes over can be lost or left in the box](bugs/wk12-a-message-that-is-sent-just-as.md)
- [WK13: Several small displays about what is kept are wrong](bugs/wk13-several-small-displays-about-what-is-kept.md)
- [WP2: The web app said that linking had succeeded, and then gave up](bugs/wp2-the-web-app-says-that-linking-succeeded.md)
- [WP3: Recovery turns a stranger's requests into ordinary groups](bugs/wp3-recovery-turns-a-strangers-requests-into-ordinary.md)
- [WP4: Linking in the web app left false failures in groups](bugs/wp4-linking-in-the-web-app-leaves-false.md)
- [WP5: A stranger's group cannot be got rid of once it has been answered](bugs/wp5-a-strangers-group-cannot-be-got-rid.md)
- [WP6: A double tap unblocked two people](bugs/wp6-a-double-tap-unblocked-two-people.md)
- [WP7: The web app says of people in your groups that they are in none](bugs/wp7-the-web-app-says-of-people-in.md)
- [WP8: What somebody sent while blocked shows after an unblock](bugs/wp8-what-somebody-sent-while-blocked-shows-after.md)
- [WP9: A revoked phone ignores a new invitation or recovery code](bugs/wp9-a-revoked-phone-ignores-a-new-invitation.md)
- [WP10: Somebody who has been removed is shown wrong details](bugs/wp10-somebody-who-has-been-removed-is-shown.md)
- [WP11: Two members are shown different lists of epochs](bugs/wp11-two-members-are-shown-different-lists-of.md)
- [WP12: Several small displays about people are wrong](bugs/wp12-several-small-displays-about-people-are-wrong.md)
- [WF2: A disappearing photo or file was erased before it had been fetched](bugs/wf2-a-file-disappeared-before-it-had-come.md)
- [WF4, WF7, WF8, WF10, WF11, WF13: Six screens of the web app were not true](bugs/wf4-screens-that-were-not-true.md)
- [WF16: A device that its browser had evicted was said to be kept](bugs/wf16-an-evicted-device-was-said-to-be-kept.md)
- [WT1: Messages disappeared unread in a browser](bugs/wt1-messages-disappeared-unread.md)
- [WT2: A queued message that is corrected loses its place in the order](bugs/wt2-a-queued-message-that-is-corrected-loses.md)
- [WT3: A double tap cancelled two messages](bugs/wt3-a-double-tap-cancelled-two-messages.md)
- [WT4: A double tap sent a hidden draft](bugs/wt4-a-double-tap-sent-a-hidden-draft.md)
- [WT5: Sending cleared unseen mentions](bugs/wt5-sending-cleared-unseen-mentions.md)
- [WT6: A jump that landed at the end marked all read](bugs/wt6-a-jump-to-the-end-marked-all-read.md)
- [WT7: Typing stopped a chat from following its end](bugs/wt7-typing-stopped-the-following.md)
- [WT8: A link that holds `/@handle` counts as a mention](bugs/wt8-a-link-that-holds-handle-counts-as.md)
- [WT9: "Correct" mixes a queued message with what is being typed](bugs/wt9-correct-mixes-a-queued-message-with-what.md)
- [WT10: "Correct" can make a disappearing message permanent](bugs/wt10-correct-can-make-a-disappearing-message-permanent.md)
- [WT11: A queued message's buttons were hidden](bugs/wt11-a-queued-messages-buttons-were-hidden.md)
- [WT12: The actions sheet and the reply bar show words from before an edit](bugs/wt12-the-actions-sheet-and-the-reply-bar.md)
- [WT13: "Go to the latest" left the count](bugs/wt13-going-to-the-latest-left-the-count.md)
- [WT14: Several small displays in a chat are wrong](bugs/wt14-several-small-displays-in-a-chat-are.md)
- [X1: After a poisoned commit, members dropped messages whose keys they held](bugs/x1-poison-cost-the-keys-of-earlier-epochs.md)
- [X2: A poisoner switched recovery off by reseating one device](bugs/x2-a-partial-reseat-switched-recovery-off.md)
- [X4: One member's key packages made every reseat outlast its lease](bugs/x4-unfit-packages-multiplied-a-reseat.md)
- [X5: A member kept others out of a reseat by copying their public keys](bugs/x5-a-copied-key-kept-a-member-out.md)
- [X6: Nobody was told who had made a poisoned commit](bugs/x6-nobody-was-told-who-poisoned.md)
- [Y1: A failover silences a group for an app that is opened during it](bugs/y1-a-failover-silences-a-group-for-an.md)
- [Y2: A clock that leapt under a running program erased unseen disappearing messages](bugs/y2-a-clock-that-leaps-forward-erases-disappearing.md)
- [Y3: A command dismissed an app's failed removal](bugs/y3-a-command-dismissed-an-apps-failed-removal.md)
- [Y4: After a year, one unused device made every addition of its owner fail](bugs/y4-after-a-year-one-unused-device-makes.md)
- [Y5: One hung push service holds up the same person's other pushes](bugs/y5-one-hung-push-service-holds-up-the.md)
- [Y6: A blocked person can wake a sleeping phone every minute](bugs/y6-a-blocked-person-can-wake-a-sleeping.md)
- [Y7: After `decline`, a contact who adds you back cannot wake you](bugs/y7-after-decline-a-contact-who-adds-you.md)
- [Y8: Each change of leader renews an adder's allowance of pushes](bugs/y8-each-change-of-leader-renews-an-adders.md)
- [Y9: The bindings hid people who had a place but no device](bugs/y9-the-bindings-hid-people-with-no-device.md)
- [Y10: `connection` called a device offline while another process ran it](bugs/y10-connection-calls-a-device-offline-while-another.md)
- [Y11: A delayed report of what to push undoes a later one](bugs/y11-a-delayed-report-of-what-to-push.md)
- [Y12: While a restock waited, a connected device said that no relay answered](bugs/y12-while-a-restock-waits-a-connected-device.md)
- [Y13: After `decline`, a leave's ticket succeeded unproved, and a creation's never ended](bugs/y13-after-decline-a-leaves-ticket-succeeds-unproved.md)
- [Z1: A roll that every member accepted could not be loaded](bugs/z1-a-roll-that-could-not-be-loaded.md)
- [Z2: One QUIC connection grew a relay's memory until it died](bugs/z2-retired-connection-ids-fill-a-relay.md)
- [Z3: A clerk can fill a person's device list for good](bugs/z3-a-clerk-can-fill-a-persons-device.md)
- [Z4: A due device's unfit key package had members commit without end](bugs/z4-an-unfit-package-caused-endless-commits.md)
- [Z5: A QUIC connection with the largest idle timeout keeps a thread busy](bugs/z5-a-quic-connection-with-the-largest-idle.md)
- [Z6: One commit took 2.8 GB before it was refused](bugs/z6-one-commit-exhausted-a-leaders-memory.md)
- [Z7: A device's stale block lists can fill the links between relays](bugs/z7-a-devices-stale-block-lists-can-fill.md)
- [Z8: A clerk can grow every relay's memory for good](bugs/z8-a-clerk-can-grow-every-relays-memory.md)
- [Z9: Out-of-order QUIC data counts against no limit](bugs/z9-out-of-order-quic-data-counts-against.md)
- [Z11: A clerk can break `revoke-clerk` and `admin people` for good](bugs/z11-a-clerk-can-break-revoke-clerk-and.md)
- [Z12: One lookup visits every handle that differs only in accents](bugs/z12-one-lookup-visits-every-handle-that-differs.md)
- [Z13: A member could call another person's open invitation spent](bugs/z13-a-member-can-mark-another-persons-open.md)
- [Z14: Some lists in requests are decoded before their size is checked](bugs/z14-some-lists-in-requests-are-decoded-before.md)
- [The peak with collectors, and with edges](runs/the-peak-with-collectors-and-edges.md)
- [Storms among 24,000](runs/storms-among-24000.md)
- [Where the time goes](runs/where-the-time-goes.md)
- [Edges and rolling upgrades, and what is left](runs/edges-upgrades-and-what-is-left.md)
- [The long checks before 0.2.0](runs/the-long-checks-before-0-2-0.md)
- [What was left undone, and the leads that were not followed](runs/what-was-left-undone.md)
- [Trying to break earlier history](runs/trying-to-break-earlier-history.md)
- [Trying to break backups](runs/trying-to-break-backups.md)
- [KA30: `backup` and `status` did not know of an awaited restore](bugs/ka30-backup-and-status-did-not-know-of-an-awaited-restore.md)
- [RP1: `delete @PERSON` picked another message](bugs/rp1-delete-picked-another-message.md)
- [RP4: A mark passed delayed messages](bugs/rp4-a-mark-passed-delayed-messages.md)
- [RR2: A backup held a group twice](bugs/rr2-a-backup-held-a-group-twice.md)
- [RR3: A restore could be dated before its backup](bugs/rr3-a-restore-could-be-dated-before-its-backup.md)
- [XC1: A rollback to a backup of 2 to 24 hours was never noticed](bugs/xc1-a-rollback-of-over-two-hours-was-never-noticed.md)
- [A disappearing message was erased unseen](bugs/xd1-a-disappearing-message-was-erased-unseen.md)
- [A later unmute lost](bugs/xd14-a-later-unmute-lost.md)
- [A sibling's mark passed what nobody had seen](bugs/xd3-a-siblings-mark-passed-what-nobody-saw.md)
- [Scripts doubled and skipped after an ending](bugs/xd5-scripts-doubled-and-skipped-after-an-ending.md)
- [The other person could end a lifetime](bugs/xd6-the-other-person-could-end-a-lifetime.md)
- [XG1: One device killed the relays of a restored cluster](bugs/xg1-one-device-killed-the-relays-of-a-restored-cluster.md)
- [XG2: Made-up groups took memory beyond their bound](bugs/xg2-made-up-groups-took-memory-beyond-their-bound.md)
- [XG3: A stranger stopped the restart of every young group](bugs/xg3-a-stranger-stopped-the-restart-of-every-young-group.md)
- [XG4: Small requests for a restart stalled a relay](bugs/xg4-small-requests-for-a-restart-stalled-a-relay.md)
- [XG7: An outsider rewrote a live group in later backups](bugs/xg7-an-outsider-rewrote-a-live-group-in-later-backups.md)
- [XG8: An outsider learnt who was in a live group](bugs/xg8-an-outsider-learnt-who-was-in-a-live-group.md)
- [XG9: A blocked stranger made a phone send requests](bugs/xg9-a-blocked-stranger-made-a-phone-send-requests.md)
- [XK4: A removal of somebody who has no device waits for the backlog](bugs/xk4-a-removal-of-an-awaited-person-waits.md)
- [XL6: A send waits for all of another group's backlog](bugs/xl6-a-send-waits-for-another-groups-backlog.md)
- [XO10: A once-restored cluster restarted a live group](bugs/xo10-a-once-restored-cluster-restarted-a-live-group.md)
- [XO13: A restore lost the counts of the nodes](bugs/xo13-a-restore-lost-the-counts-of-the-nodes.md)
- [XO4: An invitation defeated an awaited restore](bugs/xo4-an-invitation-defeated-an-awaited-restore.md)
- [XO9: Groups never froze if the restored cluster's clock was behind](bugs/xo9-groups-never-froze-under-a-slow-clock.md)
- [XP4: One missed message waits behind every backlog](bugs/xp4-one-missed-message-waits-behind-every-backlog.md)
- [XP5: The merge said that balanced books did not balance, and could hide a loss](bugs/xp5-the-merge-blamed-balanced-books.md)
- [XP31: Late relays kept their devices beside idle edges](bugs/xp31-late-relays-kept-their-devices-beside-idle-edges.md)
- [XP20: Busy edges gave their devices to the relays, and took none back](bugs/xp20-busy-edges-gave-their-devices-to-the-relays.md)
- [XP6: Parts counted a reader's absence as a wait](bugs/xp6-parts-counted-a-readers-absence-as-a-wait.md)
- [XS9: An invitation was still held just after the operator had ended the hold](bugs/xs9-a-hold-outlasted-the-operators-word.md)
- [XT3: Words that failed in an ended conversation could only be discarded](bugs/xt3-failed-words-could-only-be-discarded.md)
- [YA1: A start without threads called a sound log damaged, and the next deleted it](bugs/ya1-a-start-without-threads-deleted-the-log.md)
- [YA2: One read that failed during a start cut a sound log off](bugs/ya2-one-failed-read-cut-off-the-log.md)
- [YB1: A failed `save` let `read` erase a file](bugs/yb1-a-failed-save-let-read-erase-a-file.md)
- [YB2: A restart left keys, readers and numbers behind](bugs/yb2-a-restart-left-keys-readers-and-numbers-behind.md)
- [YB5: A restart undid a later unmute](bugs/yb5-a-restart-undid-a-later-unmute.md)
- [XO5: `restart` exited with 0, and did not name whom it could not add](bugs/xo5-restart-did-not-name-whom-it-could-not-add.md)
- [KA9: A captured edge could pose as a browser, by taking another's name](bugs/ka9-a-browser-cannot-check-an-edges-name.md)
- [XG5: An edge's key acted as any device](bugs/xg5-an-edges-key-acted-as-any-device.md)
- [XG6: One Stock stalled a device for good](bugs/xg6-one-stock-stalled-a-device-for-good.md)
- [KA35: `block` said that he could no longer write, though he could](bugs/ka35-block-said-that-he-could-not-write.md)
- [XD15: A queued decline ended a conversation that had been accepted since](bugs/xd15-a-queued-decline-ended-an-accepted-conversation.md)
- [XD17: A short timeout queued no direct message](bugs/xd17-a-short-timeout-queued-no-direct-message.md)
- [XD2, XR5, XT2: A block dropped confirmed messages](bugs/xd2-a-block-dropped-confirmed-messages.md)
- [XD8: `share_with` added another person to every group](bugs/xd8-share-with-added-another-person.md)
- [XR12, XT7: Naming a person started or accepted a conversation](bugs/xr12-naming-a-person-started-or-accepted-a-conversation.md)
- [XR8: A leave with no seat ended nothing](bugs/xr8-a-leave-with-no-seat-ended-nothing.md)
- [XU11: A stopped backup left a hidden file](bugs/xu11-a-stopped-backup-left-a-hidden-file.md)
- [XU4: A saved backup was gone after a power cut](bugs/xu4-a-saved-backup-was-gone-after-a-power-cut.md)
- [XU5: Nothing could be saved on a drive without hard links](bugs/xu5-nothing-could-be-saved-on-a-drive-without-links.md)
- [YB3: A queued `decline --from` was forgotten](bugs/yb3-a-queued-decline-from-was-forgotten.md)
- [YB4: `accept --from` took another person's group](bugs/yb4-accept-from-took-another-persons-group.md)
- [YB6: A refused message accepted a stranger](bugs/yb6-a-refused-message-accepted-a-stranger.md)
- [YC1: A correction reached the person who had just been removed](bugs/yc1-a-correction-reached-the-person-just-removed.md)
- [YC2: A late answer sent words to another chat](bugs/yc2-a-late-answer-sent-words-to-another-chat.md)
- [YC3: A database that was locked or full for a moment ended a client for good](bugs/yc3-a-locked-or-full-database-ended-a-client.md)
- [YC4: Calls that began in order were queued out of order](bugs/yc4-calls-that-began-in-order-were-queued-out-of-order.md)
- [YC5: A long JPEG was shrunk below 1,440 px](bugs/yc5-a-long-jpeg-was-shrunk-too-far.md)
- [YC6: A leap of a connected device's date erased its key packages](bugs/yc6-a-leap-of-the-date-erased-key-packages.md)
- [ZA1: A backup of a cluster whose time was once ahead could not be restored](bugs/za1-a-backup-of-a-cluster-that-was-once-ahead-was-refused.md)
- [ZA3: `admin status` gave a lost period that ended hours too soon](bugs/za3-a-lost-period-ended-hours-too-soon.md)
- [ZA4: One failed `statx` at a start destroyed the log](bugs/za4-one-failed-stat-destroyed-the-log.md)
- [ZA5: A group that the backup lacked never froze if its stamp had no tag](bugs/za5-a-young-group-with-an-untagged-stamp-never-froze.md)
- [BR4: A restored cluster refuses a direct conversation that was begun offline](bugs/br4-a-restored-cluster-refuses-an-offline-start.md)
- [KA1: A restarted group's old history was left out](bugs/ka1-a-restarted-groups-history-is-left-out.md)
- [KA12: Any member could stop a group's history](bugs/ka12-a-member-can-stop-a-groups-history.md)
- [KA13: Some devices could take no backup](bugs/ka13-some-devices-can-take-no-backup.md)
- [RP2: A group that was once declined never took a backup](bugs/rp2-a-declined-group-never-takes-a-backup.md)
- [RP3: The storage limit dropped a deletion](bugs/rp3-the-limit-drops-a-deletion.md)
- [RP5: A large history could not be backed up](bugs/rp5-a-large-history-cannot-be-backed-up.md)
- [RP6: One failed parcel has all the history sent again](bugs/rp6-one-failed-parcel-has-all-history-sent-again.md)
- [RR1, KA3: A lost direct conversation began again under its id](bugs/rr1-a-lost-conversation-began-again-under-its-id.md)
- [XD10, XR13: A device that shares before its own history has come passes on only a part](bugs/xd10-a-device-that-shares-before-its-own-history-has.md)
- [XD11: A restore skipped messages in silence](bugs/xd11-a-restore-skips-messages-in-silence.md)
- [XD16: An old reaction outlasted a share](bugs/xd16-an-old-reaction-outlasts-a-share.md)
- [XD4: A deleted message that a backup brought back stayed](bugs/xd4-a-restored-deleted-message-stays.md)
- [A reaction was listed twice](bugs/xd7-a-reaction-is-listed-twice.md)
- [Backups and links left out whole chats](bugs/xf1-a-backup-leaves-out-whole-chats.md)
- [XF2: A group of one was lost on recovery](bugs/xf2-a-group-of-one-is-lost.md)
- [XR11: Sharing again passed on a deleted message](bugs/xr11-sharing-again-passes-on-a-deleted-message.md)
- [XR4: A refused deletion travelled as done](bugs/xr4-a-refused-deletion-travels-as-done.md)
- [XU3: A lifted storage limit still kept a backup out](bugs/xu3-a-lifted-limit-keeps-a-backup-out.md)
- [XA3, XF7: The web app saved an export as the backup](bugs/xa3-an-export-was-saved-as-the-backup.md)
- [XU2, XA6: A backup took a passphrase that nobody could type](bugs/xu2-a-backup-took-a-passphrase-that-nobody-could-type.md)
- [ZB1: A device forgot the blocks that it had heard of on an edge](bugs/zb1-a-device-forgot-the-blocks-that-it-heard-on-an-edge.md)
- [ZB2: An edge ended a conversation by a block that the device had seen lifted](bugs/zb2-an-edge-replayed-a-lifted-block.md)
- [ZB4: A read at the highest record number overflowed](bugs/zb4-a-read-at-the-highest-number-overflowed.md)
- [XE2: A device that hears chatter stays on a link that carries nothing up](bugs/xe2-a-device-stays-on-a-link-that-carries-nothing-up.md)
- [XL5: A command ends before its many groups are offered](bugs/xl5-a-command-ends-before-its-groups-are-offered.md)
- [XP1: A crowd of readers collapsed a sound cluster](bugs/xp1-a-crowd-of-readers-collapses-a-sound-cluster.md)
- [XP7, XA5: A sound log is called corrupt after every kill, and a dead peer is warned of for ever](bugs/xp7-a-sound-log-is-called-corrupt-after-every-kill.md)
- [XP8: A relay that served much history could read none](bugs/xp8-a-relay-that-served-much-history-could-read-none.md)
- [XP9: A send's small read waited behind the backlogs of open groups](bugs/xp9-a-sends-small-read-waited-behind-open-backlogs.md)
- [XP10: A leader with a full link gave up each hand-over](bugs/xp10-a-slow-leader-gave-up-each-hand-over.md)
- [XS10: A stranger who had once waited kept the wider quota](bugs/xs10-a-stranger-who-had-once-waited-kept-the-wider-quota.md)
- [YA3: A burst of files that filled a link was never stored](bugs/ya3-a-burst-of-files-was-never-stored.md)
- [YA4: A dozen downloads filled a link with repeats](bugs/ya4-a-few-downloads-collapsed-a-link.md)
- [YQ1: Goodput dips as a backlog thins out](bugs/yq1-goodput-dips-as-a-backlog-thins-out.md)
- [ZC4: A piped `send --once --reply-to` that is resumed in a direct conversation's next group answers the wrong message](bugs/zc4-a-piped-send-once-reply-to-that-is-resumed.md)
- [ZD1: A `decline` erases the restored history of a group in which the device has no seat, if somebody adds it again](bugs/zd1-a-decline-erases-the-restored-history-of-a-group.md)
- [ZD2: Once earlier history has filled a hole, the storage limit deletes newer messages before older ones](bugs/zd2-once-earlier-history-has-filled-a-hole-the-storage.md)
- [ZD5: A device that is linked while a request is paused never gets some of that group's messages](bugs/zd5-a-device-that-is-linked-while-a-request-is.md)
- [ZH1: A queued removal released messages that were held from a suspect](bugs/zh1-a-queued-removal-released-held-messages.md)
- [ZH4: A moment of a wrong clock under `hawser start` ended all invitations](bugs/zh4-a-moment-of-wrong-clock-under-start.md)
- [EH2: History that is shared late goes with its sender](bugs/eh2-late-history-goes-with-its-sender.md)
- [BR2: A removed admin can pass off a group as the restarted one](bugs/br2-a-removed-admin-passes-off-a-group.md)
- [BR3: A restart goes on waiting for an admin's phone that never fetched the group](bugs/br3-a-restart-waits-for-a-phone-without-the-group.md)
- [XF5: Unread messages do not follow a link](bugs/xf5-unread-messages-do-not-follow-a-link.md)
- [KA20: Where anyone may remove, a large group's restart waits for every device](bugs/ka20-where-anyone-may-remove-a-large-groups-restart-waits.md)
- [KA36: A new phone can keep a message's old words, if the edit races its history](bugs/ka36-a-new-phone-can-keep-a-messages-old-words.md)
- [XC2: One slow clock keeps a power cut from ending, and `admin status` blames the disks](bugs/xc2-one-slow-clock-keeps-a-power-cut-from-ending.md)
- [XD12: History that was sent to a new device can fail to arrive, and nobody is told](bugs/xd12-history-that-was-sent-to-a-new-device-can.md)
- [XD13: The bindings' `exchange` can say that nothing is left before it has begun](bugs/xd13-the-bindings-exchange-can-say-that-nothing-is-left.md)
- [XD9: `devices share` can exit with 0 though no history was sent](bugs/xd9-devices-share-can-exit-with-0-though-no-history.md)
- [XF3: A half-finished link looks finished in the web app, and revoking the old phone makes the loss final](bugs/xf3-a-half-finished-link-looks-finished-in-the-web.md)
- [XK2: `hawser start` and `resume` confirm their own machine's clock, and a wrong one expires unread messages](bugs/xk2-hawser-start-and-resume-confirm-their-own-machines-clock.md)
- [XL2: In a full group, a replacement phone misses the first message](bugs/xl2-in-a-full-group-a-replacement-phone-misses-the.md)
- [XL3: A full group accepts people whom it cannot seat, and they miss its messages](bugs/xl3-a-full-group-accepts-people-whom-it-cannot-seat.md)
- [XL4: A device in 4,096 groups sends a linked device no history](bugs/xl4-a-device-in-4096-groups-sends-a-linked-device.md)
- [XO1: After a restart, a roster brings back everyone who had been removed](bugs/xo1-after-a-restart-a-roster-brings-back-everyone-who.md)
- [XO11: `devices revoke-this` gives up a frozen group](bugs/xo11-devices-revoke-this-gives-up-a-frozen-group.md)
- [XO14: A queued removal of somebody with no device does not hold in a restarted group](bugs/xo14-a-queued-removal-of-somebody-with-no-device-does.md)
- [XO15: A restart can wait for an epoch that no device has](bugs/xo15-a-restart-can-wait-for-an-epoch-that-no.md)
- [XO3: Nobody can restart a group whose admin has changed since the backup](bugs/xo3-nobody-can-restart-a-group-whose-admin-has-changed.md)
- [XR15: A phone that enrols while the disks are full misses messages that are written later](bugs/xr15-a-phone-that-enrols-while-the-disks-are-full.md)
- [XR16: A repeated `enrol` can succeed, and that device never gets a group](bugs/xr16-a-repeated-enrol-can-succeed-and-that-device-never.md)
- [ZC2: `block` of a stranger whose flood has paused his request waits 30 s and exits with 4, though the block holds](bugs/zc2-block-of-a-stranger-whose-flood-has-paused-his.md)
- [ZD3: `read` can list a newer edit before an older one](bugs/zd3-read-can-list-a-newer-edit-before-an-older.md)
- [ZD4: After a storage limit and a restore, a reaction can be listed twice](bugs/zd4-after-a-storage-limit-and-a-restore-a-reaction.md)
- [ZD7: After a disappearing message, history for a later hole can lose a reaction, or leave out an edited message](bugs/zd7-after-a-disappearing-message-history-for-a-later-hole.md)
- [ZD8: A stranger's paused request reaches a linked device as history, and `decline` does not erase it](bugs/zd8-a-strangers-paused-request-reaches-a-linked-device-as.md)
- [ZE2: Until an upgrade is finished, a new device in many groups may never settle on a thin uplink](bugs/ze2-until-an-upgrade-is-finished-a-new-device-in.md)
- [ZD9: A later phone gets back from a backup what was declined or blocked](bugs/zd9-a-later-phone-gets-back-what-was-declined-or-blocked.md)
- [XP2: Lost keepers multiplied every read of history](bugs/xp2-lost-keepers-multiply-every-read.md)
- [ZE1: One relay with a slow link holds up downloads that the others could serve at once](bugs/ze1-one-relay-with-a-slow-link-holds-up-downloads.md)
- [ZF1: A leave that waits for another member keeps a device from moving to an edge](bugs/zf1-a-logged-leave-keeps-a-device-from-its-edge.md)
- [KA22: A relay that was resumed with its memory could panic](bugs/ka22-a-relay-that-is-resumed-with-its-memory-can.md)
- [XK5: Nobody could be removed from a group that a program of an earlier release founded without admins](bugs/xk5-nobody-can-be-removed-from-a-group-that-a.md)
- [YF1: A video, and a photo from the command line, said where it was taken](bugs/yf1-a-photo-kept-its-location.md)
- [YF2: Without `XDG_RUNTIME_DIR`, a rollback of the disk could reuse a key](bugs/yf2-a-rollback-of-the-disk-could-reuse-a-key.md)
- [YF3: Disks were sized for the loss of a region, and not of any minority](bugs/yf3-disks-were-sized-for-a-region-only.md)
- [YF6: An order about a person stayed with a relay that was cut off](bugs/yf6-an-order-stayed-with-a-relay-that-was-cut-off.md)
- [ZH5: `hawser start` on a folder of 0.2.0 dates messages early](bugs/zh5-start-on-a-folder-of-0-2-0-dates-messages-early.md)
- [XO2: A restart can ignore a connected device that saw a removal](bugs/xo2-a-restart-can-ignore-a-connected-device-that-saw.md)
- [RS3: A second restore of one backup stalls a restart](bugs/rs3-a-second-restore-stalls-a-restart.md)
- [RV1: A revocation is known before its list, and a rollback then hides the thief's phone](bugs/rv1-a-revocation-is-known-before-its-list.md)
- [BR5: A revocation that a restore has lost can stall whoever had read it](bugs/br5-a-lost-revocation-stalls-a-sender.md)
- [KA10: A captured relay can offer a seat in a restarted group to a phone that was revoked after the backup](bugs/ka10-a-captured-relay-can-offer-a-seat-in-a.md)
- [XB4: A restore ends pushes to closed apps, in silence](bugs/xb4-a-restore-ends-pushes-to-closed-apps-in-silence.md)
- [XB5: A file from before a restore downloads without end](bugs/xb5-a-file-from-before-a-restore-downloads-without-end.md)
- [YR1: A restore let revoked devices back in](bugs/yr1-a-restore-let-revoked-devices-back-in.md)
- [YR3: A restart left out whoever had changed phones](bugs/yr3-a-restart-left-out-whoever-had-changed-phones.md)
- [WC1: A file's message was confirmed after a rollback had lost the file](bugs/wc1-a-file-was-confirmed-after-a-rollback-had-lost-it.md)
- [EH3: The hidden group of a person's own devices can be named](bugs/eh3-the-own-group-can-be-named.md)
- [KA14: `accept` reported success for what a decline elsewhere could still undo](bugs/ka14-a-decline-on-one-device-undoes-an-acceptance-on.md)
- [KA37: `remove` ended a direct conversation](bugs/ka37-remove-ends-a-direct-conversation-and-after-a-restore.md)
- [XD18: A block did not stop a direct conversation that no connected device had joined](bugs/xd18-a-block-leaves-some-conversations-open.md)
- [YP1: A queued removal undid an honest addition](bugs/yp1-a-queued-removal-undid-an-honest-addition.md)
- [YP2: Deleted words stayed on disk behind a delayed message](bugs/yp2-deleted-words-waited-behind-a-delayed-message.md)
- [KA41: A new kind of payload's state would not reach a new phone](bugs/ka41-a-new-kinds-state-would-not-travel.md)
- [WW1: A link left out the chats that the old device had yet to join](bugs/ww1-a-link-missed-chats-that-its-giver-had-yet-to-join.md)
- [WW2: A direct conversation's first id sent, but read nothing](bugs/ww2-a-conversations-first-id-read-nothing.md)
- [WW3: A request's unread messages often did not follow a link](bugs/ww3-a-requests-unread-messages-did-not-follow-a-link.md)
- [WW4: `devices revoke-this` gave up a message that waited for its reader](bugs/ww4-revoke-this-gave-up-a-waiting-message.md)
- [WW5: A roster made a group of a failed formula](bugs/ww5-a-roster-made-groups-of-failed-formulas.md)
- [WW8: A request's deleted message stayed after a restore](bugs/ww8-a-requests-deleted-message-stayed-after-a-restore.md)
- [WW6: The guide promised a `queued` line that `send` does not print](bugs/ww6-the-guide-promised-a-queued-line.md)
- [WC2: A linked phone queued an offline message in a conversation that had ended](bugs/wc2-a-linked-phone-wrote-into-an-ended-conversation.md)
- [WC3: An offline start of a direct conversation reported changes that nobody had asked for](bugs/wc3-an-offline-start-reported-changes-that-nobody-asked-for.md)
- [WC4: History waited for a conversation in which its giver had no seat](bugs/wc4-history-waited-for-a-conversation-that-its-giver-had-no-seat-in.md)
- [YP7: `devices link` could stall for a minute](bugs/yp7-a-link-could-stall-for-a-minute.md)
- [XO7: A member who missed a promotion never takes up the restart, and his `disappear` setting is off there](bugs/xo7-a-member-who-missed-a-promotion-never-takes-up.md)
- [XO8: The warning that a removed person is back after a restart names nobody](bugs/xo8-the-warning-that-a-removed-person-is-back-after.md)
- [YP5: One `leave` printed three failures](bugs/yp5-one-leave-prints-three-failures.md)
- [XE1: A lost edge silences a group for a phone that subscribed while asleep](bugs/xe1-a-lost-edge-silences-a-group-for-a-phone.md)
- [XE3: One device's Lookups can get its whole edge cut off](bugs/xe3-one-devices-lookups-can-get-its-whole-edge-cut.md)
- [XE4: An edge cuts off a crowd of newcomers to a large group](bugs/xe4-an-edge-cuts-off-a-crowd-of-newcomers-to.md)
- [XE5: `admin drain-edge` never ends if `cluster.balance` is false](bugs/xe5-admin-drain-edge-never-ends-if-clusterbalance-is-false.md)
- [ZA6: If disks and programs from before `finish-upgrade` are put back, devices are told of the rollback, but `admin status` is not](bugs/za6-if-disks-and-programs-from-before-finish-upgrade-are.md)
- [XU8: After a virtual machine's sleep, `hawser start` dates messages early, so they expire early](bugs/xu8-after-a-virtual-machines-sleep-hawser-start-dates-messages.md)
- [XW1: A roster makes a twin of a group that its clerk has left, with the removed people in it](bugs/xw1-a-roster-makes-a-twin-of-a-group-that.md)
- [WO3: A cluster that awaited a restore looked healthy](bugs/wo3-a-cluster-that-awaited-a-restore-looked-healthy.md)
- [WO4: `admin status` said to finish an upgrade while an old edge forbade it](bugs/wo4-status-said-to-finish-while-an-old-edge-forbade-it.md)
- [WO5: An emptied node opened a cluster that awaited a restore](bugs/wo5-an-emptied-node-opened-a-cluster-that-awaited-a-restore.md)
- [N380: Leaders that had each lost some links left out every node](bugs/n380-leaders-with-cut-links-left-out-every-node.md)
- [XP40: One shard's window collapsed, and its senders waited for 43 s](bugs/xp40-one-shards-window-collapsed.md)
- [XP41: After one burst of loss, delay alone held the write limit under its floor](bugs/xp41-delay-held-the-write-limit-under-its-floor.md)
- [TL1: A queue to devices had their records held for longer than it delayed them](bugs/tl1-a-queue-to-devices-held-records-for-seconds.md)
- [TL2: A relay that knew that it was cut off kept a revoked device for 15 s](bugs/tl2-a-relay-that-knew-it-was-cut-off-kept-its-devices.md)
- [XP42: An idle relay that was cut off reset dials, as if its link were full](bugs/xp42-an-idle-relay-reset-dials-as-if-its-link-were-full.md)
- [KA40: The documents were wrong, and the installed guides had dead links](bugs/ka40-the-documents-were-wrong.md)
- [KA31: `read` exits with 0 when history is unreadable](bugs/ka31-read-exits-with-0-when-history-is-unreadable.md)
- [KA32: Members of a frozen group read that a relay misbehaved](bugs/ka32-members-of-a-frozen-group-read-that-a-relay.md)
- [KA39: A misplaced permit for a restore is passed over in silence, and `status --json` does not show that the time lags](bugs/ka39-a-misplaced-permit-for-a-restore-is-passed-over.md)
- [XA1: An edge never links while its first name server is silent](bugs/xa1-an-edge-never-links-while-its-first-name-server.md)
- [XA2: `admin restore` fails again and again on a slow uplink](bugs/xa2-admin-restore-fails-again-and-again-on-a-slow.md)
- [XA4: An edge's unit gives up for good after five seconds](bugs/xa4-an-edges-unit-gives-up-for-good-after-five.md)
- [KA8: A decline that is queued in a frozen group is forgotten at its restart](bugs/ka8-a-decline-that-is-queued-in-a-frozen-group.md)
- [XB1, KA33: A message that was queued in a frozen group can end as "perhaps sent"](bugs/xb1-a-message-that-was-queued-in-a-frozen-group.md)
- [XL7: A queue in many groups is uploaded over and over](bugs/xl7-a-queue-in-many-groups-is-uploaded-over-and.md)
- [XL8: Nobody is told that the daily quota is spent](bugs/xl8-nobody-is-told-that-the-daily-quota-is-spent.md)
- [XR14: An `enrol` that exits with 5 is carried out by the next command](bugs/xr14-an-enrol-that-exits-with-5-is-carried-out.md)
- [XO12: A repeated `restart` can give a dead group as the new one](bugs/xo12-a-repeated-restart-can-give-a-dead-group-as.md)
- [XO6: After a restore, the handle of somebody who is invited again goes on meaning her lost account](bugs/xo6-after-a-restore-the-handle-of-somebody-who-is.md)
- [XU1: No command restores a backup if the nodes' folders went with their machines](bugs/xu1-no-command-restores-a-backup-if-the-nodes-folders.md)
- [XU10: An interrupted first `hawser start` spoils its folder](bugs/xu10-an-interrupted-first-hawser-start-spoils-its-folder.md)
- [XU7, XW8: An edge that is installed as the guide says cannot read its key](bugs/xu7-an-edge-that-is-installed-as-the-guide-says.md)
- [XU9: `hawser start` runs on unseen once its terminal is closed](bugs/xu9-hawser-start-runs-on-unseen-once-its-terminal-is.md)
- [XW2: A fallback address that is set later is in no clerk's invitations](bugs/xw2-a-fallback-address-that-is-set-later-is-in.md)
- [XW3: `admin renew` passes over a running edge](bugs/xw3-admin-renew-passes-over-a-running-edge.md)
- [XW4: After a change of the relays, an edge's next restart strands it](bugs/xw4-after-a-change-of-the-relays-an-edges-next.md)
- [XW5: No alert watches edges](bugs/xw5-no-alert-watches-edges.md)
- [XW6: Growing from 3 nodes to 5, the dry run is silent, and the failed `add` stays ordered](bugs/xw6-growing-from-3-nodes-to-5-the-dry-run.md)
- [XU6: An export does not show its gaps](bugs/xu6-an-export-does-not-show-its-gaps.md)
- [XW7: A recovered phone calls its owner's groups requests, so they cannot be named](bugs/xw7-a-recovered-phone-calls-its-owners-groups-requests-so.md)
- [ZA2: A `restart` that had to wait for a witness does not name whom it could not add](bugs/za2-a-restart-that-had-to-wait-for-a-witness.md)
- [ZC6: A member who is away through two restarts, or is added again after one, loses his `disappear` and `mute` there, and `--once` sends again](bugs/zc6-a-member-who-is-away-through-two-restarts-or.md)
- [XP30: A leader whose thread is saturated keeps its shards](bugs/xp30-a-saturated-leader-keeps-its-shards.md)
- [ZC1: A later `unmute` can lose if the other device's clock is minutes fast](bugs/zc1-a-later-unmute-can-lose-if-the-other-devices.md)
- [ZC3: `leave @PERSON` exits with 8 if that person has left already](bugs/zc3-leave-person-exits-with-8-if-that-person-has.md)
- [ZC5: `@PERSON` misses a direct request that the device has yet to join, so `decline` leaves it open](bugs/zc5-person-misses-a-direct-request-that-the-device-has.md)
- [ZC7: After a refused start of a direct conversation, a repeated `--once` key can fail with a stale reason](bugs/zc7-after-a-refused-start-of-a-direct-conversation-a.md)
- [ZD6: Sharing again does not bring the deletions and edits of a gap that 0.2.0 stored](bugs/zd6-sharing-again-does-not-bring-the-deletions-and-edits.md)
- [ZH2: A roster can still undo a removal after a restart](bugs/zh2-a-roster-still-undoes-removals-after-a-restart.md)
- [ZH3: Settings are lost once the restarter has gone](bugs/zh3-settings-are-lost-once-the-restarter-has-gone.md)
- [XK1, KA7: Leaps of the relays' clocks of under two hours add up, and expire messages early](bugs/xk1-leaps-of-the-relays-clocks-of-under-two-hours.md)
- [ZJ1: A slow disk holds up every backlog of its relay](bugs/zj1-a-slow-disk-holds-every-backlog-of-its-relay.md)
- [ZG1: History is owed for ever for a group that its taker has left](bugs/zg1-history-is-owed-for-ever-for-a-group-that-was-left.md)
- [ZG2: An order that has expired is awaited for ever](bugs/zg2-an-expired-order-is-awaited-for-ever.md)
- [ZG3: Unread messages of an ended conversation do not follow a link](bugs/zg3-unread-messages-of-an-ended-conversation-do-not-follow.md)
- [ZG4: A linked device's first `read --follow` omits what is unread](bugs/zg4-a-first-follow-omits-what-is-unread.md)
- [KA17: A captured relay could end a direct conversation by replaying a lifted block](bugs/ka17-a-captured-relay-can-end-a-direct-conversation-by.md)
- [VO3: An interrupted `init` lost its edges](bugs/vo3-an-interrupted-init-lost-its-edges.md)
- [VO2: A repeated `finish-upgrade` left no note](bugs/vo2-a-repeated-finish-upgrade-left-no-note.md)
- [VO1: After a rolling restart, an edge waited 6 s for a dead relay](bugs/vo1-an-edge-waited-for-a-dead-relay-after-restarts.md)
- [VR1: A member who was added late to a restarted group removed its newcomers](bugs/vr1-a-late-member-removed-a-restarted-groups-newcomers.md)
- [VR2: An old decline or leave undid a later addition at a restart](bugs/vr2-an-old-decline-undid-a-later-addition.md)
- [VR3: A restart added by name somebody who had gone, past the hold of those who saw her go](bugs/vr3-a-restart-added-a-leaver-past-the-hold.md)
- [VR5: A second restore of one backup lost an absent member's settings](bugs/vr5-a-second-restore-lost-an-absent-members-settings.md)
- [VR6: A second restart ended the hold on a removed person](bugs/vr6-a-second-restart-ended-a-hold.md)
- [VR7: A restart dropped whoever was between phones](bugs/vr7-a-restart-dropped-whoever-was-between-phones.md)
- [VP5: `attach` damaged files that had no location](bugs/vp5-attach-damaged-files-that-had-no-location.md)
- [YG1: An addition that is queued with a removal overfills a group](bugs/yg1-an-addition-with-a-removal-overfills-a-group.md)
- [XB10: After one tab took over from another, both offered the same unsent words](bugs/xb10-after-one-tab-takes-over-from-another-both-offer.md)
- [XB11: Erasing a browser that had a message queued in a frozen group gave the wrong reason](bugs/xb11-erasing-a-browser-that-has-a-message-queued-in.md)
- [XB2: The web app said to send a message again in the restarted group, and offered only Discard](bugs/xb2-the-web-app-says-to-send-a-message-again.md)
- [XB3: A removal in a frozen group was said not to be done, though it took effect](bugs/xb3-the-web-app-says-that-a-removal-in-a.md)
- [XB6: A browser that enrolled after the backup was stranded by a restore](bugs/xb6-a-browser-that-enrolled-after-the-backup-is-stranded.md)
- [XB7: A restart told every member in the web app that they were out of the group](bugs/xb7-a-restart-tells-every-member-in-the-web-app.md)
- [XB8: The web app said untrue things of a frozen group](bugs/xb8-the-web-app-says-untrue-things-of-a-frozen.md)
- [XB9: Somebody who was left out of a restart got no true account of it](bugs/xb9-somebody-who-is-left-out-of-a-restart-gets.md)
- [XF6: After a link or a restore, the list of groups hid that history had come](bugs/xf6-after-a-link-or-a-restore-the-list-of.md)
- [XF8: A restore had smaller faults of wording and order](bugs/xf8-the-web-apps-restore-has-smaller-faults-of-wording.md)
- [XF9: The web app's export had smaller faults](bugs/xf9-the-web-apps-export-has-smaller-faults.md)
- [XT4: The web app called a direct conversation a group in places](bugs/xt4-the-web-app-calls-a-direct-conversation-a-group.md)
- [XT5: The @ button came back for a mention that had been seen](bugs/xt5-the-button-comes-back-for-a-mention-that-has.md)
- [XT6: A request that had ended still asked for an answer](bugs/xt6-a-request-that-has-ended-still-asks-for-an.md)
- [XT8: The web app's conversations had some smaller faults](bugs/xt8-the-web-apps-conversations-have-some-smaller-faults.md)
- [WW7: The web app lost a draft and its file when its conversation got another id](bugs/ww7-a-draft-was-lost-when-its-conversation-moved.md)
- [WW9: The web app removed somebody whose box was not ticked](bugs/ww9-an-unticked-person-was-removed.md)
- [XC3: On full disks, one new phone holds each command of its groups' members for 30 s](bugs/xc3-on-full-disks-one-new-phone-holds-each-command.md)
- [XL1: A large addition does not end while others change keys](bugs/xl1-a-large-addition-does-not-end-while-others-change.md)
- [XL9: A long addition starts again with every command](bugs/xl9-a-long-addition-starts-again-with-every-command.md)
- [KA34: An unopened request named its carrier, so `decline --from` could pick the wrong one](bugs/ka34-an-unopened-request-names-its-carrier-so-decline-from.md)
- [KA4: A sender was not told when a confirmed message passed a new phone by](bugs/ka4-a-sender-is-not-told-when-a-confirmed-message.md)
- [VP6: Some formats kept their location](bugs/vp6-some-formats-keep-their-location.md)
- [VP7: A repeat across the upgrade called a saved photo unsent](bugs/vp7-a-repeat-across-the-upgrade-calls-a-photo-unsent.md)
- [XP3: Reads starved the log on the slowest voter](bugs/xp3-reads-starve-the-log-on-the-slowest-voter.md)
- [TF1: A device could spin for ever when the relays' disks filled](bugs/tf1-a-device-spun-when-disks-were-full.md)
- [TK1: A device that enrols beside a sibling is not told of it](bugs/tk1-a-device-that-enrols-misses-a-siblings-entry.md)
- [TK2: A direct conversation that was only found comes to be listed](bugs/tk2-a-conversation-that-was-only-found-is-listed.md)
- [YR2: A revocation whose signer the backup lacks stays lost](bugs/yr2-a-revocation-whose-signer-is-lost-stays-lost.md)
- [VR4: `disappear` and `--once` keys are lost when a handle is invited again](bugs/vr4-disappear-is-lost-for-a-handle-that-is-invited-again.md)
- [TR2: A device forgot recent revocations beyond 1,024](bugs/tr2-a-device-forgot-recent-revocations.md)
- [TR3: An invitation had expired when it was made](bugs/tr3-an-invitation-had-expired-when-it-was-made.md)
- [UO1: A member who was away through two restarts forgot who had gone](bugs/uo1-a-member-away-through-two-restarts-forgot-who-had-gone.md)
- [UO2: A restart added a lost handle's new owner, and said that it had not](bugs/uo2-a-restart-added-a-lost-handles-new-owner.md)
- [UO3: After one backup was restored twice, a group could be restarted again](bugs/uo3-a-group-could-be-restarted-twice.md)
- [UO4: A restart cast out whoever had got a phone while the group was frozen](bugs/uo4-a-restart-cast-out-whoever-had-got-a-phone.md)
- [UO5: After a rollback and a restore, a member who saw somebody go sent to her](bugs/uo5-a-restart-brought-back-somebody-after-a-rollback.md)
- [VP9: A message that waited as `blocked` held up a link](bugs/vp9-a-blocked-message-holds-up-a-link.md)
- [VP1, VP2, VP3, VP4, VP8, UW10, UW2, UW3, UW4, UW5: A restored phone was not always corrected](bugs/vp1-a-restored-phone-is-not-always-corrected.md)
- [YP6: A backup had no copies of files](bugs/yp6-a-backup-has-no-files.md)
- [TH1: A conversation's earlier groups were read in reverse](bugs/th1-earlier-generations-are-read-in-reverse.md)
- [UC1: In a large group, a slow admin's own commit never won](bugs/uc1-a-slow-admins-commit-never-won.md)
- [UW7: A roster made a twin of a renamed group that was made by hand](bugs/uw7-a-roster-made-a-twin-of-a-group-that-was-made-by-hand.md)
- [UW8: A direct conversation's first id found no message to change](bugs/uw8-a-conversations-first-id-found-no-message-to-change.md)
- [UW9: A departing device never caught up once its sibling was revoked](bugs/uw9-a-departing-device-kept-asking-for-a-removal.md)
- [SR1: A renewal that was kept for a lag was its connection's last](bugs/sr1-a-kept-renewal-was-a-connections-last.md)
- [SR4: A backup lacked the renewals that were kept for a lag](bugs/sr4-a-backup-lacked-kept-renewals.md)
- [SP2: An iPhone's location survived in Ogg and FLV](bugs/sp2-an-iphones-location-survived-a-conversion.md)
- [TG1: A slow admin's long lease held messages that waited for a seating](bugs/tg1-a-long-lease-held-messages-that-awaited-a-seating.md)
- [TG2: A sender who may not add was often not warned that a phone was passed by](bugs/tg2-a-sender-who-may-not-add-was-not-warned.md)
- [SP6: A linked device did not ask about a contact's group](bugs/sp6-a-linked-device-did-not-ask-about-a-contacts-group.md)
- [SP7: A name that a group had only while the device was away was not noted](bugs/sp7-a-name-was-missed-between-two-renamings.md)
- [ZE3: No file can be saved across a wide area on which 128 KiB take over 2 s](bugs/ze3-no-file-can-be-saved-across-a-wide-area.md)
- [TK3: After a rollback, a device that had only saved lost commits stopped](bugs/tk3-a-saved-commit-of-a-lost-branch-is-never-refused.md)
- [UW6: The record's checker crashed on earlier reactions](bugs/uw6-the-records-checker-crashed-on-earlier-reactions.md)
- [TL3: One ship's full link was taken for the relay's own](bugs/tl3-one-ships-link-was-taken-for-the-relays.md)
- [TF4: The Kotlin compiler filled its code cache](bugs/tf4-the-kotlin-compiler-filled-its-code-cache.md)
