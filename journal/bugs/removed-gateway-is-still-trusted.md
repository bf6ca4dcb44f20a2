# A removed gateway was still trusted

**Who found it.** A tester of the admitted caveats, a model that wrote none of the code.

**How it showed.** A gateway that was removed while cut off together with one sequencer went on convincing clients, which sent it their tokens.

**Cause.** A sequencer signed handshakes by a list of removals of any age.

**Fix.** It signs only within 10 s of a heartbeat that a leader answered. So a removal takes that long to reach a cut-off machine. The cost is availability: after 10 s with no leader, no new TLS connection to a gateway succeeds, and `status` cannot list the nodes. Each sequencer's `/healthz` still says what it waits for.

**Test.** `faults/admitted/removed-gateway-is-still-trusted.sh`.
