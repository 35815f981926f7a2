# Whatever connects reads every group's overdue records before it ends

**The problem.** Nothing runs between commands. Each stayed only for the group that it named, so a daily `send` let every other group's backlog expire ([V14](../bugs/v14-daily-commands-lost-other-groups.md)),
and left their queued messages unsent ([V15](../bugs/v15-send-left-other-groups-work-queued.md)). [N410](../bugs/n410-a-previewed-backlog-expires.md) was the same fault in the named group. Loopback hid it, since a backlog arrived while the command did its own work.

**The rule.** A group is *overdue* if the device has yet to join it, or may lack a record that is over an hour old. `Client::close` and the command line's one exit stay while any group is overdue and something is arriving.
After 2 s the relays are asked to hold the rest, and a backlog that they hold is not overdue ([VB5](../bugs/vb5-the-guide-says-that-send-waits-for.md)).
A command names the groups that it has had to leave so. Within a connection, the commits that are nearest to expiring are fetched first.

An unread record is no older than the last that was read, by the log's time. Until a relay has shown a backlog, it is also no older than the last catching up, by the device's clock. Both were saved already.
At first the device's clock counted again while a suspended backlog waited for its second Head. A client whose clock was 20 days slow then closed with the backlog unread, in 10 of 39 runs. We first guessed that the log's time lagged, which was wrong.

**Options.** None of the rejected ones was built or measured.

| Option | Why not |
|---|---|
| Always stay for every group, as 0.1.0 did | A flood in one group would hold up every command in the others |
| Stay once a group is some days behind | Those days would come off the time for which a device may then be away |
| Only warn | A script's warnings go unread |
| Go by the device's clock alone | A device whose clock starts afresh at each boot would never be overdue |

**Cost.** A command may now wait for another group's backlog, after it has printed its own result. The age is only a bound, so a sudden flood in a group that had been quiet for an hour is waited for too.
A record that a command leaves is under an hour old, and that hour comes off the time for which the device may then stay away.
