# CT6a. A re-keyed stage made dead letters of records over 2.1 MB

**Fixed.** Found in an outside test of 47b3386f1.

## How it showed
A job with JSON keys counted a record of 1.5 MB, and rejected those of 2.5 and 7 MB. The manual allowed 8 MiB.

## Cause
The front's record was held to the limit of an output, and so was the topic behind it.

## Fix
A topic between stages is created to take 8 MiB, and a controller raises the limit of an older one when it starts. A front may pass on 8,000,000 bytes. If the topic has no room for a record within that limit,
the record waits, whatever `onFailure` is, and `status` names the setting.

We had meant to send such a record in parts. Parts from several senders interleave, so they would have to be cells of the key, with their own dead letters, skips, erasure, exports and turns.
They would gain only on a Kafka that forbids large messages, since the front's call still could not write over 8 MiB. The records and their envelopes are as they were, and older builds read and publish them, so no feature level is needed.

## What it costs
The manual now says 8 MB, not 8 MiB. The rest is room for the envelope, and for the stage to hold the record within one call's limit. A larger input is still a dead letter there, although other stages take 20 MiB.

## Tests
`LargeRecordsBetweenStagesTest`, `LargeRekeyedRecordTest` and `KafkaTopicsIT`.
