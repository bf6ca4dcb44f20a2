# An archiver that started in an outage exited

- **Found by.** A tester of the manual's promises, who wrote none of the code.
- **How it showed.** `archive` exited with "the cluster is unavailable", though one that is already running waits. With no supervisor, nothing was archived once the cluster was back.
- **Cause.** It asked for the history's id only once.
- **Fix.** It says so and asks again. It still exits if the bucket does not answer at its start, which is how a wrong URL or key shows.
- **Test.** `faults/backups/archiver-starts-in-an-outage.sh`.
