# HEAD kept what a refresh dropped

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A refresh dropped both ends of a committed rename, and `git reset --hard` brought the new end back. An edit that a rival's `chmod` had dropped came back too. A line that both sides had appended left the agent's commit.
- **Cause.** The repository merged trees by itself, and never heard what the branch had dropped. It also took two equal changes for one, whatever the rule.
- **Fix.** The branch notes the version at which it dropped each file's change. The index and the commits that lead to HEAD take the trunk's file there. Their equal changes go through the file's rule.
- **Test.** [faults/git/head-keeps-what-a-refresh-dropped.sh](../../faults/git/head-keeps-what-a-refresh-dropped.sh), whose three cases fail without the fix.

A snapshot does not hold those notes. Git normally moves in the same call as the branch, and then has no more use for them.
