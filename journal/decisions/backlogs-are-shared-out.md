# A region's relays share out backlogs, and a crowd reads one page at a time

## The problem

The peak's drain did not end on forty relays alone. These figures are from one run of `peak-short.toml` over QUIC at `a7310dc6`, on VMs of eight cores, from 300 to 420 s after its start. It left 1.1 million devices behind.

| Relays | Backlogs waiting for a turn | Records a second | Write limit | Keeper fetches for 1,000 records |
|---|---|---|---|---|
| Region 0: n1, n4, n5, n7, n8, n11 | 0 to 4 | 125,000 to 128,000 | Not binding | 62 |
| n3, n9 | 56, 174 | 144,000 | 74,000, 88,000 | 62 |
| n2, n6, n10, n13 | 1,300 to 2,300 | 61,000 to 99,000 | 26,000 to 49,000 | 118 to 144 |
| n0, n12 | 1,150, 1,600 | 26,000, 37,000 | 10,000, 13,000 | 196, 182 |

1. **Every relay of a region greeted as many devices,** 177 to 202 a second, whatever it could serve. The balance goes by live records, and n12 held those for milliseconds.
   The load generator has a fixed number of places in the drain, which so collected at the slow relays, and left the quick ones short of work. Real devices would just have waited there.
2. **A slow relay fetched each record two or three times.** Each session asked for four pages and more ahead, and took 48 KiB at a turn. 2,000 sessions' pages did not fit in 256 MB, and were gone before their turns came.
3. **Each fetch had packets of its own.** A relay made 8,000 a second and answered as many, in about 10,000 packets each way beside its devices' 46,000 and 9,000.

The history thread was a quarter busy, and the disk idle. Handshakes were under 1% of the bytes.

**The drain's first 100 s had another cause.** The VMs' disks claim 270 GB and have 25 free, so the keepers gave up their room in mid-run, as they should on a disk that is 95% full.
Most fetches then crossed regions, and each relay refilled about 1.3 GB at 12 MB a second. Give such machines `disk.reserve_mib = 1024`.

## The limit

About 1.05 billion records of 345 bytes are owed, so a drain of 240 s needs 110,000 a second from each relay. A VM's link is what binds: its one thread was 78% busy at 145,000.
Each record takes 0.37 packets to its device, and crosses once more from its keeper. A relay cannot keep what it applies for itself, as the night is 1.3 TB, and about two members of a group return to each relay, at different times.
We estimate 4.2 million records a second from these forty if all are kept busy and read each record once. They served 3.1 million. So this drain can only just end in time on such machines.

## The design

- A gateway times its queue of long backlogs, and is *crowded* while the first has waited 250 ms.
- A crowded relay tells its neighbours of that wait, and refers a quarter of its waiting backlogs at each review, less as theirs nears half its own. Nothing is sent otherwise.
- In a crowd, a session reads one page at a time, ends it before it begins another group's, and has nothing read ahead. Open groups are exempt.
- A history thread with over 4,000 inputs a second begins a round every 4 ms, so that datagrams for one keeper share a write.
- An open group's read is marked. It goes in the keepers' queue for short reads, and crosses an edge's link with the answers, where it had waited behind every other page.

## Each by itself

| Change | Measure | Without | With |
|---|---|---|---|
| Sharing out | Seconds for 59 phones to read 1,000 records from three relays, one with a tenth of the others' link. The simulator, seeds 1 to 3 | 25, 23, 31 | 17, 16, 17 |
| One page at a time | Records read for 180,000 sent, by one gateway with 35 backlogs at once and 8 MiB of cache | 266,882 | 185,214 |
| | Its reads | 2,453 | 1,273 |
| Marked reads | Other pages that cross an edge's link first, of 100 that wait | All | At most 1 |

One page at a time changes nothing in the first scene, whose phones share one group. **The history thread's rounds of 4 ms were not measured,** for their gain or their cost, and none of this has run on real relays at size.

| Not built | Why |
|---|---|
| Counting history's wait in the balance's delay | [Tried at the peak](../runs/the-peak-with-collectors-and-edges.md). It moves devices that are up to date, and across regions |
| Larger packets over QUIC | Phones' paths carry a fifth more at most. These VMs would carry 60,000 bytes, which would flatter the figure |
| Sending a group's returning devices to one relay | A device has several groups, and in a real morning they return minutes apart |
| Sharing backlogs among edges | No run has shown the need |

**A wrong first version** let a session in a crowd have one read under way. One group that could not be read then held up all its others, which an existing test caught. The wait now ends at the next sweep.

## How many to refer at once

It was an eighth at first, and the figures above and [the peak's](../runs/where-the-time-goes.md) are for that. After other changes the scene took 22 s of its 20, so we compared shares on seeds 1 to 8.
An eighth took 15 to 22 s, a quarter 15 to 17, and a third 15 to 18. A quarter may overshoot more among forty relays, which is not measured.
