# A command in a container stranded a local cluster

- **How it showed.** `down` in another PID namespace exited 0 and stopped nothing. `up` there then gave the running nodes new ports in the cluster's file.
- **Cause.** `F_GETLK` gives the process id 0 for a holder that the caller cannot see, and 0 stood for "not running".
- **Fix.** Opening a local cluster fails if any node's lock has such a holder.
- **Test.** `TestAClusterIsLeftAloneFromAnotherPIDNamespace`.
