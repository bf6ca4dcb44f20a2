# `--auto-apply` kept half of its work

- **Who found it.** A tester of refreshes and repairs, a model that wrote none of the code.
- **How it showed.** Its last attempt was lost while the repair command refreshed. The edit that was being repaired was not among the kept changes.
- **Cause.** The half-repaired branch was preferred to the agent's changes.
- **Fix.** The agent's changes stay until a repair has finished. What `apply --repair` keeps has the changes that it left out, as in [failed-repair-keeps-half](failed-repair-keeps-half.md).
- **Test.** `faults/refresh/auto-apply-keeps-half-its-work.sh`. `TestARunLandsOrKeepsAllOfItsWork` in `lifecycle` checks the rule.
