# Work that ends a backlog needs nothing that the backlog has used up

## The problem
An outside test of d85756c7 found jobs that stayed stopped when a fault was over. In each, the way out needed something that the wait had taken:
disk ([MV1](../bugs/bug-MV1-backlog-without-room.md)), threads ([MV2](../bugs/bug-MV2-hung-store-takes-all-threads.md)), the budget for outputs
([CM2](../bugs/bug-CM2-stalls-stop-every-range.md)), a read quota ([CM3](../bugs/bug-CM3-commit-too-large-for-a-quota.md)) or a controller
([CM1](../bugs/bug-CM1-hold-needs-a-controller.md)).

## Options
Only those in bold were built.

| for | option | why, or why not |
| --- | --- | --- |
| disk | reserve room for a copy of the largest spill | It doubles what the manual asks for. |
| | **upload the spill itself** | It needs no room. The collector must spare the name for longer. |
| threads | larger pools | Any number of ranges can fail over. |
| | **a pool for work that needs no store** | Nothing in it waits for the store. |
| a hold | the holder asks the owner | It needs the owner's address in every pending output, and asks in calm too. |
| | **the owner tells its heirs** | It sends nothing while a controller answers. |
| too few replicas | the worker tests the partition with a read | A worker whose writes alone are cut off would never be fenced. |
| | **the leader's answer counts as proof of reach** | It needs one more kind of fault. |

## Wrong guesses
- The first test of MV1 limited the disk to what it held, and passed without the fix. It now fills the disk.
- Six scripted tests failed or lost their planted bugs after these changes, though the behaviour that they check was the same. Each relied on the dice: which
  partition a plan moved, when a flush came, or how many workers fell silent. They now stage what they need. They are in `StalledPartitionRemediesTest`,
  `KafkaLossesTest`, `CollectionRacesTest`, `ManyReturnsTest`, `StallingMachinesTest` and `GrowingTableTest`.
