# The documents were wrong, and the installed guides had dead links

Bug: KA40

Found by: the review of the project's own records at `598afa08`.

**How it showed.** The README's latency was an older commit's. The changelog had a dozen entries twice, and two of them disagreed. Limits that still held were in no guide. Most links in the installed guides led nowhere.

**Cause.** When the guides were halved, what left them went to pages of the journal that nobody kept up. A merge doubled the changelog. The package holds the guides, but they link to the journal and the code too.

**Fix.** The figure and the changelog are corrected. The limits that still hold are back in their guides, and of those pages only the past runs remain. `scripts/build-dist` turns each link to a file that it does not pack into that file's path in the source.

**Test.** `the_installed_guides_link_only_to_each_other`. No test reads the guides for truth.
