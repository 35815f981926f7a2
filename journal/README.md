# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, the choice, and the wrong
guesses. Each was written at the time, so where one differs from `docs/`, believe `docs/`.

## Keys

- [We wrote the MLS engine, on a persistent tree](own-mls-engine.md)
- [Members share a commit's validation, and save only what changed](members-share-commits.md)
- [Signatures have one rule, with faster checks in front of it](one-rule-for-signatures.md)
- [Test the MLS engine's refusals with a second implementation that validates nothing](forge-with-a-second-model.md)
- [The fuzzer grows a history from its end, and remembers the rest](histories-grow-from-the-end.md)
- [A device's randomness forgets its past](randomness-forgets.md)

## The protocol

- [A group is one log, and the log is the only acknowledgement](one-log-per-group.md)
- [The relay validates commits, and so sees the roster](public-handshakes.md)
- [The gate runs before the append, on the leader's own tip](gate-before-append.md)
- [The gate takes messages from the last few epochs](a-short-window.md)
- [A device may have 256 messages in flight](a-flight-covers-a-round-trip.md)
- [A removal is a signed request, not an MLS proposal](removals-are-warrants.md)
- [An addition outlasts its asker's connection](additions-outlast-their-askers.md)
- [The authority stays offline: an invitation is a one-time key](offline-authority.md)
- [A person is an account with a list of devices, and a leaf carries no chain](accounts-are-device-lists.md)
- [A revocation is confirmed once every shard has acknowledged it](shards-acknowledge-revocations.md)
- [A revocation is countersigned, and members pass it on](revocations-are-countersigned.md)
- [A removal of a person covers devices that its signer never saw](removals-cover-siblings.md)
- [A wish has a position in the log, and a removal goes ahead of the backlog](wishes-have-positions.md)
- [A group's name is part of its state](names-are-group-state.md)
- [Every client speaks protobuf over WebSocket over TLS](one-protocol-for-every-client.md)
- [Public trees live in history, not in the replicated state](trees-in-history.md)
- [A tree that history has lost comes back from a member](members-resupply-lost-trees.md)
- [Whether a push is due is a function of replicated state](push-is-derived-from-the-log.md)
- [Checking push under load](checking-push-under-load.md)

## Storms and decay

- [A storm is folded and then repaired, and a device asks before it builds](fold-rather-than-race.md)
- [A crowd is folded a subtree at a time, by one of its own](fold-by-subtree.md)
- [A device that wastes a turn sits out for a while](wasted-turns-are-benched.md)

## The cluster

- [Every node votes in every shard, on an unmodified Raft whose clock we keep](every-node-votes.md)
- [A replica's id lives only in memory](every-restart-is-suspect.md)
- [A cold start is an election that must be unanimous](cold-starts-are-unanimous.md)
- [All damage to a log is found when the node starts, and costs it only that log](damage-is-found-at-the-start.md)
- [Replicas compare logs before anyone stands](candidates-stand-in-turn.md)
- [Election timers stand still while votes wait for a disk](elections-wait-for-disks.md)
- [`raft` is pinned at 0.7.0, and three of its later fixes are made outside it](raft-is-pinned.md)
- [Votes change only when history has moved, and the nodes decide when that is](votes-wait-for-history.md)
- [An old list of nodes expires, and then only the operator can resume it](old-lists-expire.md)
- [Draining is advice, and a running relay always shows a device the way](draining-is-advice.md)
- [An operator's order is a compare-and-set on the list's version](orders-are-compare-and-set.md)
- [A verdict on history is dated, and the operator waits for one newer than the question](verdicts-are-dated.md)
- [A node is not ready, and has no vote, until it holds its share of history](ready-means-repaired.md)
- [A repair lasts as long as it makes progress, and a holder that cannot look says nothing](repair-under-strain.md)
- [Devices connect elsewhere before a relay lets them go](devices-move-before-a-relay-goes.md)
- [An operator proves itself with a certificate of its own](operators-have-a-certificate.md)
- [An order names its node by a random uid, and the operator's folder is only a copy](orders-name-a-uid.md)
- [A page needs no relay to be alive, and no single relay can send a false one](pages-need-no-relay.md)
- [Settings that must match are compared, and the one that may change takes its least value](settings-that-must-match.md)
- [The guide's sizes come from a command, and the command's costs from measurements](sizes-are-computed.md)

## History

- [Every node computes its own fragment, and the log holds only seals and manifests](fragments-are-computed-not-sent.md)
- [Redundancy is bought only with space that is there, and the dead count as part of the minority](redundancy-within-a-budget.md)
- [A node that joins gets one more row of the code, and nothing is recoded](codes-are-extended.md)
- [A node that lacks fragments shares them out among all the others](every-node-rebuilds.md)
- [A stream's runs are indexed by a tree stored in the archive itself](streams-are-trees-in-the-archive.md)
- [A keeper holds whole segments as plain files, not runs in fjall](keepers-are-plain-files.md)
- [Small codes evaluate the erasure locator directly](small-decodes-skip-the-whole-field.md)
- [After a long stop, what was in flight is kept for thirty days more](thirty-days-from-the-acknowledgement.md)
- [A device proves a rollback with the authenticated time of its last record](devices-prove-rollbacks.md)
- [A time is believed only if a majority of clocks showed it at one moment](clocks-must-agree-at-one-moment.md)
- [The agreed time is a value that clocks reported, and is not extrapolated](agreed-time-is-not-extrapolated.md)
- [A full disk is waited out, and the cluster takes what a majority has room for](full-disks-are-waited-out.md)
- [A relay never waits for its log](diagnostics-never-block.md)
- [The check, status and alerts cover what browsers see](health-covers-what-browsers-see.md)
- [Retention is signed by the authority, and a shorter one waits](retention-is-signed.md)
- [A node with 2.5 million fragments restarts in time, so it still checks every one](a-full-node-restarts-in-time.md)
- [A file is sealed parts, and each part is a segment that never enters a log](files-are-segments.md)

## Speed

- [The baseline is the first commit that worked, untuned](baseline.md)
- [A device that cannot keep up falls behind, and is served from history](one-path-for-live-and-catch-up.md)
- [A gateway works in rounds: all live traffic, then a share for whatever can wait](gateway-rounds.md)
- [One frame a peer a tick, on two connections](one-frame-a-tick.md)
- [A message waits once, for a pulse that all nodes share](one-wait-on-a-pulse.md)
- [Few leaders and idle followers pay for a pulse half as long](few-leaders-and-a-short-pulse.md)
- [The node, its log and each gateway keep a thread of their own](threads-keep-their-tasks.md)
- [The leader sends to every node itself, and every node votes](leaders-send-to-everyone.md)
- [Huge pages stay on: a relay's memory is mostly data](what-a-relays-memory-holds.md)
- [The state is paged and packed, and all that walks it is sliced or on a worker](a-month-of-churn.md)
- [Play two million devices from a few large machines, in shifts](forty-machines.md)
- [NATS is measured with republish and direct gets, and with no consumers](nats-as-a-yardstick.md)

## Devices

- [One crate dials and listens: raced addresses, proxies, server names and reasons](dialling-and-listening.md)
- [Typed text is folded: loosely to find, strictly to select](typed-text-is-folded.md)
- [A list of people is read as CSV, and no column is guessed](lists-of-people.md)
- [A device saves before it speaks, and retries by forgetting](device-saves-then-speaks.md)
- [A refused message keeps its number, and a blank fills it](numbers-never-move.md)
- [Suspect a relay early, and leave it only when another answers](suspect-early-switch-late.md)
- [Only a device that is watched pings often](only-the-watched-ping-often.md)
- [A used key is erased by overwriting its seed, in a row that never moves](seeds-that-never-move.md)
- [Processes pass the device between them, and all read one timeline](processes-pass-the-device.md)
- [Each group is caught up by itself, and the store says when](catching-up-is-per-group.md)
- [A device that is far behind saves commits before it reads messages](commits-are-fetched-first.md)
- [A device holds a relay to the retention that it presents](retention-is-what-a-relay-presents.md)
- [Edits, reactions and deletions are messages, and a conversation is a fold over them](conversations-are-folds.md)
- [A disappearing message's lifetime starts when it is shown](lifetimes-start-when-shown.md)
- [A message waits for the additions that were asked for before it](messages-wait-for-additions.md)
- [A file keeps its place among its sender's messages](a-file-keeps-its-place.md)
- [One tab holds the keys, and the database fences out the rest](one-tab-holds-the-keys.md)
- [A browser's values are sealed under seeds in a file, because IndexedDB forgets nothing](a-browsers-seeds-are-in-a-file.md)
- [In a browser, neighbouring values share a page, and joining stays on one thread](neighbours-share-a-page.md)
- [Browser tests that could fail by chance](browser-tests-that-could-fail-by-chance.md)
- [The page holds a stretch of the timeline, and joining checks certificates in batches](the-page-holds-a-stretch.md)
- [Everyday use of the web app: state that outlives a screen, and screens that say only what is known](everyday-use-of-the-web-app.md)
- [A push opens the web app at its message](a-push-opens-the-app-at-its-message.md)
- [What waits behind the read mark is kept beside its message](finding-what-woke-you.md)
- [What a browser says of itself is a hint](a-browsers-word-is-a-hint.md)
- [Where anyone may remove, admins are spared, so the last has a successor](anyone-may-remove-spares-admins.md)

## Attack and overload

- [No member can stop a group: bound what is handed on, and let a removal stand alone](no-member-can-stop-a-group.md)
- [Token buckets leave senders time between commits](commits-are-paced.md)
- [After a poisoned commit, reseat the group instead of resetting it](reseat-after-poison.md)
- [A device reseats only on evidence that the committer signed](reseats-need-evidence.md)
- [A group's name travels with an admin's signature](names-are-signed.md)
- [A suspension doubles with each accuser](suspensions-grow-with-accusers.md)
- [A stranger's groups get a quota until the user accepts them](strangers-get-a-quota.md)
- [Each group has a circuit breaker on the device](a-breaker-for-each-group.md)
- [Every store is a copy until proved otherwise](copies-change-keys-first.md)
- [A message bears a tag, by which a restored phone knows that it went](messages-bear-tags.md)
- [After a break in the log, a member that the device knew must vouch for the tree](a-known-member-vouches.md)
- [Costly work is rationed by the person, and refused rather than queued](work-is-rationed-by-the-person.md)
- [What is scarce is shared by giving each taker half of what is left](half-of-what-is-left.md)
- [A relay times its own way out, and writes no faster than that carries](govern-the-way-out.md)
- [Handshakes are paced, and a device that waits is told so](handshakes-are-paced.md)
- [Greetings are kept out of the write limit](greetings-are-not-governed.md)
- [A slow or full relay refers its devices to a better one](slow-relays-refer-devices.md)
- [A node judges overload by how long its rounds take](overload-is-judged-by-time.md), replaced by the next
- [The backlog waits on the phones, behind a window that follows the cluster's pace](the-backlog-waits-on-the-phones.md)
- [Sealing yields to a surge, on threads of lower priority](sealing-yields-to-a-surge.md)
- [A stalled node keeps its devices](a-stalled-node-keeps-its-devices.md)

## Proof and measurement

- [Simulate the whole system, and judge it only by what devices saw](simulate-the-whole-system.md)
- [Draw attacks from a grammar, and judge by honest members' progress](attacks-are-drawn-from-a-grammar.md)
- [Simulate the cluster with few kinds of fault a run, and demand that it recovers](what-the-cluster-simulator-found.md)
- [The archive's simulation really loses a minority, at random instants](archive-is-tested-by-losing-a-minority.md)
- [Power loss is an undo journal in a preloaded library](power-loss-by-undo-journal.md)
- [The plan keeps seats and connections, and streams messages](plan-streams-its-messages.md)
- [A test plaintext carries its own stamp and mark](plaintexts-describe-themselves.md)
- [The record is sharded by group as it is written](record-is-sharded-by-group.md)
- [Parts check each other by double-entry bookkeeping](parts-keep-books.md)
- [The peak's failure is reproduced on one machine, at a tenth of a relay's load](the-peak-on-one-machine.md)
- [Waits leave out only time in which nobody could have acted](waits-leave-out-time-offline.md)
- [Tell late from lost by playing on, and let no one machine spoil a run](overtime-and-lost-parts.md)
- [Phones run on event loops, and are lent out for long work](phones-share-processors.md)
- [In the load generator, a great group's records wait for everything else](throngs-wait.md)
- [Find flaky tests by starving them, and run the suites side by side](starve-the-tests.md)
- [The audit's last read raced a key rotation that it had set off itself](the-audit-raced-a-rotation.md)
- [Real relays go through 35 days by steps of an hour, and their costs level off](thirty-five-days-on-real-relays.md)
- [Checking the promises again, after accounts, full disks and flow control](checking-the-promises-again.md)
- [Earlier checks of the promises](earlier-checks-of-the-promises.md)
- [Checking the promises of 0.2.0](checking-the-promises-of-0-2-0.md)
- [A gap excuses nothing by itself](a-gap-excuses-nothing-by-itself.md)
- [Checking that a poisoned commit loses no message](checking-that-poison-loses-nothing.md)
- [The design for recovering poisoned epochs was attacked before it was built](attacking-the-design-for-poisoned-epochs.md)
- [What a release stored opens in every later one](stored-formats.md)

## Bugs

[What the fixes cost in speed](what-the-fixes-cost.md) was measured for all of them together.

One entry for each bug: how it showed, its cause, its fix and the test that shows it.

- [R1: Nodes that were only cut off were counted as lost, and a minority then lost history](r1-cut-off-nodes-were-written-off.md)
- [R2: During a replacement, a shard could shrink to one voter](r2-voters-were-a-mixture-of-two-lists.md)
- [R3: Restored founders formed a second cluster](r3-restored-founders-formed-a-second-cluster.md)
- [R4: A second `declare-dead` destroyed history without `--accept-loss`, and status called it readable](r4-declare-dead-destroyed-history-unasked.md)
- [R5: After `declare-dead`, new messages were stored so that a minority of the rest could lose them](r5-new-history-outlasted-less-than-a-minority.md)
- [R6: Removing running nodes while another was cut off left history that a minority could lose](r6-running-nodes-left-while-another-was-cut-off.md)
- [R7: One node's small leaps added up in the log's time](r7-small-leaps-added-up.md)
- [R8: One slow disk kept a cold start from ending](r8-a-slow-disk-outlasted-every-ballot.md)
- [R9: A needless cold start gave up sound votes](r9-a-needless-cold-start-gave-up-votes.md)
- [R10: One large commit in a quiet group kept its whole shard's history for 59 days](r10-a-large-commit-held-back-expiry.md)
- [R11: The last staying node of a replacement could not be declared dead](r11-the-last-staying-node-could-not-die.md)
- [R12: A leader whose archive hung kept its shards](r12-a-hung-archive-kept-its-shards.md)
- [R13: A read that raced a purge was taken for damage](r13-a-read-raced-a-purge.md)
- [R14: Refreshing silent groups' trees used up the reserve, after which nothing expired](r14-refreshing-trees-used-up-the-reserve.md)
- [R15: A follower with a slow archive grew in memory without limit](r15-a-slow-follower-grew-without-limit.md)
- [R16: Another founding's disk rewrote the list of nodes](r16-a-foreign-disk-rewrote-the-list.md)
- [R17: Overwritten entries came back after a restart](r17-overwritten-entries-came-back.md)
- [R18: One shard's stamp proved a rollback of another](r18-one-shards-stamp-proved-anothers-rollback.md)
- [R19: `relay --check` did not read the directory key](r19-the-check-skipped-the-directory-key.md)
- [R20: A replacement that was ordered in an outage could not be called off](r20-an-order-in-an-outage-could-not-be-called-off.md)
- [R21: With the largest minority dead, one restart stops the cluster](r21-a-restart-stops-a-bare-majority.md)
- [M1: A replay used up another sender's keys](m1-a-replay-used-up-a-senders-keys.md)
- [M2: One expired record cost a device 30 days of messages](m2-one-expired-record-cost-all-the-rest.md)
- [M3: A restored device threw away messages that it had the keys for](m3-a-restored-device-gave-up-its-keys.md)
- [M4: Any member could spend a newcomer's key package](m4-any-member-could-spend-a-key-package.md)
- [M5: Restocking dropped secrets that a Welcome still needed](m5-restocking-dropped-secrets-that-were-needed.md)
- [M6: Declining erased an earlier membership](m6-declining-erased-an-earlier-membership.md)
- [M7: The browser evicted the device](m7-the-browser-evicted-the-device.md)
- [M8: A double tap erased the device](m8-a-double-tap-erased-the-device.md)
- [M9: A device could be stranded for good](m9-a-device-could-be-stranded-for-good.md)
- [M10: Typed words were dropped](m10-typed-words-were-dropped.md)
- [M11: A claimed key package outlived its secret](m11-a-claimed-key-package-outlived-its-secret.md)
- [M12: One false batch number spoilt every later Welcome](m12-a-false-batch-number-spoilt-every-welcome.md)
- [M13: A relay hid any message by dating it back](m13-a-relay-hid-messages-by-dating-them-back.md)
- [M14: A device whose sequence number was too high could never send again](m14-too-high-a-number-stopped-a-sender.md)
- [M15: A browser took a slow tree for silence](m15-a-browser-took-a-slow-tree-for-silence.md)
- [M16: A decline was not followed up until the next connection](m16-a-decline-was-not-followed-up.md)
- [M17: A paused request loses messages](m17-a-paused-request-loses-messages.md)
- [A1: A removed admin kept her rights](a1-a-removed-admin-kept-her-rights.md)
- [A2: Changes of policy undid each other](a2-changes-of-policy-undid-each-other.md)
- [A3: A queued addition undid a removal](a3-a-queued-addition-undid-a-removal.md)
- [A4: A lost seat passed for success](a4-a-lost-seat-passed-for-success.md)
- [A5: A removal waited behind what the relays put off](a5-a-removal-waited-behind-what-was-put-off.md)
- [A6: Messages that were held for a refused removal were sent](a6-messages-held-for-a-refused-removal-were-sent.md)
- [A7: A message overtook a revocation](a7-a-message-overtook-a-revocation.md)
- [A8: Senders encrypted to a departing member](a8-senders-encrypted-to-a-departing-member.md)
- [A9: The operator could not revoke a person who was in many groups](a9-large-accounts-could-not-be-revoked.md)
- [A10: Exit code 4 covered work that was never queued](a10-exit-code-4-covered-work-that-was-never-queued.md)
- [A11: Adding somebody who had left added nobody](a11-adding-somebody-who-had-left-added-nobody.md)
- [A12: Newcomers counted as one author](a12-newcomers-counted-as-one-author.md)
- [A13: A group that outlived its last admin could remove nobody](a13-a-group-outlived-its-last-admin.md)
- [A14: Exit codes that were not true](a14-exit-codes-that-were-not-true.md)
- [A15: Someone was shown as gone who read on](a15-someone-was-shown-as-gone-who-read-on.md)
- [A16: A rotation was called done by a commit that the device could not read](a16-an-unreadable-commit-ended-a-rotation.md)
- [A17: A rename erased the topic, and a newcomer kept an old name](a17-a-rename-erased-the-topic.md)
- [A18: A device's own requests changed places](a18-a-devices-own-requests-changed-places.md)
- [A19: What had happened was called unsent or moot](a19-what-had-happened-was-called-unsent-or-moot.md)
- [A20: Members raised false alarms against an honest relay](a20-false-alarms-against-an-honest-relay.md)
- [A21: Deleted words stayed in the browser](a21-deleted-words-stayed-in-the-browser.md)
- [A22: An admin who was being removed still added a stranger](a22-an-admin-who-was-going-still-added.md)
- [A23: Two handles could be drawn alike, or differ only in case](a23-handles-that-are-drawn-alike.md)
- [A24: A deposed leader writes old-epoch messages after a removal](a24-a-deposed-leader-writes-old-epoch-messages.md)
- [A25: A captured relay can revive a revoked phone](a25-a-captured-relay-can-revive-a-revoked-phone.md)
- [H1: Strangers filled a relay's memory with Pongs](h1-strangers-hoarded-pongs.md)
- [H2: One frame of empty Creates hung a leader](h2-empty-creates-hung-leaders.md)
- [H3: Revoking one's own devices hung every relay](h3-revoking-ones-own-devices-hung-every-relay.md)
- [H4: Futile amendments stalled every group](h4-futile-amendments-stalled-every-group.md)
- [H5: A frame swelled sixty times when it was decoded](h5-frames-swelled-when-decoded.md)
- [H6: One device's searches kept out everybody's messages](h6-searches-kept-out-messages.md)
- [H7: One device's Hellos took 8 MiB each](h7-hellos-were-not-metered.md)
- [H8: A back-dated Removal halted the group](h8-a-back-dated-removal-halted-the-group.md)
- [H9: Rejoins on ordinary turns starved those who had no keys](h9-rejoins-on-ordinary-turns-starved-real-ones.md)
- [H10: A commit was dated before its verdict](h10-a-commit-was-dated-before-its-verdict.md)
- [H11: A stranger's group made `status` and `policy` fail](h11-a-strangers-group-stopped-commands.md)
- [H12: One person's Enters started any number of replays](h12-entries-started-any-number-of-replays.md)
- [H13: One sender could hold every connection, or keep out every large commit](h13-one-sender-held-every-place.md)
- [H14: A group that was over let its last member write outside the quota](h14-a-group-that-was-over-wrote-outside-the-quota.md)
- [H15: Long messages froze the page](h15-long-messages-froze-the-page.md)
- [H16: A long history stopped the web app](h16-a-long-history-stops-the-web-app.md)
- [H17: The web app stopped or went blank](h17-the-web-app-stopped-or-went-blank.md)
- [H18: Members could delay slow readers, slow senders and each other](h18-members-can-delay-slow-readers-and-senders.md)
- [X1: After a poisoned commit, members dropped messages whose keys they held](x1-poison-cost-the-keys-of-earlier-epochs.md)
- [X2: A poisoner switched recovery off by reseating one device](x2-a-partial-reseat-switched-recovery-off.md)
- [X3: The messages of a poisoned epoch were lost to its victims](x3-a-poisoned-epoch-cannot-be-read.md)
- [X4: One member's key packages made every reseat outlast its lease](x4-unfit-packages-multiplied-a-reseat.md)
- [X5: A member kept others out of a reseat by copying their public keys](x5-a-copied-key-kept-a-member-out.md)
- [X6: Nobody was told who had made a poisoned commit](x6-nobody-was-told-who-poisoned.md)
- [N1: Files were never stored over slow links between relays](n1-files-never-arrived-over-slow-links.md)
- [N2: A lost Create was put off for ever](n2-a-creation-was-never-repeated.md)
- [N3: Refusals of repeated messages kept a halted group's records from a device](n3-refusals-kept-records-out.md)
- [N4: A device tried dead relays before the one that had last accepted it](n4-a-working-relay-was-tried-last.md)
- [N5: The leader gave a removal's turns to devices that could not or would not commit it](n5-removals-went-to-members-that-could-not-commit.md)
- [N6: The first node of a region to recover was given all of the region's shards](n6-one-node-took-a-whole-regions-shards.md)
- [N7: The simulator failed two kinds of sound run](n7-the-simulator-raised-two-false-alarms.md)
- [N8: A node with no room left would not confirm a fragment that it already held](n8-a-full-node-would-not-confirm-its-fragment.md)
- [N9: A segment was coded for a short list just before a longer one took over, and crowded the disks](n9-a-segment-crowded-the-disks-before-a-longer-list.md)
- [N10: A restarted node that skipped its arrival by a snapshot repeated it without end](n10-an-arrival-was-repeated-without-end.md)
- [N11: A test invited its users before its relay was listening](n11-a-test-raced-its-relays-start.md)
- [N12: The last node to recover from a general stall told its devices to go elsewhere](n12-the-last-to-recover-blamed-itself.md)
- [N13: An emptied node would not link with a removed node that still led](n13-an-emptied-node-shunned-a-removed-leader.md)
- [N14: The checker called a run forked when a committer was only late](n14-a-late-committer-looked-like-a-fork.md)
- [N15: On nearly full disks, lost trees kept history from expiring](n15-lost-trees-stopped-expiry-on-full-disks.md)
- [N16: One person's connections held up a gateway's thread](n16-many-connections-held-up-a-gateway.md)
- [N17: A revoked phone could have its owner's connections ended](n17-a-thief-had-the-owners-connection-ended.md)
- [N18: One person could have everybody else's flights of messages refused](n18-one-person-had-others-flights-refused.md)
- [N19: One slow request kept its sender waiting on an idle thread](n19-a-slow-request-was-paid-off-too-slowly.md)
- [N20: Whole requests from another address could lock the operator out](n20-whole-requests-locked-the-operator-out.md)
- [N21: The simulator's checker missed a group's founders](n21-the-checker-missed-a-groups-founders.md)
- [N22: A restored backup called a message saved that had never been logged](n22-a-backup-called-an-unsent-message-saved.md)
- [N23: A device whose idea of the time was wrong never learned that its seat had been forgotten](n23-a-forgotten-seat-was-followed-for-ever.md)
- [N24: The load generator counted as lost a message that was refused with its removal](n24-the-load-generator-gave-up-held-messages.md)
- [N25: An emptied majority went unnoticed if the survivor had only the founding's entry](n25-a-survivor-took-a-loss-for-a-founding.md)
- [N26: The simulator's phones discarded every list of relays](n26-simulated-phones-discarded-lists-of-relays.md)
- [N27: Those who were being removed could defeat a queued removal](n27-targets-defeated-a-queued-removal.md)
- [N28: A queued removal was given up because commits had expired](n28-a-queued-removal-was-given-up-after-a-gap.md)
- [N29: Removing oneself passed for success](n29-removing-oneself-passed-for-success.md)
- [N30: A leave was called moot while the device stayed](n30-a-leave-was-moot-while-the-device-stayed.md)
- [N31: A restored device named the wrong epoch for a message](n31-a-restored-device-named-the-wrong-epoch.md)
- [N32: A revoked phone's Hellos filled a node's jobs](n32-a-revoked-phones-hellos-filled-the-jobs.md)
- [N33: The checker called a run forked when a committer had not heard by the limit](n33-a-late-committer-was-taken-for-a-fork.md)
- [N34: A device waited to make a group that was long over](n34-a-creation-that-never-ended.md)
- [N35: The web app did not show what was only queued](n35-the-web-app-hid-what-was-queued.md)
- [N36: A lasting cut between two leaders held up revocations](n36-two-leaders-were-cut-from-each-other.md)
- [N37: A request on the administrative port could keep a failed relay from exiting](n37-a-waiting-visitor-held-up-the-exit.md)
- [N38: A restored founder took a late Entry for the current one](n38-a-late-entry-passed-for-the-current-one.md)
- [N39: A restored device made a queued removal a second time](n39-a-restored-device-repeated-a-removal.md)
- [N40: A backup from before a forgotten seat was entered called sent messages unsent](n40-a-backup-called-sent-messages-unsent.md)
- [N41: A connected device that missed a departure does not learn that its group is forgotten](n41-a-connected-device-waits-in-a-forgotten-group.md)
- [N42: An expired Welcome is called unreadable if the relay's time lags](n42-an-expired-welcome-is-called-unreadable.md)
- [N43: A device that dialled as it expired was told that it had been revoked](n43-an-expired-device-was-told-it-was-revoked.md)
- [N44: A relay that is resumed with its memory votes as if it had forgotten nothing](n44-a-relay-resumed-with-its-memory.md)
- [N45: A device left a relay that had just resumed](n45-a-device-left-a-relay-that-had-resumed.md)
- [N46: One round of dials to closed relays could take too long](n46-one-round-of-closed-relays-took-too-long.md)
- [N47: Asks started replays of trees without limit](n47-asks-started-replays-without-limit.md)
- [N48: Unread records had no budget](n48-unread-records-had-no-budget.md)
- [N49: A leave waited for ever among members that connect briefly](n49-a-leave-waited-for-a-long-visit.md)
- [N50: A leader that never opened kept its shard](n50-a-leader-that-never-opened-kept-its-shard.md)
- [N51: A region that restarted under load never regained its votes](n51-a-restarted-region-got-no-votes-under-load.md)
- [N52: A failure did not say what had failed](n52-a-failure-did-not-say-what-had-failed.md)
- [N53: A member could fill a browser's storage, and so stop the app for good](n53-a-member-could-fill-a-browser.md)
- [N54: The simulated operator did not wait after declaring nodes dead](n54-the-simulated-operator-did-not-wait-after-a-death.md)
- [N55: A relay's reason for a refusal had no limit](n55-a-relays-reason-had-no-limit.md)
- [N56: Tiny pictures took hundreds of megabytes](n56-tiny-pictures-took-much-memory.md)
- [N57: Locating a cursor visited every past seat of its device](n57-a-cursor-visited-every-past-seat.md)
- [N58: A restored device blamed the relay for a message that its original gave up](n58-a-restored-device-blamed-the-relay.md)
- [N59: Requests to rejoin that a reseat had already answered starved other changes](n59-stale-requests-to-rejoin-starved-changes.md)
- [N60: An offer to commit a departure failed on full disks, and could go on without end](n60-an-offer-to-commit-a-departure-never-ended.md)
- [N61: A relay alone could have an honest phone removed and revoked](n61-a-relay-had-an-honest-phone-evicted.md)
- [N62: The load generator counted a phone that was changing relays as behind](n62-a-moving-phone-was-counted-as-behind.md)
- [N63: A backup that was copied over the log kept its votes](n63-a-backup-copied-over-the-log-kept-its-votes.md)
- [N64: A witness that was restored with its log was believed](n64-a-restored-witness-was-believed.md)
- [N65: A relay whose sync had failed kept its votes](n65-a-panic-left-the-witness.md)
- [N66: A leader's first entry waited for the lease, and a rollback went unnoticed](n66-a-first-entry-waited-for-the-lease.md)
- [N67: A node that was catching up took an old list's clocks for a majority](n67-an-old-list-of-clocks.md)
- [N68: An emptied node whose configured peers have all gone never rejoins](n68-an-emptied-node-with-no-peer-left.md)
- [N69: A relay could pass off a message in a poisoned gap as an answer](n69-a-message-in-a-gap-passed-off-as-an-answer.md)
- [N70: A replacement phone kept a group's old name](n70-a-replacement-phone-kept-an-old-name.md)
- [N71: A test could not restart a node, as its port had been taken](n71-a-stopped-nodes-port-was-taken.md)
- [N72: The author of a spoilt commit lost the messages of its own gap](n72-a-spoilt-commits-author-lost-its-leaf-key.md)
- [N73: A turn that went to a dead connection was held against its holder](n73-a-turn-sent-to-a-dead-connection.md)
- [N74: The words of an edit that failed outlasted their message](n74-a-failed-edit-outlasted-its-message.md)
- [N75: The month's check took the log's own files for leaked descriptors](n75-the-logs-files-passed-for-a-leak.md)
- [N76: Two members that poisoned in turn kept a victim from making any change](n76-two-poisoners-kept-a-victim-from-any-change.md)
- [N77: The simulator took a restored phone's report of its gap for a loss](n77-the-simulator-blamed-a-restored-phones-gap.md)
- [N78: Colluders delay another member's change by a second each](n78-colluders-delay-a-change-by-a-second-each.md)
- [N79: A slow phone's commit was refused because its owner's other phone had been invited](n79-a-slow-phone-lost-its-turns.md)
- [N80: A device took an old Removal for its own departure, and never sent again](n80-commits-kept-a-message-out.md)
- [N81: A bulk lane that died silently was not dialled again](n81-a-bulk-lane-died-silently.md)
- [N82: An order that had waited on a cut-off node undid later ones](n82-an-old-order-undid-later-ones.md)
- [N83: A snapshot of over 1 GiB could not be sent](n83-a-large-snapshot-could-not-be-sent.md)
- [N84: An idle device can take minutes to find the one relay that is back](n84-an-idle-device-is-slow-to-find-the-last-relay.md)
- [N85: Additions with messages between them are made one after another](n85-additions-wait-behind-their-own-queue.md)
- [N86: A phone repeated the wrong revocations](n86-a-phone-repeated-the-wrong-revocations.md)
- [N87: A queued revocation that a relay refused was dropped, and nobody was told](n87-a-refused-revocation-was-dropped.md)
- [N88: `hawser devices` could neither list nor revoke an impostor](n88-an-impostor-could-not-be-revoked.md)
- [N89: The command line said nothing of a queued group, revocation or display name](n89-status-left-out-what-was-queued.md)
- [N90: `hawser chat` sent a line that was typed before it had shown a refused removal](n90-chat-wrote-past-a-refused-removal.md)
- [N91: A restored device said that it had given up a file which its original had sent](n91-a-restored-device-gave-up-a-sent-file.md)
- [N92: The demotion of an admin who had yet to be added was called already so](n92-an-absent-admin-was-called-demoted.md)
- [N93: A thread that read two logs was given one's entries for the other's](n93-one-log-was-read-for-another.md)
- [N94: Old leaf keys were pushed out, and messages lost with them](n94-old-leaf-keys-were-pushed-out.md)
- [N95: A delayed edit could change a message that came after it](n95-a-delayed-change-to-a-later-message.md)
- [N96: Changes that overtook a delayed message were kept wrongly](n96-changes-that-overtook-a-delayed-message.md)
- [N97: Declining a request erased the unsent words of the membership before it](n97-declining-erased-unsent-words.md)
- [N98: One reaction could make a browser read a whole history at once](n98-one-reaction-read-every-segment.md)
- [N99: An edit of a disappearing message outlasted it as a draft](n99-an-edit-outlasted-its-message-as-a-draft.md)
- [N100: `call-off` ended a drain, and left a move to take effect later](n100-a-call-off-did-not-undo-everything.md)
- [N101: `hawser devices link` called an invitation unused when it could not know](n101-a-link-was-called-unused.md)
- [N102: `hawser react` succeeded with a reaction that every member ignores](n102-an-ignored-reaction-was-called-done.md)
- [N103: A forged seniority did not show in the agreement code](n103-forged-seniority-had-the-same-code.md)
- [N104: Removals were logged behind a commit that had made them stale](n104-stale-removals-were-logged-behind-a-commit.md)
- [N105: A browser did not report a queued display name that was refused](n105-a-refused-name-reached-nobody.md)
- [N106: A surge on thin links put every relay out of touch](n106-a-surge-put-every-relay-out-of-touch.md)
- [N107: A backup that was copied over the log brought back overwritten entries](n107-a-backup-brought-back-overwritten-entries.md)
- [N108: Floods of all three ports together took every descriptor](n108-three-floods-took-every-descriptor.md)
- [N109: Devices gave up a good relay every 30 s for a full one](n109-a-full-relay-lured-devices-home.md)
- [N110: A gap that could not be filled kept later ones from being filled](n110-one-gap-blocked-the-later-ones.md)
- [N111: An unread record kept its whole page of history alive](n111-an-unread-record-kept-its-page.md)
- [N112: A lying relay could still be rid of a queued revocation](n112-a-relay-could-still-end-a-revocation.md)
- [N113: `hawser devices` found no device in a list that lacked a revocation](n113-no-device-could-be-revoked-after-a-restore.md)
- [N114: A device list could grow too long to be fetched](n114-a-device-list-could-outgrow-a-lookup.md)
- [N115: A new home folder was not synced in its parent](n115-a-new-home-was-not-synced.md)
- [N116: The simulator timed a phone while a fault was still in force](n116-a-siege-began-on-a-dead-link.md)
- [N117: The simulator expected an expired phone to be added with its owner](n117-an-expired-phone-was-expected.md)
- [N118: A relay could keep a message from disappearing](n118-a-relay-could-keep-a-message-from-disappearing.md)
- [N119: A device's own change to a delayed message counted for everybody else only](n119-a-devices-own-change-to-a-delayed-message.md)
- [N120: An update of the web app erased the next build's cache](n120-an-update-erased-the-next-builds-cache.md)
- [N121: An open edit outlasted the deletion of its message](n121-an-edit-outlasted-a-deletion.md)
- [N122: A removal gave a stolen phone masks that its disk had erased](n122-a-removal-gave-erased-masks.md)
- [N123: Messages were lost although the removal had brought their keys](n123-a-removal-ended-the-seat-before-the-fetch.md)
- [A purge that met a write which replaced entries stopped the node](n124-a-purge-met-a-write-that-replaced-entries.md)
- [N124: A purge that met a write which replaced entries stopped the node](n124-a-purge-met-a-write-that-replaced-entries.md)
- [A withdrawn order undid its own repetition](n125-a-withdrawn-order-undid-its-repetition.md)
- [N125: A withdrawn order undid its own repetition](n125-a-withdrawn-order-undid-its-repetition.md)
- [One burst throttled a cluster with slow disks for good](n126-one-burst-throttled-slow-disks-for-good.md)
- [N126: One burst throttled a cluster with slow disks for good](n126-one-burst-throttled-slow-disks-for-good.md)
- [A suspension that was not saved yet was not lifted](n127-a-suspension-in-flight-was-not-lifted.md)
- [N127: A suspension that was not saved yet was not lifted](n127-a-suspension-in-flight-was-not-lifted.md)
- [N128: A victim that had been reseated got nothing from its removal](n128-a-reseated-victim-got-nothing.md)
- [N129: Overwritten entries that came back beyond a gap stopped the node](n129-overwritten-entries-came-back-beyond-a-gap.md)
- [N130: The simulator misplaced the messages that followed a refused file in a gap](n130-the-checker-forgot-a-blank-in-a-gap.md)
- [N131: Relays that catch up on thin links hold up everybody's writes](n131-catching-up-stopped-the-others-writes.md)
- [N132: A new leader that lagged behind the directory removed a person in part](n132-a-lagging-leader-removed-a-person-in-part.md)
- [N133: A relay's new data folder was not synced in its parent](n133-a-new-data-folder-was-not-synced-in-its-parent.md)
- [N134: A removal gave a device the mask of the epoch that added it](n134-a-removal-gave-the-mask-of-the-addition.md)
- [N135: A restored victim of poison cannot get its gap again](n135-a-restored-victim-cannot-ask-again.md)
- [N136: Rejoins after a spoilt Welcome used up their victims' rate of changes](n136-spoilt-welcomes-used-up-their-victims-rate.md)
- [N137: The drain of a node that was leaving was forgotten](n137-a-leaving-nodes-drain-was-forgotten.md)
- [N138: `call-off` left the end of a drain waiting, and withdrew its own undoing](n138-the-end-of-a-drain-was-not-withdrawn.md)
- [N139: Two reseated devices took all the room in a removal](n139-two-devices-took-a-removals-room.md)
- [N140: Enrolling failed in a folder whose real path cannot be had](n140-enrolling-needed-the-real-path.md)
- [N141: A newcomer read one message of a sender, and not the next](n141-a-newcomer-had-a-hole-in-a-senders-messages.md)
- [N142: An order that changed nothing did not cancel its opposite](n142-an-order-that-changed-nothing-cancelled-nothing.md)
- [N143: The audit's `parting` scene raced the news of a removal](n143-the-parting-scene-raced-its-removal.md)
- [N144: A node that stalls turns its queue of handshakes away](n144-a-stall-turns-the-queue-away.md)
- [N145: An addition that had waited on a cut-off node undid a later move](n145-an-old-addition-undid-a-later-move.md)
- [N146: Two commands that saved one folder at once failed](n146-two-commands-shared-one-draft.md)
- [N147: The month's check takes recovery from restarts for a rise in latency](n147-the-months-check-takes-restarts-for-drift.md)
- [N148: A stranger's backlog delays the first change after accepting](n148-a-backlog-delays-the-first-change.md)
- [N149: A queued message failed, and no command said so](n149-a-queued-failure-was-hidden-by-another.md)
- [N150: An addition that was made in part was called refused](n150-a-partial-addition-was-called-refused.md)
- [N151: `status` said that nothing was queued while a new name or topic was](n151-status-left-out-a-queued-name.md)
- [N152: A restored device kept an old name and topic, and gave them to newcomers](n152-a-restored-device-kept-an-old-name.md)
- [N153: `read --follow` and `chat` printed messages that were gone before they began](n153-following-printed-what-was-gone.md)
- [N154: A repeated `send --once` printed no line for a message that had disappeared](n154-a-repeated-send-printed-no-line.md)
- [N155: A command erased what another had written in the operator's folder](n155-a-command-erased-what-another-wrote.md)
- [N156: A waiting addition undid a later move or forget of a node that was never added](n156-an-addition-undid-a-move-or-forget.md)
- [N157: Setting the retention that was already set did not cancel a shortening](n157-a-repeated-period-cancelled-no-shortening.md)
- [N158: `relay --check` missed a widened address, and a log that it could not write](n158-the-check-missed-a-wider-address-and-the-logs-owner.md)
- [N159: A waiting addition undid a move that was made while the node was leaving](n159-an-addition-undid-a-move-of-a-leaving-node.md)
- [N160: A replacement left no node to take devices](n160-a-replacement-left-no-node-to-take-devices.md)
- [N161: A device whose enrolment and revocation were both lost enrolled again](n161-a-forgotten-device-enrolled-again.md)
- [N162: One crash left no node that took devices](n162-one-crash-left-no-node-for-devices.md)
- [N163: Commands refused a member by what its device last knew](n163-a-member-was-refused-by-stale-state.md)
- [N164: A suspended holder of the device made exit codes 4 and 6 false](n164-a-suspended-holder-made-exit-codes-false.md)
- [N165: `leave` took an earlier departure for its own](n165-leave-took-an-old-departure-for-its-own.md)
- [N166: A minority that dies during a change of the nodes can stop archiving, and then writes](n166-a-loss-during-a-change-stops-archiving.md)
- [N167: A person whom the operator had suspended could remove everybody else](n167-a-suspended-person-removed-everybody.md)
- [N168: A node with a full disk was counted as spare](n168-a-full-node-was-counted-as-spare.md)
- [N169: Of two rollbacks, only the later was reported](n169-an-earlier-rollback-went-unreported.md)
- [N170: Nodes that were moved ahead of time lost each other, and their operator](n170-nodes-that-were-moved-ahead-lost-each-other.md)
- [N171: The load generator's full disk also refused writes to the witness](n171-a-full-disk-fault-struck-the-witness.md)
- [N172: A deposed leader said that a suspension was lifted](n172-a-deposed-leader-lifted-no-suspension.md)
- [N173: A node whose fragment reads hung never gave its devices their history](n173-a-hung-disk-kept-history-from-its-devices.md)
- [N174: After a fast clock was put right, the web app went on erasing messages early](n174-a-fast-clock-went-on-erasing-messages.md)
- [N175: A `save` that was killed left part of a file under its name](n175-a-killed-save-left-a-cut-file.md)
- [N176: A queued name undid a later one](n176-a-queued-name-undid-a-later-one.md)
- [N177: A queued display name was set again after a restore, and undid a later one](n177-a-queued-display-name-undid-a-later-one.md)
- [N178: The operator's commands gave six small wrong answers](n178-six-wrong-answers-of-the-operators-commands.md)
- [N179: Adding a removed node again could hang, and then block a cold start](n179-a-removed-node-could-not-be-added-again.md)
- [N180: Drained nodes split the vote](n180-drained-nodes-split-the-vote.md)
- [N181: "Send again" made a disappearing message permanent](n181-send-again-made-a-message-permanent.md)
- [N182: A surge on thin links can still put nodes out of touch](n182-a-surge-can-still-put-nodes-out-of-touch.md)
- [N183: A new key that was waiting hid the refusal of a suspended person's removal](n183-a-waiting-key-hid-a-refusal.md)
- [N184: A repeat of the name that could not be posted held up `status` and `leave`](n184-a-repeat-held-up-status-and-leave.md)
- [N185: A waiting move of a node that was not listed undid a later addition](n185-a-waiting-move-undid-a-later-addition.md)
- [N186: After a rollback a retention's serial was signed twice, and a device called an honest relay a liar](n186-a-retention-serial-was-signed-twice.md)
- [N187: The dead last active node could not be replaced while drained ones stood in](n187-the-last-active-node-could-not-be-replaced.md)
- [N188: A queued leave that was moot had commands refused](n188-a-moot-leave-refused-commands.md)
- [N189: A suspended person whose device must rejoin cannot leave](n189-a-suspended-device-that-must-rejoin-cannot-leave.md)
- [N190: Following can still print deleted words, and an edit hid a short-lived message](n190-following-can-still-print-deleted-words.md)
- [N191: Giving links a date broke the links that were already stored](n191-dated-links-broke-stored-lists.md)
- [N192: A device that wrote through stand-ins was stranded when they were replaced](n192-stand-ins-did-not-name-their-successors.md)
- [N193: A command ended before its device had posted the repeat of a name](n193-a-command-ended-before-its-repeat.md)
- [N194: A name that was queued inside a gap undid a later one](n194-a-name-queued-in-a-gap-undid-a-later-one.md)
- [N195: A node that cannot write fragments is counted as spare](n195-a-node-that-cannot-write-fragments-is-counted-as-spare.md)
- [N196: A confirmed move is lost to an addition that overlaps it](n196-an-overlapping-addition-undoes-a-move.md)
- [N197: A repeat that was due in a lost group cut every later catching up short](n197-a-stale-repeat-cut-catching-up-short.md)
- [N198: A stranger's devices overtook a rejoin of the stranger's group](n198-a-strangers-devices-overtook-a-rejoin.md)
- [N199: Work that waits in one group ends a command before its device has rejoined another](n199-a-busy-group-cuts-catching-up-short.md)
- [N200: A drained node can take devices](n200-a-drained-node-can-take-devices.md)
- [N210: `resume` made a second cluster after an interrupted `add`](n210-resume-made-a-second-cluster.md)
- [N211: `resume` could not resume the true cluster from a folder that had missed a change](n211-resume-could-not-resume-the-true-cluster.md)
- [N212: `call-off` left a move or a drain that a leader had logged](n212-call-off-left-a-logged-move.md)
- [N213: A queued message was reported as unknown during an upgrade](n213-a-queued-message-was-called-unknown-in-an-upgrade.md)
- [N214: An image made just after the founding never expired](n214-a-new-clusters-image-never-expired.md)
- [N240: A removal that was asked for just before a sleep undid a later addition](n240-a-removal-outlived-a-sleep.md)
- [N241: A removal can still wait for its asker's backlog](n241-a-removal-can-still-wait-for-a-backlog.md)
- [N242: Upgraded relays derived other history from their logs, and all exited](n242-upgraded-relays-derived-other-history.md)
- [N243: A rename in a backup of release 0.1.0 undid its original's later one](n243-a-restored-rename-undid-its-originals.md)
- [N244: Messages outran the first page of commits](n244-messages-outran-the-first-page-of-commits.md)
- [N220: Disappearing words were shown without starting their lifetime](n220-printed-words-did-not-start-their-lifetime.md)
- [N221: A restored device's command ended before it had rejoined its other groups](n221-a-restored-device-left-before-rejoining.md)
- [N222: A mention also names the owner of a shorter handle](n222-a-mention-also-names-a-shorter-handle.md)
- [N223: A Turkish handle is not matched in its other case](n223-turkish-case-is-not-folded.md)
- [N224: A group that 0.1.0 opened to removals can still lose its last admin](n224-an-old-open-group-can-lose-its-last-admin.md)
- [N230: One late heartbeat throttled a shard for as long as its disk was slow](n230-a-late-heartbeat-throttled-a-slow-disk.md)
- [N231: Forty relays fall behind at the peak](n231-forty-relays-fall-behind-at-the-peak.md)
- [Reading, lists and upgrades were tried as a user would, and their altered tests reviewed](reading-and-lists-were-tried-as-a-user.md)
- [Soaking with the harsher faults](soaking-with-harsher-faults.md)
- [The hostile simulator's bounds were tightened again](the-hostile-bounds-were-tightened-again.md)
- [The checks that had been eased were looked at again](the-eased-checks-were-looked-at-again.md)
- [Orders, expiry and upgrading were tried off loopback](operations-were-tried-off-loopback.md)
- [Changes behind a backlog were checked independently](changes-behind-a-backlog-were-checked.md)
