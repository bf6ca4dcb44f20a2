# Mistakes in a policy passed in silence, or were misnamed

- **How it showed.** Patterns such as `*.{md,rst}`, `docs` and `docs\NEWS.md` were accepted and matched nothing. A no-break space was reported as U+00C2, its first byte.
- **Fix.** `policy set` tries the patterns on the workspace's files, and stops once all have matched. It cannot refuse the rest, since a rule may be meant for a file that does not exist yet. Syntax errors are worded from the text, by character.
- **Test.** `TestPatternsThatMatchNoFileAreNamed` and `TestASyntaxErrorNamesTheCharacterInTheFile`.
