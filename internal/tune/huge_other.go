//go:build !linux

package tune

func adviseHugePages() {}
