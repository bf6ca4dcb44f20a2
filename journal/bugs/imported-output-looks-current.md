# An imported output looked current after a refresh

- **Who found it.** A tester of agents' ordinary work, a model that wrote none of the code.
- **How it showed.** An agent edited a source, and a rival rebuilt its output by a script or imported it. After a refresh `make` kept that output.
- **Cause.** With no mark, a rival's changed file counted as a source, and so followed the agent's edit.
- **Fix.** The opposite story, in which the agent's script writes the output, makes the same calls until `make` runs. So the order is settled then: a build tool looks at a target before its sources, and if it meets a rival's unmarked file first, each edit that it meets later is timed after that.
- **What failed, and what is left.** On paper: always timing edits last breaks the opposite story, and ordering marked files by first look breaks `all: gen out`. So `guessOutputs` stays, and so do the known issues of files that a phony rule creates. A tool that reaches a shared source through an earlier target can still meet the wrong side first.
- **Test.** `TestAnUnmarkedOutputIsOlderThanItsSourceWhoeverWroteIt`, which has both stories.
