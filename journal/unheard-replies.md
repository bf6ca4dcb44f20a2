# When a reply counts as heard

Writing a reply proves nothing about whoever asked. Each kind of caller has its own evidence, and without it the branch behaves as if the call had not been answered.

| reply | counts once | otherwise |
| --- | --- | --- |
| [a message, a repair or a restart](bugs/timed-out-receive-eats-a-message.md) | it has been read from the socket | the call is undone, or the agent is run again |
| [a refresh](bugs/refresh-not-heard.md) | a caller that is still there acknowledges it | it comes again, and the branch does not commit |
| [a hook's refresh](bugs/killed-hook-has-acknowledged.md) | the hook has exited 0 | the same |
| [the same, in Codex](bugs/codex-misses-a-late-hook.md) | the transcript shows an answer to a later request | the same |
