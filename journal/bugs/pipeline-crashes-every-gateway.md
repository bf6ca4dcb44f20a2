# A pipeline crashed every gateway

**Who found it.** A tester of the client libraries, a model that wrote none of the code.

**How it showed.** After any change of the configuration, a run with another tenant's id on an open `Pipeline` made the gateway panic, and then the next.

**Cause.** The stream identified its caller again and dropped the caller's position in the log.

**Fix.** It keeps the position. The other callers of `identify` with none use only its verdict.

**Test.** `faults/libraries/pipeline-crashes-every-gateway.sh`.
