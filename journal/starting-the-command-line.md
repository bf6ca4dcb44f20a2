# Starting the command line

## The problem
`branchyard run -- true` took 17 to 23 ms against a target of 20, and half of that was starting the binary. The figures here are from four cores of a shared virtual machine, at a load average of 50 to 190, where an empty Go program takes 3 ms.

## What it does
`GODEBUG=inittrace=1` and `perf` found no wait, only about 1,100 page faults spread over the runtime and 200 packages' initialisers. Go runs those in order of import path as soon as their imports are ready. Pebble, Prometheus and Sentry import `net/http`, as the client does, so they can be made to come after it. The packages that do not, such as go-fuse and procfs, cannot.

## The options
The median of 200 starts, alternating:

| | gain | |
| --- | ---: | --- |
| run client commands from an initialiser, before those libraries (8564d0a) | 1.7 to 2.4 ms | chosen |
| one processor and no memory profile, set by the first package | -0.7 to 1.0 ms | within the noise, and needs a second list of commands |
| growing the stack once | 0.3 ms | the same noise |
| faulting the heap in with `madvise`, at once or on another thread | -0.3 and 0.4 ms | |
| a huge page for the heap | -2.1 ms | |

The choice splits the command line into `cli` and `cli/operate`. One careless import would undo it, so a test reads the order of initialisation.

With the other changes up to 0fa1954, three alternating series gave 24.7, 26.6 and 25.9 ms before, and 20.6, 23.5 and 22.3 ms after. Of the last, 10 ms is start-up, about 4 the first use of HTTP/2 and protobuf, and the rest the cluster's. Only a second, smaller binary would remove much more.
