# Merging the host's branch brought back a deleted file

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A developer imported a branch, an agent deleted one of its files, and a mirror that lacked the branch exported that. The developer merged the export and imported again, and the file came back.
- **Cause.** An import dropped every revision that was older than its export from the bases, though git had just merged the two as strangers.
- **Fix.** Such commits stay among the bases, and are [joined as git joined them](../a-proven-base.md#commits-that-an-export-holds).
- **On the way.** Settling each conflict of that join for the export let `git merge -X ours` undo an agent's line. That is now a conflict.
- **Test.** "a revision that the export never joined" in `TestImportsProveWhatTheyLand`.
