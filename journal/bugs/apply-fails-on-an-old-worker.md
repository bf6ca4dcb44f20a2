# A new worker's work fails on an old one (open)

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** During the upgrade, `apply --repair` or `run --from` ends `aborted` on a worker of 0.4. Nothing is lost.

**Cause.** New workers keep dropped writes in formats that 0.4 refuses, and its gateways place runs anywhere.

**Fix.** None was tried. Writing the old format until the upgrade ends would lose those writes.

**Test.** `faults/rollout/apply-fails-on-an-old-worker.sh`, which is expected to fail.
