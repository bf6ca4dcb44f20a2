# A joined worker with a revoked token knows only its first sequencers (fixed in part)

- **Who found it.** A tester of the fixes to gateways and upgrades, a model that wrote none of the code.
- **How it showed.** Its token was revoked, and every sequencer was replaced. After a restart it neither served nor exited.
- **Cause.** It [starts from what its last join gave it](joined-worker-cannot-restart-after-revoke.md), and that names the sequencers of the time.
- **Fix.** It keeps the sequencers' addresses in its folder as they change, and tries those too until a leader answers. That does not help a worker that was down meanwhile. A gateway would have to tell it, on the strength of its certificate, and that was not tried.
- **Test.** `faults/rollout/joined-worker-knows-only-old-sequencers.sh`. Its case `down` is expected to fail.
