# Two git commands at once broke each other

`git log -p -100` beside a loop of `git rev-parse HEAD` failed three times in three. It died of SIGBUS, or called an object corrupt or missing.
A pipeline that ignores git's exit code went on with a part of the output.

Each call to the worker ends by telling the kernel which folders of served objects have gained some. On the way there, the mount asked the branch whether
each folder still existed. The branch does not hold the served ones and said no, so the mount removed them, with every object that another git had open.

`StillDir` now asks the repository about those paths, as `Stat` does. The test is `TestOneGitCommandTakesNoObjectFromAnother`.
