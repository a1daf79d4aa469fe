# CT7. `certs` made its directory with mode 0755

**Fixed.** A new directory of secrets is closed to other users. Its files always were.

## How it showed
Found in an outside test of the fixes that followed d85756c7. Other users could list the names of the files.

## Cause
It was made with the default mode.

## Fix
It is made by `PrivateFiles.create`, with mode 0700. A directory that exists is left as it is.

**Cost.** None.

## Test
`DefencesTest.aNewDirectoryOfSecretsIsClosedToOthers` fails without the fix.
