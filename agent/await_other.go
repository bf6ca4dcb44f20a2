//go:build !linux

package agent

func (*Client) awaitReply() {}
