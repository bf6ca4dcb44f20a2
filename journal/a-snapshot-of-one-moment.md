# A snapshot of one moment

**The problem.** The sandbox packs the folders that `--keep` names, and then asks the worker to save the branch. Other processes ran on meanwhile.
With a command that moves 300 files to and fro, the snapshot had 215 to 367 of them, in five of five ways of moving them.

Only the last option was built.

| option | verdict |
| --- | --- |
| Refuse a snapshot while a command runs | An agent that saves itself is such a command |
| Pack, save, and try again if a folder has changed | It never ends beside a program that keeps a log there |
| The worker pauses everything, and reads the folders | It opens no agent's scratch files, and should not begin to |
| The packer sends `SIGSTOP` to the others | Shells see that. If the packer is killed for memory, nobody continues them |
| **The worker pauses all but the packer, as it does for a refresh** | Chosen. The pause ends with the packer's next call or its connection |

Three things could have waited on a paused process for ever.

- **Another pause.** Saving a branch with mapped files needs one. It now counts the held threads as stopped, and stops only the packer.
- **The socket.** Calls take turns, and a process that is paused in the middle of a large one would keep its turn. So the packer keeps the turn.
- **An open branch's supervisor,** which a move and a commit give orders to. Those take turns with the pause.

The pause lasts until the snapshot is stored, which is longer than it needs to. A snapshot that keeps no folder outside the workspace pauses nothing, unless a program has [written through a mapping](bugs/snapshot-misses-a-mapped-write.md).
