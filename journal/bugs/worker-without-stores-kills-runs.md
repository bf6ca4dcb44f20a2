# A worker with no stores took runs and killed them

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It stayed `up`.
- **Cause.** Nothing looked at its links to them.
- **Fix.** It probes a shard each second. After eight looks at one that the leader hears and it cannot, it takes no runs and says why.
- **Test.** [faults/restarts/worker-without-stores-kills-runs.sh](../../faults/guarantees/worker-without-stores-kills-runs.sh), which fails at 9887434.

Runs that it already has still wait, up to their time limits.
