# F12. `tidewater chaos` could end in `expired-output` with no verdict

**Fixed.** Rank check, weak check.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested gray failures, backlogs and long fault runs.
`chaos --job shop --operations --duration 4m --seed 8420001` once ended with "the checker could not make Kafka see to it that the outputs expire". Its record was cut short, so its answers could not be judged.

## Cause
`OutputLosses.letExpire` waited until every output started exactly where it had ended, and threw after three minutes. That happens if Kafka keeps a segment, and also if a batch arrives after the ends were read.
The message did not say which, and **we do not know which it was in that run**.

## Fix
`Expiry` names each partition that differs, and says whether Kafka kept records or the partition grew. Either still fails the run, under P15. But the run goes on, so that its answers are judged. It cost nothing.

## Test
`ExpiryTest` has both cases, and `ShopVerdictTest.outputsThatDidNotExpireFailTheRunWhoseAnswersAreStillJudged` has the verdict. `Expiry` is new, so its tests could not be run without the fix.
The first command was run again on the engine of `6bfbb9f`, on seven cores. It made `expired-output` twice, and passed.
