# PB5b. The chart silently changes a job's parameters that have no quotes

**Open.** A config file keeps the same values as they are written.

## How it showed
It was found in an outside test of 47b3386f1, by rendering the chart. `NO` became `false`, `0123` became `83`, `1.10` became `1.1`, and a number of 17 digits got another last digit.

## Cause
Helm gives the values types before `tidewater.config` writes them, and `values.schema.json` does not require strings under `param`.

## Test
`ChartValuesIT.soDoesOneWithoutQuotesUnlessItIsRefused` is expected to fail. It passes with quotes.

## A way around it
Put every value under `param` in quotes.
