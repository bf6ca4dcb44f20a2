# A new worker's work fails on an old one (partly open)

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** During the upgrade, `apply --repair` or `run --from` ended `aborted` on a worker of 0.4. Nothing was lost.
- **Cause.** New workers keep dropped writes in formats that 0.4 refuses, and its gateways place runs anywhere.
- **Fix.** Until the upgrade is complete, such a body is stored with [a translation](../translating-for-the-last-release.md).
- **Test.** `faults/rollout/apply-fails-on-an-old-worker.sh`. `old-worker-lands-half-of-dropped-work.sh` checks that the translation is the whole work.

Kept changes have no translation if one of them was made to a file that differs at the dropped write's fork. 0.4 has one fork for all, and would take the rival's lines for the run's own. An old worker still refuses those, and a new one applies them. `CASE=rebased` is expected to fail.
