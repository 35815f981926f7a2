# A leader sends only the head of its log, and a follower fetches the rest

## The problem

[On forty VMs](../runs/the-peak-after-the-redesigns.md) a slow forwarder delayed its whole region, and a follower that fell behind was fed by its leader over one connection, and never caught up.
A region that came back took what it had missed thirteen times, which on thin links stopped everybody's writes ([N131](../bugs/n131-catching-up-stopped-the-others-writes.md)).
