# CD8. An unanswered question made timers pass a readable backlog

**Fixed.** Wrong answer.

## How it showed
Found in an outside reading of 47b3386f1, and then shown in the simulator.

## Cause
A broker that did not say whether the topic had grown made the source count as unreadable. After 30 s, timers passed the part of the backlog that had not been read yet.

## Fix
The patience is deleted; see [the decision](../decisions/only-evidence-moves-the-input-clock.md). A question for the end that keeps failing is reported as `input-unavailable`.

## Test
`TimersAwaitEvidenceTest.aQuestionThatKafkaDoesNotAnswerHoldsATimerAndIsReported`.
