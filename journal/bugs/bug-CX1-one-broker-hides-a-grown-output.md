# CX1. One broker that was behind could hide an output's growth

**Fixed.** The leader asks every broker whether the output has a further partition.

## How it showed
`GrownOutputTest` once failed because six polls in a row drew the broker that was behind ([EA1](bug-EA1-checks-eased-after-failures.md)). A real client keeps asking the same broker while that answers. Keys then went to their old partitions, and `status` said nothing.

## Cause
`OutputSizes` checked a count with the other brokers only if it was lower than one that it had found before ([H4](bug-H4-lagging-broker-hides-a-growth.md)).

## Fix
It always asks whether the next partition exists. If so, it finds the true number by doubling and halving. It drops an answer if the output has changed in the control log since it asked.

**Cost.** One small request to each broker for each output every ten seconds, whatever the number of workers. While the asked broker is behind, a growth by 960 partitions takes about twenty such questions in each poll.

## Test
`GrownOutputTest.aBrokerThatHasNotHeardOfTheGrowthDoesNotEndTheWait` allows one poll, and both its cases fail without the fix. It has been shown only in the simulator.
