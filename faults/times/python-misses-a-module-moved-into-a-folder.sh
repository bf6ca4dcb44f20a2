#!/usr/bin/env bash
# Python lists a folder again when its time changes, and does not see a few nanoseconds. So it finds a module that has been moved there
# only if the folder's time keeps pace with the clock. That must hold while quick rewrites keep files ahead of the clock, too.
# It must for a new package and an ignored module as well. CONTROL=1 lets VERSION grow, so that no file is ahead.
. "$(dirname "$0")/../lib.sh"
up
mkdir files; echo 'ignored*' >files/.gitignore
cat >files/load.py <<'PYTHON'
import os, subprocess, sys, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("plugins"))
for name in sys.argv[2:]:
    time.sleep(0.02)  # a local folder's time moves only with the kernel's tick
    subprocess.run(sys.argv[1].replace("NAME", name), shell=True, check=True)
    __import__(name)
PYTHON
must by import files
land 'mkdir plugins stage; touch plugins/first.py stage/a.py stage/b.py stage/c.py'
for n in $(seq 10 30); do
	if [ -z "${CONTROL:-}" ]; then land "echo $n >VERSION"; else land "echo $n >>VERSION"; fi
done
for step in 'mv stage/NAME.py plugins' 'mkdir plugins/NAME' 'touch plugins/NAME.py'; do
	for names in 'a b c' 'ignored_a ignored_b ignored_c'; do
		by run --dry-run -- sh -ec "cat VERSION; for name in $names; do touch stage/\$name.py; done; python3 load.py '$step' $names" >said 2>&1 ||
			fail "after '$step': $(grep Error said || cat said)"
	done
done
