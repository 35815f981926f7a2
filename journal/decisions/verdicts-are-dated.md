# A verdict on history is dated, and the operator waits for one newer than the question

## The problem

An operator empties a second disk when the status says that history outlasts any minority. That verdict rested on reports
up to 3 s old, and was then believed for 3 s more. The simulator lost history so in 2 of 102,000 runs. The first fix made
only the emptied node distrust it, and the simulator's operator, who asks every node, saw no more. A real one asks one node.

Reading the code for the rest turned up three more ways to count a fragment that was not there:

- A node left out of its report what it was busy fetching, and an empty report meant that it lacked nothing.
- A leader counted a node's "synced" if the node was up, though it might have been emptied and restarted in between. That
  trimmed the log.
- Manifests of the last 3 s were taken on trust, as were any still on their way into the log.

## Options

- **Tie reports to the node's process.** That catches a node that is back. One that has just lost power looks alive for a second.
- **Put a barrier in every log for each question.** Plainly right, but monitoring would need a second mechanism, or would
  keep an idle cluster writing.
- **Date the verdict.** Nothing can be known about *now*, so say what it is true of.

## The choice

The last, with the first for good measure. The leader's calls and requests carry a stamp: its process, and its clock. Answers echo
it, so each is known to be later than that. A verdict's date is the earlier of the call that its reports echo, and the first request
for any manifest that is still to come. A node turns the date into its own clock, erring on the old side. Then:

- `hawser admin status` says "outlasts" only on a verdict dated after the command began, which takes a second or two.
- A node that goes down or comes back voids its answers, and every verdict that counted on it.
- Voters change on a verdict for the new list, so its reports and manifests are all later than the change.
- A settled verdict needs a majority's reports, made to a leader with the whole log applied. A deposed one cannot give it.

It assumes that monotonic clocks run at about the same rate for a few seconds. Datagrams a round are as many as before.
