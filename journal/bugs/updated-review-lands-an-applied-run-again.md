# An updated review landed an applied run again

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A run was applied, and a later commit removed its file. The review's branch merged the newest export, and its import brought the file back.
- **Cause.** The gateway passed over a run that had landed in the export under the import, as though git had merged the two copies into one.
- **Fix.** The client names that export only if the plan has none of the review's change that the workspace lacks. Otherwise the import ends `already_done`, for any importer.
- **Test.** "a review of a run that was applied" in `TestImportsProveWhatTheyLand`.
- **The generator then found** the reverse: a reviewer removed an applied run's file, and the import left it. That ends `already_done` too. And a review whose files were in the workspace already landed no counter. `TestImportsLandEachCommitOnce` shows the first.
