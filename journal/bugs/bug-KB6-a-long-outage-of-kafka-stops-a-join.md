# KB6. An outage of Kafka of over three minutes stops a `join`

**Fixed.** It asks for `order-join`, although every clock is right.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. Kafka was down for 200 s, and the senders kept their records for five minutes, as librdkafka does. Up to 2,300 of 2,343 events then waited for an operator. An outage of 100 s did no harm.

## Cause
`InputOutages.stamperOf` excuses only a record that was held for under three minutes, however long an outage it saw. To excuse more is not enough by itself: the rows that such an event needs are swept after those three minutes.

## Fix
An outage that the range has seen no longer counts towards the three minutes. The join keeps its rows meanwhile: when the stream's progress has stood still for over 135 s, sweeps go by the earlier progress for 45 s more. If a row is gone nevertheless, an excused event now asks like any other, where it took a later row.

**Two wrong steps.** A leap of the clock and a new owner's first mark counted as outages too, which kept rows after their time, as `JoinBacklogTest` found. A range that moves during the outage may therefore still ask. And at first any leap of over 45 s counted, but an idle job's marks are a minute apart. The test that this failed showed an older hole. A change whose three minutes were over counted for every event, even while its old row was still there, so an event could get a later row just before the sweep. That now holds only for a change that is stamped ahead of its arrival.

## Test
`NeedlessQuestionsTest.alsoAfterOneOfMoreThanThreeMinutes`, and the two tests after it, with two planted bugs.
