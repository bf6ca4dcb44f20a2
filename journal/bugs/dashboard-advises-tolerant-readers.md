# The dashboard advised a rule that landed wrong results

- **Who found it.** A tester, a model that wrote none of the code.
- **How it showed.** Under the advised `readers = "tolerate"`, twelve runs wrote a grant for a name that had just been banned.
- **Cause.** The advice asked whether runs write the file. What matters is whether their output depends on it, which no race shows.
- **Fix.** It never advises that. It offers `--reserve` for every file that runs lose to each other, and works its advice out again once a race is over.
- **Test.** `TestNoAdviceLetsAReaderLandOnAnOlderCopy`.
