#!/bin/bash
# A folder that has just been made has the present time. Locks that are folders rely on it: npm's proper-lockfile, for one,
# takes a lock away once its time is 10 s old. Here four processes of one run each add 1 to a file five times, under such a lock.
# The file must land as 20, as it does on a disk. If a new folder has the time at which the attempt began, each lock looks abandoned.
# CONTROL=1 keeps the lock in /tmp.
. "$(dirname "$0")/../lib.sh"
up
cat >agent.py <<'END'
import multiprocessing, os, sys, time
LOCK, LIMIT = sys.argv[1], 5

def lock():
    for _ in range(2000):
        try:
            return os.mkdir(LOCK)
        except FileExistsError:
            try:
                if time.time() - os.stat(LOCK).st_mtime > LIMIT:
                    os.rmdir(LOCK)
            except FileNotFoundError:
                pass
            time.sleep(0.01)
    sys.exit("never got the lock")

def add():
    for _ in range(5):
        lock()
        count = int(open("count").read())
        time.sleep(0.1)
        with open(f"count.{os.getpid()}", "w") as new:
            print(count + 1, file=new)
        os.rename(new.name, "count")
        try:
            os.rmdir(LOCK)
        except FileNotFoundError:
            pass

time.sleep(LIMIT + 1)  # the agent thinks
workers = [multiprocessing.get_context("fork").Process(target=add) for _ in range(4)]
[w.start() for w in workers], [w.join() for w in workers]
sys.exit(any(w.exitcode for w in workers))
END
land 'echo 0 >count'
lock=count.lock; [ -z "${CONTROL:-}" ] || lock=/tmp/count.lock
must by run -i -- python3 - $lock <agent.py
[ "$(by cat count)" = 20 ] || fail "20 additions under a lock landed as $(by cat count)"
echo ok
