# `go clean` left cached tests

**Who found it.** A tester of the contracts with other tools, a model that wrote none of the code.

**How it showed.** After `go clean -testcache` or `-cache`, `go test` printed another run's `ok (cached)`.

**Cause.** `go clean` acts on `GOCACHE`, and the entries were elsewhere.

**Fix.** Agents [share only entries whose keys cover their inputs](../cold-checks.md), at the cost given there. All others are in `GOCACHE`.

**Test.** `faults/contracts/go-clean-leaves-cached-tests.sh` and `TestCommandsShareOnlyGoEntriesWhoseKeysCoverTheirInputs`.
