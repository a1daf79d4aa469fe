# K59. The `quota` fault had been made milder

**Fixed.** Rank check, weak check.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading. After a run gave up under a pause of 189 s, `fbb86ef` raised the quota from 20 kB a second to 70 for the metering job and 200 for the shop, at the default rate.

## Cause
The engine later learnt to cut long pauses short (`0623b7b`), but the quota was never put back.

## Fix
The quota is 20 kB a second again, or the one that is sized by the load if that is tighter. So it is never milder than either was.

## Test
The fault is itself the test. `chaos --operation=quota,slow-follower,small-batches --duration 20s --seed 9110001` passed on the engine of `6bfbb9f`, with two quotas of 20 kB a second.
So did `chaos --job shop --operations --duration 4m --seed 8420001`.
