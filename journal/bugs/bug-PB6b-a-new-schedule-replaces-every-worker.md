# PB6b. In the chart, a new schedule replaces every worker

**Fixed.** All state then moves, although only the controllers read that setting.

## How it showed
It was found in an outside test of 47b3386f1, by rendering the chart. Moving the peak by an hour changed the workers' pod template.

## Cause
`tidewater.nodePod` gives both roles the checksum of one config.

## Fix
Each role has a config file of its own, without the other's settings.

## Test
`ChartValuesIT.norDoesAnother` and `norDoesOneOutsideTheControllersSection`.
