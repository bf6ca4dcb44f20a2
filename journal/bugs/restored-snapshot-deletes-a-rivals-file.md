# A restored snapshot deleted a rival's file

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** As [another tester found](dropped-removal-deletes-a-rivals-file.md) at the same time.

**Cause.** The same.

**Fix.** The same.

**Test.** `faults/rollout/restored-snapshot-deletes-a-rivals-file.sh`.
