# A killed step landed half of its work

**Who found it.** A tester of the faults that the project had admitted, a model that wrote none of the code.

**How it showed.** The first step of a pipeline was killed for memory, the shell exited 0, and half a table landed.

**Cause.** Such a kill only left a note in the log, unless it hit the agent itself or a check.

**Fix.** An agent that exits 0 after one ends `killed`, with its changes kept. An open branch goes on, and so does an agent that calls `submit`, which is taken to have seen its process's exit code.

**Test.** `faults/admitted/killed-step-lands-half.sh` and `TestAnAgentThatLostAProcessCommitsOnlyIfItSubmits`.

**Changed tests.** The run `goes-on` in `e2e/memory_test.go` had to commit, and must now be killed and then applied. `TestASnapshotCarriesItsSandbox` compares the same output of a dry run, without its exit code.
`TestOpenBranchOfATenant` asked such a branch to end as a run does, and now asks it to commit.
