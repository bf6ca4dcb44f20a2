package sandbox

import (
	"path"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/worker/sandbox/hiddenkey"
)

var defaultEnvironment = []string{
	"PATH=" + confine.BinaryDir + ":" + confine.UsualPath,
	"HOME=" + confine.Home,
	"PWD=" + confine.Workspace,
	"USER=agent",
	"LANG=C.UTF-8",
	agent.SocketVariable + "=" + confine.SocketPath,
	"PYTHONPATH=" + confine.PythonDir,
	// Otherwise importing a module would write bytecode into the workspace.
	// A cache in /tmp would hide the standard library's, which every run would then compile again.
	"PYTHONDONTWRITEBYTECODE=1",
	// Otherwise Claude Code would search with an rg, a grep and a find of its own, which read every file.
	"USE_BUILTIN_RIPGREP=0",
	"CLAUDE_ENV_FILE=" + confine.UnshadowScript,
	// It would also compare every file with a repository of its own around each command, to display what changed.
	"CLAUDE_CODE_BASH_EDIT_DIFF=0",
	sanitizerOptions,
}

// LeakSanitizer needs ptrace, and without it fails every program as it exits.
const sanitizerOptions = "ASAN_OPTIONS=detect_leaks=0"

// ownHosts are the names of the sandbox's own loopback. Only some programs understand a range, so the usual address is also spelt out.
const ownHosts = "localhost,.localhost,sandbox,127.0.0.1,127.0.0.0/8,0.0.0.0,::1"

// proxyEnvironment leads programs to the proxy. In a list, its settings follow the image's, and so prevail.
func proxyEnvironment(imageEnv []string, hasTrust bool) []string {
	extend := func(name, separator, value string) string {
		if first, _ := lastValue(imageEnv, name); first != "" {
			value = first + separator + value
		}
		return name + "=" + value
	}
	java, trust := javaProxyOptions, []string(nil)
	if hasTrust {
		java, trust = java+" "+hiddenkey.JavaOptions, hiddenkey.Environment()
	}
	return append([]string{
		"HTTPS_PROXY=http://" + confine.ProxyAddress, "https_proxy=http://" + confine.ProxyAddress,
		extend("NO_PROXY", ",", ownHosts), extend("no_proxy", ",", ownHosts),
		"NODE_USE_ENV_PROXY=1", // otherwise Node's fetch ignores the rest
		extend("JAVA_TOOL_OPTIONS", " ", java),
	}, trust...)
}

// javaProxyOptions say the same to the JVM, which reads no variable about proxies. The last is for Maven 3.9 and later.
var javaProxyOptions = "-Dhttps.proxyHost=" + strings.Replace(confine.ProxyAddress, ":", " -Dhttps.proxyPort=", 1) +
	" -Dhttp.nonProxyHosts=localhost|*.localhost|sandbox|127.*|0.0.0.0|[::1]" +
	" -Daether.connector.http.useSystemProperties=true"

// environment returns the program's variables, each name once with its last value.
func environment(command *Command) []string {
	image := command.ImageEnv
	if !command.ColdCache || command.CachesAtHome {
		image = unshared(image)
	}
	var proxy []string
	if command.Proxy != nil {
		proxy = proxyEnvironment(image, command.Trust != "")
	}
	lists := [][]string{
		defaultEnvironment, cacheEnvironment(command), imageEnvironment(image), proxy, goCacheEnvironment(command), command.Env,
	}
	const usualCount = 32
	pairs, positions := make([]string, 0, usualCount), make(map[string]int, usualCount)
	for _, list := range lists {
		for _, pair := range list {
			name, _, _ := strings.Cut(pair, "=")
			if at, ok := positions[name]; ok {
				pairs[at] = pair
			} else {
				positions[name], pairs = len(pairs), append(pairs, pair)
			}
		}
	}
	if at := positions["PATH"]; command.StandsInForGo {
		pairs[at] = strings.Replace(pairs[at], "=", "="+path.Dir(confine.GoStandIn)+":", 1)
	}
	return pairs
}

// searchPath returns the PATH in env, and where it says to look for a program. Relative entries start at the workspace.
func searchPath(name string, env []string) (search string, programs []string) {
	for _, pair := range env {
		if value, ok := strings.CutPrefix(pair, "PATH="); ok {
			search = value
		}
	}
	for folder := range strings.SplitSeq(search, ":") {
		if !path.IsAbs(folder) {
			folder = path.Join(confine.Workspace, folder)
		}
		programs = append(programs, path.Join(folder, name))
	}
	return search, programs
}
