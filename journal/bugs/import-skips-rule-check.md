# An import replaced a file without its rule's check

- **How it showed.** A file that fails its rule's check landed through an import, a `revert`, an `apply` with no `--check`, or `append` from outside a run.
- **Cause.** Whatever started no program could not run one.
- **Fix.** A built-in agent that finds it has rewritten such a file works again in the same attempt, with a sandbox. An import that rewrites one goes to a worker, as an `apply` that carries its changes. The gateway's own import refuses to rewrite one, so no path is left unchecked.
- **Test.** `TestEveryWayOfLandingRunsARulesCheck`, `TestAnImportMergesUnderARuleWithACheck`, and [faults/rules/import-skips-rule-check.sh](../../faults/merging/import-skips-rule-check.sh).

| considered | why not |
| --- | --- |
| Give every built-in run a sandbox while the policy has a check | Each typed call would take a slot, and a large revert could no longer be logged in chunks |
| Refuse such imports | It would stop every pull request that changes a manifest |
| Keep the import at the gateway, and have a second run check it and return its reads | A check such as `go build` reads everything for a minute, and the import has no reservations to win with. As a worker's run it has them, and a stale read repeats only the check |
| Let the client choose the way | A streaming client does not know in advance which files it rewrites |

The price is that, under a policy with checks, a gateway holds an import's changed files in memory until it has seen them all, or 128 MiB of them.
