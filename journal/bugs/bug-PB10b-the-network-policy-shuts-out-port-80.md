# PB10b. The chart's network policy shuts out a store on port 80

**Fixed.** It takes an `http://` endpoint that names no port.

## How it showed
It was found in an outside test of 47b3386f1, by rendering the chart. For `http://minio.storage.svc`, the policy did not open port 80.

## Cause
`network.yaml` opens only a port that the endpoint spells out.

## Fix
An endpoint with no port opens 80 or 443, by its scheme.

## Test
`ChartValuesIT.andForOneThatImpliesIt`.
