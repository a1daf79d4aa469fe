# UP5. After a rejected login, the consumer group stood still for five minutes

**Fixed.** The group follows the job again within about 12 s of the login working.

## How it showed
Found in an outside test of 3c65c5910. The broker had a wrong password for 10 s. The job went on at once, but its group kept its offsets for another 283 s, so lag exporters saw a growing lag. Meanwhile `status` had advised deleting the control topic.

## Cause
`GroupOffsets` kept one admin client for good, and Kafka's client remembers a rejected login until it next refreshes its metadata. The advice is [CT2](bug-CT2-rejected-login-taken-for-a-lost-topic.md).

## Fix
A client that has failed is closed, and the next write makes another.

**Cost.** One new login every 12 s while writes fail, by the leader alone.

## Test
`KafkaSecurityIT.theConsumerGroupIsWrittenAsSoonAsARejectedLoginWorks` and `DeniedControllerTest.norIsTheControlLog` fail without their fixes. The first case now passes on real processes.
