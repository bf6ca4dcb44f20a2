# A resent run lost its restart

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** A client sent its run again to another gateway, waited a while and left. The run was killed when its worker crashed.

**Cause.** A gateway kept the request of a caller that left only if it had placed the run itself. One that stopped did not hand over requests whose callers still waited.

**Fix.** It also keeps a request whose run it has seen live. A gateway that stops or is drained hands over the waiting ones too. For that, every run is entered in a map while its caller waits, which was not measured.

**Test.** `faults/core/resent-run-loses-its-restart.sh` and `faults/core/stopped-gateway-drops-a-waiting-request.sh`.
