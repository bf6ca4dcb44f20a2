package gotool

import (
	"errors"
	"testing"
)

func TestNoVariableLeadsGoToTheWorkspace(t *testing.T) {
	for leads, variables := range map[bool][]string{
		false: {
			"PWD=/workspace", "GOFLAGS=-mod=mod -trimpath", "PATH=/usr/bin:/bin", "GOENV=off", "CC=clang", "CC=/usr/bin/gcc-12", "GOCACHEPROG=",
			"GOFLAGS=-ldflags=-s", "CC=gcc -m64", "CGO_LDFLAGS=-Wl,--as-needed,-z,relro", "XDG_CONFIG_HOME=/config",
			"CGO_CFLAGS=-O2 -g -I/opt/include -DA=1 -Wno-unused", "LD_LIBRARY_PATH=/opt/lib", "GOOGLE_API_KEY=a/b", "GOPROXY=https://a,direct",
		},
		true: {
			"PATH=bin:/bin", "PATH=/bin:", "PATH=", "PATH=/workspace/bin", "PATH=/proc/self/cwd", "GOPROXY=file:///workspace/proxy",
			"GOFLAGS=-toolexec=./x", "GOFLAGS=-mod=mod -modfile=x.mod", "GOFLAGS=-ldflags=-extld=./x", "GOENV=go.env", "GOENV=/etc/go.env", "GOROOT=go",
			"CC=./cc", "CC=sh cc", "CGO_CFLAGS=-Iinclude", "CGO_CFLAGS=-O2 @more", "CGO_LDFLAGS=-Wl,-plugin,x", "CGO_CFLAGS_ALLOW=.*",
			"LD_LIBRARY_PATH=/lib:", "LD_PRELOAD=/a.so b.so", "CPATH=:/usr/include", "C_INCLUDE_PATH=.", "HOME=.", "BASH_ENV=x",
		},
	} {
		for _, variable := range variables {
			if leadsIntoWorkspace(variable) != leads {
				t.Errorf("%s leads there: %v", variable, !leads)
			}
		}
	}
}

func TestAGuardedCommandDoesNotStartUnderSuchAVariable(t *testing.T) {
	t.Setenv("GOFLAGS", "-toolexec=./x")
	if err := runGuarded([]string{"/missing"}); !errors.Is(err, exitCode(NotHereCode)) {
		t.Errorf("got %v", err)
	}
}
