# The review of a work tree's edit undid a rival

- **Who found it.** A tester who worked as a user, a model that wrote none of the code.
- **How it showed.** A run's kept files rested on different versions. Its review put them all on one, and importing that deleted a rival's line.
- **Cause.** `export --run` never compared what each file was made from with the review's parent.
- **Fix.** It refuses unless every change was made to that version's file, and only once. Merging the others by lines was ruled out, since `apply` would not land them either.
- **Test.** "a review of two versions" in `TestImportsProveWhatTheyLand`.
