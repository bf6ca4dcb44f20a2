# A client with two gateways never gave up

**Who found it.** A tester of the cluster's health, a model that wrote none of the code.

**How it showed.** With every worker down, `run` waited for ever.

**Cause.** Any answered probe renewed the patience, though probes need only the leader. So did any message of a stream, even one that an earlier try had had.

**Fix.** A failure that the gateway itself reports is excused by neither. A stream that gets further than before still is. An export or diff that keeps breaking off ends as an import does.

**Test.** `faults/health/client-never-gives-up.sh`, and `TestAFailureThatAGatewayKeepsReportingEndsTheCall`.
