# K67. Checkers that excuse more than the fault explains

**Open.** Rank check, weak check. The simulator does not check that a read is committed while a lost journal is being replaced, and `tidewater chaos` takes the job's word for where its records in doubt begin, so an early read or a needless block could pass there. Runs with no remedy are judged exactly.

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

What is left:
- While the journal is being replaced, nothing shows how far an open epoch has committed. The checker could compare what was read with the offset at which that epoch closes, unless the remedy goes back. That has not been tried.
- `Blocks.recoverFromStorm` asks Kafka whether the producer is forgotten and records are gone, but from the offset that the job names. Kafka's consumer shows no producer ids, so the checker has no offset of its own. It would have to read batch headers before each loss.
- A resend's allowance does not ask who wrote the first copy. So a resumed producer could repeat the last results of another worker's keys.

## Test
`RequestCheckerTest` has the first two rows. `CheckersTest` has the next two, in `aRemedyForOneRecordDoesNotExcuseAResultThatAnotherHadFollowed`, `aRemedyDoesNotExcuseADeadLetterThatAnotherOfItsKeyHadFollowed` and `aWaivedJournalDoesNotExcuseAReadBeyondAClosedEpoch`. All five fail with the old checkers.

`CheckersTest.aRemedyDoesNotExcuseWhatAnotherProducerRepeats` has the producer.

`CheckersTest.aReadUnderAWaivedJournalMayNotShowMoreThanItsEpochClosesWith` and `BlocksTest.aJobThatNamesTooEarlyAnOffsetDoesNotGetItsBlockConfirmed` are expected to fail. The last item has no test.
