# An imported output looked current after a refresh

- **Who found it.** A tester of agents' ordinary work, a model that wrote none of the code.
- **How it showed.** An agent edited a source, and a rival rebuilt its output by a script or imported it. After a refresh `make` kept that output.
- **Cause.** With no mark, a rival's changed file counted as a source, and so followed the agent's edit.
- **Fix.** The opposite story, in which the agent's script writes the output, makes the same calls until `make` runs. So the order is settled then, by the rules that the tool has opened. An edit is timed again if they name it as a source of a rival's file, and as no target.
- **What failed, and what is left.** On paper: always timing edits last breaks the opposite story, and ordering marked files by first look breaks `all: gen out`. So `guessOutputs` stays, and so do the known issues of files that a phony rule creates. The first fix went by which side the tool looked at first. A tester broke it with `all: lint out`, where the branch's own output then landed stale. A rule that names its files through a variable still tells nothing.
- **Test.** `TestAnUnmarkedOutputIsOlderThanItsSourceWhoeverWroteIt`, which has both stories.
