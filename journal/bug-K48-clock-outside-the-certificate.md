# K48. A node whose clock is outside its certificate's dates exits

**Open.** Rank 3, outage. A node that starts while its clock is outside its certificate's dates exits, where it waits for Kafka or a controller. Run nodes under a supervisor that starts them again.

## How it showed
It was found by reading, and a test confirms it: the node ends with "the certificate must be in date". Only the start is affected. A node that is running keeps the secrets that it has, and warns.

## Cause
`Identity.check` does not tell a certificate that is wrong from one that is only out of date by this clock, and `Keyring` throws for both at the start.

## Fix
Nothing has been tried yet. Wait and say why, as for Kafka, if the dates are all that is wrong.

## Test
`CertificateDatesIT.aNodePastItsCertificatesDatesWaitsToo` is expected to fail. Its control, with a certificate that is in date, passes.
