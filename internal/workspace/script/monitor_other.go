//go:build !linux

package script

func slowMonitor() {}
