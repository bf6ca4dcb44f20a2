# A second repository was refused

- **Who found it.** A tester of imports, a model that wrote none of the code.
- **How it showed.** After a repository of 256 commits or more, an unrelated one could not be imported into the same directory.
- **Cause.** It looked like a clone that is too old to have any commit that the note lists.
- **Fix.** Such a note has the revision's root commits, and a whole clone with none of them is unrelated. A note from an earlier release or a shallow clone has no roots, so the refusal stays, and says to fetch the other repository.
- **Test.** "an unrelated repository" in `TestImportsProveWhatTheyLand`.
