# Where the time goes

## The questions for many machines

One machine cannot hold the peak's 600,000 connections, and its loopback never fills.

1. Where does a message's time go at the whole peak on forty relays, and why are the last ones last? Does the drain end with nothing owed?
