# git stash -u left changes behind

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** A retargeted link, and files staged by a soft reset, stayed in place and landed.

**Cause.** A new link could get the old one's inode number, and so passed for unchanged. And git's copy of the working tree lacked files that differ only from HEAD.

**Fix.** Links are told apart by their time, as files are. The copy has every file that the command may write.

**Test.** `faults/run git/stash-u-leaves-changes-behind`.
