package rpc

import "time"

// SilenceLimit is how long calls may wait without a sign of life before callers turn to other nodes.
const SilenceLimit = 3 * tick

// Silent reports whether the node seems to be dead, paused or cut off.
func (c *Client) Silent() bool { return c.Silence() >= SilenceLimit }

// Available reports whether the node answers, and has not just failed some caller in this process.
func (c *Client) Available(now time.Time) bool { return !c.Health.CoolingDown(now) && !c.Silent() }
