# An imported review lost the run's other effects

- **Who found it.** A tester who worked as a user, a model that wrote none of the code.
- **How it showed.** A dry run changed a file, a counter and a context key, and sent a message. Importing its review landed only the file, and `apply` then ended `already_done`. The operator's import also skipped the tenant's check, and `revert --all-of` missed it.
- **Cause.** The gateway claimed the run's marker whatever else it had kept.
- **Fix.** The gateway adds those effects, and has a worker land the import as an apply of that run. It refuses where the effects no longer fit, or belong to another tenant than the import's.
- **Test.** "a review with other effects" in `TestImportsProveWhatTheyLand`.
