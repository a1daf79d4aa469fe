# TX2. After an election, a broadcast lookup forgot a slow clock

**Fixed.** The allowance for early timestamps also holds for records that an outage of Kafka may have held up.

Found on real processes by a tester. No release had it. One of two senders was steadily 5 s slow, and the broker restarted while the worker was down. 174 of 3,634 results missed an acknowledged change, which breaks PR86.

**Cause.** Since [PD2](bug-PD2-broker-restart-stops-a-join.md), a record that follows an election goes by its timestamp. That overruled the allowance of [BV6](bug-BV6-a-wrong-clock-in-a-backlog.md).

**Fix.** A record that gets the allowance no longer counts as held up. Its doubt is brief, so nobody is asked.

**Test.** `BroadcastClocksTest.anElectionInTheOutageDoesNotExcuseASlowSender` failed before.

**Cost.** Nothing at any size.
