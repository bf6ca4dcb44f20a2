# A run landed after its caller was told that it was refused

- **Found by.** The checker, in [an overloaded trial](../forty-thousand-a-second.md#the-checkers-verdict): 3 of 493,000 refused runs landed.
- **How it showed.** On one worker with one sandbox, a run waits for its turn and its caller gives up. The worker's queue fills. The same id is then refused, through the pipeline, `Run` and JSON alike. When the sandbox is free, the first request lands.
  The trial's history lacks the earlier answers, so that this is what happened there is an inference from its times.
- **Cause.** The clients knew that a refusal proves nothing after a lost answer, but only within one call. The documented next step, to send the id again, began with no such memory. Reading the other paths found more of the kind:
  - Starting or retrying a campaign, and every call that is not a run, could report a refusal after a lost answer, even within one call.
  - Python reported a revoked token or a bad request plainly after a lost answer.
  - `QueueRun` was refused for `gateway_calls` before its id was read.
  - A gateway that had missed the announcement of a queued run could refuse its id for a few seconds.

  A gateway's retry across workers, a worker's retry at the leader, and the queue's own writes already handled it.
- **Options.** None was measured.

  | option | verdict |
  | --- | --- |
  | Have `bench` remember | Leaves the fault in every user's program |
  | Ask each worker's queue before refusing | A call to every worker in an overload, and it misses a request in a paused gateway's socket |
  | Have a refusal cancel the id's earlier requests | Covers every sender. But each request would need a position from before it was sent, and refusals would have to be logged to outlive a leader, in a flood |
  | Give a refused resend a receipt | Final, but the id could not be tried again, which the documents promise |
  | **The sender remembers** | Chosen. Only it knows of the request, and it costs the cluster nothing |

- **Fix.** The Go and Python clients keep each unknown outcome until the same thing is accepted, and report a refusal of it as unknown. The command line keeps them as empty files. `bench` waits as the refusal asks, and goes on until it has a receipt.
  A gateway answers a refused `resent` request with `unavailable`, and keeps the `Refusal` detail, so Go clients of 0.3 still wait as asked. Before it refuses, it brings its directory of queued ids up to date, once for each batch of refusals.
- **What remains.** Another sender of the same id, or a process that was killed before it noted anything, can be refused before the first request lands. An id that is never asked for again stays in the client's memory, or as a file.
- **Tests.** `TestARunThatStillWaitsAtAWorkerIsNotReportedAsRefused`, `TestACommandRemembersAnUnknownOutcome` and `TestPythonRemembersAnUnknownOutcome`, which fail without the fix, and those in `client/unsettled_test.go`.
  No test covers the missed announcement. In a build that announced nothing, the second gateway refused 5 of 5 queued ids without the fix, and none with it.
