# RP8. The manifests let a worker fill its node

**Fixed.** No answer was wrong. Found in an outside test of 9d552cb60.

An `emptyDir` shows its node's whole disk, so on 100 GiB a worker planned for 98, while its pod asked for 40. The kubelet would have evicted it before it left any state to the store.
The config now has `disk-bytes` at nine tenths of the request, and the volume has the request as its limit. The chart derives all three from one value. `ManifestsTest` and `ChartIT` hold them together. No eviction has been tried.

RP14, from the same test: the network policy opened only ports 9093 and 443, and no page said so. The chart takes the ports from `bootstrap` and `store`, and `deploy/README.md` says what to change in the plain manifests.
