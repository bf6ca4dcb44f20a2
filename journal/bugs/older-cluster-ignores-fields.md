# An older cluster ignored a newer client's check

Against a cluster of 0.3, `run --auto-apply --check false -- touch a` committed. So did `run --from` with a snapshot that did not exist.
Only an upgraded gateway refused such runs, and gateways are upgraded last. An older one accepts fields that it does not know, except in JSON, which Python sends.

Before its first such run, the Go client now lists the images, which no gateway of 0.3 can do. One upgraded gateway is enough,
since the workers are upgraded before it.

That check went with the other [code for old releases](../shutting-out-old-releases.md#only-the-last-release), and the unchecked run committed again. It is back, and its test is `faults/upgrades/old-cluster-misreads-a-new-client.sh`.
