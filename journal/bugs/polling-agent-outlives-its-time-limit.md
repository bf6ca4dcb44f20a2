# A polling agent outlived its time limit

**Who found it.** A tester of tenants, a model that wrote none of the code.

**How it showed.** An agent that kept refreshing worked for 20 s under a limit of 3 s, and committed.

**Cause.** The clock stopped for every refresh and snapshot while the sandbox ran on, and the deadline was not looked at meanwhile.

**Fix.** A snapshot's time counts. So does a call to the leader, unless it took a second, which is an outage, or waited 50 ms for a reservation. The deadline holds during such a call too.

**Test.** `faults/tenants/polling-agent-outlives-its-time-limit.sh`.
