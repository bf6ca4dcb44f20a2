# A full gateway broke a whole pipeline

- **Who found it.** A tester of the fixes to stores and gateways, a model that wrote none of the code.
- **How it showed.** A pipeline sent 120 runs of 35 s, with 1 MB of input or more each, to a gateway of 1 GiB. All 120 ended with an unknown outcome, even those that were accepted. No release had this.
- **Cause.** [Counting memory](reads-kill-every-gateway.md) put a stream's arriving message in the pool that live runs hold. With no room, the stream ended, and so did each one after it.
- **Fix.** Such messages have a pool of their own, a sixteenth of the memory. Only the runs that do not fit are `unavailable`.
- **Test.** `faults/load/full-gateway-breaks-a-pipeline.sh`.

Those runs still fail if no room is freed within the client's patience. Release 0.4, with no bound, landed all 120.
