# A phone that kept reconnecting waited over 5 s for an answer

Bug: N79

Open: A phone that keeps changing connections can lose its turns to other members, so that a change takes over 5 s to be made or refused; nothing is lost.

## How it showed

In one of 20,000 `--hostile` seeds, a phone in an honest group asked to add a device that had been revoked. It had not been told of the refusal 5 s later.

## The cause

It had to make a commit to take back its Addition. It changed connections twice meanwhile, and two other members' commits went first. Its own was accepted after 4.9 s, and was still on its way back. Why it reconnected was not traced.

## The fix

None has been tried.

## What it costs

Nothing.

## The test

`a_slow_phone_that_loses_its_turns_is_answered_in_five_seconds` replays that seed, and is expected to fail.
