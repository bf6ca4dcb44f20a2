# Known bugs that were tried, and not changed

A model that also wrote the fixes tried these. The labels are those of the list that the testers had.

| label | what was found |
| --- | --- |
| K1, a commit lost after power losses | The audit, on loop devices, cut the power of four sequencers in turn and then emptied the leader's disk, twice, and did so once more after a blackout. All 19,563 commits replayed. It missed shares. One run |
| K3, `RWF_NOAPPEND` | On Linux 7.3 the write lands at its offset. It did not show |
| K8, an export after `restore` | A backup has no history to compare a tree with. A commit is trusted only if it has an origin's trailers and the exporter's own committer, which git replaces on any rewrite. Only a deliberate forgery passes. Not changed |
| K12, Raft's panic on a damaged entry | By reading, the process ends either way, and the next start sets the log aside, which is what the manual says. Not shown |
| K19, 200 searchers | `searchload -files 100000 -think 20s`: all 200 landed at the first attempt within 25 s, beside 25,380 other commits. One run |
| K31, weakened checks | `TestSharesOutrankReservations` has its old cases again. The test of absence covered a throttle that no longer exists. The corpus rescues 30 merges and not 45 because the rest need a check, with which it rescues 56 |
| K32 and K33, the judge and the audit | Not changed |
| K13, K15 to K18, K20 | Not tried. K15 to K17 are known issues, K18 is in the changelog, and K20 is a stated limit |
