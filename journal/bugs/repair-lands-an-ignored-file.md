# A repair landed a file that the global list ignored

- **Who found it.** A tester of agents' ordinary work, a model that wrote none of the code.
- **How it showed.** `git status` in a repair command made `.env` land.
- **Cause.** Git in a sandbox with an empty home replaced the branch's copy of the list with nothing.
- **Fix.** The copy says which home of which attempt it came from. A missing list empties it only there. That covers a run from a snapshot, and a test that runs git with another `HOME`.
- **Test.** The tester's script, run by hand.
