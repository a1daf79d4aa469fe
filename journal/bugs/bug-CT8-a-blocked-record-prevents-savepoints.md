# CT8. In a re-keyed stage, one blocked record prevents savepoints

**Open.** A one-way upgrade that would mend the job wants a savepoint first.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. A function threw at one record. With JSON keys a savepoint failed after 64 s, and with text keys it took 3 s.

## Cause
A re-keyed stage is two stages with a topic between them. A savepoint's cut waits until the second has read all that the first has sent, and the blocked record is among that.

## Test
`OperatorsDeadEndsTest.alsoInARekeyedStage` is expected to fail. It passes with text keys.

## A way around it
Mend the function in a release that changes no state, or skip the record.
