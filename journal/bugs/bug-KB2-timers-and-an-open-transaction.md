# KB2. One open transaction made timers pass saved events

**Fixed.** Wrong answer.

## How it showed
Found in an outside test of 47b3386f1. Another sender crashed in a transaction, and 200 of 200 busy devices were reported as silent.

## Cause
A step of the input clock took the last stable offset. Kafka had acknowledged the records behind it all the same.

## Fix
A step takes the confirmed end. Each step keeps its own end, so transactions that always overlap hold a timer only until those of its time are over.

## Test
`TimersAwaitEvidenceTest.aTimerWaitsForTheRecordsBehindAnOpenTransaction`. A test in `SequencerTest` asserted the old rule, and now asserts the new.
