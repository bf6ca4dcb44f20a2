package mount_test

import "testing"

const typedPrelude = `
import os, socket, threading
def typed(*words):
    with socket.socket(socket.AF_UNIX) as s:
        s.connect(os.environ['BRANCHYARD_SOCKET']); s.sendall(' '.join(words).encode() + b'\n'); s.recv(1)
def opened(size):
    fd = os.open('a', os.O_RDWR | os.O_APPEND | os.O_TRUNC); os.write(fd, b'a' * size); os.fstat(fd)
    return fd
wrong = 0`

// Each script holds the file a open while a typed call changes its size, and prints how often it saw a wrong thing.
func TestOpenFilesFollowTypedChangesOfSize(t *testing.T) {
	for name, script := range map[string]string{
		"append after growth": `
for _ in range(200):
    fd = opened(6); typed('append', 'a', 'y' * 5000); os.write(fd, b'z' * 16384)
    wrong += os.pread(fd, 1, 4096) != b'y'`,
		"append after shrinking": `
for _ in range(200):
    fd = opened(8192); typed('write', 'a', 'y'); os.write(fd, b'z' * 4096 + b'w' * 12288)
    wrong += os.pread(fd, 1, 8192) != b'w'`,
		"short append after shrinking": `
for size in 6, 4090, 4096, 9000:
    fd = opened(size); typed('write', 'a', 'y'); os.write(fd, b'z' * 6)
    wrong += os.pread(fd, 9, 0) != b'y\nzzzzzz'`,
		"sendfile after growth": `
fd = opened(6); typed('append', 'a', 'more')
wrong += os.sendfile(os.pipe()[1], fd, 0, 100) != 11`,
		"sendfile after shrinking and growth": `
fd = opened(100); typed('write', 'a', 'y'); os.pread(fd, 9, 0); typed('append', 'a', 'more')
wrong += os.sendfile(os.pipe()[1], fd, 0, 100) != 7`,
		"append and sendfile after a restart": `
fd = os.open('a', os.O_WRONLY | os.O_APPEND | os.O_TRUNC); os.write(fd, b'a' * 9000); typed('restart')
with open('a') as file: wrong += os.sendfile(os.pipe()[1], file.fileno(), 0, 100) != 6
os.truncate(fd, 2); typed('restart'); os.write(fd, b'z'); wrong += open('a').read() != 'alpha\nz'
fd = opened(9000); typed('restart'); wrong += os.sendfile(os.pipe()[1], fd, 0, 9999) != 9000`,
		"following a growing file": `
fd = opened(6)
writer = threading.Thread(target=lambda: [typed('append', 'a', 'more') for _ in range(800)]); writer.start()
while writer.is_alive():
    wrong += 0 in os.pread(fd, os.fstat(fd).st_size, 0) + open('a', 'rb').read()`,
	} {
		t.Run(name, func(t *testing.T) {
			if got := run(t, newBranch(t), "python3 - <<'END'"+typedPrelude+script+"\nprint(wrong)\nEND", "python3"); got != "0" {
				t.Errorf("it was wrong %s times", got)
			}
		})
	}
}
