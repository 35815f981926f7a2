# Changes waited for over a minute under piled-up faults

Bug: N516

Found by: [an independent check](../runs/checking-quic-fetching-and-the-roll.md).

With `SEED=169308020 audit/promises/load.sh BIN pile-up`, three runs had a join of up to 88 s and a removal of 68 s, against 7 and 42 s at `a34cc86`.
In one of them, device 170's messages to group 7 also waited from 25 s, just after a region's power cut, until 93 s.

Two plain runs of that workload and seed, at `142e2511` and `23d02773`, had 5.6 and 42 s. So it depends on timing, or on what `load.sh` adds. With seed 77, the longest join was 25 s, against 12 s at `a34cc86`.

**Cause: the askers were offline.** We read one run's record against its plan. Its longest join took 83 s.

| Time | What happened |
|---|---|
| 24 s | Three of seven relays lost power. They started again at 25.5 s, without their votes. |
| 28.1 to 35.6 s | A fourth was cut off before they had those back, so there was no majority. That is [R21](r21-a-restart-stops-a-bare-majority.md). The same faults stopped the log again from 82 to 90 s. |
| 34.3 s | Device 35 asked to add device 99. |
| 37.6 s | The group's leader was paused. |
| 39.8 s | The plan took device 35 offline, 0.8 s after its earlier request had ended. Its next visit fell within the second outage. |
| 116.2 s | It returned, and made the addition in 0.8 s. |
| 117.3 s | Device 99 made the removal that the plan had given it at 49.6 s, which is the one of 68 s. |

Device 170 was likewise offline from 36 to 87 s. The checker counts such time if any other member is online, as that could have made the change had a leader heard of it.
Of 1,466 changes, no addition, removal or rotation took over 16 s of a seated asker's time online. Two leaves took 25 and 27 s, which include an outage; a leave also needs another member to be online.

**So nothing was changed.** It is R21, and the limit in [the guide](../../docs/reliability.md) that an addition waits for an asker who leaves before a leader has heard it. We infer that in the quick runs the region had its votes back within those 2.6 s.

**A wrong guess.** Two devices were silent for just under 60 s, which is the longest pace that a stalled relay asks for. That was chance.

**Closed** as a case of those two. The checker now leaves out the time for which an asker was offline. At `a7310dc6` the same seed's longest join took 12.7 s, and its longest removal 7.3 s.

**Tests.** [`i4_i5_what_the_load_report_counts.py`](../../audit/bugs/stalls/i4_i5_what_the_load_report_counts.py) must hold. `another_member_makes_an_addition_whose_asker_has_gone` covers an addition that was heard.
