#!/usr/bin/env bash
# A Go program uses a downloaded module that wraps a C library of the tenant's image. The operator replaces the image with one that has
# a newer header. The next agent should compile the module with that header. It gets the package that an earlier run compiled in the old
# image, and commits what that prints. Runs that name different images with --image share packages in the same way.
# Needs Go and gcc, from which it makes the images.
# Breaks: W9 ("No agent gets a Go package compiled with another run's C header"), W15 ("Re-adding affects every later sandbox").
# Cause: internal/worker/sandbox/buildcache, keyOf in goprogram.go and hidesIncludes in gonative.go (read). Downloaded modules and the
#   standard library are shared because system headers are taken to be the same for all. The shared key lacks the image's digest.
# Repeats: 3 of 3. CONTROL=1 builds nothing in the old image.
. "$(dirname "$0")/../lib.sh"
up
mkdir -p project/proxy/example.test/wrap/@v
printf 'module app\n\ngo 1.24\n\nrequire example.test/wrap v1.0.0\n' >project/go.mod
printf 'package main\n\nimport "example.test/wrap"\n\nfunc main() { println(wrap.Version()) }\n' >project/main.go
PYTHONPATH=$LIB python3 -B - <<'PY' || exit 2
import glob, os, shutil, subprocess, zipfile
from mkimage import *
ask = lambda *words: subprocess.check_output(words, text=True).strip()
at = "project/proxy/example.test/wrap/@v/v1.0.0"
open(at + ".mod", "w").write("module example.test/wrap\n")
open(at + ".info", "w").write('{"Version": "v1.0.0"}')
with zipfile.ZipFile(at + ".zip", "w") as module:
    module.writestr("example.test/wrap@v1.0.0/go.mod", "module example.test/wrap\n")
    module.writestr("example.test/wrap@v1.0.0/wrap.go", 'package wrap\n\n// #include <wrapped.h>\nimport "C"\n\nfunc Version() int { return C.VERSION }\n')

go, gcc = ask("go", "env", "GOROOT"), os.path.dirname(ask("gcc", "-print-libgcc-file-name"))
libc = os.path.dirname(os.path.realpath(ask("gcc", "-print-file-name=crt1.o")))
machine = ask("gcc", "-dumpmachine")
patterns = [go + p for p in ("/bin/go", "/go.env", "/VERSION", "/pkg/**", "/src/go.mod", "/src/internal/**", "/src/runtime/**", "/src/syscall/**",
                             "/src/sync/**", "/src/math/**", "/src/errors/*", "/src/unsafe/*", "/src/slices/*", "/src/cmp/*", "/src/iter/*")]
patterns += [gcc + p for p in ("/include/*", "/*.o", "/libgcc*", "/liblto*")]
patterns += [libc + p for p in ("/*crt*.o", "/libc.so*", "/libc_nonshared.a", "/libpthread*", "/libgcc_s*")]
patterns += ["/usr/include/" + p for p in ("*.h", "linux/*.h", "asm-generic/*", machine + "/[abgs]*/**")]
files = {f for p in patterns for f in glob.glob(p, recursive=True) if os.path.isfile(f) and "testdata" not in f and "_test.go" not in f}
files |= set(programs("/bin/sh", *map(shutil.which, ("gcc", "as", "ld")), *(ask("gcc", "-print-prog-name=" + p) for p in ("cc1", "collect2"))))
base = tar(sorted(files))
for version in (1, 2):
    header = tar([("usr/include/wrapped.h", b"#define VERSION %d\n" % version)])
    save(f"{version}.tar", [base, header], env=[f"PATH={go}/bin:/usr/bin:/bin", "GOPROXY=file:///workspace/proxy", "GOSUMDB=off", "GOFLAGS=-mod=mod -buildvcs=false"])
PY
must by import project
must by image add tools ./1.tar
must by tenant set default --image tools
build='go build -o /tmp/app . && /tmp/app 2> version'
[ -n "${CONTROL:-}" ] || must by run --dry-run -- sh -ec "$build"
must by image add tools ./2.tar
land "$build; read -r line < /usr/include/wrapped.h; echo \$line > header"
[ "$(by cat version)" = 2 ] || fail "the run's header says '$(by cat header)', and it committed version $(by cat version)"
