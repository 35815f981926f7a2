# A burst of files that filled a link was never stored

Bug: YA3

Found by: the independent test of the core at `598afa08`.

**How it showed.** Eight people each sent a photo of 4 MiB to three relays with 6 Mbit/s between regions. None was saved in 179 s, though the link could carry them in 45, and it carried 128 MiB for 32. It is what was left of [N1](n1-files-never-arrived-over-slow-links.md).

**Cause.** A holder pulled all deposits side by side, so none finished within the 10 s after which a leader begins again. A holder that was then asked again pulled what it already had.

**Fix.** A holder asks for each deposit whole, so they finish in order. It tells the leader of each piece that comes, and the leader goes on waiting for that deposit and those behind it. A fragment that has lately been pulled is checked on the disk, and not pulled again.
A leader also no longer forgets an upload after a minute while it is being stored and its sender is still asking.

**Tests.** `a_burst_of_blobs_crosses_a_thin_link_once`, and [the script](../../audit/bugs/durability/ya3_a_burst_of_files_never_ends.py).
