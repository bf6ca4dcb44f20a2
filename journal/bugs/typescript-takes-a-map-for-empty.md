# TypeScript took a `Map` for empty

- **Found by.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** `importFiles` of a `Map` imported nothing, and a run whose `env` was one got no variables.
- **Cause.** `Object.entries` and `JSON.stringify` see none of a `Map`'s entries.
- **Fix.** Files, variables and options must be objects with their entries as properties. Anything else is a `TypeError`, also in a campaign's line.
- **Test.** `faults/lib/typescript.mts`.
