# A `Pipeline` took a revoked token for an outage

**Who found it.** A tester of the libraries, a model that wrote none of the code.

**How it showed.** A run waited 30 s, and got "no gateway answers".

**Cause.** A lane forgot why its gateway turned it away.

**Fix.** A lane keeps the denial that its probe met, and a run that finds no lane gets that. A broken stream renews a run's patience only as it does any call's.

**Test.** `faults/libraries/pipeline-hides-a-revoked-token.sh`, and `TestAPipelineReportsARevokedToken`.
