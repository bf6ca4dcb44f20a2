# A Go package outlived its image

**Who found it.** A tester of the contracts with other tools, a model that wrote none of the code.

**How it showed.** After an image was replaced, an agent got a module as it had been compiled with the old image's header.

**Cause.** System headers were taken to be the same for everyone.

**Fix.** Agents [share only entries whose keys cover their inputs](../cold-checks.md), at the cost given there. The keys also name the sandbox's root.

**Test.** `faults/contracts/go-package-outlives-its-image.sh` and `TestCommandsShareOnlyGoEntriesWhoseKeysCoverTheirInputs`.

**Changed test.** `faults/branch/agents-share-a-cgo-package.sh` asked for `runtime/cgo` to be shared, which includes system headers. It still asks that of the rest.
