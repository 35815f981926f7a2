# A relay that served much history could read none

Bug: XP8

Found by: [the worst morning on nine relays](../runs/the-worst-morning-on-many-machines.md), at `ed4e775d`.

**How it showed.** While a region was down, two of the six relays had 4,000 to 7,000 reads pending for 40 s. They made 13 to 220 fetches a second, where their neighbours made 4,500. Their devices could not catch up, and one send waited for 143 s.

**Cause** (inferred from the counters). Those two refused no request, so [the log's pace](../decisions/lateness-shrinks-a-readers-demand.md) was not holding them. They sent their peers 86 to 103 MB/s, which is the log and the direct lane's fixed 64 MiB/s.
Their neighbours' windows kept a queue at that limit, and their own requests waited in it. So every answer was late, and their windows fell to the least. That was 32 kB, or about 16 fetches in the second.

**Fix.**

- Requests pass answers on the direct lane, and are not paced.
- That lane's pace is no longer fixed. It is between 64 and 512 MiB/s, by how often the way out is found crowded. At 64 MiB/s, a region of 13 could have served only 73 MB/s on each relay.
- However late answers are, reads may have in flight what gives them an eighth of the log's bytes. The pace already promised that, and the window undid it.

**Cost.** A holder whose link is crowded only now and then gives more of it to history, and so less to its own devices. None of this has been run on many machines.

**Tests.** `requests_pass_answers_and_do_not_wait_for_the_pace`, `the_pace_follows_what_the_way_out_has_room_for_and_is_never_below_its_least`, and `lateness_that_is_none_of_its_making_leaves_a_reader_an_eighth_of_the_logs_bytes`.
