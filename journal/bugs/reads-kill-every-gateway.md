# One tenant's reads kill every gateway

- **Who found it.** A tester of load, a model that wrote none of the code.
- **How it showed.** 150 reads of a file of 15 MB at once got two gateways of 2 GiB killed, one after the other.
- **Cause.** Calls were bounded by number only. So were the calls that wait at the leader, and nothing bounded a store's replies to a caller that had asked for more than it read.
- **Fix.** A gateway counts requests, reads, answers and transfers against their tenant, in pools that are parts of its memory (`gateway/memory.go`). A tenant may hold as much of a pool as it leaves free.
  A sequencer counts each call in the same way from its arrival to its answer, and has the caller send again what does not fit. A store fails large replies while 128 MiB wait for their caller.
  Gateways and sequencers also collect garbage sooner near their limit.
- **Test.** `faults/load/reads-kill-every-gateway.sh`, `gateway/memory_test.go`, `TestALeaderThatAnswersNothingHoldsABoundedAmount` and `TestRepliesDoNotPileUpForACallerThatDoesNotRead`.

A request cannot wait for room: an unread stream uses up the window of its HTTP/2 connection, and would stop the requests that hold the room. It is `unavailable` and not refused, since an earlier copy may have been accepted.
Each call to a sequencer now costs a count of its size and two locks, which was not measured. A gateway of 2 GiB gives a tenant 16 transfers, not 32.
Messages of up to 4 KiB are bounded only by the number of calls, a transfer's 16 MiB is an estimate, and open campaigns are not counted. A client that stalls keeps what its tenant holds.
