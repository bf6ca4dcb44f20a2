# The TypeScript client ignored a guard of the wrong shape

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** From plain JavaScript, `depends: "dep"` became three patterns, a misspelt check inside `autoApply` was dropped, and an import with `dryRun` landed.

**Cause.** Only the names at the top of a run's options were checked.

**Fix.** Every request is checked against its schema at every depth, for names, lists, text and booleans. The other methods that change or filter something refuse unknown options.

**Test.** `faults/lib/typescript.mts`.
