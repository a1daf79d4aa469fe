# RP4. A sliding window whose panes exceeded 128 MiB blocked for good

**Fixed** by the work that 755f0dbef brought in.

It was found in an outside test of 9d552cb60, and still showed on 47b3386f1. A window of a day slid every five minutes, with a bitmap of 512 KiB. Its range blocked after 255 of 297 results.

**Cause.** Each result copied and merged all the window's panes, and one call may copy only 128 MiB.

**Since then.** In one run of the same script on 755f0dbef, all 297 results came.

**Test.** `LongWindowsTest.aWindowMayHoldMoreThanOneCallMayCopy`.
