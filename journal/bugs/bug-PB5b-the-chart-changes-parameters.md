# PB5b. The chart silently changes a job's parameters that have no quotes

**Fixed.** A config file keeps the same values as they are written.

## How it showed
It was found in an outside test of 47b3386f1, by rendering the chart. `NO` became `false`, `0123` became `83`, `1.10` became `1.1`, and a number of 17 digits got another last digit.

## Cause
Helm gives the values types before `tidewater.config` writes them, and `values.schema.json` does not require strings under `param`.

## Fix
The chart refuses a parameter that is not a string, and names it. What was written is lost before a template runs, so 83 cannot be told from 0123.

## Test
`ChartValuesIT.soDoesOneWithoutQuotesUnlessItIsRefused`.
