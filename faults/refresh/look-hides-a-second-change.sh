#!/usr/bin/env bash
# An open branch has read `price` as 10. Its commit loses, and the conflict gives the change to 20. A rival then sets 30. The caller runs
# `ls -l`, and refreshes, as the conflict advises. That prints nothing, so work that rests on 20 lands: nobody was ever shown 30.
# Breaks: S6 ("reports every changed read"), S1; PROMISES.md 2, "it is given the change to everything that it had read".
# Cause (read): a repair forgets the stale read, so worker/branch/guard.go, admit, moves the branch past a second change to it. Any lookup
#   then pays the debt (entry.go, resolve), and refresh.go, refreshOnce, throws a paid debt away, though the path is newer than the report.
# Repeats: 3 of 3. CONTROL=1 leaves out `ls -l`.
. "$(dirname "$0")/../lib.sh"
up
land 'echo 10 >price'
must by branch open --id b
must by branch exec b -- cp price invoice
land 'echo 20 >price'
by branch commit b >news 2>/dev/null; [ $? = 6 ] || exit 2
land 'sleep 0.5; echo 30 >price' # a branch looks for a newer version every 250 ms at most
[ -n "${CONTROL:-}" ] || must by branch exec b -- ls -l
by branch refresh b >>news || exit 2
told=$(sed -n 's/^+\([0-9]\)/\1/p' news | tail -1)
must by branch exec b -- sh -c "echo $told >invoice"
must by branch commit b
[ "$(by cat invoice)" = 30 ] || fail "after its refresh the caller had been told only of $told, and that landed beside a price of $(by cat price)"
