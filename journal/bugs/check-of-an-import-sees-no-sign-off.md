# An import's check saw no sign-off

- **Who found it.** A model that wrote none of the code, from public reports about other merge tools.
- **How it showed.** A check that wants `Signed-off-by` refused a signed pull request.
- **Cause.** The import had only the subject, and no author.
- **Fix.** It has the new commits' whole messages, and names the author in a trailer, which the gateway reads.
- **Test.** "what a check writes and sees" in `TestImportsProveWhatTheyLand`.
