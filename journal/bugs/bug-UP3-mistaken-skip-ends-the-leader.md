# UP3. `skip-record --dead-letter` for a stage with no dead letters ended the leader

**Fixed.** The command is refused, and says that the stage has no dead-letter topic.

## How it showed
Found in an outside test of 3c65c5910. Even without `--yes`, the leader exited with `NoSuchElementException`, and each try ended the next one. A misspelt stage did the same.

## Cause
`RecordSkipper` worded the consequence, which names the topic, before it looked at the refusal.

## Fix
The refusal comes first. `PendingAssessment.ask` also turns any exception of a handler into a refusal, since assessing changes nothing. An exception in applying a remedy still ends the leader. [CX2](bug-CX2-late-exception-in-an-assessment.md) extended the guard to a handler's callbacks.

**Cost.** None.

## Test
`MistakenRemedyTest` fails without the fix, and `AssessmentTest` has the guard. The first case, on real processes, now gets the refusal.
