# Checking push under load

## The problem

[Push](../decisions/push-is-derived-from-the-log.md) had been tested only with a few devices. Its goals are a first push within 1 s of the acknowledgement at p99, none lost in a failover,
none to a removed device, and at most 10,000 a second for 1.2 million offline devices. This check was written apart from the relay's push code.

## The check

`population.push` subscribes devices at a stand-in on loopback. What is owed comes from what each device decrypted on its return. The plan's seats would not do, as real
membership lags them. Pushes are decrypted after the run, so that the stand-in takes no processor time from it.
As a control, the relays were forbidden to reach loopback: 23 devices missed a push, and the run failed.

## The runs

Each has 1,000 devices and three relays, in a debug build. Up to four ran at once, on 32 shared cores with a load average of 80 to 140. So the milliseconds are no benchmark,
though the phones' lateness p99 stayed under 5 ms. Each was run once. Faults strike one relay at 3 s.

- **Steady** is `push.toml` at scale 2, but with only 7 seats lost. Its faults last 60 s.
- **Churning** is the same with another seed, `online_s = 60` and about 300 seats lost. A hundred devices go offline at the instant of the fault, for 70 s (100 s in the longer run).
- **Peak's shape** has the peak's groups and traffic for each device, with visits and absences 30 times shorter.

| Run | Sent | Wait p50 | p99 | Longest | Missed | Stray |
|---|---|---|---|---|---|---|
| Steady | 978 | 17 ms | 78 ms | 139 ms | 0 | 0 |
| Steady, kill | 992 | -17 ms | 113 ms | 2.2 s | 0 | 0 |
| Steady, pause | 1,000 | 3 ms | 80 ms | 2.1 s | 0 | 0 |
| Steady, partition | 993 | -16 ms | 143 ms | 2.1 s | 0 | 0 |
| Churning, kill for 20 s | 1,331 | 16 ms | 54 s | never | 1 | 2 |
| Churning, pause for 20 s | 1,323 | 10 ms | 54 s | never | 1 | 1 |
| Churning, partition for 20 s | 1,322 | 16 ms | 53 s | never | 1 | 2 |
| Churning, kill for 72 s | 1,316 | -15 ms | 30 s | 32.8 s | 0 | 3 |
| Churning, longer, kill for 20 s | 1,628 | 16 ms | 38 s | never | 1 | 6 |
| Peak's shape | 2,474 | 17 ms | 159 ms | never | 1 | 0 |
| Peak's shape, again | 2,471 | 15 ms | 159 ms | never | 1 | 0 |

A wait is negative if the push outran the acknowledgement's way back to its sender.

**The rate.** The peak's shape sent 0.091 pushes a second for each offline device, which is 2.7 for each absence of 30 s. With the real absences of 900 s, 1.2 million devices would get
about 3,600 a second. Scaling the steady run directly gives 21,800, but it starts with nothing unread on any device, and so measures a burst.

## What it found

These were later traced and narrowed, as [N252](../bugs/n252-each-new-leader-restarts-the-wait-for-a-push.md), [N251](../bugs/n251-a-new-member-was-woken-in-vain.md) and [N250](../bugs/n250-a-short-visit-left-a-group-silent.md).

1. **A device that goes offline as its leader fails waits 32 s, and longer if the relay returns.** The likely cause is that each new leader starts the 32 s afresh, and leadership moves back.
   In three runs the same device got nothing in 68 s. Whether that push was late or lost is not known. The longer run missed another. Its device was removed from the group 22 s after the message. The check does not excuse that, so a late push may have been rightly cancelled.
2. **A new member is woken for a message that it cannot read.** In the two stray pushes that were traced, a message for the epoch before the add was acknowledged just after the add.
   All 14 came within 0.2 s of the add, to devices that were never removed. No push came over 5 s after a removal, and the check cannot fault an earlier one.
3. **With no fault, one device got no push in 12 s.** It had returned 2.3 s before the message, and left again. This repeats with the seed, and the cause is not known.

## Wrong guesses

The steady runs passed, but their faults struck hardly any device that was just going offline. They also took `[churn]` to be in changes a second, so they removed too few.

## Not measured

The relays' extra processor time, which needs a release build and a quiet machine. Nor were mentions, mutes, revoked devices or TLS to the service.
