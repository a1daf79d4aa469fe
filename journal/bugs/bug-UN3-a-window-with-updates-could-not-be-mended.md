# UN3. A window with updates could not be mended from the command line

Found in an outside test of 8038134bc. Fixed. No answer was wrong.

**What happened.** `tidewater mend` refused the very cell that `get` had shown, with "99 is not a Object". Only the test kit had tried such a mend, and it passes objects, not JSON.

**Cause and fix.** The cell is a generic record, and nothing said what its type parameter stands for. It is now taken from the codec that the cell's codec wraps.

**Test.** `ExactJsonTest`.
