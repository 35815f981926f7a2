# Whether a push is due is a function of replicated state

## The problem

Nothing reached a phone whose app was closed. Web Push serves browsers, iPhones' home-screen apps and UnifiedPush alike, so it is the only kind that we built.
It had to survive a failover, cost a message nothing in a group of 8,000 sleepers, and work for a phone that sleeps with its socket open.
The options below were weighed on paper, and only the chosen ones were built.

## How many pushes

A rough model of the peak, with Poisson traffic, every message alerting, and 1.2 million devices offline:

| Policy | Pushes a second |
|---|---|
| Every message | 5,500,000 |
| One a minute for each device | 19,800 |
| **Once for each group, until the device returns** | 3,900 |
| Once for each device, until it returns | 1,300 |

The last would let a chatty group hide a call to a shift. Mentions come on top, a minute apart.
A new chat must wake a device that has never listed it, and anyone can start one, so those pushes have a token bucket for each adder.

## Surviving a failover

| Option | What it costs |
|---|---|
| A queue in the leader's memory | A failover loses it |
| A replicated queue, filled as a message is applied | Every node does work for each recipient, inside the apply |
| One logged time for each shard, before which all is pushed | A new leader forgets who was woken, and pushes once more for every unread group of every device |
| **Log what each device has read and was woken for, and derive the rest** | A small entry for each push, and two for each time that an app is opened |

A group's shard keeps its latest alert. The leader of a device's shard compares that with the device's cursor. Its lists of armed devices and its timers only say when to
look, so a retry, a failover and a snapshot's installation all run the same check. That check also reads the membership and the device list, so a retry to a revoked device needs no cancelling.

## Knowing that a phone is asleep

| Option | What it costs |
|---|---|
| Believe the socket | A suspended phone looks connected until the idle limit of 180 s |
| An acknowledgement of every message | A request for every delivery |
| Log each report of cursors | By arithmetic, up to 80,000 entries a second on every node, for 800,000 devices online |
| **Report to the leader's memory, at once but at most every 10 s** | The same rate of requests at worst, but each goes to one node and to no disk |

Silence after a message means sleep: after 2 s if the device was idle, and 12 s at most. A closed socket or the app's own word ends the wait at once.
The price is a needless push if an app is killed within 10 s of a message that it has not reported. A new leader lacks the cursors of devices that are awake, so they are [told to report again](../bugs/n252-each-new-leader-restarts-the-wait-for-a-push.md).

## Sending

Requests go through `hyper`, for HTTP/2 and for a resolver of our own. The resolver filters the very addresses that are dialled, as checking a name first would let it change before its use.
The client does not resolve a literal address, so those are judged when the URL is parsed. A list of allowed hosts is not the default, as UnifiedPush lets each user choose a service.
Encryption is a few calls to `aws-lc-rs`, which was already linked, and reproduces the example in RFC 8291.

## Wrong guesses

- We first armed a device again only once its cursor had passed the pushed record. Its first report comes before its backlog, so an app that was opened and killed within 10 s got no more pushes from that group.
  Any logged report now arms it for later records.
- We first gave a push a life of one day. As no second push follows for a group, a phone that was off for a weekend would have heard nothing more from it. It is 28 days.
- We first had one pool of connections for all services. Its limit on idle connections is for each host, and devices choose the hosts. Each service now has a pool, and only the last 16 idle ones are kept.

## Not measured

The processor time under a realistic load, and any real push service. [The wait was checked later](../runs/checking-push-under-load.md).

## What it costs a relay

One pair of runs on an idle machine, with 20,000 devices and 1,500 sends a second, took 137.7 relay CPU-seconds without push and 155.2 with it. That is 13% more, against a goal of 5%, and has not been traced.
The first push left within 149 ms at p99.
