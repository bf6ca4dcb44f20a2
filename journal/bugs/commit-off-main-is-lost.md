# A commit off `main` was lost

**Who found it.** A tester that followed public reports of coding agents, a model that wrote none of the code.

**How it showed.** An agent committed on a branch, went back to `main` and exited. The run succeeded with nothing.

**Cause.** Only `HEAD` was looked at.

**Fix.** The same as for [a stash](unpopped-stash-is-lost.md).

**Test.** `TestWorkThatIsPutAsideIsKeptAndNamed`.
