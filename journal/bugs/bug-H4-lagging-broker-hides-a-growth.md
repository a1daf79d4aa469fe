# H4. A broker that is behind lets a job go on with an output's old number of partitions

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a reviewer who attacked the fix of [K21](bug-K21-grown-output.md).
In the simulator, an output gained partitions and one broker in three went on giving the old number. The job waited for an operator, but went back to work whenever the controller asked that broker.
Keys then went to their old partitions, just while the operator was letting consumers catch up.

## Cause
The fix of [K21](bug-K21-grown-output.md) logged whatever number it heard last, so that a topic which is created again with the old number ends the wait.

## Fix
A lower number than was found before counts only if all brokers but one say that the next partition does not exist. It costs one more request in that case.

## Test
`GrownOutputTest.aBrokerThatHasNotHeardOfTheGrowthDoesNotEndTheWait` failed before. `theWaitEndsIfTheTopicIsCreatedAgainWithTheOldNumber` covers the other case.

## Attacked
With the fix taken out, its test failed. The wait also held when all nodes were killed and started again four times while the broker was behind.
