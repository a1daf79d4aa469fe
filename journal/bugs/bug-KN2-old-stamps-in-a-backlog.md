# KN2. A pause changed a `join`'s answers if events had old timestamps

**Fixed** where the job can see it. Found in an outside test of d85756c7. [KN2a](bug-KN2a-arrival-in-a-backlog.md) is what remains.

While a worker was paused, rows changed, and 3 s later came events that were stamped 5 s early. 20 of 20 missed the change, which they see when the job keeps up.

**Cause.** A backlog went by timestamps, even by one from a time when the job had confirmed that Kafka did not have the event yet.

**Fix.** Such an event stops its range with `join-order`, if a change that may have come before it makes a difference. See [the decision](../decisions/stamps-or-arrival.md).

**Test.** `JoinOrderTest`. The outside script answers no questions, so it now ends without its results. With `--by arrival`, as `status` words it, all 40 are right.

**Cost.** As for [KN1](bug-KN1-held-up-event-sees-a-later-row.md). If both topics' senders are over 0.4 s behind both the workers' and the brokers' clocks, as a mirror's records are, a backlog can make the join ask although they agree with each other.
