# Codex compacted the news away

- **Who found it.** A tester who worked as a new user, a model that wrote none of the code.
- **How it showed.** Only the request for a summary had a hook's news, and the run committed stale work.
- **Cause.** The summary counted as the model's answer.
- **Fix.** A compaction takes back whatever no tool call has followed, so that is told again.
- **Test.** `TestNewsIsHeardOnlyByARequestThatFollowsIt`.
