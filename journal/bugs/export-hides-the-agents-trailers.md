# An export hid the agent's trailers

- **Who found it.** A model that wrote none of the code, from public reports about other merge tools.
- **How it showed.** Git found no `Signed-off-by` or `Co-authored-by` in an exported commit.
- **Cause.** The export's own trailers began a new paragraph, as did each message of a run with several commits.
- **Fix.** Package `gitmessage` keeps all trailers in the last paragraph, for runs, imports and exports.
- **Test.** `TestGitFindsEveryTrailerAgain`.
