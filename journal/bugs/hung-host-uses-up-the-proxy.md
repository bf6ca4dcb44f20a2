# A hung host used up a run's proxy

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** After 64 requests to a hung host had timed out, the run reached no host.

**Cause.** A closed connection looks like one that has only finished sending, so each tunnel waited for the host for ever, and kept its place.

**Fix.** Once the client has finished, 30 s of silence ends the tunnel. A client that closes while the host's buffers are full is still not noticed; that was read, and not tried.

**Test.** `faults/tenants/hung-host-uses-up-the-proxy.sh`.
