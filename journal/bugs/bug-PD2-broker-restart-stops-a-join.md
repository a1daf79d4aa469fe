# PD2. An orderly restart of a broker stops a `join` until an operator answers

**Fixed.** Records that senders kept through an outage of Kafka go by their timestamps, and the job does not ask.

Found twice in outside tests of 3c65c5910, also as TV5. Two stock producers with one clock fed a `join`, and the only broker was restarted. The job had given 497 of 1,633 results a minute later.

**Cause.** Producers reconnect at different moments, so records arrive against the order of their timestamps. [KN1](bug-KN1-held-up-event-sees-a-later-row.md)'s fix asked about that, though the job had seen the outage.

**Fix.** A range notes when a question to its input fails or stalls, and when a record has a new leader epoch, also against its checkpoint (`InputOutages`).
A record that is stamped up to 10 s after that, and arrives within three minutes of its timestamp, is marked as held up. That does not apply if timestamps ran early before. Joins and broadcast lookups do not ask about such a record.
A sender that is held up where the job cannot see it, as by its own network, still raises the question.

**Cost.** No bytes and no requests at any size: the mark is a free value of the stamper's two bits, at feature level 2.

**Test.** `JoinOrderTest.anEventThatAnOutageOfKafkaHeldUpGoesByItsStampAndALaterOneIsAQuestion` and the one after it. The seeded workloads have no senders that hold records back.
