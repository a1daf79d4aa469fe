# CX2. An exception in a remedy's assessment ended the leader if it came after Kafka had answered

**Fixed.** The remedy is refused, and the leader lives on.

## How it showed
The fix of [UP3](bug-UP3-mistaken-skip-ends-the-leader.md) left this gap. No command is known that reaches it.

## Cause
The guard covered only a handler's first step. `skip-record --all-late`, `resume-output` and `reset-input` go on in callbacks.

## Fix
Those callbacks run under the same guard, which is now `PendingAssessment`. An exception in applying a remedy still ends the leader, since something may have been decided.

**Cost.** None.

## Test
`MistakenRemedyTest.anExceptionAfterKafkaHasAnsweredOnlyRefusesTheRemedy` plants such an exception.
