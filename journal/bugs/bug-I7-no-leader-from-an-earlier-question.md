# I7. A first call to a distant broker could fail with "no leader"

**Fixed.** Rank 3, outage.

## How it showed
Found by one of the project's own tests.
`KafkaSecurityIT.aDistantBrokerTakesTheFirstAppend` failed once in a full run of the tests, with "Kafka has no leader". The partition had one. A node would have tried again, so it cost only time.

## Cause
A new client asks for metadata at once. If it did so before the first call came, that question named no topic. Its answer came after the 1.5 s for which a leader is waited for, and was taken to say that there was none.

## Fix
An answer ends the wait only for topics that its question named. It costs nothing.

## Test
`KafkaSecurityIT.soDoesItIfTheAppendComesDuringTheHandshake` fails with the same words without the fix. The first test is unchanged.

## Attacked
With the fix taken out, its test failed. The append also succeeded when it came 1.3 s after the client was made, in place of 0.6 s.
