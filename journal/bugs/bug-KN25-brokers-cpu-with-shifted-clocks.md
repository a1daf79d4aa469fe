# KN25. Brokers used much processor time while clocks were shifted

**Open.** With shifted clocks, brokers once used 3,146 s of processor time in eleven minutes, for an unknown reason.

## How it showed
In a trial with clock jumps before d85756c7.

## Cause
Unknown.

## What is left
It has not been run again.

## Test
None, since the cause is unknown.
