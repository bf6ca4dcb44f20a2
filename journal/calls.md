# Calls between nodes

**Problem.** A `commit-path` commit makes about ten calls between nodes, and the target leaves about 600 µs of CPU for
everything. The research measured a round trip of 1 KiB each way at 150-180 µs of CPU with Connect and 59-93 µs with
unary gRPC, without TLS. Either would spend the budget on calls alone.

| Option | CPU for a round trip | Left to build |
| --- | --- | --- |
| Connect, or unary gRPC | 59-180 µs (research) | nothing |
| gRPC streams | 17-18 µs without TLS (research) | matching replies to calls, cancellation, reconnection and a liveness signal, on every stream |
| Frames on one TLS connection, written in gathered batches | 15.1-16.4 µs with TLS (`BenchmarkCall`, 4 busy cores, 3 runs) | the same, once, plus framing |

We did not build the stream option. It would have needed nearly all of the same code, on top of a second HTTP/2 stack.
Clients still get Connect, where one stream carries many runs.

**Gathering.** The writer was woken by the first frame and, being the goroutine readied last, ran before the others
had added theirs. Yielding once before each write cut the cost to 13.3-15.0 µs, all of it in system time. Wall time for
each call rose from 6.7-7.1 to 7.1-7.8 µs, on a machine with other load.

**Silence, not deadlines.** A call may rightly wait minutes for a reservation, so no deadline can tell a slow call from
a paused peer. The connection is probed instead, and callers ask how long the peer has been silent. The count is in
ticks, so that a process which was itself paused does not blame its peers.

**A mistake.** At first a failed peer counted as silent until a call to it succeeded. Callers avoid silent peers, so
none would ever have been made, and a restarted gateway would have stayed unused. Asking for the silence now redials.

**Tokens pin the authority.** A client needs a CA file to trust a gateway, or else it sends its token to anyone. Putting
the authority's fingerprint in the token leaves two environment variables as the whole configuration.
