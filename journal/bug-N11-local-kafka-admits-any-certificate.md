# N11. The Kafka of `up --secrets` admits any certificate of the authority

**Open.** Rank 3, security hole. The Kafka of `up --secrets` lets any certificate of the same authority read the journal and write events, and goes on with its old certificates after a renewal. Give a local cluster an authority of its own, as `tidewater certs` does, and run `down` and `up` after a renewal.

## How it showed
A certificate for `printer.example` from the same authority read the journal, and wrote an event that the job counted. After the documented three steps to change the authority, a new worker
exited with "SSL handshake failed", and the certificate of the removed authority still read the input.

## Cause
`BrokerTls` sets `ssl.client.auth=required` with no check of the member name, and the broker reads its files only at its start.

## Fix
Nothing has been tried yet. Make the broker check the member name, with a principal builder or a trust manager. Reload its stores when the files change, or have `status` ask for `down` and `up`.

## Test
`LocalClusterBugsIT.itsKafkaTurnsAwayACertificateWithoutTheMemberName` is expected to fail. The renewal has no test yet.
