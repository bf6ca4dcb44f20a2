# A pull request lost a commit between two importers

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A tenant with a write prefix imported a commit. The next took it back, and the operator's import of that left the first in place.
- **Cause.** That tenant's note is private, so for everyone else the first import never happened.
- **Fix.** It also leaves a shared [part](../a-proven-base.md#tenants-with-prefixes) for each prefix that it changed, which counts only there. Imports of release 0.6 left none.
- **Test.** "two importers" in `TestImportsProveWhatTheyLand`.
