# PB6b. In the chart, a new schedule replaces every worker

**Open.** All state then moves, although only the controllers read that setting.

## How it showed
It was found in an outside test of 47b3386f1, by rendering the chart. Moving the peak by an hour changed the workers' pod template.

## Cause
`tidewater.nodePod` gives both roles the checksum of one config.

## Test
`ChartValuesIT.norDoesAnother` is expected to fail. It passes for the same schedule.

## A way around it
Change a schedule away from the peak.
