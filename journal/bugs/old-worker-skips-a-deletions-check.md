# A node of 0.5 landed a deletion without its rule's check

- **Who found it.** The trial of the rolling upgrade.
- **Cause.** 0.5 runs a rule's check only for a file that is written.
- **Fix.** An upgraded leader forbids such a commit from a node of 0.5, and the run keeps its changes for `apply`. It allows one that also writes a file with the same check, since that ran on what lands. An upgraded worker or gateway runs the check under a leader of 0.5 too, which the case `leader` shows.
- **Left to the operator.** A node of 0.5 under a leader of 0.5 lands it. In the order of an upgrade only the stores are new then, and they cannot refuse a commit. The changelog has a step for it.
- **Not a fault.** A worker of 0.5 cannot skip a check's set-up: none can be set while one is registered, even if it is down, and afterwards one that comes back with an old folder is refused. `old-worker-skips-the-setup` now tries both.
- **Test.** The script of this name.
