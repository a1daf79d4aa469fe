# Y6. A connection that was accepted during a renewal kept the removed authority

**Fixed.** Rank 3, security hole.

## How it showed
It was found by a reviewer who read the fix for [K47](bug-K47-stolen-keys-and-handshake-floods.md). The holder of a stolen key who dialled all the time could have had one connection outlast the removal of its authority.

## Cause
`MutualTls.secure` took the authorities first, and listed the connection for review afterwards. A renewal between the two saw nothing to review.

## Fix
Once the connection is listed, `secure` starts again if the authorities have changed meanwhile.

## Test
`MutualTlsTest.aConnectionThatIsAcceptedDuringARenewalDoesNotKeepTheOldAuthority` renews between the two steps, and fails without the fix.

## Attacked
With the fix taken out, its test failed. It also passed with three renewals between the two steps.
