# A large second copy was sent for ever

**Who found it.** A tester of the fixes to nodes' health, a model that wrote none of the code.

**How it showed.** A detached run had 15 MB of input, and the link between two gateways carried 50 Mbit/s. The link stayed full, and `node remove` of the gateway gave up after 220 MB had crossed.
At 100 Mbit/s the link stayed full too.

**Cause.** A [second copy](detached-run-has-one-copy.md) was given up after a second, though it was still arriving, and was sent again a second later.

**Fix.** The call has no deadline. It fails after a second of silence, as a call to a worker does.

**Test.** `faults/health/large-copy-is-sent-for-ever.sh`.

**Cost.** A detached run is confirmed only once its copy has crossed, behind any that were sent before it. A gateway that stops waits for its copies likewise.
