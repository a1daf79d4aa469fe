# LD3. Behind `inTimeOrder()`, a service's requests go one at a time

**Open.** Behind `inTimeOrder()`, a service's requests go one at a time, even for different keys.

## How it showed
Found in an outside test of d85756c7. 2,000 keys with a service of 100 ms took 210 s, against 4 s behind a window.

## Cause
Probably `RangeTimers.isNextOf`; that is not confirmed.

## What is left
No fix has been tried.

## Test
None yet.
