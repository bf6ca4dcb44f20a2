# A restored queue failed its case once

- **Found by.** A run of the stores' cases, twelve at once on cores that other work shared.
- **How it showed.** `backups/archive-brings-everything-back:s3` said "a queued run did not land", at once and not after a wait. It had thrown away the output that would say which run, and why.
- **Tried.** 168 more runs of that part passed: 78 with S3, and 90 from a folder with nine at once on six cores.
- **Now.** The case prints the campaign's state and the run's receipt when it fails.
