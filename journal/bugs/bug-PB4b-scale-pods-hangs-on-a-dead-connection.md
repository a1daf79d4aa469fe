# PB4b. `scale-pods` hangs on a dead connection to the API server

**Fixed.** That can outlast a schedule's lead of ten minutes, and its pod has no probe.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. Its connection to a real API server went silent, as when a machine is lost. A growth was applied after 948 s, against 5 s otherwise.

## Cause
`WorkerDeployment.send` keeps using one HTTP/2 connection after its requests time out, until the kernel gives it up.

## Fix
The scaler speaks HTTP/1.1, where a request that times out takes its connection with it. The timeout now covers the body too: the client's own ends with the headers, so a connection that died in mid-answer hung for good.

## Test
`SilentApiServerIT`.
