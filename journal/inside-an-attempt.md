# Inside an attempt

**The problem.** At full size a first attempt's typical added wait was 129 to 227 ms at 1cf97474, and 92 at 09f51df0. Three quarters of it lay between acceptance and the agent's exit, and nobody had split that.

**Method.** One worker on one core ran `tidewater --agents mount` at 16 runs a second, with 200,000 files and nine stores on four other cores. A proxy added 2 ms to every round trip.
Another client committed 100 times a second, so that each fork was ahead of the cache, as it is at full size. A throwaway patch timed each step of about 450 first attempts.

## The split, at 09f51df0

| part | mean ms | calls in a row |
| --- | ---: | ---: |
| acceptance | 11.8 | 1 to the leader |
| getting a sandbox. The median is 0.1 | 2.0 | |
| starting the agent | 2.7 | |
| lookups of ten files, with their content. The first takes 6.3, since its store must reach the fork | 36.3 | 8.15 |
| lookups of folders | 3.0 | 0.65 |
| the listing | 3.1 | 0.80 |
| context keys and merged files | 1.4 | 0.34 |
| checks with the leader | 1.0 | 0.08 |
| the mount's handlers: 48 requests, of which 31 are lookups and 4 are for writes | 4.5 | |
| the kernel and the agent, between requests | 3.4 | |
| from the last request to the exit | 3.2 | |
| sealing | 0.7 | |
| the commit | 11.5 | 1 to the leader |

So 45 of the 61 ms inside are ten round trips. They are in a row because the program opens one file at a time.
