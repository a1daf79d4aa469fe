# Changed tests of lost tails, journals and control logs, as a second reader found them

| change | verdict |
| --- | --- |
| `OutputOperator` accepts every lost output that the status names | It was weaker, since a false report used to keep the job from coming to rest. `FalseAlarms` now checks each against what Kafka did lose, in every simulation. |
| `ProgressChecker` allows one copy of the control state in the store | As strict. A second copy is still a leak. |
| The planted bug `collect-what-is-being-saved` | The same fault, in a line that has changed. |
| The known bugs K12 and K27 moved to `LostTailsTest` | Stricter. They allowed any unhealthy job, and now need the loss to be named and `accept-loss` to work. |
| The known bugs K6 and K33 in `KafkaLossesTest` | As strict, but for the operator's order that each now needs. Both also check the counts and an empty list of problems. |
| The known bug K30 writes under `Integer.MAX_VALUE` for `Long.MAX_VALUE` | As strict. That is an id which Kafka could give out, and a second test has another job's tag. |
| The known bug L7 | The same assertion. |
| `LossesIT` has a new fourth test | As strict. The old fourth runs after it, unchanged. |
| The known bugs E7 and Y4 | Stricter. The same assertions, and now the loss must be named, or there must be just one failover. |
| The known bug E6 | As strict. Its first case keeps its assertion and must name the loss, and the case that is left asks for the right counts. |
| `aPausedWorkersLostResultIsWaitedForAndNotDoubled` checks the wait's message at its end | As strict. The message is still taken during the pause. |
| The known bug I3 | It had lost its check that the status names the awaited output, which is back. It now needs the result in 30 s, and just one claim. |
