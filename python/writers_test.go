package python_test

import (
	"os/exec"
	"testing"
)

// Each program writes, saves as a submission does, and is stopped with no exit. Another then reads what it left.
func TestASubmissionSavesWhatAnExitWould(t *testing.T) {
	const start = `import bz2, gzip, io, lzma, os, shelve, sqlite3, sys, tarfile, zipfile
from branchyard import writers
writers.WORKSPACE = os.path.realpath(sys.argv[1]); os.chdir(sys.argv[1])
def member(archive):
    info = tarfile.TarInfo("a"); info.size = 4; archive.addfile(info, io.BytesIO(b"mine")); return archive
def database(mode):
    db = sqlite3.connect("f"); db.execute("pragma journal_mode=" + mode); db.execute("create table t (v)")
    db.execute("insert into t values ('mine')"); db.commit(); return db
def refused():
    try: writers.save_all()
    except OSError: return True
`
	const inTar, inTable = "tarfile.open('f').extractfile('a').read().decode()", "sqlite3.connect('file:f?immutable=1', uri=True).execute('select v from t').fetchone()[0]"
	for write, read := range map[string]string{
		"w = open('f', 'w'); w.write('mi'); writers.save_all(); w.write('ne')":                                             "open('f').read()",
		"w = gzip.open('f', 'wt'); w.write('mine')":                                                                        "gzip.open('f', 'rt').read()",
		"w = bz2.open(open('f', 'wb'), 'wt'); w.write('mine')":                                                             "bz2.open('f', 'rt').read()",
		"w = open('f', 'w'); w.write('mine'); import gc; gc.freeze()":                                                      "open('f').read()",
		"w = lzma.open('f', 'wb'); w.write(b'mine')":                                                                       "lzma.open('f', 'rt').read()",
		"z = zipfile.ZipFile('f', 'w'); w = io.TextIOWrapper(z.open('a', 'w')); w.write('mine')":                           "zipfile.ZipFile('f').read('a').decode()",
		"w = member(tarfile.open('f', 'w:gz'))":                                                                            inTar,
		"w = member(tarfile.open('f', 'w|xz'))":                                                                            inTar,
		"w = shelve.open('f', writeback=True); w['k'] = []; w['k'].append('mine')":                                         "shelve.open('f')['k'][0]",
		"db = database('wal'); writers.save_all(); db.execute('select * from t').fetchall()":                               inTable,
		"db = database('wal'); db.execute('pragma locking_mode=exclusive'); db.execute('update t set v = v'); db.commit()": inTable,
		"open('f', 'w').write('mine'); w = open('f-journal', 'w'); w.write('text')":                                        "open('f').read()",
		"w = shelve.open('f'); w['k'] = 'mine'; w.close(); w = shelve.open('f', 'r', writeback=True); w['k']":              "shelve.open('f')['k']",
		"db = database('delete'); db.execute('delete from t')":                                                             inTable,
		"db = database('wal'); db.execute('delete from t'); writers.save_all(); db.rollback()":                             inTable,
		"m = gzip.open(io.BytesIO(), 'wb'); writers.save_all(); m.write(b'x'); db = database('wal')":                       inTable,
		`db = database('delete'); db.execute('pragma cache_size=1'); db.execute('update t set v = zeroblob(1000000)')
assert refused(); db.rollback()`: inTable,
	} {
		dir := t.TempDir()
		for _, program := range []string{write + "\nwriters.save_all(); writers.save_all(); os._exit(0)", "assert " + read + " == 'mine'"} {
			if said, err := exec.Command("python3", "-B", "-c", start+program, dir).CombinedOutput(); err != nil {
				t.Errorf("after %s:\n%s", write, said)
			}
		}
	}
}

// A watchdog cannot be told from a thread that will write, and a program may stop either only after it has submitted.
func TestASubmissionWaitsForNoThread(t *testing.T) {
	const program = `import os, queue, sys, threading
from concurrent.futures import ThreadPoolExecutor
from branchyard import writers
writers.WORKSPACE = os.path.realpath(sys.argv[1])
lock = threading.Lock(); lock.acquire(); ThreadPoolExecutor().submit(lock.acquire)
threading.Thread(target=queue.SimpleQueue().get).start()
threading.Timer(30, os._exit, [3]).start()
writers.save_all(); os._exit(0)`
	if said, err := exec.Command("python3", "-B", "-c", program, t.TempDir()).CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, said)
	}
}
