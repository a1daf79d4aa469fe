# KN26. Ownership does not switch at once

**Open.** In a rescale, old owners work on for up to 2.8 s until their turns come, so ownership does not switch at once.

## How it showed
Listed in an outside reading of d85756c7.

## Cause
Moves are made in turns.

## What is left
Turns should go if they are the cause of [K46](bug-K46-latency-not-shown-at-size.md), or gain nothing.

## Test
None yet.
