# N11. The Kafka of `up --secrets` admits any certificate of the authority

**Fixed.** Rank 3, security hole.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the node's API, commands and defences.
A certificate for `printer.example` from the same authority read the journal, and wrote an event that the job counted. After the documented three steps to change the authority, a new worker
exited with "SSL handshake failed", and the certificate of the removed authority still read the input.

## Cause
`BrokerTls` sets `ssl.client.auth=required` with no check of the member name, and the broker reads its files only at its start.

## Fix
The broker of `up --secrets` serves only certificates with its own member name (`MembersOnly`), and builds each new connection from the secrets as they are then (`MemberEngines`), at the cost of reading three small files.

Connections that are open stay open. Nodes read their settings for Kafka only at their start, as with any Kafka, so once the old authority is removed they cannot open new connections to it until `down` and `up`. A cluster that is running gets the fix at its next `down` and `up`.

## Test
`LocalClusterBugsIT.itsKafkaTurnsAwayACertificateWithoutTheMemberName`, which was an expected failure before the fix, and `itsKafkaFollowsAChangeOfAuthority`.

## Attacked
In the first reproduction, the certificate without the member name now reads nothing and its event is not counted. After the change of authority the old certificate reads nothing, and a new worker starts.
