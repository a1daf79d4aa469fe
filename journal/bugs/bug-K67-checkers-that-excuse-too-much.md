# K67. Checkers that excuse more than the fault explains

**Fixed.** A weak check: around a remedy, an early read, a repeat or a needless block could have passed.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading. Each excuse was a count or a period, where it should name the records or keys that it covers.

## Cause
The checkers knew that a remedy or an exception had happened, and not what it touched.

## Fix
| excuse | it covered | it now covers |
| --- | --- | --- |
| a call threw (`RequestChecker`) | every key of the worker | that call's key, which the engine tells its `Witness`, and only with the exception or the early retry |
| a range was released | every key of the worker, and their open requests | that range's keys. Only a record with no key may have a second request open. |
| a resend of N records (`ExactlyOnceChecker`) | any N results of events that had been sent | only those among the last N of their key, and only from a producer and in a partition that a remedy has resumed |
| the journal is being replaced (`OwnershipChecker`) | reads of every key | those of keys with an open epoch |
| a plan missed the limit on reads (`BalanceTest`) | any plan that missed it | the one row of the table that is known to |

With these, 2,000 seeds of `LEDGER`, 1,500 each of `ALARMS` and `OUTPUTS`, and 1,000 of `REQUESTS` passed. A first form failed four seeds of the alarms, because it took a record with no key for a key.

Three more were narrowed later:

| excuse | it covered | it now covers |
| --- | --- | --- |
| the journal is being replaced | any read of a key with an open epoch | nothing. The read is noted, and judged by the offsets at which the key's epochs close |
| a resend of N records | results that another producer had written first | only the resumed producer's own |
| a block that `tidewater chaos` finds after a storm | a gap anywhere after the offset that the job names | only a gap that also follows that producer's last batch in the brokers' files |

If all of a producer's batches are gone, nothing outside the job shows what it knew, so `chaos` accepts its offset. The simulator's `ResumptionChecker` asks in that case too whether the broker had remembered the producer.

## Test
`RequestCheckerTest` has the first two rows. `CheckersTest` has the next two, in `aRemedyForOneRecordDoesNotExcuseAResultThatAnotherHadFollowed`, `aRemedyDoesNotExcuseADeadLetterThatAnotherOfItsKeyHadFollowed` and `aWaivedJournalDoesNotExcuseAReadBeyondAClosedEpoch`. All five fail with the old checkers.

`CheckersTest.aRemedyDoesNotExcuseWhatAnotherProducerRepeats` has the producer.

`CheckersTest.aReadUnderAWaivedJournalMayNotShowMoreThanItsEpochClosesWith` and `BlocksTest.aJobThatNamesTooEarlyAnOffsetDoesNotGetItsBlockConfirmed` failed with the old checkers.
