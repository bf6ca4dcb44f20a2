# An agent got another's test result

**Who found it.** A tester of the faults that the project had admitted, a model that wrote none of the code.

**How it showed.** `go test` printed `ok (cached)` from a dry run that had another static library.

**Cause.** Tests' results were shared, and their keys leave out what the linker reads.

**Fix.** Agents [share only entries whose keys cover their inputs](../cold-checks.md), at the cost given there.

**Test.** `faults/admitted/cached-test-misses-a-library.sh` and `TestCommandsShareOnlyGoEntriesWhoseKeysCoverTheirInputs`.

**Changed test.** That replaces `TestCommandsShareOnlyGoEntriesThatHideNoIncludes`, which asked for results and for C to be shared.
