# CT11. Commands that print JSON pass a key's C1 control characters to the terminal

**Fixed.** A sender can thus clear an operator's screen or set its title, on terminals that obey them.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. `scan`, `get`, `savepoint export` and `status --json` printed U+009B and U+009D as they were. Plain `status` masks them.

## Cause
JSON needs only the characters below U+0020 escaped, and the writers escape no more.

## Fix
The commands pass their JSON through `TerminalSafeJson`, whichever node wrote it. A job's own view, which a plain `get` prints, is the job's bytes and stays as it is. `scale-pods` no longer prints a token file that has two lines.

## Test
`TerminalSafeJsonTest`, and `SilentApiServerIT.aTokenOfTwoLinesIsRefusedAndNotPrinted`.
