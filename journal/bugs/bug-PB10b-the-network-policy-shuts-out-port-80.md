# PB10b. The chart's network policy shuts out a store on port 80

**Open.** It takes an `http://` endpoint that names no port.

## How it showed
It was found in an outside test of 47b3386f1, by rendering the chart. For `http://minio.storage.svc`, the policy did not open port 80.

## Cause
`network.yaml` opens only a port that the endpoint spells out.

## Test
`ChartValuesIT.andForOneThatImpliesIt` is expected to fail. It passes if the endpoint names the port.

## A way around it
Write `:80` in the endpoint.
