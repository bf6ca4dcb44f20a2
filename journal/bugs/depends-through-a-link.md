# `--depends` protected nothing through a link, or as `dir/**.tsx`

- **Who found it.** A tester, a model that wrote none of the code.
- **How it showed.** A stale `apply` landed.
- **Cause.** Patterns never followed links, and the library takes `**` inside a name for `*`.
- **Fix.** At a link, the rest of the pattern is tried at its target, if that is in the workspace and readable. `**` crosses folders wherever it stands. `--reserve` gains both.
- **Test.** `TestAPatternReachesThroughLinksAndFolders`.
