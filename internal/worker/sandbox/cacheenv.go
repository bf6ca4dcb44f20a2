package sandbox

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// No run may change what another lands. Every run has its project at the same path, so a cache that a tool names by
// path would do that. Only the variables here lead to the folder that agents share, and each leads to a cache that is
// keyed by content. Before you add one, see journal/what-runs-share.md.

// ownCaches is where an agent's tools keep every other cache.
const ownCaches = confine.Home + "/.cache"

// cacheEnvironment leads tools to their caches. An image's variables and the command's own prevail.
func cacheEnvironment(command *Command) []string {
	if command.ColdCache && !command.CachesAtHome { // all of its cache is its own
		return []string{"XDG_CACHE_HOME=" + confine.Cache, "GOMODCACHE=" + confine.Cache + "/" + buildcache.GoModules}
	}
	return []string{
		"XDG_CACHE_HOME=" + ownCaches, "GOMODCACHE=" + confine.Home + "/" + buildcache.OwnGoModules,
		"BRANCHYARD_PIP_FILES=" + confine.Cache + "/" + buildcache.PipFiles, // for python/_branchyard_pip.py
	}
}

// goCacheEnvironment lets an agent reach Go's shared cache only through the cache program. A go command that is too
// old to start one gets a cache of its own. A check's cache is its own already, and a caller that sets GOCACHEPROG
// has chosen to do without the program.
func goCacheEnvironment(command *Command) []string {
	const shared = confine.Cache + "/" + buildcache.GoBuild
	setsProgram := func(pair string) bool { return strings.HasPrefix(pair, "GOCACHEPROG=") }
	if command.ColdCache || slices.ContainsFunc(command.Env, setsProgram) {
		return []string{"GOCACHE=" + shared, "GOCACHEPROG="}
	}
	// Go knows its compiler only by its version. An image's folder is named after its digest.
	program := fmt.Sprintf("%s %s %s %x", confine.GoCacheProgram, shared, rand.Text(), sha256.Sum256([]byte(command.Rootfs)))
	return []string{"GOCACHE=" + buildcache.PrivateGoCache, "GOCACHEPROG=" + program}
}

// cachePath matches /cache where a path starts: in a part of a list, after the scheme of a file's URL, or in an option.
var cachePath = regexp.MustCompile(`(^|^//|[\s=,;"'])` + confine.Cache + `($|[/\s,;"'])`)

// unshared returns an image's variables with their paths in /cache moved to the run's own caches. In the container
// that they were written for, nobody else has that folder. A list of places to search keeps the shared one too.
func unshared(pairs []string) []string {
	pairs = slices.Clone(pairs)
	for i, pair := range pairs {
		if !strings.Contains(pair, confine.Cache) {
			continue
		}
		name, value, _ := strings.Cut(pair, "=")
		parts := strings.Split(value, ":")
		for j, part := range parts {
			switch own := cachePath.ReplaceAllString(part, "${1}"+ownCaches+"${2}"); {
			case own == part:
			case name == "PATH" || name == "PYTHONPATH":
				parts[j] = own + ":" + part
			default:
				parts[j] = own
			}
		}
		pairs[i] = name + "=" + strings.Join(parts, ":")
	}
	return pairs
}
