# TK2. With `Partitioner.NONE`, one key's requests to a service ran together and out of order

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the job API, who had written none of the code. A stage read a topic with `partitionedBy(Partitioner.NONE)`, and sent each record to a service that took 5 to 20 ms.
Of 200 requests for five keys, over 100 arrived out of order, and up to seven of one key were open at once. The other system ended on old values. No fault was needed, and the job was healthy.

## Cause
Such a stage keeps no state, so the engine gave all its records one made-up key, and took that to mean that they have no order. But its records can have keys, and a key's records are in order in their partition.
For the same reason a move did not wait for the stage's open requests, a new owner did not wait after a fence, and a fenced worker needed no lease to send.

## Fix
The pending calls of such a stage are grouped by each record's own key, and only the first of a group may ask. Its request is made under that key, so the waits at a move and after a fence, and the lease, apply as in any other stage.
Only records whose key is null still ask together.

It costs speed where few keys have many records, since a key now gets one answer for each round trip. After a failover such a stage's requests wait for the service's timeout.
A call that does not wait costs nothing more. No format has changed.

## Test
`UnpartitionedRequestsTest.aKeyHasOneRequestOpenAtATimeWhileOtherKeysGoOn`, `aMoveWaitsForAKeysOpenRequest` and `aNewOwnerWaitsOutTheRequestsOfOneThatWasFenced` fail without the fix.
`recordsWithNoKeyAskTogether` checks what has not changed.

## Attacked
A new tester, on real processes, checked 6,018 requests through faults and bad records, and requests of 12 s across a move and a kill. None overlapped or overtook another of its key.
