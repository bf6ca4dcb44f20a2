# Sourced after lib.sh by the cases that keep an agent or a check at work until they have done something else. Gates have numbers, 0 unless given.
# gate prints a command that waits, in any sandbox. Its first argument names this case, so no other has the same command line.
gate() { echo "{ sleep 600.$$ ${1:-0} || true; } 2>/dev/null"; }
at_gate() { pgrep -fx "sleep 600[.]$$ ${1:-0}"; }
# open_gate lets through whatever waits at a gate, now or later.
open_gate() { (while [ -d "$T" ]; do at_gate "$@" | xargs -r kill; sleep 0.5; done >/dev/null 2>&1 &); }
