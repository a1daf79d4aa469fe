# KB6. An outage of Kafka of over three minutes stops a `join`

**Open.** It asks for `order-join`, although every clock is right.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. Kafka was down for 200 s, and the senders kept their records for five minutes, as librdkafka does. Up to 2,300 of 2,343 events then waited for an operator. An outage of 100 s did no harm.

## Cause
`InputOutages.stamperOf` excuses only a record that was held for under three minutes, however long an outage it saw. To excuse more is not enough by itself: the rows that such an event needs are swept after those three minutes.

## Test
`NeedlessQuestionsTest.alsoAfterOneOfMoreThanThreeMinutes` is expected to fail. It passes with an outage of 100 s.

## A way around it
Keep the senders' `delivery.timeout.ms` under three minutes, or use `joinAsOf`.
