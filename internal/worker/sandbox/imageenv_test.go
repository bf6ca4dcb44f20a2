package sandbox

import (
	"slices"
	"testing"
)

func TestAnImagesListsAreJoinedWithTheSandboxes(t *testing.T) {
	image := []string{"JAVA_TOOL_OPTIONS=-Da=1", "NO_PROXY=db", "ASAN_OPTIONS=verbosity=1"}
	got := append(imageEnvironment(image), proxyEnvironment(image, false)...)
	for _, want := range []string{
		"JAVA_TOOL_OPTIONS=-Da=1 " + javaProxyOptions, "NO_PROXY=db," + ownHosts, "no_proxy=" + ownHosts,
		"ASAN_OPTIONS=detect_leaks=0:verbosity=1",
	} {
		if !slices.Contains(got, want) {
			t.Errorf("%q lacks %q", got, want)
		}
	}
}
