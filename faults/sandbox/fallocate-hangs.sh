#!/bin/bash
# Promised: `fallocate` is paced, and waits only for that. Threads of one agent call fallocate on tiny scratch files, while others use the mount.
# Should: every call returns. Does: sooner or later all of them hang until the time limit. The kernel reports EPOLLERR on a seccomp listener if a signal
# (Go's own SIGURG) meets its lock, and the worker then stops serving that listener for good. CONTROL=1: ftruncate in place of fallocate.
# Takes: 100 s
. "$(dirname "$0")/../lib.sh"

cat >agent.c <<'C'
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static _Atomic long calls; static int control;
static void *allocate(void *_) {
	int fd = open("/tmp", O_TMPFILE | O_RDWR, 0600);
	for (;; calls++) if (control ? ftruncate(fd, 1) : fallocate(fd, 0, 0, 1)) { perror("fallocate"); exit(2); }
}
static void *work(void *_) {
	static char text[200000];
	for (;;) { int fd = open("scratch", O_CREAT | O_WRONLY, 0600); if (write(fd, text, sizeof text) < 0) exit(2); close(fd); unlink("scratch"); }
}
int main(int argc, char **argv) {
	pthread_t thread; control = argc > 2;
	for (int i = 0; i < (control ? 1 : 16); i++) pthread_create(&thread, 0, allocate, 0);
	pthread_create(&thread, 0, work, 0);
	for (long second = 0, before = -1, still = 0; second < atoi(argv[1]); second++, before = calls) {
		sleep(1);
		if ((still = calls == before ? still + 1 : 0) == 10) { printf("STUCK after %ld s and %ld calls\n", second - 9, before); return 1; }
	}
	printf("%ld calls\n", (long)calls);
}
C
must cc -O -pthread -o agent agent.c
up
by run -i -- sh -c "cat >/tmp/agent; chmod +x /tmp/agent; exec /tmp/agent ${SECONDS_OF_LOAD:-100} ${CONTROL:+control}" <agent >run.log 2>&1
cat run.log
! grep -q STUCK run.log || fail "no call of fallocate returned for ten seconds"
echo ok
