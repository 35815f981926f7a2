# A leave waited for ever among members that connect briefly

Bug: N49

Found by: runs under load; by whom is not recorded.

## How it showed

Under load, single leaves took 67 to 131 s, and in a drain by shifts five were never answered. A device that left, or was revoked, while nobody else was online stayed in the
group although other members kept connecting for a moment, as each command does. No message was taken meanwhile, so it read nothing.

## The cause

The leader looks for a member to commit a departure ever more rarely, and in the end once a minute. A member offered itself only if it had something to send.

## The fix

A member that finds a departure from before its connection, which nobody has committed, offers to commit it.

## What it costs

A command that only reads may make a commit before it ends.

## The test

`a_member_that_connects_briefly_commits_a_leave_that_nobody_was_there_for`.

Two checks had been eased to get round this, and are restored. The test that revokes on full disks no longer keeps a member online, and the load
generator no longer keeps groups with a waiting leave out of the shifts.

A device with requests of its own does not offer itself early, as it stays connected and its commit can do both. When it did, a browser test that needs a removal and an addition in one commit failed.

## Attacked independently

The offer failed on full disks and could go on without end, which is [N60](n60-an-offer-to-commit-a-departure-never-ended.md). The two restored checks are stricter than they were.
