# The audit's `parting` scene raced the news of a removal

Bug: N143

Found by: a run of the audit's `parting` scene on a loaded machine; by whom is not recorded.

**How it showed.** At a load of about 130, `parting` (seed 319342511) did not finish, because a `send --no-wait` exited with 3: "this device is no longer in the group".

**Cause.** The fault was the scene's. It removes a device, and then has that device queue a line before it knows. But every command dials as it starts, also with `--no-wait`.
This one read of its removal first, and so it rightly refused the line. Its timeline showed the removal and no message.

**Fix.** The scene stops the devices' links while that one command runs. What it demands afterwards is unchanged.

**Cost.** None.

**Test.** The scene itself, which then held with that seed. To force the order, a removed device's `send --no-wait` was given its line two seconds late. It exited with 3 with the links running, and with 0 with them stopped.

**Independent check.** The scene is as strict as before: it sends the same lines and demands the same answers, and the links are stopped only while the one command that waits for nothing runs. It held again with that seed.
