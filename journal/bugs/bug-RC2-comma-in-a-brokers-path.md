# RC2. A comma in a broker's path scattered its data

**Fixed.** Found in an outside test of d85756c7.

**How it showed.** After a restart from another working directory, 461 of 1,000 acknowledged records were left.

**Cause.** Kafka reads `log.dirs` as a list, and the piece after the comma is a relative path.

**Fix.** `CommaPaths` refuses such a path before anything is written. If the broker already has data, the refusal gives the `--set log.dirs` that reaches all of it, and that is accepted only if every directory in it is formatted.

**Test.** `CommaPathsTest`.

**Cost.** Such a broker needs that option from now on. `up` cannot pass it, so its broker must be started by hand.
