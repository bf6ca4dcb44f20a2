#!/usr/bin/env bash
# A check gets an error that looks like a limit's, though it met none of the sandbox's. Should: it passes, as it does unwatched.
# By default one thread starts others while a second is in exec. CASE=forks and CASE=memory lower the check's own rlimit,
# and CASE=huge tries for huge pages, as PostgreSQL does. CONTROL=1 runs the program as an agent.
# Other cases: forks memory huge
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 --no-cgroups
mkdir files
cat >files/race.c <<'END'
#include <pthread.h>
#include <unistd.h>
void *end(void *none) { return none; }
void *start(void *none) { for (pthread_t t;;) if (!pthread_create(&t, 0, end, 0)) pthread_join(t, 0); }
int main(int count, char **words) {
	pthread_t t;
	if (count == 1) return 0;
	pthread_create(&t, 0, start, 0), pthread_create(&t, 0, start, 0), usleep(500);
	return words[1] = words[0], execv(words[0], words + 1);
}
END
must by import files
case ${CASE:-} in
"") check='cc -pthread race.c -o /tmp/race && /tmp/race $(seq 200)' ;;
forks) check="python3 -c 'import os, resource; resource.setrlimit(resource.RLIMIT_NPROC, (1, 1)); assert os.system(\"true\")'" ;;
memory) check="ulimit -v 200000; ! python3 -c 'bytearray(300 << 20)'" ;;
huge) check="python3 -c 'import mmap; mmap.mmap(-1, 1 << 28, mmap.MAP_SHARED | 0x40000)'; true" ;;
esac
if [ -n "${CONTROL:-}" ]; then land "$check"; exit; fi
must by tenant set default --required-check "$check"
by run -- sh -c 'echo 1 >f' || fail "the check failed"
