# Codex never sent a late hook's news

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** A command ended while the model wrote its last answer. The hook refreshed, no request followed, and stale work committed.

**Cause.** The hook acknowledged once it had printed.

**Fix.** For Codex, its text ends with a tag, and it acknowledges nothing. A later hook, the last being at `Stop`, acknowledges a tag that the transcript shows before a tool's output or a prompt that the model then answered. `submit` returns the rest, and the script resumes with it.

**Test.** `faults/clients/codex-misses-a-late-hook.sh`, and `TestNewsIsHeardOnlyByARequestThatFollowsIt`.

Two simpler rules fail. Codex records late news before the answer that never saw it, so a following answer proves nothing. And a `Stop` hook that refreshed could turn a commit back without bound.

**Cost.** One more turn when news is late. If Codex changes its transcript so that nothing is recognised, news is repeated.
