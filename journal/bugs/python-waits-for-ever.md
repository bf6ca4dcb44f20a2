# Python's `wait()` never gave up

- **Who found it.** It was a lead from reading, which the model that fixed it then showed with a mock gateway.
- **How it showed.** At a gateway that answers probes and takes 15 s to fail a call, `wait()` asked again for ever. A real one takes that long when a queue's scheduler hangs. A first script stopped the only store, and showed nothing: that is reported after 5 s.
- **Cause.** The client hung up on each waiting try after 15 s, so it never heard the failure.
- **Fix.** At a gateway that answers probes, such a try gets the 20 s within which a gateway gives up.
- **Test.** `TestPythonGivesUpWaitingAtAGatewayThatIsSlowToFail`.
