# A team's whole path, tried from the manual

**Question.** Can someone who wrote none of it mirror two repositories, and land a checked campaign from TypeScript with a hidden key, while people push? The tester was a model.

## The trial

Cobra (1,108 commits) and Click (3,460) were served by two git servers over HTTP on loopback, and mirrored into two folders of one cluster. The tenant's check parsed Click's sources.
The installed package started 40 runs that each asked a mock host for text with the key, and one that broke the check. Meanwhile 12 commits were pushed to each repository.

All 40 landed, and the bad run did not. Each host's tree had the id of its folder in an export, with 20 runs' commits and each person's line once. The mock saw the key in all 42 requests, and neither history had it.

The manual misled once. The first campaign failed, since `NO_PROXY` keeps programs from a mock on loopback. It now says so.

## What was tried next

| tried | result |
| --- | --- |
| two mirrors, each killed within every second, beside 60 runs in batches of 8 and 15 pushes | equal, and nothing doubled |
| a rebased offer; a squashed one | lands once; stays blocked until it is merged, as the manual says |
| nested prefixes, odd names, messages of wider commits, `restore --from` under a running mirror | right |
| reverts and forced pushes with `retain` or a restore | [wrong, and fixed](bugs/mirror-forgets-its-last-import.md) |
| a push each second under a check of 2 s | a run's commit waited for all 48 s. Nothing else keeps the branch checked with no forced push. The mirror no longer pauses longer for it |
| two mirrors under that check | [their imports conflict](bugs/imports-of-two-folders-conflict.md) |
| an agent writes CRLF under `text`, and the attribute is later removed | the host keeps LF and the workspace CRLF, as a clone's working tree would |
| both clients' streams with slow readers, and paused, killed and restarted gateways | each item once |
| both over TLS with a paused gateway; `logs` through a worker's loss; 10,000 starts at once from TypeScript | right |
| early exits, and a file of 500 MB | [two faults, fixed](bugs/node-waits-for-an-unread-stream.md) |

## Times

Seconds for one run each, with the program's start, on three cores of a machine with a load of about 170. Python had no bytecode, which cost it about 0.6 s of each.

| | command line | Python | TypeScript |
| --- | ---: | ---: | ---: |
| the head | 0.02 | 0.8 | 0.4 |
| a run | 0.3 | 0.7 | 0.4 |
| 7 MB of output | 0.1 | 0.9 | 0.5 |
| a campaign of 100,000 lines is queued | 1.0 | 2.1 | 2.0 |
| 500 MB is read | 1.9 | refused, until the fix | 5.6 |
| the diff of 20,000 files | not timed | 2.8 | 1.0 |
