# A crowd is seated before its enrolments are confirmed

## The problem

When 600 people joined one group singly, its messages had an excess p99 of 2.4 s. That workload was not kept, so both ways of joining were played in the simulator:
`hawser-sim changes --changes 0 --joiners 600 --seconds 30`, with and without `--enrolling`. The waits are from send to acknowledgement, and 36 members in three regions write.

**Added by members.** The messages that were slow were those of senders whose own addition was pending, which the newcomer must be able to read. [Quicker joins](lookups-write-nothing.md) are the cure.

| | Join p50 / p99 | Messages p50 / p99 |
|---|---|---|
| Before, at 30 a second | 1,975 / 5,134 ms | 1,022 / 4,192 ms |
| After, at 10 a second: senders who were adding somebody | 941 / 2,073 | 803 / 1,938 |
| The other senders | | 260 / 580 |

**Enrolling into places on the roll.** [The gate](seating-comes-before-sending.md) refuses a message while anybody is due, and in such a stream somebody always is. Each message then waited for a refusal, an offer,
the seating under way, its own with a Lookup in it, and a second Post. Even with the quicker Lookups its p50 was 1,522 ms, and its p99 3,968.

## Options

| Option | Verdict |
|---|---|
| Let one offer's turn seat everybody who is due | Not built. By arithmetic the p99 stays near 1.7 s, as every message still waits for a commit |
| Let messages pass those who became due in the last second | She would miss a message that was written after she had enrolled |
| A second entry in the account's log, which makes her due once she has her seats | The same effect as the last, with a new stored state |
| **The group's leader puts off its acknowledgement of her** | |

The promise begins when an enrolment is confirmed, and that already waits for every leader's acknowledgement. So a leader that withholds its own may let messages pass her by meanwhile. It also lets through those
of the epochs before her seating, or each seating would refuse every message in flight. No format changes, and a new leader knows of no grace, so it errs by holding messages.

With a grace for all but the first of a crowd, the p50 fell to 255 ms and the p99 to 1,267. Twenty newcomers in one second gave the same tail, 1,305 ms, so it was the first one's doing.
A lone newcomer now has a grace too, if the group has had a message in the last second. That last step was not timed.

## What it costs

Such an enrolment takes 1.5 to 2.5 s longer, and so may others in her account's shard, as marks are acknowledged in order. A revocation in that shard ends the grace at once.
A group that is silent gives none, and the gate works as before for anybody whom no member has seated in time.
