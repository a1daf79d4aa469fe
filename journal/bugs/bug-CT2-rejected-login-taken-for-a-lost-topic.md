# CT2. A rejected Kafka login counted as "the topic is gone"

**Fixed.** While Kafka rejects a login or withholds a right, the controller waits and says so. It concludes nothing about the topic.

## How it showed
Found by reading, and shown in the simulator, with a login that some connections fail while an older one to the control log stays open.

- A failover after a lost journal tail gave up asking the output, and went on without knowing whether it would repeat results.
- A later check of the same was forgotten, so the loss would never be reported.
- An output counted as empty, which lets a job from a savepoint repeat another's results.
- `status` called the journal lost, and advised `replace-journal`. It could say the same of the control log.

## Cause
The adapter gave one fault, `REFUSED`, for a missing topic, a rejected login and a missing right.

## Fix
The last two are now `DENIED`, which no caller takes for an answer. `JournalWatch` reports it as `kafka-unavailable`, and still admits and fences nobody meanwhile.

**Cost.** A failover after an election now waits for an output that is forbidden, as it does for one that is offline. `accept-loss` ends that wait. So does a savepoint with `--stop`, until it is deleted.

## Test
`DeniedControllerTest` and `LostTailsTest.anOutputWhoseBrokerRejectsTheLoginIsWaitedForAndThenAskedLater` fail when a login is `REFUSED`. `KafkaSecurityIT` requires the new fault of a real broker.
