# K48. A node whose clock is outside its certificate's dates exits

**Fixed.** Rank 3, outage.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading, and a test confirms it: the node ends with "the certificate must be in date". Only the start is affected. A node that is running keeps the secrets that it has, and warns.

## Cause
`Identity.check` does not tell a certificate that is wrong from one that is only out of date by this clock, and `Keyring` throws for both at the start.

## Fix
A node whose own certificate is out of date by its clock says so, with both dates and the time, and reads the file again every five seconds. It opens no port meanwhile, so a liveness probe may restart it. `up` still refuses such secrets at once.

## Test
`CertificateDatesIT.aNodePastItsCertificatesDatesWaitsToo`, which was an expected failure before the fix.

## Attacked
A real controller with an expired certificate said so every five seconds, and went on with its start when the files were renewed.
