# Refresh

**The problem.** A coding agent works for about five minutes and reads over a hundred files. With more than about eight in one project, no
policy of reruns kept up in the model, and each rerun pays for all of the agent's turns again. Repair kept the work, but only after the agent
had finished on stale files. It also cost an abort, and a new sandbox unless the agent made typed calls.

**The choice.** Between turns an agent asks to move to the head, and is given the diffs. Only a dropped write counts as an abort.

## What it gains

Agents that each read all of 300 files, think for ten turns of 0.5 s, and edit a file of their own. A commit that is turned back costs one more turn.
One run each, on 4 cores of a machine whose load average was over 100, so trust the turns more than the times.

| | 8 agents: turns, of 80 | seconds | 30 agents: turns, of 300 | seconds |
| --- | ---: | ---: | ---: | ---: |
| reruns | 300 | 41 | not run | |
| refresh | 95 | 9 | 371 | 17 |

This is its worst case, since every commit makes every other agent stale. [auto-apply](auto-apply.md) suits it better.

## One rebase

Repair forgot each stale read and left it owed. A refresh needs the opposite: the read stays recorded, or a second change to the file would go
unnoticed. Both now begin with the same rebase, which leaves a debt for each name. An agent that repairs pays by reading again, and a refresh pays for it.
So `refresh` also works inside a repair command, after an open branch's conflict, and in `apply --repair`, with no code of its own there.

- **A debt is not paid through the ordinary read calls.** Those may advance the snapshot, and the diff would then stop short of the version that was recorded.
- **Drops are predicted.** The abort must be counted before anything is dropped: the last attempt keeps its changes, and the next one reserves what this one wrote.
  So the first pass changes nothing if it would drop a write. A property test holds the prediction to the outcome.
- **Calls wait between attempts.** An abort ends the attempt's holds, while the sandbox's other processes go on reading. They would be fenced by the leader,
  or would advance the snapshot on the strength of holds that have gone. Sealing the branch would give them `ESTALE`. They wait on its lock instead.
- **Directories.** A repair starts again when both sides changed a directory, since reading it again would not show what happened. A refresh can say it in the diff,
  so two agents can create the same package. The property tests found three faults here, two of them only after 19,000 cases: a child of a new directory was dropped though nothing was there,
  a directory stayed under a path that had become a file, and a listing that changed and changed back dropped a file without an abort.
- **Files with no rule never merge,** even where the lines are far apart. Only the operator declares what commutes. The agent gets both diffs.
- **A stale search** was first scanned again at both versions (1e55ad3). Following it has already found the paths that differ, so now only those are tried.

## Asking without the leader

180,000 agents with turns of 10 s would make 18,000 calls a second, nearly all to hear that nothing changed.

| option | verdict |
| --- | --- |
| ask the leader each time (1e55ad3) | exact, and its load grows with the agents |
| answer from the worker's subscription | free, but up to 0.3 s late. A script that commits and then refreshes would hear nothing. Not built |
| wait for the gateway's next fetch of changes, every 100 ms | exact and free, but 50 ms in each turn. Not built |
| the same, and the gateway fetches sooner for those who wait, at most every 10 ms | **chosen** |

Agents with 128 reads refreshed for 8 s, and nothing changed. Dry runs, which always ask the leader, stand for the first option. The idle cluster made 40 calls a second.

| agents | asks | refreshes | calls to the leader | p50, ms |
| --- | --- | ---: | ---: | ---: |
| 60, 25 ms apart on average | the leader | 18,435 | 19,298 | 0.5 |
| | the gateway | 15,085 | 2,753 | 6.6 |
| 1, back to back | the leader | 13,179 | 13,625 | 0.3 |
| | the gateway | 731 | 1,101 | 10.6 |
| 1, 250 ms apart on average | the leader | 37 | 479 | 1.0 |
| | the gateway | 35 | 449 | 1.0 |

A lone refresh still brings a fetch forward, so it is not quite free. What is gained is a bound of 100 fetches a second for each gateway.

The gateway's table forgets, so the snapshot does not advance on its word: the commit is validated from that version. The branch only notes the head,
and serves no new key until a store that has reached it says that the key is unchanged, or the leader lets it advance.

With something stale, on an open branch, in milliseconds. Each includes starting a process in the sandbox.

| stale files | `branch refresh` | Python | bytes printed |
| ---: | ---: | ---: | ---: |
| 0 | 32 | 18 | 0 |
| 1 | 44 | 30 | 123 |
| 100 | 58 | 41 | 8,059 |
| 5,000 | 530 | 558 | 78,970 |

## Open branches

`branch refresh` runs the command in the sandbox, and has no call of its own. It thereby happens once through any lost gateway, hides secrets, and streams
a result of any size. That costs about 17 ms, beside turns of seconds.

## Claude Code and Codex

Both take `additionalContext` from a hook, so one `--hook` serves both. Claude Code has a hook after a whole batch of tool calls, which is the right moment: after
a single call, the rest of the batch would act on files whose change the model has not seen. Codex has only the one after each call. A nested agent's hook does nothing,
since the main conversation would never hear the news.

A commit that is turned back resumes the conversation from the script. Where a check must run, the sandbox ends first. The conversation is therefore saved
as scratch under `.git`, and the same script is the repair command. In `follow.py` each agent made 7 calls to the model, with or without a check, and repeated none.

## Left as it is

- An agent can be stopped early before its first refresh, since nothing says that it will ask. The scripts refresh first.
- `submit` does not refresh first to spare an abort. A run could then be turned back without bound.
- A change of the merge policy runs the agent again, if it has used a rule.

## How the scripted agent refreshes

This is what `bench --refresh` plays.

A turn is the steps up to and including a think. When a refresh reports a change, the agent takes back its rewrites and replays its steps.
It spends the think and burn time again only for turns that now see something else. What lands is the work of one ordinary pass, so the checker's rules are the same.

- It rewrites existing files as it goes, so a rival can displace those edits. Its other effects cannot be taken back, and wait until its last think is over.
- The judge of shares counts the turns that a first attempt repeats as the run's own think time, up to a second pass. Added wait does not.
- It stops refreshing once an attempt has paid for a second pass, or might pass its time limit. It then submits, and repairs in the next attempt.

## When the leader is asked

Gateways no longer answer refreshes: see [confirmed-answers](confirmed-answers.md).
The leader is asked for an attempt that has read over 4,096 keys, for a dry run, and after any change where the agent has searched.
