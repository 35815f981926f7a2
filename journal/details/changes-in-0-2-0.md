# Every change in 0.2.0

These passages left [CHANGELOG.md](../../CHANGELOG.md) when it was shortened for 0.2.0. They are not kept up to date, and where the two differ the guide is right.

## 0.2.0 (unreleased)

### Upgrading from any earlier release

- Stop all the relays to upgrade them, as [docs/upgrades.md](../../docs/upgrades.md) describes. Data is converted to device format 28, store 5, sequencer 15, archive-snapshot 2 and log 9, which earlier releases cannot open.
- A name no longer picks a request for `send`, `attach`, `chat` or a change, as a stranger could have used it first. Run `hawser accept NAME --from PERSON` before, or give the id.
- In the library, `Claim`, `Ask`, `Lookup` and `Listing` have more fields, and `Claim` is not `Copy`. Only a lookup of `""` now waits for every shard, and so for all of a device's offers.
- **A power cut of under a day ends by itself,** and one of any length on loopback. Still run [`hawser admin resume`](../../docs/operations.md#after-a-power-cut) afterwards: earlier invitations and recovery codes wait for it, as `hawser_invitations_held` and `HawserInvitationsHeld` show. The upgrade itself needs it too.
  For that, **a cluster waits a day to grow beyond twice its majority,** as from 3 nodes to 5. On loopback, that or replacing most nodes needs `--skip-wait`. Set `cluster.planned_nodes` above that size to have neither the wait nor the unaided start.
- A relay with a new disk votes and takes devices once its logs are current. `/readyz`, `hawser_ready` and `admin wait` still wait for its history, and `hawser_serving` shows the rest.
- `@NAME` now means a direct conversation, so give the id of a group whose name begins with `@`. In the library, `Listing`, `Found` and `CreationBody` have more fields.
- Install the new `hawser.service`. It keeps a relay's memory out of swap and core dumps.
- **Upgrade the devices with the relays.** The device protocol is now version 6, and an older device is refused when it connects. It keeps its queue, and loses nothing.
  Another client must [seat before it sends](../../docs/protocol.md#seating-comes-before-sending). In the library, `Head` and `Ready` have another field, and `Reason`, `Subject` and the kinds of `Request` and `Notice` more variants.
- **The cluster follows no leap of its clocks of over two hours without your word,** since a wrong one expired messages. If `hawser admin status` warns of a leap that is true, run [`hawser admin confirm-time`](../../docs/operations.md#clocks).
  `resume` does that after a cold start, by the clock of the machine that runs it. Tests that skip days need `hawser relay --follow-clock-leaps`.
- **The relays now refuse a blocked person's additions, and no device leaves a group unless you say so.** The blocked person is told: `add`, `create` and `roster` exit with 3 or 10. Existing blocks take effect when the relays are upgraded.
  `block` no longer declines that person's requests: run `decline --from PERSON` too. A decline is no longer remembered, so the request can come again until you block its sender, and `blocked` lists only people.
  It takes all your devices out at once, and the others list the request as ended until you decline it there. A blocked person's group that a device had yet to leave shows as a request.
  In the library, `Block::is_block_of`, `BlockList::has_declined` and the place query in `SeatQuery` and `SeatList` are gone. `Refusal` has `blockers`, and `Reason` has `Blocked`.
- In a group that 0.1.0 opened to removals, the last admin's successor no longer waits for members' upgrades. A group that is waiting [gets its admin](../../docs/upgrades.md#a-group-that-has-no-admin) when a member connects.
  In the library, `succession::CAPABILITY`, `is_accepted_by`, `is_accepted_in`, `Policy::capability_for` and `Succession::Deferred` are gone. Delete their uses.
- The library can no longer read or send ahead of a backlog. Delete uses of `Config::lead_after_records`, `Preview`, `PREVIEW_RECORDS`, the `preview` methods of `Device`, `GroupView` and `Client`, `Acknowledgement`, `GroupView::acknowledgement`, `State::acknowledged` and the events `Previewed` and `Acknowledged`.
  Wait for `Received` and `Saved` instead, and replace `CatchUp::Newest` with `CatchUp::Group` or `CatchUp::All`.
- `Config::reads_pages` is gone. A driver of your own that saves batches must now answer `Device::poll_read`, and its memory no longer grows with a backlog.
- A disappearing message with a file now lasts until the file has been saved, or in the bindings both fetched and marked as read. Printing its name starts nothing.
- A `removed` entry's `epoch` is null if the relays have forgotten the removal. In the library that is `Kind::Forgotten`, and `Kind::seat_end` covers both.
  To say who asked, `Cause::Added`, `Via::Welcome`, `Cause::Commit`, `Kind::Removed`, `GroupEvent::Removed` and `Change` have more fields. Add `..` to their patterns.

### Upgrading from `414cbc76` or 0.1.0

- **Run `hawser admin resume --keep-invitations` after the upgrade and after every cold start,** on loopback too, so that restored relays cannot fork a group or let a revoked device back in.
  That command now needs this flag or `--cancel-invitations`, and `--last-ran DATE` if the disks last ran over a day ago. It must reach every relay that has restarted. A cold start now voids unused links on loopback too.
- **Each message takes one more round trip to a majority of the relays,** so that a deposed leader writes none after a removal, whatever its clocks do.
  A `cluster.list_lifetime_s` above zero no longer lets a short outage end unattended. Zero still does, which suits a test cluster.
- A majority of the relays now confirms each message before it is written, so that a deposed leader writes none after a removal, whatever its clocks do. That adds frames and syncs, but no round trip.
  In the library, `holds_lease`, `was_leased_at` and `void_leases` are gone. [Have a quorum confirm the leader](../../docs/consensus.md) instead.
- A relay whose machine was suspended exits, and starts again without its votes. A change of the nodes that keeps a file waiting for 30 s is called off.
- **Relays keep commits, Welcomes and trees for 730 days longer than messages.** [Allow disk for that](../../docs/operations.md#retention), as `hawser size` now does.
- **History grows to 62 days in the month after an upgrade from `414cbc76` or 0.1.0,** as devices may have left paused requests on the relays. A relay refuses a disk without room for that, unless `disk.upgrade_without_room` is set. Run `relay --check` first.
- **Upgrade the relays before the devices,** which now add people only on the word of a majority of the nodes. They also ask those once a day whether a member is revoked, so after a day on older relays their messages wait. If the cluster has ever shrunk to half its size or less, run the upgrade's `hawser admin resume` with the authority's key.
  In the library, `Federation`, `Ready`, `Found` and `Lookup` have another field, and `notice::Kind` another variant.
- One person's files may take at most half of the room for files. `invite --valid-for` defaults to 730 days, which is twelve hours less.
- No app sends or shows messages ahead of a backlog, as a relay could have had those encrypted for a revoked phone. `send` and `read` wait for it as in 0.1.0, and no line has `"preview"`. Allow for that in `--timeout`.
- At a terminal, a plain `read` or `search` into a pipe or a file leaves out the words of a disappearing message that has not been shown. Scripts should use `--json`.
- An offline `decline` exits with 4. `enrol`, and clerks' and operators' changes, exit with 8 and not 5 if an answer was lost.
- Put `--` before words that begin with `-h`. `send --once` refuses a key that comes with other words.
- A roster's row for somebody who was removed, or has no device and no open invitation, is a problem, with exit code 3 or 10. Run `hawser accept` for a group that another clerk made.
- `accept` fails, in the library too, for a group that the device is out of and had already accepted or declined.
- A paused request's messages are fetched when they are 15 days old, where they used to expire. Decline a flood before then.
- The relays keep history for up to 47 days, in place of 30, while a device with a paused request is away. Check that the disks have room for that.
- A list or roster with the word "handle" in a second heading, such as `Night handle`, is refused. Merge that column into the first, or rename it.
- The bindings' `send` and `send_file` with no lifetime take the device's `disappear` setting. Pass 0 for none.
- In the library, `native::State` has a private field, and `wire::Block` is no longer `Serialize`. `Block`, `BlockList`, `Ready`, `Seat`, `PushReport`, `Lookup`, `RosterRow`, `Listing`, `PushSaved`, `Change` and `RollChange` have more fields,
  and `BadList`, `Mark`, `CatchUp` and `Trouble` more variants. Add `..` or `_` to patterns, and `..Default::default()` to literals.
- In the library, a record's `Body`, the kinds of `Request` and `Notice`, and `Subject` have new variants for [GapNotes](../../docs/protocol.md#delayed-messages). Another client should pass over a record whose body it does not know.
- A command that has connected, `Client::close` and the bindings' `stop` stay for unread messages that are over an hour old, in every group. After 2 s they leave those under 15 days old with the relays, which hold them. To bound that, give `--timeout`, or call `close_at_once`.
- A script that pipes several lines, or one of 4,096 bytes or more, to `send --once` must end the last with a newline.
- `devices revoke-this` exits with 3 if it would cost a group that your other device lacks. Run `devices share` or `leave` first.
- `devices link` and `devices share` exit with 4, and stay queued, while the new device has no key packages or a group is unconfirmed. Do not repeat them.
- A new node votes only once it holds its share of history, so allow `admin add` and `replace` the time of one rebuild.
- A bookmark that is named by a group's id is no longer its read mark. Use `preferences` and `mark_read` for that.
- The bindings' `members` lists people who have no device. For devices only, leave out those whose `device` is empty.
- In the library, `native::State` has the fields `has_connected` and `progress`, and `Trouble` has the variant `Damaged`.
- `hawser-load` fails a run in which a relay exits by itself.
- A relay refuses an entry of `push.allow_hosts` that is not a bare host. Such entries matched nothing. `relay --check` names them.
- A clerk's key makes about 64,000 invitations, names and cancellations a day. For more, appoint several.
- A recovery code needs this release's program, so update the new device first.
- `leave` on a group's last device exits with 3 while the group awaits people whom you may remove. Wait for one to join, or remove them. `leave` and `devices revoke-this` go ahead of messages that the daily quota holds, which then fail.
- `admin wait` no longer returns while a node is full, expired or unlinked. `admin remove` refuses to leave no sound majority, and refuses relays of an earlier release: use that release's program for those.
- Back up `push.key` with `authority/`. `enable-push` refuses in a folder that lacks the nodes' key. Put a bare IPv6 address in brackets for `init`, `certify` and `move`.
- In Python, start workers with `spawn`. Calls in a child of `fork` now fail, where they hung.

### Upgrading from 0.1.0

- Stop all the relays to upgrade them, as [docs/upgrades.md](../../docs/upgrades.md) describes. Relays, devices and browsers convert their data by themselves, after which 0.1.0 cannot open it.
- The devices' protocol is now version 5. Upgrade the command line and programs that use the library together with the relays.
- The command line and the library now follow `HTTPS_PROXY` and `ALL_PROXY`. If one is set and your relays should be dialled directly, add their hosts to `NO_PROXY`.
- Open the devices' port for UDP too, so that they can use [QUIC](../../docs/operations.md#quic). `hawser-load` now uses it unless given `--transport websocket`.
- For an existing node to take IPv6 too, change `0.0.0.0` to `[::]` under `[listen]`. New nodes with a host name have that.
- `remove --json` can give `"epoch": null` for a removal that took effect. Use `changed` to tell whether it did.
- `read` marks nothing as read if it leaves out an unread message. To clear a group's count, use `read --new`.
- In a group where anyone may already remove, only an admin may now remove an admin, and the last has a successor. An admin's device sets that rule when it is upgraded.
- With `--json`, `invite`, `init`, `relay --check`, `admin certify`, `admin renew`, `completions` and errors of usage now print JSON. A script that read the bare code from `invite --json` should take `code`, or drop the flag.
- `hawser admin call-off` now waits for a majority of the nodes. In an outage, leave it running.
- `--timeout` and `HAWSER_TIMEOUT` now end a wait even while a backlog or a file is making progress. Leave them out, or raise them, where a command must see that through.
- A change after which most nodes would be less than a day old waits for that day, except on loopback. Give `add`, `remove` or `replace` the flag `--skip-wait` if no earlier image of a node will be started. Discard images made under 0.1.0.
- Under systemd, install the new `hawser.service`, and run `install -d -o hawser /etc/hawser/learned`.
- The library's `Event` has a new variant, `PushStatusChanged`, and `CatchUp` has `Account`. A program that does not use push can ignore both.
- `Device::rename` and `GroupView::renames` now give ids of intents. Wait for `GroupEvent::Ended`, and not for `Saved` or `Failed`. `Client::rename` is used as before.
- A library program that shows disappearing messages must call `mark_shown`, or natively set `Habit::Read`, or they stay 30 days longer.
- In the library, `Listing` has `list`, `Grant` has `clerk` and `inviter`, and `BadCredential` has two more variants.
- In the library, `Listing` has a new field, `absence`, and `Payload` has `not_mentioned`. Add `..` to a pattern that names all their fields, and `..Default::default()` to a literal `Payload`.
- The library's `RelayMisbehaviour` has a new variant, `IgnoredRemoval`.
- The library's `Task` has a new variant, `Keys`, so `transfers` lists more than files. A program can ignore it.
- The library's `GapCause` has a new variant, `ExpiredEarly`. Handle it as you do `Expired`.
- The library's `Words` has a new variant, `DeletedByAdmin`, which `is_deleted` covers too, and `Deletion` has the field `as_admin`.
- A device from `invite --another-device` now joins all its owner's groups by itself. Another's revocation of a person's last device no longer ends her membership or her admin rights: use `remove` or `admin offboard` for that.
- `add` now succeeds for someone who has no device, and `people` lists them with an empty `devices`. They read only what is sent once they have joined, so a script that repeated `add` to wait for that should wait until `show --json` no longer has them under `awaited`.
- In the library, `Cause::Commit` has a new field, `roll`, `Listing` has `awaited`, and `Terms` has `serial` and `is_recovery`. Add `..` to patterns, and `..Terms::new(…)` to a literal.
- Rust programs: rename `Wish` to `Intent`, `wish()` to `request_change()`, `wishes()` to `intents()`, `Errand` to `Operation`, `Lie` to `RelayMisbehaviour`, `Doubt` to `UnverifiedRejoin`,
  `Habits` to `GroupPreferences`, `Scribe` to `TimelineWriter` and `Said` to `MessageView`, and likewise the names made from them. The example's names are unchanged.

### Added

- [Direct conversations](../../docs/cli.md#direct-conversations), in every app and the bindings.
- `make dist` builds [a Debian package, an archive and a Python wheel](../../docs/operations.md#installing), and the Docker image has the web app. `hawser start` runs a federation on your own machine.
- `hawser admin status` and the metric `hawser_build_info` show each relay's version.
- A payload of an unknown kind that is marked `ignorable` is passed over in silence, so later kinds need not show as unreadable. In the library, `Payload` has that field, and `traits`.
- The timeline says who added or removed somebody, and who changed the rules, in every app.
- Every app, and the bindings, say [why a message waits](../../docs/cli.md#why-a-message-waits). The library has `Wait`, `GroupView::wait` and `State::waits`.
- On a weak signal, a group's tree or a large change of keys resumes after a lost connection, shows its progress, and holds up no other group. `hawser-load` plays such links, with `[[link]]`.
- [Clerks' keys](../../docs/operations.md#clerks) invite and revoke, so that the authority's can stay offline. `hawser roster apply` invites people and fills groups from a spreadsheet, and those groups need no accepting.
- `admin offboard` asks on a terminal who succeeds a group's only admin, or takes `--successor`. A script that runs on a terminal should give it `</dev/null`.
- An invitation's link names at most six relays, so that it fits a QR code in a large federation.
- A person's groups and roles [outlast her phone](../../docs/operations.md#a-lost-phone). `hawser invite --recovery` makes a code with which she replaces it herself.
- Someone can be added to a group before enrolling, and joins when they do.
- A message takes a quarter fewer bytes between relays and a fifth fewer to a device, and its sender is not sent it back. A sleeping device with push pings an eighth as often.
- The command line and the library use QUIC, and fall back to WebSocket by themselves where UDP is blocked. A busy relay then needs about 1.2 packets for a delivery, not 2.
- The client library has [bindings for Kotlin and Python](../../docs/bindings.md), which have been tried on Linux.
- `hawser block`, `Device::block` and the web app [stop a person from adding you to groups](../../docs/cli.md#requests).
- Removing someone from a request accepts it, as sending there does. The removal used to be refused if the request had paused.
- An admin can delete anybody's message, in both apps and with `Payload::admin_deletion`.
- `hawser storage --limit` [limits what a device stores](../../docs/cli.md#limiting-what-is-stored), as do `Client::set_storage_limit` and the web app's "Storage limit". A long search shows its first hits at once.
- Each region [keeps its last 16 hours of history](../../docs/operations.md#sizing) whole, across restarts, so catching up crosses no region. Relays serve it on threads of their own. That uses spare disk, which is given back as needed: `archive.keeper_mib` is now 1 TiB unless set, and `archive.keeper_hours` is new.
- Relays wake a device whose app is closed, by [Web Push](../../docs/operations.md#push). Programs subscribe with `subscribe_push`. A federation from 0.1.0 gets its key from `hawser admin enable-push`.
- `hawser-load` [checks and times pushes](../../docs/load.md#push), with `population.push`.
- The web app [notifies while it is closed](../../docs/web.md#notifications), and a tap opens it at the message.
- The web app keeps your place in a backlog, jumps to mentions, searches within a group, shows each match in its excerpt, and lists who reacted.
- It can cancel or correct a queued text, send a refused edit again, name your devices, and take a group that you have left off the list, which also shows drafts and unsent messages.
- Display names can be searched, and the web app shows them in chats, suggestions and Members.
- An edit that adds a mention notifies, in the open web app and in `notify`.
- Devices and operators' commands work through HTTP and SOCKS5 proxies, and devices through balancers that route by TLS server name.
- `hawser devices revoke-this` revokes the device that it runs on, even a person's only one.
- `hawser admin status` names nodes with slow disks, as do `slow_disk` in `/status`, `hawser_disk_slow` and the alert `HawserDiskSlow`.
- Metrics for the log's bytes and for what a relay sends to its peers and to other regions. `hawser-load` reports them.
- `scripts/peak-rig` plays a tenth of the peak on one machine, and `hawser-load follower` measures what a record costs a relay.
- `hawser init --fallback-address` puts a permanent address in every invitation, for devices whose relays have all been replaced.

### Changed

- Additions take half as long, removals in a quiet group save a round trip, and Lookups write nothing to the logs. Display names come from one relay, in batches. Enrolling into a busy group no longer holds up its messages, but takes about 2 s longer.
- Others' messages may come up to a second late, in fewer packets, to a hidden page or after `set_awake(false)`. The relay now learns of that from devices without push too.
- Connections over QUIC no longer count against a relay's descriptors. A relay that is late or starved of processor time gives up its devices within seconds.
- `hawser-load`'s report names the devices that are behind, and the slowest deliveries.
- Failovers are shorter when a relay is cut off or its thread hangs, beside a slow disk, and with a bare majority.
- Devices leave a slow or full relay for a better one, in another region if need be, and return within seconds of its recovery. A relay that is behind on one shard no longer sends all its devices away under load. `hawser_delivery_lag_milliseconds` now includes lag on the log.
- A backlog is read [several times as fast](../../docs/performance.md#a-devices-backlog-and-history), on up to four cores, in the command line, the library and the web app.
- Under overload, messages wait their turn at the group's leader and are no longer refused, so people who send little get through.
  `flight_ms`, `flight_messages` and `hawser_messages_in_flight` now describe that queue, and `hawser_refusals_total` has no reason `messages_in_flight`.
- A relay that is busy applying its logs no longer delays commits or looks dead to its peers, as consensus has a thread of its own. One that is stuck sends its devices elsewhere. `hawser_thread_lag_milliseconds` shows how far behind each thread is.
- A relay that takes over 8,000 requests a second uses less CPU, for a few milliseconds of delay. `threads.rest_us = 0` turns that off, and now applies to gateways too.
- A busy log enters each region once, and the relays there pass it on. On forty relays that cuts traffic between regions to a seventh or less, and leaders send little more than the others.
- Relays whose links are full log about a fifth more, and reach that rate sooner.
- A relay that is behind fetches the log from its neighbours, at a pace that leaves live traffic alone, and what a whole region has missed crosses to it about once. A relay that is much slower than the rest stops leading and forwarding until it recovers.
- A relay's limit on writes recovers sooner, and also yields to queues inside its region, which `hawser_regional_delay_milliseconds` shows. Under that limit, devices take a few seconds longer to leave a relay that fails.
- Relays spend less CPU on each message. They snapshot a shard of over 5 MiB less often, so its log may take up to four times the snapshot's size on disk.
- A relay with a long log starts and replays it several times faster. It snapshots sooner if its shards' logs would together exceed 4 GiB.
- `read`, `react`, `groups` and `search` no longer load a group's whole history, nor do the library's new `Client::message` and `Client::search`. A deleted message is erased as its deletion arrives. The first command after the upgrade builds the index.
- A disappearing message's time starts when it is first shown on each device, so neither a wrong clock nor a relay erases it unseen. One that is never shown goes 30 days later.
- `chat` begins with all that is unread, and `status` warns of a wrong clock.
- Where anyone may remove, only an admin may remove an admin, and the last admin has a successor.
- A device that has heard of its revocation refuses new messages, changes and groups (exit code 3, not 8).
- In Safari and on iOS, the web app has you install it before your invitation is used.
- Erasing a browser's device revokes it first.
- A change that is asked for with no relay in reach is refused if it meets an opposite change that the device had not read, even an earlier one. Ask again.
- `hawser-load`'s waits for catching up and for changes leave out time in which all who could have acted were offline. `offline_ms` reports it.
- `hawser-load` fails a run in which sends stall for over 20 s while a majority of the nodes is up.

### Fixed

- `--version` and a relay's status give the true version.
- Devices leave a relay with a hung thread in about a second, not three, and a silent region sooner.
- A device in over 4,096 groups never read the rest. `limits.subscriptions` no longer counts against a member's groups.
- A member that returns after 30 days supplies the messages that a spoilt Welcome delayed.
- A device whose clock had been fast accused honest relays of dropping messages.
- A message reaches everybody who had enrolled or recovered when it was written, as its sender seats them first. Commands stay until those seats are given, and a phone lists the groups that it waits for.
- A linked device gets its owner's groups if the device that linked it is revoked before adding it.
- A roster gives back the names of its groups after the clerk's device has been restored, and takes no `#N/A` for a name.
- `chat` asks before it obeys a pasted command. `send` tells each line's fate while its input is still open.
- A relay outlasts a reload as it starts, and can restart itself after its program has been replaced. `hawser-load` refuses a group that is too large.
- The web app opts out of browsers' translators and spelling checks, which could send words to their makers, or leave old ones on the screen.
- Long screenshots, and transparent or moving pictures, arrive with their content. GIFs lose their metadata too.
- Every emoji can be a reaction, as the limit is now 64 bytes. Earlier releases ignore one of over 32, and go on showing that person's last.
- Later notifications alert too, and a mention's push has a tag of its own.
- `@ben-- come` mentions ben. The web app makes only mentions of members bold, and suggests people at the cursor.
- In the web app, pasted words stay words, links end before any script's punctuation, and a cancelled file is no failure and keeps its caption.
- The web app follows the browser's text size, keeps its lists in reach on a small screen, and lays out right-to-left words from the right.
- A device whose Welcome was spoilt gets the messages that are still kept, even if it returns after 30 days. A member that returns so late still supplies those that a spoilt commit delayed.
- A command could abort as it exited.
- In Chromium, the web app lets you delete messages although the disk is really full.
- A leader whose machine was resumed from a snapshot with its memory could fork a group even though its peers noticed. With an even number of relays it no longer can even if they do not. `relay --check` warns on a virtual machine that has no `/dev/vmclock0`.
- One cut link between relays no longer stops a cold start, or makes `admin status` say that writes have stopped. One old disk no longer asks for the operator.
- A member whose clock has fallen behind since it connected adds new phones all the same.
- Full relays evict idle devices if the only relays with room are out of the devices' reach.
- `HawserColdStartWaiting` also fires while the relays wait for `hawser admin resume`, by the new metric `hawser_awaiting_resume`.
- A stream of removals no longer silences a group whose phones are all slow. In the library, `Ask` has another field.
- A device with a wrong clock still asks whether members are revoked.
- `admin status` exits with 9 while `declare-dead --accept-loss` has left too few nodes for senders, until `resume` is run with the authority's key.
- Adding somebody succeeds although a device of hers has been away for longer than its key packages last. It joins when it returns if she has no other in the group, and otherwise `devices` says what it lacks.
- The device of an earlier invitation joins its owner's groups even if the later invitation's is lost.
- An admin's departure from a group that 0.1.0 opened to removals no longer stops devices of `414cbc76`. If she was the last, the group has no admin and anyone may post until those are upgraded or removed. A device that has stopped reads on as soon as it is upgraded.
- If you are added while your devices' key packages have expired, each of them joins when it returns.
- A device that a faulty key change cut off, and that was then removed, can get its delayed messages from more members: also from those who joined after that change.
- A member's dead connection no longer keeps a new device out of a group for three minutes.
- Any amount of messages can wait for the keys of a poisoned epoch, and any member can supply those keys to somebody whose Welcome was spoilt and who has since been removed.
- The web app stores no more of a group that you have both emptied and left.
- A browser that is out of room drops no message for a leave that is then refused.
- Accepting a group makes contacts on all your devices, and a blocked person cannot put back one that has left.
- A contact who adds you from a new or second device is no longer taken for a stranger. A group that is shown although you have blocked its admin sends pushes.
- The bindings raise `Invalid` for a blank name in `create_group`, and for half a surrogate pair in any text.
- A name picks no group while the device has missed a renaming, and no request while it has a group still to join, as it could pick the wrong one: such commands exit with 2, so give scripts ids.
- The last successor who was named gets a quiet group.
- The later of your edits or reactions stands, whichever device connects first. A running `send` obeys `disappear`.
- An admin who is suspended on reports can still change the policy. A stream of removals lets in a sender whose round trip is up to about 5 s, and hostile members delay others' changes and rejoins less.
- A device that a faulty key change had cut off now gets those messages even if it is removed first, or is put back from a backup. They can arrive after the notice of its removal. A removal no longer carries any keys.
- One captured relay gets nobody added by a revoked phone, a cancelled invitation or a revoked clerk's key, and nobody removed by an old Removal. `hawser admin revoke-operators` ends a lost operator's key.
- After a restore from before the cluster grew, `hawser admin resume --not-members` takes the lost nodes out of later invitations. The relays stop waiting for those, even if their `federation.toml` lists them.
- `admin resume --cancel-invitations` holds even if the command is interrupted, and voids unused links too. A repeated `resume` signs the number of nodes.
- After most nodes' clocks have been ahead, `admin status` warns that the cluster's time is ahead too.
- A phone whose recovery a restore has lost is told so, and not that its program is too old.
- `--timeout` also ends the operator's commands on accounts, clerks, groups and retention. `offboard` takes successors who are in the same groups.
- A roster parts groups' names at Arabic commas and semicolons, and at any line break. It stops rather than erase a column that was added to its file of invitations.
- A device whose clock has stood still no longer accuses an honest relay of expiring messages early.
- A device whose invitation was passed over is added to its owner's groups by her other device. One in use does not expire however long its list is, and one that is away can be added for all of the default term.
- `notify` and a queued message no longer wait for another group's backlog, and a forbidden removal is refused ahead of its own.
- A device moves to WebSocket where UDP is throttled, or the uplink is thin.
- A queued message goes out although its device was removed and added again meanwhile.
- A device whose relays have all gone finds the cluster through any relay's address in `HAWSER_RELAY`.
- A device that has been away for over 30 days reads every message that is still kept, even if keys changed or it was added before then.
- Status, `wait`, `relay --check` and `hawser_spare_nodes` count no node that is full, has an expired certificate, cannot keep history or lacks a link. A stuck history thread or snapshot makes a relay unready.
- An order is recorded whole or not at all, and `call-off` withdraws a waiting `declare-dead`. Full disks and lost history hold up no change of nodes. `admin --timeout` ends a wait.
- A quota or a suspension holds up no removal, rejoin, leave or revocation. A new group has its founder's other devices, and a member who connects only briefly seats a new phone.
- A named successor succeeds although she changes phones. Relays refuse a place under a wrong handle, or one that calls an open invitation spent.
- A change that was asked for with no signal could undo a later one, and a message that waited for a removal could reach its target. Steady removals could shut out a slow sender.
- Restored relays could fork groups. A disk from a period that a restore lost is now set aside in `log/damaged`, and its relay rejoins empty. `admin remove` from three nodes to two waits until both hold history.
- `admin resume --last-ran` also refuses old disks from 0.1.0. A slow clock that is put right gradually no longer makes messages expire early.
- A relay regains its vote past a slow peer, a damaged snapshot or a full disk.
- Blocking could cost a device a group and its messages. A person's devices now agree on blocks and accepted requests, for which relays learn which groups she keeps. A queued `unblock` no longer undoes a later `block`.
- A request that has waited a day for a place is joined, up to 64 from one person and 256 in all.
- A contact's or a roster's group, and any after a recovery, sent no pushes. A blocked person could.
- A restored device rejoins every group in its first command. A storage limit takes a file's last copy only with its message. Damage to the store changes no lifetime, and undoes no edit.
- Several commands on one device finish on slow links, and a pager no longer takes it off the network.
- A device gets through where UDP is cut or TCP is dropped, and catches up at any round trip.
- A roster makes no group twice from another device, is not stopped by a namesake or an unfinished row, and reports people who cannot get in. A list that could be misread is refused with its row.
- A mistyped code is called damaged, and one that is wrapped, quoted or labelled is taken.
- In the web app, a corrected message keeps its place, reply and lifetime, files keep their place among other commands, and a failed message is pointed out. The app says if no push can come.
- `@ben—stop` is a mention, `https://host/@ben` is not, and `@ben de Vries` does not alert `ben`. A queued edit no longer undoes a later one from another device.
- A recovery could use up its code and leave the lost phone in. A wrong clock could make messages expire early.
- A stale name could pick the wrong group, and a roster or a list the wrong person. A repeated roster undid removals. `chat` changed or dropped pasted words.
- A push stays due until its service takes it, and no node's setting ends a subscription.
- A device or a clerk could take a relay's memory, thread or links. `relay --check` missed a taken UDP port and an unmounted volume. The Docker image's files build again.
- Python programs could abort as they exited, and failed after a change of directory.
- A device that connected daily for one group, or only very briefly, lost other groups' messages, and left their queued work undone.
- `admin remove` and `replace` could return before history was safe.
- One addition could make every member's device unusable. Such devices open again, and damage to one group's state or index no longer stops the others.
- One QUIC connection or one commit could exhaust a relay's memory, an unfit key package caused endless commits, and long handles jammed a roster.
- An old queued addition could undo a removal. A removal could wait behind another command, an unconfirmed group or a quick member that could not commit.
- `devices revoke-this` dropped queued work, and a new phone that linked a device could miss its groups.
- A storage limit deleted the newest messages, counted failed ones, and could stop a device on a full disk. It now deletes copies of files first, and then the oldest messages.
- `read -n` and the web app marked unseen messages as read, which could erase them. A double tap on a button acts once.
- After a rollback, a device could send what nobody could read. A repeated `enrol` could delete an enrolled device.
- A relay with a `run_dir` keeps its votes at whatever moment its process is killed.
- A restore after an upgrade that kept the votes could let revoked phones back in. Take new backups after upgrading.
- A restarted relay with no neighbour never became ready under traffic, a crowd's catching up thrashed the page cache, and stalled relays referred devices to each other.
- A lagging relay serves a revoked device for about 3 s at most. An order cannot list an operator as a node.
- A surge on thin links no longer puts relays out of touch, and a relay with a slow disk lets another win an election.
- In the web app, a safety code stays still while it is read, Back closes a photo, long file names keep their endings, "Today" changes at midnight, and an invitation outlasts a reload.
- A silent address no longer hides a host's others from devices, peers or the operator.
- A failed connection's reason is shown, such as a certificate or a wrong clock. The library has it in `State::why_offline`.
- The web app keeps the whole of a link that has accents or ends in `)`, `=` or `-`, and shows its host if the address could disguise that. It reads the same lists of people as `--from`, and names each bad row.
- A group cannot be given a blank name.
- A relay that has lost some of its links gives up its shards after 15 s. Several such leaders could stop all sending until the links healed.
- A device that missed part of the end of a group no longer waits for ever to rejoin it.
- The web app keeps a reply, an edit and attached files when you leave the chat or reload, and shows queued edits, deletions and reactions.
- It no longer marks as read what arrives too fast to see, or replaces a mention's notification. Its search shows every match, and stays current.
- A failed message or file can be sent again, once, or discarded. A double tap presses nothing in or under a panel.
- Every link to a new device brings your groups. The list of devices says what it cannot know, and which revocations are queued.
- The web app works where the browser wrongly calls itself offline, or drops its database connection. It leaves an input method's keys alone, and
  tells a private window what to do.
- Relays refuse a peer with any other format, and `relay --check` refuses data that a later release wrote.
- A group's name and topic are part of its state. No rename undoes a later one, and any member can supply one that a device has missed, once this version has set it.
- A device no longer accuses honest relays, and stops, after a restore has lost a change of retention. A gap now says if it came sooner than an earlier period allowed.
- A device whose connections are too short to catch up now saves a group's key changes first, and so can still read every message that has not expired.
- A member's commands take a handle in any case. `--from` reads CSV as spreadsheets save it, and refuses an empty list. A partial addition names every failure, with its row and its cause.
- The directory and message search ignore case and accents. Mentions, group names and passcodes match in any case and from any keyboard, and a mention needs no spaces in scripts that have none.
- A mention of `Bram de Vries` no longer alerts a member called `Bram`. For that, `Payload` has a new field, `not_mentioned`, which the device fills in. Turkish handles match in either case.
- A passphrase opens its device however the keyboard composes its accents.
- File names keep their combining marks, joiners and punctuation in every script.
- An election that needs the vote of a node with a slow disk now ends, however slow that is, and writes that wait for it are throttled less.
- A relay goes on serving, and can exit, while nothing reads its log. It drops lines instead, and says how many.
- A relay that cannot write to its archive is no longer counted as spare. Status names it, and so does `hawser_archive_unwritable`.
- `hawser relay --check`, status and two new alerts tell of a certificate for browsers that has expired, soon will, or is for another host. Mistakes in certificate and key files name the right file and cause.
- The systemd unit keeps `/var/lib/hawser` at mode 700.
- A device may have 896 messages in flight to a group, up from 128, and `flight_messages` defaults to 1,024. A bot keeps up 2,000 a second from another region, if `requests_per_s` and `request_kib_per_s` allow it that many.
- A command that changes the nodes fails if another has changed the same nodes since it began, or if it is called off. It need not be interrupted before `call-off`.
- The cluster calls off a change of the nodes that is about to stop writes. `hawser admin status` then fails until the change is repeated, or `acknowledge-call-off` is run.
- A device that knows only drained or leaving relays is no longer stranded. They accept it, and send it on to the active ones.
- Relays that are restored from images whose list has expired no longer form a second cluster, even out of the others' reach.
- A command whose work is queued, and that meets a relay of another version, exits with 4, not 8. A device that a later release has saved tells you to update.
- A restore of every relay no longer revives links and invitations that the backup lacks. For that, any cold start voids unused links.
- When every relay is full, idle devices take turns, where the rest used to be shut out. `hawser_evictions_total` counts that.
- Relays on thin links get their votes back and rebuild their disks.
- A mention wakes everybody whom it names, and not only 64 devices. One silent relay or IPv6 address no longer keeps a device from QUIC.
- The web app names the rows of a list that it takes for a title, and sends a photo as it is if the browser would spoil it.
- `hawser-load play --overtime` always lasts that long, as a part that stopped early could make a run look forked.
- An emptied relay rejoins even if all the peers in its `federation.toml` have been replaced.
- A device is sent at most 64 KiB of its backlog before it has saved the key changes in it. On Linux, a device's timers count the time that its machine is suspended.
- A removal or a leave no longer waits for its asker to catch up, even on a slow link. The command line finds a group by a new name without reading the messages before it. With a long backlog, `remove --json` can give `"epoch": null`, as `leave` could.
- A wrong clock cannot make a queued change undo a later one, and a restored device does not repeat a removal whose records have expired.
- An overlapping `hawser admin add` no longer undoes a `move`, in the cluster or in `federation.toml`.
- A command that names a group no longer waits for other groups' backlogs, except once after a restore or the upgrade.
- `status` waits for every group's rejoin, and names the group if time runs out. A suspended person can leave from a restored device.
- `notify`, and a second `read --follow` or `chat` on one device, no longer print messages that the same backlog deletes.
