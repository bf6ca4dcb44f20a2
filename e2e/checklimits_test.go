package e2e

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestACheckThatMeetsALimitFails(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put(".gitignore", "big\n")
	c.ok("tenant", "set", "default", "--max-processes", "40", "--scratch", "80MiB", "--memory", "128MiB")
	for script, limit := range map[string]string{
		"truncate -s 1073741825 big": "a file's size",
		"truncate -s 100G big":       "a file's size",
		`python3 -c 'import branchyard; branchyard.Branch().send("box", bytes(2 << 20))'`: "over a limit",

		"head -c 90M /dev/zero >big":                     "files written",
		"head -c 200M /dev/zero >/tmp/big":               "scratch space",
		"head -c 90M /dev/zero >/dev/shm/big":            "scratch space",
		"sh -c 'for n in $(seq 50); do sleep 99 & done'": "process",
	} {
		c.ok("tenant", "set", "default", "--required-check", "! "+script)
		receipt := c.run("echo 1 >f")
		if ended(t, receipt, api.Aborted, api.ReasonCheckFailed); !strings.Contains(receipt.Detail, limit) {
			t.Errorf("%s: %s", script, receipt.Detail)
		}
	}
	c.ok("tenant", "set", "default", "--required-check", "! cat missing "+strings.Repeat("n", 300))
	c.sh("echo 1 >f")
}

func TestACheckThatUsesUpItsOpenFilesFails(t *testing.T) {
	c := up(t, "--workers", "1")
	for script, fails := range map[string]bool{
		"held = [open('f') for _ in range(20000)]":                                                                true,
		"held = [socket.socket() for _ in range(20000)]":                                                          true,
		"for _ in range(20000): os.write(os.pipe()[1], b'x')":                                                     true,
		"for _ in range(20000): os.read(os.open('f', os.O_RDONLY), 1)":                                            true,
		"held = [open('f') for _ in range(last - 100)]; [libc.close(n) for n in range(last, 2, -1)]; os._exit(1)": false,
		"os.dup2(1, last); os.close(last); exit(1)":                                                               false,
	} {
		const prelude = "import ctypes, os, socket; libc, last = ctypes.CDLL(None), os.sysconf('SC_OPEN_MAX') - 1\n"
		c.ok("tenant", "set", "default", "--required-check", `! python3 -c "`+prelude+script+`"`)
		if receipt := c.run("date +%N >f"); !fails {
			ended(t, receipt, api.Committed, "")
		} else if ended(t, receipt, api.Aborted, api.ReasonCheckFailed); !strings.Contains(receipt.Detail, "open files") {
			t.Errorf("%s: %s", script, receipt.Detail)
		}
	}
}

// Each of these takes the kernel's refusal in its stride, and leaves no trace of it.
func TestACheckThatHidesARefusalFails(t *testing.T) {
	t.Parallel()
	const fill = "while True: os.write(%s, bytes(1 << 20))"
	refusals := map[string]string{
		"while True: os.open('/dev/null', 0)":                                                                                                          "open files",
		"os.dup2(1, os.sysconf('SC_OPEN_MAX') - 1)\n while True: os.dup(1)":                                                                            "open files",
		"try:\n  while True: os.pipe()\n finally: os.closerange(3, 99999); os.kill(os.getpid(), 9)":                                                    "open files",
		"while True: threading.Thread(target=time.sleep, args=[99], daemon=True).start()":                                                              "process",
		"while True: os.posix_spawn('/bin/sleep', ['sleep', '99'], {})":                                                                                "process",
		"while True: os.openpty()":                                                                                                                     "terminals",
		"while libc.shmget(0, 1, 0o600) >= 0: pass":                                                                                                    "IPC",
		"f = os.open('/tmp', os.O_TMPFILE | os.O_RDWR)\n " + fmt.Sprintf(fill, "f"):                                                                    "scratch space",
		"f = os.open('/dev/shm', os.O_TMPFILE | os.O_RDWR)\n " + fmt.Sprintf(fill, "f"):                                                                "scratch space",
		"os.posix_fallocate(os.open('/dev/shm', os.O_TMPFILE | os.O_RDWR), 0, 1 << 29)":                                                                "scratch space",
		"f = os.open('/dev/shm', os.O_TMPFILE | os.O_RDWR); os.truncate(f, 1 << 29); m = mmap.mmap(f, 0)\n for n in range(0, 1 << 29, 4096): m[n] = 1": "scratch space",
		"os.dup2(1, os.sysconf('SC_OPEN_MAX') - 1); os.write(os.open('/dev/full', os.O_WRONLY), b'x')":                                                 "",
		"resource.setrlimit(resource.RLIMIT_NOFILE, (50, 50))\n while True: os.dup(1)":                                                                 "",
	}
	for name, flags := range map[string][]string{"cgroups": nil, "none": {"--no-cgroups"}} {
		t.Run(name, func(t *testing.T) {
			c := up(t, append(flags, oneOfEach...)...)
			c.ok("tenant", "set", "default", "--max-processes", "20", "--scratch", "300MiB", "--memory", "512MiB")
			refusals := maps.Clone(refusals)
			if flags != nil {
				refusals["bytearray(1 << 30)"] = "memory"
			}
			for script, limit := range refusals {
				const prelude = "import ctypes, mmap, os, resource, threading, time; libc = ctypes.CDLL(None)\n"
				c.ok("tenant", "set", "default", "--required-check", `python3 -c "`+prelude+"try:\n "+script+"\nexcept Exception: pass\"; true")
				receipt := c.run("date +%N >f")
				if (receipt.Reason == api.ReasonCheckFailed) != (limit != "") || !strings.Contains(receipt.Detail, limit) || limit == "" && receipt.Outcome != api.Committed {
					t.Errorf("%s: %v", script, receipt)
				}
			}
		})
	}
}

// That pauses the check's threads, which its watch is tracing already.
func TestACheckMakesATypedChangeToAnOpenFile(t *testing.T) {
	c := up(t, oneOfEach...)
	c.ok("tenant", "set", "default", "--required-check", "exec 3>>log; echo a >&3; branchyard append log b && echo c >&3")
	c.sh("echo 1 >f")
	c.prints("a\nb\nc\n", "cat", "log")
}
