# Python gave up on a long call with its gateway

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** A call that had waited longer than its patience raised `OutcomeUnknown` without asking the other gateway.

**Cause.** The patience was counted from the start of the call.

**Fix.** It starts again when a try fails that was being served, unless [the gateway keeps reporting the failure](client-never-gives-up.md).

**Test.** `faults/clients/python-gives-up-on-a-long-call.sh`.
