# A check's files showed as an imported commit's

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** In runs, an imported commit had the files that the tenant's required check had written, so one id had two trees.
- **Cause.** Only a rule's check kept the import from counting as a fast-forward, and nothing did for a first import.
- **Fix.** A worker shows any import whose receipt has a check as a merge of its revision.
- **On the way.** With the revision's author, that merge counted twice in `git log --author`. It is the tenant's.
- **Test.** "what a check writes and sees" in `TestImportsProveWhatTheyLand`.
