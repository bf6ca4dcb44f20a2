# A kill missed a run on its way to the durable queue

- **Who found it.** By reading. A test then showed it at the first try.
- **How it showed.** `kill` said that there was no such run, and the run landed later. `kill --tenant` missed those that had not reached the scheduler.
- **Cause.** A run that a worker has turned away waits at its gateway for 0.1 s, and then for up to 1 s to share a commit. A kill looked in neither place.
- **Fix.** A kill first asks every gateway, which gives each such request its receipt at once (package `transit`). Hurrying the scheduler would have left the first wait, and let the run start before the kill found it.
- **Test.** `TestKillReachesARunOnItsWayToTheDurableQueue`.
