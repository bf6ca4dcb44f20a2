# A rotation overlooked a worker

**Who found it.** A tester of the fixes, a model that wrote none of the code.

**How it showed.** With two healthy workers and one open branch, 18 of 20 rotations in a row failed, some half way, saying that no other worker could take the branch.

**Cause.** [An earlier fix](rotation-stops-a-lone-worker.md) counted only workers whose state is `up`, and looked just after the rotation had restarted other nodes. A worker is then `unknown` or `starting` for a moment.

**Fix.** It waits up to 10 s for such a worker.

**Test.** `faults/operator/rotation-overlooks-a-worker.sh`.
