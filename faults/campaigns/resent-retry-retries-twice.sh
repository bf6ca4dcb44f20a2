#!/bin/bash
# One `campaign retry` queues a failed run once, as ID.retry1. Its answer is held up on the link, the retry fails too, and a colleague
# pauses and resumes the campaign. The link then breaks, the command line sends the same call again, and that makes ID.retry2.
# Breaks: U5, D13 (docs/guarantees.md, "Any call may arrive again, however late, and the copy is harmless").
# Cause: schedule/control.go, IsChangedBy (read), knows only the last call's id. client's tryFenced resends with the same id and a new
# position, and queue/fences.go, passCall, gives the leader no id. A resent cancel or resume undoes a later call in the same way.
# Repeats: 3 of 3. CONTROL=1 leaves out the pause and resume.
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
up
echo '{"id": "job", "command": ["false"]}' >runs.jsonl
must by campaign start payroll runs.jsonl
must within 60 has payroll aborted 1
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=${SRC:?}/python:$LIB timeout 150 python3 - "$(node_field gateway-1 http_address)" <<'END'
import contextlib, os, socket, subprocess, sys, threading, time
from stalledlink import Link
held, breaks = threading.Event(), threading.Event()
class LosesOneAnswer(Link):
    def answer(self, server, client):
        with contextlib.suppress(OSError):
            while data := server.recv(65536):
                if b"payroll" in data and not held.is_set():
                    held.set()
                    breaks.wait()
                    break
                client.sendall(data)
            client.shutdown(socket.SHUT_RDWR)
link = LosesOneAnswer(sys.argv[1])
token = open(os.environ["BRANCHYARD_DIR"] + "/admin.token").read().strip()
def by(*words):
    return subprocess.run([os.environ["BY"], *words], capture_output=True, text=True)
retry = subprocess.Popen([os.environ["BY"], "campaign", "retry", "payroll"], stdout=subprocess.DEVNULL,
                         env=os.environ | {"BRANCHYARD_ADDR": link.address, "BRANCHYARD_TOKEN": token})
if not held.wait(30):
    sys.exit("SETUP FAILED: no answer passed the link")
by("campaign", "wait", "payroll")
if not os.environ.get("CONTROL"):
    by("campaign", "pause", "payroll").check_returncode()
    by("campaign", "resume", "payroll").check_returncode()
breaks.set()
retry.wait()
by("campaign", "wait", "payroll")
if "aborted" not in by("receipt", "job.retry1", "--json").stdout:
    sys.exit("SETUP FAILED: there was no retry")
if "aborted" in by("receipt", "job.retry2", "--json").stdout:
    print("FAULT: one campaign retry ran both job.retry1 and job.retry2")
    sys.exit(10)
END
case $? in 0) echo ok ;; 10) exit 1 ;; *) exit 2 ;; esac
