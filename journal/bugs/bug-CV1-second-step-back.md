# CV1. A second step back of the clock undid a confirmed rescale

**Fixed.** The fix of CK2 had brought this about.

Found in an outside test of that fix. The clock went back an hour and was put right. When it later went back five minutes, the schedule replaced the operator's size.

**Cause.** `SizeHistory` kept the time at which it had first doubted the rescale's date, so an entry that had passed seemed to come after it.

**Fix.** It forgets that time when the doubt ends. That costs nothing.

**Test.** `OperationsTest.aSecondStepBackOfTheClockDoesNotUndoARescaleEither`.
